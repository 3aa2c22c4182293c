//! What a run measured, in the terms of the benchmark.

use std::ops::Range;

use hdrhistogram::Histogram;
use serde::Serialize;
use tally_bench::draws::Traits;
use tally_bench::workload::{FIRST_PHONE, Ms, WalletId, Workload};

use crate::promises::PromiseCounts;
use crate::world::PROOF_MS;

const WINDOW_S: usize = 10;

/// Waits in milliseconds, and a count of the infinite ones.
#[derive(Clone)]
pub struct Waits {
    finished: Histogram<u64>,
    pub unfinished: u64,
}

impl Waits {
    fn new(digits: u8) -> Self {
        Self {
            finished: Histogram::new(digits).expect("it takes up to 5 digits"),
            unfinished: 0,
        }
    }

    fn add(&mut self, wait: Option<Ms>) {
        match wait {
            Some(wait) => self.finished.record(wait.into()).expect("it grows to fit"),
            None => self.unfinished += 1,
        }
    }

    fn merge(&mut self, other: &Self) {
        self.finished.add(&other.finished).expect("it grows to fit");
        self.unfinished += other.unfinished;
    }

    pub fn count(&self) -> u64 {
        self.finished.len() + self.unfinished
    }

    pub fn quantile_s(&self, quantile: f64) -> f64 {
        let (rank, finished) = (quantile * self.count() as f64, self.finished.len() as f64);
        if rank > finished {
            return f64::INFINITY;
        }
        self.finished.value_at_quantile(rank / finished.max(1.0)) as f64 / 1000.0
    }

    /// Of those that finished.
    pub fn mean_s(&self) -> f64 {
        self.finished.mean() / 1000.0
    }
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Second {
    pub second: u32,
    pub provers_serving: u32,
    pub provers_joining: u32,
    pub pool_proofs: u32,
    pub pool_committed: u32,
    /// Proofs made in this second that were committed later. A block can hold a whole second's.
    pub pool_useful: u32,
    pub refusals: u32,
    /// Queued, or holding a ticket.
    pub waiting: u64,
}

pub struct Record {
    /// From the end of the warm-up to the end of the schedule.
    measured: Range<Ms>,
    slots_per_prover: u32,
    seconds: Vec<Second>,
    /// The ordinary taps of each 10 s.
    windows: Vec<Waits>,
    pub all: Waits,
    /// Phones that are patient and cannot prove.
    pub ordinary: Waits,
    /// Phones that are impatient and cannot prove.
    pub impatient: Waits,
    pub claims: Waits,
    /// Of payments, repeats included.
    pub submissions: u64,
    pub promises: PromiseCounts,
    /// Wallets that still had notes waiting at the end.
    pub claims_put_off: u64,
}

impl Record {
    pub(crate) fn new(workload: &Workload, warm_up: Ms) -> Self {
        let seconds = (0..=workload.run_end() / 1000).map(|second| Second {
            second,
            ..Second::default()
        });
        let measured = warm_up..workload.schedule_end() + 1;
        Self {
            windows: vec![Waits::new(2); measured.len().div_ceil(WINDOW_S * 1000)],
            measured,
            slots_per_prover: workload.slots_per_prover.0,
            seconds: seconds.collect(),
            all: Waits::new(3),
            ordinary: Waits::new(3),
            impatient: Waits::new(3),
            claims: Waits::new(3),
            submissions: 0,
            claims_put_off: 0,
            promises: PromiseCounts::default(),
        }
    }

    pub(crate) fn second(&mut self, now: Ms) -> &mut Second {
        &mut self.seconds[now as usize / 1000]
    }

    pub(crate) fn payment(
        &mut self,
        tap: Ms,
        payer: WalletId,
        traits: Traits,
        receipt: Option<Ms>,
    ) {
        if !self.measured.contains(&tap) {
            return;
        }
        let wait = receipt.map(|receipt| receipt - tap);
        self.all.add(wait);
        if payer < FIRST_PHONE || traits.proof_ms.is_some() {
            return;
        }
        if traits.impatient {
            return self.impatient.add(wait);
        }
        self.ordinary.add(wait);
        // A tap at the very end of the schedule does not get a window to itself.
        let since = tap
            .min(self.measured.end - 2)
            .saturating_sub(self.measured.start);
        self.windows[since as usize / (WINDOW_S * 1000)].add(wait);
    }

    pub(crate) fn claim(&mut self, due: Ms, receipt: Option<Ms>) {
        if self.measured.contains(&due) {
            self.claims.add(receipt.map(|receipt| receipt - due));
        }
    }

    /// Adds the run that follows this one in time.
    pub(crate) fn append(mut self, next: Self) -> Self {
        let seconds = self.seconds().iter().chain(next.seconds()).zip(0..);
        self.seconds = seconds
            .map(|(figures, second)| Second { second, ..*figures })
            .collect();
        self.measured = 0..self.seconds.len() as Ms * 1000 + 1;
        self.all.merge(&next.all);
        self.ordinary.merge(&next.ordinary);
        self.impatient.merge(&next.impatient);
        self.claims.merge(&next.claims);
        self.submissions += next.submissions;
        self.claims_put_off = next.claims_put_off;
        self.promises.payments += next.promises.payments;
        self.promises.claims += next.promises.claims;
        self.promises.broken += next.promises.broken;
        self.windows.pop_if(|last| last.count() == 0);
        self.windows.extend(next.windows);
        self
    }

    /// The measured seconds.
    pub fn seconds(&self) -> &[Second] {
        &self.seconds[self.measured.start as usize / 1000..self.measured.end as usize / 1000]
    }

    pub fn worst_window_p99_s(&self) -> f64 {
        self.windows
            .iter()
            .map(|window| window.quantile_s(0.99))
            .fold(0.0, f64::max)
    }

    /// The second from which every window's ordinary p99 is under 1 s. `None` if the last is not.
    pub fn calm_from_s(&self) -> Option<usize> {
        let slow = |window: &Waits| window.quantile_s(0.99) >= 1.0;
        let calm_from = self
            .windows
            .iter()
            .rposition(slow)
            .map_or(0, |last| last + 1);
        self.windows[calm_from..]
            .iter()
            .any(|window| window.count() > 0)
            .then_some(calm_from * WINDOW_S)
    }

    pub fn first_join_s(&self) -> Option<usize> {
        let grows = |pair: &[Second]| pair[1].provers_serving > pair[0].provers_serving;
        self.seconds()
            .windows(2)
            .position(grows)
            .map(|before| before + 1)
    }

    pub fn mean_serving(&self) -> f64 {
        sum(self.seconds(), |second| second.provers_serving) / self.seconds().len().max(1) as f64
    }

    /// Prover-seconds paid for, joining included, over those that the committed proofs took.
    pub fn cost(&self) -> f64 {
        self.capacity(self.prover_seconds()) / sum(self.seconds(), |second| second.pool_committed)
    }

    fn prover_seconds(&self) -> f64 {
        sum(self.seconds(), |it| it.provers_serving + it.provers_joining)
    }

    /// Wasted ones count, and so does a claim for each wallet that has put one off.
    pub fn proofs_per_payment(&self) -> f64 {
        let made = sum(self.seconds(), |second| second.pool_proofs);
        (made + self.claims_put_off as f64) / self.all.count().max(1) as f64
    }

    /// Paid for, joining included.
    pub fn slot_seconds_per_payment(&self) -> f64 {
        self.prover_seconds() * f64::from(self.slots_per_prover) / self.all.count().max(1) as f64
    }

    /// Over the whole run, so that no proof is cut off from its commit.
    pub fn waste(&self) -> f64 {
        1.0 - sum(&self.seconds, |second| second.pool_committed)
            / sum(&self.seconds, |second| second.pool_proofs)
    }

    /// Useful proofs as a share of capacity, in the worst 10 s throughout which a second's work was waiting.
    pub fn least_use_in_overload(&self) -> Option<f64> {
        let overloaded = self.seconds().windows(WINDOW_S).filter(|window| {
            window
                .iter()
                .all(|s| s.waiting as f64 > self.capacity(s.provers_serving.into()))
        });
        let used = |window: &[Second]| {
            sum(window, |second| second.pool_useful)
                / self.capacity(sum(window, |second| second.provers_serving))
        };
        overloaded.map(used).reduce(f64::min)
    }

    fn capacity(&self, prover_seconds: f64) -> f64 {
        prover_seconds * f64::from(self.slots_per_prover) * 1000.0 / f64::from(PROOF_MS)
    }
}

fn sum(seconds: &[Second], count: impl Fn(&Second) -> u32) -> f64 {
    seconds.iter().map(|second| f64::from(count(second))).sum()
}
