//! The bottom of the tree: a few sorted leaves in one allocation, with their inner hashes.

use std::hint::black_box;
use std::sync::Arc;

use tally_protocol::{Hash, hash_pair};

use super::{Key, Leaf, left_count, order, side};

/// Larger buckets save forks, but a changed bucket is copied whole. Page files depend on this.
pub(super) const CAPACITY: usize = 16;

#[derive(Clone)]
pub(super) struct Bucket<L>(Arc<[Slot<L>]>);

#[derive(Clone, Copy)]
pub(super) struct Slot<L> {
    pub leaf: L,
    /// The hash of the node at which this leaf parts from the next one.
    parting: Hash,
    /// Whether the hashes above this leaf have yet to be computed.
    changed: bool,
}

impl<L> Slot<L> {
    pub fn new(leaf: L) -> Self {
        Self {
            leaf,
            parting: Hash::ZERO,
            changed: true,
        }
    }
}

impl<L: Leaf> Bucket<L> {
    /// Hashes what changed among 1 to `CAPACITY` slots, and returns them with their subtree's hash.
    pub fn seal(slots: &mut [Slot<L>], depth: usize) -> (Self, Hash) {
        let hash = rehash(slots, depth);
        (Self(Arc::from(&*slots)), hash)
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = &L> {
        self.0.iter().map(|slot| &slot.leaf)
    }

    pub fn get(&self, key: &Key) -> Option<&L> {
        self.leaves().find(|leaf| leaf.key() == key)
    }

    pub fn load_count(&self) {
        black_box(Arc::strong_count(&self.0));
    }

    pub fn load_into_cache(&self) {
        for slot in self.0.iter() {
            black_box((slot.leaf.key()[0], slot.leaf.height(), slot.changed));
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
            only.changed = false;
            return only.leaf.hash();
        }
        _ => {}
    }
    let middle = left_count(slots, depth, |slot| slot.leaf.key());
    let parts_here = 0 < middle && middle < slots.len();
    if parts_here && !slots.iter().any(|slot| slot.changed) {
        return slots[middle - 1].parting;
    }
    let (left, right) = slots.split_at_mut(middle);
    let hash = hash_pair(&rehash(left, depth + 1), &rehash(right, depth + 1));
    if parts_here {
        left[middle - 1].parting = hash;
    }
    hash
}
