//! Lets each sealed request be answered once, across restarts too. An answer to a recorded request
//! would show by its size what has happened to that wallet since. It does no I/O.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;

use crate::datagram::{MAX_AGE, MAX_LEAD};

/// Enough that doors seldom wait for each other.
const PARTS: usize = 32;
/// In each part. Together, more than 32 cores can open within `MAX_AGE`.
const MAX_REMEMBERED: usize = 1 << 17;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Freshness {
    New,
    Seen,
    /// Its time is outside the span that is remembered, so it may be either.
    Unknown,
}

/// The one record of all a gateway's doors, since a copy from another address comes to another door.
pub(super) struct SharedReplays([Mutex<Replays>; PARTS]);

impl SharedReplays {
    /// All times are since the Unix epoch.
    pub fn new(now: Duration) -> Self {
        Self(std::array::from_fn(|_| Replays::new(now).into()))
    }

    pub fn admit(&self, now: Duration, sealed_at: Duration, fingerprint: u64) -> Freshness {
        let part = &self.0[fingerprint as usize % PARTS];
        part.lock().admit(now, sealed_at, fingerprint)
    }
}

struct Replays {
    /// When each was sealed, and its fingerprint.
    seen: BTreeSet<(Duration, u64)>,
    /// A request that was sealed up to this time may have been answered and forgotten.
    forgotten_until: Duration,
}

impl Replays {
    fn new(now: Duration) -> Self {
        Self {
            seen: BTreeSet::new(),
            // The latest that an earlier process can have taken.
            forgotten_until: now + MAX_LEAD,
        }
    }

    fn admit(&mut self, now: Duration, sealed_at: Duration, fingerprint: u64) -> Freshness {
        let oldest = now.saturating_sub(MAX_AGE);
        while let Some(&(first, _)) = self.seen.first()
            && (first < oldest || self.seen.len() >= MAX_REMEMBERED)
        {
            self.seen.pop_first();
            self.forgotten_until = self.forgotten_until.max(first);
        }
        if sealed_at <= self.forgotten_until || !(oldest..=now + MAX_LEAD).contains(&sealed_at) {
            Freshness::Unknown
        } else if self.seen.insert((sealed_at, fingerprint)) {
            Freshness::New
        } else {
            Freshness::Seen
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Freshness::*, *};

    const fn s(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn a_request_is_new_once_even_if_the_clock_is_set_back() {
        let mut replays = Replays::new(s(0));
        let at = [100, 101, 200, 100].map(|now| replays.admit(s(now), s(100), 1));
        assert_eq!(at, [New, Seen, Unknown, Unknown]);
        assert_eq!(replays.admit(s(101), s(101), 2), New);
    }

    #[test]
    fn what_one_process_took_last_is_not_new_to_the_next() {
        let (now, sealed_at) = (s(100), s(100) + MAX_LEAD);
        assert_eq!(Replays::new(s(0)).admit(now, sealed_at, 1), New);
        assert_eq!(Replays::new(now).admit(now, sealed_at, 1), Unknown);
        assert_eq!(Replays::new(s(0)).admit(now, sealed_at + s(1), 1), Unknown);
    }

    #[test]
    fn a_flood_does_not_make_an_old_request_new() {
        let mut replays = Replays::new(s(0));
        assert_eq!(replays.admit(s(100), s(99), 0), New);
        for other in 0..2 * MAX_REMEMBERED as u64 {
            replays.admit(s(100), s(100) + Duration::from_nanos(other), other);
        }
        assert!(replays.seen.len() <= MAX_REMEMBERED);
        assert_eq!(replays.admit(s(100), s(99), 0), Unknown);
    }
}
