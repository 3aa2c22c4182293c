//! `tally upgrade`: moves a running network to this program's rules, and imports the operator's folder.

use anyhow::Result;
use tally_protocol::VERSION;

pub const UNFINISHED: &str = "Keys that only another copy of the operator's folder knows still prove. Run `tally upgrade` in each copy, and then `tally upgrade --finish`.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::network::OperatorFolder,
    /// Every other copy of the operator's folder has been imported, so let only registered keys prove.
    #[arg(long)]
    finish: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = args.folder.open()?;
    let height = operator.upgrade().await?;
    println!("The network follows version {VERSION} as of block {height}.");
    if args.finish {
        args.folder.open()?.require_registration().await?;
    }
    match operator.known_register()?.requires_registration() {
        true => println!("This folder is imported, and only registered keys prove."),
        false => println!("This folder is imported. {UNFINISHED}"),
    }
    Ok(())
}
