//! Which servers a client trusts, judged by what its own calls met. It does no I/O.
//!
//! Each wallet has its own random order of servers, so a lost server's wallets spread over all the
//! others. A server that fails calls which another then answers, or is clearly slower than the
//! best, is left for a rest. It then wins its wallets back a few at a time, and each relapse
//! doubles the rest. When all are slow, nobody moves.

use std::time::Duration;

use tally_timing::{HICCUP, RETRY_PAUSE, SLOWEST_ANSWER};
use tokio::time::Instant;

const FIRST_REST: Duration = RETRY_PAUSE.checked_div(2).unwrap();
const LONGEST_REST: Duration = RETRY_PAUSE.saturating_mul(8);
/// After its rest a server gets one in `2^DOUBLINGS` of its wallets, and twice as many each step.
const DOUBLINGS: u32 = 6;
const STEP: Duration = RETRY_PAUSE.checked_div(2).unwrap();
/// Being left again within this time of coming back is a relapse.
const PROBATION: Duration = LONGEST_REST.saturating_mul(2);
/// A verdict needs this many payments, or half as many on probation.
const WINDOW_PAYMENTS: usize = 16;
/// And this long, so that it spans whole blocks.
const WINDOW: Duration = Duration::from_millis(250);
/// Bounds a window's memory. Further payments add nothing to its median.
const MOST_PAYMENTS: usize = 4096;
/// An overdue payment may be copied for every this many that completed, as in gRPC's retry budget.
const PAYMENTS_PER_COPY: u32 = 10;
const MOST_CREDIT: u32 = 20 * PAYMENTS_PER_COPY;

pub(crate) struct Standing {
    servers: Vec<Record>,
    credit: u32,
}

#[derive(Default)]
struct Record {
    /// When its last rest ends, and how long that was.
    rest: Option<(Instant, Duration)>,
    window_start: Option<Instant>,
    waits: Vec<Duration>,
    /// When the last window ended, and its median.
    usual: Option<(Instant, Duration)>,
    was_slow: bool,
    paid_at: Option<Instant>,
}

impl Record {
    /// A wallet whose draw is below this uses the server.
    fn share(&self, now: Instant) -> u64 {
        match self.rest {
            None => u64::MAX,
            Some((back_at, _)) if now < back_at => 0,
            Some((back_at, _)) => {
                let steps = (now - back_at).div_duration_f32(STEP) as u32;
                u64::MAX >> DOUBLINGS.saturating_sub(steps)
            }
        }
    }

    fn last_rest(&self, now: Instant) -> Option<Duration> {
        let (back_at, length) = self.rest?;
        (now < back_at + PROBATION).then_some(length)
    }

    fn leave(&mut self, now: Instant) {
        let length = self
            .last_rest(now)
            .map_or(FIRST_REST, |last| LONGEST_REST.min(2 * last));
        *self = Self {
            rest: Some((now + length, length)),
            ..Self::default()
        };
    }
}

impl Standing {
    pub fn new(servers: usize) -> Self {
        Self {
            servers: (0..servers).map(|_| Record::default()).collect(),
            credit: MOST_CREDIT,
        }
    }

    /// The order in which `wallet` tries the servers.
    pub fn order(&self, now: Instant, wallet: u64) -> Vec<usize> {
        let mut order: Vec<_> = (0..self.servers.len()).collect();
        order.sort_by_key(|&server| {
            let place = mix(mix(wallet) ^ server as u64);
            (mix(place) > self.servers[server].share(now), place)
        });
        order
    }

    /// A small payment got its receipt from `server`.
    pub fn paid(&mut self, now: Instant, server: usize, wait: Duration) {
        self.credit = MOST_CREDIT.min(self.credit + 1);
        self.servers[server].paid_at = Some(now);
        self.add(now, server, wait);
    }

    /// Another server took over a call that `server` had failed or kept waiting.
    pub fn lost(&mut self, now: Instant, server: usize) {
        let record = &mut self.servers[server];
        if record.paid_at.is_some_and(|at| now - at < WINDOW) {
            self.add(now, server, SLOWEST_ANSWER);
        } else if record.share(now) > 0 {
            record.leave(now);
        }
    }

    /// Whether an overdue payment may be copied. Those on a server that has been left always may.
    pub fn may_copy_from(&mut self, now: Instant, server: usize) -> bool {
        if self.servers[server].share(now) < u64::MAX {
            return true;
        }
        let left = self.credit.checked_sub(PAYMENTS_PER_COPY);
        self.credit = left.unwrap_or(self.credit);
        left.is_some()
    }

    fn add(&mut self, now: Instant, server: usize, wait: Duration) {
        let record = &mut self.servers[server];
        // A call that was sent before its rest ended says nothing new.
        if record.rest.is_some_and(|(back_at, _)| now < back_at + wait) {
            return;
        }
        let start = *record.window_start.get_or_insert(now);
        if record.waits.len() < MOST_PAYMENTS {
            record.waits.push(wait);
        }
        let returning = record.share(now) < u64::MAX;
        if record.waits.len() < WINDOW_PAYMENTS >> u8::from(returning) || now - start < WINDOW {
            return;
        }
        record.waits.sort_unstable();
        let [quick, median] = [4, 2].map(|part| record.waits[record.waits.len() / part]);
        record.waits.clear();
        (record.window_start, record.usual) = (None, Some((now, median)));

        // Only what the others met meanwhile counts, or a rise for all would look like this one's.
        let others = self.servers.iter().filter_map(|it| it.usual);
        let best = others
            .filter(|&(ended, _)| ended >= start)
            .map(|it| it.1)
            .min();
        // Even its quickest quarter must be slow. As a general delay ends, quick and slow payments
        // finish together, and a median falls on either side by chance.
        let is_slow = best.is_some_and(|best| quick > best + best / 8 + HICCUP / 5);
        let trusted = self
            .servers
            .iter()
            .filter(|it| it.share(now) == u64::MAX)
            .count();
        let can_spare = 2 * trusted.saturating_sub(1) >= self.servers.len();
        let record = &mut self.servers[server];
        let was_slow = std::mem::replace(&mut record.was_slow, is_slow);
        if is_slow && (returning || (was_slow && can_spare)) {
            record.leave(now);
        }
    }
}

/// SplitMix64's finalizer. A wallet's order must be the same in every process.
fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ (number >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ (number >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ (number >> 31)
}

#[cfg(test)]
mod tests;
