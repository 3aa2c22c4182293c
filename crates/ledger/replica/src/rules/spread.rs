//! Whether the gateways should spread over the lanes.
//!
//! A batch in a lane is committed twice over, there and by its cut, which costs a round trip and a
//! half. So they all use the head until its links come under load. Then they all leave it, so that
//! no close waits behind batches.

use std::time::Duration;

use tally_timing::RESTART;

/// A load that has fallen may be no more than a server's restart.
const LASTS: Duration = RESTART;

#[derive(Debug)]
pub struct Spread {
    from_bytes_per_second: u64,
    last_close: Duration,
    until: Duration,
}

impl Spread {
    /// A third of what the slowest link that was measured carries, and twice the evening's peak.
    pub const FROM_BYTES_PER_SECOND: u64 = 14 << 20;

    pub fn new(now: Duration, from_bytes_per_second: u64) -> Self {
        Self {
            from_bytes_per_second,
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
