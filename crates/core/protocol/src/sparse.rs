//! Sparse Merkle trees, defined by their contents alone: an empty subtree is 32 zero bytes, a
//! subtree with one leaf is that leaf's hash, and any other is the hash of its two halves. Keys are
//! read from the most significant bit, and 0 goes left.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, ProofError, hash_pair};

pub type Key = [u8; 32];

/// What a tree maps keys to.
pub trait Value {
    fn leaf_hash(&self, key: &Key) -> Hash;
}

#[inline]
pub fn goes_right(key: &Key, depth: usize) -> bool {
    key[depth / 8] >> (7 - depth % 8) & 1 == 1
}

/// The root of the subtree at `depth` that holds `leaves`: keys, sorted and distinct, each with its
/// leaf hash.
pub fn subtree_root(leaves: &[(Key, Hash)], depth: usize) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [(_, leaf)] => *leaf,
        _ => {
            let (left, right) =
                leaves.split_at(leaves.partition_point(|(key, _)| !goes_right(key, depth)));
            hash_pair(
                &subtree_root(left, depth + 1),
                &subtree_root(right, depth + 1),
            )
        }
    }
}

/// Shows a key's value, or that it has none.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SparseProof<V> {
    /// From the root down to the first subtree on the key's way that has at most one leaf.
    pub siblings: Vec<Hash>,
    /// That subtree's leaf, which may be another key's.
    pub leaf: Option<(Key, V)>,
}

impl<V: Value> SparseProof<V> {
    /// The root that this proof leads to for `key`, and the key's value under that root.
    pub fn resolve(&self, key: &Key) -> Result<(Hash, Option<&V>), ProofError> {
        let depth = self.siblings.len();
        let on_the_way =
            |other: &Key| (0..depth).all(|d| goes_right(other, d) == goes_right(key, d));
        if depth > 256
            || self
                .leaf
                .as_ref()
                .is_some_and(|(other, _)| !on_the_way(other))
        {
            return Err(ProofError("the tree path is for another key"));
        }
        let mut node = self
            .leaf
            .as_ref()
            .map_or(Hash::ZERO, |(key, value)| value.leaf_hash(key));
        for (depth, sibling) in self.siblings.iter().enumerate().rev() {
            node = if goes_right(key, depth) {
                hash_pair(sibling, &node)
            } else {
                hash_pair(&node, sibling)
            };
        }
        Ok((
            node,
            self.leaf
                .as_ref()
                .filter(|(found, _)| found == key)
                .map(|(_, value)| value),
        ))
    }
}
