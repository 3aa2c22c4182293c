//! How long ago the last block was closed, for a leader that has seen none since its start.
//!
//! A header's date will not do as the starting point: it may be off by one leader's error. So each
//! replica notes what its own clocks read at some value of the chain clock, and goes by how far those
//! have moved since. An error that a date had both then and now cancels out.
//!
//! Dates that all jump ahead while every machine restarts look just like a long outage. To count that
//! ends reclaim windows early, and to leave a real one out lets payments commit late. So the leader
//! waits for the operator's date.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::CLOCK_TOLERANCE_MS;

use crate::wire::Reckoning;

/// A note that is older than the last block by more than this may have drifted, or missed a jump.
/// It outlasts the time for which the system may keep a note from the disk.
const NOTE_LASTS_MS: u64 = Duration::from_secs(300).as_millis() as u64;

/// The chain clock is taken to drift from a right date by less than one part in this many.
const DRIFTS_ONE_IN: u64 = 1000;

/// Servers restart within this, so that a site comes back by itself after a short power cut.
pub const TRUSTED_OUTAGE: Duration = Duration::from_secs(300);

/// A machine's clocks at one moment.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SystemClocks {
    pub date_ms: u64,
    /// Tells this boot from every other, or is 0 if the system does not say.
    pub boot: u128,
    pub uptime_ms: u64,
}

/// What a replica's machine read when the chain clock read `chain_ms`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClockNote {
    /// What the chain clock read at the last block that the replica had seen.
    pub since_ms: u64,
    pub chain_ms: u64,
    pub system: SystemClocks,
}

impl ClockNote {
    pub fn reckon(&self, now: SystemClocks) -> Reckoning {
        let then = self.system;
        let is_by_date = then.boot == 0 || then.boot != now.boot;
        let (then_ms, now_ms) = match is_by_date {
            true => (then.date_ms, now.date_ms),
            false => (then.uptime_ms, now.uptime_ms),
        };
        Reckoning {
            since_ms: self.since_ms,
            now_ms: self.chain_ms.saturating_add(now_ms).saturating_sub(then_ms),
            is_by_date,
        }
    }
}

/// The date of the operator's machine when the chain clock read `chain_ms`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct OperatorsNote {
    pub date_ms: u64,
    pub chain_ms: u64,
}

/// One replica's word on the time.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub date_ms: u64,
    /// A replica with no note has none, and nor has an earlier release.
    pub reckoning: Option<Reckoning>,
}

impl Reading {
    pub(super) fn after(self, passed: Duration) -> Self {
        Self {
            date_ms: self.date_ms.saturating_add(passed.as_millis() as u64),
            reckoning: self.reckoning.map(|it| it.after(passed)),
        }
    }
}

impl Reckoning {
    pub(super) fn after(self, passed: Duration) -> Self {
        let now_ms = self.now_ms.saturating_add(passed.as_millis() as u64);
        Self { now_ms, ..self }
    }
}

/// The date and the chain clock of the last block.
#[derive(Clone, Copy, Debug)]
pub struct LastBlock {
    pub date_ms: u64,
    pub chain_ms: u64,
}

/// The time since the last block, in ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// By a clock that nobody can set.
    Measured(u64),
    ByDates(u64),
    /// By the notes' dates, although that of a replica with no recent note shows much less.
    Disputed(u64),
}

impl Age {
    pub fn ms(self) -> u64 {
        let (Self::Measured(ms) | Self::ByDates(ms) | Self::Disputed(ms)) = self;
        ms
    }
}

impl LastBlock {
    /// With the date that the operator's machine had then, if the header's is far behind that.
    /// Either may be the wrong one, and the later of the two ends no reclaim window early.
    pub fn dated_by(self, note: OperatorsNote) -> Self {
        let date_ms = (note.date_ms.saturating_add(self.chain_ms)).saturating_sub(note.chain_ms);
        let drift_ms = self.chain_ms.abs_diff(note.chain_ms) / DRIFTS_ONE_IN;
        match date_ms.saturating_sub(self.date_ms) > CLOCK_TOLERANCE_MS + drift_ms {
            true => Self { date_ms, ..self },
            false => self,
        }
    }

    /// What the chain clock is to count of `age`, or `None` until the operator's date is known.
    pub fn counted_ms(self, age: Age, trusted: Duration, operators_ms: Option<u64>) -> Option<u64> {
        match age {
            Age::Measured(age_ms) => Some(age_ms),
            Age::ByDates(age_ms) if Duration::from_millis(age_ms) <= trusted => Some(age_ms),
            Age::ByDates(age_ms) | Age::Disputed(age_ms) => {
                let witnessed_ms = operators_ms?.saturating_sub(self.date_ms);
                let agrees = age_ms.saturating_sub(witnessed_ms) <= CLOCK_TOLERANCE_MS;
                Some(if agrees { age_ms } else { witnessed_ms })
            }
        }
    }

    /// The time since, by the `readings` of at least `quorum` replicas, or of one that needs no
    /// date. Where dates leave it in doubt, it errs short: that ends no reclaim window early.
    pub fn age(self, readings: &[Reading], majority: usize, quorum: usize) -> Option<Age> {
        let reckoning = |reading: &Reading| {
            let is_recent =
                |it: &Reckoning| self.chain_ms.saturating_sub(it.since_ms) <= NOTE_LASTS_MS;
            reading.reckoning.filter(is_recent)
        };
        let reckonings = || readings.iter().filter_map(reckoning);
        let monotonic = reckonings().filter(|it| !it.is_by_date);
        if let Some(now_ms) = monotonic.map(|it| it.now_ms).max() {
            return Some(Age::Measured(now_ms.saturating_sub(self.chain_ms)));
        }
        if readings.len() < quorum {
            return None;
        }
        let notes_suffice = reckonings().count() >= majority;
        let age_by = |reading: &Reading| {
            let (then, now) = match reckoning(reading) {
                Some(reckoning) => (self.chain_ms, reckoning.now_ms),
                None => (self.date_ms, reading.date_ms),
            };
            // A date from before the block has been set back, and says nothing.
            (then.saturating_sub(now) <= CLOCK_TOLERANCE_MS).then(|| now.saturating_sub(then))
        };
        let counted = (readings.iter()).filter(|it| !notes_suffice || reckoning(it).is_some());
        let mut ages: Vec<u64> = counted.filter_map(age_by).collect();
        ages.sort_unstable();
        let shortest = ages.first().copied().unwrap_or(0);
        let reached = ages.into_iter().nth_back(majority - 1);
        let reached = reached.filter(|age| age - shortest <= CLOCK_TOLERANCE_MS);
        let age = reached.unwrap_or(shortest);
        // A date with no note may have been wrong all along, so it cannot overrule the notes.
        let disputes = |other| age.saturating_sub(other) > CLOCK_TOLERANCE_MS;
        Some(match readings.iter().filter_map(age_by).any(disputes) {
            true => Age::Disputed(age),
            false => Age::ByDates(age),
        })
    }
}
