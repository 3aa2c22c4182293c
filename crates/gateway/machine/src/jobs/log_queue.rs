//! The queue of proved jobs for the log, which is judged only by what the log has just been seen to take.
//!
//! A proof that grows old in it is made again, so no wait in it can be promised. One that grows old on the link
//! has also wasted the link. So behind a late batch, no more is under way than the link carries in a [`STALL`].

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tally_timing::STALL;

use crate::limits::{LARGE_JOB_BYTES, LATE_LOG};

struct Batch {
    made: Instant,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct LogQueue {
    unstored: VecDeque<Batch>,
    /// With when each was stored, if that was lately.
    stored: VecDeque<(Instant, Batch)>,
    long_since: Option<Instant>,
}

impl LogQueue {
    pub fn sent(&mut self, made: Instant, bytes: usize) {
        self.unstored.push_back(Batch { made, bytes });
    }

    pub fn stored_all_but(&mut self, now: Instant, batches: usize) {
        let stored = self.unstored.drain(..self.unstored.len() - batches);
        self.stored.extend(stored.map(|it| (now, it)));
    }

    /// Jobs of `unsent` bytes wait for a batch.
    pub fn tick(&mut self, now: Instant, unsent: usize) {
        self.stored.retain(|(at, _)| now < *at + STALL);
        // One large batch that was slow shows no speed.
        let quick = self.stored.iter().filter(|it| now < it.1.made + STALL);
        let is_long = unsent + self.unstored_bytes() > taken(quick);
        self.long_since = is_long.then(|| self.long_since.unwrap_or(now));
    }

    /// For longer than a burst, more has waited than the log took in the last [`STALL`].
    pub fn stands(&self, now: Instant) -> bool {
        self.long_since.is_some_and(|it| now >= it + LATE_LOG)
    }

    /// How long a batch now takes to be stored, if that is late.
    pub fn lateness(&self, now: Instant) -> Option<Duration> {
        let last = self.stored.back().map(|(at, it)| *at - it.made);
        let oldest = self.unstored.front().map(|it| now - it.made);
        last.max(oldest).filter(|it| *it > LATE_LOG)
    }

    /// The bytes that may leave now, whatever the credit.
    pub fn room(&self, now: Instant) -> usize {
        let left = |_| taken(self.stored.iter()).saturating_sub(self.unstored_bytes());
        self.lateness(now).map_or(usize::MAX, left)
    }

    fn unstored_bytes(&self) -> usize {
        self.unstored.iter().map(|it| it.bytes).sum()
    }
}

fn taken<'a>(stored: impl Iterator<Item = &'a (Instant, Batch)>) -> usize {
    LARGE_JOB_BYTES.max(stored.map(|it| it.1.bytes).sum())
}
