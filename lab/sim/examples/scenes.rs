//! Runs many seeds of each fixed scene, and prints what each came to. Two runs must print the same.
//!
//! `cargo run --release -p tally-sim --example scenes -- SCENE COUNT`

use anyhow::{Context, Result, bail};

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let (scene, count) = (args.next().zip(args.next())).context("name a scene and a count")?;
    for seed in 0..count.parse()? {
        let outcome = match scene.as_str() {
            "region" => format!("{:?}", tally_sim::lose_a_region(seed)),
            "accepted" => format!("{:?}", tally_sim::leave_at_accepted(seed)),
            "backlog" => format!("{:?}", tally_sim::backlog_in_trouble(seed, false)),
            "slow-gateway" => format!("{:?}", tally_sim::slow_gateway(seed, false)),
            _ => bail!("the scenes are region, accepted, backlog and slow-gateway"),
        };
        println!("seed {seed}: {outcome}");
    }
    Ok(())
}
