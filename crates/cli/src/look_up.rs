//! `tally block`, `tally account` and `tally nullifier`. They trust only the genesis: every answer
//! is checked against a block proof before it is shown.

use std::io::Write;

use anyhow::Result;
use serde::Serialize;
use tally_client::CheckedReader;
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

pub async fn block(BlockArgs { height, source }: BlockArgs) -> Result<()> {
    source.print(&views::block(&source.reader()?, height).await?)
}

pub async fn account(AccountArgs { account, source }: AccountArgs) -> Result<()> {
    source.print(&views::account(&source.reader()?, &account).await?)
}

pub async fn nullifier(NullifierArgs { nullifier, source }: NullifierArgs) -> Result<()> {
    source.print(&views::nullifier(&source.reader()?, nullifier).await?)
}

impl Source {
    fn reader(&self) -> Result<CheckedReader> {
        CheckedReader::to_network(&self.network.read()?)
    }

    fn print(&self, view: &impl Serialize) -> Result<()> {
        let mut out = std::io::stdout().lock();
        if self.json {
            return Ok(writeln!(out, "{}", serde_json::to_string_pretty(view)?)?);
        }
        let rows = views::rows(view)?;
        let width = rows.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        Ok(rows
            .iter()
            .try_for_each(|(name, value)| writeln!(out, "{name:<width$}  {value}"))?)
    }
}
