//! One replica's way from its disk to serving: the first start, joining, rollbacks and resumes.
//!
//! [`Recovery`] does no I/O and has no clock, so no wait ever ends by running out. Its owner calls a
//! `handle_*` method and carries out every [`Output`], in order, before it shows anybody the new
//! [`Report`]. It may be killed between any two.

use std::{cmp::Ordering, collections::VecDeque};

use crate::{
    Contents, Decision, Head, Origin, Phase, Problem, RETIRED, Record, Report, Reports, Sighting,
    Stage, Term, Terms, Tip, Visit, named_by, notary::EMPTY, sighting::Sightings,
};

/// What a start finds.
pub struct Found {
    pub record: Record,
    pub contents: Contents,
    /// Whether the folder has a log that can be opened, and that goes on from its ledger.
    pub has_usable_log: bool,
    /// Where the settings say that the notary is.
    pub notary: String,
    /// The replicas share no notary, so each has one that is lost with its machine.
    pub is_notary_own: bool,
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
    is_notary_own: bool,
    leave: Leave,
    /// The newest reading since the start, or why there is none.
    reading: Result<Option<Head>, String>,
    /// The furthest that a place has come which the notary is leaving. It clears no disk.
    left_behind: Option<Head>,
    /// The settings name such a place.
    is_retired: bool,
    /// They name one that says nothing of where it was copied from.
    is_unused: bool,
    /// It holds nothing at all.
    is_empty: bool,
    /// Why the first start could not found the notary.
    founding_failure: Option<String>,
    /// The height of the last tip that this process has written.
    notarized: u64,
    /// Of this disk's chain.
    sightings: Sightings,
    /// The newest chain of which a block has been seen.
    sighted_chain: u64,
    /// This process has found that the disk lacks nothing, or was told to go on regardless.
    is_cleared: bool,
    /// The height of a tip that nothing on this disk could be compared with.
    uncompared: Option<u64>,
    /// The last running peers that it heard with its log open were of another history. Their
    /// checkpoint may since have covered this disk's own blocks, so the notary's tip shows nothing.
    is_opposed: bool,
    peers: Reports,
    log: Log,
    /// Of the ledger's last block.
    term: u64,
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
        if found.record.origin == Origin::Lost {
            // A backup names the notary of whoever made it, which a drill must never retire.
            found.record.notary.take_if(|it| *it != found.notary);
            found.record.later_notaries.clear();
        }
        if found.contents == Contents::Nothing {
            found.record.terms = Terms::default();
        }
        Self {
            me,
            record: found.record,
            contents: found.contents,
            notary: found.notary,
            is_notary_own: found.is_notary_own,
            leave: Leave::None,
            reading: Err("it has not answered".to_owned()),
            left_behind: None,
            is_retired: false,
            is_unused: false,
            is_empty: false,
            founding_failure: None,
            notarized: 0,
            sightings: Sightings::default(),
            sighted_chain: 0,
            is_cleared: false,
            uncompared: None,
            is_opposed: false,
            peers: Reports::default(),
            log: Log::Closed,
            term: 0,
            height: 0,
            restored_ms: 0,
            outputs: VecDeque::new(),
        }
    }

    /// The reading must have begun after this process did.
    pub fn handle_notary(&mut self, reading: Result<Option<Head>, String>) {
        let place = |it: &Result<Option<Head>, _>| Some((*it.as_ref().ok()?)?.progress());
        let reading = reading.and_then(|head| self.credit(head));
        let reading = reading.map(|head| head.map(|it| it.or_later(self.left_behind)));
        if place(&reading) >= place(&self.reading) {
            self.reading = reading;
        }
        self.advance();
    }

    /// The same for what [`Notary::look`](crate::Notary::look) gave at the place in the settings.
    pub fn handle_look(&mut self, found: Result<Option<Visit>, String>) {
        if let Ok(found) = found {
            self.is_unused = !self.is_notary_own && found.is_none_or(|it| !it.has_users);
            self.is_empty = found.is_none();
        }
        if let Ok(Some(found)) = found {
            self.is_retired = found.is_retired;
            if found.is_retired {
                self.handle_former(found.head);
                return self.handle_notary(Err(RETIRED.to_owned()));
            }
        }
        self.handle_notary(found.map(|it| it.map(|it| it.head)));
    }

    /// What one of the [`former_notaries`](Self::former_notaries) holds. Replicas write there until
    /// they have moved too, so it may be ahead. Call it before any other reading.
    pub fn handle_former(&mut self, head: Head) {
        self.left_behind = Some(head.or_later(self.left_behind));
    }

    /// What `peer` has read. If this replica has used its own place, another may lack the tips that it
    /// wrote there, and counts only once it has read its own and found it retired.
    pub fn handle_relayed(&mut self, peer: u32, head: Head) {
        let report = self.peers.0.get(&peer).and_then(Option::as_ref);
        let counts = |it: &Report| match it.notary == self.notary {
            true => !self.is_retired,
            false => self.is_retired || !self.record.notaries().any(|it| *it == self.notary),
        };
        if report.is_some_and(counts) {
            self.handle_notary(Ok(Some(head)));
        }
    }

    /// What [`Notary::begin`](crate::Notary::begin) gave, after [`would_begin`](Self::would_begin).
    pub fn handle_founded(&mut self, reading: Result<Option<Head>, String>) {
        let is_founded = matches!(reading, Ok(Some(_)));
        self.founding_failure = reading.clone().err();
        self.handle_notary(reading);
        if is_founded && self.would_begin() {
            self.outputs.push_back(Output::CreateLog);
            self.record.origin = Origin::Kept;
            self.save();
            self.advance();
        }
    }

    /// The answers to one round of questions to the [`peers`](Self::peers).
    pub fn handle_peers(&mut self, peers: Reports) {
        self.peers = peers;
        if self.log != Log::Closed && self.running_peers().next().is_some() {
            self.is_opposed = self.is_contradicted_by_peers();
        }
        if self.phase() == Phase::Running {
            self.learn_terms();
        }
        // Only the leader can tell a block that is lost from one that is yet to arrive. A peer that
        // shares an earlier term may have parted since.
        let own = self.record.terms.get(self.term).map(|it| it.id);
        let shares_the_term = |it: &Report| it.terms.last().is_some_and(|it| Some(it.id) == own);
        if self.sightings.lowest().is_some()
            && self.is_caught_up()
            && (self.peers).any(|it| it.has_diverged() && shares_the_term(it))
        {
            self.diverge();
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
        (self.term, self.height, self.restored_ms) = (term, height, restored_ms);
        self.record.terms.extend(term, height);
        if self.sightings.rule_out(term, height) {
            self.diverge();
        }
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
        if self.sightings.differ_from(height, hash) {
            self.diverge();
        }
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

    /// What a serving replica has found at the notary. It may add its own tip once it no longer
    /// [`doubts`](Self::doubts) that one, if it still [`may_serve`](Self::may_serve).
    pub fn handle_visit(&mut self, head: Head) {
        self.handle_notary(Ok(Some(head)));
        self.sighted_chain = self.sighted_chain.max(head.chain);
        let Some(tip) = head.tip.filter(|it| it.chain == self.record.chain) else {
            return;
        };
        self.handle_sighting(tip.into());
        if tip
            .term
            .is_some_and(|it| self.record.terms.contradicts(&it))
        {
            self.diverge();
        }
    }

    /// This replica's `tip` has read back from the notary.
    pub fn handle_written(&mut self, tip: Tip) {
        self.notarized = self.notarized.max(tip.height);
        self.record.terms.forget_old();
        self.remember_the_notary();
        self.handle_used(self.notary.clone());
    }

    /// This replica has written to `place`, though it may have had another disk then.
    pub fn handle_used(&mut self, place: String) {
        if self.record.add_notary(place) {
            self.save();
        }
    }

    /// That one of the [`former_notaries`](Self::former_notaries) can pass for the present one no more.
    pub fn handle_retired(&mut self, place: &str) {
        let mut left = self.record.notaries().filter(|it| *it != place).cloned();
        let first = left.next().unwrap_or_else(|| self.notary.clone());
        (self.record.later_notaries, self.record.notary) = (left.collect(), Some(first));
        self.save();
    }

    /// The log is open, and some history of this network has committed that block.
    pub fn handle_sighting(&mut self, seen: Sighting) {
        self.sighted_chain = self.sighted_chain.max(seen.chain);
        match seen.chain.cmp(&self.record.chain) {
            Ordering::Less => {}
            Ordering::Equal => self.sightings.add(seen),
            Ordering::Greater => self.diverge(),
        }
    }

    /// This replica leads `term`, and at this moment has closed no block above `height`.
    pub fn handle_closed(&mut self, term: u64, height: u64) {
        self.sightings.handle_closed(term, height);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether clients may be answered, and batches taken, once consensus allows it too.
    pub fn may_serve(&self) -> bool {
        matches!(self.log, Log::Opening | Log::Open { .. })
            && self.record.stage == Stage::Member
            && self.shows_its_loss()
            && self.is_cleared
            && self.verdict() == Verdict::Clear
    }

    /// The height of a block that the ledger has passed, and that must be compared with another's.
    pub fn wanted_block(&self) -> Option<u64> {
        let passed = |height: &u64| *height <= self.height;
        let notarized = match self.verdict() {
            Verdict::Lacks(tip) => Some(tip.height),
            _ => None,
        };
        (self.sightings.lowest().filter(passed)).or(notarized.filter(passed))
    }

    /// Whether it has yet to find that block in its history.
    pub fn doubts(&self, seen: &Sighting) -> bool {
        self.sightings.contains(seen)
    }

    /// Whether the network's first chain waits only for the founding of its notary.
    pub fn would_begin(&self) -> bool {
        let is_new = self.record.origin == Origin::Lost && self.record.stage == Stage::Member;
        if !is_new || self.peers.0.is_empty() {
            return false;
        }
        let all = self.everybody();
        let has_leave =
            self.leave == Leave::Given || self.leave == Leave::Found && all.all(|_| true);
        has_leave && !all.have_run() && self.reading.is_ok() && !self.notary_shows_a_run()
    }

    /// The peers have written a tip this high to the place that this replica's settings name too.
    pub fn notarized_by_peers(&self) -> u64 {
        let alike = self.running_peers().filter(|it| it.notary == self.notary);
        alike.map(|it| it.notarized).max().unwrap_or(0)
    }

    /// The places that the settings named before. A snapshot from then would still ask them.
    pub fn former_notaries(&self) -> Vec<String> {
        let former = self.record.notaries().filter(|it| **it != self.notary);
        former.cloned().collect()
    }

    /// Whether a peer writes its tips elsewhere, as in a move. Each replica must then write its own,
    /// so that any majority reads one place that is up to date.
    pub fn writes_apart(&self) -> bool {
        self.peers.any(|it| it.notary != self.notary)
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
            last: match self.log {
                Log::Open { last, .. } => last,
                _ => None,
            },
            terms: self.record.terms.clone(),
            knows_the_notary: self.has_seen_a_tip(),
            notary: self.notary.clone(),
            has_former_notary: !self.former_notaries().is_empty(),
            notarized: self.notarized,
            claimed_chain: self.newest_chain(),
        }
    }

    pub fn decision(&self) -> Option<&Decision> {
        match &self.record.stage {
            Stage::Decided(it) | Stage::Replacing(it) | Stage::Recording(it) => Some(it),
            Stage::Member | Stage::Diverged | Stage::Stopped { .. } => None,
        }
    }

    /// A notary with no tip is believed only by a disk that has never seen one.
    pub fn credit(&self, head: Option<Head>) -> Result<Option<Head>, String> {
        match head.and_then(|it| it.tip) {
            None if self.has_seen_a_tip() => Err(EMPTY.to_owned()),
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
            _ if is_settled && self.would_forget_the_notary() => Some(Problem::UnusedNotary),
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
        let unfounded = self.founding_failure.clone().filter(|_| self.would_begin());
        problems.extend(unfounded.map(Problem::NeedsNotary));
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
            problems.push(match all.have_run() || self.notary_shows_a_run() {
                true => Problem::NeedsResume,
                false if self.leave == Leave::None => Problem::NoBlocks,
                false => return problems,
            });
        }
        problems
    }

    fn advance(&mut self) {
        if self.head().is_some_and(|it| it.tip.is_some()) {
            self.remember_the_notary();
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
                if let Some(chain) = all.chain_to_join().filter(fits)
                    && !self.would_forget_the_notary()
                    && (self.contents != Contents::Damaged || self.verdict() != Verdict::Diverged)
                {
                    self.join_as_minority(chain);
                }
            }
            _ => {}
        }
    }

    /// Only the peers' disks know the place that the notary is leaving. If they could all be replaced in
    /// turn, nobody would retire it, and a rollback to before the move would be served.
    fn would_forget_the_notary(&self) -> bool {
        let would_be_new = self.record.origin == Origin::Lost && self.contents != Contents::Damaged;
        // A store that is lost or not mounted is no move, and a network that has just begun has no notes yet.
        let knows_another = |it: &Report| {
            let is_moving = it.notary != self.notary || self.is_empty && it.has_former_notary;
            it.knows_the_notary && it.is_kept && is_moving
        };
        would_be_new && self.is_unused && self.peers.any(knows_another)
    }

    fn remember_the_notary(&mut self) {
        if !self.has_seen_a_tip() {
            self.record.notary = Some(self.notary.clone());
            self.save();
        }
    }

    /// A resume that is under way gives those blocks up anyway.
    fn diverge(&mut self) {
        if self.record.stage == Stage::Member {
            self.enter(Stage::Diverged);
        }
    }

    fn join_as_minority(&mut self, chain: u64) {
        (self.record.chain, self.record.origin) = (chain, Origin::CatchingUp);
        if self.contents == Contents::Damaged {
            // The checkpoint that it gets may be of another history.
            self.record.terms = Terms::default();
        }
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
                || self.is_opposed
                || self.is_contradicted_by_peers()
        };
        // Even with no block, a disk that was kept has seen the notary's founding.
        let has_begun = self.contents != Contents::Nothing || self.record.origin == Origin::Kept;
        let is_emptied = self.head().is_none_or(|it| it.tip.is_none())
            && self.peers.any(|it| it.knows_the_notary)
            || self.head().is_none() && has_begun;
        match &self.reading {
            _ if self.newest_chain() > *chain && self.has_chain() => {
                Verdict::Superseded(self.newest_chain())
            }
            _ if self.record.stage == Stage::Diverged => Verdict::Diverged,
            _ if self.is_cleared => Verdict::Clear,
            _ if is_contradicted() => Verdict::Diverged,
            _ if self.with_own(None).vouch_for(*chain) => Verdict::Clear,
            Ok(_) if !is_emptied => tip.map_or(Verdict::Clear, Verdict::Lacks),
            _ if self.resumes_empty() => Verdict::Clear,
            Ok(_) => Verdict::Unknown(EMPTY.to_owned()),
            Err(why) => Verdict::Unknown(why.clone()),
        }
    }

    fn is_contradicted_by_peers(&self) -> bool {
        (self.running_peers()).any(|it| self.record.terms.contradicts_any(&it.terms))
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
            theirs.0.retain(|it| !terms.is_past(it));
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
        self.record.notary.is_some()
    }

    fn notary_shows_a_run(&self) -> bool {
        self.head().is_some_and(|it| it.shows_a_run())
    }

    fn newest_chain(&self) -> u64 {
        self.sighted_chain.max(self.head().map_or(0, |it| it.chain))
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
