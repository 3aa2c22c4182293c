//! The link on which the replicas send: the log's entries, blocks, and the answers to reads.

use std::time::{Duration, Instant};

/// A router holds no more. The rest waits in the senders' sockets, where no probe is behind it.
const ROUTERS_QUEUE: Duration = Duration::from_millis(50);

pub struct Link {
    /// Absent if it has no limit.
    pub bytes_per_second: Option<u32>,
    free: Instant,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            free: now,
        }
    }

    /// How long until these bytes have passed.
    pub fn carry(&mut self, now: Instant, bytes: usize) -> Duration {
        let Some(rate) = self.bytes_per_second else {
            return Duration::ZERO;
        };
        self.free = self.free.max(now) + Duration::from_secs(bytes as u64) / rate;
        self.free - now
    }

    /// What a small message on a connection of its own waits.
    pub fn delay(&self, now: Instant) -> Duration {
        self.free.duration_since(now).min(ROUTERS_QUEUE)
    }
}
