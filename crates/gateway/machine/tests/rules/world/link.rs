//! The link on which the replicas send: the log's entries, blocks, and the answers to reads.

use std::time::{Duration, Instant};

/// A router holds no more. The rest waits in the senders' sockets, where no probe is behind it.
const ROUTERS_QUEUE: Duration = Duration::from_millis(50);
/// A replica refuses a read that has waited so long for its turn.
pub const LONGEST_TURN: Duration = Duration::from_millis(500);

pub struct Link {
    /// Absent if it has no limit.
    pub bytes_per_second: Option<u32>,
    free: Instant,
    /// When the replicas' pacers next let an answer go.
    next_answer: Instant,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            free: now,
            next_answer: now,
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

    /// How long an answer waits for its turn, at a replica that leaves the log a sixth of the link.
    pub fn pace(&mut self, now: Instant, bytes: usize) -> Option<Duration> {
        let Some(rate) = self.bytes_per_second else {
            return Some(Duration::ZERO);
        };
        let wait = Some(self.next_answer.duration_since(now)).filter(|it| *it <= LONGEST_TURN)?;
        self.next_answer = now + wait + Duration::from_secs(bytes as u64) / (rate / 6 * 5);
        Some(wait)
    }

    /// What a small message on a connection of its own waits.
    pub fn delay(&self, now: Instant) -> Duration {
        self.free.duration_since(now).min(ROUTERS_QUEUE)
    }
}
