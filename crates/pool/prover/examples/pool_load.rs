//! Loads the pool alone, on real processes with timer slots, and prints its wait and CPU per job.
//!
//! `cargo build --release && cargo run --release --example pool_load -- target/release/tally`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use rayon::prelude::*;
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_dispatch::PoolLink;
use tally_kernel::{AccountState, Draft};
use tally_node::{Peer, ProveMode, ProverConfig, Role};
use tally_pool_link::{Command, Event, Job, Start};
use tally_protocol::{AccountId, Genesis, Intent, SigningKey};
use tally_prover::Host;
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(20);
/// A job is sent again only after the dispatchers have forgotten its proof.
const REUSE_AFTER_S: u32 = 4;
/// Their links fit within the files that one process may open.
const PROVERS_PER_HOST: u32 = 4000;
const STEP: Duration = Duration::from_millis(100);
/// Their handshakes fit on one machine's cores.
const STARTS_PER_STEP: u32 = 600;
/// Brings the intent near the size of a payment's.
const RECORD_BYTES: usize = tally_protocol::max_record_bytes(0, 0);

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
    #[arg(long, default_value_t = 2)]
    dispatchers: u32,
    /// Links to the pool, each as a gateway has one.
    #[arg(long, default_value_t = 1)]
    gateways: u32,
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
    /// Freeze a dispatcher for 90 ms of every 100, from second 3 to second 13.
    Slow,
}

#[tokio::main(worker_threads = 6)]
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
        Shape {
            dispatchers: args.dispatchers,
            ..Shape::default()
        },
        spec,
    )?;
    let genesis = cluster.genesis();
    let jobs = (0..args.rate * REUSE_AFTER_S)
        .into_par_iter()
        .map(|number| job(genesis, number));
    let jobs: Vec<_> = jobs.collect::<Result<_>>()?;

    let dispatchers = cluster.nodes_of(Role::Dispatcher);
    cluster
        .nodes_of(Role::Replica)
        .iter()
        .chain(&dispatchers)
        .try_for_each(|node| cluster.start(*node))?;
    cluster.wait_ready(&dispatchers).await?;
    let heard = Arc::<Mutex<Heard>>::default();
    let link = |_| {
        let (heard, folder) = (heard.clone(), cluster.folder(Peer::gateway(0))?);
        PoolLink::spawn(&folder, move |events| heard.lock().add(events))
    };
    let links: Vec<_> = (0..args.gateways).map(link).collect::<Result<_>>()?;
    let folder = cluster.folder_path(Peer::prover(0));
    let host = |_| Host::spawn(&args.program, &folder, Stdio::inherit());
    let hosts: Vec<_> = (0..args.provers.div_ceil(PROVERS_PER_HOST))
        .map(host)
        .collect::<Result<_>>()?;
    for number in 0..args.provers {
        host_of(&hosts, number).start(&name(number))?;
        if number % STARTS_PER_STEP == 0 {
            sleep(STEP).await;
        }
    }
    while heard.lock().slots < u64::from(args.provers * args.slots) {
        sleep(STEP).await;
    }
    // Their second links open, and the dispatchers share them out.
    sleep(20 * STEP).await;

    let pids = || dispatchers.iter().filter_map(|it| cluster.pid(*it));
    // The first may be killed.
    let skipped = usize::from(matches!(args.fault, Some(Fault::Kill)));
    let processes = [
        ("provers", Vec::from_iter(hosts.iter().map(Host::pid))),
        ("this client", vec![std::process::id()]),
        ("dispatchers", pids().skip(skipped).collect()),
    ];
    let before = processes.each_ref().map(|(_, pids)| usage(pids));
    let ((), injected) = tokio::join!(
        offer(&args, &links, &heard, &jobs),
        inject(&args, &cluster, &hosts)
    );
    injected?;
    let total = args.rate * args.seconds;
    for ((label, pids), before) in processes.into_iter().zip(before) {
        let (after, before) = (usage(&pids)?, before?);
        let (cpu, wakings) = (
            after.0.saturating_sub(before.0) / total,
            after.1.saturating_sub(before.1) as f64 / f64::from(total),
        );
        println!("{label}: {cpu:?} of CPU and {wakings:.2} wake-ups for each job offered");
    }
    sleep(Duration::from_millis(200)).await;
    let heard = heard.lock();
    let seconds = heard.jobs.chunks(args.rate as usize);
    let proved = seconds.clone().map(|jobs| proved(jobs).len());
    println!("proved of each second's: {:?}", Vec::from_iter(proved));
    let waits = seconds.map(|jobs| quantile(jobs, 0.99).as_millis());
    println!("their p99, in ms: {:?}", Vec::from_iter(waits));
    for share in [0.5, 0.99, 0.999, 1.0] {
        println!("p{}: {:.1?}", share * 100.0, quantile(&heard.jobs, share));
    }
    println!(
        "{total} offered, {} proofs made, refusals: {:?}",
        hosts.iter().map(Host::proofs_made).sum::<u64>(),
        heard.refusals
    );
    Ok(())
}

#[derive(Default)]
struct Heard {
    slots: u64,
    /// By id: when each job was sent, and how long it took. `PATIENCE` if it was never proved.
    jobs: Vec<(Instant, Duration)>,
    ended: usize,
    refusals: BTreeMap<String, u32>,
}

impl Heard {
    fn add(&mut self, events: Vec<Event>) {
        for event in events {
            match event {
                Event::Outlook(outlook) => self.slots = outlook.slots,
                Event::Proved { job, .. } => {
                    let (sent, wait) = &mut self.jobs[job as usize];
                    (*wait, self.ended) = (sent.elapsed(), self.ended + 1);
                }
                Event::Refused { refusal, .. } => {
                    *self.refusals.entry(refusal.message).or_default() += 1;
                    self.ended += 1;
                }
                Event::Queued { .. } | Event::Checked { .. } => {}
            }
        }
    }
}

fn proved(jobs: &[(Instant, Duration)]) -> Vec<Duration> {
    let waits = jobs.iter().map(|(_, wait)| *wait);
    waits.filter(|wait| *wait != PATIENCE).collect()
}

/// Of those that were proved.
fn quantile(jobs: &[(Instant, Duration)], share: f64) -> Duration {
    let mut waits = proved(jobs);
    waits.sort_unstable();
    let index = (waits.len().saturating_sub(1) as f64 * share) as usize;
    waits.get(index).copied().unwrap_or(PATIENCE)
}

fn host_of(hosts: &[Host], number: u32) -> &Host {
    &hosts[(number / PROVERS_PER_HOST) as usize]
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
    let draft = Draft::new(account, state, [0; 16], u64::MAX >> 20);
    let transaction = draft.sign(genesis, &owner, vec![0; RECORD_BYTES])?;
    let sealed = transaction
        .witness
        .seal(&genesis.first_charter(), transaction.intent.id())?;
    Ok((transaction.intent, sealed))
}

/// Sends each job at its time, and waits until all have ended.
async fn offer(args: &Args, links: &[PoolLink], heard: &Mutex<Heard>, jobs: &[(Intent, Bytes)]) {
    let (start, total) = (Instant::now(), (args.rate * args.seconds) as usize);
    let mut sent = 0;
    while sent < total {
        sleep(Duration::from_millis(1)).await;
        let due = total.min((start.elapsed().as_secs_f64() * f64::from(args.rate)) as usize);
        heard.lock().jobs.resize(due, (Instant::now(), PATIENCE));
        let command = |number: usize| {
            let (intent, sealed) = jobs[number % jobs.len()].clone();
            Command::Prove(Job {
                id: number as u64,
                intent,
                sealed_witness: sealed,
                anchor_height: None,
                start: Start::Now,
                time_left: PATIENCE,
                waited: Duration::ZERO,
                own_proof: None,
                is_void: None,
                ticket: Bytes::new(),
            })
        };
        for (index, link) in links.iter().enumerate() {
            link.send((sent + index..due).step_by(links.len()).map(command));
        }
        sent = due;
    }
    while heard.lock().ended < total {
        sleep(STEP).await;
    }
}

async fn inject(args: &Args, cluster: &LocalCluster, hosts: &[Host]) -> Result<()> {
    let victim = Peer::dispatcher(0);
    let hundredth = |second: u32| (second % 100..args.provers).step_by(100);
    for second in 1..=args.seconds {
        if matches!((args.fault, second), (Some(Fault::Slow), 4..=13)) {
            for _ in 0..10 {
                cluster.pause(victim)?;
                sleep(Duration::from_millis(90)).await;
                cluster.resume(victim)?;
                sleep(Duration::from_millis(9)).await;
            }
            continue;
        }
        sleep(Duration::from_secs(1)).await;
        match (args.fault, second) {
            (Some(Fault::Kill), 3) => cluster.kill(victim),
            (Some(Fault::Kill), 8) => cluster.start(victim)?,
            (Some(Fault::Pause), 3) => cluster.pause(victim)?,
            (Some(Fault::Pause), 8) => cluster.resume(victim)?,
            (Some(Fault::Churn), _) => {
                hundredth(second).try_for_each(|it| host_of(hosts, it).kill(&name(it)))?;
                if second > 5 {
                    hundredth(second - 5).try_for_each(|it| host_of(hosts, it).start(&name(it)))?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// The CPU time of these processes' threads, and how often they have gone to sleep.
fn usage(pids: &[u32]) -> Result<(Duration, u64)> {
    let (mut cpu, mut sleeps) = (Duration::ZERO, 0);
    let folders = pids
        .iter()
        .map(|it| std::fs::read_dir(format!("/proc/{it}/task")));
    for thread in folders
        .collect::<Result<Vec<_>, _>>()?
        .into_iter()
        .flatten()
    {
        let thread = thread?.path();
        let files = ["schedstat", "status"].map(|it| std::fs::read_to_string(thread.join(it)));
        // A thread of a blocking pool may have just ended.
        let [Ok(times), Ok(status)] = files else {
            continue;
        };
        cpu += Duration::from_nanos(times.split(' ').next().unwrap_or_default().parse()?);
        let count = status
            .lines()
            .find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        sleeps += count
            .context("an unknown format of /proc")?
            .trim()
            .parse::<u64>()?;
    }
    Ok((cpu, sleeps))
}
