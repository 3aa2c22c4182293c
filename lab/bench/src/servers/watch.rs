//! Looks at the servers once a second.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tally_cluster::Operator;
use tally_dispatch::{PoolAdmin, Report};
use tally_node::Role;
use tally_scaler::LocalCounts;

use super::Servers;
use crate::{
    clock::Clock,
    record::{ServerSecond, Usage},
    workload::Ms,
};

/// A replica that has not answered by then counts as down.
const STATUS_TIMEOUT: Duration = Duration::from_millis(800);
const PROGRESS_S: u32 = 60;
const GENERATOR: &str = "generator";

/// `servers` are those that this process runs, if it does. `helpers` are the generator's other
/// processes.
pub async fn watch(
    operator: &Operator,
    servers: Option<&Servers>,
    helpers: &[u32],
    clock: Clock,
    run_end: Ms,
) -> Result<(Vec<ServerSecond>, BTreeMap<String, Usage>)> {
    let admin = PoolAdmin::connect(operator.folder())?;
    let mut meter = Meter {
        system: System::new()?,
        cpu_ms: BTreeMap::new(),
        proofs: 0,
        usage: BTreeMap::new(),
    };
    let (mut own, mut asked) = (Vec::new(), Vec::new());
    // The first look only sets the counters' starting values.
    for second in 0..=run_end.div_ceil(1000).max(1) {
        // The pool's size in mid-second is its mean while it grows.
        clock.sleep_until((second * 1000).saturating_sub(500)).await;
        let pool = servers
            .map(|servers| servers.pool.counts())
            .unwrap_or_default();
        clock.sleep_until(second * 1000).await;
        if second > 0 && second % PROGRESS_S == 0 {
            eprintln!("{second} s of {}", run_end.div_ceil(1000));
        }
        // A silent server must not hold up the next look.
        asked.push(tokio::spawn(ask(operator.clone(), admin.clone())));
        own.push(meter.read(servers, helpers, pool));
        if second == 0 {
            meter.usage.clear();
        }
    }
    let mut proofs = ProofCounters::default();
    for (second, answer) in own.iter_mut().zip(asked) {
        let (heights, reports) = answer.await?;
        let figures = || reports.iter().flatten().map(|report| &report.figures);
        second.heights = heights;
        second.in_line = figures()
            .map(|figures| figures.in_line.payments + figures.in_line.claims)
            .sum();
        if servers.is_none() {
            second.provers_serving = figures().map(|figures| figures.provers_serving).sum();
            second.slots_serving = figures().map(|figures| figures.slots_serving).sum();
            second.pool_proofs = proofs.advance(&reports);
        }
    }
    Ok((own.split_off(1), meter.usage))
}

async fn ask(operator: Operator, admin: PoolAdmin) -> (Vec<u64>, Vec<Option<Report>>) {
    let height = async |node| {
        let status = tokio::time::timeout(STATUS_TIMEOUT, operator.status(node)).await;
        status
            .ok()
            .and_then(|status| status.ok()?.height)
            .unwrap_or(0)
    };
    let replicas = operator
        .layout()
        .of(Role::Replica)
        .map(|place| place.node)
        .collect::<Vec<_>>();
    tokio::join!(join_all(replicas.into_iter().map(height)), admin.figures())
}

/// The proofs that each life of each dispatcher has counted.
#[derive(Default)]
struct ProofCounters(BTreeMap<(usize, Duration), u64>);

impl ProofCounters {
    fn advance(&mut self, reports: &[Option<Report>]) -> u64 {
        let reports = reports
            .iter()
            .enumerate()
            .filter_map(|(index, report)| Some((index, report.as_ref()?)));
        let gains = reports.map(|(index, report)| {
            let total = report.figures.counters.proofs_made;
            total.saturating_sub(
                self.0
                    .insert((index, report.started_at), total)
                    .unwrap_or(0),
            )
        });
        gains.sum()
    }
}

/// Reads processes' CPU time and memory from the operating system.
struct Meter {
    system: System,
    cpu_ms: BTreeMap<u32, u64>,
    proofs: u64,
    usage: BTreeMap<String, Usage>,
}

impl Meter {
    fn read(
        &mut self,
        servers: Option<&Servers>,
        helpers: &[u32],
        counts: LocalCounts,
    ) -> ServerSecond {
        let own = helpers.iter().copied().chain([std::process::id()]);
        let own = own.map(|pid| self.measure(GENERATOR, pid).0).sum();
        let mut cpu_ms = BTreeMap::from([(GENERATOR.to_owned(), own)]);
        let Some(servers) = servers else {
            return ServerSecond {
                cpu_ms,
                ..ServerSecond::default()
            };
        };
        let mut memory = 0;
        for (role, pid) in servers.processes() {
            let (used, bytes) = self.measure(role.name(), pid);
            memory += bytes;
            *cpu_ms.entry(role.name().to_owned()).or_default() += used;
        }
        let proofs = servers.pool.proofs_made();
        ServerSecond {
            provers_serving: counts.serving,
            provers_joining: counts.joining,
            slots_serving: counts.serving.saturating_mul(servers.slots_per_prover),
            pool_proofs: proofs - std::mem::replace(&mut self.proofs, proofs),
            memory_mb: Some(memory >> 20),
            cpu_ms,
            ..ServerSecond::default()
        }
    }

    /// The process's CPU ms since the last look, and its resident bytes.
    fn measure(&mut self, role: &str, id: u32) -> (u64, u64) {
        let (pid, wanted) = (
            Pid::from_u32(id),
            ProcessRefreshKind::nothing()
                .without_tasks()
                .with_cpu()
                .with_memory(),
        );
        self.system
            .refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
        let Some(process) = self.system.process(pid) else {
            return (0, 0);
        };
        let total = process.accumulated_cpu_time();
        let cpu_ms = total.saturating_sub(self.cpu_ms.insert(id, total).unwrap_or(0));
        let usage = self.usage.entry(role.to_owned()).or_default();
        usage.cpu_s += cpu_ms as f64 / 1000.0;
        usage.peak_memory_mb = usage.peak_memory_mb.max(process.memory() >> 20);
        (cpu_ms, process.memory())
    }
}
