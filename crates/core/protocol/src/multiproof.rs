//! One proof for several leaves of a [`ListTree`].
//!
//! It holds each sibling that the leaves need and that cannot be computed from them, level by level
//! from the lowest, and from left to right. Neighbouring leaves share most of theirs.

use crate::{Hash, ListTree, hash_pairs};

impl ListTree {
    /// `indexes` must rise, and be in the list.
    pub fn multiproof(&self, indexes: &[u32]) -> Vec<Hash> {
        let (mut known, mut proof) = (indexes.to_vec(), Vec::new());
        let levels = (0..).map(|level| self.level(level));
        for nodes in levels.take_while(|nodes| nodes.len() > 1) {
            for pair in known.chunk_by(|a, b| a / 2 == b / 2) {
                if let [alone] = pair {
                    proof.extend(nodes.get(*alone as usize ^ 1));
                }
            }
            known.iter_mut().for_each(|index| *index /= 2);
            known.dedup();
        }
        proof
    }
}

/// The part of a list tree that a multiproof has shown, which is enough for each of its leaves' paths.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PartialTree {
    /// From the leaves up to the root's children.
    levels: Vec<Level>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct Level {
    /// Rising. Each node is beside its sibling, but for an odd last one.
    indexes: Vec<u32>,
    nodes: Vec<Hash>,
}

impl PartialTree {
    /// `None` unless `proof` shows exactly these leaves, at these rising indexes, in the list of
    /// `count` leaves under `root`. No leaves need no proof.
    pub fn check(
        root: &Hash,
        count: u32,
        indexes: &[u32],
        leaves: &[Hash],
        proof: &[Hash],
    ) -> Option<Self> {
        if indexes.len() != leaves.len()
            || !indexes.is_sorted_by(|a, b| a < b)
            || indexes.last().is_some_and(|last| *last >= count)
        {
            return None;
        }
        let mut known = Level {
            indexes: indexes.to_vec(),
            nodes: leaves.to_vec(),
        };
        let (mut width, mut proof, mut levels) = (count, proof.iter(), Vec::new());
        while width > 1 && !leaves.is_empty() {
            let level = known.with_siblings(width, &mut proof)?;
            known = level.parents();
            levels.push(level);
            width = width.div_ceil(2);
        }
        let is_shown = known.nodes.iter().all(|top| top == root) && proof.next().is_none();
        is_shown.then_some(Self { levels })
    }

    /// As [`ListTree::path`], for a leaf that was checked.
    pub fn path(&self, index: u32) -> Vec<Hash> {
        let sibling = |(level, height): (&Level, u32)| {
            let at = level.indexes.binary_search(&((index >> height) ^ 1));
            at.ok().map(|at| level.nodes[at])
        };
        self.levels.iter().zip(0..).filter_map(sibling).collect()
    }

    /// In bytes.
    pub fn memory(&self) -> usize {
        let nodes = self.levels.iter().map(|level| level.nodes.len());
        nodes.sum::<usize>() * (size_of::<Hash>() + size_of::<u32>())
    }
}

impl Level {
    fn with_siblings<'a>(
        &self,
        width: u32,
        proof: &mut impl Iterator<Item = &'a Hash>,
    ) -> Option<Self> {
        let mut known = self.indexes.iter().zip(&self.nodes).peekable();
        let mut level = Self::default();
        while let Some((&first, _)) = known.peek().copied() {
            for index in (first & !1..=first | 1).filter(|index| *index < width) {
                let node = known.next_if(|(at, _)| **at == index).map(|(_, node)| node);
                level.nodes.push(*node.or_else(|| proof.next())?);
                level.indexes.push(index);
            }
        }
        Some(level)
    }

    fn parents(&self) -> Self {
        let (paired, odd) = self.nodes.split_at(self.nodes.len() & !1);
        let mut nodes = vec![Hash::ZERO; paired.len() / 2];
        hash_pairs(paired, &mut nodes);
        nodes.extend(odd);
        let indexes = self.indexes.iter().step_by(2).map(|it| it / 2).collect();
        Self { indexes, nodes }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    /// A list, and the indexes and leaves of a part of it.
    fn parts() -> impl Strategy<Value = (ListTree, Vec<u32>, Vec<Hash>)> {
        (vec(any::<([u8; 32], u8)>(), 0..200), any::<u8>()).prop_map(|(list, share)| {
            let tree = ListTree::new(list.iter().map(|(leaf, _)| Hash(*leaf)).collect());
            let chosen = list.iter().zip(0..).filter(|((_, lot), _)| *lot <= share);
            let (indexes, leaves) = chosen.map(|((leaf, _), at)| (at, Hash(*leaf))).unzip();
            (tree, indexes, leaves)
        })
    }

    fn check(
        of: &ListTree,
        indexes: &[u32],
        leaves: &[Hash],
        proof: &[Hash],
    ) -> Option<PartialTree> {
        PartialTree::check(&of.root(), of.leaves().len() as u32, indexes, leaves, proof)
    }

    proptest! {
        #[test]
        fn each_path_is_the_whole_trees((tree, indexes, leaves) in parts()) {
            let part = check(&tree, &indexes, &leaves, &tree.multiproof(&indexes)).unwrap();
            for index in indexes {
                prop_assert_eq!(part.path(index), tree.path(index as usize));
            }
        }

        #[test]
        fn any_change_is_refused((tree, mut indexes, mut leaves) in parts(), how in 0..6, at: Index) {
            let mut proof = tree.multiproof(&indexes);
            match how {
                0 if !proof.is_empty() => at.get_mut(&mut proof).0[0] ^= 1,
                1 if !proof.is_empty() => _ = proof.pop(),
                2 if !leaves.is_empty() => at.get_mut(&mut leaves).0[0] ^= 1,
                3 if !leaves.is_empty() => *at.get_mut(&mut indexes) += 1,
                4 if !leaves.is_empty() => _ = leaves.pop(),
                _ => proof.push(Hash::ZERO),
            }
            prop_assert_eq!(check(&tree, &indexes, &leaves, &proof), None);
        }
    }
}
