//! Which job holds a nonce. Each gateway tells every other of its own, and waits until they have
//! heeded that before it says "accepted". A gap in the numbers has everything told again.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tally_api::pb::{Bulletin, Promised};

use crate::{
    accounts::Accounts,
    limits::{ACCEPT_AFTER, DORMANT_SWEPT, LONGEST_JOB, PROMISES_IN_BULLETIN},
    placed::Slot,
};

struct Hold {
    intent: u64,
    ends: Instant,
    /// It is from an earlier run, which can no longer say that it is over.
    is_orphan: bool,
}

/// What one peer and this gateway have told each other.
#[derive(Default)]
pub(super) struct Holds {
    /// Its holds. They outlast its run, as its standby takes the jobs up.
    theirs: HashMap<Slot, Hold>,
    /// Every key of `theirs`, in the order of the sweep.
    slots: VecDeque<Slot>,
    received: u64,
    lost: u64,
    /// What was last confirmed, which waits until the answers to it have gone.
    heeded: u64,
    /// This gateway's last few, for its next bulletins.
    pub unsent: VecDeque<Promised>,
}

pub(crate) fn slot_of(promised: &Promised) -> Option<Slot> {
    Some((promised.account[..].try_into().ok()?, promised.nonce))
}

impl Holds {
    pub fn start_run(&mut self) {
        (self.received, self.lost, self.heeded) = (0, 0, 0);
        self.theirs.values_mut().for_each(|it| it.is_orphan = true);
    }

    pub fn hear(&mut self, now: Instant, promised: &[Promised], through: u64) {
        let before = through.saturating_sub(promised.len() as u64);
        if before > self.received {
            self.lost = before;
        }
        self.received = self.received.max(through);
        for (slot, it) in promised.iter().filter_map(|it| Some((slot_of(it)?, it))) {
            let left = Duration::from_millis(it.time_left_ms.into());
            let hold = Hold {
                intent: it.intent,
                ends: now + left.clamp(ACCEPT_AFTER, LONGEST_JOB),
                is_orphan: false,
            };
            match self.theirs.get_mut(&slot) {
                Some(known) if it.is_over && known.intent == it.intent => known.ends = now,
                _ if it.is_over => {}
                Some(known) => *known = hold,
                None => {
                    self.theirs.insert(slot, hold);
                    self.slots.push_back(slot);
                }
            }
        }
    }

    /// The gateway that took up one of this peer's jobs has ended it.
    pub fn end_orphan(&mut self, now: Instant, over: &Promised, is_silent: bool) {
        if let Some(known) = slot_of(over).and_then(|slot| self.theirs.get_mut(&slot))
            && known.intent == over.intent
            && (known.is_orphan || is_silent)
        {
            known.ends = now;
        }
    }

    pub fn has_rival(&self, now: Instant, slot: &Slot, intent: u64) -> bool {
        (self.theirs.get(slot)).is_some_and(|it| it.intent != intent && now < it.ends)
    }

    /// `last` is the number of this gateway's last hold.
    pub fn fill(&mut self, bulletin: &mut Bulletin, last: u64) {
        let count = self.unsent.len().min(PROMISES_IN_BULLETIN);
        bulletin.promised = self.unsent.drain(..count).collect();
        bulletin.promised_through = last - self.unsent.len() as u64;
        if self.unsent.is_empty() {
            self.heeded = self.received;
        }
        (bulletin.promises_heeded, bulletin.promises_lost) = (Some(self.heeded), self.lost);
    }

    /// Drops some of those that a block has decided, or whose time is over.
    pub fn sweep(&mut self, now: Instant, accounts: Option<&Accounts>) {
        for _ in 0..self.slots.len().min(DORMANT_SWEPT) {
            let slot = self.slots.pop_front().expect("they were counted");
            let state = accounts.and_then(|accounts| accounts.get(&slot.0));
            match self.theirs[&slot].ends <= now || state.is_some_and(|it| it.nonce >= slot.1) {
                true => _ = self.theirs.remove(&slot),
                false => self.slots.push_back(slot),
            }
        }
    }
}
