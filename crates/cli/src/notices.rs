//! `tally notices`: a back end follows the blocks, and learns which of its users were sent a note.
//!
//! It needs only their addresses, so it sees no amount or memo. One stream of checked blocks serves
//! any number of them, and no gateway can leave a note out.

mod lists;
mod mailboxes;

use std::{
    collections::BTreeSet,
    io::{self, BufWriter, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use futures::TryStreamExt;
use serde_json::json;
use tally_protocol::Block;
use tokio::time::Instant;

use self::lists::Lists;
use crate::{
    following::{Following, Until, cursor_of},
    network::NetworkArg,
    process::shutdown_token,
};

/// A line that names nobody comes this often, so that a restart need not go far back.
const MARK_EVERY: Duration = Duration::from_secs(10);
const START_AGAIN: &str = "After a loss, start again with no --after, and wake every wallet";

#[derive(clap::Args)]
pub struct Args {
    /// A file with one address on each line. It is read again whenever it changes.
    addresses: PathBuf,
    /// A file to which lines are only ever appended: ADDRESS or +ADDRESS adds one, and -ADDRESS removes
    /// one. Only its new lines are read, so use it for a long list that keeps changing.
    #[arg(long, value_name = "FILE")]
    changes: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArg,
    /// Go on after the line that had this cursor. A height will do if the network has never been
    /// restored from a backup. [default: from the newest block]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let shutdown = shutdown_token()?;
    shutdown
        .run_until_cancelled(follow(args))
        .await
        .unwrap_or(Ok(()))
}

async fn follow(args: Args) -> Result<()> {
    let file = args.network.read()?;
    let mut lists = Lists::new(
        file.keyring.network(),
        args.addresses.clone(),
        args.changes.clone(),
    );
    lists.refresh()?;
    let following = Following::new(&file, Until::Stopped, START_AGAIN).await?;
    (following.while_unrestored(print_notices(&args, lists, &following))).await
}

async fn print_notices(args: &Args, mut lists: Lists, following: &Following) -> Result<()> {
    let mut done = match &args.after {
        Some(after) => following.resume(after).await?,
        None => following.first().clone(),
    };
    let mut mark_at = Instant::now();
    while let Some(tip) = following.tip_after(&done).await? {
        // Only now do the files hold every address that was listed before those blocks.
        if let Err(why) = lists.refresh() {
            eprintln!("going on with the good lines, and the addresses from before: {why:#}");
        }
        let tags = |block: &Block| {
            let notes = block.transactions().flat_map(|it| it.outputs());
            Ok(Vec::from_iter(notes.map(|it| it.tag)))
        };
        let mut blocks = std::pin::pin!(following.blocks(&done, tip, tags));
        while let Some((header, tags)) = blocks.try_next().await? {
            let paid = BTreeSet::from_iter(lists.addresses_of(&tags));
            if !paid.is_empty() || Instant::now() >= mark_at {
                let mut out = BufWriter::new(io::stdout());
                let (height, cursor) = (header.height, cursor_of(&header));
                let line = json!({"height": height, "cursor": cursor, "addresses": paid});
                writeln!(out, "{line}")?;
                out.flush()?;
                mark_at = Instant::now() + MARK_EVERY;
            }
            done = header;
        }
    }
    Ok(())
}
