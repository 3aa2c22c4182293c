//! Walks that overlap their cache misses.
//!
//! A tree is far larger than the cache, and a recursive walk waits for each node before it asks
//! for the next. Here many walks go in step, and each node is asked for before it is needed.

use prefetch_index::prefetch_index;

use super::spares::Spares;
use super::{Key, Leaf, Node, Subtree, Tree, side};

/// Walks that go in step: enough to overlap, few enough that what they load stays in the cache.
pub(super) const WALKS: usize = 64;

/// One key's way down a tree.
pub(super) struct Walk<'a, L> {
    pub key: &'a Key,
    pub at: &'a Subtree<L>,
    pub depth: usize,
}

/// Moves every walk past its last fork. `passing` sees each subtree that a walk leaves aside.
pub(super) fn descend<L: Leaf>(walks: &mut [Walk<L>], passing: impl Fn(&Subtree<L>)) {
    let mut descending = true;
    while std::mem::take(&mut descending) {
        for Walk { key, at, depth } in walks.iter_mut() {
            if let Node::Fork(children) = &at.node {
                let taken = side(key, *depth);
                passing(&children[1 - taken]);
                (*at, *depth, descending) = (&children[taken], *depth + 1, true);
                at.node.prefetch_fork();
            }
        }
    }
}

/// The buckets that a batch of leaves will change, in order. Each is fetched while the one before
/// it is being hashed.
pub(super) struct Upcoming<'a, L> {
    walks: Vec<Walk<'a, L>>,
    done: usize,
}

impl<'a, L: Leaf> Upcoming<'a, L> {
    /// Also fetches the paths, and the reference counts of the nodes beside them.
    pub fn new(at: &'a Subtree<L>, leaves: &'a [L], depth: usize) -> Self {
        let mut walks: Vec<_> = leaves
            .iter()
            .map(|leaf| Walk {
                key: leaf.key(),
                at,
                depth,
            })
            .collect();
        descend(&mut walks, |beside| beside.node.prefetch_count());
        let mut upcoming = Self { walks, done: 0 };
        upcoming.advance(0);
        upcoming
    }

    /// Call it once the bucket of the next `leaves` leaves has been read.
    pub fn advance(&mut self, leaves: usize) {
        self.done += leaves;
        if let Some(Node::Bucket(bucket)) = self.walks.get(self.done).map(|walk| &walk.at.node) {
            bucket.prefetch_all();
        }
    }
}

impl<L: Leaf> Node<L> {
    /// A reference count lies just before what it counts, and so in the same cache line.
    pub(super) fn prefetch_count(&self) {
        match self {
            Self::Fork(children) => prefetch_index(&children[..], 0),
            Self::Bucket(bucket) => bucket.prefetch_start(),
            Self::Empty | Self::Stored(_) => {}
        }
    }

    pub(super) fn prefetch_fork(&self) {
        if let Self::Fork(children) = self {
            prefetch_fork(children);
        }
    }
}

/// With its count, a fork lies in three cache lines.
pub(super) fn prefetch_fork<L>(children: &[Subtree<L>; 2]) {
    (0..=children.len()).for_each(|line| prefetch_index(&children[..], line));
}

impl<L: Leaf> Tree<L> {
    /// Drops the tree, sooner than `drop` would.
    pub fn free(self) {
        Spares::default().reclaim(vec![self.root.node]);
    }
}
