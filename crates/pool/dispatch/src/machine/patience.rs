//! How much longer than usual to wait for a prover, before its job also runs elsewhere.
//!
//! A second attempt takes a slot from the queue. Where many provers are slow, as on machines that are
//! short of cores, most such attempts are wasted, and that makes the machines slower still.

use std::time::Duration;

use smart_default::SmartDefault;

use super::Counters;

/// One proof in this many may be wasted while jobs queue.
const WASTE_PART: u64 = 50;
/// So few are one prover's bad moment.
const FEW: u64 = 16;
const MOST: f64 = 4.0;

#[derive(SmartDefault)]
pub(super) struct Patience {
    #[default(1.0)]
    factor: f64,
    last: Counters,
}

impl Patience {
    pub fn sample(&mut self, counters: Counters, jobs_queue: bool) {
        let last = std::mem::replace(&mut self.last, counters);
        let wasted = counters.proofs_wasted - last.proofs_wasted;
        let allowed = FEW.max((counters.proofs_made - last.proofs_made) / WASTE_PART);
        let change = match jobs_queue {
            true if wasted > allowed => 1.5,
            true => 0.97,
            false => 0.5,
        };
        self.factor = (self.factor * change).clamp(1.0, MOST);
    }

    pub fn with(&self, usual: Duration) -> Duration {
        usual.mul_f64(self.factor)
    }
}
