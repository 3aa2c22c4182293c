//! What the replicas' clocks say together: the date of a close, and the length of an outage.
//!
//! The date strays from the tip's only as far as a majority of all the replicas' clocks says, so no
//! minority of wrong ones misdates a block. It never moves the chain clock.

use std::{collections::BTreeMap, time::Duration};

use tally_consensus::ReplicaSet;
use tally_protocol::{CLOCK_TOLERANCE_MS, Header, LIFETIME_BLOCKS};
use tally_timing::{READING_LIFE, SLOWEST_ANSWER, STALL};

use super::{ClockNote, Outage};
use crate::wire::Reckoning;

/// An older reading may be of a clock that has been put right since.
const READING_LASTS: Duration = READING_LIFE.saturating_mul(2);
/// In a new network only the first leader may know the time, and it may have lost the lead by a stall.
const WAIT_FOR_FIRST_LEADER: Duration = STALL.saturating_add(SLOWEST_ANSWER);

/// One replica's word on the time.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub date_ms: u64,
    pub reckoning: Option<Reckoning>,
    /// See [`Clocks::dated`].
    pub dated: Option<Reckoning>,
    /// It had applied this block. `None` while it is starting, and so has closed none that was served.
    pub height: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Clocks {
    members: usize,
    majority: usize,
    /// What each peer last said, when it was asked, and when its answer came.
    readings: BTreeMap<u32, (Reading, [Duration; 2])>,
    /// From this replica's note, as of some time after its start.
    recalled: Option<(Reckoning, Duration)>,
    /// That note, and this machine's date when it was made.
    dated_note: Option<(ClockNote, u64)>,
}

impl Clocks {
    /// Call it before anything else.
    pub fn handle_members(&mut self, members: ReplicaSet) {
        (self.members, self.majority) = (members.len(), members.majority());
        self.readings.retain(|peer, _| members.contains(*peer));
    }

    pub fn handle_reckoning(&mut self, now: Duration, reckoning: Reckoning) {
        self.recalled = Some((reckoning, now));
    }

    pub fn handle_dated_note(&mut self, note: ClockNote, date_ms: u64) {
        self.dated_note = Some((note, date_ms));
    }

    pub fn handle_reading(&mut self, now: Duration, peer: u32, asked_at: Duration, said: Reading) {
        self.readings.insert(peer, (said, [asked_at, now]));
    }

    /// By the note from before the start.
    pub fn recalled(&self, now: Duration) -> Option<Reckoning> {
        (self.recalled).map(|(reckoning, at)| reckoning.after(now - at))
    }

    /// By that note and this machine's date, so a date that is as wrong as it was then does no harm.
    pub fn dated(&self, date_ms: u64) -> Option<Reckoning> {
        let (note, then_ms) = self.dated_note?;
        note.reckon_by_dates(then_ms, date_ms)
    }

    /// Whether the dates of a majority have each moved by as much as `fits` the outage.
    pub fn most_dates(&self, now: Duration, own_ms: u64, fits: impl Fn(Reckoning) -> bool) -> bool {
        let peers = (self.recent(now))
            .filter_map(|(it, [_, came_at])| Some(it.dated?.after(now - came_at)));
        let dated = peers.chain(self.dated(own_ms));
        dated.filter(|it| fits(*it)).count() >= self.majority.max(1)
    }

    pub fn are_all_heard(&self, now: Duration) -> bool {
        self.recent(now).count() + 1 >= self.members
    }

    /// The date for the block after one dated `tip_ms`.
    pub fn agreed_ms(&self, now: Duration, own_ms: u64, tip_ms: u64) -> u64 {
        let dates = self.recent(now).map(|(reading, _)| reading.date_ms);
        agree(own_ms, dates.collect(), self.majority, tip_ms)
    }

    /// The date for an amendment. Any replica may be asked for it, so its own clock counts as one of all.
    pub fn present_ms(&self, now: Duration, own_ms: u64, tip_ms: u64) -> u64 {
        let aged = |(it, [_, came_at]): (Reading, [Duration; 2])| {
            (it.date_ms).saturating_add((now - came_at).as_millis() as u64)
        };
        let dates = Vec::from_iter(self.recent(now).map(aged).chain([own_ms]));
        match bounds(dates, self.majority) {
            Some((earliest, latest)) => tip_ms.min(latest).max(earliest),
            None => self.agreed_ms(now, own_ms, tip_ms),
        }
    }

    /// The time since the `last` block, or `None` while a replica may yet measure it. One that lacked that
    /// block when it answered may have closed it. All get some time from `elected_at`, and then a majority
    /// will do.
    pub fn outage(&self, now: Duration, last: &Header, elected_at: Duration) -> Option<Outage> {
        let peers = (self.recent(now))
            .filter_map(|(it, [_, came_at])| Some(it.reckoning?.after(now - came_at)));
        let outage = Outage::since(last.clock(), peers.chain(self.recalled(now)));
        let wait = match last.height {
            ..=LIFETIME_BLOCKS => WAIT_FOR_FIRST_LEADER,
            _ => READING_LIFE,
        };
        let is_final = |(it, [asked_at, _]): &(Reading, [Duration; 2])| {
            (it.height).map_or(*asked_at >= elected_at, |height| height >= last.height)
        };
        let (heard, quorum) = match now < elected_at + wait {
            true => (self.recent(now).filter(is_final).count(), self.members),
            false => (self.recent(now).count(), self.majority),
        };
        (outage != Outage::Unmeasured || heard + 1 >= quorum).then_some(outage)
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = (Reading, [Duration; 2])> {
        (self.readings.values())
            .filter(move |(_, [asked_at, _])| now < *asked_at + READING_LASTS)
            .copied()
    }
}

/// Every majority holds a right clock. Once all are heard, both bounds are the median.
fn bounds(mut clocks: Vec<u64>, majority: usize) -> Option<(u64, u64)> {
    clocks.sort_unstable();
    let spare = clocks.len().checked_sub(majority)?;
    Some((clocks[spare], clocks[majority - 1]))
}

fn agree(own: u64, mut clocks: Vec<u64>, majority: usize, tip_ms: u64) -> u64 {
    clocks.push(own);
    let (earliest, latest) = bounds(clocks, majority).unwrap_or((0, u64::MAX));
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
    fn a_clock_that_is_off_within_the_tolerance_dates_no_amendment() {
        let mut clocks = Clocks::default();
        clocks.handle_members(ReplicaSet::from_bits(0b111));
        let said = Reading {
            date_ms: NOW - 500,
            reckoning: None,
            dated: None,
            height: None,
        };
        for peer in [1, 2] {
            clocks.handle_reading(Duration::ZERO, peer, Duration::ZERO, said);
        }
        for own in [NOW - 55_000, NOW + 55_000] {
            let present = clocks.present_ms(Duration::from_millis(500), own, NOW - 30_000);
            assert_eq!(present, NOW);
        }
    }

    #[test]
    fn two_leaders_at_the_ends_of_the_tolerance_do_not_turn_time_back() {
        let (ahead, behind) = (NOW + 50_000, NOW - 50_000);
        assert_eq!(agree(ahead, vec![NOW, behind], 2, TIP), ahead);
        assert_eq!(agree(behind, vec![NOW, ahead], 2, ahead), NOW);
    }
}
