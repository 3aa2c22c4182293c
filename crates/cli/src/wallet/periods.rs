//! `tally wallet close-period`.

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tally_client::CheckedReader;
use tally_node::files::{self, beside, folder_of};
use tally_wallet::{Closing, OpenWallet};
use tempfile::NamedTempFile;

use super::{
    history::{parse_period, write_statement},
    open::WalletArgs,
    serve::{Server, WEBHOOK_CURSOR},
};

#[derive(clap::Args)]
pub struct Args {
    /// Its last day, such as 2027-05-31, or a time. Both are in UTC. It begins where the last one ended.
    #[arg(long, value_name = "DATE", value_parser = parse_period)]
    to: RangeInclusive<u64>,
    /// A new file for the period's statement, as CSV.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub async fn run(wallet: &WalletArgs, Args { to, out }: Args) -> Result<()> {
    let (book, to_ms) = (wallet.book()?, *to.end());
    ensure!(
        !out.exists(),
        "{} exists already, and may hold a closed period",
        out.display()
    );
    let tip = CheckedReader::to_network(&book.network()?)?.tip().await?;
    ensure!(tip.time_ms > to_ms, "no block is dated after that time yet");
    while book.balance()?.height < tip.height {
        wallet.sync().await?;
    }
    wallet.sync().await?;
    let file = NamedTempFile::new_in(folder_of(&out))
        .with_context(|| format!("cannot write {}", out.display()))?;
    write_statement(file.as_file(), Some(wallet), &book, 0..=to_ms).await?;
    file.as_file().sync_all()?;
    file.persist_noclobber(&out)?;
    std::fs::File::open(folder_of(&out))?.sync_all()?;

    let closing = match Server::of(&wallet.path) {
        Some(server) => serde_json::from_value(
            server
                .call("closings", Some(json!({"to_ms": to_ms})))
                .await?,
        )?,
        None => {
            wallet
                .with(async |open| close(open, &wallet.path, to_ms).await)
                .await?
        }
    };
    let Closing { payments, cursor } = closing;
    let out = out.display();
    wallet.print(&closing, format_args!("The statement is in {out}, and {payments} payments have left the wallet's file.\nThe next ones follow the cursor {cursor}."))
}

pub async fn close(open: &OpenWallet, wallet_file: &Path, to_ms: u64) -> Result<Closing> {
    let cursor_file = beside(wallet_file, WEBHOOK_CURSOR);
    let delivered = cursor_file.exists().then(|| files::read_json(&cursor_file));
    Ok(open.close_period(to_ms, delivered.transpose()?).await?)
}
