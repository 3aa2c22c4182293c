//! `tally bench-ledger`: the ledger alone. The generator signs proofs without running the kernel or
//! doing the work, and its sealed bytes are random ones of the real length. Everything from the
//! gateway's door on is the product as shipped.

mod accounts;
mod check;
mod legs;
mod observed;
mod pace;
mod receipts;
mod sender;
mod signer;
mod summary;
mod traffic;
mod waits;

pub(crate) use waits::grown_to;

use std::{
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use futures::future::OptionFuture;
use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape};
use tally_node::{Peer, files};
use tally_protocol::{Grant, Parameters};
use tokio_util::sync::CancellationToken;

use crate::setup;
use crate::{
    clock::Clock,
    meter::{GENERATOR, Meter},
    parts::{Merge, Parts, RunName},
    servers::{Settings, Switchboard},
    workload::{Count, Zones},
};

use self::{
    accounts::SeededAccounts, observed::Observed, pace::Load, sender::SenderPlan, signer::Signer,
    summary::Summary,
};

/// Sent before the measured seconds, so that they start with the pipeline full.
const WARM_UP: Duration = Duration::from_secs(2);
/// Long enough for the search to reach a million a second.
const SEARCH: Duration = Duration::from_secs(8);
/// Time for every sender to connect, and to work out each of its accounts.
const SET_UP: Duration = Duration::from_secs(2);
const SET_UP_PER_ACCOUNT: Duration = Duration::from_micros(1);
/// What one sender offers at most, which keeps each connection inside a gateway's rate limit.
const RATE_PER_SENDER: u64 = 45_000;
/// What the search makes ready for on each core of a machine that runs the servers too.
const EXPECTED_RATE_PER_CORE: u64 = 20_000;
/// A gateway's table is one thread, which keeps up with so many cores of such a machine.
const CORES_PER_GATEWAY: u32 = 4;
/// A leader that is silent for this long has been replaced.
const ELECTION: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u64).range(1..=1 << 31))]
    accounts: u64,
    /// Fund this many more accounts, which never pay.
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = 0,
        conflicts_with = "cluster"
    )]
    idle_accounts: u32,
    /// Of 100 claims, this many are of notes that are at least two eras old, once there are any.
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    late_claims: u32,
    /// Notes in each nullifier tree.
    #[arg(long, value_name = "COUNT", default_value_t = Parameters::DEFAULT_ERA_SIZE, conflicts_with = "cluster")]
    era_size: u64,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Where to write summary.json.
    #[arg(long)]
    out: PathBuf,
    /// Submissions a second, repeats of refused ones included [default: find the limit]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    rate: Option<u64>,
    /// To find the limit, keep as much under way as the ledger commits in this long.
    #[arg(long, default_value_t = 500, conflicts_with = "rate", value_parser = clap::value_parser!(u64).range(100..=5000))]
    wait_ms: u64,
    /// A new one is drawn for each run.
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    /// Put the servers in three zones, with these round trips from a to b, a to c and b to c. The
    /// leader is in a.
    #[arg(long, value_name = "MS,MS,MS", value_parser = zones, conflicts_with = "cluster")]
    zone_rtt_ms: Option<Zones>,
    #[command(flatten)]
    settings: Settings,
    /// Keep the cluster's data under this folder during the run, instead of under --out.
    #[arg(long)]
    data: Option<PathBuf>,
    /// Drive the running network whose operator folder this is, with newly opened accounts. It must
    /// allow timer proofs. With --part, the accounts and the rate are those of all parts together,
    /// which need the same --seed.
    #[arg(long, conflicts_with_all = ["replicas", "data"])]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    parts: Parts,
}

fn zones(text: &str) -> Result<Zones, String> {
    let ms: Result<Vec<f64>, _> = text.split(',').map(str::parse).collect();
    ms.map_err(|error| error.to_string())?.try_into()
}

pub async fn run(args: Args, interrupted: CancellationToken) -> Result<()> {
    setup::create_folder(&args.out)?;
    let run = interrupted.run_until_cancelled(start_and_measure(&args));
    let Some(summary) = run.await.context("interrupted")?? else {
        return Ok(());
    };
    files::write_json(&args.out.join("summary.json"), &summary)?;
    println!("{summary}");
    ensure!(summary.violations == 0, "the audit found violations");
    Ok(())
}

/// `None` for one part of a run.
async fn start_and_measure(args: &Args) -> Result<Option<Summary>> {
    ensure!(
        args.seed.is_some() || args.parts.part().of == 1,
        "give every part, and the merge, the same --seed"
    );
    let accounts = SeededAccounts {
        seed: args.seed.unwrap_or_else(rand::random),
        count: args.accounts,
        funded: args.cluster.is_none(),
    };
    if let Some(dir) = &args.cluster {
        return measure(args, &Operator::open(dir)?, accounts, None).await;
    }
    let scratch = setup::scratch_folder(args.data.as_ref().unwrap_or(&args.out))?;
    let zones = args.zone_rtt_ms.unwrap_or_default();
    let cores = std::thread::available_parallelism()?.get() as u32;
    let in_each = (cores / CORES_PER_GATEWAY / zones.count()).max(Shape::default().gateways);
    let shape = Shape {
        replicas: args.replicas,
        gateways: (args.settings).gateways(zones.count(), Some(Count(in_each * zones.count()))),
        provers: 1,
        ..Shape::default()
    };
    let spec = NetworkSpec {
        allow_timer_proofs: true,
        era_size: args.era_size,
        funded: Some(accounts.in_genesis(args.idle_accounts.into())),
        route: Some(Arc::new(Switchboard::new(zones)).route(Vec::new())),
        ..args.settings.spec()
    };
    let cluster = LocalCluster::create_in_zones(
        &std::env::current_exe()?,
        &scratch.path().join("network"),
        shape,
        spec,
        |node| zones.name_for(node),
    )?;
    args.settings.start(&cluster, &cluster.nodes()).await?;
    while let leader = cluster.wait_for_leader().await?
        && zones.of(leader) != zones.of(Peer::replica(0))
    {
        cluster.pause(leader)?;
        tokio::time::sleep(ELECTION).await;
        cluster.resume(leader)?;
        cluster.wait_ready(&cluster.nodes()).await?;
    }
    let summary = measure(args, cluster.operator(), accounts, Some(&cluster)).await;
    let exits: String = cluster
        .unordered_exits()
        .iter()
        .map(|exit| format!("; {exit}"))
        .collect();
    cluster.kill_all();
    summary.with_context(|| format!("the run failed{exits}"))
}

async fn measure(
    args: &Args,
    operator: &Operator,
    accounts: SeededAccounts,
    local: Option<&LocalCluster>,
) -> Result<Option<Summary>> {
    let load = (accounts.seed, accounts.count, args.seconds, args.rate);
    let name = RunName::new(operator.genesis().network(), &load);
    let play = send(args, operator, accounts, local);
    let Some(observed) = args.parts.gather(&args.out, name, play).await? else {
        return Ok(None);
    };
    // The audit of a long run takes minutes.
    let unaudited = Summary::new(&accounts, args.seconds, &observed, Vec::new());
    eprintln!("{}/s; auditing", unaudited.committed_per_s);
    let mut findings = check::against_chain(operator, &accounts, &observed).await?;
    let exits = local.iter().flat_map(|cluster| cluster.unordered_exits());
    findings.extend(exits.map(|exit| (1, exit.to_string())));
    Ok(Some(Summary::new(
        &accounts,
        args.seconds,
        &observed,
        findings,
    )))
}

/// Runs this machine's senders.
async fn send(
    args: &Args,
    operator: &Operator,
    accounts: SeededAccounts,
    local: Option<&LocalCluster>,
) -> Result<Observed> {
    let key = operator.issue_keys(&[Grant::Prover]).await?.remove(0);
    let part = args.parts.part();
    let (index, parts) = (u64::from(part.index), u64::from(part.of));
    let cores = std::thread::available_parallelism()?.get() as u64;
    // An account has one transaction under way at a time.
    let expected = match local {
        Some(_) => cores * EXPECTED_RATE_PER_CORE,
        None => cores * parts * RATE_PER_SENDER,
    };
    let rate = (args.rate).unwrap_or(expected.min(args.accounts * 1000 / args.wait_ms));
    let senders_here = rate.div_ceil(RATE_PER_SENDER * parts);
    let senders = (senders_here * parts).clamp(1, args.accounts);
    let (load, warm_up) = match args.rate {
        Some(rate) => (Load::Fixed(rate as f64 / senders as f64), WARM_UP),
        None => (Load::Search(Duration::from_millis(args.wait_ms)), SEARCH),
    };
    let set_up = SET_UP + SET_UP_PER_ACCOUNT * (args.accounts / senders) as u32;
    let start = args.parts.start().unwrap_or(SystemTime::now() + set_up);
    let start = Clock::starting_at(start)?.start;
    let plan = Arc::new(SenderPlan {
        network: operator.client_file(),
        accounts,
        senders,
        load,
        late_claims: args.late_claims,
        start,
        measured: start + warm_up..start + warm_up + Duration::from_secs(args.seconds),
    });
    let start_sender = |index| {
        let (plan, signer) = (plan.clone(), Signer::new(&key));
        let send = async move || sender::run(plan, index, signer).await;
        setup::on_own_thread(format!("sender-{index}"), send)
    };
    let here = (index..senders).step_by(parts as usize);
    let running: Vec<_> = here.map(start_sender).collect::<Result<_>>()?;
    let legs = OptionFuture::from((index == 0).then(|| legs::during(operator, &plan.measured)));
    let (observed, legs) = tokio::join!(usage_during(&plan.measured, local), legs);
    let mut observed = Observed {
        legs: legs.unwrap_or_default(),
        ..observed?
    };
    for sender in running {
        observed.merge(sender.await.context("a sender died")??);
    }
    Ok(observed)
}

/// What the processes use, and nothing else.
async fn usage_during(time: &Range<Instant>, local: Option<&LocalCluster>) -> Result<Observed> {
    let (mut meter, mut observed) = (Meter::new()?, Observed::default());
    for second in 0..=(time.end - time.start).as_secs() {
        tokio::time::sleep_until((time.start + Duration::from_secs(second)).into()).await;
        let nodes = local.iter().flat_map(|cluster| cluster.pids());
        let nodes = nodes.map(|(node, pid)| (node.role.name(), pid));
        let (cpu_ms, _) = meter.look(nodes.chain([(GENERATOR, std::process::id())]));
        for (role, ms) in cpu_ms.into_iter().filter(|_| second > 0) {
            *observed.cpu_ms.entry(role).or_default() += ms;
        }
    }
    let peaks = meter
        .usage
        .into_iter()
        .map(|(role, it)| (role, it.peak_memory_mb));
    observed.peak_memory_mb = peaks.collect();
    Ok(observed)
}
