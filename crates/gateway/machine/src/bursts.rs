//! Sends a busy link's messages in bursts, since a write and its wake-ups cost far more than a
//! message does. A message that comes alone leaves at once.

use std::time::{Duration, Instant};

use crate::limits::FULL_BURST;

pub(crate) struct Bursts {
    spacing: Duration,
    /// When the last burst left, and how many messages it had.
    last: Option<(Instant, usize)>,
    count: usize,
}

impl Bursts {
    pub fn new(spacing: Duration) -> Self {
        Self {
            spacing,
            last: None,
            count: 0,
        }
    }

    /// When `waiting` messages may leave, if not at once. With `is_answered`, nothing sent earlier
    /// is still under way, so one who asks a question at a time is never held.
    pub fn held_until(&self, now: Instant, waiting: usize, is_answered: bool) -> Option<Instant> {
        let (left, size) = self.last?;
        let is_free = now == left || waiting >= FULL_BURST || (size == 1 && is_answered);
        Some(left + self.spacing).filter(|at| !is_free && now < *at)
    }

    pub fn sent(&mut self, now: Instant, messages: usize) {
        match &mut self.last {
            Some((left, size)) if *left == now && *size < FULL_BURST => *size += messages,
            _ => (self.last, self.count) = (Some((now, messages)), self.count.wrapping_add(1)),
        }
    }

    /// Goes up by one with each burst.
    pub fn count(&self) -> usize {
        self.count
    }
}
