//! A sparse Merkle tree whose clones share structure, so that freezing it costs nothing.
//!
//! The root depends on the contents alone. The layout is ours: binary forks above, small sorted
//! buckets below, and any subtree may stay on disk until a key in it is needed.

mod bucket;
mod fetch;
mod insert;
mod lookup;
mod overlap;
mod pages;
mod plan;
mod runs;
mod spares;

use std::cell::RefCell;
use std::thread::LocalKey;

use tally_protocol::sparse::{Key, goes_right};
use tally_protocol::{Hash, hash_pair};
use triomphe::Arc;

use bucket::Bucket;
pub(crate) use insert::Writer;
use pages::{Files, PageRef};
pub(crate) use pages::{PAGES_EXTENSION, SavedPages};
pub(crate) use runs::{RUN_EXTENSION, Run};

/// Leaves inserted at a time while loading: enough to keep the workers busy, in about 20 MB.
pub(crate) const LEAVES_PER_LOAD: usize = 1 << 18;

const NOT_FETCHED: &str = "the caller has fetched the paths of its keys";

/// What a tree holds under one key.
pub(crate) trait Leaf: Copy + Send + Sync + 'static {
    /// The length of what `encode` appends.
    const BYTES: usize;

    fn key(&self) -> &Key;
    /// The height of the block that wrote it.
    fn height(&self) -> u64;
    fn hash(&self) -> Hash;
    fn hash_each(leaves: &[Self], hashes: &mut [Hash]);
    fn encode(&self, out: &mut Vec<u8>);
    /// `bytes` is `BYTES` long.
    fn decode(bytes: &[u8]) -> Self;
    fn writer() -> &'static LocalKey<RefCell<Writer<Self>>>;
}

#[derive(Clone)]
pub(crate) struct Tree<L> {
    root: Subtree<L>,
    /// The files that `Node::Stored` points into, oldest first.
    files: std::sync::Arc<Files>,
}

/// Invariant: a subtree is a fork exactly when it has more than `bucket::CAPACITY` leaves.
#[derive(Clone)]
struct Subtree<L> {
    hash: Hash,
    /// The greatest height among its leaves, which lets a checkpoint skip what has not changed.
    newest: u64,
    node: Node<L>,
}

#[derive(Clone)]
enum Node<L> {
    Empty,
    Fork(Arc<[Subtree<L>; 2]>),
    Bucket(Bucket<L>),
    Stored(PageRef),
}

impl<L: Leaf> Default for Tree<L> {
    fn default() -> Self {
        Self {
            root: Subtree::EMPTY,
            files: Default::default(),
        }
    }
}

impl<L: Leaf> Tree<L> {
    pub fn root(&self) -> Hash {
        self.root.hash
    }

    /// The greatest height among the leaves, or `None` if there are none.
    pub fn newest(&self) -> Option<u64> {
        (!matches!(self.root.node, Node::Empty)).then_some(self.root.newest)
    }

    /// Visits, in key order, the leaves in memory that were written at `height` or later.
    fn visit_since<E>(
        &self,
        height: u64,
        visit: &mut impl FnMut(&L) -> Result<(), E>,
    ) -> Result<(), E> {
        self.root.visit_since(height, visit)
    }
}

impl<L: Leaf> Subtree<L> {
    const EMPTY: Self = Self {
        hash: Hash::ZERO,
        newest: 0,
        node: Node::Empty,
    };

    fn fork(children: [Self; 2]) -> Self {
        let [left, right] = &children;
        let (hash, newest) = (
            hash_pair(&left.hash, &right.hash),
            left.newest.max(right.newest),
        );
        Self {
            hash,
            newest,
            node: Node::Fork(Arc::new(children)),
        }
    }

    fn visit_since<E>(
        &self,
        height: u64,
        visit: &mut impl FnMut(&L) -> Result<(), E>,
    ) -> Result<(), E> {
        match &self.node {
            _ if self.newest < height => Ok(()),
            Node::Empty | Node::Stored(_) => Ok(()),
            Node::Fork(children) => children
                .iter()
                .try_for_each(|child| child.visit_since(height, visit)),
            Node::Bucket(bucket) => bucket
                .leaves()
                .filter(|leaf| leaf.height() >= height)
                .try_for_each(visit),
        }
    }
}

/// Which child of a node at `depth` holds `key`.
fn side(key: &Key, depth: usize) -> usize {
    usize::from(goes_right(key, depth))
}

/// How many of `items`, sorted and all below one node at `depth`, belong to its left child.
fn left_count<T>(items: &[T], depth: usize, key: impl Fn(&T) -> &Key) -> usize {
    items.partition_point(|item| side(key(item), depth) == 0)
}

/// The same as `a.cmp(b)`, without a call into the C library for keys that differ early.
pub(crate) fn order(a: &Key, b: &Key) -> std::cmp::Ordering {
    prefix(a).cmp(&prefix(b)).then_with(|| a.cmp(b))
}

pub(crate) fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key has 32 bytes"))
}
