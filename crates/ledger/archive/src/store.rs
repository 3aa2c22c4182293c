//! Finds a block in memory or on disk, and keeps count of which blocks there are.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use rangemap::RangeSet;
use tally_files::{Bodies, BodyWriter, Location};
use tally_protocol::{Hash, Header};

use crate::{
    StoredBlock,
    catalog::Catalog,
    chain::{self, ChainTree},
    damage::DamageLog,
    files,
};

pub const INDEXES: &str = "indexes";
/// Old blocks whose header stays in memory, at about 1 KB each.
const CACHED_HEADERS: usize = 1 << 13;

type Indexed = (Arc<StoredBlock>, Bytes);

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The block is older than this replica's disk, or was damaged. A peer has it.
    #[error("block {height} is not here yet")]
    NotHereYet { height: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Default)]
struct Inventory {
    /// Blocks with a slot in the catalog.
    on_disk: RangeSet<u64>,
    /// By rising height. A block stays at least until it is on disk.
    recent: VecDeque<Arc<StoredBlock>>,
    recent_heights: RangeSet<u64>,
    recent_bytes: usize,
}

impl Inventory {
    fn find_recent(&self, height: u64) -> Result<usize, usize> {
        let search = |block: &Arc<StoredBlock>| block.header().height;
        self.recent.binary_search_by_key(&height, search)
    }

    fn drop_recent(&mut self, at: usize) {
        if let Some(block) = self.recent.remove(at) {
            let height = block.header().height;
            self.recent_heights.remove(height..height + 1);
            self.recent_bytes -= block.memory_bytes();
        }
    }
}

pub struct Store {
    pub bodies: Bodies,
    pub indexes: Bodies,
    pub chain: ChainTree,
    pub damage: Arc<DamageLog>,
    /// For each segment that this process has written to, by id, its highest block.
    pub newest_in: Mutex<BTreeMap<u64, u64>>,
    catalog: Catalog,
    /// The heights that a restart would find.
    saved: Mutex<RangeSet<u64>>,
    inventory: RwLock<Inventory>,
    old: Cache<u64, Arc<StoredBlock>>,
    recent_limit: usize,
}

impl Store {
    pub fn open(dir: &Path, bodies: Bodies, recent_limit: usize) -> io::Result<Self> {
        let indexes = bodies.open_alike(&dir.join(INDEXES))?;
        let catalog = Catalog::open(dir)?;
        let on_disk = catalog.load_held()?;
        Ok(Self {
            bodies,
            indexes,
            chain: ChainTree::open(&dir.join(chain::FILE))?,
            damage: Arc::default(),
            newest_in: Mutex::default(),
            saved: Mutex::new(on_disk.clone()),
            inventory: RwLock::new(Inventory {
                on_disk,
                ..Inventory::default()
            }),
            catalog,
            old: Cache::new(CACHED_HEADERS),
            recent_limit,
        })
    }

    pub fn is_on_disk(&self, height: u64) -> bool {
        self.inventory.read().on_disk.contains(&height)
    }

    pub fn on_disk(&self) -> RangeSet<u64> {
        self.inventory.read().on_disk.clone()
    }

    /// The stretches of heights below `end` that are neither on disk nor on their way there.
    pub fn gaps(&self, end: u64) -> Vec<Range<u64>> {
        let inventory = self.inventory.read();
        let held = &inventory.on_disk | &inventory.recent_heights;
        held.gaps(&(0..end)).collect()
    }

    pub fn remember(&self, block: Arc<StoredBlock>) {
        let inventory = &mut *self.inventory.write();
        let height = block.header().height;
        if let Err(at) = inventory.find_recent(height) {
            inventory.recent_heights.insert(height..height + 1);
            inventory.recent_bytes += block.memory_bytes();
            inventory.recent.insert(at, block);
        }
        while inventory.recent_bytes > self.recent_limit
            && let Some(oldest) = inventory.recent.front()
            && inventory.on_disk.contains(&oldest.header().height)
        {
            inventory.drop_recent(0);
        }
    }

    /// Notes that these bytes are part of block `height`.
    pub fn place(&self, height: u64, locations: impl IntoIterator<Item = Location>) {
        let mut newest_in = self.newest_in.lock();
        for location in locations {
            let newest = newest_in.entry(location.segment).or_default();
            *newest = height.max(*newest);
        }
    }

    /// Writes blocks with their indexes. They outlast a crash once [`Self::sync`] has returned.
    pub fn write(&self, writer: &mut BodyWriter, blocks: &[Indexed]) -> io::Result<()> {
        self.list(writer, blocks).map(|()| self.hold(blocks))
    }

    /// The same for blocks that no log can make again. They outlast a crash before they count as
    /// held, since others give up their copies on this disk's word.
    pub fn write_durably(&self, writer: &mut BodyWriter, blocks: &[Indexed]) -> io::Result<()> {
        self.list(writer, blocks)?;
        let mut saved = self.saved.lock();
        let heights = blocks.iter().map(|(block, _)| block.header().height);
        saved.extend(heights.map(|height| height..height + 1));
        self.catalog.save_held(&saved).map(|()| self.hold(blocks))
    }

    fn list(&self, writer: &mut BodyWriter, blocks: &[Indexed]) -> io::Result<()> {
        let indexes: Vec<_> = blocks.iter().map(|(_, index)| index).collect();
        for ((block, _), index) in blocks.iter().zip(writer.write(&indexes)?) {
            let height = block.header().height;
            self.place(height, [index]);
            self.catalog.list(height, &block.listing(index))?;
        }
        Ok(())
    }

    fn hold(&self, blocks: &[Indexed]) {
        for (block, _) in blocks {
            let height = block.header().height;
            self.old.remove(&height);
            self.inventory.write().on_disk.insert(height..height + 1);
            self.chain.extend(height, &|leaf| match leaf == height {
                true => Ok(block.header().hash()),
                false => self.header_hash(leaf),
            });
        }
    }

    pub fn forget_before(&self, height: u64) {
        let mut inventory = self.inventory.write();
        inventory.on_disk.remove(0..height);
        while (inventory.recent.front()).is_some_and(|it| it.header().height < height) {
            inventory.drop_recent(0);
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        let mut saved = self.saved.lock();
        *saved = self.on_disk();
        self.catalog.save_held(&saved)
    }

    /// Runs `read` on a block. If that meets damage, the block counts as missing from then on.
    pub fn read<T>(
        &self,
        height: u64,
        read: impl FnOnce(&StoredBlock) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        let block = self.block(height)?;
        read(&block).map_err(|error| self.judge(height, error))
    }

    pub fn header_hash(&self, height: u64) -> Result<Hash, ReadError> {
        self.read(height, |block| Ok(block.header().hash()))
    }

    /// The height of the block that holds the note at `position`, which must be in the chain.
    pub fn height_of(&self, position: u64) -> Result<u64, ReadError> {
        let on_disk = {
            let Inventory {
                on_disk, recent, ..
            } = &*self.inventory.read();
            let at = recent.partition_point(|block| block.positions().end <= position);
            match recent.get(at) {
                Some(block) if block.positions().contains(&position) => {
                    return Ok(block.header().height);
                }
                _ => on_disk.clone(),
            }
        };
        let mut first_missing = 0;
        for stretch in on_disk {
            let mut open = stretch.clone();
            while !open.is_empty() {
                let middle = open.start.midpoint(open.end);
                let listing = self.catalog.listing(middle);
                let positions = listing.map_err(|e| self.judge(middle, e))?.positions;
                if positions.contains(&position) {
                    return Ok(middle);
                } else if positions.end <= position {
                    open.start = middle + 1;
                } else {
                    open.end = middle;
                }
            }
            if open.end < stretch.end {
                break;
            }
            first_missing = stretch.end;
        }
        Err(ReadError::NotHereYet {
            height: first_missing,
        })
    }

    fn block(&self, height: u64) -> Result<Arc<StoredBlock>, ReadError> {
        {
            let inventory = self.inventory.read();
            if let Ok(at) = inventory.find_recent(height) {
                return Ok(inventory.recent[at].clone());
            }
            if !inventory.on_disk.contains(&height) {
                return Err(ReadError::NotHereYet { height });
            }
        }
        // No reader waits for another's load, which may be waiting for the object store.
        if let Some(block) = self.old.get(&height) {
            return Ok(block);
        }
        let block = Arc::new(self.load(height).map_err(|it| self.judge(height, it))?);
        self.old.insert(height, block.clone());
        Ok(block)
    }

    /// From its slot in the catalog, past every cache.
    fn load(&self, height: u64) -> io::Result<StoredBlock> {
        StoredBlock::load(&self.catalog.listing(height)?, &self.indexes, &self.bodies)
    }

    /// Reads every byte of a block as a restart would find it. One that is still on its way to the
    /// disk is read from memory.
    pub fn verify(&self, height: u64) -> Result<(), ReadError> {
        if !self.is_on_disk(height) {
            return self.read(height, StoredBlock::verify);
        }
        let verified = self.load(height).and_then(|block| block.verify());
        verified.map_err(|error| self.judge(height, error))
    }

    /// As a restart would find it, unless it is still on its way to the disk.
    pub fn stored_header(&self, height: u64) -> Result<Header, ReadError> {
        if !self.is_on_disk(height) {
            return self.read(height, |block| Ok(block.header().clone()));
        }
        let block = self.load(height).map_err(|it| self.judge(height, it))?;
        Ok(block.header().clone())
    }

    /// Holds a missing block again, if its slot leads to a whole one that is the parent of the block
    /// above. A slot alone proves nothing: it may be left from a chain that was lost.
    pub fn take_back(&self, height: u64) -> Result<(), ReadError> {
        let block = self.load(height)?;
        let parent = self.read(height + 1, |above| Ok(above.header().parent))?;
        if block.header().hash() != parent {
            return Err(ReadError::NotHereYet { height });
        }
        block.verify()?;
        self.inventory.write().on_disk.insert(height..height + 1);
        self.damage.withdraw_block(height);
        Ok(())
    }

    /// Damage makes the block count as missing, until a peer supplies it or it is taken back.
    pub fn judge(&self, height: u64, error: io::Error) -> ReadError {
        if !files::is_damage(&error) {
            return error.into();
        }
        let mut inventory = self.inventory.write();
        inventory.on_disk.remove(height..height + 1);
        if let Ok(at) = inventory.find_recent(height) {
            inventory.drop_recent(at);
        }
        drop(inventory);
        self.old.remove(&height);
        self.damage.report_block(height, &error);
        ReadError::NotHereYet { height }
    }
}
