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

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde_json::json;
use tally_client::{CheckedReader, ReadError};
use tally_kernel::Address;
use tally_node::files;
use tally_protocol::{Header, NetworkId, Tag};
use tally_timing::RETRY_PAUSE;
use tokio::time::{Instant, sleep};

use crate::{network::NetworkArg, process::shutdown_token};

const BLOCKS_AT_ONCE: usize = 8;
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

/// A restored chain has other blocks at the same heights.
fn cursor_of(header: &Header) -> String {
    format!("{}-{:.16}", header.height, header.hash().to_string())
}

/// The height of `after`, if that is surely a block of this chain.
async fn resume(ledger: &CheckedReader, tip: &Header, after: &str) -> Result<u64> {
    let height = after.split_once('-').map_or(after, |(height, _)| height);
    let is_bare = height == after;
    let height: u64 = height.parse().context("--after takes a line's cursor")?;
    if is_bare && tip.restored_ms == 0 && height <= tip.height {
        return Ok(height);
    }
    // A first answer may be stale, so the chain ends only where it is seen to grow.
    let mut end = tip.height;
    let block = loop {
        match ledger.header(height).await {
            Ok(block) => break block,
            Err(why) => pause_after(why).await,
        }
        let later = keep_trying(async || ledger.tip().await).await.height;
        ensure!(
            later == end || later >= height,
            "the chain ends at block {later}: that height is mistyped, or was lost when the network was restored. {START_AGAIN}"
        );
        end = later;
    };
    match is_bare {
        true => ensure!(
            block.restored_ms == 0,
            "the network was restored from a backup, so that height may be a lost block's: give the line's cursor. {START_AGAIN}"
        ),
        false => ensure!(
            cursor_of(&block) == after,
            "the chain has no such block: that cursor is mistyped, or was lost when the network was restored. {START_AGAIN}"
        ),
    }
    Ok(height)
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
    let ledger = CheckedReader::to_network(&file)?;
    let first = keep_trying(async || ledger.tip().await).await;
    tokio::select! {
        stopped = print_notices(&args, mailboxes, &ledger, &first) => stopped,
        restored = until_restored(&ledger, &first) => restored,
    }
}

fn check_chain(header: &Header, first: &Header) -> Result<()> {
    ensure!(
        header.restored_ms <= first.restored_ms,
        "the network was restored from a backup. {START_AGAIN}"
    );
    Ok(())
}

/// A restored chain answers the other reads only once it is as long as the lost one was.
async fn until_restored(ledger: &CheckedReader, first: &Header) -> Result<()> {
    loop {
        sleep(RETRY_PAUSE).await;
        if let Ok(tip) = ledger.any_tip().await {
            check_chain(&tip, first)?;
        }
    }
}

async fn print_notices(
    args: &Args,
    mut mailboxes: Mailboxes,
    ledger: &CheckedReader,
    first: &Header,
) -> Result<()> {
    let genesis = ledger.headers().genesis();
    let (network, interval) = (genesis.network(), genesis.shortest_interval());
    let mut done = match &args.after {
        Some(after) => resume(ledger, first, after).await?,
        None => first.height,
    };
    let mut mark_at = Instant::now();
    loop {
        let tip = keep_trying(async || ledger.tip().await).await;
        check_chain(&tip, first)?;
        // Only now does the file hold every address that was listed before those blocks.
        if let Err(why) = mailboxes.refresh(&args.addresses, &network) {
            eprintln!("going on with the good lines, and the addresses from before: {why:#}");
        }
        if tip.height <= done {
            sleep(interval / 2).await;
        }
        let block = async |height| {
            (
                height,
                keep_trying(async || ledger.block(height).await).await,
            )
        };
        let blocks = stream::iter(done + 1..=tip.height)
            .map(block)
            .buffered(BLOCKS_AT_ONCE);
        let mut blocks = std::pin::pin!(blocks);
        while let Some((height, block)) = blocks.next().await {
            let (header, now) = (&block.signed.header, Instant::now());
            check_chain(header, first)?;
            let tags = block
                .transactions()
                .flat_map(|it| it.outputs().map(|it| it.tag));
            let paid = tags.flat_map(|tag| mailboxes.of(tag, now));
            let paid: BTreeSet<_> = paid.map(Address::to_string).collect();
            if !paid.is_empty() || Instant::now() >= mark_at {
                let mut out = BufWriter::new(io::stdout());
                let line =
                    json!({"height": height, "cursor": cursor_of(header), "addresses": paid});
                writeln!(out, "{line}")?;
                out.flush()?;
                mark_at = Instant::now() + MARK_EVERY;
            }
            done = height;
        }
    }
}

async fn keep_trying<T>(read: impl AsyncFn() -> Result<T, ReadError>) -> T {
    loop {
        match read().await {
            Ok(answer) => return answer,
            Err(why) => pause_after(why).await,
        }
    }
}

async fn pause_after(error: ReadError) {
    eprintln!("trying again: {}", error.to_string().escape_debug());
    sleep(RETRY_PAUSE).await;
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
