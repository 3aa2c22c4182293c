//! Plays one scene of overload, prints how its load fared, and fails if that is not good enough.
//!
//! `cargo run --release -p tally-sim --example overload -- rush`

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand, ValueEnum};
use tally_sim::{Narrow, Scene};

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
    /// Every stage is offered 2, 4 and 10 times its limit. It prints a line for each.
    Table {
        #[arg(long, default_value_t = 8)]
        deadline_s: u64,
    },
    /// One stage is offered a multiple of its limit.
    Narrow {
        stage: Narrow,
        multiple: f64,
        #[arg(long, default_value_t = 0.1)]
        cold_share: f64,
        #[arg(long, default_value_t = 8)]
        deadline_s: u64,
    },
}

fn play_table(seed: u64, scale: usize, deadline: Duration) -> Result<()> {
    let mut missed = 0;
    for &stage in Narrow::value_variants() {
        for &cold_share in if stage.is_gateway() {
            &[0.1, 0.8][..]
        } else {
            &[0.1]
        } {
            let row = |peak| Scene {
                seed,
                scale,
                ..Scene::past_the_limit(stage, peak, cold_share, deadline)
            };
            let limit = row(1.0).with_measured_limit()?.limit;
            for peak in [2.0, 4.0, 10.0] {
                let report = Scene { limit, ..row(peak) }.play()?;
                let verdict = report.check().map_or("MISSED", |()| "met");
                missed += usize::from(verdict != "met");
                println!(
                    "{stage:?}, cold {cold_share}, {peak} times: {verdict}: {}",
                    report.in_a_line()
                );
            }
        }
    }
    ensure!(missed == 0, "{missed} rows missed");
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scene = match args.scene {
        Name::Table { deadline_s } => {
            return play_table(
                args.seed,
                args.scale.unwrap_or(25),
                Duration::from_secs(deadline_s),
            );
        }
        Name::Rush => Scene::rush(),
        Name::Flight => Scene::flight(),
        Name::Narrow {
            stage,
            multiple,
            cold_share,
            deadline_s,
        } => Scene::past_the_limit(stage, multiple, cold_share, Duration::from_secs(deadline_s)),
    };
    (scene.seed, scene.scale) = (args.seed, args.scale.unwrap_or(scene.scale));
    if matches!(args.scene, Name::Narrow { .. }) {
        scene = scene.with_measured_limit()?;
    }
    if let Some(peak) = args.control {
        scene = scene.control(peak);
    }
    let report = scene.play()?;
    match args.seconds {
        true => println!("{report:#}"),
        false => println!("{report}"),
    }
    report.check()
}
