//! `summary.json`. `docs/benchmarks.md` defines each.

use std::{collections::BTreeMap, ops::Range};

use rayon::prelude::*;
use serde::Serialize;
use tally_node::ProveMode;
use tally_proof::PROOF_TIME;

use super::{
    Run, Tap,
    bulk::Bulk,
    tables::Second,
    trouble::{CALM_P99_MS, Calls, Trouble},
    unpaid::{self, Unpaid},
    validity::Validity,
    waits::{Waits, between, within},
};
use crate::{
    audit::Violations,
    plan::Kind,
    record::{InflictedFault, ServerSecond, Usage},
    workload::{FIRST_PHONE, Ms, WalletId, ms},
};

const WINDOW_S: u32 = 10;
const WINDOW_MS: Ms = WINDOW_S * 1000;
/// A replica this close to the tip has caught up.
const CAUGHT_UP_BLOCKS: u64 = 10;

#[derive(Debug, Clone, Serialize)]
pub struct Summary {
    pub workload: String,
    pub seed: i64,
    pub replicas: u32,
    pub prove_mode: ProveMode,
    pub start_unix_ms: u64,
    /// The median and the p99.
    pub rtt_ms: [f64; 2],
    #[serde(flatten)]
    pub validity: Validity,
    pub bulk: Option<Bulk>,
    pub violations: Violations,
    pub late_by_the_clock: u64,
    pub expired_lag: Option<Waits>,
    pub failed_lag: Option<Waits>,
    pub taps: usize,
    pub unpaid_share: f64,
    pub unpaid: Vec<Unpaid>,
    pub accepted: usize,
    pub accepted_but_not_committed: usize,
    pub plateau_transactions_per_s: f64,
    pub plateau_reads_per_s: f64,
    pub reads_failed: u64,
    pub ordinary: Option<Waits>,
    pub ordinary_worst_10s: Option<Window>,
    pub ordinary_away_from_faults: Option<Waits>,
    pub ordinary_calm: Option<Waits>,
    pub cold: Option<Waits>,
    pub cold_calm: Option<Waits>,
    pub cold_plateau: Option<Waits>,
    pub notice: Option<Waits>,
    pub impatient: Option<Waits>,
    pub all_taps: Option<Waits>,
    pub phone_claim_lag: Option<Waits>,
    pub busiest_server: Option<WalletId>,
    pub busiest_server_notice: Option<Waits>,
    pub busiest_server_claim_lag: Option<Waits>,
    pub unfinished_claims: usize,
    pub burst_completion_ms: Vec<f64>,
    pub longest_stall_ms: Ms,
    pub faults: Vec<Aftermath>,
    #[serde(flatten)]
    pub trouble: Trouble,
    pub pool: Pool,
    /// By role, over the plateau.
    pub cpu_us_per_transaction: BTreeMap<String, f64>,
    pub server_cpu_us_per_transaction: Option<f64>,
    pub usage: BTreeMap<String, Usage>,
}

#[derive(Debug, Clone, Copy, Serialize)]
pub struct Window {
    pub from_s: u32,
    #[serde(flatten)]
    pub waits: Waits,
}

#[derive(Debug, Clone, Serialize)]
pub struct Aftermath {
    #[serde(flatten)]
    pub fault: InflictedFault,
    pub longest_stall_ms: Ms,
    pub ordinary_next_10s: Option<Waits>,
    pub ordinary_rest: Option<Waits>,
    pub cold_next_10s: Option<Waits>,
    pub cold_rest: Option<Waits>,
    pub ordinary_on_return: Option<Waits>,
    pub cold_on_return: Option<Waits>,
    /// The calls of the busiest gateway that it spared over those of the idlest.
    pub survivors_load_ratio: Option<f64>,
    pub notice_next_10s: Option<Waits>,
    pub notice_rest: Option<Waits>,
    pub unpaid_taps: usize,
    pub caught_up_after_s: Option<f64>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Pool {
    pub waste: Option<f64>,
    pub mean_provers_serving: f64,
    pub prover_seconds_per_payment: Option<f64>,
    pub cpu_ms_per_proof: Option<f64>,
    /// By the window's first second.
    pub slot_use_in_overload: BTreeMap<u32, f64>,
    pub first_new_prover_s: Option<u32>,
    pub calm_from_s: Option<u32>,
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

fn sum(seconds: &[Second], column: impl Fn(&Second) -> u64) -> f64 {
    seconds.iter().map(column).sum::<u64>() as f64
}

impl Summary {
    pub(super) fn new(run: &Run, taps: &[Tap], seconds: &[Second], calls: &[Calls]) -> Self {
        let workload = run.workload;
        let plateau = workload.rate.plateau();
        let on_plateau = within(taps, ms(plateau.start)..ms(plateau.end));
        let plateau = seconds
            .get(plateau.start.ceil() as usize..plateau.end as usize)
            .unwrap_or_default();
        let per_s = |column: fn(&Second) -> u64| {
            ratio(sum(plateau, column), plateau.len() as f64).unwrap_or(0.0)
        };

        // Every window that starts on a second, not just every tenth.
        let last_start = (workload.schedule_end() / 1000).saturating_sub(WINDOW_S);
        let window = |from_s: u32| {
            let waits = Waits::ordinary(within(taps, from_s * 1000..from_s * 1000 + WINDOW_MS))?;
            Some(Window { from_s, waits })
        };
        let windows: Vec<_> = (0..=last_start)
            .into_par_iter()
            .filter_map(window)
            .collect();

        let after_fault = |at: Ms| {
            run.record
                .faults
                .iter()
                .any(|f| (f.at_ms..f.at_ms + WINDOW_MS).contains(&at))
        };
        let is_troubled = |at: Ms| {
            let mut faults = run.record.faults.iter();
            faults.any(|f| at >= f.at_ms && f.undone_ms.is_none_or(|end| at < end + WINDOW_MS))
        };
        let lag = |payees: Range<WalletId>| {
            Waits::of(
                taps.iter()
                    .filter(|tap| payees.contains(&tap.payment.payee))
                    .filter(|tap| tap.payment.payee < FIRST_PHONE || run.is_real(tap.payment.payee))
                    .filter_map(Tap::claim_lag),
            )
        };
        let busiest_server = busiest_server(taps);
        // Servers stop watching as the schedule ends, before its last taps have been paid.
        let watched = (taps.iter()).filter(|it| it.row.receipt <= Some(workload.schedule_end()));
        let mut receipts: Vec<Ms> = taps.iter().filter_map(|tap| tap.row.receipt).collect();
        receipts.par_sort_unstable();
        let end = workload.schedule_end();
        let [expired_lag, failed_lag] = [0, 1].map(|answer| {
            let lags = run.findings.failure_lags.iter();
            Waits::of(lags.map(|lags| lags[answer].map_or(f64::INFINITY, |ms| ms as f64)))
        });
        let accepted = || taps.iter().filter(|tap| tap.row.accepted);
        Self {
            workload: run.name.to_owned(),
            seed: workload.seed,
            replicas: workload.replicas.0,
            prove_mode: workload.prove_mode,
            start_unix_ms: run.record.start_unix_ms,
            rtt_ms: [workload.rtt_ms.median, workload.rtt_ms.p99],
            validity: Validity::new(run.record, end, workload.run_end()),
            bulk: run.record.has_bulk.then(|| Bulk::new(taps)),
            violations: run.findings.violations,
            late_by_the_clock: run.findings.late_by_the_clock,
            expired_lag,
            failed_lag,
            taps: taps.len(),
            unpaid_share: ratio((taps.len() - receipts.len()) as f64, taps.len() as f64)
                .unwrap_or(0.0),
            unpaid: unpaid::count(run, taps),
            accepted: accepted().count(),
            accepted_but_not_committed: accepted()
                .filter(|tap| run.findings.fates[tap.id as usize].commits == 0)
                .count(),
            plateau_transactions_per_s: per_s(|second| second.committed),
            plateau_reads_per_s: per_s(|second| second.reads_served.into()),
            reads_failed: sum(seconds, |second| second.reads_failed.into()) as u64,
            ordinary: Waits::ordinary(taps),
            ordinary_worst_10s: windows
                .iter()
                .copied()
                .max_by(|a, b| a.waits.p99_ms.total_cmp(&b.waits.p99_ms)),
            ordinary_away_from_faults: Waits::ordinary(
                taps.iter().filter(|tap| !after_fault(tap.at)),
            ),
            ordinary_calm: Waits::ordinary(taps.iter().filter(|tap| !is_troubled(tap.at))),
            cold: Waits::flagged(taps, "cold"),
            cold_calm: Waits::flagged(taps.iter().filter(|tap| !is_troubled(tap.at)), "cold"),
            cold_plateau: Waits::flagged(on_plateau, "cold"),
            notice: Waits::notice(taps, workload.listeners()),
            impatient: Waits::flagged(taps, "impatient"),
            all_taps: Waits::of(taps.iter().map(Tap::wait)),
            phone_claim_lag: lag(workload.phones()),
            busiest_server,
            busiest_server_notice: busiest_server.and_then(|it| Waits::notice(watched, it..it + 1)),
            busiest_server_claim_lag: busiest_server.and_then(|server| lag(server..server + 1)),
            unfinished_claims: taps
                .iter()
                .filter_map(Tap::claim_lag)
                .filter(|lag| lag.is_infinite())
                .count(),
            burst_completion_ms: burst_completions(run, taps),
            longest_stall_ms: longest_stall(
                &receipts,
                receipts.first().copied().unwrap_or(0)..end,
                end,
            ),
            faults: run
                .record
                .faults
                .iter()
                .map(|fault| Aftermath::new(run, taps, &receipts, fault))
                .collect(),
            trouble: Trouble::new(run, taps, calls),
            pool: Pool::new(run, seconds, &windows, receipts.len()),
            cpu_us_per_transaction: cpu_us_per_transaction(run, plateau),
            server_cpu_us_per_transaction: (plateau.iter())
                .map(|second| second.server_cpu_ms)
                .sum::<Option<u64>>()
                .and_then(|ms| ratio(ms as f64 * 1000.0, sum(plateau, |it| it.committed))),
            usage: run.record.usage.clone(),
        }
    }
}

fn cpu_us_per_transaction(run: &Run, seconds: &[Second]) -> BTreeMap<String, f64> {
    let (mut by_role, committed) = (BTreeMap::new(), sum(seconds, |second| second.committed));
    let samples = seconds
        .iter()
        .filter_map(|it| run.record.servers.get(it.second as usize));
    for (role, &ms) in samples.flat_map(|sample| &sample.cpu_ms) {
        if let Some(us) = ratio(ms as f64 * 1000.0, committed) {
            *by_role.entry(role.clone()).or_default() += us;
        }
    }
    by_role
}

fn busiest_server(taps: &[Tap]) -> Option<WalletId> {
    let mut notes = BTreeMap::<WalletId, usize>::new();
    for tap in taps.iter().filter(|tap| tap.payment.payee < FIRST_PHONE) {
        *notes.entry(tap.payment.payee).or_default() += 1;
    }
    notes
        .into_iter()
        .max_by_key(|&(_, count)| count)
        .map(|(server, _)| server)
}

/// From each burst's start to its last receipt.
fn burst_completions(run: &Run, taps: &[Tap]) -> Vec<f64> {
    let completions = run.workload.bursts.iter().filter_map(|burst| {
        let taps = within(taps, ms(burst.at_s)..ms(burst.at_s + burst.over_s) + 1).iter();
        taps.filter(|tap| tap.payment.kind == Kind::Burst && tap.payment.payer == burst.payer)
            .map(|tap| between(ms(burst.at_s), tap.row.receipt))
            .reduce(f64::max)
    });
    completions.collect()
}

/// The longest time without a receipt that overlaps `window`. One that no receipt ends is taken
/// to last until `end`.
fn longest_stall(receipts: &[Ms], window: Range<Ms>, end: Ms) -> Ms {
    let first_after = receipts.partition_point(|&at| at <= window.start);
    let mut previous = first_after
        .checked_sub(1)
        .map_or(window.start, |at| receipts[at]);
    let mut longest = 0;
    for &at in receipts[first_after..].iter().chain([&end]) {
        if previous >= window.end.min(end) {
            break;
        }
        longest = longest.max(at.saturating_sub(previous));
        previous = at;
    }
    longest
}

/// From 10 s after the fault begins until it ends.
fn survivors_load_ratio(run: &Run, fault: &InflictedFault) -> Option<f64> {
    let end = fault.undone_ms.unwrap_or(run.workload.schedule_end());
    let [from, to] = [fault.at_ms + WINDOW_MS, end].map(|at| at as usize / 1000);
    let mut calls = BTreeMap::<u32, u64>::new();
    for (gateway, load) in run
        .record
        .servers
        .get(from..to)?
        .iter()
        .flat_map(|it| &it.gateways)
    {
        if !fault.gateways.contains(gateway) {
            *calls.entry(*gateway).or_default() += load.calls;
        }
    }
    let (most, least) = (*calls.values().max()?, *calls.values().min()?);
    (calls.len() > 1).then(|| most as f64 / least.max(1) as f64)
}

impl Aftermath {
    fn new(run: &Run, taps: &[Tap], receipts: &[Ms], fault: &InflictedFault) -> Self {
        let until = fault.undone_ms.unwrap_or(fault.at_ms) + WINDOW_MS;
        let first = within(taps, fault.at_ms..fault.at_ms + WINDOW_MS);
        let rest = within(
            taps,
            fault.at_ms + WINDOW_MS..fault.undone_ms.unwrap_or(Ms::MAX),
        );
        let on_return = (fault.undone_ms).map_or(&[][..], |back| within(taps, back..until));
        let caught_up = |(replica, back): (u32, Ms)| {
            let mut samples = (1..).zip(&run.record.servers).skip((back / 1000) as usize);
            let found = samples.find(|(_, servers)| {
                let (own, tip) = (
                    servers.heights.get(replica as usize),
                    servers.heights.iter().max(),
                );
                own.zip(tip)
                    .is_some_and(|(&own, &tip)| own > 0 && own + CAUGHT_UP_BLOCKS >= tip)
            });
            between(back, found.map(|(second, _)| second * 1000)) / 1000.0
        };
        Self {
            fault: fault.clone(),
            longest_stall_ms: longest_stall(
                receipts,
                fault.at_ms..until,
                run.workload.schedule_end(),
            ),
            ordinary_next_10s: Waits::ordinary(first),
            ordinary_rest: Waits::ordinary(rest),
            cold_next_10s: Waits::flagged(first, "cold"),
            cold_rest: Waits::flagged(rest, "cold"),
            ordinary_on_return: Waits::ordinary(on_return),
            cold_on_return: Waits::flagged(on_return, "cold"),
            survivors_load_ratio: survivors_load_ratio(run, fault),
            notice_next_10s: Waits::notice(first, run.workload.listeners()),
            notice_rest: Waits::notice(rest, run.workload.listeners()),
            unpaid_taps: (first.iter().chain(rest))
                .filter(|tap| tap.row.receipt.is_none())
                .count(),
            caught_up_after_s: fault.replica.zip(fault.undone_ms).map(caught_up),
        }
    }
}

impl Pool {
    fn new(run: &Run, seconds: &[Second], windows: &[Window], paid: usize) -> Self {
        let proofs = sum(seconds, |second| second.pool_proofs);
        let useful = ratio(sum(seconds, |second| second.pool_committed), proofs);
        let scheduled = &seconds[..seconds
            .len()
            .min(run.workload.schedule_end().div_ceil(1000) as usize)];
        let serving = sum(scheduled, |second| second.provers_serving.into());
        let joining = sum(scheduled, |second| second.provers_joining.into());
        let cpu_ms: Option<u64> = seconds.iter().map(|second| second.prover_cpu_ms).sum();

        let window = WINDOW_S as usize;
        let overloaded = scheduled
            .chunks_exact(window)
            .zip(run.record.servers.chunks_exact(window));
        let overloaded = overloaded.filter(|(_, servers)| {
            let is_behind = |it: &ServerSecond| it.queued > it.slots_serving.into();
            servers.iter().all(is_behind)
        });
        let slot_use = overloaded.filter_map(|(seconds, servers)| {
            let slots: f64 = servers
                .iter()
                .map(|second| f64::from(second.slots_serving))
                .sum();
            // Not the window's own commits: it may hold a long block more or fewer.
            let used =
                sum(seconds, |second| second.pool_proofs) * useful? * PROOF_TIME.as_secs_f64();
            Some((seconds[0].second, ratio(used, slots)?))
        });
        let joined = |[before, now]: &[Second; 2]| {
            before.provers_joining > 0 && now.provers_serving > before.provers_serving
        };
        let calm = windows
            .iter()
            .rev()
            .take_while(|window| window.waits.p99_ms < CALM_P99_MS);
        Self {
            waste: useful.map(|useful| 1.0 - useful),
            mean_provers_serving: ratio(serving, scheduled.len() as f64).unwrap_or(0.0),
            prover_seconds_per_payment: ratio(serving + joining, paid as f64),
            cpu_ms_per_proof: cpu_ms.and_then(|cpu_ms| ratio(cpu_ms as f64, proofs)),
            slot_use_in_overload: slot_use.collect(),
            first_new_prover_s: seconds
                .array_windows()
                .find(|pair| joined(pair))
                .map(|[_, now]| now.second),
            calm_from_s: calm.last().map(|window| window.from_s),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_whole_if_it_touches_the_window() {
        let receipts = [100, 200, 1500, 1600, 5000, 5100];
        assert_eq!(longest_stall(&receipts, 1000..1550, 6000), 1300);
        assert_eq!(longest_stall(&receipts, 1550..1700, 6000), 3400);
        assert_eq!(longest_stall(&receipts, 5050..9000, 9000), 3900);
        assert_eq!(longest_stall(&receipts, 100..1550, 1550), 1300);
    }
}
