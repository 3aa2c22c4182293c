//! A reading of the chain clock, and the only code that knows how its two parts are packed.
//!
//! A deadline is safe if an outage counts long, and a reclaim window if it counts short. So the clock
//! counts only time that was measured, and *leaps* after an outage that was not. A leap takes it past
//! every earlier deadline, and counts for nothing in a window.

use std::{ops::Range, time::Duration};

/// Measured time takes the low bits, which last for 34 years, and leaps the others.
const MEASURED_BITS: u32 = 40;

/// Headers, intents and notes hold this as a plain `u64`. On that, comparing two readings and adding
/// milliseconds to one are right across a leap. Subtracting one from another is not.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, derive_more::From)]
pub struct ChainTime(u64);

impl From<ChainTime> for u64 {
    fn from(time: ChainTime) -> Self {
        time.0
    }
}

impl ChainTime {
    /// Wallets store a reading as a signed number, and add windows to it.
    pub const MAX_LEAPS: u32 = 1 << (62 - MEASURED_BITS);

    /// A drill leaps to here. It takes 78 resumes without a notary to bring a real network as far, and
    /// a reading still fits a JSON number.
    pub const DRILL_LEAPS: Range<u32> = 5_000..6_000;

    /// Whether this deadline was signed in a drill, and the clock that reads `now` is not a drill's.
    pub fn is_only_a_drills(self, now: Self) -> bool {
        Self::DRILL_LEAPS.contains(&self.leaps()) && now.leaps() < Self::DRILL_LEAPS.start
    }

    pub fn leaps(self) -> u32 {
        (self.0 >> MEASURED_BITS) as u32
    }

    /// The time that the replicas have measured since the network began.
    pub fn measured(self) -> Duration {
        Duration::from_millis(self.measured_ms())
    }

    pub fn measured_ms(self) -> u64 {
        self.0 % (1 << MEASURED_BITS)
    }

    /// The time that has surely passed since `earlier`, or zero if this is the earlier one.
    pub fn measured_since(self, earlier: Self) -> Duration {
        self.measured().saturating_sub(earlier.measured())
    }

    pub fn after_a_leap(self) -> Self {
        self.with_least_leaps(self.leaps() + 1)
    }

    pub fn with_least_leaps(self, leaps: u32) -> Self {
        self.plus_leaps(leaps.min(Self::MAX_LEAPS).saturating_sub(self.leaps()))
    }

    /// This is the end of a wait that was counted from `start`. Returns where it lies once the clock
    /// reads `now`: it moves on with each leap, so that only measured time brings it nearer.
    pub fn postponed(self, start: Self, now: Self) -> Self {
        self.plus_leaps(now.leaps().saturating_sub(start.leaps()))
    }

    fn plus_leaps(self, leaps: u32) -> Self {
        Self(self.0.saturating_add(u64::from(leaps) << MEASURED_BITS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leap_passes_every_deadline_and_measures_nothing() {
        let (before, ten_years) = (ChainTime(5_000), ChainTime(315_360_000_000));
        let after = before.after_a_leap();
        assert!(after > ten_years);
        assert_eq!((after.leaps(), after.measured()), (1, before.measured()));
        assert_eq!(ChainTime(after.0 + 7).measured_since(before).as_millis(), 7);
    }

    #[test]
    fn a_wait_moves_on_with_the_leaps_since_its_start_and_no_others() {
        let start = ChainTime(5_000).with_least_leaps(2);
        let (end, now) = (ChainTime(start.0 + 900), start.with_least_leaps(5));
        assert_eq!(end.postponed(start, start), end);
        assert_eq!(end.postponed(start, now), ChainTime(now.0 + 900));
        assert_eq!(end.postponed(start, ChainTime(0)), end);
        let never = ChainTime(u64::MAX);
        assert_eq!(never.postponed(start, now), never);
    }

    #[test]
    fn leaps_never_fall_and_stay_within_a_signed_number() {
        let clock = ChainTime(5_000).with_least_leaps(3);
        assert_eq!(clock.with_least_leaps(1), clock);
        assert!(i64::try_from(clock.with_least_leaps(u32::MAX).after_a_leap().0).is_ok());
    }
}
