//! Walks that overlap their cache misses.
//!
//! A tree is far larger than the cache, and a recursive walk waits for each node before it asks
//! for the next. Here many walks go in step, and each node is asked for before it is needed.

use std::slice;

use prefetch_index::prefetch_index;

use super::spares::Spares;
use super::{CACHE_LINE, Fork, Key, Leaf, Node, Tree, side};

/// Walks that go in step: enough to overlap, few enough that what they load stays in the cache.
pub(super) const WALKS: usize = 64;

/// One key's way down a tree.
pub(super) struct Walk<'a, L> {
    pub key: &'a Key,
    pub at: &'a Node<L>,
    pub depth: usize,
}

/// Moves every walk past its last fork. `prefetch` is given each node that a walk comes to.
pub(super) fn descend<L: Leaf>(walks: &mut [Walk<L>], prefetch: impl Fn(&Node<L>)) {
    let mut descending = true;
    while std::mem::take(&mut descending) {
        for Walk { key, at, depth } in walks.iter_mut() {
            if let Node::Fork(fork) = at {
                (*at, *depth, descending) = (&fork.nodes[side(key, *depth)], *depth + 1, true);
                prefetch(at);
            }
        }
    }
}

/// Visits the leaves under these neighbouring nodes that were written at `height` or later.
pub(super) fn visit_since<L: Leaf, E>(
    nodes: &[&Node<L>],
    height: u64,
    visit: &mut impl FnMut(&L) -> Result<(), E>,
) -> Result<(), E> {
    if nodes.iter().any(|node| matches!(node, Node::Fork(_))) {
        let mut below = Vec::with_capacity(2 * nodes.len());
        for node in nodes {
            match node {
                Node::Fork(fork) if fork.newest >= height => {
                    fork.nodes.iter().for_each(Node::prefetch_start);
                    below.extend(&fork.nodes);
                }
                Node::Bucket(_) | Node::Pack(_) => below.push(node),
                Node::Empty | Node::Fork(_) | Node::Stored(..) => {}
            }
        }
        return (below.chunks(WALKS)).try_for_each(|nodes| visit_since(nodes, height, visit));
    }
    for node in nodes {
        match node {
            Node::Bucket(bucket) => bucket.prefetch_all(),
            Node::Pack(pack) if pack.newest() >= height => pack.prefetch_heights(),
            _ => {}
        }
    }
    // A pack's heights show which of its rows to fetch, as a bit for each.
    let fetch_recent = |node: &&Node<L>| match node {
        Node::Pack(pack) if pack.newest() >= height => {
            let pack = pack.open();
            let recent = pack.since(height).inspect(|at| pack.prefetch_leaf(*at));
            recent.fold(0u64, |bits, at| bits | 1 << at)
        }
        _ => 0,
    };
    let recent: Vec<_> = nodes.iter().map(fetch_recent).collect();
    for (node, mut recent) in nodes.iter().zip(recent) {
        match node {
            Node::Bucket(bucket) => {
                let mut leaves = bucket.leaves().filter(|leaf| leaf.height() >= height);
                leaves.try_for_each(&mut *visit)?;
            }
            Node::Pack(pack) => {
                while recent != 0 {
                    visit(&pack.open().leaf(recent.trailing_zeros() as usize))?;
                    recent &= recent - 1;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

impl<L: Leaf> Node<L> {
    /// Fetches the reference count, which lies just before what it counts, and a fork's children.
    #[inline(always)]
    pub(super) fn prefetch_start(&self) {
        match self {
            Self::Fork(fork) => prefetch_index(slice::from_ref(&**fork), 0),
            Self::Bucket(bucket) => bucket.prefetch_start(),
            Self::Pack(pack) => pack.prefetch_start(),
            Self::Empty | Self::Stored(..) => {}
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_leaves(&self) {
        match self {
            Self::Bucket(bucket) => bucket.prefetch_all(),
            Self::Pack(pack) => pack.prefetch_all(),
            _ => {}
        }
    }

    /// Fetches all of a fork, or what leads to the rest of a pack.
    #[inline(always)]
    pub(super) fn prefetch_links(&self) {
        match self {
            Self::Fork(fork) => fork.prefetch(),
            Self::Pack(pack) => pack.prefetch_start(),
            _ => {}
        }
    }
}

impl<L> Fork<L> {
    #[inline(always)]
    pub(super) fn prefetch(&self) {
        prefetch_index(slice::from_ref(self), 0);
        prefetch_index(&self.hashes[0].0[..], CACHE_LINE - 1);
    }
}

impl<L: Leaf> Tree<L> {
    /// Drops the tree, sooner than `drop` would.
    pub fn free(self) {
        Spares::default().reclaim(vec![self.root.node]);
    }
}
