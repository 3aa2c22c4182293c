//! A sparse Merkle tree whose clones share structure, so that freezing it costs nothing.
//!
//! The root depends on the contents alone. The layout is ours: binary forks above, small sorted
//! buckets below, or denser packs if the tree is large. A tree may also stay on disk, and have only the
//! paths that a block needs in memory.

mod bucket;
mod disk;
mod fetch;
mod insert;
mod load;
mod lookup;
mod outline;
mod overlap;
mod pack;
mod page_files;
mod pages;
mod patch;
mod plan;
mod read_ahead;
mod runs;
mod spares;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::thread::LocalKey;

use tally_protocol::sparse::{Key, goes_right};
use tally_protocol::{Hash, hash_pair};
use triomphe::Arc;

use bucket::Bucket;
use disk::Disk;
pub(crate) use disk::{PATCH_EXTENSION, SavedPatch};
pub(crate) use load::Sorted;
use pack::Pack;
use page_files::PageRef;
pub(crate) use pages::{PAGES_EXTENSION, SavedPages};
pub(crate) use plan::Plan;
pub(crate) use read_ahead::read_ahead;
pub(crate) use runs::{Lacking, RUN_EXTENSION, Run, Stack};
pub(crate) use spares::SparesByKey;

const CACHE_LINE: usize = 64;

const NOT_FETCHED: &str = "the caller has fetched the paths of its keys";

/// What a tree holds under one key.
pub(crate) trait Leaf: Copy + Send + Sync + 'static {
    /// They begin with the key, and end with the height in little-endian.
    type Bytes: AsRef<[u8]>;
    const BYTES: usize = size_of::<Self::Bytes>();
    /// In most leaves, those from here to the height are 0.
    const USUAL_BYTES: usize;
    /// Nodes this deep are packs.
    const PACKS_FROM: usize;

    fn key(&self) -> &Key;
    /// The height of the block that wrote it.
    fn height(&self) -> u64;
    fn hash(&self) -> Hash;
    fn hash_each(leaves: &[Self], hashes: &mut [Hash]);
    fn bytes(&self) -> Self::Bytes;
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.bytes().as_ref());
    }
    /// `bytes` is `BYTES` long.
    fn decode(bytes: &[u8]) -> Self;
    /// Each thread keeps its plan's memory for the next batch.
    fn plan() -> &'static LocalKey<RefCell<Plan<Self>>>;
    fn spares() -> &'static SparesByKey<Self>;
}

#[derive(Clone)]
pub(crate) struct Tree<L> {
    root: Subtree<L>,
    /// What `Node::Stored` stands for.
    disk: Option<std::sync::Arc<Disk<L>>>,
}

#[derive(Clone)]
struct Subtree<L> {
    hash: Hash,
    node: Node<L>,
}

/// Invariant: a fork has more than `bucket::CAPACITY` leaves, and only a pack has more otherwise.
#[derive(Clone)]
enum Node<L> {
    Empty,
    Fork(Arc<Fork<L>>),
    Bucket(Bucket<L>),
    Pack(Pack<L>),
    /// The leaves of a page and of the patch, with the greatest height among them.
    Stored(PageRef, u64),
}

/// With its reference count it fills two cache lines, and a walk that hashes nothing reads the first.
#[derive(Clone)]
#[repr(C)]
struct Fork<L> {
    /// The greatest height among its leaves, which lets a checkpoint skip what has not changed.
    newest: u64,
    nodes: [Node<L>; 2],
    hashes: [Hash; 2],
}

const _: () = assert!(size_of::<usize>() + size_of::<Fork<()>>() <= 2 * CACHE_LINE);

impl<L: Leaf> Default for Tree<L> {
    fn default() -> Self {
        Self {
            root: Subtree::EMPTY,
            disk: None,
        }
    }
}

impl<L: Leaf> Tree<L> {
    pub fn root(&self) -> Hash {
        self.root.hash
    }

    /// The greatest height among the leaves, or `None` if there are none.
    pub fn newest(&self) -> Option<u64> {
        (!matches!(self.root.node, Node::Empty)).then(|| self.root.node.newest())
    }

    /// Visits, in key order, the leaves in memory that were written at `height` or later.
    fn visit_since<E>(
        &self,
        height: u64,
        visit: &mut impl FnMut(&L) -> Result<(), E>,
    ) -> Result<(), E> {
        overlap::visit_since(&[&self.root.node], height, visit)
    }
}

impl<L: Leaf> Subtree<L> {
    const EMPTY: Self = Self {
        hash: Hash::ZERO,
        node: Node::Empty,
    };

    fn fork([left, right]: [Self; 2]) -> Self {
        let hash = hash_pair(&left.hash, &right.hash);
        let node = Node::fork([left.node, right.node], [left.hash, right.hash]);
        Self { hash, node }
    }
}

impl<L: Leaf> Node<L> {
    fn fork(nodes: [Self; 2], hashes: [Hash; 2]) -> Self {
        Self::Fork(Arc::new(Fork {
            newest: nodes[0].newest().max(nodes[1].newest()),
            nodes,
            hashes,
        }))
    }

    /// Replaces an empty node. To assign would drop it first, and wait for its cache line to do so.
    #[inline(always)]
    fn fill(&mut self, node: Self) {
        debug_assert!(matches!(self, Self::Empty));
        std::mem::forget(std::mem::replace(self, node));
    }

    fn newest(&self) -> u64 {
        match self {
            Self::Empty => 0,
            Self::Fork(fork) => fork.newest,
            Self::Bucket(bucket) => newest(bucket.leaves()),
            Self::Pack(pack) => pack.newest(),
            Self::Stored(_, newest) => *newest,
        }
    }
}

fn newest<'a, L: Leaf>(leaves: impl IntoIterator<Item = &'a L>) -> u64 {
    leaves.into_iter().map(L::height).fold(0, u64::max)
}

/// Two sorted lists as one, in which a leaf of `new` replaces that of the same key.
fn merged<'a, L: Leaf>(mut old: &'a [L], mut new: &'a [L]) -> impl Iterator<Item = L> {
    std::iter::from_fn(move || {
        let first = old.first().zip(new.first());
        let first = first.map(|(old, new)| order(old.key(), new.key()));
        if first.is_some_and(|it| it.is_eq()) {
            old = &old[1..];
        }
        let is_old = first.map_or(new.is_empty(), |it| it.is_lt());
        (if is_old { &mut old } else { &mut new })
            .split_off_first()
            .copied()
    })
}

/// Whether `key` is below the node at `depth` on the way to `other`.
#[inline]
fn is_below(key: &Key, other: &Key, depth: usize) -> bool {
    key == other || usize::from(parting_depth(key, other)) >= depth
}

#[inline]
fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// Which child of a node at `depth` holds `key`.
#[inline]
fn side(key: &Key, depth: usize) -> usize {
    usize::from(goes_right(key, depth))
}

/// How many of `items`, sorted and all below one node at `depth`, belong to its left child.
fn left_count<T>(items: &[T], depth: usize, key: impl Fn(&T) -> &Key) -> usize {
    items.partition_point(|item| side(key(item), depth) == 0)
}

/// Where `key` would be among the `count` leaves of a node at `depth` if they were evenly spread, as
/// hashes nearly are.
#[inline]
fn even_place(key: &Key, depth: usize, count: usize) -> usize {
    let next_bits = prefix(key).unbounded_shl(depth as u32) >> 56;
    (next_bits as usize * count) >> 8
}

/// The depth of the node at which two different keys part.
#[inline]
fn parting_depth(a: &Key, b: &Key) -> u8 {
    let words = |key: &Key, at: usize| u64::from_be_bytes(key.as_chunks().0[at]);
    let differing = (0..4).map(|at| (at, words(a, at) ^ words(b, at)));
    let mut differing = differing.filter(|(_, bits)| *bits != 0);
    let (at, bits) = differing.next().expect("the keys differ");
    (64 * at as u32 + bits.leading_zeros()) as u8
}

/// The same as `a.cmp(b)`, without a call into the C library for keys that differ early.
#[inline]
pub(crate) fn order(a: &Key, b: &Key) -> std::cmp::Ordering {
    prefix(a).cmp(&prefix(b)).then_with(|| a.cmp(b))
}

#[inline]
pub(crate) fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key has 32 bytes"))
}
