//! The bottom of the tree: a few sorted leaves in one allocation, with their inner hashes.

use std::cmp::Ordering;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use tally_protocol::{Hash, hash_pair};

use super::{Key, Leaf, left_count, order, prefix, side};

/// Larger buckets save forks, but a changed bucket is copied whole. Page files depend on this.
pub(super) const CAPACITY: usize = 16;

const CACHE_LINE: usize = 64;

#[derive(Clone)]
pub(super) struct Bucket<L>(Arc<[Slot<L>]>);

#[derive(Clone, Copy)]
pub(super) struct Slot<L> {
    pub leaf: L,
    /// The hash of the node at which this leaf parts from the next one. It is zero only while the
    /// hashes above the leaf have yet to be computed.
    parting: Hash,
}

impl<L> Slot<L> {
    pub fn new(leaf: L) -> Self {
        Self {
            leaf,
            parting: Hash::ZERO,
        }
    }

    fn is_changed(&self) -> bool {
        self.parting == Hash::ZERO
    }
}

impl<L: Leaf> Bucket<L> {
    /// Hashes what changed among 1 to `CAPACITY` slots, and returns them with their subtree's hash.
    pub fn hashed(slots: &mut [Slot<L>], depth: usize) -> (Self, Hash) {
        let hash = rehash(slots, depth);
        (Self(Arc::from(&*slots)), hash)
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = &L> {
        self.0.iter().map(|slot| &slot.leaf)
    }

    /// The bucket's top is at `depth`.
    pub fn get(&self, key: &Key, depth: usize) -> Option<&L> {
        let mut at = self.guess(key, depth);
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

    /// Where `key` would be if the keys were evenly spread, as hashes nearly are.
    fn guess(&self, key: &Key, depth: usize) -> usize {
        let next_bits = prefix(key).checked_shl(depth as u32).unwrap_or(0) >> 56;
        (next_bits as usize * self.0.len()) >> 8
    }

    /// Fetches the keys that `get` is likely to read.
    pub fn prefetch_near(&self, key: &Key, depth: usize) {
        let at = self.guess(key, depth);
        for slot in self.0.iter().take(at + 3).skip(at.saturating_sub(2)) {
            prefetch_index(slot.leaf.key(), 0);
        }
    }

    pub fn prefetch_start(&self) {
        prefetch_index(&self.0[..], 0);
    }

    pub fn prefetch_all(&self) {
        for offset in (0..size_of_val(&*self.0)).step_by(CACHE_LINE) {
            prefetch_index(self.0[0].leaf.key(), offset);
        }
    }

    /// Appends the union with sorted `leaves`, which replace those with the same key.
    pub fn merge_into(&self, leaves: &[L], merged: &mut Vec<Slot<L>>) {
        let mut old = &self.0[..];
        for leaf in leaves {
            let before = old
                .iter()
                .take_while(|slot| order(slot.leaf.key(), leaf.key()).is_lt())
                .count();
            merged.extend_from_slice(&old[..before]);
            merged.push(Slot::new(*leaf));
            let replaced = old
                .get(before)
                .is_some_and(|slot| slot.leaf.key() == leaf.key());
            old = &old[before + usize::from(replaced)..];
        }
        merged.extend_from_slice(old);
    }

    /// Follows `key` from the bucket's top, whose depth is `siblings.len()`, to at most one leaf.
    pub fn prove(&self, key: &Key, siblings: &mut Vec<Hash>) -> Option<L> {
        let mut slots = self.0.to_vec();
        let mut rest = &mut slots[..];
        while rest.len() > 1 {
            let depth = siblings.len();
            let (left, right) = rest.split_at_mut(left_count(rest, depth, |slot| slot.leaf.key()));
            let (taken, other) = if side(key, depth) == 0 {
                (left, right)
            } else {
                (right, left)
            };
            siblings.push(rehash(other, depth + 1));
            rest = taken;
        }
        rest.first().map(|slot| slot.leaf)
    }
}

/// The hash of the subtree at `depth` with these leaves. A parting with no changed leaf below it
/// still lies between the same two neighbours, so its saved hash holds.
fn rehash<L: Leaf>(slots: &mut [Slot<L>], depth: usize) -> Hash {
    match slots {
        [] => return Hash::ZERO,
        [only] => {
            let hash = only.leaf.hash();
            if only.is_changed() {
                // Any hash will do: an ancestor replaces it, unless there is no next leaf.
                only.parting = hash;
            }
            return hash;
        }
        _ => {}
    }
    let middle = left_count(slots, depth, |slot| slot.leaf.key());
    let parts_here = 0 < middle && middle < slots.len();
    if parts_here && !slots.iter().any(Slot::is_changed) {
        return slots[middle - 1].parting;
    }
    let (left, right) = slots.split_at_mut(middle);
    let hash = hash_pair(&rehash(left, depth + 1), &rehash(right, depth + 1));
    if parts_here {
        left[middle - 1].parting = hash;
    }
    hash
}
