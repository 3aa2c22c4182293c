//! Fetches the blocks that the archive lacks, newest first: those from before an installed
//! checkpoint, and those found damaged. Where no peer has them, it tries its own copies again.

use std::{
    collections::BTreeSet,
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tally_archive::{Archive, NewBlock, ReadError};
use tally_node::{
    metrics,
    progress::{Job, Unit},
};
use tally_proof::Verifier;
use tally_protocol::{
    Block, CheckedHeader, Hash, Header, JudgedEntry, MAX_BATCH_BYTES, SignedHeader, decode,
};
use tally_timing::{HICCUP, READING_LIFE, SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tonic::{Streaming, transport::Channel};

use crate::{
    links::Links,
    salvage::SetAside,
    serving::Serving,
    wire::{
        BlockEnd, BlockPart, Entry, FetchRequest, GivenUpRequest, block_part::Part,
        blocks_client::BlocksClient,
    },
};

const LOOK_EVERY: Duration = HICCUP;
/// How often it asks for the blocks that were given up, and whether those that it awaits are.
const DOUBT_EVERY: Duration = SLOWEST_ANSWER;
/// The largest part on the slowest link. It is the link that notices a peer that has gone.
const PART_TIMEOUT: Duration =
    Duration::from_secs(MAX_BATCH_BYTES as u64 / SLOWEST_BYTES_PER_SECOND);
/// On a slow link, whole blocks are stored as soon as they come to this much.
pub const STORED_BYTES: usize = 1 << 20;
/// Or once they have waited this long, so that slow progress is not taken for none.
const STORED_AFTER: Duration = READING_LIFE;
/// A stop waits for this many blocks to be read again.
const TAKEN_BACK_BLOCKS: u64 = 256;

pub type Fetched = (Vec<Entry>, BlockEnd);

/// The entries so far of a block whose end has not come. Any peer can send the rest.
#[derive(Default)]
struct Unfinished {
    height: u64,
    entries: Vec<Entry>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot store fetched blocks")]
struct NotStored;

pub struct Backfill {
    pub verifier: Arc<Verifier>,
    pub archive: Arc<Archive>,
    pub serving: Arc<Serving>,
    pub leader: Box<dyn Fn() -> Option<u32> + Send + Sync>,
    pub set_aside: Option<SetAside>,
    /// A mirror has deleted the blocks before this one.
    pub oldest_wanted: Arc<AtomicU64>,
}

pub fn count(gaps: &[Range<u64>]) -> u64 {
    gaps.iter().map(|gap| gap.end - gap.start).sum()
}

impl Backfill {
    /// Ends only if a write fails.
    pub async fn run(self: Arc<Self>, links: Links) -> Result<()> {
        let missing = metrics::gauge("blocks_missing", "Old blocks still to fetch from a peer");
        let damage = metrics::counter("archive_damage", "Damaged blocks and index files found");
        let (mut failures, mut damage_counted) = (0, 0);
        let mut unfinished = Unfinished::default();
        let (mut doubted_at, mut tries_given_up) = (Instant::now(), false);
        loop {
            let end = self.serving.height() + 1;
            let mut gaps = self.wanted(self.archive.awaited(end));
            missing.set(count(&gaps) as i64);
            let is_waiting = !gaps.is_empty();
            if tries_given_up {
                // Somebody may have found a backup of them since.
                gaps = self.wanted(self.archive.gaps(end));
            }
            let found = self.archive.damage_count();
            damage.inc_by(found - mem::replace(&mut damage_counted, found));
            let mut peers = Vec::from_iter(links.peers().iter());
            // A gap that no peer can fill must not hold up the others.
            let Some(gap) = gaps.iter().rev().nth(failures / peers.len()) else {
                failures = 0;
                tries_given_up = !tries_given_up && doubted_at.elapsed() >= DOUBT_EVERY;
                if tries_given_up {
                    if is_waiting {
                        self.learn_given_up(&links).await?;
                    }
                    doubted_at = Instant::now();
                }
                sleep(LOOK_EVERY).await;
                continue;
            };
            // The leader's link is the busiest.
            let leader = (self.leader)();
            peers.sort_by_key(|index| Some(*index) == leader);
            let peer = peers[failures % peers.len()];
            match self
                .fetch(&links.to(peer)?, gap.clone(), &mut unfinished)
                .await
            {
                Ok(()) => failures %= peers.len(),
                Err(error) if error.is::<NotStored>() => return Err(error),
                Err(error) => {
                    tracing::debug!(peer, ?gap, "cannot fetch blocks: {error:#}");
                    failures += 1;
                    if failures % peers.len() == 0
                        && (self.take_back(gap).await? || self.salvage(gap).await?)
                    {
                        failures -= peers.len();
                    }
                }
            }
        }
    }

    fn wanted(&self, mut gaps: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let oldest = self.oldest_wanted.load(Relaxed);
        (gaps.iter_mut()).for_each(|gap| gap.start = gap.start.max(oldest));
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    /// A resume tells only the replicas of its time. One peer's word is not enough, or a stolen
    /// replica could have this one leave notes out.
    async fn learn_given_up(&self, links: &Links) -> Result<()> {
        let ask = async |peer| {
            let mut client = tally_node::client!(BlocksClient, links.to(peer).ok()?);
            let answer = timeout(SLOWEST_ANSWER, client.given_up(GivenUpRequest {})).await;
            let blocks = answer.ok()?.ok()?.into_inner().blocks.into_iter();
            Some(Vec::from_iter(blocks.map(|it| it.start..it.end)))
        };
        let answers = join_all(links.peers().iter().map(ask)).await;
        let agreed = named_by_most(&Vec::from_iter(
            answers.into_iter().map(Option::unwrap_or_default),
        ));
        let is_known = |it: &Range<u64>| self.archive.given_up_until(it.start) >= Some(it.end);
        if !agreed.iter().all(is_known) {
            tracing::warn!(?agreed, "a resume has given these blocks up");
            let archive = self.archive.clone();
            spawn_blocking(move || archive.give_up(agreed.into_iter())).await??;
        }
        Ok(())
    }

    /// One fault of a store that they share can make every replica miss the same blocks. Returns
    /// whether any at the top of `gap` reads again.
    async fn take_back(&self, gap: &Range<u64>) -> Result<bool> {
        let top = gap.start.max(gap.end.saturating_sub(TAKEN_BACK_BLOCKS))..gap.end;
        let (archive, end, start) = (self.archive.clone(), top.end, Instant::now());
        let take = move || tally_files::with_remote_reads(|| archive.take_back(top));
        let count = spawn_blocking(take).await?;
        if count > 0 {
            tracing::info!(
                count,
                below = end,
                "blocks that were missing read whole again"
            );
        }
        sleep(start.elapsed()).await;
        Ok(count > 0)
    }

    /// Returns whether the data that a resume has set aside fills the top of `gap`.
    async fn salvage(self: &Arc<Self>, gap: &Range<u64>) -> Result<bool> {
        let mut top = gap.start.max(gap.end.saturating_sub(TAKEN_BACK_BLOCKS))..gap.end;
        let (this, asked) = (self.clone(), top.clone());
        let read = move || {
            tally_files::with_remote_reads(|| {
                // That data may be of another history, which only the block above can show.
                this.archive.read(asked.end, |_| Ok(())).ok()?;
                this.set_aside.as_ref()?.blocks(asked).ok()
            })
        };
        let found = spawn_blocking(read).await?.unwrap_or_default();
        match self.store(&mut top, found).await {
            Err(error) if error.is::<NotStored>() => Err(error),
            _ => Ok(top.end < gap.end),
        }
    }

    /// Fills the top of `gap`. Whatever arrived is kept, even if the stream then breaks.
    async fn fetch(
        self: &Arc<Self>,
        channel: &Channel,
        mut gap: Range<u64>,
        unfinished: &mut Unfinished,
    ) -> Result<()> {
        let newest = gap.end - 1;
        let resumes = unfinished.height == newest;
        let request = FetchRequest {
            oldest: gap.start,
            newest,
            from_entry: if resumes {
                unfinished.entries.len() as u32
            } else {
                0
            },
        };
        let mut client = tally_node::client!(BlocksClient, channel.clone());
        let opened = timeout(PART_TIMEOUT, client.fetch(request)).await??;
        let mut parts = opened.into_inner();
        let (mut whole, mut bytes, mut heard) = (Vec::new(), 0, false);
        let mut stored_at = Instant::now();
        let job = Job::begin("fetching old blocks", Unit::Blocks, gap.end - gap.start);
        let ended = loop {
            let part = match next_part(&mut parts).await {
                Ok(Some(part)) => part,
                ended => break ended,
            };
            let first = !mem::replace(&mut heard, true);
            // A peer that cannot resume starts the block again, and numbers every entry 0.
            let restarts = matches!(&part, Part::Entry(entry) if entry.number == 0);
            if first && (!resumes || restarts) {
                *unfinished = Unfinished {
                    height: newest,
                    entries: Vec::new(),
                };
            }
            match part {
                Part::Entry(entry) => {
                    bytes += entry.entry.len();
                    unfinished.entries.push(entry);
                }
                Part::End(end) => {
                    job.add(1);
                    whole.push((mem::take(&mut unfinished.entries), end));
                    unfinished.height = unfinished.height.saturating_sub(1);
                    if bytes >= STORED_BYTES || stored_at.elapsed() >= STORED_AFTER {
                        self.store(&mut gap, mem::take(&mut whole)).await?;
                        (bytes, stored_at) = (0, Instant::now());
                    }
                }
            }
        };
        self.store(&mut gap, whole).await?;
        ended?;
        ensure!(gap.end <= newest, "the peer lacks them too");
        Ok(())
    }

    /// Takes the blocks at the top of `gap` out of it.
    async fn store(self: &Arc<Self>, gap: &mut Range<u64>, fetched: Vec<Fetched>) -> Result<()> {
        if fetched.is_empty() {
            return Ok(());
        }
        let (this, top, start) = (self.clone(), gap.clone(), Instant::now());
        let store = move || {
            let blocks = tally_files::with_remote_reads(|| this.check_chain(top, fetched))?;
            let count = blocks.len() as u64;
            this.archive.restore(blocks).context(NotStored)?;
            anyhow::Ok(count)
        };
        gap.end -= spawn_blocking(store).await??;
        // Leaves at least half of a core's and of the disk's time to new blocks.
        sleep(start.elapsed()).await;
        Ok(())
    }

    /// Each block must have a block proof, match its header, and be the parent of the one above.
    fn check_chain(
        &self,
        gap: Range<u64>,
        fetched: Vec<Fetched>,
    ) -> Result<Vec<(CheckedHeader, Block, Vec<u64>)>> {
        let tip = self.serving.tip.borrow().header.clone();
        let mut expected = hash_below(gap.end, &tip, &self.archive)?;
        let mut blocks = Vec::with_capacity(fetched.len());
        for (height, (entries, end)) in gap.rev().zip(fetched) {
            let signed: SignedHeader = decode("header", &end.header)?;
            let header = signed.clone().check(&self.serving.keyring)?;
            ensure!(
                header.height == height && expected.is_none_or(|it| it == header.hash()),
                "what came for block {height} is not in this chain"
            );
            expected = Some(header.parent);
            let entries = entries.into_iter().map(|entry| self.check_entry(entry));
            let entries = entries.collect::<Result<_>>()?;
            let block = Block { signed, entries };
            block.check_body()?;
            let peaks: &[Hash] = bytemuck::try_cast_slice(&end.chain_peaks).unwrap_or_default();
            self.archive.learn_chain_peaks(&header, peaks);
            let links = end.links.iter().map(|back| height.saturating_sub(*back));
            let links: Vec<_> = links.collect();
            ensure!(
                NewBlock::takes_links(&header, &links),
                "block {height} came without its links"
            );
            blocks.push((header, block, links));
        }
        Ok(blocks)
    }

    fn check_entry(
        &self,
        Entry {
            entry, accepted, ..
        }: Entry,
    ) -> Result<JudgedEntry> {
        let entry = self.verifier.verify_entry_bytes(entry)?.into_inner();
        let claimed = JudgedEntry {
            entry: entry.clone(),
            committed: accepted.into(),
        };
        // No header covers the spare bits, so they are not copied.
        let verdicts = (0..entry.intents().len()).map(|index| claimed.is_accepted(index));
        Ok(JudgedEntry::new(entry, verdicts))
    }
}

/// The hash of this chain's block under `height`. While that is unknown no fetched block will do,
/// since a lost chain's has a proof too. `None` under a block that was given up, unless the chain tree
/// has it. It never will be known there, and the peer's block with a proof must do.
fn hash_below(height: u64, tip: &Header, archive: &Archive) -> Result<Option<Hash>> {
    if height == tip.height + 1 {
        return Ok(Some(tip.hash()));
    }
    match archive.read(height, |block| Ok(block.header().parent)) {
        Err(ReadError::NotHereYet { .. }) if archive.given_up_until(height).is_some() => {
            Ok(archive.hash_of(height - 1).ok())
        }
        parent => Ok(Some(parent?)),
    }
}

/// The heights that are in more than half of the `lists`.
fn named_by_most(lists: &[Vec<Range<u64>>]) -> Vec<Range<u64>> {
    let edges = lists.iter().flatten().flat_map(|it| [it.start, it.end]);
    let edges = Vec::from_iter(BTreeSet::from_iter(edges));
    let is_agreed = |part: &Range<u64>| {
        let names_it = |list: &&Vec<Range<u64>>| list.iter().any(|it| it.contains(&part.start));
        2 * lists.iter().filter(names_it).count() > lists.len()
    };
    let parts = edges.windows(2).map(|it| it[0]..it[1]);
    parts.filter(is_agreed).collect()
}

/// What a peer has at `height`, unchecked.
pub async fn fetch_header(channel: Channel, height: u64) -> Result<Header> {
    let request = FetchRequest {
        oldest: height,
        newest: height,
        from_entry: u32::MAX,
    };
    let mut client = tally_node::client!(BlocksClient, channel);
    let opened = timeout(PART_TIMEOUT, client.fetch(request)).await??;
    let mut parts = opened.into_inner();
    loop {
        if let Part::End(end) = next_part(&mut parts).await?.context("the peer lacks it")? {
            return Ok(decode::<SignedHeader>("header", &end.header)?.header);
        }
    }
}

async fn next_part(parts: &mut Streaming<BlockPart>) -> Result<Option<Part>> {
    let message = timeout(PART_TIMEOUT, parts.message()).await??;
    let known = |message: BlockPart| message.part.context("an unknown part");
    message.map(known).transpose()
}

#[cfg(test)]
mod tests {
    use std::{fs, iter};

    use futures::{StreamExt, stream, stream::BoxStream};
    use tally_archive::Limits;
    use tally_files::Bodies;
    use tally_ledger::Ledger;
    use tally_protocol::{encode, testing::TestNetwork};
    use tokio::net::TcpListener;
    use tokio_stream::wrappers::TcpListenerStream;
    use tonic::{
        Request, Response, Status,
        transport::{Endpoint, Server},
    };

    use super::*;
    use crate::{
        machine::Tip,
        rules::STALLED_AFTER,
        wire::{
            AttestRequest, Attested, GivenUpResponse, ProgressRequest, ProgressResponse,
            blocks_server::{Blocks, BlocksServer},
        },
    };

    /// Sends these empty blocks, the last first, and takes [`STORED_AFTER`] for each.
    struct SlowPeer(Vec<SignedHeader>);

    type Reply<T> = Result<Response<T>, Status>;

    #[tonic::async_trait]
    impl Blocks for SlowPeer {
        type AttestStream = BoxStream<'static, Result<Attested, Status>>;
        type FetchStream = BoxStream<'static, Result<BlockPart, Status>>;

        async fn attest(&self, _: Request<AttestRequest>) -> Reply<Self::AttestStream> {
            Err(Status::unimplemented("it only has old blocks"))
        }

        async fn progress(&self, _: Request<ProgressRequest>) -> Reply<ProgressResponse> {
            Err(Status::unimplemented("it only has old blocks"))
        }

        async fn given_up(&self, _: Request<GivenUpRequest>) -> Reply<GivenUpResponse> {
            Ok(GivenUpResponse::default().into())
        }

        async fn fetch(&self, _: Request<FetchRequest>) -> Reply<Self::FetchStream> {
            let parts = stream::iter(self.0.clone().into_iter().rev()).then(async |header| {
                sleep(STORED_AFTER).await;
                let part = Some(Part::End(BlockEnd {
                    header: encode(&header).into(),
                    ..BlockEnd::default()
                }));
                Ok(BlockPart { part })
            });
            Ok(parts.boxed().into())
        }
    }

    fn child(parent: &Header) -> Header {
        Header {
            height: parent.height + 1,
            parent: parent.hash(),
            ..parent.clone()
        }
    }

    /// The alarm for a stall looks at the archive's gaps.
    #[tokio::test]
    async fn the_gap_shrinks_while_a_slow_fetch_is_under_way() {
        let (dir, network) = (tempfile::tempdir().unwrap(), TestNetwork::default());
        let (genesis, dir) = (&network.genesis, dir.path());
        let bodies = Bodies::open(&dir.join("bodies")).unwrap();
        let archive = Archive::open(&dir.join("archive"), bodies, genesis, Limits::default());
        let chain = iter::successors(Some(child(&genesis.header())), |it| Some(child(it)));
        let chain = Vec::from_iter(chain.take(200).map(|it| network.sign(it)));
        let header = chain
            .last()
            .unwrap()
            .clone()
            .check(&network.keyring())
            .unwrap();
        let gap = 1..header.height + 1;
        let ledger = Ledger::from_genesis(genesis.clone(), Vec::new()).unwrap();
        let tip = Tip::new(&network.keyring(), header, ledger.view().clone(), None);
        let serving = Serving::new(tip, crate::egress::Egress::unpaced());
        let backfill = Arc::new(Backfill {
            leader: Box::new(|| None),
            verifier: Arc::new(Verifier::new(genesis.clone())),
            archive: Arc::new(archive.unwrap()),
            serving,
            set_aside: None,
            oldest_wanted: Arc::default(),
        });

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Endpoint::new(format!("http://{}", listener.local_addr().unwrap()));
        let server = Server::builder().add_service(BlocksServer::new(SlowPeer(chain)));
        tokio::spawn(server.serve_with_incoming(TcpListenerStream::new(listener)));
        let peer = peer.unwrap().connect().await.unwrap();

        let missing = || count(&backfill.archive.gaps(gap.end));
        let (at_first, mut unfinished) = (missing(), Unfinished::default());
        let shrinks = async {
            while missing() == at_first {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            ended = backfill.fetch(&peer, gap.clone(), &mut unfinished) => panic!("{ended:?}"),
            shrunk = timeout(4 * STALLED_AFTER, shrinks) => shrunk.expect("no block is stored"),
        }
    }

    #[test]
    fn blocks_are_given_up_only_on_the_word_of_most_peers() {
        let (honest, stolen) = (vec![3..9, 20..30], vec![0..25, 0..25]);
        let lists = [honest.clone(), stolen.clone(), Vec::new()];
        assert_eq!(named_by_most(&lists), [3..9, 20..25]);
        assert_eq!(named_by_most(&[stolen, Vec::new()]), []);
        assert_eq!(named_by_most(&[honest.clone(), honest.clone()]), honest);
    }

    #[test]
    fn no_block_is_taken_until_the_one_above_can_be_read() {
        let dir = std::env::temp_dir().join(format!("tally-{:x}", rand::random::<u64>()));
        fs::create_dir(&dir).unwrap();
        let network = TestNetwork::default();
        let (genesis, bodies) = (&network.genesis, Bodies::open(&dir.join("bodies")).unwrap());
        let archive =
            Archive::open(&dir.join("archive"), bodies, genesis, Limits::default()).unwrap();
        let wanted = child(&genesis.header());
        let above = child(&wanted);
        let tip = child(&above);
        assert_eq!(
            hash_below(tip.height + 1, &tip, &archive).unwrap(),
            Some(tip.hash())
        );
        assert!(hash_below(above.height, &tip, &archive).is_err());

        let signed = network.sign(above.clone());
        let header = signed.clone().check(&network.keyring()).unwrap();
        let block = Block {
            signed,
            entries: Vec::new(),
        };
        archive.restore(vec![(header, block, Vec::new())]).unwrap();
        assert_eq!(
            hash_below(above.height, &tip, &archive).unwrap(),
            Some(wanted.hash())
        );
        drop(archive);
        fs::remove_dir_all(&dir).unwrap();
    }
}
