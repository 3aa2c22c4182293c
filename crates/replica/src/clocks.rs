//! The time that goes into a seal. Blocks' times never fall, so one leader whose clock is a year
//! ahead would otherwise misdate a year of receipts.

use std::{
    collections::BTreeMap,
    time::{Instant, SystemTime},
};

use parking_lot::Mutex;

/// Within this of the median, a leader's own clock is the better one: it has no network in it.
const TOLERANCE_MS: u64 = 60_000;

/// What each peer's clock last said, and when.
#[derive(Default)]
pub struct Clocks(Mutex<BTreeMap<usize, (u64, Instant)>>);

pub fn own_ms() -> u64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_millis() as u64
}

impl Clocks {
    pub fn note(&self, peer: usize, clock_ms: u64) {
        self.0.lock().insert(peer, (clock_ms, Instant::now()));
    }

    pub fn agreed_ms(&self) -> u64 {
        let by_now = |(ms, at): &(u64, Instant)| ms.saturating_add(at.elapsed().as_millis() as u64);
        let peers = self.0.lock().values().map(by_now).collect();
        agree(own_ms(), peers)
    }
}

/// Of two middle clocks the earlier is taken, since a late time is soon made up for.
fn agree(own: u64, mut clocks: Vec<u64>) -> u64 {
    clocks.push(own);
    clocks.sort_unstable();
    let median = clocks[(clocks.len() - 1) / 2];
    if own.abs_diff(median) <= TOLERANCE_MS {
        own
    } else {
        median
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_minority_of_clocks_moves_a_seal_into_the_future() {
        let (now, year) = (1_800_000_000_000, 31_536_000_000);
        assert_eq!(agree(now, vec![now + 3, now + 5]), now);
        assert_eq!(agree(now, vec![now + year, now - year]), now);
        assert_eq!(agree(now, vec![now + year]), now);
        assert_eq!(agree(now + year, vec![now]), now);
        assert_eq!(agree(now - year, vec![now, now + 2]), now);
        assert_eq!(agree(now + year, vec![now + year, now, now, now]), now);
    }
}
