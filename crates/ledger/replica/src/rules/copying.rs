//! Whether the gateways should send their batches to the followers too.
//!
//! That takes the batches off the leader's links, and triples what each gateway sends. So it is
//! asked for only while those links are under load. Every replica keeps count, so a new leader knows.

use std::time::Duration;

use tally_timing::RESTART;

/// A load that has fallen may be no more than a server's restart.
const LASTS: Duration = RESTART;

#[derive(Debug)]
pub struct Copying {
    pub from_bytes_per_second: u64,
    last_close: Duration,
    until: Duration,
}

impl Copying {
    /// A third of what the slowest link that was measured carries, and twice the evening's peak.
    pub const FROM_BYTES_PER_SECOND: u64 = 14 << 20;

    pub fn new(now: Duration) -> Self {
        Self {
            from_bytes_per_second: Self::FROM_BYTES_PER_SECOND,
            last_close: now,
            until: now,
        }
    }

    /// A block of so many bytes was open for `interval` at least.
    pub fn handle_close(&mut self, now: Duration, bytes: usize, interval: Duration) {
        let open_for = interval.max(now - std::mem::replace(&mut self.last_close, now));
        if bytes as f64 >= self.from_bytes_per_second as f64 * open_for.as_secs_f64() {
            self.until = now + LASTS;
        }
    }

    pub fn is_on(&self, now: Duration) -> bool {
        now < self.until
    }
}
