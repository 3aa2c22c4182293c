//! When the pool is as busy as it can be for a passing reason, so that its delays show no fault. See
//! `journal/provers-return.md`.

use std::time::Duration;

use tally_timing::{RESTART, RETRY_PAUSE};

use crate::Time;

const LONGEST: Duration = RESTART.saturating_mul(2);

/// A time in which jobs pile up, and twice as long again: a pool with half to spare needs that for
/// them and for the claims that follow.
#[derive(Default)]
struct PileUp {
    since: Option<Time>,
    until: Time,
}

impl PileUp {
    fn observe(&mut self, now: Time, goes_on: bool, counts_for: Duration) {
        self.since = goes_on.then(|| self.since.unwrap_or(now));
        if let Some(lasted) = self.since.map(|it| now - it).filter(|it| *it < counts_for) {
            self.until = self.until.max(now + LONGEST.min(2 * lasted));
        }
    }
}

#[derive(Default)]
pub(crate) struct BusyPeriod {
    now: Time,
    outage: PileUp,
    rush: PileUp,
}

impl BusyPeriod {
    /// An overload that lasts is no passing reason, and a slow dispatcher may be its cause.
    pub fn observe(&mut self, now: Time, lacks_provers: bool, all_queues_are_long: bool) {
        self.now = now;
        self.outage.observe(now, lacks_provers, Duration::MAX);
        self.rush.observe(now, all_queues_are_long, LONGEST);
    }

    /// The others take its jobs and provers all at once, and carry them until it has had its rest.
    pub fn dispatcher_was_left(&mut self) {
        self.rush.until = self.rush.until.max(self.now + 2 * RETRY_PAUSE);
    }

    pub fn is_from_an_outage(&self) -> bool {
        self.now < self.outage.until
    }

    pub fn lasts(&self) -> bool {
        self.now < self.outage.until.max(self.rush.until)
    }
}
