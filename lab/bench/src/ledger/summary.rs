use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    accounts::SeededAccounts, check::Finding, legs::Leg, observed::Observed, waits::WaitCounts,
};

/// `summary.json`. Rates count what happened in the measured seconds.
#[derive(Serialize)]
pub(crate) struct Summary {
    seed: u64,
    accounts: u64,
    seconds: u64,
    offered_per_s: u64,
    refused_per_s: u64,
    pub committed_per_s: u64,
    lost_conflicts_per_s: f64,
    /// From a transaction's first submission to its receipt.
    p50_ms: usize,
    p99_ms: usize,
    max_ms: usize,
    /// The longest time between the first receipts of two blocks.
    longest_stall_ms: u64,
    legs: Vec<Leg>,
    committed_by_second: Vec<u64>,
    /// By the second of the first submission.
    p99_ms_by_second: Vec<usize>,
    /// Of an intent, as the ledger stores it.
    bytes_per_tx: u64,
    /// Transactions that were proved again, as their reference block had become too old.
    expired: u64,
    /// By role, for the processes of this machine.
    cpu_us_per_tx: BTreeMap<String, f64>,
    /// The same for the largest process.
    peak_memory_mb: BTreeMap<String, u64>,
    pub violations: u64,
    findings: Vec<String>,
}

impl Summary {
    pub fn new(
        accounts: &SeededAccounts,
        seconds: u64,
        observed: &Observed,
        findings: Vec<Finding>,
    ) -> Self {
        let mut waits = WaitCounts::default();
        (observed.seconds.iter()).for_each(|second| waits.merge(&second.waits));
        let wait_ms = |quantile| waits.quantile_ms(quantile);
        let by_second = || observed.seconds.iter();
        let committed: u64 = by_second().map(|second| second.committed).sum();
        let mut moments: Vec<_> = observed.first_receipt_ms.values().copied().collect();
        moments.extend([0, seconds * 1000]);
        moments.sort_unstable();
        let stalls = moments
            .array_windows()
            .map(|[before, after]| after - before);
        Self {
            seed: accounts.seed,
            accounts: accounts.count,
            seconds,
            offered_per_s: observed.offered / seconds,
            refused_per_s: observed.refused / seconds,
            committed_per_s: committed / seconds,
            lost_conflicts_per_s: observed.lost as f64 / seconds as f64,
            cpu_us_per_tx: (observed.cpu_ms.iter())
                .map(|(role, &ms)| (role.clone(), ms as f64 * 1000.0 / committed.max(1) as f64))
                .collect(),
            peak_memory_mb: observed.peak_memory_mb.clone(),
            p50_ms: wait_ms(0.5),
            p99_ms: wait_ms(0.99),
            max_ms: wait_ms(1.0),
            longest_stall_ms: stalls.max().unwrap_or(0),
            committed_by_second: by_second().map(|second| second.committed).collect(),
            p99_ms_by_second: by_second().map(|it| it.waits.quantile_ms(0.99)).collect(),
            bytes_per_tx: observed.committed_bytes / committed.max(1),
            legs: observed.legs.clone(),
            expired: observed.expired,
            violations: findings.iter().map(|(count, _)| count).sum(),
            findings: findings.into_iter().map(|(_, what)| what).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            committed_per_s,
            offered_per_s,
            refused_per_s,
            p50_ms,
            p99_ms,
            ..
        } = self;
        self.findings
            .iter()
            .try_for_each(|finding| writeln!(f, "{finding}"))?;
        writeln!(
            f,
            "{:26}  p50 /  p99 | Nodes' means: least, median, most",
            "ms"
        )?;
        (self.legs.iter()).try_for_each(|leg| writeln!(f, "{leg}"))?;
        write!(f, "Peak MiB")?;
        for (role, megabytes) in &self.peak_memory_mb {
            write!(f, " | {role} {megabytes}")?;
        }
        write!(f, "\nCPU us/tx")?;
        for (role, us) in &self.cpu_us_per_tx {
            write!(f, " | {role} {us:.1}")?;
        }
        write!(
            f,
            "\n{committed_per_s} committed/s of {offered_per_s} offered, {refused_per_s} refused, {:.0} lost a conflict; ",
            self.lost_conflicts_per_s
        )?;
        write!(
            f,
            "p50 {p50_ms} ms, p99 {p99_ms} ms, max {} ms, stall {} ms; ",
            self.max_ms, self.longest_stall_ms
        )?;
        write!(
            f,
            "{} bytes each; {} violations",
            self.bytes_per_tx, self.violations
        )
    }
}
