//! One replica's way from its disk to serving: the first start, joining, rollbacks and resumes.
//!
//! [`Recovery`] does no I/O and has no clock, so no wait ever ends by running out. Its owner calls a
//! `handle_*` method and carries out every [`Output`], in order, before it shows anybody the new
//! [`Report`]. It may be killed between any two.

use std::collections::VecDeque;

use crate::{
    Contents, Decision, Head, Origin, Phase, Problem, Record, Report, Reports, Stage, Term, Terms,
    Tip, named_by,
};

const EMPTIED: &str = "it is empty of tips, though it has been used";

/// What a start finds.
pub struct Found {
    pub record: Record,
    pub contents: Contents,
    /// Whether the folder has a log that can be opened, and that goes on from its ledger.
    pub has_usable_log: bool,
    /// Where the settings say that the notary is.
    pub notary: String,
}

/// Whether a replica may begin the network's first chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leave {
    None,
    /// It has found the operator's leave beside its folder, and must see that every disk is new.
    Found,
    /// The operator has just seen that they are.
    Given,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Replace the record, wholly or not at all, and durably.
    Save(Record),
    CreateLog,
    SetLogAside,
    /// Give the log, which may not exist yet, these voters and no others.
    ResetVoters(u32),
    /// Delete the data that an earlier resume has set aside.
    DropReplaced,
    /// Take part in consensus. No vote is given or asked for until some voter's log ends at this
    /// term and index or later, so replicas that were all rolled back make no block.
    OpenLog {
        floor: Option<(u64, u64)>,
    },
    /// Close every file, and start again from the disk.
    Restart,
}

/// What the notary and the peers show of this disk.
#[derive(Clone, Debug, PartialEq)]
enum Verdict {
    /// It says why the notary has not been heard.
    Unknown(String),
    /// The network has gone on to this chain.
    Superseded(u64),
    Diverged,
    /// It may serve once it has that block.
    Lacks(Tip),
    Clear,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Log {
    Closed,
    /// It has yet to say where it ends.
    Opening,
    Open {
        last: Option<(u64, u64)>,
        voters: u32,
        is_caught_up: bool,
    },
    /// The process is on its way out.
    Closing,
}

pub struct Recovery {
    me: u32,
    record: Record,
    contents: Contents,
    notary: String,
    leave: Leave,
    /// The newest reading since the start, or why there is none.
    reading: Result<Option<Head>, String>,
    /// Why the last write to the notary failed.
    write_failure: Option<String>,
    /// This process has found that the disk lacks nothing, or was told to go on regardless.
    is_cleared: bool,
    /// The height of a tip that nothing on this disk could be compared with.
    uncompared: Option<u64>,
    peers: Reports,
    log: Log,
    /// Of the ledger.
    height: u64,
    /// The last loss that the ledger shows.
    restored_ms: u64,
    outputs: VecDeque<Output>,
}

impl Recovery {
    pub fn new(me: u32, mut found: Found) -> Self {
        assert!(found.record.after_replacing().is_none());
        if !found.has_usable_log {
            found.record.origin = Origin::Lost;
        }
        Self {
            me,
            record: found.record,
            contents: found.contents,
            notary: found.notary,
            leave: Leave::None,
            reading: Err("it has not answered".to_owned()),
            write_failure: None,
            is_cleared: false,
            uncompared: None,
            peers: Reports::default(),
            log: Log::Closed,
            height: 0,
            restored_ms: 0,
            outputs: VecDeque::new(),
        }
    }

    /// The reading must have begun after this process did.
    pub fn handle_notary(&mut self, reading: Result<Option<Head>, String>) {
        let place = |it: &Result<Option<Head>, _>| Some((*it.as_ref().ok()?)?.progress());
        let reading = reading.and_then(|head| self.credit(head));
        if place(&reading) >= place(&self.reading) {
            self.reading = reading;
        }
        self.advance();
    }

    /// The answers to one round of questions to the [`peers`](Self::peers).
    pub fn handle_peers(&mut self, peers: Reports) {
        self.peers = peers;
        if self.phase() == Phase::Running {
            self.learn_terms();
        }
        self.advance();
    }

    pub fn handle_leave(&mut self, leave: Leave) {
        self.leave = self.leave.max(leave);
        self.advance();
    }

    /// A resume is about to compare the disks.
    pub fn handle_stop(&mut self, at: u64) -> Result<(), &'static str> {
        if self.record.stage == (Stage::Stopped { at }) {
            return Ok(());
        }
        if at <= self.report().resume_ms().unwrap_or(self.record.chain) {
            return Err("it knows of a later loss");
        }
        self.enter(Stage::Stopped { at });
        if self.log != Log::Closed {
            self.restart();
        }
        Ok(())
    }

    /// The resume that made the stop `after` has decided. If it `is_forced`, it could not read the
    /// notary, and the operator has said to go on.
    pub fn handle_decision(
        &mut self,
        after: u64,
        decision: Decision,
        is_forced: bool,
    ) -> Result<(), &'static str> {
        if self.record.chain == decision.chain || self.decision() == Some(&decision) {
            return Ok(());
        }
        if self.phase() != (Phase::Stopped { at: after }) || decision.chain <= after {
            return Err("its disk is not the one that was compared: run this again");
        }
        self.is_cleared = is_forced;
        self.enter(Stage::Decided(decision));
        self.advance();
        Ok(())
    }

    /// The open log ends at `last`. It `is_caught_up` once the ledger holds all that was committed
    /// before this start.
    pub fn handle_log(&mut self, last: Option<(u64, u64)>, voters: u32, is_caught_up: bool) {
        assert_ne!(self.log, Log::Closed);
        if self.log == Log::Closing {
            return;
        }
        if is_caught_up && !self.is_caught_up() && !self.is_cleared {
            // Those that vouched may have been rolled back since, before the gate polled them.
            self.peers = Reports::default();
        }
        self.log = Log::Open {
            last,
            voters,
            is_caught_up,
        };
        if is_caught_up || last.is_some() && self.contents == Contents::Nothing {
            self.contents = Contents::Blocks;
        }
        if is_caught_up && self.record.origin != Origin::Kept {
            self.record.origin = Origin::Kept;
            self.save();
        }
        self.advance();
    }

    /// The ledger has passed the first block of `term`. The one before was of term `previous`.
    pub fn handle_term(&mut self, previous: u64, term: Term) {
        let before = self.record.terms.clone();
        self.record.terms.extend(previous, term.first_height - 1);
        self.record.terms.add(term);
        if self.record.terms != before {
            self.save();
        }
    }

    /// The ledger is at block `height`, which was closed in `term` and shows the loss `restored_ms`.
    pub fn handle_ledger(
        &mut self,
        (term, height): (u64, u64),
        restored_ms: u64,
        is_revoked: impl Fn(&[u8; 32]) -> bool,
    ) {
        (self.height, self.restored_ms) = (height, restored_ms);
        self.record.terms.extend(term, height);
        if let Stage::Recording(decision) = &self.record.stage
            && restored_ms >= decision.chain
            && decision.revoked.iter().all(is_revoked)
        {
            self.enter(Stage::Member);
        }
    }

    /// The hash of this replica's [`wanted_block`](Self::wanted_block), unless it lacks that block.
    /// The id of the block's term then decides, since one leader closes one block at each height.
    pub fn handle_block(&mut self, height: u64, hash: Option<[u8; 32]>) {
        let tip = match self.verdict() {
            Verdict::Lacks(tip) if tip.height == height && self.log != Log::Closing => tip,
            _ => return,
        };
        let notarized = Terms(Vec::from_iter(tip.term));
        match hash {
            Some(hash) if hash == tip.hash => self.is_cleared = true,
            Some(_) => self.enter(Stage::Diverged),
            None if self.record.terms.agrees_at(&notarized, height) => self.is_cleared = true,
            None => self.uncompared = Some(height),
        }
    }

    /// How a serving replica's write of `tip` has ended: with the notary's newest chain, or why not.
    pub fn handle_written(&mut self, tip: Tip, newest_chain: Result<u64, String>) {
        self.write_failure = newest_chain.clone().err();
        if let Ok(chain) = newest_chain {
            let (claims, tip) = (self.head().map_or(1, |it| it.claims), Some(tip));
            self.handle_notary(Ok(Some(Head { claims, chain, tip })));
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether clients may be answered, and batches taken, once consensus allows it too.
    pub fn may_serve(&self) -> bool {
        matches!(self.log, Log::Opening | Log::Open { .. })
            && self.record.stage == Stage::Member
            && self.shows_its_loss()
            && self.verdict() == Verdict::Clear
    }

    /// The height of a block that the ledger has passed, and that must be compared with the notary's.
    pub fn wanted_block(&self) -> Option<u64> {
        match self.verdict() {
            Verdict::Lacks(tip) if tip.height <= self.height => Some(tip.height),
            _ => None,
        }
    }

    /// Whom to ask, as a field of bits, if these are the members by the newest charter.
    pub fn peers(&self, members: u32) -> u32 {
        self.decision().map_or(members, |it| it.members) & !(1 << self.me)
    }

    pub fn report(&self) -> Report {
        Report {
            chain: self.record.chain,
            is_kept: self.record.origin == Origin::Kept,
            contents: self.contents,
            phase: self.phase(),
            voters: match self.log {
                Log::Open { voters, .. } => voters,
                _ => 0,
            },
            terms: self.record.terms.clone(),
            knows_the_notary: self.has_seen_a_tip(),
            claimed_chain: self.head().map_or(0, |it| it.chain),
        }
    }

    pub fn decision(&self) -> Option<&Decision> {
        match &self.record.stage {
            Stage::Decided(it) | Stage::Replacing(it) | Stage::Recording(it) => Some(it),
            Stage::Member | Stage::Diverged | Stage::Stopped { .. } => None,
        }
    }

    /// A notary with no tip is believed only in a place where this disk has never seen one.
    pub fn credit(&self, head: Option<Head>) -> Result<Option<Head>, String> {
        match head.and_then(|it| it.tip) {
            None if self.has_seen_a_tip() => Err(EMPTIED.to_owned()),
            _ => Ok(head),
        }
    }

    /// The voters that have not answered.
    pub fn waiting_for(&self) -> Vec<u32> {
        self.everybody().voters().silent().collect()
    }

    pub fn problems(&self) -> Vec<Problem> {
        let (all, own) = (self.everybody(), self.record.chain);
        let mut problems = Vec::new();
        if self.contents == Contents::Damaged && self.log == Log::Closed {
            problems.push(Problem::Damaged);
        }
        // Otherwise a resume may yet go on from a disk that does not fit the others.
        let is_settled = all.chain_to_join().is_some() && !all.need_resume();
        problems.extend(match self.verdict() {
            Verdict::Unknown(why) => Some(Problem::NeedsNotary(why)),
            Verdict::Lacks(tip) if self.uncompared == Some(tip.height) => {
                Some(Problem::Uncompared(tip.height))
            }
            _ if !is_settled => None,
            Verdict::Superseded(newest) => Some(Problem::Superseded { own, newest }),
            Verdict::Diverged => Some(Problem::Diverged),
            Verdict::Lacks(_) | Verdict::Clear => None,
        });
        let is_resuming = all.any(|it| it.resume_ms().is_some());
        if self.is_caught_up() && !self.shows_its_loss() && !is_resuming {
            problems.push(Problem::Unrecorded { own });
        }
        problems.extend(self.write_failure.clone().map(Problem::NotNotarized));
        let is_on_a_chain =
            |it: &Report| it.contents != Contents::Nothing && it.resume_ms().is_none();
        if is_settled && is_on_a_chain(&self.report()) {
            let strangers =
                (self.peers.answers()).filter(|(_, it)| is_on_a_chain(it) && it.chain != own);
            problems.extend(strangers.map(|(peer, it)| {
                let theirs = it.chain;
                Problem::Stranger { own, peer, theirs }
            }));
        }
        let needs_resume = match self.phase() {
            Phase::Running => all.were_rolled_back(),
            _ if self.peers.0.is_empty() => false,
            Phase::Excluded => !is_settled,
            _ => all.need_resume(),
        };
        if needs_resume {
            problems.push(match all.have_run() || self.head().is_some() {
                true => Problem::NeedsResume,
                false if self.leave == Leave::None => Problem::NoBlocks,
                false => return problems,
            });
        }
        problems
    }

    fn advance(&mut self) {
        if self.head().is_some_and(|it| it.tip.is_some()) && !self.has_seen_a_tip() {
            self.record.notary = Some(self.notary.clone());
            self.save();
        }
        if self.log == Log::Closed {
            self.pass_admission();
        }
        let may_open = self.record.origin != Origin::Lost
            && matches!(self.record.stage, Stage::Member | Stage::Recording(_));
        let floor = match self.verdict() {
            Verdict::Clear if may_open => None,
            Verdict::Lacks(tip) if may_open => Some(tip.position),
            _ => return,
        };
        self.is_cleared |= floor.is_none() && (self.is_caught_up() || self.resumes_empty());
        if self.log == Log::Closed {
            self.log = Log::Opening;
            self.outputs.push_back(Output::OpenLog { floor });
        }
    }

    /// Gives a lost disk, or one that a resume has stopped, its place on a chain if it may have one.
    fn pass_admission(&mut self) {
        if self.peers.0.is_empty() {
            return;
        }
        let all = self.everybody();
        let resume_ms = self.report().resume_ms();
        match self.record.stage.clone() {
            // The disk is a snapshot from a resume that is long over.
            _ if resume_ms.is_some() && all.chain_to_join() > resume_ms => {
                self.enter(Stage::Member)
            }
            Stage::Decided(decision) => {
                let chain = decision.chain;
                if all.all(|it| it.phase == Phase::Decided { chain })
                    || all.any(|it| it.chain == chain)
                {
                    self.follow(decision);
                }
            }
            Stage::Member | Stage::Recording(_) if self.record.origin == Origin::Lost => {
                let fits =
                    |chain: &u64| self.contents == Contents::Nothing || self.record.chain == *chain;
                if self.may_begin(&all) {
                    self.outputs.push_back(Output::CreateLog);
                    self.record.origin = Origin::Kept;
                    self.save();
                } else if let Some(chain) = all.chain_to_join().filter(fits) {
                    self.join_as_minority(chain);
                }
            }
            _ => {}
        }
    }

    fn may_begin(&self, all: &Reports) -> bool {
        let has_leave =
            self.leave == Leave::Given || self.leave == Leave::Found && all.all(|_| true);
        has_leave && !all.have_run() && self.reading == Ok(None)
    }

    fn join_as_minority(&mut self, chain: u64) {
        (self.record.chain, self.record.origin) = (chain, Origin::CatchingUp);
        self.save();
        if self.contents == Contents::Damaged {
            self.outputs.push_back(Output::SetLogAside);
        }
    }

    /// The record comes last, so that a replica which is killed on the way does all this again.
    fn follow(&mut self, decision: Decision) {
        let is_replaced = named_by(decision.replaced).any(|it| it == self.me);
        if self.contents == Contents::Damaged || is_replaced && self.contents == Contents::Blocks {
            self.outputs.push_back(Output::DropReplaced);
            self.enter(Stage::Replacing(decision));
            return self.restart();
        }
        (self.outputs).push_back(Output::ResetVoters(decision.members));
        (self.record.chain, self.record.origin) = (decision.chain, Origin::Kept);
        self.record.terms.cut(decision.height);
        self.enter(Stage::Recording(decision));
    }

    fn verdict(&self) -> Verdict {
        let Record { chain, terms, .. } = &self.record;
        let tip = self.tip();
        let is_contradicted = || {
            (tip.and_then(|it| it.term)).is_some_and(|it| terms.contradicts(&it))
                || (self.running_peers()).any(|it| terms.contradicts_any(&it.terms))
        };
        let is_emptied = self.head().is_none_or(|it| it.tip.is_none())
            && self.peers.any(|it| it.knows_the_notary);
        match &self.reading {
            Ok(Some(head)) if head.chain > *chain && self.has_chain() => {
                Verdict::Superseded(head.chain)
            }
            _ if self.record.stage == Stage::Diverged => Verdict::Diverged,
            _ if self.is_cleared => Verdict::Clear,
            _ if is_contradicted() => Verdict::Diverged,
            _ if self.with_own(None).vouch_for(*chain) => Verdict::Clear,
            Ok(_) if !is_emptied => tip.map_or(Verdict::Clear, Verdict::Lacks),
            _ if self.resumes_empty() => Verdict::Clear,
            Ok(_) => Verdict::Unknown(EMPTIED.to_owned()),
            Err(why) => Verdict::Unknown(why.clone()),
        }
    }

    fn phase(&self) -> Phase {
        match (&self.record.stage, self.log) {
            (Stage::Stopped { at }, Log::Closed) => return Phase::Stopped { at: *at },
            (Stage::Decided(it) | Stage::Replacing(it), _) => {
                return Phase::Decided { chain: it.chain };
            }
            (Stage::Recording(_), _) => return Phase::Recording,
            _ => {}
        }
        match (self.verdict(), self.log) {
            (Verdict::Superseded(_) | Verdict::Diverged, _) => Phase::Excluded,
            (Verdict::Clear, Log::Open { is_caught_up, .. }) if is_caught_up => Phase::Running,
            (_, Log::Open { last, .. }) if last < self.tip().map(|it| it.position) => Phase::Behind,
            (_, Log::Open { .. }) => Phase::Rejoining,
            (_, Log::Closed | Log::Opening | Log::Closing) => Phase::Waiting,
        }
    }

    /// A checkpoint from a peer has skipped the starts of some terms.
    fn learn_terms(&mut self) {
        let mut terms = self.record.terms.clone();
        for peer in self.running_peers() {
            let mut theirs = peer.terms.clone();
            theirs.cut(self.height);
            if theirs != terms && !terms.contradicts_any(&theirs) {
                theirs.0.into_iter().for_each(|it| terms.add(it));
            }
        }
        if terms != self.record.terms {
            self.record.terms = terms;
            self.save();
        }
    }

    /// An empty disk is on none until it is admitted.
    fn has_chain(&self) -> bool {
        self.contents != Contents::Nothing || self.record.origin != Origin::Lost
    }

    /// Such a disk has nothing to roll back, and its resume may have gone on without the notary.
    fn resumes_empty(&self) -> bool {
        self.contents == Contents::Nothing && self.decision().is_some()
    }

    /// The notary lets a later chain than its own pass, since a forced resume makes one. Only the
    /// ledger can show that this network's authority began it.
    fn shows_its_loss(&self) -> bool {
        self.restored_ms >= self.record.chain
    }

    fn is_caught_up(&self) -> bool {
        matches!(self.log, Log::Open { is_caught_up, .. } if is_caught_up)
    }

    fn has_seen_a_tip(&self) -> bool {
        self.record.notary.as_ref() == Some(&self.notary)
    }

    fn head(&self) -> Option<Head> {
        *self.reading.as_ref().ok()?
    }

    /// The notary's, if it is of this disk's chain.
    fn tip(&self) -> Option<Tip> {
        (self.head()?.tip).filter(|it| it.chain == self.record.chain)
    }

    fn running_peers(&self) -> impl Iterator<Item = &Report> {
        let reports = self.peers.answers().map(|(_, it)| it);
        reports.filter(|it| it.phase == Phase::Running && it.chain == self.record.chain)
    }

    fn everybody(&self) -> Reports {
        self.with_own(Some(self.report()))
    }

    fn with_own(&self, own: Option<Report>) -> Reports {
        let mut all = self.peers.clone();
        all.0.insert(self.me, own);
        all
    }

    fn enter(&mut self, stage: Stage) {
        self.record.stage = stage;
        self.save();
    }

    fn save(&mut self) {
        self.outputs.push_back(Output::Save(self.record.clone()));
    }

    fn restart(&mut self) {
        self.log = Log::Closing;
        self.outputs.push_back(Output::Restart);
    }
}
