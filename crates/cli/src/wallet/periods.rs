//! `tally wallet close-period`.

use std::{
    fs::{self, File},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tally_client::CheckedReader;
use tally_node::files::{beside, folder_of};
use tally_wallet::{Book, Closing, Error, webhook_cursor};
use tempfile::NamedTempFile;

use super::{
    errors::ErrorReport,
    history::{parse_period, write_statement},
    open::WalletArgs,
    serve::Server,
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

/// The statement is on the disk before the period ends, and gets its name only afterwards. So a run
/// that stops loses no row and repeats none, and the same command finishes it.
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
    let draft = beside(&out, &format!(".closing-{to_ms}"));
    let rows = match book.period(to_ms) {
        Err(Error::PeriodClosed { .. }) if draft.exists() => {
            ensure!(
                book.has_period_ending(to_ms)?,
                "a later closing has taken in this period, so its statement has these rows. {} is left from a closing that stopped, and is no statement of a period",
                draft.display()
            );
            None
        }
        period => Some(write_draft(wallet, &book, period?.last_height, &draft).await?),
    };
    let closing = match close(wallet, to_ms, rows).await {
        Err(refusal)
            if ErrorReport::of(&refusal).code == "invalid" && book.period(to_ms).is_ok() =>
        {
            fs::remove_file(&draft)?;
            return Err(refusal);
        }
        closing => closing.context("the closing stopped, so run the same command again")?,
    };
    fs::rename(&draft, &out)?;
    File::open(folder_of(&out))?.sync_all()?;
    let Closing { payments, cursor } = closing;
    let out = out.display();
    wallet.print(&closing, format_args!("The statement is in {out}, and {payments} payments have left the wallet's file.\nThe next ones follow the cursor {cursor}."))
}

/// Gives the number of rows.
async fn write_draft(
    wallet: &WalletArgs,
    book: &Book,
    last_height: u64,
    draft: &Path,
) -> Result<u64> {
    let file = NamedTempFile::new_in(folder_of(draft))
        .with_context(|| format!("cannot write {}", draft.display()))?;
    let rows = write_statement(
        file.as_file(),
        Some(wallet),
        book,
        0..=u64::MAX,
        last_height,
    )
    .await?;
    file.as_file().sync_all()?;
    file.persist(draft)?;
    File::open(folder_of(draft))?.sync_all()?;
    Ok(rows)
}

async fn close(wallet: &WalletArgs, to_ms: u64, rows: Option<u64>) -> Result<Closing> {
    if let Some(server) = Server::of(&wallet.path) {
        let period = json!({"to_ms": to_ms, "rows": rows});
        return Ok(serde_json::from_value(
            server.call("closings", Some(period)).await?,
        )?);
    }
    let delivered = webhook_cursor(&wallet.path)?;
    (wallet.with(async |open| Ok(open.close_period(to_ms, rows, delivered).await?))).await
}
