//! The tree of header hashes. Every node can be worked out from the headers below it, so the file
//! is never synced: a node that is lost or damaged is simply worked out again.

use std::{io, ops::Range, path::Path};

use quick_cache::sync::Cache;
use tally_protocol::{Hash, Header, hash_pair, list_tree};

use crate::{
    ReadError,
    slots::{Slot, Slots},
};

pub const FILE: &str = "chain";
/// Covers every path among the last hour's blocks.
const CACHED_NODES: usize = 1 << 15;

impl Slot for Hash {
    const BYTES: usize = 32;
}

/// Gives the hash of the header at a height.
pub type Leaves<'a> = &'a dyn Fn(u64) -> Result<Hash, ReadError>;

pub struct ChainTree {
    nodes: Slots<Hash>,
    cache: Cache<u64, Hash>,
}

impl ChainTree {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            nodes: Slots::open(path)?,
            cache: Cache::new(CACHED_NODES),
        })
    }

    /// The path of block `height` under the chain root of block `later`.
    pub fn path(&self, height: u64, later: u64, leaves: Leaves) -> Result<Vec<Hash>, ReadError> {
        list_tree::path_in_prefix(later, height, |level, index| {
            self.node(level, index, leaves)
        })
    }

    pub fn leaf(&self, height: u64, leaves: Leaves) -> Result<Hash, ReadError> {
        self.node(0, height, leaves)
    }

    /// The roots of the full subtrees under the chain root of block `height`, largest first.
    pub fn peaks(&self, height: u64, leaves: Leaves) -> Result<Vec<Hash>, ReadError> {
        peak_places(height)
            .map(|(level, index)| self.node(level, index, leaves))
            .collect()
    }

    /// Takes a peer's [`Self::peaks`] if they match the header. With them, the paths of this block
    /// and of later ones need no older block.
    pub fn learn_peaks(&self, header: &Header, peaks: &[Hash]) -> bool {
        let genuine = peaks.len() == peak_places(header.height).count()
            && list_tree::join_peaks(peaks) == header.chain_root;
        if genuine {
            for ((level, index), peak) in peak_places(header.height).zip(peaks) {
                if self.cache.get(&slot_of(level, index)).is_none() {
                    self.keep(slot_of(level, index), *peak);
                }
            }
        }
        genuine
    }

    /// Works out the nodes that block `height` completes, so that no reader has many to do.
    pub fn extend(&self, height: u64, leaves: Leaves) {
        for level in 0..=height.trailing_ones() {
            if self.node(level, height >> level, leaves).is_err() {
                break;
            }
        }
    }

    /// Forgets every node that covers a block from `end` on.
    pub fn cut_back(&self, end: u64) -> io::Result<()> {
        for level in 0..=end.max(1).ilog2() + 1 {
            self.nodes.clear(slot_of(level, end >> level))?;
        }
        self.nodes.truncate(slot_of(0, end))?;
        self.nodes.sync()
    }

    /// Forgets every node that covers any of these blocks.
    pub fn forget(&self, heights: Range<u64>) -> io::Result<()> {
        let end = self.nodes.end()?;
        for level in 0..=end.checked_ilog2().unwrap_or(0) {
            let indexes = heights.start >> level..heights.end.div_ceil(1 << level);
            let slots = indexes.map(|index| slot_of(level, index));
            (slots.filter(|slot| *slot < end)).try_for_each(|slot| self.nodes.clear(slot))?;
        }
        self.nodes.sync()
    }

    fn node(&self, level: u32, index: u64, leaves: Leaves) -> Result<Hash, ReadError> {
        let slot = slot_of(level, index);
        if let Some(node) = self.cache.get(&slot) {
            return Ok(node);
        }
        if let Some(node) = self.nodes.read(slot)? {
            self.cache.insert(slot, node);
            return Ok(node);
        }
        let node = match level.checked_sub(1) {
            None => leaves(index)?,
            Some(below) => hash_pair(
                &self.node(below, 2 * index, leaves)?,
                &self.node(below, 2 * index + 1, leaves)?,
            ),
        };
        self.keep(slot, node);
        Ok(node)
    }

    fn keep(&self, slot: u64, node: Hash) {
        self.cache.insert(slot, node);
        if let Err(error) = self.nodes.write(slot, &node) {
            tracing::warn!(%error, "a node of the chain tree will be worked out again");
        }
    }
}

/// Nodes lie in the order of a walk from left to right, so the file grows with the chain.
fn slot_of(level: u32, index: u64) -> u64 {
    ((2 * index + 1) << level) - 1
}

fn peak_places(count: u64) -> impl Iterator<Item = (u32, u64)> {
    (0..u64::BITS)
        .rev()
        .filter(move |level| count >> level & 1 == 1)
        .map(move |level| (level, (count >> level) - 1))
}
