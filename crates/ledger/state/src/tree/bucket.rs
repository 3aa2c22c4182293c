//! The bottom of the tree: a few sorted leaves in one allocation, with their inner hashes.

use std::cmp::Ordering;

use prefetch_index::prefetch_index;
use tally_protocol::{Hash, hash_pair};
use triomphe::Arc;

use super::{CACHE_LINE, Key, Leaf, even_place, left_count, order, side};

/// Larger buckets save forks, but a changed bucket is copied whole. Page files depend on this.
pub(super) const CAPACITY: usize = 16;

#[derive(Clone)]
pub(super) struct Bucket<L>(Arc<[Slot<L>]>);

#[derive(Clone, Copy)]
pub(super) struct Slot<L> {
    pub leaf: L,
    /// The hash of the node at which this leaf parts from the next one, if there is one.
    pub parting: Hash,
}

impl<L: Leaf> Bucket<L> {
    pub fn new(slots: &[Slot<L>]) -> Self {
        Self(slots.into())
    }

    pub fn is_unique(&self) -> bool {
        self.0.is_unique()
    }

    /// The bucket must be unique.
    pub fn slots_mut(&mut self) -> &mut [Slot<L>] {
        Arc::get_mut(&mut self.0).expect("a new bucket has no other owner")
    }

    pub fn slots(&self) -> &[Slot<L>] {
        &self.0
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = &L> {
        self.0.iter().map(|slot| &slot.leaf)
    }

    /// The bucket's top is at `depth`.
    pub fn get(&self, key: &Key, depth: usize) -> Option<&L> {
        let mut at = even_place(key, depth, self.0.len());
        let toward = order(key, self.0[at].leaf.key());
        loop {
            let leaf = &self.0.get(at)?.leaf;
            match order(key, leaf.key()) {
                Ordering::Equal => return Some(leaf),
                onward if onward == toward => at = at.checked_add_signed(toward as isize)?,
                _ => return None,
            }
        }
    }

    /// Fetches the keys that `get` is likely to read.
    pub fn prefetch_near(&self, key: &Key, depth: usize) {
        let at = even_place(key, depth, self.0.len());
        for slot in self.0.iter().take(at + 3).skip(at.saturating_sub(2)) {
            prefetch_index(slot.leaf.key(), 0);
        }
    }

    pub fn prefetch_start(&self) {
        prefetch_index(&self.0[..], 0);
    }

    pub fn prefetch_all(&self) {
        let start = self.0[0].leaf.key();
        for line in 0..=size_of_val(&*self.0) / CACHE_LINE {
            prefetch_index(start, line * CACHE_LINE);
        }
    }

    /// Follows `key` from the bucket's top, whose depth is `siblings.len()`, to at most one leaf.
    pub fn prove(&self, key: &Key, siblings: &mut Vec<Hash>) -> Option<L> {
        let mut rest = self.slots();
        while rest.len() > 1 {
            let depth = siblings.len();
            let halves: [_; 2] = rest
                .split_at(left_count(rest, depth, |slot| slot.leaf.key()))
                .into();
            let taken = side(key, depth);
            siblings.push(hash_of(halves[1 - taken], depth + 1));
            rest = halves[taken];
        }
        rest.first().map(|slot| slot.leaf)
    }
}

/// The hash of the subtree at `depth` with these neighbouring slots.
fn hash_of<L: Leaf>(slots: &[Slot<L>], depth: usize) -> Hash {
    match slots {
        [] => Hash::ZERO,
        [only] => only.leaf.hash(),
        _ => match slots.split_at(left_count(slots, depth, |slot| slot.leaf.key())) {
            ([.., last], [_, ..]) => last.parting,
            (left, right) => hash_pair(&hash_of(left, depth + 1), &hash_of(right, depth + 1)),
        },
    }
}
