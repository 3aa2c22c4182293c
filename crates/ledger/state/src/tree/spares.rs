//! Nodes that no tree holds any more, whose memory the next new nodes take.
//!
//! Finding that a node is dead brings it into the cache, so it is written again right then. The
//! allocator would hand it out much later, and miss the cache a second time.

use std::mem;

use triomphe::{Arc, UniqueArc};

use super::bucket::{Bucket, CAPACITY, Slot};
use super::overlap::prefetch_fork;
use super::{Leaf, Node, Subtree};

/// Of each size. More would not stay in the cache.
const MOST_BUCKETS: usize = 1024;
const MOST_FORKS: usize = 4096;
/// Dead nodes that are fetched at once.
const STEP: usize = 64;
const FORKS_AHEAD: usize = 8;

pub(super) struct Spares<L> {
    forks: Vec<UniqueArc<[Subtree<L>; 2]>>,
    /// By number of slots.
    buckets: [Vec<Bucket<L>>; CAPACITY + 1],
}

impl<L> Default for Spares<L> {
    fn default() -> Self {
        Self {
            forks: Vec::new(),
            buckets: Default::default(),
        }
    }
}

impl<L: Leaf> Spares<L> {
    /// Drops these subtrees, and keeps some of the nodes that only they held.
    pub fn reclaim(&mut self, mut waiting: Vec<Node<L>>) {
        let mut step = Vec::with_capacity(STEP);
        while !waiting.is_empty() {
            step.extend(waiting.drain(waiting.len().saturating_sub(STEP)..));
            for node in &step {
                node.prefetch_count();
                node.prefetch_fork();
            }
            for node in step.drain(..) {
                match node {
                    Node::Fork(fork) => {
                        let Ok(mut fork) = Arc::try_unique(fork) else {
                            continue;
                        };
                        for child in fork.iter_mut() {
                            waiting.push(mem::replace(&mut child.node, Node::Empty));
                        }
                        if self.forks.len() < MOST_FORKS {
                            self.forks.push(fork);
                        }
                    }
                    Node::Bucket(bucket) if bucket.is_unique() => {
                        let alike = &mut self.buckets[bucket.leaves().len()];
                        if alike.len() < MOST_BUCKETS {
                            alike.push(bucket);
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    pub fn fork(&mut self, children: [Subtree<L>; 2]) -> Node<L> {
        let Some(mut fork) = self.forks.pop() else {
            return Node::Fork(Arc::new(children));
        };
        if let Some(upcoming) = self.forks.iter().nth_back(FORKS_AHEAD) {
            prefetch_fork(upcoming);
        }
        *fork = children;
        Node::Fork(fork.shareable())
    }

    /// A bucket that only the caller holds.
    pub fn bucket(&mut self, slots: &[Slot<L>]) -> Bucket<L> {
        let alike = &mut self.buckets[slots.len()];
        let Some(mut bucket) = alike.pop() else {
            return Bucket::new(slots);
        };
        alike.last().inspect(|next| next.prefetch_all());
        bucket.overwrite(slots);
        bucket
    }
}
