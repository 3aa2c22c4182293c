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
use tally_protocol::{NetworkId, Tag};
use tally_timing::RETRY_PAUSE;
use tokio::time::{Instant, sleep};

use crate::{network::NetworkArg, process::shutdown_token};

const BLOCKS_AT_ONCE: usize = 8;
/// A line that names nobody comes this often, so that a restart need not go far back.
const MARK_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// A file with one address on each line. It is read again whenever it changes.
    addresses: PathBuf,
    #[command(flatten)]
    network: NetworkArg,
    /// Go on after the line that had this height. [default: from the newest block]
    #[arg(long, value_name = "HEIGHT")]
    after: Option<u64>,
}

/// The addresses of each mailbox. An account that has rotated its key has several.
#[derive(Default)]
struct Mailboxes {
    addresses: HashMap<Tag, Vec<Address>>,
    read_at: Option<(SystemTime, u64)>,
}

impl Mailboxes {
    fn refresh(&mut self, path: &Path, network: &NetworkId) -> Result<()> {
        let file = path
            .metadata()
            .with_context(|| format!("cannot read {}", path.display()))?;
        let version = Some((file.modified()?, file.len()));
        if std::mem::replace(&mut self.read_at, version) == version {
            return Ok(());
        }
        let addresses = files::read_lines(path, |line| Ok(Address::parse(network, line)?))?;
        self.addresses.clear();
        for address in addresses {
            let mailbox = address.tag.mailbox_of(&address.account);
            self.addresses.entry(mailbox).or_default().push(address);
        }
        Ok(())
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
    let (network, interval) = (file.genesis.network(), file.genesis.shortest_interval());
    let mut mailboxes = Mailboxes::default();
    mailboxes.refresh(&args.addresses, &network)?;
    let ledger = CheckedReader::to_network(&file)?;
    let first = keep_trying(async || ledger.tip().await).await;
    let mut done = args.after.unwrap_or(first.height);
    ensure!(
        done <= first.height,
        "the chain ends at block {}: that height is mistyped, or was lost when the network was restored",
        first.height
    );
    let mut mark_at = Instant::now();
    loop {
        if let Err(why) = mailboxes.refresh(&args.addresses, &network) {
            eprintln!("going on with the addresses from before: {why:#}");
        }
        let tip = keep_trying(async || ledger.tip().await).await;
        ensure!(
            tip.restored_ms == first.restored_ms,
            "the network was restored from a backup: start again with no --after, and wake every wallet"
        );
        if tip.height == done {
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
            let tags = block
                .transactions()
                .flat_map(|it| it.outputs().map(|it| it.tag));
            let paid = tags
                .filter_map(|tag| mailboxes.addresses.get(&tag))
                .flatten();
            let paid: BTreeSet<_> = paid.map(Address::to_string).collect();
            if !paid.is_empty() || Instant::now() >= mark_at {
                let mut out = BufWriter::new(io::stdout());
                writeln!(out, "{}", json!({"height": height, "addresses": paid}))?;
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
            Err(why) => eprintln!("trying again: {}", why.to_string().escape_debug()),
        }
        sleep(RETRY_PAUSE).await;
    }
}
