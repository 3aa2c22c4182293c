//! Bringing into memory the pages that a block will need, so that judging it reads no disk.
//!
//! All paths go down a page at a time, and the disk hears of every page of a round before any is
//! waited for. A block then waits for the disk a few times, however many keys it has.

use rayon::prelude::*;
use tally_protocol::Hash;
use triomphe::Arc;

use super::pages::Files;
use super::{Fork, Key, Leaf, Node, Tree, left_count};
use crate::StorageError;

/// A subtree, and the sorted keys whose paths go through it.
struct Paths<'a, L> {
    at: &'a mut Node<L>,
    hash: &'a Hash,
    keys: &'a [Key],
    depth: usize,
    files: &'a Files,
}

impl<L: Leaf> Tree<L> {
    /// Reads the path of each of a tree's sorted keys. No root changes.
    pub fn fetch_paths<'a>(
        wanted: impl Iterator<Item = (&'a mut Self, &'a [Key])>,
    ) -> Result<(), StorageError> {
        let start = |(tree, keys): (&'a mut Self, _)| Paths {
            at: &mut tree.root.node,
            hash: &tree.root.hash,
            keys,
            depth: 0,
            files: &tree.files,
        };
        let on_disk = wanted.filter(|(tree, _)| tree.is_on_disk());
        let mut round: Vec<_> = on_disk.map(start).collect();
        while !round.is_empty() {
            let next = round.into_par_iter().map(Paths::advance);
            let next: Vec<_> = next.collect::<Result<_, _>>()?;
            round = next.into_iter().flatten().collect();
        }
        Ok(())
    }
}

impl<L: Leaf> Paths<'_, L> {
    fn advance(self) -> Result<Vec<Self>, StorageError> {
        if let Node::Stored(page, _) = *self.at {
            *self.at = page.load(self.hash, self.depth, self.files)?;
        }
        let mut next = Vec::new();
        self.find_pages(&mut next);
        Ok(next)
    }

    fn find_pages(self, found: &mut Vec<Self>) {
        let (keys, depth, files) = (self.keys, self.depth, self.files);
        if keys.is_empty() {
            return;
        }
        if let Node::Stored(page, _) = *self.at {
            page.ask_for(files);
            found.push(self);
        } else if let Node::Fork(fork) = self.at {
            let halves: [_; 2] = keys.split_at(left_count(keys, depth, |key| key)).into();
            let Fork { nodes, hashes, .. } = Arc::make_mut(fork);
            for ((at, hash), keys) in nodes.iter_mut().zip(&*hashes).zip(halves) {
                let depth = depth + 1;
                Self {
                    at,
                    hash,
                    keys,
                    depth,
                    files,
                }
                .find_pages(found);
            }
        }
    }
}
