//! Writing a block's leaves in one descent. Nodes shared with a frozen clone are copied first.

use std::sync::Arc;

use super::bucket::{Bucket, CAPACITY, Slot};
use super::pages::Files;
use super::{Leaf, Node, Subtree, Tree, WALKS, left_count, summarize};
use crate::StorageError;

/// With fewer leaves than this, handing half to another thread costs more than it saves.
const PARALLEL_LEAVES: usize = 256;

impl<L: Leaf> Tree<L> {
    /// Inserts or replaces `leaves`, whose keys must strictly increase.
    /// After an error the tree is partly written and must be dropped.
    pub fn insert(&mut self, leaves: &[L]) -> Result<(), StorageError> {
        debug_assert!(leaves.is_sorted_by(|a, b| a.key() < b.key()));
        self.root.insert(leaves, 0, &self.files, &mut Vec::new())
    }
}

impl<L: Leaf> Subtree<L> {
    fn insert(
        &mut self,
        leaves: &[L],
        depth: usize,
        files: &Files,
        scratch: &mut Vec<Slot<L>>,
    ) -> Result<(), StorageError> {
        if leaves.is_empty() {
            return Ok(());
        }
        match &mut self.node {
            Node::Stored(page) => {
                *self = page.load(self.hash, depth, files)?;
                return self.insert(leaves, depth, files, scratch);
            }
            Node::Empty if leaves.len() > CAPACITY => {
                self.node = Node::Fork(Arc::new([Self::EMPTY, Self::EMPTY]));
                return self.insert(leaves, depth, files, scratch);
            }
            Node::Empty => {
                scratch.clear();
                scratch.extend(leaves.iter().copied().map(Slot::new));
                *self = Self::from_slots(scratch, depth);
            }
            Node::Bucket(bucket) => {
                scratch.clear();
                bucket.merge_into(leaves, scratch);
                *self = Self::from_slots(scratch, depth);
            }
            Node::Fork(children) => {
                let children = Arc::make_mut(children);
                let [left, right] = children;
                let (for_left, for_right) = leaves.split_at(left_count(leaves, depth, L::key));
                if leaves.len() > WALKS {
                    for (child, leaves) in [(&*left, for_left), (&*right, for_right)] {
                        if leaves.len() <= WALKS {
                            child.load_paths(leaves, depth + 1);
                        }
                    }
                }
                if leaves.len() >= PARALLEL_LEAVES {
                    let (left, right) = rayon::join(
                        || left.insert(for_left, depth + 1, files, scratch),
                        || right.insert(for_right, depth + 1, files, &mut Vec::new()),
                    );
                    left.and(right)?;
                } else {
                    left.insert(for_left, depth + 1, files, scratch)?;
                    right.insert(for_right, depth + 1, files, scratch)?;
                }
                (self.hash, self.newest) = summarize(children);
            }
        }
        Ok(())
    }

    /// The subtree at `depth` over these slots, whose keys strictly increase.
    pub(super) fn from_slots(slots: &mut [Slot<L>], depth: usize) -> Self {
        if slots.len() > CAPACITY {
            let (left, right) =
                slots.split_at_mut(left_count(slots, depth, |slot| slot.leaf.key()));
            return Self::fork([left, right].map(|half| Self::from_slots(half, depth + 1)));
        }
        let Some(newest) = slots.iter().map(|slot| slot.leaf.height()).max() else {
            return Self::EMPTY;
        };
        let (bucket, hash) = Bucket::seal(slots, depth);
        Self {
            hash,
            newest,
            node: Node::Bucket(bucket),
        }
    }
}
