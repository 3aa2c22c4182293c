//! `tally lanes`: gives a running network more logs, so that no one leader's links carry every batch.

use std::path::PathBuf;

use anyhow::Result;
use tally_cluster::Operator;
use tally_replica::lanes::LAST_LANE;

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, or the operator's.
    #[arg(long)]
    dir: PathBuf,
    /// How many there are to be. None is ever taken away [default: one for each replica]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=i64::from(LAST_LANE)))]
    count: Option<u8>,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = Operator::open(&args.dir)?;
    let replicas = operator.layout().of(tally_node::Role::Replica).count();
    let lanes = operator
        .add_lanes(args.count.unwrap_or(replicas as u8))
        .await?;
    println!("The network has {lanes} lanes.");
    Ok(())
}
