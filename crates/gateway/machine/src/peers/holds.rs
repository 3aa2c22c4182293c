//! Which job holds a nonce. Each gateway tells every other of its own, and waits until they have
//! heeded that before it says "accepted". A gap in the numbers has everything told again, and what is
//! not is over.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use smallvec::SmallVec;
use tally_api::pb::{Bulletin, Promised};

use crate::{
    accounts::Accounts,
    limits::{ACCEPT_AFTER, DORMANT_SWEPT, LONGEST_JOB, ORPHANED_HOLD, PROMISES_IN_BULLETIN},
    placed::Slot,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grip {
    /// A claim's. No other claim is called accepted, and nothing yields.
    Loose,
    /// A rival's that may be a stranger's. Nothing else is called accepted, and nothing yields.
    Unchecked,
    /// Claims yield, and nothing else is called accepted.
    Firm,
}

struct Hold {
    intent: u64,
    /// The highest of all if it is from an earlier run.
    number: u64,
    grip: Grip,
    ends: Instant,
}

impl Hold {
    fn stands(&self, now: Instant, void: u64) -> bool {
        now < self.ends && self.number > void
    }
}

/// What one peer and this gateway have told each other.
#[derive(Default)]
pub(super) struct Holds {
    /// Its holds. They outlast its run until its standby has had time to announce them as its own.
    theirs: HashMap<Slot, SmallVec<[Hold; 1]>>,
    /// Every key of `theirs`, in the order of the sweep.
    slots: VecDeque<Slot>,
    received: u64,
    lost: u64,
    /// Those up to this number that it has not told again are over.
    void: u64,
    /// What was last confirmed, which waits until the answers to it have gone.
    heeded: u64,
    /// This gateway's last few, for its next bulletins.
    pub unsent: VecDeque<Promised>,
}

pub(crate) fn slot_of(promised: &Promised) -> Option<Slot> {
    Some((promised.account[..].try_into().ok()?, promised.nonce))
}

impl Holds {
    pub fn start_run(&mut self, now: Instant) {
        for hold in self.theirs.values_mut().flatten() {
            let is_void = hold.number <= self.void;
            hold.ends = hold.ends.min(now + ORPHANED_HOLD * u32::from(!is_void));
            hold.number = u64::MAX;
        }
        (self.received, self.lost, self.heeded, self.void) = (0, 0, 0, 0);
    }

    /// `promised` has been taken out of `word`.
    pub fn hear(&mut self, now: Instant, promised: &[Promised], word: &Bulletin) {
        let before = word.promised_through.saturating_sub(promised.len() as u64);
        if before > self.received {
            self.lost = before;
        }
        self.received = self.received.max(word.promised_through);
        if self.lost <= word.promises_void {
            self.void = self.void.max(word.promises_void);
        }
        for (place, it) in (1..).zip(promised) {
            let Some(slot) = slot_of(it) else { continue };
            let holds = self.theirs.entry(slot).or_insert_with(|| {
                self.slots.push_back(slot);
                SmallVec::new()
            });
            holds.retain(|known| known.intent != it.intent);
            let left = Duration::from_millis(it.time_left_ms.into());
            holds.extend((!it.is_over).then(|| Hold {
                intent: it.intent,
                number: before.saturating_add(place),
                grip: match (it.may_yield, it.is_unchecked) {
                    (false, _) => Grip::Firm,
                    (true, true) => Grip::Unchecked,
                    (true, false) => Grip::Loose,
                },
                ends: now + left.clamp(ACCEPT_AFTER, LONGEST_JOB),
            }));
        }
    }

    pub fn has_rival(&self, now: Instant, slot: &Slot, intent: u64, least: Grip) -> bool {
        let mut holds = self.theirs.get(slot).into_iter().flatten();
        holds.any(|it| it.intent != intent && it.grip >= least && it.stands(now, self.void))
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

    /// Drops some of those that a block has decided, or whose time is over.
    pub fn sweep(&mut self, now: Instant, accounts: Option<&Accounts>) {
        for _ in 0..self.slots.len().min(DORMANT_SWEPT) {
            let slot = self.slots.pop_front().expect("they were counted");
            let state = accounts.and_then(|accounts| accounts.get(&slot.0));
            let is_held = self.theirs[&slot]
                .iter()
                .any(|it| it.stands(now, self.void));
            match !is_held || state.is_some_and(|it| it.nonce >= slot.1) {
                true => _ = self.theirs.remove(&slot),
                false => self.slots.push_back(slot),
            }
        }
    }
}
