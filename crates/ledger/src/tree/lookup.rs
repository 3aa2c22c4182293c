//! Reading one key with its proof, or many keys at once.

use rayon::prelude::*;
use tally_protocol::Hash;

use super::overlap::{WALKS, Walk, descend};
use super::pages::Files;
use super::{Key, Leaf, Node, Subtree, Tree, side};
use crate::StorageError;

/// Where the path of a key ends: at its own leaf, at another key's, or at nothing.
pub(crate) struct Path<L> {
    /// From the root down.
    pub siblings: Vec<Hash>,
    pub end: Option<L>,
}

impl<L: Leaf> Tree<L> {
    pub fn get(&self, key: &Key) -> Result<Option<L>, StorageError> {
        self.root.get(key, 0, &self.files)
    }

    pub fn path(&self, key: &Key) -> Result<Path<L>, StorageError> {
        let mut siblings = Vec::with_capacity(32);
        let end = self.root.prove(key, &mut siblings, &self.files)?;
        Ok(Path { siblings, end })
    }

    /// Looks up each of at most `WALKS` keys in its tree.
    pub fn get_each<'a>(
        wanted: impl Iterator<Item = (&'a Self, &'a Key)>,
        found: &mut [Option<L>],
    ) -> Result<(), StorageError> {
        let start = |(tree, key): (&'a Self, _)| {
            (
                tree,
                Walk {
                    key,
                    at: &tree.root,
                    depth: 0,
                },
            )
        };
        let (trees, mut walks): (Vec<_>, Vec<_>) = wanted.map(start).unzip();
        descend(&mut walks, |_| {});
        for Walk { key, at, depth } in &walks {
            if let Node::Bucket(bucket) = &at.node {
                bucket.prefetch_near(key, *depth);
            }
        }
        // Each read from disk is a task of its own, so that the disk gets several at once.
        let on_disk = walks
            .iter()
            .any(|walk| matches!(walk.at.node, Node::Stored(_)));
        let ends = (trees, walks, found).into_par_iter();
        let ends = ends.with_min_len(if on_disk { 1 } else { WALKS });
        ends.try_for_each(|(tree, walk, found)| {
            *found = walk.at.get(walk.key, walk.depth, &tree.files)?;
            Ok(())
        })
    }
}

impl<L: Leaf> Subtree<L> {
    fn get(&self, key: &Key, depth: usize, files: &Files) -> Result<Option<L>, StorageError> {
        match &self.node {
            Node::Empty => Ok(None),
            Node::Bucket(bucket) => Ok(bucket.get(key, depth).copied()),
            Node::Fork(children) => children[side(key, depth)].get(key, depth + 1, files),
            Node::Stored(page) => page
                .load::<L>(self.hash, depth, files)?
                .get(key, depth, files),
        }
    }

    fn prove(
        &self,
        key: &Key,
        siblings: &mut Vec<Hash>,
        files: &Files,
    ) -> Result<Option<L>, StorageError> {
        let depth = siblings.len();
        match &self.node {
            Node::Empty => Ok(None),
            Node::Bucket(bucket) => Ok(bucket.prove(key, siblings)),
            Node::Fork(children) => {
                let taken = side(key, depth);
                siblings.push(children[1 - taken].hash);
                children[taken].prove(key, siblings, files)
            }
            Node::Stored(page) => page
                .load::<L>(self.hash, depth, files)?
                .prove(key, siblings, files),
        }
    }
}
