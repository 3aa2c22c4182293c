//! Which job holds a nonce. Each gateway tells every other of its own, and waits until they have
//! heeded that before it says "accepted". A gap in the numbers has everything told again, and what is
//! not is over.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use smallvec::SmallVec;
use tally_api::{
    AccountRow,
    pb::{Bulletin, Promised},
};

use crate::{
    limits::{ACCEPT_AFTER, HOLD_REVIEW_PERIOD, LONGEST_JOB, ORPHANED_HOLD, PROMISES_IN_BULLETIN},
    placed::Slot,
};

/// The number of a hold from an earlier run, which the present one cannot void.
const EARLIER_RUN: u64 = u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grip {
    /// A rival's that may be a stranger's. Nothing else is called accepted, and nothing yields.
    Unchecked,
    /// Claims yield, and nothing else is called accepted.
    Firm,
}

pub(super) struct Hold {
    pub peer: u32,
    pub intent: u64,
    pub grip: Grip,
    number: u64,
    ends: Instant,
    /// When another gateway held the same intent while this one's was silent.
    pub taken_over: Option<Instant>,
}

/// Every peer's holds. One ends with the block that decides its nonce, or else at a review.
#[derive(Default)]
pub(super) struct Holds {
    by_slot: HashMap<Slot, SmallVec<[Hold; 1]>>,
    /// When to look at each key of `by_slot`, soonest first. A block may have removed it since.
    reviews: VecDeque<(Instant, Slot)>,
}

/// How far one peer and this gateway have got in telling each other their holds.
#[derive(Default)]
pub(super) struct Announcements {
    received: u64,
    lost: u64,
    /// Those up to this number that it has not told again are over.
    void: u64,
    /// What was last confirmed, which waits until the answers to it have gone.
    heeded: u64,
    /// The peer has named its rivals for this gateway's holds up to this number, and those that it had
    /// seen commit by then are in this gateway's blocks too.
    pub answered: u64,
    /// Later answers, each with the block that this gateway must reach first.
    early_answers: VecDeque<(u64, u64)>,
    /// This gateway's last few, for its next bulletins.
    pub unsent: VecDeque<Promised>,
}

pub(crate) fn slot_of(promised: &Promised) -> Option<Slot> {
    Some((promised.account[..].try_into().ok()?, promised.nonce))
}

impl Holds {
    pub fn at(&self, slot: &Slot) -> impl Iterator<Item = &Hold> + use<'_> {
        self.by_slot.get(slot).into_iter().flatten()
    }

    pub fn all(&self) -> impl Iterator<Item = &Hold> {
        self.by_slot.values().flatten()
    }

    /// Those for the same intent as this one.
    pub fn twins_of(&mut self, told: &Promised) -> impl Iterator<Item = &mut Hold> {
        let holds = slot_of(told).and_then(|slot| self.by_slot.get_mut(&slot));
        (holds.into_iter().flatten()).filter(|it| it.intent == told.intent)
    }

    fn of(&mut self, peer: u32) -> impl Iterator<Item = &mut Hold> {
        (self.by_slot.values_mut().flatten()).filter(move |it| it.peer == peer)
    }

    /// A peer has restarted. Its holds stay in force, since its journal may have their jobs.
    pub fn carry_over(&mut self, now: Instant, peer: u32, told: &Announcements) {
        for hold in self.of(peer) {
            if !told.upholds(now, hold) {
                hold.ends = hold.ends.min(now);
            }
            hold.number = EARLIER_RUN;
        }
    }

    /// It has named its journal's jobs. The rest last until its standby has had time to announce them.
    pub fn orphan(&mut self, now: Instant, peer: u32) {
        for hold in self.of(peer).filter(|it| it.number == EARLIER_RUN) {
            hold.ends = hold.ends.min(now + ORPHANED_HOLD);
        }
    }

    /// The last of `promised` has the number `through`.
    pub fn hear(&mut self, now: Instant, peer: u32, promised: &[Promised], through: u64) {
        let before = through.saturating_sub(promised.len() as u64);
        for (place, it) in (1..).zip(promised) {
            let Some(slot) = slot_of(it) else { continue };
            let holds = self.by_slot.entry(slot).or_insert_with(|| {
                self.reviews.push_back((now + HOLD_REVIEW_PERIOD, slot));
                SmallVec::new()
            });
            holds.retain(|known| (known.peer, known.intent) != (peer, it.intent));
            let left = Duration::from_millis(it.time_left_ms.into());
            // Release 0.5.0 also tells of its claims, which yield.
            let is_held = !it.is_over && (it.is_unchecked || !it.may_yield);
            holds.extend(is_held.then(|| Hold {
                peer,
                intent: it.intent,
                grip: match it.is_unchecked {
                    true => Grip::Unchecked,
                    false => Grip::Firm,
                },
                number: before.saturating_add(place),
                ends: now + left.clamp(ACCEPT_AFTER, LONGEST_JOB),
                taken_over: None,
            }));
        }
    }

    /// Each row's account has reached that nonce.
    pub fn settle(&mut self, rows: &[AccountRow]) {
        if !self.by_slot.is_empty() {
            (rows.iter()).for_each(|row| _ = self.by_slot.remove(&(row.account, row.nonce())));
        }
    }

    /// Of the holds whose review is due, keeps those that still `stand`.
    pub fn review(&mut self, now: Instant, mut stand: impl FnMut(&Slot, &[Hold]) -> bool) {
        while let Some((_, slot)) = self.reviews.pop_front_if(|it| it.0 <= now) {
            match self.by_slot.get(&slot).is_some_and(|it| stand(&slot, it)) {
                true => self.reviews.push_back((now + HOLD_REVIEW_PERIOD, slot)),
                false => _ = self.by_slot.remove(&slot),
            }
        }
    }
}

impl Announcements {
    pub fn start_run(&mut self) {
        (self.received, self.lost, self.heeded, self.void) = (0, 0, 0, 0);
        (self.answered, self.early_answers) = Default::default();
    }

    /// `word` is meant for this run.
    pub fn hear_answer(&mut self, word: &Bulletin) {
        let (number, height) = (word.promises_heeded(), word.height());
        // After a restore, heights start again from a lower one.
        while self
            .early_answers
            .pop_back_if(|it| it.1 >= height)
            .is_some()
        {}
        if number > self.early_answers.back().map_or(self.answered, |it| it.0) {
            self.early_answers.push_back((number, height));
        }
    }

    /// This gateway has that block.
    pub fn reach(&mut self, height: u64) {
        while let Some((number, _)) = self.early_answers.pop_front_if(|it| it.1 <= height) {
            self.answered = number;
        }
    }

    /// `word` brought `count` holds.
    pub fn hear(&mut self, count: usize, word: &Bulletin) {
        let before = word.promised_through.saturating_sub(count as u64);
        if before > self.received {
            self.lost = before;
        }
        self.received = self.received.max(word.promised_through);
        if self.lost <= word.promises_void {
            self.void = self.void.max(word.promises_void);
        }
    }

    /// No hold that the peer has sent in this run is missing here.
    pub fn are_whole(&self) -> bool {
        self.lost <= self.void
    }

    /// Whether a hold of this peer's is still in force.
    pub fn upholds(&self, now: Instant, hold: &Hold) -> bool {
        now < hold.ends && hold.number > self.void
    }

    /// `last` is the number of this gateway's last hold. All in force were told again after `renewed`.
    pub fn fill(&mut self, bulletin: &mut Bulletin, last: u64, renewed: u64) {
        let count = self.unsent.len().min(PROMISES_IN_BULLETIN);
        bulletin.promised = self.unsent.drain(..count).collect();
        bulletin.promised_through = last - self.unsent.len() as u64;
        if self.unsent.is_empty() {
            self.heeded = self.received;
            bulletin.promises_void = renewed;
        }
        (bulletin.promises_heeded, bulletin.promises_lost) = (Some(self.heeded), self.lost);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tally_protocol::{AccountId, Hash};

    use super::*;
    use crate::limits::TICK;

    #[test]
    fn a_waiting_hold_is_seldom_looked_at_and_ends_with_its_block() {
        let (start, mut holds, looks) = (Instant::now(), Holds::default(), Cell::new(0));
        let row = AccountRow::new(&AccountId([1; 32]), 7, &Hash([0; 32]));
        let promised = Promised {
            account: row.account.to_vec().into(),
            nonce: 7,
            time_left_ms: 60_000,
            ..Promised::default()
        };
        holds.hear(start, 0, &[promised], 1);
        for tick in 0..150 {
            holds.review(start + TICK * tick, |_, _| {
                looks.set(looks.get() + 1);
                true
            });
        }
        assert_eq!((looks.get(), holds.at(&(row.account, 7)).count()), (1, 1));
        holds.settle(&[row]);
        assert!(holds.by_slot.is_empty());
    }
}
