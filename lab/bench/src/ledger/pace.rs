//! How fast one sender sends.

use std::time::Duration;

/// A sender gives up on what it could not send within this, and the summary shows less offered.
const LONGEST_CATCH_UP: Duration = Duration::from_millis(250);
/// The search counts receipts in periods this long, and goes by the best of the last few.
const PERIOD: Duration = Duration::from_millis(500);
const PERIODS: usize = 4;
/// The search sends this much faster than receipts come, while it has room.
const GAIN: f64 = 2.0;
/// Where the search starts.
const LEAST_RATE: f64 = 1000.0;

#[derive(Clone, Copy)]
pub(crate) enum Load {
    /// This many a second, whatever the ledger does.
    Fixed(f64),
    /// As many as the ledger takes with about this wait.
    Search(Duration),
}

pub(crate) struct Pace {
    load: Load,
    last: Duration,
    owed: f64,
    /// Receipts in the running period, which is `period`, and in those before it.
    receipts: [u32; PERIODS + 1],
    period: u128,
}

impl Pace {
    pub fn new(load: Load) -> Self {
        Self {
            load,
            last: Duration::ZERO,
            owed: 0.0,
            receipts: [0; PERIODS + 1],
            period: 0,
        }
    }

    pub fn count_receipt(&mut self) {
        self.receipts[0] += 1;
    }

    /// How many to send now, up to `most`. `under_way` are those sent and not yet answered.
    pub fn take(&mut self, now: Duration, under_way: u64, most: u64) -> u64 {
        while self.period < now.as_millis() / PERIOD.as_millis() {
            self.period += 1;
            self.receipts.rotate_right(1);
            self.receipts[0] = 0;
        }
        let (rate, room) = match self.load {
            Load::Fixed(rate) => (rate, f64::INFINITY),
            Load::Search(wait) => {
                let best = self.receipts.iter().max().copied().unwrap_or(0);
                let served = (f64::from(best) / PERIOD.as_secs_f64()).max(LEAST_RATE);
                // By Little's law, this many under way wait that long each.
                let window = served * wait.as_secs_f64();
                (GAIN * served, (window - under_way as f64).max(0.0))
            }
        };
        let earned = (now - std::mem::replace(&mut self.last, now)).as_secs_f64() * rate;
        let limit = room.min(1.0 + LONGEST_CATCH_UP.as_secs_f64() * rate);
        self.owed = (self.owed + earned).min(limit);
        let count = (self.owed as u64).min(most);
        self.owed -= count as f64;
        count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Drives a ledger that answers once in 125 ms. Gives the rate and the longest wait in ms, of
    /// seconds 8 to 20.
    fn drive(load: Load, capacity: usize) -> (usize, u64) {
        let (mut pace, mut queue) = (Pace::new(load), VecDeque::new());
        let (mut served, mut longest) = (0, 0);
        for now in 1..=20_000 {
            let count = pace.take(Duration::from_millis(now), queue.len() as u64, u64::MAX);
            queue.extend((0..count).map(|_| now));
            let block = usize::from(now % 125 == 0) * capacity / 8;
            for sent in queue.drain(..block.min(queue.len())) {
                pace.count_receipt();
                if now > 8000 {
                    (served, longest) = (served + 1, longest.max(now - sent));
                }
            }
        }
        (served / 12, longest)
    }

    #[test]
    fn the_search_finds_a_ledgers_limit_and_keeps_the_wait() {
        for capacity in [4000, 200_000] {
            let (rate, longest) = drive(Load::Search(Duration::from_millis(500)), capacity);
            assert!(rate == capacity && longest <= 625, "{rate}/s, {longest} ms");
        }
    }

    #[test]
    fn a_fixed_rate_goes_on_whatever_the_ledger_does() {
        assert_eq!(drive(Load::Fixed(1000.0), 4000).0, 1000);
        assert!(drive(Load::Fixed(8000.0), 4000).1 >= 10_000);
    }
}
