//! The few assumptions about time from which every time-out derives, and the measured round trips
//! that refine them. A wrong assumption costs time, never a right answer.

use std::time::Duration;
#[cfg(not(target_family = "wasm"))]
use std::time::SystemTime;

#[cfg(target_family = "wasm")]
use web_time::SystemTime;

/// What one proof takes in the pool, in CPU or on a timer.
pub const PROOF: Duration = Duration::from_millis(200);
/// The round trip between two zones of one region. A peer that may be farther has a [`Distance`].
pub const ZONE_ROUND_TRIP: Duration = Duration::from_millis(10);
/// The round trip between the farthest two regions. No more of a delay is put down to distance.
pub const REGION_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The longest that a well machine stands still, for its scheduler or its disk.
pub const HICCUP: Duration = Duration::from_millis(100);
/// The round trip that 99 phones in 100 beat, and the guess before any is measured.
pub const PHONE_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The round trip of the worst link that must still work.
pub const SLOWEST_ROUND_TRIP: Duration = Duration::from_secs(3);
/// The rate of the worst link that must still work: 64 kbit/s.
pub const SLOWEST_BYTES_PER_SECOND: u64 = 8_000;
/// The longest that one fault may stop payments. It is a target, so only the time-outs that find a
/// fault, and the alarms that say that the target was missed, derive from it.
pub const STALL: Duration = Duration::from_secs(2);
/// A replica or mirror answers only while it holds every block that was committed this long ago. A
/// read that it then refuses is sent elsewhere in time to finish within a stall.
pub const OLDEST_ANSWER: Duration = STALL.saturating_sub(HICCUP.saturating_mul(5));
/// The longest that a well but busy server takes over a small call, or to finish what it has begun.
pub const SLOWEST_ANSWER: Duration = Duration::from_secs(2);
/// The longest that replicas take to choose a leader, once they have missed the old one.
pub const ELECTION: Duration = Duration::from_secs(1);
/// The longest that a server takes to restart and serve again, an election included.
pub const RESTART: Duration = Duration::from_secs(10);
/// How long a passing trouble lasts. What failed is left alone this long before it is tried again.
pub const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long a figure that a peer reported, or that was measured, still says how things stand.
pub const READING_LIFE: Duration = Duration::from_secs(1);
/// The most that a gateway's copy of a batch comes after the batch has reached the leader. A
/// follower waits this long for it, and a gateway sends none while its copies take longer.
pub const LATEST_COPY: Duration = HICCUP.saturating_mul(5);
/// A gateway's lease on the log lasts this long from each of its calls to a replica's roster. The replica
/// takes no batch that has been on its way since before the lease lapsed.
pub const GATEWAY_LEASE: Duration = Duration::from_millis(1250);
/// How long a carrier's network remembers an idle TCP connection.
pub const IDLE_CONNECTION: Duration = Duration::from_secs(300);

/// The system's clock, since 1970. State machines take their time as an argument instead.
pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn unix_ms() -> u64 {
    unix_time().as_millis() as u64
}

/// How far away a peer is, as its shortest round trip. A peer is judged by what it takes beyond that,
/// so one in another region is not slow. A longer route counts as its distance once it has lasted for
/// one or two windows of samples.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Distance {
    /// Of the last window, and of the open one.
    shortest: [Option<Duration>; 2],
    samples: u16,
}

impl Distance {
    /// Five minutes, for a peer that is probed ten times a second.
    const WINDOW: u16 = 3000;

    pub fn observe(&mut self, round_trip: Duration) {
        let [last, open] = &mut self.shortest;
        *open = Some(round_trip.min(open.unwrap_or(REGION_ROUND_TRIP)));
        self.samples += 1;
        if self.samples == Self::WINDOW {
            (*last, self.samples) = (open.take(), 0);
        }
    }

    /// Zero until one has been observed.
    pub fn round_trip(self) -> Duration {
        self.shortest
            .into_iter()
            .flatten()
            .min()
            .unwrap_or_default()
    }

    pub fn excess(self, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(self.round_trip())
    }
}

/// A smoothed round trip and its variation, as RFC 6298 keeps them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RoundTrip {
    smoothed: Duration,
    variation: Duration,
    is_measured: bool,
}

impl RoundTrip {
    pub const fn guess(round_trip: Duration) -> Self {
        Self {
            smoothed: round_trip,
            variation: round_trip.checked_div(2).unwrap(),
            is_measured: false,
        }
    }

    /// The first sample replaces the guess.
    pub fn observe(&mut self, sample: Duration) {
        if self.is_measured {
            self.variation = (3 * self.variation + self.smoothed.abs_diff(sample)) / 4;
            self.smoothed = (7 * self.smoothed + sample) / 8;
        } else {
            *self = Self {
                is_measured: true,
                ..Self::guess(sample)
            };
        }
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// An answer that takes longer than this is late.
    pub fn late_after(&self) -> Duration {
        self.smoothed + (4 * self.variation).max(HICCUP)
    }
}

/// The pause after `failures` tries in a row, counted from 1. It doubles from `first` up to
/// `longest`, and `draw`, a random number, spreads it over the upper half of that.
pub fn backoff(first: Duration, longest: Duration, failures: u32, draw: u32) -> Duration {
    let factor = 2u32.saturating_pow(failures.saturating_sub(1));
    let half = first.saturating_mul(factor).min(longest) / 2;
    half + half.mul_f64(f64::from(draw) / f64::from(u32::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_link_is_not_late_once_it_is_measured() {
        let mut round_trip = RoundTrip::guess(PHONE_ROUND_TRIP);
        assert!(round_trip.late_after() < SLOWEST_ROUND_TRIP);
        for _ in 0..100 {
            round_trip.observe(SLOWEST_ROUND_TRIP);
            assert!(round_trip.late_after() > SLOWEST_ROUND_TRIP);
        }
        assert_eq!(round_trip.late_after(), SLOWEST_ROUND_TRIP + HICCUP);
    }

    #[test]
    fn a_longer_route_is_first_a_delay_and_then_the_distance() {
        let (mut distance, ms) = (Distance::default(), Duration::from_millis);
        distance.observe(ms(30));
        let excess = [70, 70, 250, 250].map(|round_trip| {
            (0..Distance::WINDOW).for_each(|_| distance.observe(ms(round_trip)));
            distance.excess(ms(round_trip))
        });
        assert_eq!(excess, [40, 0, 180, 150].map(ms));
    }

    #[test]
    fn pauses_double_up_to_the_longest_and_are_spread() {
        let range =
            |failures| [0, u32::MAX].map(|draw| backoff(HICCUP, RETRY_PAUSE, failures, draw));
        assert_eq!(range(1), [HICCUP / 2, HICCUP]);
        assert_eq!(range(3), [2 * HICCUP, 4 * HICCUP]);
        assert_eq!(range(u32::MAX), [RETRY_PAUSE / 2, RETRY_PAUSE]);
    }
}
