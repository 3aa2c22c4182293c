//! `tally audit`.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tally_client::CheckedReader;
use tally_node::{ClientFile, funded, progress};

use crate::{Auditor, chain::audit_with};

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, or its client.json.
    #[arg(long, visible_alias = "network")]
    pub dir: PathBuf,
    /// The list of accounts that genesis funds, if it is not in that folder.
    #[arg(long)]
    pub funded: Option<PathBuf>,
    #[arg(long)]
    pub json: bool,
}

/// Audits up to the present tip, and fails if it finds a violation.
pub async fn run(args: Args) -> Result<()> {
    let network = ClientFile::read(&args.dir)?;
    let funded = funded::find(args.funded.as_deref(), &args.dir, &network.keyring)?;

    let reader = Arc::new(CheckedReader::to_network(&network)?);
    let tip = reader
        .tip()
        .await
        .context("could not read the chain's tip")?
        .height;

    progress::show_on_stderr();
    let at_genesis = move |keyring| Auditor::from_funded_file(keyring, &funded);
    let report = audit_with(reader, at_genesis, tip, |_, _| {}).await?;
    let text = if args.json {
        serde_json::to_string(&report)?
    } else {
        report.to_string()
    };
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(report.is_clean(), "the chain breaks its rules");
    Ok(())
}
