//! Measures the log alone: three replicas in one process, on mutual TLS and real syncs.
//!
//! `cargo run --release -p tally-consensus --example log_throughput -- --folder DIR`

#[path = "../tests/common/mod.rs"]
mod common;

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use common::Cluster;
use parking_lot::Mutex;
use tally_consensus::{Checkpoint, Committed, Machine, Position};
use tokio::sync::mpsc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Parser)]
struct Args {
    /// Where to make a scratch folder, on the disk to be measured.
    #[arg(long)]
    folder: PathBuf,
    /// Payload offered, in MB/s. What the log refuses is skipped.
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(8..))]
    entry_bytes: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Write each payload a second time, as an archive with its own block files would.
    #[arg(long)]
    twice: bool,
}

/// Notes how long each entry took from being due to being durable for good. A payload begins
/// with the time that it was due.
#[derive(Clone, Default)]
struct Waits(Arc<Mutex<Vec<Duration>>>);

impl Waits {
    fn note(&self, payload: &[u8]) {
        let due = u64::from_le_bytes(payload[..8].try_into().expect("eight bytes"));
        self.0
            .lock()
            .push(EPOCH.elapsed() - Duration::from_nanos(due));
    }
}

struct Stopwatch {
    waits: Waits,
    second_copy: Option<mpsc::Sender<Bytes>>,
}

impl Stopwatch {
    fn new(waits: Waits, second_folder: Option<PathBuf>) -> Self {
        let second_copy = second_folder.map(|folder| {
            let (queue, mut queued) = mpsc::channel::<Bytes>(128);
            let (waits, mut writer) = (waits.clone(), common::bodies(&folder).writer());
            std::thread::spawn(move || {
                let mut group = Vec::new();
                while queued.blocking_recv_many(&mut group, 128) > 0 && writer.write(&group).is_ok()
                {
                    group.drain(..).for_each(|payload| waits.note(&payload));
                }
            });
            queue
        });
        Self { waits, second_copy }
    }
}

impl Machine for Stopwatch {
    async fn apply(&mut self, entry: Committed) -> anyhow::Result<()> {
        match &self.second_copy {
            Some(queue) => queue.send(entry.payload).await?,
            None => self.waits.note(&entry.payload),
        }
        Ok(())
    }

    async fn settle(&mut self) -> anyhow::Result<()> {
        Ok(())
    }

    async fn install(&mut self, _: Position, _: &Path) -> anyhow::Result<Checkpoint> {
        anyhow::bail!("this machine makes no checkpoints")
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut cluster = Cluster::new(3, tempfile::tempdir_in(&args.folder)?);
    let waits = Waits::default();
    for index in cluster.indexes() {
        let second_folder = args.twice.then(|| cluster.folder(index).join("blocks"));
        cluster
            .start(index, None, Stopwatch::new(waits.clone(), second_folder))
            .await?;
    }
    let (mut leader, first_term) = cluster.leader().await;
    let mut term = first_term;

    let mut payload: Vec<u8> = rand::random_iter()
        .take(args.entry_bytes as usize)
        .collect();
    let gap = Duration::try_from_secs_f64(payload.len() as f64 / (args.rate * 1e6))?;
    let (mut due, mut refused) = (EPOCH.elapsed(), 0);
    let end = due + Duration::from_secs(args.seconds);
    while due < end {
        tokio::time::sleep_until((*EPOCH + due).into()).await;
        payload[..8].copy_from_slice(&(due.as_nanos() as u64).to_le_bytes());
        if cluster
            .replica(leader)
            .propose(term, vec![Bytes::copy_from_slice(&payload)])
            .is_err()
        {
            refused += 1;
            (leader, term) = cluster.leader().await;
        }
        due += gap;
    }

    let mut waits = waits.0.lock().clone();
    waits.sort();
    anyhow::ensure!(!waits.is_empty(), "nothing was committed");
    let megabytes = (waits.len() * payload.len()) as f64 / 3e6;
    let percentile = |share: f64| waits[(waits.len() as f64 * share) as usize];
    println!(
        "{:.1} MB/s on each replica, p50 {:.1?}, p99 {:.1?}, {refused} refused, {} elections",
        megabytes / args.seconds as f64,
        percentile(0.5),
        percentile(0.99),
        term - first_term,
    );
    for index in cluster.indexes() {
        cluster.stop(index).await;
    }
    Ok(())
}
