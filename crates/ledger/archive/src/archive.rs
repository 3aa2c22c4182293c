//! The archive's public face.

use std::{
    io,
    ops::Range,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc::{self, Sender, SyncSender},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use parking_lot::Mutex;
use smart_default::SmartDefault;
use tally_files::{Bodies, BodyWriter};
use tally_protocol::{
    Block, BlockPath, CheckedHeader, Genesis, Hash, Header, JudgedEntry, ListTree,
};

use crate::{
    NewBlock, ReadError, StoredBlock,
    given_up::GivenUp,
    ids::{Candidates, IdStart, Ids},
    links::Passed,
    mailbox::{self, Mailbox},
    store::Store,
    upkeep::{self, Job},
};

#[derive(Clone, Copy, Debug, SmartDefault)]
pub struct Limits {
    /// Memory for the indexes and trees of the newest blocks.
    /// The default is two minutes of blocks at 15,000 transactions a second.
    #[default(256 << 20)]
    pub recent_bytes: usize,
    /// Blocks that may wait for the disk before [`Archive::append`] does.
    #[default(16)]
    pub unwritten_blocks: usize,
    /// Blocks that are synced together, and whose rows of an index are written as one file.
    #[default(32)]
    pub blocks_per_flush: usize,
    /// How long a block stays in the index of ids, at least.
    #[default(Duration::from_secs(31 * 24 * 60 * 60))]
    pub ids_kept: Duration,
}

pub(crate) struct Shared {
    pub store: Store,
    pub mailbox: Mailbox,
    pub ids: Ids,
    pub limits: Limits,
    pub stopping: AtomicBool,
    /// Why the writing thread stopped.
    failure: OnceLock<String>,
}

/// Every method may block on the disk. Dropping it waits for its threads but syncs nothing.
pub struct Archive {
    pub(crate) shared: Arc<Shared>,
    /// For fetched blocks: the writers of their entries and of their indexes.
    restorer: Mutex<(BodyWriter, BodyWriter)>,
    pub(crate) fills: AtomicU64,
    pub(crate) passed: Passed,
    pub(crate) given_up: GivenUp,
    jobs: SyncSender<Job>,
    _tidying: [Sender<()>; 2],
    /// Last, so that the threads have been told to stop when it is dropped.
    _threads: Joined,
}

struct Joined(Vec<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
    }
}

impl Archive {
    /// `bodies` are the log's, where the entries of appended blocks are.
    pub fn open(dir: &Path, bodies: Bodies, genesis: &Genesis, limits: Limits) -> io::Result<Self> {
        let store = Store::open(dir, bodies, limits.recent_bytes)?;
        let restorer = Mutex::new((store.bodies.writer(), store.indexes.writer()));
        let shared = Arc::new(Shared {
            mailbox: Mailbox::open(dir, store.damage.clone())?,
            ids: Ids::open(dir, store.damage.clone())?,
            store,
            limits,
            stopping: AtomicBool::new(false),
            failure: OnceLock::new(),
        });
        let (jobs, queued) = mpsc::sync_channel(limits.unwritten_blocks);
        let (tidying, closed) = mpsc::channel();
        let writer = spawn("archive-write", &shared, move |shared| {
            if let Err(error) = upkeep::write_blocks(shared, &queued) {
                _ = shared.failure.set(error.to_string());
            }
        })?;
        let tidier = spawn("archive-tidy", &shared, move |shared| {
            upkeep::tidy_mailbox(shared, &closed);
        })?;
        let (tidying_ids, closed) = mpsc::channel();
        let ids_tidier = spawn("archive-ids", &shared, move |shared| {
            upkeep::tidy_ids(shared, &closed);
        })?;
        let archive = Self {
            shared,
            restorer,
            fills: AtomicU64::new(0),
            passed: Passed::default(),
            given_up: GivenUp::open(dir)?,
            jobs,
            _tidying: [tidying, tidying_ids],
            _threads: Joined(vec![writer, tidier, ids_tidier]),
        };
        archive.append(NewBlock {
            header: CheckedHeader::genesis(genesis),
            entries: Vec::new(),
            transactions: ListTree::new(Vec::new()),
            notes: ListTree::new(Vec::new()),
            links: Vec::new(),
        })?;
        Ok(archive)
    }

    /// Makes a new block readable at once, and durable by the next [`Self::sync`]. A block that
    /// is replayed after a restart is not written twice.
    pub fn append(&self, block: NewBlock) -> io::Result<()> {
        let Shared { store, mailbox, .. } = &*self.shared;
        let is_new = !store.is_on_disk(block.header.height);
        if is_new {
            // One pass, since each intent has left the processor's cache by now.
            let mut tags = Vec::with_capacity(block.header.note_count as usize);
            let mut nonces = Vec::with_capacity(block.header.transaction_count as usize);
            for intent in block.entries.iter().flat_map(|(it, _)| it.transactions()) {
                tags.extend(intent.outputs().map(|note| note.tag));
                nonces.push((intent.account(), intent.nonce()));
            }
            let (tags, nonces) = (tags.into_iter(), nonces.into_iter());
            mailbox.add(mailbox::run_of(&block.header, tags, nonces));
        }
        store.place(block.header.height, block.entries.iter().map(|it| it.1));
        let (block, index) = StoredBlock::build(block, &store.bodies)?;
        let block = Arc::new(block);
        store.remember(block.clone());
        if is_new {
            let queued = self.jobs.send(Job::Write(block, index));
            queued.map_err(|_| self.failure())?;
        }
        Ok(())
    }

    /// Durably fills gaps with blocks from a peer, and their links. The caller has checked them.
    pub fn restore(&self, blocks: Vec<(CheckedHeader, Block, Vec<u64>)>) -> io::Result<()> {
        let store = &self.shared.store;
        let (entry_writer, index_writer) = &mut *self.restorer.lock();
        let entries = blocks.iter().flat_map(|(_, block, _)| &block.entries);
        let bytes = |judged: &JudgedEntry| judged.entry.to_bytes();
        let mut locations = entry_writer
            .write(&entries.map(bytes).collect::<Vec<_>>())?
            .into_iter();
        let mut built = Vec::with_capacity(blocks.len());
        for (header, block, links) in blocks {
            let block = NewBlock {
                header,
                links,
                transactions: block.transaction_tree(),
                notes: block.note_tree(),
                entries: block.entries.into_iter().zip(&mut locations).collect(),
            };
            store.place(block.header.height, block.entries.iter().map(|it| it.1));
            let (block, index) = StoredBlock::build(block, &store.bodies)?;
            built.push((Arc::new(block), index));
        }
        self.fills.fetch_add(1, Ordering::SeqCst);
        let written = store.write_durably(index_writer, &built);
        self.fills.fetch_add(1, Ordering::SeqCst);
        let newest = built.iter().map(|(block, _)| block.header().height).max();
        if self.awaited(newest.unwrap_or(0)).is_empty() {
            // A segment that is still open can never leave the disk.
            (*entry_writer, *index_writer) = (store.bodies.writer(), store.indexes.writer());
        }
        written
    }

    /// Returns once every block so far would outlast a loss of power.
    pub fn sync(&self) -> io::Result<()> {
        let (done, synced) = mpsc::sync_channel(1);
        self.jobs
            .send(Job::Sync(done))
            .map_err(|_| self.failure())?;
        synced.recv().map_err(|_| self.failure())
    }

    /// Makes a lasting gap of the blocks below `height`, which is above 0, so that their segments can
    /// be deleted. The mailbox index and the tree of header hashes keep what they have of them.
    pub fn forget_before(&self, height: u64) -> io::Result<()> {
        self.sync()?;
        let store = &self.shared.store;
        store.forget_before(height);
        // The open segments of fetched blocks hold the oldest, and could not be deleted.
        *self.restorer.lock() = (store.bodies.writer(), store.indexes.writer());
        self.sync()
    }

    /// The stretches of heights below `end` that are missing or damaged, oldest first.
    pub fn gaps(&self, end: u64) -> Vec<Range<u64>> {
        self.shared.store.gaps(end)
    }

    /// Runs `read` on a block. If that meets damage, the block becomes a gap.
    pub fn read<T>(
        &self,
        height: u64,
        read: impl FnOnce(&StoredBlock) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        self.shared.store.read(height, read)
    }

    /// Reads all of a block's stored copy, past every cache. If that meets damage, it becomes a gap.
    pub fn verify(&self, height: u64) -> Result<(), ReadError> {
        self.shared.store.verify(height)
    }

    /// The header of a block's stored copy, past every cache.
    pub fn stored_header(&self, height: u64) -> Result<Header, ReadError> {
        self.shared.store.stored_header(height)
    }

    /// Fills the top of a gap with the blocks that are whole in their own slots after all, because
    /// the fault of the disk or the store has passed. Returns how many they are.
    pub fn take_back(&self, gap: Range<u64>) -> usize {
        let is_back = |height: &u64| self.shared.store.take_back(*height).is_ok();
        gap.rev().take_while(is_back).count()
    }

    /// The height of the block that holds the note at `position`, which must be in the chain.
    pub fn height_of(&self, position: u64) -> Result<u64, ReadError> {
        self.shared.store.height_of(position)
    }

    /// Where to look for a block's hash, a transaction's id or a note's commitment.
    pub fn find_id(&self, id: IdStart) -> Result<Candidates, ReadError> {
        self.shared.ids.candidates(id)
    }

    /// Shows that block `height` is block `later`, or one of its ancestors.
    pub fn block_path(&self, height: u64, later: u64) -> Result<BlockPath, ReadError> {
        let store = &self.shared.store;
        let header = store.read(height, |block| Ok(block.header().clone()))?;
        let path = match height < later {
            true => (store.chain).path(height, later, &|leaf| store.header_hash(leaf))?,
            false => Vec::new(),
        };
        Ok(BlockPath { header, path })
    }

    /// The hash of a block's header, which the chain tree still has if the block is damaged.
    pub fn hash_of(&self, height: u64) -> Result<Hash, ReadError> {
        let store = &self.shared.store;
        store.chain.leaf(height, &|leaf| store.header_hash(leaf))
    }

    /// That hash, and then the block's path under a `later` one.
    pub fn hash_with_path(&self, height: u64, later: u64) -> Result<Vec<Hash>, ReadError> {
        let store = &self.shared.store;
        let path = (store.chain).path(height, later, &|leaf| store.header_hash(leaf))?;
        Ok([vec![self.hash_of(height)?], path].concat())
    }

    /// What a peer needs to give paths from block `height` on, without any older block.
    pub fn chain_peaks(&self, height: u64) -> Result<Vec<Hash>, ReadError> {
        let store = &self.shared.store;
        store.chain.peaks(height, &|leaf| store.header_hash(leaf))
    }

    /// Takes a peer's [`Self::chain_peaks`], unless they do not match the header.
    pub fn learn_chain_peaks(&self, header: &Header, peaks: &[Hash]) -> bool {
        self.shared.store.chain.learn_peaks(header, peaks)
    }

    /// How many damaged blocks and index files have been found since the start.
    pub fn damage_count(&self) -> u64 {
        self.shared.store.damage.count()
    }

    pub fn latest_damage(&self) -> Option<String> {
        self.shared.store.damage.latest()
    }

    /// The runs of the mailbox index, in memory and on disk. A read from position 0 searches all.
    pub fn mailbox_runs(&self) -> usize {
        self.shared.mailbox.runs().len()
    }

    fn failure(&self) -> io::Error {
        let cause = self.shared.failure.wait();
        io::Error::other(format!("the archive cannot be written: {cause}"))
    }
}

fn spawn(
    name: &str,
    shared: &Arc<Shared>,
    work: impl FnOnce(&Shared) + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let shared = shared.clone();
    let thread = thread::Builder::new().name(name.to_owned());
    thread.spawn(move || work(&shared))
}
