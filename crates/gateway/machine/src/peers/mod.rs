//! The other gateways: how each is, which of this one's jobs it keeps, and which of its jobs are kept
//! here. `standby.proto` has the messages. Nothing here depends on a link, so any of them may be lost.

mod dormant;
mod holds;
mod journals;
mod membership;
mod presence;

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use tally_api::{
    AccountRow,
    pb::{Bulletin, JobCopy, Promised, bulletin::State},
};
use tally_health::Silence;
use tally_protocol::{LIFETIME_BLOCKS, NetworkId};

pub(crate) use self::{
    dormant::{Dormant, Sleeper},
    holds::{Grip, slot_of},
    presence::Sounding,
};
use self::{
    holds::{Announcements, Holds},
    journals::{Doubt, Journal},
    presence::{Calls, LastCalls, Strays, Touch},
};
use crate::{
    accounts::{self, AccountKey},
    jobs::JobId,
    limits::{
        ANNOUNCE_WITHIN, BULLETIN_BYTES, BULLETIN_PERIOD, COPY_WINDOW, DORMANT_BYTES,
        DORMANT_SWEPT, HOLD_WATCH, LONGEST_JOB, ORPHANED_HOLD, PEER_SILENCE, ROSTER_MEMORY, TICK,
    },
    placed::{Placed, Slot},
};

/// Names the copy of a job that was sent to a peer. Its ancestors' went there before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CopyId {
    pub peer: u32,
    number: u64,
}

/// A peer's shortfall, whether it cannot write, and whether it is slow.
type Rank = ((bool, bool), bool, bool);

struct Peer {
    shares_zone: bool,
    /// The operator has taken it out of the network.
    is_revoked: bool,
    /// It has been found gone, and its strays are reckoned with.
    has_vanished: bool,
    journal: Journal,
    doubt: Option<Doubt>,
    /// Its address is known. Otherwise only the register has named it.
    is_met: bool,
    /// It has restarted, and has not named its journal's jobs yet.
    has_earlier_holds: bool,
    /// Its last bulletin, without the copies. Absent while it is silent.
    word: Option<Bulletin>,
    heard_at: Option<Instant>,
    /// When it last called a replica.
    called_at: Option<Instant>,
    /// What it said then.
    has_promises: bool,
    last_calls: LastCalls,
    silence: Silence,
    /// For how long it has not said that it can finish its jobs, while this gateway could.
    absence: Silence,
    next_bulletin: Instant,
    announcements: Announcements,
    outgoing: Outgoing,
    incoming: Incoming,
}

/// This gateway's copies at a peer.
#[derive(Default)]
struct Outgoing {
    /// Counts those in `unsent` too.
    sent: u64,
    /// Copies up to this one no longer count.
    void: u64,
    received: u64,
    written: u64,
    /// The last copy of a job whose phone may have left already.
    owed: u64,
    unsent: VecDeque<JobCopy>,
    unconfirmed: VecDeque<(u64, JobId, usize)>,
    unconfirmed_bytes: usize,
    /// Those that it has received, and has not written yet.
    unwritten: VecDeque<(u64, JobId)>,
    /// For the next bulletin: copies whose jobs have ended.
    ended: Vec<u64>,
}

/// A peer's copies here.
#[derive(Default)]
struct Incoming {
    run: u64,
    received: u64,
    lost: u64,
    dormant: Dormant,
}

impl Peer {
    fn is_leaving(&self) -> bool {
        (self.word.as_ref()).is_some_and(|it| it.is_leaving || it.state() == State::Stopping)
    }

    fn is_stuck(&self) -> bool {
        (self.word.as_ref()).is_none_or(|it| it.state() == State::Stuck)
    }

    /// Its last bulletin, if the two gateways hear each other.
    fn answer(&self, run: u64) -> Option<&Bulletin> {
        self.word.as_ref().filter(|it| it.your_run == run)
    }

    /// Neither this gateway nor a majority of the replicas has heard of it for so long.
    fn has_been_silent(&self, time: Duration, calls: &Calls) -> bool {
        (self.heard_at.max(self.called_at)).map(|at| at + time) < calls.by_majority
    }

    /// It knows that it may count as gone, if it runs at all.
    fn is_out_of_touch(&self, now: Instant, calls: &Calls) -> bool {
        calls.are_fresh(now) && self.has_been_silent(ROSTER_MEMORY, calls)
    }

    /// Whether the copies that it has are safe there.
    fn keeps_copies(&self, run: u64) -> bool {
        self.answer(run).is_some() && !self.is_leaving()
    }

    /// How far its copies fall short of a promise. They move when a peer with less takes some.
    fn shortfall(&self) -> (bool, bool) {
        (self.is_stuck(), self.shares_zone)
    }

    /// For new copies, lower is better. `None` if it takes none.
    fn rank(&self, run: u64) -> Option<Rank> {
        let word = (self.word.as_ref()).filter(|it| self.keeps_copies(run) && !it.is_full)?;
        Some((
            self.shortfall(),
            word.cannot_write,
            word.state() == State::Slow,
        ))
    }

    fn is_absent(&self) -> bool {
        self.absence.length() >= PEER_SILENCE
    }

    /// Its jobs may soon have no copy but the one here.
    fn may_be_gone(&self) -> bool {
        self.word.is_none() || self.is_leaving()
    }
}

impl Outgoing {
    /// False if there was nothing to void.
    fn void_all(&mut self) -> bool {
        let (sent, had_any) = (self.sent, self.sent > self.void);
        *self = Self {
            sent,
            void: sent,
            ..Self::default()
        };
        had_any
    }
}

/// What a gateway tells the others of itself.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    pub state: State,
    /// Since when it has been stopping.
    pub leaving: Option<Instant>,
    pub reaches_prover: bool,
}

impl Standing {
    fn can_finish_jobs(self) -> bool {
        matches!(self.state, State::Well | State::Slow)
    }
}

/// What to do with the copies of a peer's present run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    /// It works on them itself.
    PutBack,
    /// It does not, but they would be no better off here.
    Keep,
    TakeUp,
}

pub(crate) struct Peers {
    run: u64,
    own: Standing,
    /// This gateway's newest block.
    height: u64,
    all: BTreeMap<u32, Peer>,
    holds: Holds,
    /// With no block before then, the dormant jobs are swept all the same.
    next_sweep: Option<Instant>,
    next_settling: Option<Instant>,
    /// Copies have been voided since [`Self::take_voided`].
    has_voided: bool,
    /// The number of the last hold that was announced.
    announced: u64,
    /// That number when all holds were last announced again, and the soonest for the next time.
    renewed: (u64, Option<Instant>),
    calls: Calls,
    strays: Strays,
    pub touch: Touch,
    /// The charter lists another gateway, met or not, or nothing says which there are.
    pub may_be_more: bool,
    /// This gateway's journal has jobs that hold no nonce yet.
    pub is_recovering: bool,
    /// Its disk is full or hangs.
    pub cannot_write: bool,
    /// The revision of the register whose gateways are among `all`.
    revision: Option<u64>,
}

impl Peers {
    pub fn new(run: u64) -> Self {
        Self {
            run: run.max(1),
            own: Standing::default(),
            height: 0,
            all: BTreeMap::new(),
            holds: Holds::default(),
            next_sweep: None,
            next_settling: None,
            has_voided: false,
            announced: 0,
            renewed: (0, None),
            calls: Calls::default(),
            strays: Strays::default(),
            touch: Touch::default(),
            may_be_more: false,
            is_recovering: false,
            cannot_write: false,
            revision: None,
        }
    }

    /// Nothing is known of what was sent before now, since the process or the ledger's history is new.
    pub fn start_afresh(&mut self, now: Instant) {
        (self.strays, self.touch, self.height, self.revision) = Default::default();
        self.strays.may_have_left(now);
    }

    /// Returns the jobs whose copies it confirms. `promised` has been taken out of `word`.
    pub fn hear(
        &mut self,
        now: Instant,
        from: u32,
        mut word: Bulletin,
        promised: &[Promised],
    ) -> Vec<JobId> {
        // Every peer that was told that there is room may have a window on its way.
        let has_room = self.dormant_bytes() < DORMANT_BYTES + DORMANT_BYTES / 4;
        promised.iter().for_each(|it| self.note_takeover(now, it));
        let Some(peer) = self.all.get_mut(&from) else {
            return Vec::new();
        };
        let (copies, incoming) = (std::mem::take(&mut word.copies), &mut peer.incoming);
        let needs_answer = !copies.is_empty() || !promised.is_empty();
        if incoming.run != word.run || peer.word.is_none() || needs_answer {
            peer.next_bulletin = now;
        }
        let is_new_run = incoming.run != word.run;
        if is_new_run {
            (incoming.run, incoming.received, incoming.lost) = (word.run, 0, 0);
            incoming.dormant.orphan_all();
            self.holds.carry_over(now, from, &peer.announcements);
            peer.announcements.start_run();
            self.strays.may_have_left(now);
        }
        peer.announcements.hear(promised.len(), &word);
        self.holds.hear(now, from, promised, word.promised_through);
        let before = word.sent.saturating_sub(copies.len() as u64);
        if before > incoming.received {
            incoming.lost = before;
        }
        incoming.received = incoming.received.max(word.sent);
        for (place, copy) in (1..).zip(copies) {
            if !(has_room
                && incoming
                    .dormant
                    .keep(now, before.saturating_add(place), copy))
            {
                incoming.lost = incoming.received;
            }
        }
        (word.ended_copies.drain(..)).for_each(|it| incoming.dormant.end(it));
        if word.your_run == self.run {
            peer.announcements.hear_answer(&word);
            peer.announcements.reach(self.height);
        }
        if is_new_run {
            peer.note_restart(now);
        }
        (peer.heard_at, peer.has_vanished) = (Some(now), false);
        peer.silence.end();
        if word.state() != State::Stuck {
            peer.absence.end();
        }
        let (received, lost) = (word.received, word.lost);
        let written = word.written.unwrap_or(received);
        peer.word = Some(word);
        self.learn_of_journals(now, from);
        let peer = self.all.get_mut(&from).expect("it was just found");
        // A later copy may rest on a lost ancestor, so none counts.
        if !peer.keeps_copies(self.run) || lost > peer.outgoing.void {
            self.has_voided |= peer.outgoing.void_all();
            return Vec::new();
        }
        let outgoing = &mut peer.outgoing;
        (outgoing.received, outgoing.written) = (received, written);
        while let Some((number, job, bytes)) =
            outgoing.unconfirmed.pop_front_if(|it| it.0 <= received)
        {
            outgoing.unconfirmed_bytes -= bytes;
            outgoing.unwritten.push_back((number, job));
        }
        let confirmed = || outgoing.unwritten.pop_front_if(|it| it.0 <= written);
        std::iter::from_fn(confirmed).map(|(_, job)| job).collect()
    }

    /// The journal has written the dormant jobs that it was given. Returns how many need that segment.
    pub fn copies_written(&mut self, now: Instant, segment: u64) -> usize {
        let end_write = |peer: &mut Peer| {
            let kept = peer.incoming.dormant.end_write(segment)?;
            peer.next_bulletin = now;
            Some(kept)
        };
        self.all.values_mut().filter_map(end_write).sum()
    }

    pub fn is_leaving(&self) -> bool {
        self.own.leaving.is_some()
    }

    /// Peers hear of a change at once.
    pub fn stand(&mut self, now: Instant, own: Standing) {
        if std::mem::replace(&mut self.own, own) != own {
            self.all.values_mut().for_each(|it| it.next_bulletin = now);
        }
    }

    /// Once in each `TICK`. Returns whether the others may have made promises without this gateway.
    pub fn take_attendance(&mut self, now: Instant, ledger: Option<Sounding>) -> bool {
        for peer in self.all.values_mut() {
            let has_vanished = peer.is_out_of_touch(now, &self.calls);
            if has_vanished && !peer.has_vanished {
                self.strays.may_have_left(self.calls.last_forgotten(now));
            }
            peer.has_vanished = has_vanished;
        }
        ledger.inspect(|it| self.strays.sound(*it));
        let was_left_out = self.touch.renew(now, self.counted_until(now), ledger);
        if was_left_out {
            self.doubt_journals(now);
        }
        was_left_out
    }

    /// Until when no peer can take this gateway for gone: each that runs hears it, or the rosters tell them.
    fn counted_until(&self, now: Instant) -> Option<Instant> {
        let known = self.calls.known_until();
        let by_peer = self.all.values().map(|it| match it.has_vanished {
            true => known,
            false => (it.answer(self.run).and(it.heard_at)).map(|at| at + PEER_SILENCE / 2),
        });
        let by_all = by_peer.min().unwrap_or(match self.may_be_more {
            true => known,
            false => Some(now + LONGEST_JOB),
        });
        by_all.max(known.filter(|_| self.calls.have_spread(now)))
    }

    /// Once in each `TICK`. `state_of` gives an account's row, and keeps it watched for so long.
    pub fn tick(
        &mut self,
        now: Instant,
        network: &NetworkId,
        mut state_of: impl FnMut(&AccountKey, Duration) -> Option<accounts::State>,
    ) {
        let best = self.best_rank();
        for peer in self.all.values_mut() {
            if best.is_some_and(|(least, ..)| least < peer.shortfall()) {
                self.has_voided |= peer.outgoing.void_all();
            }
            if peer.silence.check(TICK) >= PEER_SILENCE && peer.word.take().is_some() {
                self.has_voided |= peer.outgoing.void_all();
            }
            // When a fault has stopped every gateway, the first to recover blames no other.
            if !self.own.can_finish_jobs() && !peer.is_absent() {
                peer.absence.end();
            }
            peer.absence.check(TICK);
        }
        self.holds.review(now, |(account, nonce), holds| {
            state_of(account, HOLD_WATCH).is_none_or(|it| it.nonce < *nonce)
                && (holds.iter()).any(|it| self.all[&it.peer].announcements.upholds(now, it))
        });
        self.settle_journals(now);
        if self.next_sweep <= Some(now) {
            self.next_sweep = Some(now + PEER_SILENCE);
            let total = self.dormant_jobs().max(1);
            let round = PEER_SILENCE * (total / DORMANT_SWEPT) as u32;
            for dormant in self.all.values_mut().map(|it| &mut it.incoming.dormant) {
                dormant.sweep(
                    now,
                    network,
                    |account| state_of(account, HOLD_WATCH + round),
                    (DORMANT_SWEPT * dormant.len()).div_ceil(total),
                );
            }
        }
    }

    pub fn block_came(&mut self, height: u64, rows: &[AccountRow]) {
        // No gateway promises in a ledger's first blocks, and none has since without asking this one.
        if self.height == 0 && height < LIFETIME_BLOCKS {
            self.presume_empty_journals();
        }
        (self.height, self.next_sweep) = (height, None);
        self.holds.settle(rows);
        (self.all.values_mut()).for_each(|it| it.announcements.reach(height));
    }

    /// `rows` are those of accounts that were not watched until now.
    pub fn rows_came(&mut self, rows: &[AccountRow]) {
        self.holds.settle(rows);
    }

    /// The newest block of any gateway that this one hears.
    pub fn highest(&self) -> Option<u64> {
        (self.all.values().filter_map(|it| it.word.as_ref()?.height)).max()
    }

    /// Some other gateway is heard, and so is every one that may be running. A fault that they all
    /// report is then the network's, and no caller would do better elsewhere.
    pub fn are_all_heard(&self) -> bool {
        let is_heard = |it: &Peer| it.word.as_ref().is_some_and(|it| it.height.is_some());
        self.all.values().any(is_heard)
            && self.all.values().all(|it| is_heard(it) || self.is_gone(it))
    }

    fn is_gone(&self, peer: &Peer) -> bool {
        peer.has_been_silent(ORPHANED_HOLD, &self.calls)
    }

    fn best_rank(&self) -> Option<Rank> {
        self.all.values().filter_map(|it| it.rank(self.run)).min()
    }

    pub fn any_reaches_prover(&self) -> bool {
        let mut words = self.all.values().filter_map(|it| it.word.as_ref());
        words.any(|it| it.reaches_prover)
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// Whether more peers fell silent at about that time than are still heard.
    pub fn most_were_lost_at(&self, time: Instant) -> bool {
        let is_then = |at: Instant| at.max(time) - at.min(time) < PEER_SILENCE;
        let was_lost = |it: &&Peer| it.word.is_none() && it.heard_at.is_some_and(is_then);
        let heard = self.all.values().filter(|it| it.word.is_some());
        self.all.values().filter(was_lost).count() > heard.count()
    }

    /// The network has no other gateway.
    pub fn is_alone(&self) -> bool {
        self.all.is_empty() && !self.may_be_more
    }

    /// Whether a copy at this peer is enough to say "accepted". One in this zone would be lost with
    /// it, so it is only a stopgap unless the network has no other zone. So is one that is stuck
    /// or cannot write.
    fn is_enough(&self, peer: &Peer) -> bool {
        let is_elsewhere = |it: &Peer| !it.shares_zone && !it.is_revoked;
        let can_write = (peer.word.as_ref()).is_some_and(|it| !it.cannot_write);
        can_write && !peer.is_stuck() && (!peer.shares_zone || !self.all.values().any(is_elsewhere))
    }

    /// Not counting stopgaps.
    pub fn any_takes_copies(&self) -> bool {
        (self.all.values()).any(|it| it.rank(self.run).is_some() && self.is_enough(it))
    }

    /// It counts, and is no stopgap.
    pub fn will_do(&self, copy: CopyId) -> bool {
        self.counts(copy) && self.is_enough(&self.all[&copy.peer])
    }

    pub fn counts(&self, copy: CopyId) -> bool {
        copy.number > self.all[&copy.peer].outgoing.void
    }

    pub fn is_confirmed(&self, copy: CopyId) -> bool {
        self.counts(copy) && copy.number <= self.all[&copy.peer].outgoing.written
    }

    pub fn take_voided(&mut self) -> bool {
        std::mem::take(&mut self.has_voided)
    }

    /// Where a copy should go now, if anywhere. `parents` is where its parent's went.
    pub fn choose(&self, account: &AccountKey, parents: Option<u32>) -> Option<u32> {
        let best = self.best_rank()?;
        let good = (self.all.iter()).filter(|(_, it)| it.rank(self.run) == Some(best));
        let parents = parents.filter(|at| good.clone().any(|(peer, _)| peer == at));
        let open = good.filter(|(peer, it)| {
            it.outgoing.unconfirmed_bytes < COPY_WINDOW && parents.is_none_or(|at| at == **peer)
        });
        let turn = usize::from(account[1]).checked_rem(open.clone().count())?;
        open.map(|(peer, _)| *peer).nth(turn)
    }

    pub fn send(&mut self, peer: u32, job: JobId, copy: JobCopy) -> CopyId {
        let outgoing = &mut self.all.get_mut(&peer).expect("it was chosen").outgoing;
        let (number, bytes) = (outgoing.sent + 1, dormant::size(&copy));
        outgoing.sent = number;
        outgoing.unsent.push_back(copy);
        outgoing.unconfirmed.push_back((number, job, bytes));
        outgoing.unconfirmed_bytes += bytes;
        CopyId { peer, number }
    }

    /// The copy's job can no longer commit.
    pub fn end(&mut self, copy: CopyId) {
        (self.all.entry(copy.peer)).and_modify(|it| it.outgoing.ended.push(copy.number));
    }

    /// The last copy that went to this peer is of a job whose phone may have left already.
    pub fn owe(&mut self, peer: u32) {
        (self.all.entry(peer)).and_modify(|it| it.outgoing.owed = it.outgoing.sent);
    }

    /// Whether an owed copy is not confirmed yet, or a dormant one may be its job's last.
    pub fn hold_last_copies(&self) -> bool {
        // One that has not been heard since this gateway began to stop may have died just before.
        let is_unheard = |it: &Peer| it.heard_at < self.own.leaving;
        self.has_voided
            || self.all.values().any(|it| {
                it.outgoing.owed > it.outgoing.received
                    || (is_unheard(it) && it.outgoing.sent > it.outgoing.void)
                    || (it.incoming.dormant).would_wake(it.may_be_gone() || is_unheard(it))
            })
    }

    /// Tells every peer soon, since any may have a rival. Returns the hold's number.
    pub fn announce(&mut self, now: Instant, hold: &Promised) -> u64 {
        self.note_takeover(now, hold);
        for peer in self.all.values_mut() {
            peer.announcements.unsent.push_back(hold.clone());
            peer.next_bulletin = peer.next_bulletin.min(now + ANNOUNCE_WITHIN);
        }
        self.announced += 1;
        self.announced
    }

    fn answers(&self) -> impl Iterator<Item = &Bulletin> {
        self.all.values().filter_map(|it| it.answer(self.run))
    }

    /// Some gateway may be sending rivals to the log, and heeds no hold of this one's.
    pub fn any_is_cut_off(&self, now: Instant) -> bool {
        let is_gone = |it: &Peer| it.has_vanished && it.is_out_of_touch(now, &self.calls);
        (self.all.values()).any(|it| it.answer(self.run).is_none() && !is_gone(it))
    }

    /// Only the rosters tell of a gateway that has just been added.
    pub fn are_all_known(&self, now: Instant) -> bool {
        self.is_alone() || self.calls.are_fresh(now)
    }

    pub fn may_have_strays(&self) -> bool {
        !self.strays.are_decided_at(self.height)
    }

    /// Every peer that is running has heeded the holds up to this number.
    pub fn heeded(&self, now: Instant) -> u64 {
        if self.any_is_cut_off(now) {
            return 0;
        }
        let heeded = |it: &Peer| match it.answer(self.run)?.promises_lost > self.renewed.0 {
            true => Some(0),
            false => Some(it.announcements.answered),
        };
        self.all
            .values()
            .filter_map(heeded)
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Whether to announce every hold again now, since a peer has missed some.
    pub fn take_missed(&mut self, now: Instant) -> bool {
        let (number, soonest) = self.renewed;
        let is_due = soonest <= Some(now) && self.answers().any(|it| it.promises_lost > number);
        if is_due {
            self.renewed = (self.announced, Some(now + BULLETIN_PERIOD));
        }
        is_due
    }

    /// Whether another intent holds this nonce at a peer, at least so firmly. One at a peer that is gone
    /// may come back and win, but nothing yields to it meanwhile.
    pub fn have_rival(&self, now: Instant, slot: &Slot, intent: u64, least: Grip) -> bool {
        let mut rivals = (self.holds.at(slot)).filter(|it| it.intent != intent && it.grip >= least);
        rivals.any(|hold| {
            let peer = &self.all[&hold.peer];
            match self.is_gone(peer) {
                true => least < Grip::Firm && peer.alone_answers_for(now, hold),
                false => peer.announcements.upholds(now, hold),
            }
        })
    }

    pub fn poll(&mut self, now: Instant) -> Option<(u32, Bulletin)> {
        let is_due = |it: &Peer| it.next_bulletin <= now || !it.outgoing.unsent.is_empty();
        let to = *self.all.iter().find(|(_, it)| is_due(it))?.0;
        let is_full = self.dormant_bytes() >= DORMANT_BYTES;
        let (settled, settled_here) = (self.settled(now), self.settled_here());
        let peer = self.all.get_mut(&to)?;
        let (mut copies, mut bytes) = (Vec::new(), 0);
        while bytes < BULLETIN_BYTES
            && let Some(copy) = peer.outgoing.unsent.pop_front()
        {
            bytes += dormant::size(&copy);
            copies.push(copy);
        }
        peer.next_bulletin = now + BULLETIN_PERIOD;
        let mut bulletin = Bulletin {
            run: self.run,
            state: self.own.state.into(),
            is_leaving: self.own.leaving.is_some(),
            reaches_prover: self.own.reaches_prover,
            copies,
            ended_copies: std::mem::take(&mut peer.outgoing.ended),
            sent: peer.outgoing.sent - peer.outgoing.unsent.len() as u64,
            your_run: peer.word.as_ref().map_or(0, |it| it.run),
            received: peer.incoming.received,
            written: peer
                .incoming
                .dormant
                .written()
                .or(Some(peer.incoming.received)),
            cannot_write: self.cannot_write,
            lost: peer.incoming.lost,
            is_full,
            height: Some(self.height),
            settled,
            settled_here,
            ..Bulletin::default()
        };
        peer.announcements
            .fill(&mut bulletin, self.announced, self.renewed.0);
        bulletin.is_recovering = self.is_recovering || !peer.announcements.unsent.is_empty();
        if !peer.announcements.unsent.is_empty() {
            peer.next_bulletin = now;
        }
        Some((to, bulletin))
    }

    /// Each peer's dormant jobs. A gateway that is stopping or stuck takes up what may be last copies,
    /// to pass them on and to keep their nonces held.
    pub fn dormant(&mut self) -> impl Iterator<Item = (&mut Dormant, Duty)> {
        let own = self.own;
        self.all.values_mut().map(move |peer| {
            let duty = match peer.is_absent() {
                _ if peer.word.is_none() => Duty::TakeUp,
                _ if own.leaving.is_some() && peer.is_leaving() => Duty::TakeUp,
                true if own.can_finish_jobs() => Duty::TakeUp,
                true => Duty::Keep,
                false => Duty::PutBack,
            };
            (&mut peer.incoming.dormant, duty)
        })
    }

    pub fn keep(&self, intent: &Placed) -> bool {
        self.all.values().any(|it| it.incoming.dormant.has(intent))
    }

    pub fn dormant_jobs(&self) -> usize {
        self.all.values().map(|it| it.incoming.dormant.len()).sum()
    }

    fn dormant_bytes(&self) -> usize {
        self.all
            .values()
            .map(|it| it.incoming.dormant.bytes())
            .sum()
    }
}
