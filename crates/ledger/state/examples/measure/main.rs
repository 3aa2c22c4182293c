//! Times the state machine alone, on Linux: blocks, reads beside them, checkpoints and a restart.
//!
//! `cargo run --release -p tally-ledger --example measure -- --help`

mod traffic;

use std::error::Error;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{RwLock, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use clap::Parser;
use rand::prelude::*;
use tally_ledger::{
    Checkpoint, Checkpoints, DEFAULT_LATE_CLAIM_BYTES, DEFAULT_RESIDENT_ERAS, Ledger, View, funding,
};
use tally_protocol::testing::TestNetwork;
use tally_protocol::{Amendment, Close, Directive, Entry, Hash, Nullifier, Parameters};

use traffic::{Shape, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLOSE: Close = Close {
    time_ms: 0,
    pace: None,
};
const SOUND: &str = "the disk is sound";
const READ_INTERVAL: Duration = Duration::from_micros(20);

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 3_000_000)]
    accounts: usize,
    /// How many of them pay. All do by default.
    #[arg(long)]
    active: Option<usize>,
    /// Begins a timed block this often, if it can keep up. By default each follows the last at once.
    #[arg(long, default_value_t = 0)]
    interval_ms: u64,
    /// Notes to spend before the timed blocks.
    #[arg(long, default_value_t = 0)]
    spent: u64,
    /// Transactions in each timed block. One series of blocks is timed for each value.
    #[arg(long, value_delimiter = ',', default_value = "4000,100000")]
    sizes: Vec<usize>,
    #[arg(long, default_value_t = 40)]
    blocks: usize,
    /// Shares of the timed claims that are spread evenly over all eras but the newest two. One series for each value.
    #[arg(long, value_delimiter = ',', default_value = "0")]
    old_shares: Vec<f64>,
    /// Threads that each ask for 50,000 account proofs a second beside the timed blocks.
    #[arg(long, default_value_t = 0)]
    readers: usize,
    /// A folder for checkpoints, from which a second run restarts. Without it all stays in memory.
    #[arg(long)]
    dir: Option<PathBuf>,
    #[arg(long, default_value_t = DEFAULT_RESIDENT_ERAS)]
    resident_eras: usize,
    #[arg(long, default_value_t = DEFAULT_LATE_CLAIM_BYTES)]
    late_claim_bytes: u64,
    #[arg(long, default_value_t = Parameters::DEFAULT_ERA_SIZE)]
    era_size: u64,
    /// Writes a checkpoint beside the timed blocks after every this many, as a replica does.
    #[arg(long, requires = "dir")]
    checkpoint_blocks: Option<usize>,
    /// Ends each series with this many more, and drops the checkpoint from the page cache before each.
    #[arg(long, default_value_t = 0)]
    cold_blocks: usize,
    /// Judges each timed block in this many equal steps, as its batches would commit. The last is the close.
    #[arg(long, default_value_t = 1)]
    steps: usize,
}

struct Bench {
    ledger: Ledger,
    traffic: Traffic,
    checkpoints: Option<Checkpoints>,
}

fn main() -> Result {
    let args = Args::parse();
    let checkpoints = args.dir.as_ref().map(Checkpoints::open).transpose()?;
    let checkpoints = checkpoints.map(|open| {
        open.with_resident_eras(args.resident_eras)
            .with_late_claim_bytes(args.late_claim_bytes)
    });
    let ledger = start(&args, checkpoints.as_ref().and_then(Checkpoints::latest))?;
    let mut bench = Bench {
        traffic: Traffic::new(ledger.view(), args.active.unwrap_or(args.accounts)),
        ledger,
        checkpoints,
    };
    bench.spend(args.spent)?;
    for &transactions in &args.sizes {
        for &old_share in &args.old_shares {
            let shape = Shape {
                transactions,
                notes: 1,
                old_share,
                is_narrow: false,
            };
            bench.time_blocks(&args, shape, args.blocks, false)?;
            bench.time_blocks(&args, shape, args.cold_blocks, true)?;
            bench.checkpoint()?;
        }
    }
    println!("ended at {:?}", bench.ledger.view());
    time_nullifier_proofs(bench.ledger.view())
}

fn start(args: &Args, checkpoint: Option<&Checkpoint>) -> Result<Ledger> {
    let accounts = args.accounts;
    let mut funded = traffic::funded(accounts);
    let funding = funding(&mut funded, 1000)?;
    let network = TestNetwork::new(3, |it| it.era_size = args.era_size, |_| funding);
    let genesis = network.genesis.clone();
    if checkpoint.is_some() {
        funded = Vec::new();
    }
    let started = Instant::now();
    let mut ledger = match checkpoint {
        Some(checkpoint) => Ledger::from_checkpoint(genesis, checkpoint)?,
        None => Ledger::from_genesis(genesis, funded)?,
    };
    let (height, took) = (ledger.view().height(), started.elapsed());
    println!(
        "started at block {height} with {accounts} accounts in {took:.2?}, {}",
        memory()
    );
    if checkpoint.is_none() {
        let opening = Directive::Amend(Amendment::opening(Vec::new()).into());
        let opening = opening.sign(&network.genesis.network(), &network.authority);
        ledger.apply(&[Entry::Directive(opening)], &CLOSE)?;
    }
    // The peak starts afresh once the allocator has given back the list of funded accounts.
    thread::sleep(Duration::from_secs(2));
    drop(std::hint::black_box(vec![1u8; 64 << 20]));
    fs::write("/proc/self/clear_refs", "5")?;
    Ok(ledger)
}

impl Bench {
    fn spend(&mut self, notes: u64) -> Result {
        let era_size = self.ledger.view().genesis().parameters().era_size;
        let shape = Shape {
            transactions: (era_size as usize / 1024).clamp(1, 1024),
            notes: 1024,
            old_share: 0.0,
            is_narrow: era_size >= 16 << 20,
        };
        while self.ledger.view().header().next_position() < notes {
            let entries = self.traffic.block(self.ledger.view(), shape);
            let made = self.ledger.apply(&entries, &CLOSE)?.header.next_position();
            if made % (4 * Parameters::DEFAULT_ERA_SIZE) == 0 {
                self.checkpoint()?;
            }
        }
        self.checkpoint()
    }

    fn time_blocks(&mut self, args: &Args, shape: Shape, blocks: usize, is_cold: bool) -> Result {
        if blocks == 0 {
            return Ok(());
        }
        let (published, done) = (
            RwLock::new(self.ledger.view().clone()),
            AtomicBool::new(false),
        );
        let read = || {
            let (mut waits, mut rng, mut due) = (Vec::new(), rand::rng(), Instant::now());
            while !done.load(Ordering::Relaxed) {
                // Waits count from the schedule, or a blocked reader would hide its own stall.
                due += READ_INTERVAL;
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let account = traffic::account(rng.random_range(0..args.accounts));
                let view = published.read().expect("no panic").clone();
                std::hint::black_box(view.account_proof(&account));
                waits.push(due.elapsed());
            }
            waits
        };
        let (cpu_before, began, mut rate) = (cpu_of("ledger-"), Instant::now(), 0.0);
        let (saving_before, disk_before) = (cpu_of("checkpoint"), disk_bytes());
        let (mut times, mut decodings, mut reads) = (Vec::new(), Vec::new(), Vec::new());
        let mut closes = Vec::new();
        thread::scope(|scope| {
            let readers: Vec<_> = (0..args.readers).map(|_| scope.spawn(read)).collect();
            let (orders, ordered) = mpsc::sync_channel(0);
            let (finished, written) = mpsc::channel();
            let saved = self.checkpoints.as_ref().and_then(Checkpoints::latest);
            let saved = saved.map(Checkpoint::files).unwrap_or_default();
            if let Some(checkpoints) = &mut self.checkpoints {
                let newest = || (published.read().expect("no panic").clone(), ());
                let save = move || {
                    for () in ordered {
                        let started = Instant::now();
                        let (draft, ()) = checkpoints.draft(newest).expect(SOUND);
                        _ = finished.send(checkpoints.commit(draft, Vec::new()).expect(SOUND));
                        checkpoints.prune().expect(SOUND);
                        println!("  checkpoint in {:.1?}, {}", started.elapsed(), memory());
                    }
                    let cpu = cpu_of("saver") + cpu_of("checkpoint") - saving_before;
                    let cpu = cpu / blocks as u32;
                    println!("  checkpoints: CPU {cpu:.1?} a block");
                };
                let saver = thread::Builder::new().name("saver".into());
                saver.spawn_scoped(scope, save).expect("a thread to spare");
            }
            let mut is_due = false;
            for block in 1..=blocks {
                let due = began + Duration::from_millis(args.interval_ms) * (block as u32 - 1);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let entries = self.traffic.block(self.ledger.view(), shape);
                decodings.push(time_decoding(self.ledger.view(), &entries));
                if is_cold {
                    drop_from_cache(&saved).expect(SOUND);
                }
                let opened = Instant::now();
                for step in 1..args.steps {
                    let committed = &entries[..entries.len() * step / args.steps];
                    self.ledger.prepare(committed).expect(SOUND);
                }
                let started = Instant::now();
                let applied = self.ledger.apply(&entries, &CLOSE).expect(SOUND);
                for checkpoint in written.try_iter() {
                    self.ledger.adopt(&checkpoint).expect(SOUND);
                }
                *published.write().expect("no panic") = self.ledger.view().clone();
                times.push(opened.elapsed());
                closes.push(started.elapsed());
                assert_eq!(
                    applied.header.transaction_count as usize,
                    shape.transactions
                );
                is_due |= args.checkpoint_blocks.is_some_and(|it| block % it == 0);
                is_due = is_due && orders.try_send(()).is_err();
            }
            rate = (blocks * shape.transactions) as f64 / began.elapsed().as_secs_f64();
            done.store(true, Ordering::Relaxed);
            reads.extend(
                readers
                    .into_iter()
                    .flat_map(|reader| reader.join().expect("no panic")),
            );
        });
        let cpu = (cpu_of("ledger-") - cpu_before) / blocks as u32;
        let slowest = times.windows(8).map(|it| it.iter().sum::<Duration>()).max();
        let Shape {
            transactions,
            old_share,
            ..
        } = shape;
        let cold = if is_cold { "cold " } else { "" };
        println!(
            "{cold}blocks of {transactions}, old share {old_share}: {}; CPU {cpu:.1?} a block, {}",
            spread(times),
            memory()
        );
        println!(
            "  {rate:.0} transactions a second; the slowest 8 in a row: {:.1?}",
            slowest.unwrap_or_default()
        );
        println!("  from the close: {}", spread(closes));
        let [read, written] = [0, 1].map(|at| (disk_bytes()[at] - disk_before[at]) >> 20);
        println!("  the disk read {read} MB and wrote {written}");
        println!("  decoding one on one thread: {}", spread(decodings));
        if !reads.is_empty() {
            println!(
                "  {} account proofs beside them: {}",
                reads.len(),
                spread(reads)
            );
        }
        Ok(())
    }

    fn checkpoint(&mut self) -> Result {
        let Some(checkpoints) = &mut self.checkpoints else {
            return Ok(());
        };
        let before = checkpoints
            .latest()
            .map(|latest| latest.files())
            .unwrap_or_default();
        let started = Instant::now();
        let checkpoint = checkpoints.write(self.ledger.view(), Vec::new())?;
        let written = started.elapsed();
        self.ledger.adopt(&checkpoint)?;
        let adopted = started.elapsed() - written;
        checkpoints.prune()?;
        let (mut new_bytes, mut all_bytes) = (0, 0);
        for file in checkpoint.files() {
            let bytes = fs::metadata(&file)?.len();
            all_bytes += bytes;
            new_bytes += if before.contains(&file) { 0 } else { bytes };
        }
        println!(
            "  checkpoint at {} notes: wrote {} of {} MB in {written:.2?}, adopted in {adopted:.1?}, {}",
            checkpoint.header().next_position(),
            new_bytes >> 20,
            all_bytes >> 20,
            memory()
        );
        Ok(())
    }
}

fn drop_from_cache(files: &[PathBuf]) -> Result {
    for path in files {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// A replica does this as the batches come, before their block closes.
fn time_decoding(view: &View, entries: &[Entry]) -> Duration {
    let (network, started) = (view.genesis().network(), Instant::now());
    for entry in entries {
        _ = std::hint::black_box(Entry::decode(&network, entry.to_bytes()));
    }
    started.elapsed()
}

fn time_nullifier_proofs(view: &View) -> Result {
    let mut times = Vec::new();
    for _ in 0..10_000 {
        let nullifier = Nullifier {
            era: 0,
            digest: Hash(rand::random()),
        };
        let started = Instant::now();
        std::hint::black_box(view.nullifier_proof(&nullifier)?);
        times.push(started.elapsed());
    }
    println!("proofs in era 0: {}", spread(times));
    Ok(())
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    format!(
        "median {:.1?}, p99 {:.1?}, worst {:.1?}",
        at(50),
        at(99),
        at(100)
    )
}

/// What this process has read from the disk itself, and what it has written.
fn disk_bytes() -> [u64; 2] {
    let io = fs::read_to_string("/proc/self/io").unwrap_or_default();
    let bytes = |field| {
        io.lines()
            .find_map(|it| it.strip_prefix(field)?.parse().ok())
    };
    ["read_bytes: ", "write_bytes: "].map(|field| bytes(field).unwrap_or(0))
}

/// The time that the threads whose names start so have run.
fn cpu_of(threads: &str) -> Duration {
    let thread_cpu = |task: fs::DirEntry| {
        let read = |name| fs::read_to_string(task.path().join(name)).ok();
        read("comm").filter(|name| name.starts_with(threads))?;
        Some(Duration::from_nanos(
            read("schedstat")?.split(' ').next()?.parse().ok()?,
        ))
    };
    fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(thread_cpu)
        .sum()
}

fn memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let megabytes = |field: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
    };
    let (now, peak) = (
        megabytes("VmRSS:").unwrap_or(0),
        megabytes("VmHWM:").unwrap_or(0),
    );
    let files = fs::read_dir("/proc/self/fd").map_or(0, Iterator::count);
    format!("memory {now} MB (peak {peak}), {files} open files")
}
