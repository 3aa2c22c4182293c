//! Builds a tree from sorted lists of leaves, a range of keys at a time on every thread.
//!
//! Each leaf is hashed once, and little more than the tree is ever in memory.

use std::ops::Range;

use tally_protocol::Hash;

use super::{Key, Leaf, Node, Subtree, Tree, is_below, order, side};

/// About as many as one thread reads at a time, in a few megabytes.
const LEAVES_PER_READ: u64 = 1 << 16;

/// Leaves that should be in the order of their keys.
pub(crate) trait Sorted<L>: Sync {
    type Error: Send;

    fn count(&self) -> u64;
    fn key(&self, at: u64) -> Result<Key, Self::Error>;
    /// Each leaf is asked for exactly once.
    fn read(&self, places: Range<u64>, out: &mut Vec<L>) -> Result<(), Self::Error>;
    fn out_of_order(&self) -> Self::Error;
}

struct Loader<'a, S> {
    lists: &'a [S],
    /// Otherwise only the root's hash comes out right.
    keeps_nodes: bool,
}

impl<L: Leaf> Tree<L> {
    /// Where several lists have a key, the last one's leaf counts.
    pub fn load<S: Sorted<L>>(lists: &[S]) -> Result<Self, S::Error> {
        let keeps_nodes = true;
        Ok(Self {
            root: Loader { lists, keeps_nodes }.root()?,
            disk: None,
        })
    }

    /// The root that [`Self::load`] would give, in very little memory.
    pub fn root_of<S: Sorted<L>>(lists: &[S]) -> Result<Hash, S::Error> {
        let keeps_nodes = false;
        Ok(Loader { lists, keeps_nodes }.root()?.hash)
    }
}

impl<S> Loader<'_, S> {
    fn root<L: Leaf>(&self) -> Result<Subtree<L>, S::Error>
    where
        S: Sorted<L>,
    {
        let all = self.lists.iter().map(|list| 0..list.count());
        self.subtree(all.collect(), [0; _], 0)
    }

    /// The node at `depth` on the way to `key`, whose leaves should be at these places of the lists.
    fn subtree<L: Leaf>(
        &self,
        places: Vec<Range<u64>>,
        key: Key,
        depth: usize,
    ) -> Result<Subtree<L>, S::Error>
    where
        S: Sorted<L>,
    {
        // A list has no key twice, so a long one makes this node a fork.
        let is_long = |places: &Range<u64>| places.end - places.start > LEAVES_PER_READ;
        let Some(long) = places.iter().position(is_long) else {
            return self.read(places, &key, depth);
        };
        if depth == 8 * size_of::<Key>() {
            return Err(self.lists[long].out_of_order());
        }
        let (mut left, mut right) = (Vec::new(), Vec::new());
        for (list, Range { start, end }) in self.lists.iter().zip(places) {
            let (mut low, mut high) = (start, end);
            while low < high {
                let middle = low.midpoint(high);
                match side(&list.key(middle)?, depth) {
                    0 => low = middle + 1,
                    _ => high = middle,
                }
            }
            left.push(start..low);
            right.push(low..end);
        }
        let mut on_the_right = key;
        on_the_right[depth / 8] |= 0x80 >> (depth % 8);
        let (left, right) = rayon::join(
            || self.subtree(left, key, depth + 1),
            || self.subtree(right, on_the_right, depth + 1),
        );
        Ok(Subtree::fork([left?, right?]))
    }

    fn read<L: Leaf>(
        &self,
        places: Vec<Range<u64>>,
        key: &Key,
        depth: usize,
    ) -> Result<Subtree<L>, S::Error>
    where
        S: Sorted<L>,
    {
        let count: u64 = places.iter().map(|it| it.end - it.start).sum();
        let mut leaves = Vec::with_capacity(count as usize);
        let is_below = |it: &L| is_below(it.key(), key, depth);
        for (list, places) in self.lists.iter().zip(places).rev() {
            let first = leaves.len();
            list.read(places, &mut leaves)?;
            let read = &leaves[first..];
            if !read.is_sorted_by(|a, b| order(a.key(), b.key()).is_lt())
                || !read.first().into_iter().chain(read.last()).all(is_below)
            {
                return Err(list.out_of_order());
            }
        }
        if self.lists.len() > 1 {
            leaves.sort_by(|a, b| order(a.key(), b.key()));
            leaves.dedup_by(|a, b| order(a.key(), b.key()).is_eq());
        }
        let mut subtree = Node::Empty.with(&Hash::ZERO, &leaves, depth, Vec::new());
        if !self.keeps_nodes {
            subtree.node = Node::Empty;
        }
        Ok(subtree)
    }
}
