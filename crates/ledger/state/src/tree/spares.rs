//! Nodes that no tree holds any more, whose memory the next new nodes take.
//!
//! Finding that a node is dead brings it into the cache, so it is written again right then. The
//! allocator would hand it out much later, and miss the cache a second time.
//!
//! Spares stay with their range of keys, so the nodes of a range stay on few pages of memory. A miss
//! costs several times less there than anywhere in a few gigabytes.

use std::mem;
use std::sync::Mutex;

use smart_default::SmartDefault;
use tally_protocol::Hash;
use triomphe::{Arc, UniqueArc};

use super::bucket::{Bucket, CAPACITY, Slot};
use super::{Fork, Key, Leaf, Node, prefix};

/// Keys that start with this many equal bits make a range: a batch or two of a large block.
const RANGE_BITS: u32 = 7;
/// For one range, and of each size: what two large blocks leave dead.
const MOST_BUCKETS: usize = 128;
const MOST_FORKS: usize = 4096;
/// Dead nodes that are fetched at once.
const STEP: usize = 64;
const FORKS_AHEAD: usize = 8;

#[derive(SmartDefault)]
pub(crate) struct SparesByKey<L>(
    #[default(std::array::from_fn(|_| Mutex::default()))] [Mutex<Spares<L>>; 1 << RANGE_BITS],
);

impl<L> SparesByKey<L> {
    /// Nobody waits for a range, however many keys crowd into it: a second user starts with none.
    pub(super) fn near<T>(&self, key: &Key, work: impl FnOnce(&mut Spares<L>) -> T) -> T {
        match self.0[(prefix(key) >> (u64::BITS - RANGE_BITS)) as usize].try_lock() {
            Ok(mut spares) => work(&mut spares),
            Err(_) => work(&mut Spares::default()),
        }
    }
}

#[derive(SmartDefault)]
pub(super) struct Spares<L> {
    forks: Vec<UniqueArc<Fork<L>>>,
    /// By number of slots.
    buckets: [Vec<Bucket<L>>; CAPACITY + 1],
}

impl<L: Leaf> Spares<L> {
    /// Drops these subtrees, and keeps some of the nodes that only they held.
    pub fn reclaim(&mut self, mut waiting: Vec<Node<L>>) {
        let mut step = Vec::with_capacity(STEP);
        while !waiting.is_empty() {
            step.extend(waiting.drain(waiting.len().saturating_sub(STEP)..));
            for node in step.drain(..) {
                match node {
                    Node::Fork(fork) => {
                        let Ok(mut fork) = Arc::try_unique(fork) else {
                            continue;
                        };
                        fork.nodes.iter().for_each(Node::prefetch_start);
                        waiting.extend(mem::replace(&mut fork.nodes, [const { Node::Empty }; 2]));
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

    /// Makes `node` a fork with no children yet, whose other fields mean nothing.
    #[inline(always)]
    pub fn fork<'a>(&mut self, node: &'a mut Node<L>) -> &'a mut Fork<L> {
        if let Some(upcoming) = self.forks.iter().nth_back(FORKS_AHEAD) {
            upcoming.prefetch();
        }
        let fork = self.forks.pop().unwrap_or_else(new_fork);
        node.fill(Node::Fork(fork.shareable()));
        let Node::Fork(fork) = node else {
            unreachable!()
        };
        Arc::get_mut(fork).expect("a new fork has no other owner")
    }

    /// Makes `node` a bucket, and returns its copy of the slots.
    pub fn bucket<'a>(&mut self, node: &'a mut Node<L>, slots: &[Slot<L>]) -> &'a mut [Slot<L>] {
        let alike = &mut self.buckets[slots.len()];
        let bucket = match alike.pop() {
            Some(mut bucket) => {
                bucket.slots_mut().copy_from_slice(slots);
                alike.last().inspect(|next| next.prefetch_all());
                bucket
            }
            None => Bucket::new(slots),
        };
        node.fill(Node::Bucket(bucket));
        let Node::Bucket(bucket) = node else {
            unreachable!()
        };
        bucket.slots_mut()
    }
}

fn new_fork<L>() -> UniqueArc<Fork<L>> {
    UniqueArc::new(Fork {
        newest: 0,
        nodes: [const { Node::Empty }; 2],
        hashes: [Hash::ZERO; 2],
    })
}
