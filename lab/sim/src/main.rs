//! Runs a range of seeds, and names those that break a promise.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use clap::Parser;
use tally_sim::Summary;

#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Seeds run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Run the troubles of an accepted backlog in place of the storm.
    #[arg(long)]
    backlog: bool,
    /// Add holds, roles, a recovery, caps and fees to the storm.
    #[arg(long, conflicts_with_all = ["backlog", "mirrors"])]
    business: bool,
    /// Run the storm over three gateways and a short pool, with rivals for most nonces.
    #[arg(long, conflicts_with_all = ["backlog", "business", "mirrors"])]
    rivals: bool,
    /// Run the storm with the phones' real client.
    #[arg(long, conflicts_with_all = ["backlog", "business", "rivals", "mirrors"])]
    real_clients: bool,
    /// How many mirrors the gateways have in the storm.
    #[arg(long, default_value_t = 0, conflicts_with = "backlog")]
    mirrors: usize,
    /// Print every event.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seeds = Mutex::new(args.seed..args.seed.saturating_add(args.count));
    let next_seed = || seeds.lock().expect("nothing panics under it").next();
    let play = |seed, trace| match args.backlog {
        true => tally_sim::backlog_in_trouble(seed, trace),
        false if args.real_clients => tally_sim::run_with_real_clients(seed, trace),
        false if args.rivals => tally_sim::rivals_in_a_storm(seed, trace),
        false if args.business => tally_sim::business_in_a_storm(seed, trace),
        false => tally_sim::run_with_mirrors(seed, args.mirrors, trace),
    };
    let run = |seed| {
        let outcome = std::panic::catch_unwind(|| play(seed, args.trace));
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked")));
        outcome
            .inspect_err(|error| println!("seed {seed} failed: {error:#}"))
            .ok()
    };
    let threads = args
        .threads
        .or(thread::available_parallelism().ok())
        .map_or(1, NonZero::get);
    let passed: Vec<Summary> = thread::scope(|scope| {
        let work = || {
            std::iter::from_fn(next_seed)
                .filter_map(run)
                .collect::<Vec<_>>()
        };
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("panics are caught"))
            .collect()
    });

    println!("{} of {} seeds passed", passed.len(), args.count);
    let slowest = passed
        .iter()
        .map(|summary| summary.settled_after)
        .max()
        .unwrap_or_default();
    println!("the slowest settled {slowest:.1?} after healing");
    for (what, count) in Summary::total_counts(&passed) {
        println!("{count:>10} {what}");
    }
    if passed.len() as u64 == args.count {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
