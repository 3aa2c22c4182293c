//! What a peer's journal may bring back.
//!
//! A gateway that is gone returns with the jobs that it had promised. Their nonces and their room in
//! the pool are taken, so nothing is promised by a gateway that cannot name them. A job is journaled
//! only once every running gateway has its hold, so one that has heard a peer out can name them all.

use std::time::Instant;

use tally_api::pb::Promised;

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

impl Peer {
    /// The hold is this peer's and in force, and no other gateway has taken its job up.
    pub(super) fn alone_answers_for(&self, now: Instant, hold: &Hold) -> bool {
        self.announcements.upholds(now, hold) && hold.taken_over <= self.heard_at
    }

    fn has_unknown_journal(&self, now: Instant) -> bool {
        matches!(self.journal, Journal::Unknown(since) if now < since + LONGEST_JOB)
            && !self.is_revoked
    }
}

impl Peers {
    pub fn any_journal_is_unknown(&self, now: Instant) -> bool {
        self.all.values().any(|it| it.has_unknown_journal(now))
    }

    /// Whether a claim is to wait, since a gateway may soon be back with a payment for its nonce.
    pub fn may_bring_rival(&self, now: Instant, slot: &Slot, intent: u64) -> bool {
        let is_unknown = |it: &Peer| {
            matches!(it.journal, Journal::Unknown(since) if now < since + CLAIMS_WAIT)
                && !it.is_revoked
        };
        let is_awaited = |hold: &Hold| {
            let peer = &self.all[&hold.peer];
            (hold.intent != intent && hold.grip == Grip::Firm)
                && peer.alone_answers_for(now, hold)
                && !peer.has_been_silent(CLAIMS_WAIT, &self.calls)
        };
        self.all.values().any(is_unknown) || self.holds.at(slot).any(is_awaited)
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
    pub(super) fn learn_of_journals(&mut self, now: Instant, from: u32, is_new_run: bool) {
        let peer = self.all.get_mut(&from).expect("it has just spoken");
        let word = peer.word.as_ref().expect("it has just spoken");
        peer.journal = match peer.journal {
            _ if !word.is_recovering && peer.announcements.are_whole() => Journal::Named,
            // It promises nothing new until this gateway has what it missed.
            Journal::Named if !is_new_run => Journal::Named,
            Journal::Unknown(since) if !is_new_run => Journal::Unknown(since),
            _ => Journal::Unknown(now),
        };
        // Word that was meant for an earlier run may be older than that run's last promises.
        for index in (peer.answer(self.run)).map_or(Vec::new(), |it| it.settled.clone()) {
            if let Some(gone) = self.all.get_mut(&index).filter(|it| it.has_vanished) {
                gone.journal = match gone.journal {
                    Journal::Unknown(_) => Journal::Settled,
                    known => known,
                };
            }
        }
    }

    /// The journal of a peer that is gone is settled when its last hold here has ended.
    pub(super) fn settle_journals(&mut self, now: Instant) {
        if self.next_settling > Some(now) {
            return;
        }
        self.next_settling = Some(now + PEER_SILENCE);
        for (index, peer) in &mut self.all {
            if peer.has_vanished
                && peer.journal == Journal::Named
                && !(self.holds.all())
                    .any(|it| it.peer == *index && peer.alone_answers_for(now, it))
            {
                peer.journal = Journal::Settled;
            }
        }
    }

    /// The others may have made promises without this gateway.
    pub(super) fn doubt_journals(&mut self, now: Instant) {
        (self.all.values_mut()).for_each(|it| it.journal = Journal::Unknown(now));
    }

    /// Nobody can have promised anything before this gateway started.
    pub(super) fn presume_empty_journals(&mut self) {
        for peer in self.all.values_mut().filter(|it| it.heard_at.is_none()) {
            peer.journal = Journal::Settled;
        }
    }

    /// A gateway that is out of touch may have missed a peer's return.
    pub(super) fn settled(&self, now: Instant) -> Vec<u32> {
        let is_settled = |it: &Peer| it.journal == Journal::Settled && self.touch.holds(now);
        let settled = self.all.iter().filter(|(_, it)| is_settled(it));
        settled.map(|(index, _)| *index).collect()
    }
}
