//! Whether proved jobs queue for the log.
//!
//! That queue has no line, and a proof that grows old in it starts again at the back. So no wait in it
//! can be promised. It is judged by bytes, and only by what the log has just been seen to take.

use std::{collections::VecDeque, time::Instant};

use tally_timing::STALL;

use crate::limits::{LARGE_JOB_BYTES, LATE_LOG};

#[derive(Default)]
pub(crate) struct LogQueue {
    /// When each batch was made, and its bytes: those that are not stored yet, and recent ones that are.
    unstored: VecDeque<(Instant, usize)>,
    stored: VecDeque<(Instant, usize)>,
    long_since: Option<Instant>,
}

impl LogQueue {
    pub fn sent(&mut self, now: Instant, bytes: usize) {
        self.unstored.push_back((now, bytes));
    }

    pub fn stored_all_but(&mut self, batches: usize) {
        (self.stored).extend(self.unstored.drain(..self.unstored.len() - batches));
    }

    /// Jobs of `unsent` bytes wait for a batch.
    pub fn tick(&mut self, now: Instant, unsent: usize) {
        self.stored.retain(|(made, _)| now < *made + STALL);
        let [unstored, stored] =
            [&self.unstored, &self.stored].map(|it| it.iter().map(|it| it.1).sum::<usize>());
        let is_long = unsent + unstored > stored.max(LARGE_JOB_BYTES);
        self.long_since = is_long.then(|| self.long_since.unwrap_or(now));
    }

    /// For longer than a burst, more has waited than the log took in the last [`STALL`].
    pub fn stands(&self, now: Instant) -> bool {
        self.long_since.is_some_and(|it| now >= it + LATE_LOG)
    }
}
