//! Writing a block's leaves in one descent, which copies the nodes that change and shares the rest.

use super::bucket::{Bucket, CAPACITY, Slot};
use super::overlap::{Upcoming, WALKS};
use super::{Leaf, NOT_FETCHED, Node, Subtree, Tree, left_count};

/// With fewer leaves than this, handing half to another thread costs more than it saves.
const PARALLEL_LEAVES: usize = 256;

impl<L: Leaf> Tree<L> {
    /// Inserts or replaces `leaves`, whose keys must strictly increase and have their paths in memory.
    pub fn insert(&mut self, leaves: &[L]) {
        debug_assert!(leaves.is_sorted_by(|a, b| a.key() < b.key()));
        self.root = self.root.with_many(leaves, 0);
    }
}

/// What one thread needs while it inserts at most `WALKS` leaves.
struct Batch<'a, L> {
    upcoming: Upcoming<'a, L>,
    scratch: Vec<Slot<L>>,
}

impl<L: Leaf> Subtree<L> {
    /// Splits the leaves until each part is a batch.
    fn with_many(&self, leaves: &[L], depth: usize) -> Self {
        let [left, right] = match &self.node {
            Node::Fork(children) if leaves.len() > WALKS => &**children,
            Node::Empty if leaves.len() > WALKS.max(CAPACITY) => &[Self::EMPTY, Self::EMPTY],
            _ => {
                let upcoming = Upcoming::new(self, leaves, depth);
                let scratch = Vec::with_capacity(CAPACITY + leaves.len());
                return self.with(leaves, depth, &mut Batch { upcoming, scratch });
            }
        };
        let (for_left, for_right) = leaves.split_at(left_count(leaves, depth, L::key));
        let left = || left.with_many(for_left, depth + 1);
        let right = || right.with_many(for_right, depth + 1);
        let (left, right) = if leaves.len() >= PARALLEL_LEAVES {
            rayon::join(left, right)
        } else {
            (left(), right())
        };
        Self::fork([left, right])
    }

    fn with(&self, leaves: &[L], depth: usize, batch: &mut Batch<L>) -> Self {
        match &self.node {
            _ if leaves.is_empty() => return self.clone(),
            Node::Stored(_) => panic!("{NOT_FETCHED}"),
            Node::Fork(children) => {
                let (for_left, for_right) = leaves.split_at(left_count(leaves, depth, L::key));
                let mut child = |side: usize, leaves| children[side].with(leaves, depth + 1, batch);
                // An unchanged side goes first. Counting a reference waits for earlier writes to
                // reach the cache, and those of a new bucket should do so behind the hashing.
                return Self::fork(if for_right.is_empty() {
                    let right = child(1, for_right);
                    [child(0, for_left), right]
                } else {
                    [child(0, for_left), child(1, for_right)]
                });
            }
            Node::Empty => {
                batch.scratch.clear();
                batch.scratch.extend(leaves.iter().copied().map(Slot::new));
            }
            Node::Bucket(bucket) => {
                batch.scratch.clear();
                bucket.merge_into(leaves, &mut batch.scratch);
            }
        }
        batch.upcoming.advance(leaves.len());
        Self::from_slots(&mut batch.scratch, depth)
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
        let (bucket, hash) = Bucket::hashed(slots, depth);
        Self {
            hash,
            newest,
            node: Node::Bucket(bucket),
        }
    }
}
