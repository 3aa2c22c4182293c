//! `tally upgrade`: moves a running network to this program's rules, and imports the operator's folder.

use anyhow::Result;
use tally_cluster::Operator;
use tally_protocol::{RELEASE, VERSION};

pub const UNFINISHED: &str = "Keys that only another copy of the operator's folder knows still prove. Run `tally upgrade` in each copy, and then `tally upgrade --finish`.";

const OLD_PROOFS: &str = "the network still takes proofs of release 0.5.0, with which any account can make money from nothing";

/// Says what is at stake, until the register that this folder has seen shuts earlier releases out.
pub fn unfinished(operator: &Operator) -> Result<Option<String>> {
    let register = operator.known_register()?;
    let why = match register.is_past_release_5() {
        true => "upgraded gateways call no payment accepted",
        false => OLD_PROOFS,
    };
    Ok((register.is_open() && register.least_release() < RELEASE).then(|| {
        format!("The upgrade is not finished: {why}. Give every server this program, and then run `tally upgrade --finish`.")
    }))
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::network::OperatorFolder,
    /// Shut older servers and provers out for good, and let only registered keys prove.
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    timing: crate::tier::Timing,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = args.folder.open()?;
    let height = operator.upgrade().await?;
    println!("The network follows version {VERSION} as of block {height}.");
    // The import may have brought nodes to the folder's list.
    let operator = args.folder.open()?;
    operator.check_none_is_shut_out(&operator.reports().await)?;
    operator.check_no_key_is_contested()?;
    for node in operator.update_all_contacts()? {
        let folder = operator.folder_of(node);
        println!(
            "Copy node.toml in {} over the running one: it now names the gateways and dispatchers that are in use.",
            folder.display()
        );
    }
    operator.mend_rulebook().await?;
    if args.finish {
        operator.finish_upgrade().await?;
    }
    let register = operator.known_register()?;
    match unfinished(&operator)? {
        None => println!(
            "Servers and provers need release 0.{}.0.",
            register.least_release()
        ),
        Some(warning) => println!("{warning}"),
    }
    match register.requires_registration() {
        true => println!("This folder is imported, and only registered keys prove."),
        false => println!("This folder is imported. {UNFINISHED}"),
    }
    // A gateway of 0.5.0 cannot pause its promises.
    if register.is_past_release_5() {
        args.timing.end_revoked_certificates(&operator).await?;
    }
    Ok(())
}
