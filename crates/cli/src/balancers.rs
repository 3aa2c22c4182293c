//! `tally balancers`.

use anyhow::Result;
use tally_cluster::Balancer;

use crate::network::OperatorFolder;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: OperatorFolder,
    /// Where phones reach each zone's load balancer. Leave out `@ZONE` if the network has no zones.
    #[arg(value_name = "HOST:PORT@ZONE", required = true)]
    balancers: Vec<Balancer>,
}

pub async fn run(args: &Args) -> Result<()> {
    let (operator, _turn) = args.folder.open_up_to_date().await?;
    let balanced = operator.share_keys_behind(&args.balancers)?;
    println!(
        "Put each key into the `secrets` folder of its gateway, and restart them one at a time:"
    );
    for (gateway, key) in &balanced.keys {
        println!("  {gateway}: {}", key.display());
    }
    println!("Give wallets {}.", balanced.client_file.display());
    Ok(())
}
