//! The keys that one block names, each fetched once before judging starts.

use std::ops::Range;

use prefetch_index::prefetch_index;
use rayon::prelude::*;
use tally_protocol::sparse::Key;

use crate::StorageError;
use crate::tree::{Leaf, Tree, prefix, read_ahead};

const MENTIONS_AHEAD: usize = 8;

/// A key, and the index of the tree that it belongs to.
pub(crate) type Place = (u32, Key);

pub(crate) struct Touched<L> {
    parts: Vec<Part<L>>,
    /// For each distinct place, in order, its leaf as the block has left it so far.
    leaves: Vec<Option<L>>,
    /// For each mention in the block, in order, an index into `leaves`.
    slots: Vec<u32>,
}

/// One tree's share of the places.
struct Part<L> {
    index: usize,
    /// A clone with their paths in memory.
    tree: Tree<L>,
    places: Range<usize>,
}

impl<L: Leaf> Touched<L> {
    /// A place in a tree that does not exist has no leaf.
    pub fn fetch<'a>(
        tree: impl Fn(usize) -> Option<&'a Tree<L>>,
        mentions: &[Place],
    ) -> Result<Self, StorageError> {
        // As one number, which sorts fastest: the tree, the start of the key, and the mention.
        let number = |((tree, key), mention): (&Place, u32)| {
            u128::from(*tree) << 96 | u128::from(prefix(key)) << 32 | u128::from(mention)
        };
        let key = |number: &u128| &mentions[*number as u32 as usize].1;
        let mut order: Vec<u128> = mentions.iter().zip(0..).map(number).collect();
        order.sort_unstable();
        let (mut parts, mut keys) = (Vec::new(), Vec::with_capacity(mentions.len()));
        let mut slots = vec![0; mentions.len()];
        for in_one_tree in order.chunk_by_mut(|a, b| a >> 96 == b >> 96) {
            let (index, first) = ((in_one_tree[0] >> 96) as usize, keys.len());
            for alike in in_one_tree.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
                alike.sort_unstable_by_key(key);
                for same in alike.chunk_by(|a, b| key(a) == key(b)) {
                    for &number in same {
                        slots[number as u32 as usize] = keys.len() as u32;
                    }
                    keys.push(*key(&same[0]));
                }
            }
            parts.extend(tree(index).map(|tree| Part {
                index,
                tree: tree.clone(),
                places: first..keys.len(),
            }));
        }

        read_ahead(parts.iter().map(|it| (&it.tree, &keys[it.places.clone()])));
        let fetch = |part: &mut Part<L>| part.tree.fetch(&keys[part.places.clone()]);
        parts.par_iter_mut().with_max_len(1).try_for_each(fetch)?;
        let mut leaves = vec![None; keys.len()];
        for Part { tree, places, .. } in &parts {
            tree.get_each(&keys[places.clone()], &mut leaves[places.clone()]);
        }
        Ok(Self {
            parts,
            leaves,
            slots,
        })
    }

    pub fn get(&self, mention: usize) -> Option<&L> {
        // Mentions are judged in order, and their leaves are sorted by key.
        if let Some(&upcoming) = self.slots.get(mention + MENTIONS_AHEAD) {
            prefetch_index(&self.leaves, upcoming as usize);
            prefetch_index(&self.leaves, upcoming as usize + 1);
        }
        self.leaves[self.slots[mention] as usize].as_ref()
    }

    pub fn set(&mut self, mention: usize, leaf: L) {
        self.leaves[self.slots[mention] as usize] = Some(leaf);
    }

    /// Returns the trees that have leaves written at `height`, with those and after their indexes.
    /// `dead` gives earlier states of a tree, whose memory it uses.
    pub fn commit(
        self,
        height: u64,
        mut dead: impl FnMut(usize) -> Vec<Tree<L>>,
    ) -> Vec<(usize, Tree<L>)> {
        let with_dead = |part: Part<L>| (dead(part.index), part);
        let parts: Vec<_> = self.parts.into_iter().map(with_dead).collect();
        let write = |(dead, mut part): (Vec<_>, Part<L>)| {
            let mut new = Vec::with_capacity(part.places.len());
            let leaves = self.leaves[part.places].iter().flatten();
            new.extend(leaves.filter(|leaf| leaf.height() == height));
            part.tree.insert(&new, dead);
            (!new.is_empty()).then_some((part.index, part.tree))
        };
        let parts = parts.into_par_iter().with_max_len(1);
        parts.filter_map(write).collect()
    }
}
