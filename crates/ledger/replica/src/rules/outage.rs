//! How long ago the last block was closed, for a leader that has seen none since its start.
//!
//! Only an uptime can say, since dates that all jump while every machine restarts look just like a long
//! outage. So each replica notes its machine's uptime at some reading of the chain clock. If no machine
//! has stayed up, the outage is unmeasured, and the chain clock [leaps](ChainTime).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::ChainTime;

use crate::wire::Reckoning;

/// A note that is older than the last block by more than this may have drifted.
const NOTE_LASTS: Duration = Duration::from_mins(5);

/// The one clock of a machine that nobody can set.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Uptime {
    /// Tells this boot from every other, or is 0 if the system does not say.
    pub boot: u128,
    pub ms: u64,
}

/// What a replica's machine read when the chain clock read `chain_ms`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ClockNote {
    /// What the chain clock read at the last block that the replica had seen.
    pub since_ms: u64,
    pub chain_ms: u64,
    pub uptime: Uptime,
}

impl ClockNote {
    pub fn new(reckoning: Reckoning, uptime: Uptime) -> Self {
        Self {
            since_ms: reckoning.since_ms,
            chain_ms: reckoning.now_ms,
            uptime,
        }
    }

    /// `None` if the machine has restarted since.
    pub fn reckon(&self, now: Uptime) -> Option<Reckoning> {
        let passed_ms = now.ms.checked_sub(self.uptime.ms)?;
        (now.boot != 0 && now.boot == self.uptime.boot).then_some(Reckoning {
            since_ms: self.since_ms,
            now_ms: self.chain_ms.saturating_add(passed_ms),
        })
    }

    /// By the machine's dates at the note and now. That is no measure, but it can confirm a gateway's.
    pub(super) fn reckon_by_dates(&self, then_ms: u64, now_ms: u64) -> Option<Reckoning> {
        Some(Reckoning {
            since_ms: self.since_ms,
            now_ms: self.chain_ms.saturating_add(now_ms.checked_sub(then_ms)?),
        })
    }
}

impl Reckoning {
    pub(super) fn after(self, passed: Duration) -> Self {
        let now_ms = self.now_ms.saturating_add(passed.as_millis() as u64);
        Self { now_ms, ..self }
    }

    /// The time since the block whose clock read `last`, if this can tell. It cannot if either has
    /// leapt since they agreed: it would count an outage that the chain has left out.
    pub(super) fn measure(self, last: ChainTime) -> Option<Duration> {
        let (since, now) = (ChainTime::from(self.since_ms), ChainTime::from(self.now_ms));
        let is_current = since.leaps() == last.leaps() && last.measured_since(since) <= NOTE_LASTS;
        is_current.then(|| now.measured_since(last))
    }
}

/// The time since the last block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    Measured(Duration),
    Unmeasured,
}

impl Outage {
    /// Each reckoning errs short, by the time that a block or an answer took to arrive.
    pub fn since(last: ChainTime, reckonings: impl IntoIterator<Item = Reckoning>) -> Self {
        let measures = reckonings.into_iter().filter_map(|it| it.measure(last));
        measures.max().map_or(Self::Unmeasured, Self::Measured)
    }
}
