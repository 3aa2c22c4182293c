//! Reading one key with its proof, or many keys at once.

use rayon::prelude::*;
use tally_protocol::Hash;

use super::overlap::{WALKS, Walk, descend};
use super::pages::Files;
use super::{Key, Leaf, NOT_FETCHED, Node, Subtree, Tree, side};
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

    /// The leaves in memory whose keys are `first` or higher, in order.
    pub fn leaves_from(&self, first: Key) -> impl Iterator<Item = &L> {
        let (mut at, mut later) = (&self.root, Vec::new());
        for depth in 0.. {
            let Node::Fork(children) = &at.node else {
                break;
            };
            let taken = side(&first, depth);
            later.extend(&children[taken + 1..]);
            at = &children[taken];
        }
        later.push(at);
        let buckets = std::iter::from_fn(move || {
            loop {
                match &later.pop()?.node {
                    Node::Fork(children) => later.extend(children.iter().rev()),
                    Node::Bucket(bucket) => return Some(bucket.leaves()),
                    Node::Empty | Node::Stored(_) => {}
                }
            }
        });
        buckets
            .flatten()
            .skip_while(move |leaf| *leaf.key() < first)
    }

    /// Brings the paths of these keys into the processor's cache, all at once.
    pub fn prefetch<'a>(&'a self, keys: impl Iterator<Item = &'a Key>) {
        let (at, depth) = (&self.root, 0);
        let mut walks: Vec<_> = keys.map(|key| Walk { key, at, depth }).collect();
        descend(&mut walks, |_| {});
        for walk in walks {
            if let Node::Bucket(bucket) = &walk.at.node {
                bucket.prefetch_all();
            }
        }
    }

    /// Looks up sorted keys whose paths are in memory.
    pub fn get_each(&self, keys: &[Key], found: &mut [Option<L>]) {
        let batches = keys.par_chunks(WALKS).zip(found.par_chunks_mut(WALKS));
        batches.with_max_len(1).for_each(|(keys, found)| {
            // The keys are sorted, so all of them go the way that the first and the last share.
            let (mut at, mut depth) = (&self.root, 0);
            while let Node::Fork(children) = &at.node
                && side(&keys[0], depth) == side(&keys[keys.len() - 1], depth)
            {
                (at, depth) = (&children[side(&keys[0], depth)], depth + 1);
            }
            let mut walks: Vec<_> = keys.iter().map(|key| Walk { key, at, depth }).collect();
            descend(&mut walks, |_| {});
            for Walk { key, at, depth } in &walks {
                if let Node::Bucket(bucket) = &at.node {
                    bucket.prefetch_near(key, *depth);
                }
            }
            for (Walk { key, at, depth }, found) in walks.into_iter().zip(found) {
                *found = match &at.node {
                    Node::Empty => None,
                    Node::Bucket(bucket) => bucket.get(key, depth).copied(),
                    Node::Fork(_) | Node::Stored(_) => panic!("{NOT_FETCHED}"),
                };
            }
        });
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
