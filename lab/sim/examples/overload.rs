//! Plays scenes of overload, prints how their load fared, and fails if that is not good enough.
//!
//! `cargo run --release -p tally-sim --example overload -- table`

use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use tally_sim::{Limp, Report, Scene, table_of_scenes};

#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    scene: Name,
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    /// How many real taps each simulated one stands for. A smaller one is truer, and slower.
    #[arg(long, global = true)]
    scale: Option<usize>,
    /// Play it with no trouble, and this multiple of the limit as its peak.
    #[arg(long, global = true)]
    control: Option<f64>,
    /// Take this for the limit, in place of measuring it.
    #[arg(long, global = true)]
    limit: Option<f64>,
    /// Print a row for each 10 s of each scene of the table.
    #[arg(long, global = true)]
    spans: bool,
    /// Print a row for each second.
    #[arg(long, global = true)]
    seconds: bool,
}

#[derive(Subcommand)]
enum Name {
    /// The pool is offered five times what it can prove.
    Rush,
    /// The mirrors of 54 gateways pause for 3 s.
    Flight,
    /// 100,000 taps a second and their claims, while the ledger has these troubles in turn.
    Country {
        limps: Vec<Limp>,
        /// Offer this multiple of those taps.
        #[arg(long, default_value_t = 1.0)]
        peak: f64,
    },
    /// Measures each stage's limit, overloads it in every way, and prints a line for each.
    Table {
        /// Only the scenes whose names have all of these words. A comma parts alternatives, as in
        /// `gateway-cores cold-0.8 deadline-8 x2,x4`.
        words: Vec<String>,
    },
}

const SCALE_OF_TABLE: usize = 25;

impl Args {
    fn play(&self, scene: &Scene) -> Result<Report> {
        match self.control {
            Some(peak) => scene.clone().control(peak).play(),
            None => scene.play(),
        }
    }

    fn show(&self, report: &Report) -> String {
        match self.seconds {
            true => format!("{report:#}"),
            false => format!("{report}"),
        }
    }

    fn play_table(&self, words: &[String]) -> Result<()> {
        let has = |name: &str, any: &String| {
            any.split(',')
                .any(|it| name.split(' ').any(|own| own == it))
        };
        let mut groups = table_of_scenes();
        for group in &mut groups {
            group.retain(|(name, _)| words.iter().all(|any| has(name, any)));
            for (_, scene) in group {
                (scene.seed, scene.scale) = (self.seed, self.scale.unwrap_or(SCALE_OF_TABLE));
            }
        }
        groups.retain(|it| !it.is_empty());
        ensure!(!groups.is_empty(), "no scene has those words");
        let groups = on_all_cores(groups, |mut group| {
            let limit = match self.limit {
                Some(limit) => limit,
                None => group[0].1.clone().with_measured_limit()?.limit,
            };
            group.iter_mut().for_each(|it| it.1.limit = limit);
            Ok(group)
        })?;
        println!("{:<46}{}", "", Report::COLUMNS);
        let are_met = on_all_cores(groups.concat(), |(name, scene)| {
            let report = self.play(&scene).context(name.clone())?;
            let verdict = report.check().map_err(|it| format!("MISSED: {it}"));
            let (line, is_met) = (report.in_a_line(), verdict.is_ok());
            let mut text = format!(
                "{name:<46}{line}  {}",
                verdict.err().unwrap_or("met".into())
            );
            if self.spans || self.seconds {
                text = format!("{text}\n{}\n", self.show(&report));
            }
            println!("{text}");
            Ok(is_met)
        })?;
        let missed = are_met.iter().filter(|it| !**it).count();
        ensure!(missed == 0, "{missed} of {} missed", are_met.len());
        Ok(())
    }
}

/// The results are in no order.
fn on_all_cores<T: Send, U: Send>(
    items: Vec<T>,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let (items, results) = (Mutex::new(items.into_iter()), Mutex::new(Vec::new()));
    let next = || items.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                for result in std::iter::from_fn(next).map(&work) {
                    results.lock().unwrap().push(result);
                }
            });
        }
    });
    results.into_inner().unwrap().into_iter().collect()
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scene = match &args.scene {
        Name::Table { words } => return args.play_table(words),
        Name::Rush => Scene::rush(),
        Name::Flight => Scene::flight(),
        Name::Country { limps, peak } => Scene {
            peak: *peak,
            ..Scene::country(limps.clone().leak())
        },
    };
    (scene.seed, scene.scale) = (args.seed, args.scale.unwrap_or(scene.scale));
    scene.limit = args.limit.unwrap_or(scene.limit);
    let report = args.play(&scene)?;
    println!("{}", args.show(&report));
    report.check()
}
