//! Which voids a new try passes over: those that are older than it, and those that this device owed
//! when it began. Any other may be a cancel of this very try.

use std::collections::{BTreeMap, HashSet};

use tally_protocol::ChainTime;
use tally_timing::SLOWEST_ANSWER;

use super::{Core, Settled, Wallet, clock::to_ms, expiry::VoidTime};
use crate::{Key, Time};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TryId(u64);

/// When a user asked for a new try.
#[derive(Debug, Clone, Copy, Default)]
pub struct TryStart {
    pub at: Time,
    /// The chain clock that the device had seen by then.
    pub seen_ms: u64,
    /// Among the voids of its keys that have been read since: the chain clock at the last one that
    /// this device owed, and at the last of any other.
    pub owed_ms: u64,
    pub other_ms: u64,
}

#[derive(Clone)]
struct Try {
    start: TryStart,
    keys: HashSet<Key>,
    /// Those whose next void from this device is no cancel of the try.
    owed: HashSet<Key>,
}

/// The new tries that are catching up before their orders are given.
#[derive(Clone, Default)]
pub(super) struct Tries {
    begun: u64,
    open: BTreeMap<TryId, Try>,
}

impl Wallet {
    /// Follows the voids of `keys` until [`end_try`](Self::end_try), and hurries those that it owes.
    pub fn begin_try(&mut self, keys: HashSet<Key>, start: TryStart) -> TryId {
        let owed = keys.iter().filter(|it| self.stopped_by(it).is_some());
        let owed: HashSet<_> = owed.cloned().collect();
        for key in &owed {
            self.change(key, |it| it.void_time = VoidTime::AtOnce);
        }
        let tries = &mut self.core.watched.get_or_insert_default().tries;
        tries.begun += 1;
        let id = TryId(tries.begun);
        tries.open.insert(id, Try { start, keys, owed });
        id
    }

    /// Gives the chain clock up to which a void does not end the try. Call it just after catching
    /// up, so that the newest header is no older than the slowest answer.
    pub fn end_try(&mut self, now: Time, id: TryId) -> Option<u64> {
        let start = self.core.watched.as_mut()?.tries.open.remove(&id)?.start;
        let since_ms = to_ms(now.saturating_sub(start.at + SLOWEST_ANSWER));
        let seen_ms = self.core.progress.seen_clock_ms;
        // Counting back from the newest header never crosses a leap, so it would miss a void just before one.
        let (seen, void) = (ChainTime::from(seen_ms), ChainTime::from(start.other_ms));
        let began_ms = match void.leaps() < seen.leaps()
            && start.other_ms > start.seen_ms
            && to_ms(seen.measured_since(void)) < since_ms
        {
            true => start.seen_ms,
            false => seen_ms.saturating_sub(since_ms).max(start.seen_ms),
        };
        Some(match start.other_ms <= began_ms {
            true => began_ms.max(start.owed_ms),
            false => began_ms,
        })
    }
}

impl Core {
    fn tries(&mut self) -> impl Iterator<Item = &mut Try> {
        self.watched
            .iter_mut()
            .flat_map(|it| it.tries.open.values_mut())
    }

    /// Whether a new try waits for this device's void of `key`.
    pub fn owes_void_to_a_try(&self, key: &Key) -> bool {
        let mut tries = self.watched.iter().flat_map(|it| it.tries.open.values());
        tries.any(|it| it.owed.contains(key))
    }

    /// `settled` was committed at `clock_ms`, and answers these `cancels` of this device.
    pub fn show_voids_to_tries(&mut self, settled: &Settled, cancels: &[Key], clock_ms: u64) {
        for new_try in self.tries() {
            for key in &settled.voided {
                if (settled.own || cancels.contains(key)) && new_try.owed.remove(key) {
                    new_try.start.owed_ms = clock_ms;
                } else if new_try.keys.contains(key) {
                    new_try.start.other_ms = clock_ms;
                }
            }
        }
    }

    /// This device's next void of `key` backs a failure from before any try.
    pub fn let_tries_pass(&mut self, key: &Key) {
        for new_try in self.tries().filter(|it| it.keys.contains(key)) {
            new_try.owed.insert(key.clone());
        }
    }

    /// This device's next void of `key` is a cancel's.
    pub fn cancel_tries(&mut self, key: &Key) {
        self.tries().for_each(|it| _ = it.owed.remove(key));
    }
}
