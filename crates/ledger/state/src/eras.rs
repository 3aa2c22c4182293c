//! The nullifier trees of all eras, as the Merkle list whose root a header has.
//!
//! Clones share their structure, so a block pays only for the eras that it changes.

use std::mem;
use std::sync::Arc;

use tally_protocol::{Hash, era_leaf, hash_pair};

use crate::leaves::Spent;
use crate::tree::Tree;

/// At least one.
#[derive(Clone)]
pub(crate) struct Eras {
    count: usize,
    root: Hash,
    patch_bytes: u64,
    node: Arc<Node>,
}

enum Node {
    One(Tree<Spent>),
    /// The first has a power of two, and no fewer than the second.
    Two([Eras; 2]),
}

impl Default for Eras {
    fn default() -> Self {
        Self::one(Tree::default())
    }
}

impl FromIterator<Tree<Spent>> for Eras {
    fn from_iter<T: IntoIterator<Item = Tree<Spent>>>(trees: T) -> Self {
        let each = trees.into_iter().map(Self::one);
        each.reduce(Self::pushed).unwrap_or_default()
    }
}

impl Eras {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    pub fn patch_bytes(&self) -> u64 {
        self.patch_bytes
    }

    pub fn get(&self, era: usize) -> Option<&Tree<Spent>> {
        match &*self.node {
            Node::One(tree) => (era == 0).then_some(tree),
            Node::Two(halves) => {
                let (side, era) = side(halves, era);
                halves[side].get(era)
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Tree<Spent>> {
        (0..).map_while(|era| self.get(era))
    }

    /// The siblings of an era that has begun, lowest first.
    pub fn path(&self, era: usize) -> Vec<Hash> {
        let Node::Two(halves) = &*self.node else {
            return Vec::new();
        };
        let (side, era) = side(halves, era);
        let mut path = halves[side].path(era);
        path.push(halves[1 - side].root);
        path
    }

    /// With these trees in place of those of the same eras, which rise and have begun.
    pub fn with(&self, trees: &[(usize, Tree<Spent>)]) -> Self {
        self.with_from(0, trees)
    }

    /// With empty trees for the eras up to `count`.
    pub fn grown_to(self, count: usize) -> Self {
        (self.count..count).fold(self, |eras, _| eras.pushed(Self::default()))
    }

    /// Takes a tree out of a list that is of no more use, unless another list shares it.
    pub fn take(&mut self, era: usize) -> Option<Tree<Spent>> {
        match Arc::get_mut(&mut self.node)? {
            Node::One(tree) => (era == 0).then(|| mem::take(tree)),
            Node::Two(halves) => {
                let (side, era) = side(halves, era);
                halves[side].take(era)
            }
        }
    }

    /// Drops the list, sooner than `drop` would.
    pub fn free(self) {
        match Arc::into_inner(self.node) {
            Some(Node::One(tree)) => tree.free(),
            Some(Node::Two(halves)) => halves.into_iter().for_each(Self::free),
            None => {}
        }
    }

    fn with_from(&self, first: usize, trees: &[(usize, Tree<Spent>)]) -> Self {
        match (&*self.node, trees) {
            (_, []) => self.clone(),
            (Node::One(_), [.., (_, tree)]) => Self::one(tree.clone()),
            (Node::Two([left, right]), _) => {
                let middle = first + left.count;
                let trees = trees.split_at(trees.partition_point(|(era, _)| *era < middle));
                Self::two(
                    left.with_from(first, trees.0),
                    right.with_from(middle, trees.1),
                )
            }
        }
    }

    fn pushed(self, last: Self) -> Self {
        match &*self.node {
            Node::Two([left, right]) if right.count < left.count => {
                Self::two(left.clone(), right.clone().pushed(last))
            }
            _ => Self::two(self, last),
        }
    }

    fn one(tree: Tree<Spent>) -> Self {
        Self {
            count: 1,
            root: era_leaf(&tree.root()),
            patch_bytes: tree.patch_bytes(),
            node: Arc::new(Node::One(tree)),
        }
    }

    fn two(left: Self, right: Self) -> Self {
        Self {
            count: left.count + right.count,
            root: hash_pair(&left.root, &right.root),
            patch_bytes: left.patch_bytes + right.patch_bytes,
            node: Arc::new(Node::Two([left, right])),
        }
    }
}

/// Which half has `era`, and its place there.
fn side([left, _]: &[Eras; 2], era: usize) -> (usize, usize) {
    era.checked_sub(left.count).map_or((0, era), |era| (1, era))
}

#[cfg(test)]
mod tests {
    use tally_protocol::ListTree;

    use super::*;

    #[test]
    fn roots_and_paths_are_those_of_the_plain_list() {
        let (mut eras, mut leaves) = (Eras::default(), Vec::new());
        for count in 1..70 {
            let mut tree = Tree::default();
            let (digest, height) = ([0; 32], count as u64);
            tree.insert(&[Spent { digest, height }], []);
            let changed = (count / 3..count).step_by(7).map(|era| (era, tree.clone()));
            let changed: Vec<_> = changed.collect();
            eras = eras.grown_to(count).with(&changed);

            leaves.push(era_leaf(&Hash::ZERO));
            (changed.iter()).for_each(|(era, _)| leaves[*era] = era_leaf(&tree.root()));
            let plain = ListTree::new(leaves.clone());
            assert_eq!(eras.root(), plain.root());
            assert_eq!(Eras::from_iter(eras.iter().cloned()).root(), plain.root());
            (0..count).for_each(|era| assert_eq!(eras.path(era), plain.path(era)));
        }
    }
}
