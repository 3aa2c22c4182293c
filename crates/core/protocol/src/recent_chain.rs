//! The newest part of the tree of header hashes, from which a witness's anchor gets its path to a
//! fresh reference block without a call to a replica.

use std::collections::VecDeque;

use crate::{
    BlockPath, Hash, Header, ProofError, hash_pair,
    list_tree::{join_peaks, path_in_prefix, siblings},
    state_proof::require,
};

/// Takes about 64 bytes for each block of its window.
#[derive(Debug, Clone)]
pub struct RecentChain {
    window: u64,
    /// How many headers the chain has: the newest height plus 1.
    count: u64,
    /// For each level, its last few full subtrees' roots.
    levels: Vec<VecDeque<Hash>>,
}

impl RecentChain {
    /// Starts with `first.header` as its newest block. `first` is under `tip`, which must be later
    /// unless it is block 0. In time it holds the paths of the last `window` blocks.
    pub fn new(window: u64, first: &BlockPath, tip: &Header) -> Result<Self, ProofError> {
        first.check(tip)?;
        let mut chain = Self {
            window,
            count: first.header.height,
            levels: vec![VecDeque::new(); u64::BITS as usize],
        };
        for ((level, index), node) in siblings(tip.height, chain.count).zip(&first.path) {
            if index % 2 == 0 {
                chain.levels[level as usize].push_back(*node);
            }
        }
        chain.push(&first.header)?;
        Ok(chain)
    }

    pub fn height(&self) -> u64 {
        self.count - 1
    }

    /// Fails, and changes nothing, unless `header` is the next block of this very chain.
    pub fn push(&mut self, header: &Header) -> Result<(), ProofError> {
        let follows = header.height == self.count && self.root() == Some(header.chain_root);
        require(follows, "the block does not follow the one before")?;
        let mut node = header.hash();
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            let left = nodes
                .back()
                .copied()
                .filter(|_| self.count >> level & 1 == 1);
            nodes.push_back(node);
            if nodes.len() as u64 > (self.window >> level) + 2 {
                nodes.pop_front();
            }
            match left {
                Some(left) => node = hash_pair(&left, &node),
                None => break,
            }
        }
        self.count += 1;
        Ok(())
    }

    /// The path of block `anchor` under block `reference`, which is recent. `None` if the anchor is
    /// later than that, or too old: then fetch a path for [`Self::path_from`].
    pub fn path(&self, anchor: u64, reference: u64) -> Option<Vec<Hash>> {
        self.path_with(anchor, reference, |_, _| None)
    }

    /// Brings `known`, a path under the recent block `under`, up to `reference`.
    pub fn path_from(&self, known: &BlockPath, under: u64, reference: u64) -> Option<Vec<Hash>> {
        let anchor = known.header.height;
        self.path_with(anchor, reference, |level, index| {
            let mut nodes = siblings(under, anchor).zip(&known.path);
            let (_, node) = nodes.find(|(place, _)| *place == (level, index))?;
            (index < under >> level).then_some(*node)
        })
    }

    fn path_with(
        &self,
        anchor: u64,
        reference: u64,
        older: impl Fn(u32, u64) -> Option<Hash>,
    ) -> Option<Vec<Hash>> {
        if anchor >= reference {
            return (anchor == reference).then(Vec::new);
        }
        let node = |level, index| {
            self.node(level, index)
                .or_else(|| older(level, index))
                .ok_or(())
        };
        path_in_prefix(reference, anchor, node).ok()
    }

    fn node(&self, level: u32, index: u64) -> Option<Hash> {
        let nodes = &self.levels[level as usize];
        let first = (self.count >> level).checked_sub(nodes.len() as u64)?;
        nodes
            .get(index.checked_sub(first)?.try_into().ok()?)
            .copied()
    }

    fn root(&self) -> Option<Hash> {
        let levels = (0..self.levels.len())
            .rev()
            .filter(|level| self.count >> level & 1 == 1);
        let peaks: Option<Vec<_>> = levels
            .map(|level| self.levels[level].back().copied())
            .collect();
        Some(join_peaks(&peaks?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ListTree, testing::TestNetwork};

    const WINDOW: u64 = 16;

    /// Each header with the tree beneath its `chain_root`.
    fn chain(length: u64) -> Vec<(Header, ListTree)> {
        let (genesis, mut hashes) = (TestNetwork::default().genesis.header(), Vec::new());
        let block = |height| {
            let tree = ListTree::new(hashes.clone());
            let header = Header {
                height,
                chain_root: tree.root(),
                ..genesis.clone()
            };
            hashes.push(header.hash());
            (header, tree)
        };
        (0..length).map(block).collect()
    }

    #[test]
    fn any_anchor_gets_its_true_path_wherever_the_window_began() {
        let blocks = chain(90);
        let path = |anchor: u64, under: u64| BlockPath {
            header: blocks[anchor as usize].0.clone(),
            path: if anchor == under {
                Vec::new()
            } else {
                blocks[under as usize].1.path(anchor as usize)
            },
        };
        for first in 0..40 {
            let tip = first + 1 + first % 5;
            let mut recent =
                RecentChain::new(WINDOW, &path(first, tip), &blocks[tip as usize].0).unwrap();
            for reference in first + 1..88 {
                recent.push(&blocks[reference as usize].0).unwrap();
                for anchor in 0..=reference {
                    let expected = Some(path(anchor, reference).path);
                    let found = recent.path(anchor, reference);
                    let is_recent = anchor >= first && anchor + WINDOW > reference;
                    assert!(found == expected || (found.is_none() && !is_recent));
                    let earlier = reference.saturating_sub(WINDOW / 2).max(first);
                    for under in [earlier, reference + 2]
                        .into_iter()
                        .filter(|it| *it > anchor)
                    {
                        assert_eq!(
                            recent.path_from(&path(anchor, under), under, reference),
                            expected
                        );
                    }
                }
                assert_eq!(recent.path(reference + 1, reference), None);
            }
        }
    }

    #[test]
    fn a_gap_or_another_chain_is_refused() {
        let blocks = chain(3);
        let first = BlockPath {
            header: blocks[0].0.clone(),
            path: Vec::new(),
        };
        let mut recent = RecentChain::new(WINDOW, &first, &first.header).unwrap();
        assert!(recent.push(&blocks[2].0).is_err());
        recent
            .push(&Header {
                supply: 1,
                ..blocks[1].0.clone()
            })
            .unwrap();
        assert!(recent.push(&blocks[2].0).is_err());
        assert_eq!(recent.height(), 1);
    }
}
