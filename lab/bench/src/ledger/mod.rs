//! `tally bench-ledger`: the ledger alone. The generator signs proofs without running the kernel or
//! doing the work, and its sealed bytes are random ones of the real length. Everything from the
//! gateway's door on is the product as shipped.

mod accounts;
mod check;
mod observed;
mod receipts;
mod sender;
mod signer;
mod summary;
mod traffic;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape};
use tally_node::files;
use tally_protocol::{Grant, Parameters};
use tokio_util::sync::CancellationToken;

use self::{
    accounts::Accounts, observed::Observed, sender::Plan, signer::Signer, summary::Summary,
};

/// Sent before the measured seconds, so that they start with the pipeline full.
const WARM_UP: Duration = Duration::from_secs(2);
/// Time for every sender to set up its accounts and connect.
const SET_UP: Duration = Duration::from_secs(2);
/// What one sender offers at most, which keeps each connection inside a gateway's rate limit.
const RATE_PER_SENDER: u64 = 45_000;
/// Signatures that are prepared before the run, at 64 bytes each.
const MOST_PREPARED: u64 = 32 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u64).range(1..=1 << 31))]
    accounts: u64,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Where to write summary.json.
    #[arg(long)]
    out: PathBuf,
    /// Submissions a second, repeats of refused ones included.
    #[arg(long, default_value_t = 420_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    rate: u64,
    /// A new one is drawn for each run.
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    #[arg(long, default_value_t = 2)]
    gateways: u32,
    #[arg(long, default_value_t = Parameters::DEFAULT_BLOCK_INTERVAL_MS)]
    block_interval_ms: u32,
    /// Keep the cluster's data under this folder during the run, instead of under --out.
    #[arg(long)]
    data: Option<PathBuf>,
    /// Drive the running network whose operator folder this is, with newly opened accounts. It must
    /// allow timer proofs. Several machines can do so at once.
    #[arg(long, conflicts_with_all = ["replicas", "gateways", "block_interval_ms", "data"])]
    cluster: Option<PathBuf>,
}

pub async fn run(args: Args, interrupted: CancellationToken) -> Result<()> {
    std::fs::create_dir_all(&args.out)
        .with_context(|| format!("cannot create {}", args.out.display()))?;
    let summary = tokio::select! {
        summary = start_and_measure(&args) => summary?,
        () = interrupted.cancelled() => bail!("interrupted"),
    };
    files::write_json(&args.out.join("summary.json"), &summary)?;
    println!("{summary}");
    ensure!(summary.violations == 0, "the audit found violations");
    Ok(())
}

async fn start_and_measure(args: &Args) -> Result<Summary> {
    let seed = args.seed.unwrap_or_else(rand::random);
    if let Some(dir) = &args.cluster {
        return measure(
            args,
            &Operator::open(dir)?,
            Accounts::unopened(seed, args.accounts),
            None,
        )
        .await;
    }
    let accounts = Accounts::funded(seed, args.accounts);
    let parent = args.data.as_ref().unwrap_or(&args.out);
    std::fs::create_dir_all(parent)?;
    let scratch = tempfile::Builder::new()
        .prefix("cluster-")
        .tempdir_in(parent)?;
    let shape = Shape {
        replicas: args.replicas,
        gateways: args.gateways,
        provers: 1,
        ..Shape::default()
    };
    let spec = NetworkSpec {
        block_interval_ms: args.block_interval_ms,
        allow_timer_proofs: true,
        funded: Some(accounts.in_genesis()),
        ..NetworkSpec::default()
    };
    let cluster = LocalCluster::create(
        &std::env::current_exe()?,
        &scratch.path().join("network"),
        shape,
        spec,
    )?;
    cluster.start_all().await?;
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
    accounts: Accounts,
    local: Option<&LocalCluster>,
) -> Result<Summary> {
    let key = operator.certify(Grant::Prover)?;
    let senders = args.rate.div_ceil(RATE_PER_SENDER).min(args.accounts);
    let proofs = args.rate * (args.seconds + WARM_UP.as_secs());
    let signers: Vec<_> = (0..senders)
        .map(|_| Signer::new(&key, proofs.min(MOST_PREPARED) / senders))
        .collect();
    let start = Instant::now() + SET_UP;
    let plan = Arc::new(Plan {
        network: operator.client_file(),
        accounts,
        senders,
        rate_per_sender: args.rate as f64 / senders as f64,
        start,
        measured: start + WARM_UP..start + WARM_UP + Duration::from_secs(args.seconds),
    });
    let start_sender = |(index, signer)| sender::spawn(plan.clone(), index, signer);
    let running: Vec<_> = (0..).zip(signers).map(start_sender).collect();
    let mut observed = Observed::default();
    for sender in running {
        observed.merge(sender.await.context("a sender died")??);
    }
    let mut findings = check::against_chain(operator, &accounts, &observed).await?;
    findings.extend(
        local
            .iter()
            .flat_map(|cluster| cluster.unordered_exits())
            .map(|exit| (1, exit.to_string())),
    );
    Ok(Summary::new(&accounts, args.seconds, &observed, findings))
}
