//! `tally upgrade`: moves a running network to this program's version of the protocol.

use anyhow::Result;
use tally_protocol::VERSION;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::network::OperatorFolder,
}

pub async fn run(args: Args) -> Result<()> {
    let height = args.folder.open()?.upgrade().await?;
    println!("The network follows version {VERSION} as of block {height}.");
    Ok(())
}
