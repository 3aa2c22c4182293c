//! Reading one key with its proof, or many keys at once.

use std::borrow::Cow;

use rayon::prelude::*;
use tally_protocol::Hash;

use super::overlap::{WALKS, Walk, descend};
use super::{Key, Leaf, NOT_FETCHED, Node, Tree, side};
use crate::StorageError;

/// Where the path of a key ends: at its own leaf, at another key's, or at nothing.
pub(crate) struct Path<L> {
    /// From the root down.
    pub siblings: Vec<Hash>,
    pub end: Option<L>,
}

impl<L: Leaf> Tree<L> {
    pub fn get(&self, key: &Key) -> Result<Option<L>, StorageError> {
        Ok(self.with_path(key)?.root.node.get(key, 0))
    }

    pub fn path(&self, key: &Key) -> Result<Path<L>, StorageError> {
        let mut siblings = Vec::with_capacity(32);
        let end = self.with_path(key)?.root.node.prove(key, &mut siblings);
        Ok(Path { siblings, end })
    }

    fn with_path(&self, key: &Key) -> Result<Cow<'_, Self>, StorageError> {
        let mut tree = Cow::Borrowed(self);
        if self.is_on_disk() {
            tree.to_mut().fetch(&[*key])?;
        }
        Ok(tree)
    }

    /// The leaves in memory whose keys are `first` or higher, in order.
    pub fn leaves_from(&self, first: Key) -> impl Iterator<Item = L> {
        let (mut at, mut later) = (&self.root.node, Vec::new());
        for depth in 0.. {
            let Node::Fork(fork) = at else {
                break;
            };
            let taken = side(&first, depth);
            later.extend(&fork.nodes[taken + 1..]);
            at = &fork.nodes[taken];
        }
        later.push(at);
        let buckets = std::iter::from_fn(move || {
            loop {
                match later.pop()? {
                    Node::Fork(fork) => later.extend(fork.nodes.iter().rev()),
                    Node::Bucket(bucket) => return Some(Vec::from_iter(bucket.leaves().copied())),
                    Node::Pack(pack) => return Some(pack.open().leaves().collect()),
                    Node::Empty | Node::Stored(..) => {}
                }
            }
        });
        buckets
            .flatten()
            .skip_while(move |leaf| *leaf.key() < first)
    }

    /// Brings the paths of these keys into the processor's cache, all at once.
    pub fn prefetch<'a>(&'a self, keys: impl Iterator<Item = &'a Key>) {
        let (at, depth) = (&self.root.node, 0);
        let mut walks: Vec<_> = keys.map(|key| Walk { key, at, depth }).collect();
        descend(&mut walks, Node::prefetch_links);
        walks.iter().for_each(|walk| walk.at.prefetch_leaves());
    }

    /// For each prefix, the first leaf in memory whose key starts with it.
    pub fn get_by_prefix(&self, prefixes: &[[u8; 16]]) -> Vec<Option<L>> {
        let mut found = Vec::with_capacity(prefixes.len());
        for prefixes in prefixes.chunks(WALKS) {
            let lowest =
                |prefix: &[u8; 16]| std::array::from_fn(|at| *prefix.get(at).unwrap_or(&0));
            let keys: Vec<Key> = prefixes.iter().map(lowest).collect();
            let (at, depth) = (&self.root.node, 0);
            let mut walks: Vec<_> = keys.iter().map(|key| Walk { key, at, depth }).collect();
            descend(&mut walks, Node::prefetch_start);
            walks.iter().for_each(|walk| walk.at.prefetch_leaves());
            found.extend(walks.into_iter().map(|Walk { key, at, depth }| {
                let next = match at {
                    // So many keys share the prefix that they fill more than one node.
                    _ if depth > 8 * 16 => self.leaves_from(*key).next(),
                    Node::Bucket(bucket) => bucket.leaves().find(|it| it.key() >= key).copied(),
                    Node::Pack(pack) => pack.open().get_from(key, depth),
                    _ => None,
                };
                next.filter(|leaf| leaf.key()[..16] == key[..16])
            }));
        }
        found
    }

    /// Looks up sorted keys whose paths are in memory.
    pub fn get_each(&self, keys: &[Key], found: &mut [Option<L>]) {
        let batches = keys.par_chunks(WALKS).zip(found.par_chunks_mut(WALKS));
        batches.with_max_len(8).for_each(|(keys, found)| {
            // The keys are sorted, so all of them go the way that the first and the last share.
            let (mut at, mut depth) = (&self.root.node, 0);
            while let Node::Fork(fork) = at
                && side(&keys[0], depth) == side(&keys[keys.len() - 1], depth)
            {
                (at, depth) = (&fork.nodes[side(&keys[0], depth)], depth + 1);
            }
            let mut walks: Vec<_> = keys.iter().map(|key| Walk { key, at, depth }).collect();
            descend(&mut walks, Node::prefetch_start);
            for Walk { key, at, depth } in &walks {
                match at {
                    Node::Bucket(bucket) => bucket.prefetch_near(key, *depth),
                    Node::Pack(pack) => pack.open().prefetch_near(key, *depth),
                    _ => {}
                }
            }
            for (Walk { key, at, depth }, found) in walks.into_iter().zip(found) {
                *found = match at {
                    Node::Empty => None,
                    Node::Bucket(bucket) => bucket.get(key, depth).copied(),
                    Node::Pack(pack) => pack.open().get(key, depth),
                    Node::Fork(_) | Node::Stored(..) => panic!("{NOT_FETCHED}"),
                };
            }
        });
    }
}

impl<L: Leaf> Node<L> {
    fn get(&self, key: &Key, depth: usize) -> Option<L> {
        match self {
            Self::Empty => None,
            Self::Bucket(bucket) => bucket.get(key, depth).copied(),
            Self::Pack(pack) => pack.open().get(key, depth),
            Self::Fork(fork) => fork.nodes[side(key, depth)].get(key, depth + 1),
            Self::Stored(..) => panic!("{NOT_FETCHED}"),
        }
    }

    fn prove(&self, key: &Key, siblings: &mut Vec<Hash>) -> Option<L> {
        match self {
            Self::Empty => None,
            Self::Bucket(bucket) => bucket.prove(key, siblings),
            Self::Pack(pack) => pack.open().prove(key, siblings),
            Self::Fork(fork) => {
                let taken = side(key, siblings.len());
                siblings.push(fork.hashes[1 - taken]);
                fork.nodes[taken].prove(key, siblings)
            }
            Self::Stored(..) => panic!("{NOT_FETCHED}"),
        }
    }
}
