//! Walks that overlap their cache misses.
//!
//! A tree is far larger than the cache, and a recursive walk waits for each node before it asks
//! for the next. Here many walks go in step and only load, so the processor waits for all at once.

use std::hint::black_box;
use std::sync::Arc;

use super::{Key, Leaf, Node, Subtree, Tree, side};

/// Walks that go in step: enough to overlap, few enough that what they load stays in the cache.
pub(crate) const WALKS: usize = 64;

/// One key's way down a tree.
pub(super) struct Walk<'a, L> {
    pub key: &'a Key,
    pub at: &'a Subtree<L>,
    pub depth: usize,
}

/// Moves every walk past its last fork, and loads the bucket there. `passing` sees each subtree
/// that a walk leaves to one side.
pub(super) fn descend<L: Leaf>(walks: &mut [Walk<L>], passing: impl Fn(&Subtree<L>)) {
    let mut descending = true;
    while std::mem::take(&mut descending) {
        for Walk { key, at, depth } in walks.iter_mut() {
            if let Node::Fork(children) = &at.node {
                let taken = side(key, *depth);
                passing(&children[1 - taken]);
                (*at, *depth, descending) = (&children[taken], *depth + 1, true);
            }
        }
    }
    for walk in walks {
        if let Node::Bucket(bucket) = &walk.at.node {
            bucket.load_into_cache();
        }
    }
}

impl<L: Leaf> Subtree<L> {
    /// Loads what inserting `leaves` will read: their paths, and the counts of the nodes beside.
    pub(super) fn load_paths(&self, leaves: &[L], depth: usize) {
        let walk = |leaf| Walk {
            key: L::key(leaf),
            at: self,
            depth,
        };
        descend(&mut leaves.iter().map(walk).collect::<Vec<_>>(), |beside| {
            beside.node.load_count()
        });
    }
}

impl<L: Leaf> Node<L> {
    fn load_count(&self) {
        match self {
            Self::Fork(children) => _ = black_box(Arc::strong_count(children)),
            Self::Bucket(bucket) => bucket.load_count(),
            Self::Empty | Self::Stored(_) => {}
        }
    }
}

impl<L: Leaf> Tree<L> {
    /// Drops the tree, in about half the time that `drop` takes.
    pub fn free(self) {
        let (mut waiting, mut step) = (vec![self.root.node], Vec::with_capacity(WALKS));
        while !waiting.is_empty() {
            step.extend(waiting.drain(waiting.len().saturating_sub(WALKS)..));
            for node in &step {
                node.load_count();
                if let Node::Fork(children) = node {
                    black_box(children[1].newest);
                }
            }
            for node in step.drain(..) {
                if let Node::Fork(children) = node {
                    waiting.extend(
                        Arc::into_inner(children)
                            .into_iter()
                            .flatten()
                            .map(|c| c.node),
                    );
                }
            }
        }
    }
}
