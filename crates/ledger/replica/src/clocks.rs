//! The time that goes into a seal. It strays from the tip's only as far as a majority of all the
//! replicas' clocks says, so no minority of wrong ones misdates a block.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::CLOCK_TOLERANCE_MS;
use tonic::transport::Channel;

use crate::{health::Health, peers};

const READ_EVERY: Duration = Duration::from_millis(100);
/// An older reading may be of a clock that has been put right since.
const READING_LASTS: Duration = Duration::from_secs(2);

pub struct Clocks {
    health: Arc<Health>,
    /// What each peer's clock last said, and when it was asked.
    readings: Mutex<BTreeMap<usize, (u64, Instant)>>,
}

pub fn own_ms() -> u64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_millis() as u64
}

impl Clocks {
    pub fn new(health: Arc<Health>) -> Self {
        let readings = Mutex::default();
        Self { health, readings }
    }

    pub async fn keep_reading(self: Arc<Self>, peer: usize, channel: Channel) -> Result<()> {
        loop {
            let asked = Instant::now();
            if let Some(progress) = peers::progress(&channel).await {
                self.readings
                    .lock()
                    .insert(peer, (progress.clock_ms, asked));
            }
            tokio::time::sleep(READ_EVERY).await;
        }
    }

    pub fn agreed_ms(&self) -> u64 {
        let recent =
            |(ms, asked): &(u64, Instant)| (asked.elapsed() < READING_LASTS).then_some(*ms);
        let peers = self.readings.lock().values().filter_map(recent).collect();
        let tip = self.health.tip.borrow().clone();
        let majority = tip.view.genesis().majority();
        agree(own_ms(), peers, majority, tip.header.time_ms)
    }
}

fn agree(own: u64, mut clocks: Vec<u64>, majority: usize, tip_ms: u64) -> u64 {
    clocks.push(own);
    clocks.sort_unstable();
    // Every majority holds a right clock. Once all are heard, both bounds are the median.
    let (earliest, latest) = match clocks.len().checked_sub(majority) {
        Some(spare) => (clocks[spare], clocks[majority - 1]),
        None => (0, u64::MAX),
    };
    let (agreed, floor) = (tip_ms.min(latest).max(earliest), tip_ms.min(latest));
    // A leader's own clock is the better one when they agree: it has no network in it.
    match own.abs_diff(agreed) {
        ..=CLOCK_TOLERANCE_MS => own.max(floor),
        _ => agreed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const TIP: u64 = NOW - 250;
    const YEAR: u64 = 31_536_000_000;
    const FAST: u64 = NOW + YEAR;
    const SLOW: u64 = NOW - YEAR;

    /// Every way for a leader and its peers to be right, wrong or, for a peer, unheard.
    fn every_case(replicas: u32) -> impl Iterator<Item = (u64, Vec<u64>)> {
        let states = [Some(NOW), Some(FAST), Some(SLOW), None];
        (0..4usize.pow(replicas)).filter_map(move |case| {
            let mut clocks = (0..replicas).map(|place| states[case / 4usize.pow(place) % 4]);
            Some((clocks.next()??, clocks.flatten().collect()))
        })
    }

    fn right_clocks(own: u64, peers: &[u64]) -> usize {
        peers.iter().chain([&own]).filter(|it| **it == NOW).count()
    }

    #[test]
    fn no_minority_of_wrong_clocks_misdates_a_seal_whoever_is_unheard() {
        for (replicas, majority) in [(3, 2), (5, 3)] {
            for (own, peers) in every_case(replicas) {
                if peers.len() + 1 - right_clocks(own, &peers) < majority {
                    let time = agree(own, peers.clone(), majority, TIP);
                    assert!((TIP..=NOW).contains(&time), "{own} and {peers:?}");
                    assert!(own != NOW || time == NOW, "{peers:?}");
                }
            }
        }
    }

    #[test]
    fn a_majority_of_right_clocks_mends_any_tips_time() {
        for (replicas, majority) in [(3, 2), (5, 3)] {
            for (own, peers) in every_case(replicas) {
                if right_clocks(own, &peers) >= majority {
                    let times = [SLOW, FAST].map(|tip| agree(own, peers.clone(), majority, tip));
                    assert_eq!(times, [NOW, NOW], "{own} and {peers:?}");
                }
            }
        }
    }

    #[test]
    fn two_leaders_at_the_ends_of_the_tolerance_do_not_turn_time_back() {
        let (ahead, behind) = (NOW + 50_000, NOW - 50_000);
        assert_eq!(agree(ahead, vec![NOW, behind], 2, TIP), ahead);
        assert_eq!(agree(behind, vec![NOW, ahead], 2, ahead), NOW);
    }
}
