//! `tally block`, `tally account`, `tally nullifier` and `tally find`. They trust only the genesis:
//! every answer is checked against a block proof before it is shown.

use std::{io::Write, path::PathBuf};

use anyhow::Result;
use serde::Serialize;
use tally_client::CheckedReader;
use tally_cluster::Operator;
use tally_page::views;
use tally_protocol::Nullifier;

use crate::network::NetworkArg;

#[derive(clap::Args)]
pub struct Source {
    #[command(flatten)]
    network: NetworkArg,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct BlockArgs {
    /// [default: the newest]
    height: Option<u64>,
    #[command(flatten)]
    source: Source,
}

#[derive(clap::Args)]
pub struct AccountArgs {
    /// An account id or an address.
    account: String,
    /// How many of its latest transactions to show.
    #[arg(long, value_name = "COUNT", default_value_t = views::LATEST)]
    latest: u64,
    #[command(flatten)]
    source: Source,
}

#[derive(clap::Args)]
pub struct NullifierArgs {
    /// ERA:DIGEST, as `tally block` shows it.
    nullifier: Nullifier,
    #[command(flatten)]
    source: Source,
}

#[derive(clap::Args)]
pub struct FindArgs {
    /// A payment's or a transaction's id, a block's hash or height, a nullifier, an account or an
    /// address. The first 12 digits of an id or a hash are enough.
    #[arg(required = true)]
    what: Vec<String>,
    /// The network's folder, or the operator's or a monitor's.
    #[arg(long)]
    dir: PathBuf,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

pub async fn find(FindArgs { what, dir, json }: FindArgs) -> Result<()> {
    let operator = Operator::open(&dir)?;
    let found = tally_page::find(&operator, &operator.reader()?, &what.join(" ")).await?;
    print(&found, json)
}

pub async fn block(BlockArgs { height, source }: BlockArgs) -> Result<()> {
    source.print(&views::block(&source.reader()?, height).await?)
}

pub async fn account(
    AccountArgs {
        account,
        latest,
        source,
    }: AccountArgs,
) -> Result<()> {
    source.print(&views::account(&source.reader()?, &account, latest).await?)
}

pub async fn nullifier(NullifierArgs { nullifier, source }: NullifierArgs) -> Result<()> {
    source.print(&views::nullifier(&source.reader()?, nullifier).await?)
}

impl Source {
    fn reader(&self) -> Result<CheckedReader> {
        CheckedReader::to_network(&self.network.read()?)
    }

    fn print(&self, view: &impl Serialize) -> Result<()> {
        print(view, self.json)
    }
}

fn print(view: &impl Serialize, as_json: bool) -> Result<()> {
    let mut out = std::io::stdout().lock();
    if as_json {
        return Ok(writeln!(out, "{}", serde_json::to_string_pretty(view)?)?);
    }
    let rows = views::rows(view)?;
    let width = rows.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    Ok(rows
        .iter()
        .try_for_each(|(name, value)| writeln!(out, "{name:<width$}  {value}"))?)
}
