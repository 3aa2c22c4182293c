//! Looks at the servers once a second.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tally_cluster::{NodeReport, Operator, Reading};
use tally_dispatch::{PoolAdmin, Report};
use tally_node::{Peer, Role};
use tally_scaler::LocalCounts;
use tokio::time::timeout;

use super::Servers;
use crate::{
    clock::Clock,
    meter::{GENERATOR, Meter},
    plan::Part,
    record::{GatewayLoad, ServerSecond, Usage},
    workload::Ms,
};

/// A server that has not answered by then counts as down.
const STATUS_TIMEOUT: Duration = Duration::from_millis(800);
const PROGRESS_S: u32 = 60;

/// `servers` are those that this process runs, if it does. `helpers` are the generator's other
/// processes. Only the first part asks the servers, since a merge keeps no other's view of them.
pub async fn watch(
    operator: &Operator,
    part: Part,
    servers: Option<&Servers>,
    helpers: &[u32],
    clock: Clock,
    run_end: Ms,
) -> Result<(Vec<ServerSecond>, BTreeMap<String, Usage>)> {
    let admin = PoolAdmin::connect(operator.folder())?;
    let (mut meter, mut proofs) = (Meter::new()?, 0);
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
        if part.index == 0 {
            // A silent server must not hold up the next look.
            asked.push(tokio::spawn(ask(operator.clone(), admin.clone())));
        }
        own.push(look(&mut meter, servers, helpers, pool, &mut proofs));
        if second == 0 {
            meter.usage.clear();
        }
    }
    let (mut proofs, mut earlier) = (ProofCounters::default(), BTreeMap::new());
    for (second, answer) in own.iter_mut().zip(asked) {
        let Answers {
            replicas,
            gateways,
            dispatchers: reports,
        } = answer.await?;
        let figures = || reports.iter().flatten().map(|report| &report.figures);
        second.heights = replicas
            .iter()
            .map(|it| it.status.height.unwrap_or(0))
            .collect();
        second.leader = NodeReport::leader(&replicas).map(|it| it.index);
        let load = |(&index, later)| Some((index, load_between(earlier.get(&index)?, later)));
        second.gateways = gateways.iter().filter_map(load).collect();
        earlier = gateways;
        second.queued = figures().map(|figures| figures.queued.total()).sum();
        if servers.is_none() {
            second.provers_serving = figures().map(|figures| figures.provers_serving).sum();
            second.slots_serving = figures().map(|figures| figures.slots_serving).sum();
            second.pool_proofs = proofs.advance(&reports);
        }
    }
    Ok((own.split_off(1), meter.usage))
}

/// What the servers said at one moment.
struct Answers {
    replicas: Vec<NodeReport>,
    gateways: BTreeMap<u32, Reading>,
    dispatchers: Vec<Option<Report>>,
}

async fn ask(operator: Operator, admin: PoolAdmin) -> Answers {
    let nodes = |role| Vec::from_iter(operator.layout().of(role).map(|place| place.node));
    let report = async |node| {
        let status = timeout(STATUS_TIMEOUT, operator.status(node)).await;
        NodeReport::new(node, status.unwrap_or_else(|late| Err(late.into())))
    };
    let read = async |node: Peer| {
        let text = timeout(STATUS_TIMEOUT, operator.metrics(node)).await;
        Some((node.index, Reading::parse(&text.ok()?.ok()?)))
    };
    let (replicas, gateways, dispatchers) = tokio::join!(
        join_all(nodes(Role::Replica).into_iter().map(report)),
        join_all(nodes(Role::Gateway).into_iter().map(read)),
        admin.figures()
    );
    Answers {
        replicas,
        gateways: gateways.into_iter().flatten().collect(),
        dispatchers,
    }
}

fn load_between(earlier: &Reading, later: &Reading) -> GatewayLoad {
    let growth = later.since(earlier);
    let count = |name| growth.get(name).unwrap_or(0.0) as u64;
    GatewayLoad {
        calls: count("gateway_calls_served_total") + count("gateway_calls_shed_total"),
        receipts: count("transactions_receipted_total"),
        refusals: count("refusals_total"),
    }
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

/// What can be seen without asking a server. `proofs` is the pool's total at the last look.
fn look(
    meter: &mut Meter,
    servers: Option<&Servers>,
    helpers: &[u32],
    counts: LocalCounts,
    proofs: &mut u64,
) -> ServerSecond {
    let own = helpers.iter().copied().chain([std::process::id()]);
    let theirs = servers.into_iter().flat_map(Servers::processes);
    let theirs = theirs.map(|(role, pid)| (role.name(), pid));
    let (cpu_ms, memory) = meter.look(own.map(|pid| (GENERATOR, pid)).chain(theirs));
    let total = servers.map_or(0, |servers| servers.pool.proofs_made());
    let slots = servers.map_or(0, |servers| servers.slots_per_prover);
    ServerSecond {
        provers_serving: counts.serving,
        provers_joining: counts.joining,
        slots_serving: counts.serving.saturating_mul(slots),
        pool_proofs: total - std::mem::replace(proofs, total),
        memory_mb: servers.map(|_| memory >> 20),
        cpu_ms,
        ..ServerSecond::default()
    }
}
