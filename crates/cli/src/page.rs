//! `tally page`: the live page, for a network that `tally up` does not run.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::Result;
use tally_cluster::Operator;

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, or the operator's or a monitor's.
    #[arg(long)]
    dir: PathBuf,
    /// The page has no log-in: whoever can reach this address can read it.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = Operator::open(&args.dir)?;
    let listener = tally_node::bind(args.listen)?;
    println!("Live page: http://{}/", listener.local_addr()?);
    tally_page::serve(listener, operator).await
}
