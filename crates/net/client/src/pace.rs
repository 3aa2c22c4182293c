//! Keeps a connection's calls under its server's limit.
//!
//! A server refuses calls past its limit at random, and the wallets behind them all try again
//! within a moment. Held here, they go out in order and each goes out once.

use std::time::Duration;

use tokio::time::Instant;

/// A gateway lets a second's calls come at once. The other half is for those that the network bunches.
const BURST: Duration = Duration::from_millis(500);
/// Well under the time after which a wallet asks again.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    Now,
    At(Instant),
    /// It would be held for too long.
    None,
}

pub(crate) struct Pace {
    gap: Duration,
    /// When the calls so far would have ended, evenly spaced.
    busy_until: Instant,
}

impl Pace {
    pub fn new(now: Instant, calls_per_second: u32) -> Self {
        Self {
            gap: Duration::from_secs(1) / calls_per_second.max(1),
            busy_until: now,
        }
    }

    pub fn take_turn(&mut self, now: Instant) -> Turn {
        let busy_until = self.busy_until.max(now) + self.gap;
        let hold = (busy_until - now).saturating_sub(BURST);
        if hold > LONGEST_HOLD {
            return Turn::None;
        }
        self.busy_until = busy_until;
        if hold.is_zero() {
            Turn::Now
        } else {
            Turn::At(now + hold)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_goes_at_once_the_next_calls_are_spaced_and_the_rest_take_no_turn() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut pace = Pace::new(start, 1000);
        assert!((0..500).all(|_| pace.take_turn(start) == Turn::Now));
        assert!((1..=2000).all(|ms| pace.take_turn(start) == Turn::At(at(ms))));
        assert!((0..5000).all(|_| pace.take_turn(start) == Turn::None));
        assert_eq!(pace.take_turn(at(1)), Turn::At(at(2001)));

        // An idle hour earns no more than one burst.
        let later = at(3_600_000);
        assert!((0..500).all(|_| pace.take_turn(later) == Turn::Now));
        assert_eq!(pace.take_turn(later), Turn::At(at(3_600_001)));
    }
}
