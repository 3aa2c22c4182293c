//! How much of a job's time to keep back from the pool, for the way from its proof to its block.
//!
//! In a lasting overload the pool starts every job at the last moment that it is allowed. If that
//! leaves too little time to commit, every proof is wasted, and the overload feeds itself.

use std::time::{Duration, Instant};

use smart_default::SmartDefault;
use tally_pool_link::COMMIT_MARGIN;
use tally_timing::RoundTrip;

use crate::limits::{LONGEST_COMMIT, MARGIN_LIFE};

#[derive(SmartDefault)]
pub(super) struct Margin {
    #[default(RoundTrip::guess(COMMIT_MARGIN / 3))]
    usual: RoundTrip,
    /// When `usual` last had a sample.
    measured: Option<Instant>,
    /// When blocks were last known not to come.
    outage: Option<Instant>,
    /// Of the jobs that have ended since the last block.
    total: Duration,
    count: u32,
}

impl Margin {
    pub fn blocks_have_stopped(&mut self, now: Instant) {
        self.outage = Some(now);
    }

    pub fn committed(&mut self, now: Instant, proved: Instant) {
        self.sample(proved, now - proved);
    }

    /// A job ran out of time after the pool began it, so it needed more than it was given.
    pub fn came_too_late(&mut self, now: Instant, proved: Instant) {
        let given = self.usual.late_after().max(COMMIT_MARGIN);
        self.sample(proved, given.max(now - proved));
    }

    /// What waited through an outage says nothing of the commits after it.
    fn sample(&mut self, proved: Instant, took: Duration) {
        if self.outage < Some(proved) {
            self.total += took.min(LONGEST_COMMIT);
            self.count = self.count.saturating_add(1);
        }
    }

    pub fn block_came(&mut self, now: Instant) {
        if let Some(mean) = self.total.checked_div(self.count) {
            self.usual.observe(mean);
            (self.measured, self.total, self.count) = (Some(now), Duration::ZERO, 0);
        } else if self.measured.is_some_and(|at| now > at + MARGIN_LIFE) {
            *self = Self::default();
        }
    }

    /// What to keep back beyond a calm commit, for which the pool allows by itself.
    pub fn extra(&self) -> Duration {
        (self.usual.late_after().min(LONGEST_COMMIT)).saturating_sub(COMMIT_MARGIN)
    }
}
