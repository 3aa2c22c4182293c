//! Merkle trees over a list. Each level pairs neighbours and carries an odd last node up as it is,
//! which gives the shape of RFC 6962. The header holds each list's length, and a path is checked
//! against it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, hash_pair, hash_pairs};

/// Its clones share their nodes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListTree {
    /// The leaves first. The last level has one node, or none if the list is empty.
    levels: Arc<[Vec<Hash>]>,
}

impl ListTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(children) = levels.last().filter(|level| level.len() > 1) {
            let (paired, odd) = children.split_at(children.len() & !1);
            let mut parents = Vec::with_capacity(children.len().div_ceil(2));
            parents.resize(paired.len() / 2, Hash::ZERO);
            hash_pairs(paired, &mut parents);
            parents.extend(odd);
            levels.push(parents);
        }
        Self {
            levels: levels.into(),
        }
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    /// Node `i` of a level is the root of up to `1 << level` leaves, from `i << level` on.
    pub fn level(&self, level: usize) -> &[Hash] {
        &self.levels[level.min(self.levels.len() - 1)]
    }

    pub fn root(&self) -> Hash {
        self.levels
            .last()
            .and_then(|top| top.first())
            .copied()
            .unwrap_or(Hash::ZERO)
    }

    /// The siblings of leaf `index`, lowest first.
    pub fn path(&self, index: usize) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.levels.len());
        let siblings = self.levels.iter().zip(0..);
        path.extend(siblings.filter_map(|(nodes, level)| nodes.get((index >> level) ^ 1)));
        path
    }
}

/// Whether `path` shows `leaf` at `index` in the list of `count` leaves under `root`.
#[must_use]
pub fn includes(root: &Hash, count: u64, index: u64, leaf: &Hash, path: &[Hash]) -> bool {
    let (mut node, mut path) = (*leaf, path.iter());
    for (_, sibling_index) in siblings(count, index) {
        let Some(sibling) = path.next() else {
            return false;
        };
        node = if sibling_index % 2 == 0 {
            hash_pair(sibling, &node)
        } else {
            hash_pair(&node, sibling)
        };
    }
    index < count && path.next().is_none() && node == *root
}

/// The path of leaf `index` among the first `count` leaves of a list that is kept elsewhere.
///
/// `full_node(level, i)` gives the root of leaves `i << level` to `(i + 1) << level`, exclusive.
pub fn path_in_prefix<E>(
    count: u64,
    index: u64,
    mut full_node: impl FnMut(u32, u64) -> Result<Hash, E>,
) -> Result<Vec<Hash>, E> {
    siblings(count, index)
        .map(|(level, sibling)| {
            let start = sibling << level;
            let mut peaks = Vec::new();
            let (mut at, width) = (start, (count - start).min(1 << level));
            for peak_level in (0..=level).rev().filter(|bit| width >> bit & 1 == 1) {
                peaks.push(full_node(peak_level, at >> peak_level)?);
                at += 1 << peak_level;
            }
            Ok(join_peaks(&peaks))
        })
        .collect()
}

/// The level and index of each sibling that exists on the way up from a leaf.
pub(crate) fn siblings(count: u64, index: u64) -> impl Iterator<Item = (u32, u64)> {
    let last = count.saturating_sub(1);
    (0..u64::BITS - last.leading_zeros())
        .map(move |level| (level, (index >> level) ^ 1))
        .filter(move |(level, sibling)| *sibling <= last >> level)
}

/// The root of a list, from the roots of its full subtrees, largest first.
pub fn join_peaks(peaks: &[Hash]) -> Hash {
    peaks
        .iter()
        .rev()
        .copied()
        .reduce(|right, left| hash_pair(&left, &right))
        .unwrap_or(Hash::ZERO)
}

/// Enough of a list to append to it and give its root.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    count: u64,
    /// The roots of the full subtrees, largest first: one for each set bit of `count`.
    peaks: Vec<Hash>,
}

impl Frontier {
    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    pub fn push(&mut self, leaf: Hash) {
        let kept = self.peaks.len() - self.count.trailing_ones() as usize;
        self.peaks.push(leaf);
        let merged = join_peaks(&self.peaks[kept..]);
        self.peaks.truncate(kept);
        self.peaks.push(merged);
        self.count += 1;
    }

    pub fn root(&self) -> Hash {
        join_peaks(&self.peaks)
    }
}
