//! The date that goes into a close. It strays from the tip's only as far as a majority of all the
//! replicas' clocks says, so no minority of wrong ones misdates a block.

use std::{collections::BTreeMap, time::Duration};

use tally_consensus::ReplicaSet;
use tally_protocol::CLOCK_TOLERANCE_MS;
use tally_timing::READING_LIFE;

/// An older reading may be of a clock that has been put right since.
const READING_LASTS: Duration = READING_LIFE.saturating_mul(2);

#[derive(Debug, Default)]
pub struct Clocks {
    majority: usize,
    /// What each peer's clock last said, and when it was asked.
    readings: BTreeMap<u32, (u64, Duration)>,
}

impl Clocks {
    /// Call it before anything else.
    pub fn handle_members(&mut self, members: ReplicaSet) {
        self.majority = members.majority();
        self.readings.retain(|peer, _| members.contains(*peer));
    }

    pub fn handle_reading(&mut self, peer: u32, asked_at: Duration, clock_ms: u64) {
        self.readings.insert(peer, (clock_ms, asked_at));
    }

    /// The date for the block after one dated `tip_ms`.
    pub fn agreed_ms(&self, now: Duration, own_ms: u64, tip_ms: u64) -> u64 {
        agree(own_ms, self.recent(now).collect(), self.majority, tip_ms)
    }

    /// The latest date that a majority of the clocks has reached. `None` while fewer are heard.
    pub fn majority_ms(&self, now: Duration, own_ms: u64) -> Option<u64> {
        let mut clocks: Vec<_> = self.recent(now).chain([own_ms]).collect();
        clocks.sort_unstable();
        clocks.into_iter().nth_back(self.majority - 1)
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = u64> {
        let is_recent = move |(_, asked_at): &&(u64, Duration)| now < *asked_at + READING_LASTS;
        self.readings.values().filter(is_recent).map(|(ms, _)| *ms)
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
    fn no_minority_of_wrong_clocks_misdates_a_close_whoever_is_unheard() {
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
