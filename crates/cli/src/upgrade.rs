//! `tally upgrade`: moves a running network to this program's version of the protocol.

use std::path::PathBuf;

use anyhow::Result;
use tally_cluster::Operator;
use tally_protocol::VERSION;

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, or the operator's.
    #[arg(long)]
    dir: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    let height = Operator::open(&args.dir)?.upgrade().await?;
    println!("The network follows version {VERSION} as of block {height}.");
    Ok(())
}
