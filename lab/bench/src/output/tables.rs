//! `payments.csv`, `unresolved.csv`, `lapsed.csv`, `seconds.csv`, `generator.csv` and `gateways.csv`.

use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use tally_node::Role;

use super::{Run, Tap};
use crate::{
    draws::{Presence, Traits},
    meter::GENERATOR,
    plan::Kind,
    record::ServerSecond,
    workload::{Ms, WalletId},
};

const PAYMENT_COLUMNS: [&str; 14] = [
    "kind",
    "payer",
    "payee",
    "flags",
    "tap_ms",
    "receipt_ms",
    "failed_ms",
    "attempts",
    "in_ledger",
    "claim_flags",
    "claim_due_ms",
    "claim_receipt_ms",
    "consumed_by",
    "noticed_ms",
];

pub(super) fn write_payments(path: &Path, run: &Run, taps: &[Tap]) -> Result<()> {
    let mut file = csv::WriterBuilder::new()
        .has_headers(false)
        .from_path(path)?;
    file.write_record(PAYMENT_COLUMNS)?;
    for tap @ Tap { payment, row, .. } in taps {
        let fate = run.findings.fates[tap.id as usize];
        let payee = Traits::of(run.workload, payment.payee);
        file.serialize((
            payment.kind,
            payment.payer,
            payment.payee,
            join(&tap.flags()),
            tap.at,
            row.receipt,
            row.failed,
            row.attempts,
            u8::from(fate.commits > 0),
            join(&[
                ("can_self_prove", payee.proof_ms.is_some()),
                ("dropped", row.claim_dropped),
                ("cold", payee.presence == Presence::Cold),
            ]),
            row.claim_due,
            row.claim_receipt,
            fate.consumer.map(|wallet| {
                if wallet == payment.payee {
                    "payee"
                } else {
                    "payer"
                }
            }),
            row.noticed,
        ))?;
    }
    Ok(file.flush()?)
}

#[derive(Serialize)]
struct Mishap {
    kind: Kind,
    payer: WalletId,
    flags: String,
    tap_ms: Ms,
    attempts: u32,
    accepted: bool,
    height: Option<u64>,
    due_ms: Option<i64>,
    learned_ms: Option<Ms>,
    expired_ms: Option<Ms>,
}

/// Payments whose wallets learnt the outcome late.
pub(super) fn write_unresolved(path: &Path, run: &Run, taps: &[Tap]) -> Result<()> {
    let is_late = |tap: &&Tap| run.findings.overdue.contains_key(&tap.id);
    write_mishaps(path, run, taps.iter().filter(is_late))
}

/// Payments that were accepted, and did not commit.
pub(super) fn write_lapsed(path: &Path, run: &Run, taps: &[Tap]) -> Result<()> {
    let has_lapsed =
        |tap: &&Tap| tap.row.accepted && run.findings.fates[tap.id as usize].commits == 0;
    write_mishaps(path, run, taps.iter().filter(has_lapsed))
}

/// The file is empty if there are none.
fn write_mishaps<'a>(
    path: &Path,
    run: &Run,
    taps: impl Iterator<Item = &'a Tap<'a>>,
) -> Result<()> {
    let mut file = csv::Writer::from_path(path)?;
    for tap @ Tap { payment, row, .. } in taps {
        let fate = run.findings.fates[tap.id as usize];
        file.serialize(Mishap {
            kind: payment.kind,
            payer: payment.payer,
            flags: join(&tap.flags()),
            tap_ms: tap.at,
            attempts: row.attempts,
            accepted: row.accepted,
            height: (fate.commits > 0).then_some(fate.height),
            due_ms: run.findings.overdue.get(&tap.id).copied(),
            learned_ms: row.receipt.or(row.failed),
            expired_ms: row.expired,
        })?;
    }
    Ok(file.flush()?)
}

fn join(flags: &[(&str, bool)]) -> String {
    let set = flags.iter().filter(|(_, set)| *set).map(|(name, _)| *name);
    set.collect::<Vec<_>>().join("+")
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Second {
    pub second: u32,
    pub provers_serving: u32,
    pub provers_joining: u32,
    pub pool_proofs: u64,
    pub pool_committed: u64,
    pub committed: u64,
    pub refusals: u32,
    pub expiries: u32,
    pub reads_served: u32,
    pub reads_failed: u32,
    pub heights: String,
    pub generator_late_ms: Ms,
    pub memory_mb: Option<u64>,
    pub prover_cpu_ms: Option<u64>,
    pub server_cpu_ms: Option<u64>,
}

pub(super) fn seconds(run: &Run) -> Vec<Second> {
    let row = |second: u32| {
        let wallets = run
            .record
            .evidence
            .seconds
            .get(second as usize)
            .copied()
            .unwrap_or_default();
        let servers = run
            .record
            .servers
            .get(second as usize)
            .cloned()
            .unwrap_or_default();
        Second {
            second,
            provers_serving: servers.provers_serving,
            provers_joining: servers.provers_joining,
            pool_proofs: servers.pool_proofs,

            refusals: wallets.refusals,
            expiries: wallets.expiries,
            reads_served: wallets.reads_served,
            reads_failed: wallets.reads_failed,
            heights: servers
                .heights
                .iter()
                .map(u64::to_string)
                .collect::<Vec<_>>()
                .join("+"),
            generator_late_ms: wallets.late_ms.into_iter().fold(0, Ms::max),
            memory_mb: servers.memory_mb,
            prover_cpu_ms: servers.cpu_ms_of(&[Role::Prover]),
            server_cpu_ms: servers.cpu_ms_of(&ServerSecond::SERVER_ROLES),
            ..Second::default()
        }
    };
    let mut seconds: Vec<_> = (0..run.workload.run_end().div_ceil(1000).max(1))
        .map(row)
        .collect();
    for block in &run.findings.blocks {
        let at = usize::try_from(block.at_ms).ok();
        if let Some(second) = at.and_then(|at| seconds.get_mut(at / 1000)) {
            second.committed += u64::from(block.committed);
            second.pool_committed += u64::from(block.pool_committed);
        }
    }
    seconds
}

#[derive(Serialize)]
pub(super) struct GeneratorSecond {
    second: usize,
    cpu_ms: Option<u64>,
    phones_late_ms: Ms,
    chores_late_ms: Ms,
    servers_late_ms: Ms,
    connections_late_ms: Ms,
}

pub(super) fn generator(run: &Run) -> Vec<GeneratorSecond> {
    let seconds = run.record.evidence.seconds.iter().zip(&run.record.servers);
    let rows = seconds.enumerate().map(|(second, (wallets, seen))| {
        let [
            phones_late_ms,
            chores_late_ms,
            servers_late_ms,
            connections_late_ms,
        ] = wallets.late_ms;
        GeneratorSecond {
            second,
            cpu_ms: seen.cpu_ms.get(GENERATOR).copied(),
            phones_late_ms,
            chores_late_ms,
            servers_late_ms,
            connections_late_ms,
        }
    });
    rows.collect()
}

#[derive(Serialize)]
pub(super) struct GatewaySecond {
    second: usize,
    leader: Option<u32>,
    gateway: u32,
    calls: u64,
    receipts: u64,
    refusals: u64,
}

pub(super) fn gateways(run: &Run) -> Vec<GatewaySecond> {
    let seconds = run.record.servers.iter().enumerate();
    let rows = seconds.flat_map(|(second, seen)| {
        seen.gateways
            .iter()
            .map(move |(&gateway, load)| GatewaySecond {
                second,
                leader: seen.leader,
                gateway,
                calls: load.calls,
                receipts: load.receipts,
                refusals: load.refusals,
            })
    });
    rows.collect()
}

pub(super) fn write_rows(path: &Path, rows: &[impl Serialize]) -> Result<()> {
    let mut file = csv::Writer::from_path(path)?;
    for row in rows {
        file.serialize(row)?;
    }
    Ok(file.flush()?)
}
