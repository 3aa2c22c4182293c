//! `tally export`: the ledger as lines of JSON, for a warehouse or a regulator.

use std::io::{self, Write};

use anyhow::Result;
use futures::TryStreamExt;
use serde::Serialize;
use tally_page::views::{self, BlockOutline, TransactionView};
use tally_protocol::Block;
use tokio::task::block_in_place;

use crate::{
    following::{Following, Until, cursor_of},
    network::NetworkArg,
    process::shutdown_token,
};

const GO_BACK: &str =
    "After a loss, give earlier cursors until one is taken, and delete what was exported after it";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// Go on after the line that had this cursor. A height will do if the network has never been
    /// restored from a backup.
    #[arg(long, value_name = "CURSOR", default_value = "0")]
    after: String,
    /// Do not stop at the newest block, and wait through outages.
    #[arg(long)]
    follow: bool,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line<'a> {
    Transaction {
        block: u64,
        time: &'a str,
        #[serde(flatten)]
        transaction: TransactionView,
    },
    /// It follows its transactions, so its cursor stands for them all.
    Block {
        cursor: String,
        time: &'a str,
        #[serde(flatten)]
        outline: &'a BlockOutline,
    },
}

pub async fn run(args: Args) -> Result<()> {
    let shutdown = shutdown_token()?;
    let ended = shutdown.run_until_cancelled(export(&args)).await;
    match ended {
        None if !args.follow => anyhow::bail!("stopped before the newest block"),
        _ => ended.unwrap_or(Ok(())),
    }
}

async fn export(args: &Args) -> Result<()> {
    let until = match args.follow {
        true => Until::Stopped,
        false => Until::Present,
    };
    let following = Following::new(&args.network.read()?, until, GO_BACK).await?;
    let print = async {
        let mut done = following.resume(&args.after).await?;
        while let Some(tip) = following.tip_after(&done).await? {
            let mut blocks = std::pin::pin!(following.blocks(&done, tip, lines));
            while let Some((header, lines)) = blocks.try_next().await? {
                block_in_place(|| io::stdout().write_all(&lines))?;
                done = header;
            }
        }
        Ok(())
    };
    following.while_unrestored(print).await
}

fn lines(block: &Block) -> Result<Vec<u8>> {
    let (header, mut out) = (&block.signed.header, Vec::new());
    let time = &views::date(header);
    let transactions = block.transactions().map(|intent| Line::Transaction {
        block: header.height,
        time,
        transaction: views::transaction(intent),
    });
    let end = Line::Block {
        cursor: cursor_of(header),
        time,
        outline: &BlockOutline::of(block),
    };
    for line in transactions.chain([end]) {
        serde_json::to_writer(&mut out, &line)?;
        out.push(b'\n');
    }
    Ok(out)
}
