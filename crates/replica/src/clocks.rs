//! The time that goes into a seal. No minority of wrong clocks may move it far, either way.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Instant, SystemTime},
};

use parking_lot::Mutex;
use tally_protocol::CLOCK_TOLERANCE_MS;

use crate::health::Health;

pub struct Clocks {
    health: Arc<Health>,
    /// What each peer's clock last said, and when.
    peers: Mutex<BTreeMap<usize, (u64, Instant)>>,
}

pub fn own_ms() -> u64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_millis() as u64
}

impl Clocks {
    pub fn new(health: Arc<Health>) -> Self {
        let peers = Mutex::default();
        Self { health, peers }
    }

    pub fn note(&self, peer: usize, clock_ms: u64) {
        self.peers.lock().insert(peer, (clock_ms, Instant::now()));
    }

    pub fn agreed_ms(&self) -> u64 {
        let by_now = |(ms, at): &(u64, Instant)| ms.saturating_add(at.elapsed().as_millis() as u64);
        let peers = self.peers.lock().values().map(by_now).collect();
        let tip = self.health.tip.borrow().clone();
        let majority = tip.view.genesis().majority();
        agree(own_ms(), peers, majority, tip.header.time_ms)
    }
}

fn agree(own: u64, mut clocks: Vec<u64>, majority: usize, tip_ms: u64) -> u64 {
    clocks.push(own);
    clocks.sort_unstable();
    // Of two middle clocks the earlier is taken, since `floor` stops a slow one.
    let median = clocks[(clocks.len() - 1) / 2];
    // A leader's own clock is the better one when they agree: it has no network in it.
    let agrees = own.abs_diff(median) <= CLOCK_TOLERANCE_MS;
    let time = if agrees { own } else { median };
    // Time goes back only as far as a majority of all the replicas says.
    let floor = clocks
        .get(majority - 1)
        .map_or(tip_ms, |it| tip_ms.min(*it));
    time.max(floor)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const TIP: u64 = NOW - 250;
    const YEAR: u64 = 31_536_000_000;
    const FAST: u64 = NOW + YEAR;
    const SLOW: u64 = NOW - YEAR;

    #[test]
    fn no_minority_of_clocks_moves_a_seal_into_the_future() {
        assert_eq!(agree(NOW, vec![NOW + 3, NOW + 5], 2, TIP), NOW);
        assert_eq!(agree(NOW, vec![FAST, SLOW], 2, TIP), NOW);
        assert_eq!(agree(NOW, vec![FAST], 2, TIP), NOW);
        assert_eq!(agree(FAST, vec![NOW], 2, TIP), NOW);
        assert_eq!(agree(FAST, vec![FAST, NOW, NOW, NOW], 3, TIP), NOW);
    }

    #[test]
    fn no_minority_of_clocks_moves_a_seal_behind_the_tip() {
        assert_eq!(agree(SLOW, vec![NOW, NOW + 2], 2, TIP), NOW);
        assert_eq!(agree(SLOW, vec![], 2, TIP), TIP);
        assert_eq!(agree(SLOW, vec![NOW], 2, TIP), TIP);
        assert_eq!(agree(NOW, vec![SLOW], 2, TIP), TIP);
        assert_eq!(agree(SLOW, vec![SLOW, NOW], 3, TIP), TIP);
    }

    #[test]
    fn a_majority_that_is_right_again_brings_the_time_back() {
        assert_eq!(agree(NOW, vec![NOW], 2, FAST), NOW);
        assert_eq!(agree(FAST, vec![NOW, NOW], 2, FAST), NOW);
        assert_eq!(agree(NOW, vec![FAST, NOW, NOW, FAST], 3, FAST), NOW);
        assert_eq!(agree(NOW, vec![FAST, FAST], 2, FAST), FAST);
    }
}
