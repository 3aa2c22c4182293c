//! Plays one scene of overload, prints how its load fared, and fails if that is not good enough.
//!
//! `cargo run --release -p tally-sim --example overload -- rush`

use std::time::Duration;

use anyhow::Result;
use clap::{Parser, Subcommand};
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

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scene = match args.scene {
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
