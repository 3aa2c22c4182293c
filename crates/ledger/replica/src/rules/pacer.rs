//! How fast a replica may send what can wait, so that votes, slices and receipts never queue behind it.
//!
//! One [`Rate`] holds every [`Purpose`], each of which has a token bucket of its own.

use std::{mem, time::Duration};

use tally_api::Call;
use tally_timing::HICCUP;

use super::rate::{Rate, STEP, Step};

/// A purpose may save up its rate for this long.
const BURST: Duration = HICCUP.checked_div(2).unwrap();
/// A read that has waited so long for its turn is refused, and can be asked elsewhere.
pub const LONGEST_READ_WAIT: Duration = HICCUP.saturating_mul(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum Purpose {
    /// What became of a payment, and the tip. They are counted, and never wait.
    Outcomes,
    Reads,
    /// Reads of which one may be megabytes.
    Pages,
    Checkpoints,
    /// Old blocks and old entries of the log, for a peer that lacks them.
    Blocks,
    /// New blocks, for mirrors.
    Mirrors,
}

impl Purpose {
    pub const ALL: [Self; 6] = [
        Self::Outcomes,
        Self::Reads,
        Self::Pages,
        Self::Checkpoints,
        Self::Blocks,
        Self::Mirrors,
    ];

    pub fn of(call: &Call) -> Self {
        match call {
            Call::Outcome { .. } | Call::Header { block: None } | Call::Genesis => Self::Outcomes,
            Call::Account(_) | Call::Header { .. } | Call::BlockPath { .. } => Self::Reads,
            Call::Nullifiers(all) if all.len() <= 1 => Self::Reads,
            Call::NotePaths(all) if all.len() <= 1 => Self::Reads,
            _ => Self::Pages,
        }
    }

    /// Its multiple of the rate. A mirror that keeps up takes more reads away than its blocks cost.
    fn weight(self) -> f64 {
        match self {
            Self::Mirrors => 4.0,
            _ => 1.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    /// A message may leave unless this is below zero, and takes its whole size from it.
    bytes: f64,
    /// In this step.
    spent: f64,
    /// It was told to wait in this step, and in the last.
    held: [bool; 2],
}

#[derive(Debug)]
pub struct Pacer {
    /// For a purpose of weight 1.
    rate: Rate,
    buckets: [Bucket; Purpose::ALL.len()],
    filled_at: Duration,
    step_began: Duration,
    /// In this step. One late probe is no queue.
    least_late: Duration,
}

impl Pacer {
    pub fn new(now: Duration) -> Self {
        Self {
            rate: Rate::default(),
            buckets: Default::default(),
            filled_at: now,
            step_began: now,
            least_late: Duration::ZERO,
        }
    }

    /// In bytes a second.
    pub fn rate(&self) -> u64 {
        self.rate.bytes_a_second as u64
    }

    /// Zero if a message may leave now. Otherwise ask again after that long.
    pub fn wait(&mut self, now: Duration, purpose: Purpose) -> Duration {
        self.fill(now);
        let bucket = &mut self.buckets[purpose as usize];
        if bucket.bytes >= 0.0 {
            return Duration::ZERO;
        }
        bucket.held[0] = true;
        let wait =
            Duration::from_secs_f64(-bucket.bytes / (self.rate.bytes_a_second * purpose.weight()));
        wait.clamp(Duration::from_millis(1), STEP / 4)
    }

    pub fn spend(&mut self, now: Duration, purpose: Purpose, bytes: usize) {
        if purpose != Purpose::Outcomes {
            self.fill(now);
            let bucket = &mut self.buckets[purpose as usize];
            bucket.bytes -= bytes as f64;
            bucket.spent += bytes as f64;
        }
    }

    /// Whether something has lately been told to wait, which a newcomer should not overtake.
    pub fn is_holding(&self, purpose: Purpose) -> bool {
        self.buckets[purpose as usize].held.contains(&true)
    }

    /// Whether sending less may yet mend the replica's lateness.
    pub fn can_shed(&self) -> bool {
        self.rate.can_shed()
    }

    /// How much longer than at best the replica now takes to hear from a majority, or to get its
    /// blocks. Call it several times in each [`HICCUP`].
    pub fn handle_lateness(&mut self, now: Duration, late: Duration) {
        self.fill(now);
        self.least_late = late.min(self.least_late);
        let Some(length) = now.checked_sub(self.step_began).filter(|it| *it >= STEP) else {
            return;
        };
        let (mut busiest, mut is_held) = (0.0_f64, false);
        for (bucket, purpose) in self.buckets.iter_mut().zip(Purpose::ALL) {
            busiest = busiest.max(bucket.spent / purpose.weight() / length.as_secs_f64());
            is_held |= bucket.held[0];
            (bucket.spent, bucket.held) = (0.0, [false, bucket.held[0]]);
        }
        self.step_began = now;
        self.rate.handle_step(&Step {
            length,
            used: (!is_held).then_some(busiest),
            least_late: mem::replace(&mut self.least_late, Duration::MAX),
            late,
        });
    }

    fn fill(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.filled_at).as_secs_f64();
        self.filled_at = self.filled_at.max(now);
        for (bucket, purpose) in self.buckets.iter_mut().zip(Purpose::ALL) {
            let rate = self.rate.bytes_a_second * purpose.weight();
            bucket.bytes = (bucket.bytes + rate * passed).min(rate * BURST.as_secs_f64());
        }
    }
}
