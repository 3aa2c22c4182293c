//! When to send the next batch.
//!
//! Each batch costs every replica a signature and an entry, and need only reach it in time to be judged
//! before the close. So the gaps shrink towards the block's last call, and the last batch is small. In a
//! large fleet they shrink faster, so each gateway sends about four a block instead of twelve. See
//! `journal/batches-in-a-fleet.md`.

use std::time::{Duration, Instant};

use tally_api::pb::Grant;

use crate::limits::{BATCH_SPACING, CLOSING_MARGIN, LONGEST_BATCH_SPACING};

/// A replica judges about this many times as fast as a spike's batches come. So it is done with one
/// gap's batches in the part of the time that the gap has left.
const MOST_PARTS: u32 = 4;

pub(super) struct Cadence {
    /// A batch that starts before then is in the open block.
    last_call: Instant,
    /// The same for the next block, if that is as long as this one.
    next_call: Instant,
    /// By the last grant.
    open_for: Duration,
    /// It grows with the fleet. Each gap leaves one part in so many of the time to the last call.
    parts: u32,
}

impl Cadence {
    pub fn new(now: Instant) -> Self {
        Self {
            last_call: now,
            next_call: now,
            open_for: Duration::ZERO,
            parts: 2,
        }
    }

    pub fn handle_grant(&mut self, now: Instant, grant: &Grant, round_trip: Duration) {
        let (open_for, lead) = (
            Duration::from_micros(grant.open_for_us.into()),
            round_trip + CLOSING_MARGIN,
        );
        let last_call = now + open_for.saturating_sub(lead);
        // A grant that was held up overstates the time, so only word of a later block moves it on.
        if last_call < self.last_call || now >= self.last_call {
            self.last_call = last_call;
        }
        if open_for > std::mem::replace(&mut self.open_for, open_for) {
            self.next_call = now + (2 * open_for).saturating_sub(lead);
        }
        self.parts = (grant.gateways / 3).clamp(2, 6);
    }

    pub fn time_left(&self, now: Instant) -> Duration {
        self.last_call.duration_since(now)
    }

    pub fn spacing(&self, now: Instant) -> Duration {
        let parts = self.parts.min(MOST_PARTS);
        let longest = LONGEST_BATCH_SPACING * (parts + 6) / 8;
        let gap = |left: Duration| match left > BATCH_SPACING * (self.parts - 1) {
            true => (left - left / parts).min(longest),
            false => left,
        };
        let gap = match now < self.last_call {
            true => gap(self.time_left(now)),
            // The block may yet close late, which a few gateways can afford to try for.
            false if now < self.next_call => gap(self.next_call - now).min(self.overtime_gap()),
            false => self.overtime_gap(),
        };
        gap.max(BATCH_SPACING)
    }

    fn overtime_gap(&self) -> Duration {
        BATCH_SPACING * (self.parts - 1).pow(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_US: u64 = 125_000;
    const BLOCKS: u64 = 40;

    /// With proofs always waiting: the batches in a block, and the longest time before a last call
    /// whose proofs missed it.
    fn run(gateways: u32, round_trip_ms: u64) -> (u64, Duration) {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(round_trip_ms));
        let (mut cadence, mut sent, mut next) = (Cadence::new(start), Vec::new(), start);
        for us in (0..BLOCKS * BLOCK_US).step_by(100) {
            let now = start + Duration::from_micros(us);
            // One comes with each close, and others as batches are stored.
            if (us % BLOCK_US).is_multiple_of(31_000) {
                let grant = Grant {
                    open_for_us: (BLOCK_US - us % BLOCK_US) as u32,
                    gateways,
                    ..Grant::default()
                };
                cadence.handle_grant(now, &grant, round_trip);
            }
            if now >= next {
                sent.push(now);
                next = now + cadence.spacing(now);
            }
        }
        let missed = |block| {
            let call =
                start + Duration::from_micros(block * BLOCK_US) - round_trip - CLOSING_MARGIN;
            let last = sent.iter().rfind(|it| **it <= call + BATCH_SPACING / 10);
            call.saturating_duration_since(*last.unwrap())
        };
        (
            sent.len() as u64 / BLOCKS,
            (2..BLOCKS).map(missed).max().unwrap(),
        )
    }

    #[test]
    fn a_large_fleets_gateways_send_fewer_batches_and_no_more_proofs_miss_their_block() {
        for round_trip_ms in [1, 10, 30, 50, 70, 100] {
            let runs = [2, 12, 18, 54, 216].map(|it| run(it, round_trip_ms));
            println!("{round_trip_ms} ms: {runs:?}");
            assert!(runs.iter().all(|it| it.1 <= BATCH_SPACING), "{runs:?}");
            assert!(runs[2..].iter().all(|it| it.0 <= 4), "{runs:?}");
        }
    }
}
