//! The keys that one block names, each fetched once before judging starts.

use rayon::prelude::*;
use tally_protocol::sparse::Key;

use crate::StorageError;
use crate::tree::{Leaf, Tree, WALKS, prefix};

/// A key, and the index of the tree that it belongs to.
pub(crate) type Place = (u32, Key);

pub(crate) struct Touched<L> {
    /// Sorted and distinct.
    places: Vec<Place>,
    /// For each place, its leaf as the block has left it so far.
    leaves: Vec<Option<L>>,
    /// For each mention in the block, in order, an index into the other two.
    slots: Vec<u32>,
}

impl<L: Leaf> Touched<L> {
    /// A place in a tree that does not exist has no leaf.
    pub fn fetch(trees: &[Tree<L>], mentions: &[Place]) -> Result<Self, StorageError> {
        let mut order: Vec<(u64, u32, u32)> = (mentions.iter().zip(0..))
            .map(|((tree, key), mention)| (prefix(key), *tree, mention))
            .collect();
        order.par_sort_unstable_by(|a, b| {
            let whole = |mention: u32| &mentions[mention as usize];
            (a.1, a.0)
                .cmp(&(b.1, b.0))
                .then_with(|| whole(a.2).cmp(whole(b.2)))
        });
        let mut places = Vec::with_capacity(mentions.len());
        let mut slots = vec![0; mentions.len()];
        for (_, _, mention) in order {
            let place = &mentions[mention as usize];
            if places.last() != Some(place) {
                places.push(*place);
            }
            slots[mention as usize] = places.len() as u32 - 1;
        }

        let no_tree = Tree::default();
        let mut leaves = vec![None; places.len()];
        (leaves
            .par_chunks_mut(WALKS)
            .zip(places.par_chunks(WALKS))
            .with_max_len(1))
        .try_for_each(|(leaves, places)| {
            let tree = |index: u32| trees.get(index as usize).unwrap_or(&no_tree);
            Tree::get_each(
                places.iter().map(|(index, key)| (tree(*index), key)),
                leaves,
            )
        })?;
        Ok(Self {
            places,
            leaves,
            slots,
        })
    }

    pub fn get(&self, mention: usize) -> Option<&L> {
        self.leaves[self.slots[mention] as usize].as_ref()
    }

    pub fn set(&mut self, mention: usize, leaf: L) {
        self.leaves[self.slots[mention] as usize] = Some(leaf);
    }

    /// Inserts the leaves that were written at `height`.
    pub fn commit(&self, trees: &mut [Tree<L>], height: u64) -> Result<(), StorageError> {
        trees
            .par_iter_mut()
            .enumerate()
            .try_for_each(|(index, tree)| {
                let start = |index| {
                    self.places
                        .partition_point(|(tree, _)| (*tree as usize) < index)
                };
                let leaves = self.leaves[start(index)..start(index + 1)].iter().flatten();
                tree.insert(
                    &leaves
                        .filter(|leaf| leaf.height() == height)
                        .copied()
                        .collect::<Vec<_>>(),
                )
            })
    }
}
