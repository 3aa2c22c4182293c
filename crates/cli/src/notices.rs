//! `tally notices`: a back end follows the blocks, and learns which of its users were sent a note.
//!
//! It needs only their addresses, so it sees no amount or memo. One stream of checked blocks serves
//! any number of them, and no gateway can leave a note out.

use std::{
    collections::{BTreeSet, HashMap},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde_json::json;
use tally_kernel::Address;
use tally_node::files;
use tally_protocol::{Block, NetworkId, Tag};
use tokio::time::Instant;

use crate::{
    following::{Following, Until, cursor_of},
    network::NetworkArg,
    process::shutdown_token,
};

/// A line that names nobody comes this often, so that a restart need not go far back.
const MARK_EVERY: Duration = Duration::from_secs(10);
/// A file that is being written looks like a short list, and a needless push does no harm.
const KEPT_UNLISTED: Duration = Duration::from_secs(3600);
const START_AGAIN: &str = "After a loss, start again with no --after, and wake every wallet";

#[derive(clap::Args)]
pub struct Args {
    /// A file with one address on each line. It is read again whenever it changes.
    addresses: PathBuf,
    #[command(flatten)]
    network: NetworkArg,
    /// Go on after the line that had this cursor. A height will do if the network has never been
    /// restored from a backup. [default: from the newest block]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
}

/// The addresses of each mailbox. An account that has rotated its key has several.
#[derive(Default)]
struct Mailboxes {
    /// Each with the time since which the file has lacked it.
    addresses: HashMap<Tag, Vec<(Address, Option<Instant>)>>,
    read_at: Option<(SystemTime, u64)>,
}

impl Mailboxes {
    /// A bad line is an error, but the others count.
    fn refresh(&mut self, path: &Path, network: &NetworkId) -> Result<()> {
        let file = path
            .metadata()
            .with_context(|| format!("cannot read {}", path.display()))?;
        let version = Some((file.modified()?, file.len()));
        if self.read_at == version {
            return Ok(());
        }
        let lines = files::read_each_line(path, |line| Ok(Address::parse(network, line)?))?;
        self.read_at = version;
        let listed = lines.iter().flatten().copied().collect();
        let first_bad = lines.into_iter().find_map(Result::err);
        match first_bad {
            // It may stand for any address from before.
            Some(_) => self.add(listed),
            None => self.replace(listed, Instant::now()),
        }
        first_bad.map_or(Ok(()), Err)
    }

    fn replace(&mut self, listed: Vec<Address>, now: Instant) {
        self.addresses.retain(|_, known| {
            known.retain_mut(|(_, since)| now < *since.get_or_insert(now) + KEPT_UNLISTED);
            !known.is_empty()
        });
        self.add(listed);
    }

    fn add(&mut self, listed: Vec<Address>) {
        for address in listed {
            let known = self.addresses.entry(address.mailbox()).or_default();
            known.retain(|(it, _)| *it != address);
            known.push((address, None));
        }
    }

    fn of(&self, tag: Tag, now: Instant) -> impl Iterator<Item = &Address> {
        let known = self.addresses.get(&tag).into_iter().flatten();
        let kept = known.filter(move |(_, since)| since.is_none_or(|it| now < it + KEPT_UNLISTED));
        kept.map(|(address, _)| address)
    }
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
    let mut mailboxes = Mailboxes::default();
    mailboxes.refresh(&args.addresses, &file.keyring.network())?;
    let following = Following::new(&file, Until::Stopped, START_AGAIN).await?;
    (following.while_unrestored(print_notices(&args, mailboxes, &following))).await
}

async fn print_notices(args: &Args, mut mailboxes: Mailboxes, following: &Following) -> Result<()> {
    let mut done = match &args.after {
        Some(after) => following.resume(after).await?,
        None => following.first().clone(),
    };
    let mut mark_at = Instant::now();
    while let Some(tip) = following.tip_after(&done).await? {
        // Only now does the file hold every address that was listed before those blocks.
        if let Err(why) = mailboxes.refresh(&args.addresses, &done.network) {
            eprintln!("going on with the good lines, and the addresses from before: {why:#}");
        }
        let tags = |block: &Block| {
            let notes = block.transactions().flat_map(|it| it.outputs());
            Ok(Vec::from_iter(notes.map(|it| it.tag)))
        };
        let mut blocks = std::pin::pin!(following.blocks(&done, tip, tags));
        while let Some((header, tags)) = blocks.try_next().await? {
            let now = Instant::now();
            let paid = tags.into_iter().flat_map(|tag| mailboxes.of(tag, now));
            let paid: BTreeSet<_> = paid.map(Address::to_string).collect();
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

#[test]
fn an_address_is_dropped_once_it_has_long_been_unlisted() {
    let seed = tally_wallet::Seed::from_bytes([1; 32]);
    let address = tally_wallet::Keys::new(&seed, &NetworkId([1; 32])).address();
    let (mut mailboxes, start) = (Mailboxes::default(), Instant::now());
    mailboxes.replace(vec![address], start);
    mailboxes.replace(Vec::new(), start + KEPT_UNLISTED);
    let count = |after| mailboxes.of(address.mailbox(), start + after).count();
    assert_eq!([count(KEPT_UNLISTED), count(2 * KEPT_UNLISTED)], [1, 0]);
}
