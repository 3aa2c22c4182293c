//! How much of a job's time to keep back from the pool, for the way from its proof to its block.
//!
//! In a lasting overload the pool starts every job at the last moment that it is allowed. If that
//! leaves too little time to commit, every proof is wasted, and the overload feeds itself.

use std::time::Duration;

use smart_default::SmartDefault;
use tally_pool_link::COMMIT_MARGIN;
use tally_timing::RoundTrip;

#[derive(SmartDefault)]
pub(super) struct Margin {
    #[default(RoundTrip::guess(COMMIT_MARGIN / 3))]
    usual: RoundTrip,
    /// Of the jobs that have ended since the last block.
    total: Duration,
    count: u32,
}

impl Margin {
    pub fn committed(&mut self, since_proof: Duration) {
        self.total = self.total.saturating_add(since_proof);
        self.count = self.count.saturating_add(1);
    }

    /// A job ran out of time after the pool began it, so it needed more than it was given.
    pub fn came_too_late(&mut self, since_proof: Duration) {
        self.committed(since_proof.max(self.usual.late_after().max(COMMIT_MARGIN)));
    }

    pub fn block_came(&mut self) {
        if let Some(mean) = self.total.checked_div(self.count) {
            self.usual.observe(mean);
        }
        (self.total, self.count) = (Duration::ZERO, 0);
    }

    /// The pool allows for a calm commit by itself. It always gets half of the time, so that a
    /// figure from an outage cannot shut out the jobs that would correct it.
    pub fn for_pool(&self, time_left: Duration) -> Duration {
        let extra = self.usual.late_after().saturating_sub(COMMIT_MARGIN);
        time_left - extra.min(time_left / 2)
    }
}
