//! Fetches the blocks that the archive lacks, newest first: those from before an installed
//! checkpoint, and those found damaged.

use std::{
    mem,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use tally_archive::Archive;
use tally_node::metrics;
use tally_proof::Verifier;
use tally_protocol::{Block, CheckedHeader, Genesis, Hash, JudgedEntry, SignedHeader, decode};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tonic::transport::Channel;

use crate::{
    health::Health,
    wire::{BlockEnd, Entry, FetchRequest, block_part::Part, blocks_client::BlocksClient},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For each part, of up to 2 MiB.
const PART_TIMEOUT: Duration = Duration::from_secs(10);

type Fetched = (Vec<Entry>, BlockEnd);

pub struct Backfill {
    pub genesis: Genesis,
    pub verifier: Arc<Verifier>,
    pub archive: Arc<Archive>,
    pub health: Arc<Health>,
}

pub fn count(gaps: &[Range<u64>]) -> u64 {
    gaps.iter().map(|gap| gap.end - gap.start).sum()
}

impl Backfill {
    /// `peers` are the other replicas, each with its index. Ends only if a write fails.
    pub async fn run(self: Arc<Self>, mut peers: Vec<(usize, Channel)>) -> Result<()> {
        let missing = metrics::gauge("blocks_missing", "Old blocks still to fetch from a peer");
        let damage = metrics::counter("archive_damage", "Damaged blocks and index files found");
        let (mut failures, mut damage_counted) = (0, 0);
        loop {
            let gaps = self.archive.gaps(self.health.height() + 1);
            missing.set(count(&gaps) as i64);
            let found = self.archive.damage_count();
            damage.inc_by(found - mem::replace(&mut damage_counted, found));
            // A gap that no peer can fill must not hold up the others.
            let Some(gap) = gaps.iter().rev().nth(failures / peers.len()) else {
                failures = 0;
                sleep(LOOK_EVERY).await;
                continue;
            };
            // The leader's link is the busiest.
            let leader = self.health.leader().map(|index| index as usize);
            peers.sort_by_key(|(index, _)| Some(*index) == leader);
            let (peer, channel) = &peers[failures % peers.len()];
            match self.fetch_checked(channel, gap.clone()).await {
                Ok(blocks) => {
                    let (archive, start) = (self.archive.clone(), Instant::now());
                    let restored = spawn_blocking(move || archive.restore(blocks)).await?;
                    restored.context("cannot store fetched blocks")?;
                    // Leaves at least half of the disk's time to new blocks.
                    sleep(start.elapsed()).await;
                    failures %= peers.len();
                }
                Err(error) => {
                    tracing::debug!(peer, ?gap, "cannot fetch blocks: {error:#}");
                    failures += 1;
                }
            }
        }
    }

    async fn fetch_checked(
        self: &Arc<Self>,
        channel: &Channel,
        gap: Range<u64>,
    ) -> Result<Vec<(CheckedHeader, Block)>> {
        let (this, fetched) = (self.clone(), fetch(channel, &gap).await?);
        ensure!(!fetched.is_empty(), "the peer lacks them too");
        spawn_blocking(move || this.check_chain(gap, fetched)).await?
    }

    /// Each block must have a block proof, match its header, and be the parent of the one above.
    fn check_chain(
        &self,
        gap: Range<u64>,
        fetched: Vec<Fetched>,
    ) -> Result<Vec<(CheckedHeader, Block)>> {
        let above = self
            .archive
            .read(gap.end, |block| Ok(block.header().parent));
        let mut expected = above.ok();
        let mut blocks = Vec::with_capacity(fetched.len());
        for (height, (entries, end)) in gap.rev().zip(fetched) {
            let signed: SignedHeader = decode("header", &end.header)?;
            let header = signed.clone().check(&self.genesis)?;
            ensure!(
                header.height == height && expected.is_none_or(|hash| hash == header.hash()),
                "what came for block {height} is not in this chain"
            );
            expected = Some(header.parent);
            let entries = entries.into_iter().map(|entry| self.check_entry(entry));
            let entries = entries.collect::<Result<_>>()?;
            let block = Block { signed, entries };
            block.check_body()?;
            let peaks: &[Hash] = bytemuck::try_cast_slice(&end.chain_peaks).unwrap_or_default();
            self.archive.learn_chain_peaks(&header, peaks);
            blocks.push((header, block));
        }
        Ok(blocks)
    }

    fn check_entry(&self, Entry { entry, accepted }: Entry) -> Result<JudgedEntry> {
        let entry = self.verifier.verify_entry_bytes(entry)?.into_inner();
        let claimed = JudgedEntry {
            entry: entry.clone(),
            accepted: accepted.into(),
        };
        // No header covers the spare bits, so they are not copied.
        let verdicts = (0..entry.intents().len()).map(|index| claimed.is_accepted(index));
        Ok(JudgedEntry::new(entry, verdicts))
    }
}

async fn fetch(channel: &Channel, gap: &Range<u64>) -> Result<Vec<Fetched>> {
    let request = FetchRequest {
        oldest: gap.start,
        newest: gap.end - 1,
    };
    let mut client = BlocksClient::new(channel.clone());
    let opened = timeout(PART_TIMEOUT, client.fetch(request)).await??;
    let mut parts = opened.into_inner();
    let (mut blocks, mut entries) = (Vec::new(), Vec::new());
    while let Some(message) = timeout(PART_TIMEOUT, parts.message()).await?? {
        match message.part.ok_or_else(|| anyhow!("an unknown part"))? {
            Part::Entry(entry) => entries.push(entry),
            Part::End(end) => blocks.push((mem::take(&mut entries), end)),
        }
    }
    Ok(blocks)
}
