//! What a peer's journal may bring back.
//!
//! A gateway that is gone returns with the jobs that it had promised. Their nonces and their room in
//! the pool are taken, so nothing is promised by a gateway that cannot name them. A job is journaled
//! only once every running gateway has its hold, so one that has heard a peer out can name them all.
//!
//! A job that was called accepted is on a standby's disk too. So claims, which must yield to no other
//! job, can go on while one gateway is away.

use std::time::{Duration, Instant};

use tally_api::pb::Promised;
use tally_timing::{GATEWAY_LEASE, RESTART};

use super::{Grip, Peer, Peers, holds::Hold};
use crate::{
    limits::{CLAIMS_WAIT, LONGEST_JOB, PEER_SILENCE},
    placed::Slot,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Journal {
    /// It may have jobs that this gateway cannot name, and has had no new one since then.
    Unknown(Instant),
    /// Each of its jobs has a hold here.
    Named,
    /// None of its jobs can commit any more.
    Settled,
}

/// This gateway was left out, so what it knows of a journal may miss promises.
#[derive(Clone, Copy)]
pub(super) struct Doubt {
    /// It had been in touch until then.
    from: Option<Instant>,
    /// When it found that out.
    until: Instant,
}

impl Peer {
    /// The hold is this peer's and in force, and no other gateway has taken its job up.
    pub(super) fn alone_answers_for(&self, now: Instant, hold: &Hold) -> bool {
        self.announcements.upholds(now, hold) && hold.taken_over <= self.heard_at
    }

    fn unknown_since(&self) -> Option<Instant> {
        let doubted = self.doubt.map(|it| it.until);
        match self.journal {
            Journal::Unknown(since) => doubted.max(Some(since)),
            _ => doubted,
        }
    }

    fn is_unknown_for_less_than(&self, time: Duration, now: Instant) -> bool {
        self.unknown_since().is_some_and(|it| now < it + time) && !self.is_revoked
    }

    fn has_unknown_journal(&self, now: Instant) -> bool {
        self.is_unknown_for_less_than(LONGEST_JOB, now)
    }

    /// Call it before `heard_at` is set. A peer whose journal is unknown gets its full time to name it
    /// when it first returns, and no more for restarting again.
    pub(super) fn note_restart(&mut self, now: Instant) {
        self.has_earlier_holds = true;
        if self.heard_at < self.unknown_since() {
            self.journal = Journal::Unknown(now);
        }
    }
}

impl Peers {
    pub fn any_journal_is_unknown(&self, now: Instant) -> bool {
        self.all.values().any(|it| it.has_unknown_journal(now))
    }

    /// Whether a claim is to wait, since a gateway may soon be back with a payment for its nonce.
    pub fn may_bring_rival(&self, now: Instant, slot: &Slot, intent: u64) -> bool {
        let is_unknown = |it: &Peer| it.is_unknown_for_less_than(CLAIMS_WAIT, now);
        let is_awaited = |hold: &Hold| {
            let peer = &self.all[&hold.peer];
            (hold.intent != intent && hold.grip == Grip::Firm)
                && peer.alone_answers_for(now, hold)
                && !peer.is_revoked
        };
        self.all.values().any(is_unknown)
            || self.hiding_payments(now).next().is_some()
            || self.holds.at(slot).any(is_awaited)
    }

    /// The peers that run behind a cut, and say that they have jobs, whose nonces nothing holds here.
    fn hiding_payments(&self, now: Instant) -> impl Iterator<Item = u32> {
        let may_run = |it: &Peer| it.called_at.map(|at| at + RESTART) >= self.calls.by_majority;
        let hides = move |it: &Peer| it.has_promises && it.has_unknown_journal(now) && may_run(it);
        (self.all.iter()).filter_map(move |(index, it)| hides(it).then_some(*index))
    }

    /// The peers that some or all claims have been waiting for, for longer than a restart takes.
    pub fn long_awaited(&self, now: Instant) -> Vec<u32> {
        let mut awaited = Vec::from_iter(self.hiding_payments(now));
        awaited.retain(|it| !self.all[it].is_unknown_for_less_than(CLAIMS_WAIT, now));
        let holding = self.all.iter().filter(|(index, it)| {
            (it.journal == Journal::Named && !it.is_revoked && !awaited.contains(index))
                && it.has_been_silent(CLAIMS_WAIT, &self.calls)
        });
        let holding = Vec::from_iter(holding.map(|(index, _)| *index));
        [awaited, holding].concat()
    }

    pub fn unknown_journals(&self, now: Instant) -> Vec<u32> {
        let unknown = (self.all.iter()).filter(|(_, it)| it.has_unknown_journal(now));
        unknown.map(|(index, _)| *index).collect()
    }

    /// A standby that takes a job up holds its nonce in turn, and will say when it has ended.
    pub(super) fn note_takeover(&mut self, now: Instant, told: &Promised) {
        let is_silent = |it: &Peer| it.heard_at.map(|at| at + PEER_SILENCE / 2) < Some(now);
        if !told.is_over && !told.may_yield && self.all.values().any(is_silent) {
            for hold in (self.holds.twins_of(told)).filter(|it| is_silent(&self.all[&it.peer])) {
                hold.taken_over = Some(now);
            }
        }
    }

    /// The peers that may have promised jobs.
    pub fn unsettled(&self, now: Instant) -> Vec<u32> {
        let may_have = |it: &Peer| it.journal == Journal::Named || it.has_unknown_journal(now);
        let unsettled = self.all.iter().filter(|(_, it)| may_have(it));
        unsettled.map(|(index, _)| *index).collect()
    }

    /// Call it with each bulletin, once that is the peer's `word`.
    pub(super) fn learn_of_journals(&mut self, now: Instant, from: u32) {
        let peer = self.all.get_mut(&from).expect("it has just spoken");
        let word = peer.word.as_ref().expect("it has just spoken");
        if !word.is_recovering && peer.announcements.are_whole() {
            (peer.journal, peer.doubt) = (Journal::Named, None);
            if std::mem::take(&mut peer.has_earlier_holds) {
                self.holds.orphan(now, from);
            }
        } else if peer.journal == Journal::Settled {
            // In this run or a new one, it promises nothing until this gateway has the hold.
            peer.journal = Journal::Named;
        }
        // Word that was meant for an earlier run may be older than that run's last promises.
        for index in (peer.answer(self.run)).map_or(Vec::new(), |it| it.settled.clone()) {
            let is_unknown = |it: &&mut Peer| it.has_vanished && it.unknown_since().is_some();
            if let Some(gone) = self.all.get_mut(&index).filter(is_unknown) {
                (gone.journal, gone.doubt) = (Journal::Settled, None);
            }
        }
    }

    /// The journal of a peer that is gone is settled when its last hold here has ended, or its last
    /// promise has outlived every job.
    pub(super) fn settle_journals(&mut self, now: Instant) {
        if self.next_settling > Some(now) {
            return;
        }
        self.next_settling = Some(now + PEER_SILENCE);
        for (index, peer) in self.all.iter_mut().filter(|(_, it)| it.has_vanished) {
            let last_call = self.calls.last_of(now, &peer.last_calls);
            // It was gone before it could take this gateway for gone.
            let was_gone = |it: &mut Doubt| last_call.is_some_and(|at| Some(at) < it.from);
            peer.doubt
                .take_if(|it| was_gone(it) && self.touch.holds(now));
            if let Some(since) = peer.unknown_since()
                && now >= last_call.map_or(since, |at| since.min(at + GATEWAY_LEASE)) + LONGEST_JOB
            {
                (peer.journal, peer.doubt) = (Journal::Settled, None);
            }
            if peer.journal == Journal::Named
                && !(self.holds.all())
                    .any(|it| it.peer == *index && peer.alone_answers_for(now, it))
            {
                peer.journal = Journal::Settled;
            }
        }
        for index in self.settled_here() {
            if self.had_no_standby(now, index) {
                self.all.entry(index).and_modify(|it| it.doubt = None);
            }
        }
    }

    /// Whether no other gateway can have stood by for this peer while this one was left out. A promise
    /// takes a standby, so every other one must say so: two that are away may have gone on together.
    fn had_no_standby(&self, now: Instant, index: u32) -> bool {
        let gone = &self.all[&index];
        let says_so = |it: &Peer| {
            it.heard_at > gone.doubt.map(|it| it.until)
                && (it.answer(self.run)).is_some_and(|word| word.settled_here.contains(&index))
        };
        (gone.has_vanished && self.touch.holds(now) && self.are_all_known(now))
            && (self.all.iter()).all(|(other, it)| *other == index || says_so(it))
    }

    /// The others may have made promises without this gateway.
    pub(super) fn doubt_journals(&mut self, now: Instant) {
        for peer in self.all.values_mut() {
            let from = peer.doubt.map_or(self.touch.until, |it| it.from);
            peer.doubt = Some(Doubt { from, until: now });
        }
    }

    /// Nobody can have promised anything before this gateway started.
    pub(super) fn presume_empty_journals(&mut self) {
        for peer in self.all.values_mut().filter(|it| it.heard_at.is_none()) {
            (peer.journal, peer.doubt) = (Journal::Settled, None);
        }
    }

    /// A gateway that is out of touch may have missed a peer's return.
    pub(super) fn settled(&self, now: Instant) -> Vec<u32> {
        let mut settled = self.settled_here();
        settled.retain(|it| self.all[it].doubt.is_none() && self.touch.holds(now));
        settled
    }

    /// The peers that have no open job but those that they may have promised without this gateway.
    pub(super) fn settled_here(&self) -> Vec<u32> {
        let settled = (self.all.iter()).filter(|(_, it)| it.journal == Journal::Settled);
        settled.map(|(index, _)| *index).collect()
    }
}
