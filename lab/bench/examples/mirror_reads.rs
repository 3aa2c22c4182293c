//! How many account reads a number of mirrors answer, each held to a few cores, with no gateway between.
//!
//! ```sh
//! cargo build --release --workspace --bin tally --example mirror_reads
//! taskset -c 8-31 target/release/examples/mirror_reads target/release/tally --mirrors 4
//! ```

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use tally_client::{CheckedReader, Client};
use tally_cluster::{Funded, LocalCluster, NetworkSpec, Shape};
use tally_node::Role;
use tally_protocol::{AccountId, Namespace, PublicKey};

const TICKS_PER_SECOND: f64 = 100.0;
const TASKS_PER_LINK: usize = 8;
const READS_PER_TASK: usize = 32;

#[derive(Parser)]
struct Args {
    /// The `tally` program.
    program: PathBuf,
    #[arg(long, default_value_t = 1)]
    mirrors: u32,
    /// For each mirror, counted up from core 0.
    #[arg(long, default_value_t = 2)]
    cores: u32,
    /// To each mirror, as from that many gateways.
    #[arg(long, default_value_t = 6)]
    links: usize,
    #[arg(long, default_value_t = 3_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

fn owner(index: u64) -> PublicKey {
    PublicKey(Namespace::AccountId.hash(&index).0)
}

fn cpu_seconds(pid: &u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / TICKS_PER_SECOND)
}

/// Checks every answer's proof. A fifth of the reads are of a thousand accounts.
async fn read_until(end: Instant, reader: &CheckedReader, accounts: u64) -> Result<u64> {
    let (network, mut count) = (reader.headers().genesis().network(), 0);
    while Instant::now() < end {
        let among = if rand::random_bool(0.2) {
            accounts.min(1000)
        } else {
            accounts
        };
        let account = AccountId::derive(&network, &owner(rand::random_range(0..among)));
        ensure!(
            reader.account(account).await?.1.is_some(),
            "an account is missing"
        );
        count += 1;
    }
    Ok(count)
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let shape = Shape {
        mirrors: args.mirrors,
        ..Shape::default()
    };
    let spec = NetworkSpec {
        work_rounds: Some(1000),
        funded: Some(Funded::new(args.accounts, 1000, owner)),
        ..NetworkSpec::default()
    };
    let cluster = LocalCluster::create(&args.program, dir.path(), shape, spec)?;
    cluster.start_all().await?;
    cluster
        .nodes_of(Role::Gateway)
        .into_iter()
        .for_each(|it| cluster.kill(it));

    let (mut pids, mut readers) = (Vec::new(), Vec::new());
    for place in cluster.operator().layout().of(Role::Mirror) {
        let pid = cluster.pid(place.node).context("a mirror has stopped")?;
        let first = place.node.index * args.cores;
        let cores = format!("{first}-{}", first + args.cores - 1);
        let pinned = Command::new("taskset")
            .args(["-apc", &cores, &pid.to_string()])
            .output()?;
        ensure!(pinned.status.success(), "cannot use cores {cores}");
        pids.push(pid);
        let address = place.address().context("a mirror has a port")?;
        for _ in 0..args.links {
            let link = cluster
                .operator()
                .folder()
                .tls
                .session(place.node, &address)?;
            readers.push(Arc::new(CheckedReader::new(
                Client::over(vec![link])?,
                cluster.keyring().clone(),
            )));
        }
    }

    let cpu = || pids.iter().map(cpu_seconds).sum::<Result<f64>>();
    let (start, cpu_before) = (Instant::now(), cpu()?);
    let (end, accounts) = (start + Duration::from_secs(args.seconds), args.accounts);
    let tasks = readers
        .iter()
        .cycle()
        .take(readers.len() * TASKS_PER_LINK)
        .cloned()
        .map(|reader| {
            tokio::spawn(async move {
                try_join_all((0..READS_PER_TASK).map(|_| read_until(end, &reader, accounts))).await
            })
        });
    let mut reads = 0;
    for counts in try_join_all(tasks).await? {
        reads += counts?.iter().sum::<u64>();
    }
    let (seconds, used) = (start.elapsed().as_secs_f64(), cpu()? - cpu_before);
    println!(
        "{} mirrors: {:.0} reads/s on {:.2} cores, {:.2} µs of CPU a read",
        args.mirrors,
        reads as f64 / seconds,
        used / seconds,
        used * 1e6 / reads as f64
    );
    cluster.kill_all();
    Ok(())
}
