//! Loads the pool alone, on real processes with timer slots, and prints its wait and CPU per job.
//!
//! `cargo build --release && cargo run --release --example pool_load -- target/release/tally`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_dispatch::PoolClient;
use tally_kernel::{AccountState, Draft};
use tally_node::{Peer, ProveMode, ProverConfig, Role};
use tally_protocol::{AccountId, Genesis, Intent, SigningKey};
use tally_prover::Host;
use tokio::time::{Instant, sleep, sleep_until};

const WITNESS_LIFE: Duration = Duration::from_secs(15);
/// A job is sent again only after the dispatchers have forgotten its proof.
const REUSE_AFTER_S: u32 = 8;
/// Brings the intent to the size of a payment's.
const RECORD_BYTES: usize = 330;

#[derive(Parser)]
struct Args {
    /// The `tally` program.
    program: PathBuf,
    /// Jobs a second.
    #[arg(long, default_value_t = 15_000)]
    rate: u32,
    #[arg(long, default_value_t = 15)]
    seconds: u32,
    #[arg(long, default_value_t = 1000)]
    provers: u32,
    #[arg(long, default_value_t = 4)]
    slots: u32,
    #[arg(long)]
    fault: Option<Fault>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    /// Kill 1% of the provers every second, and restart them 5 s later.
    Churn,
    /// Kill a dispatcher from second 3 to second 8.
    Kill,
    /// Freeze a dispatcher from second 3 to second 8.
    Pause,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir()?;
    let prover = ProverConfig {
        slots: args.slots,
        mode: ProveMode::Hold,
    };
    let spec = NetworkSpec {
        allow_timer_proofs: true,
        prover,
        ..NetworkSpec::default()
    };
    let cluster = LocalCluster::create(
        &args.program,
        &dir.path().join("net"),
        Shape::default(),
        spec,
    )?;
    let genesis = cluster.genesis();
    let jobs = (0..args.rate * REUSE_AFTER_S)
        .into_par_iter()
        .map(|number| job(genesis, number));
    let jobs: Vec<_> = jobs.collect::<Result<_>>()?;

    let dispatchers = cluster.nodes_of(Role::Dispatcher);
    dispatchers
        .iter()
        .try_for_each(|node| cluster.start(*node))?;
    cluster.wait_ready(&dispatchers).await?;
    let client = PoolClient::connect(&cluster.folder(Peer::gateway(0))?)?;
    let host = Host::spawn(
        &args.program,
        &cluster.folder_path(Peer::prover(0)),
        Stdio::inherit(),
    )?;
    (0..args.provers).try_for_each(|number| host.start(&name(number)))?;
    while client.slots() < u64::from(args.provers * args.slots) {
        sleep(Duration::from_millis(100)).await;
    }

    let processes = [
        ("prover host", host.pid()),
        (
            "dispatcher-1",
            cluster
                .pid(dispatchers[1])
                .context("a dispatcher has exited")?,
        ),
        ("this client", std::process::id()),
    ];
    let cpu_before = processes.map(|(_, pid)| cpu_time(pid));
    let (waits, injected) =
        tokio::join!(offer(&args, &client, &jobs), inject(&args, &cluster, &host));
    injected?;
    let (total, mut waits) = (args.rate * args.seconds, waits?);
    for ((label, pid), before) in processes.into_iter().zip(cpu_before) {
        println!(
            "{label}: {:?} of CPU for each job offered",
            (cpu_time(pid)? - before?) / total
        );
    }
    waits.sort_unstable();
    for share in [0.5, 0.99, 0.999, 1.0] {
        let wait = waits.get(((waits.len().max(1) - 1) as f64 * share) as usize);
        println!(
            "p{}: {} ms",
            share * 100.0,
            wait.context("no job was proved")?.as_millis()
        );
    }
    sleep(Duration::from_millis(200)).await;
    println!(
        "{total} offered, {} proved, {} proofs made",
        waits.len(),
        host.proofs_made()
    );
    Ok(())
}

fn name(number: u32) -> String {
    format!("node-{number}")
}

fn job(genesis: &Genesis, number: u32) -> Result<(Intent, Bytes)> {
    let mut seed = [0; 32];
    seed[..4].copy_from_slice(&number.to_le_bytes());
    let owner = SigningKey::from_seed(&seed);
    let account = AccountId::derive(&genesis.network(), &owner.public());
    let state = AccountState::funded(owner.public(), 1);
    let draft = Draft::new(account, state, [0; 16], genesis.header());
    let transaction = draft.sign(genesis, &owner, vec![0; RECORD_BYTES])?;
    let sealed = transaction.witness.seal(genesis, transaction.intent.id())?;
    Ok((transaction.intent, sealed))
}

/// The wait of each job that was proved, from its scheduled time. A refused one is not retried.
async fn offer(
    args: &Args,
    client: &PoolClient,
    jobs: &[(Intent, Bytes)],
) -> Result<Vec<Duration>> {
    let (start, mut calls) = (Instant::now(), Vec::new());
    for (number, job) in (0..args.rate * args.seconds).zip(jobs.iter().cycle()) {
        let due = start + Duration::from_secs(number.into()) / args.rate;
        sleep_until(due).await;
        let (client, (intent, sealed)) = (client.clone(), job.clone());
        calls.push(tokio::spawn(async move {
            let proof = client
                .prove(&intent, sealed, Bytes::new(), 0, WITNESS_LIFE)
                .await;
            proof.map(|_| due.elapsed())
        }));
    }
    let (mut waits, mut refusals) = (Vec::new(), BTreeMap::<String, u32>::new());
    for call in calls {
        match call.await? {
            Ok(wait) => waits.push(wait),
            Err(refusal) => *refusals.entry(refusal.message).or_default() += 1,
        }
    }
    println!("refusals: {refusals:?}");
    Ok(waits)
}

async fn inject(args: &Args, cluster: &LocalCluster, host: &Host) -> Result<()> {
    let victim = Peer::dispatcher(0);
    let hundredth = |second: u32| (second % 100..args.provers).step_by(100).map(name);
    for second in 1..=args.seconds {
        sleep(Duration::from_secs(1)).await;
        match (args.fault, second) {
            (Some(Fault::Kill), 3) => cluster.kill(victim),
            (Some(Fault::Kill), 8) => cluster.start(victim)?,
            (Some(Fault::Pause), 3) => cluster.pause(victim)?,
            (Some(Fault::Pause), 8) => cluster.resume(victim)?,
            (Some(Fault::Churn), _) => {
                hundredth(second).try_for_each(|name| host.kill(&name))?;
                if second > 5 {
                    hundredth(second - 5).try_for_each(|name| host.start(&name))?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// User and system time, which Linux counts in hundredths of a second.
fn cpu_time(pid: u32) -> Result<Duration> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let (_, fields) = stat
        .rsplit_once(") ")
        .context("an unknown format of /proc/PID/stat")?;
    let ticks = fields.split(' ').skip(11).take(2).map(str::parse::<u64>);
    Ok(Duration::from_millis(10 * ticks.sum::<Result<u64, _>>()?))
}
