//! Writing a block's leaves in one descent, which copies the nodes that change and shares the rest.

use std::ops::Range;

use tally_protocol::Hash;
use triomphe::Arc;

use super::bucket::{CAPACITY, Slot};
use super::overlap::Upcoming;
use super::plan::{Cell, Plan};
use super::spares::Spares;
use super::{Leaf, NOT_FETCHED, Node, Subtree, Tree, left_count};

/// Leaves that are written together: enough to fill each level's hashing, and few enough that
/// their paths stay in the cache.
const BATCH_LEAVES: usize = 128;
/// With fewer leaves than this, handing half to another thread costs more than it saves.
const PARALLEL_LEAVES: usize = 3 * BATCH_LEAVES;

impl<L: Leaf> Tree<L> {
    /// Inserts or replaces `leaves`, whose keys must strictly increase and have their paths in
    /// memory. It drops `dead`, earlier states of this tree, and uses their memory.
    pub fn insert(&mut self, leaves: &[L], dead: impl IntoIterator<Item = Self>) {
        debug_assert!(leaves.is_sorted_by(|a, b| a.key() < b.key()));
        let dead = dead.into_iter().map(|tree| tree.root.node).collect();
        self.root = self.root.with(leaves, 0, dead);
    }
}

impl<L: Leaf> Subtree<L> {
    /// This subtree, which is at `depth`, with these leaves. It splits them, and the dead nodes with
    /// them, until each part is a batch.
    pub(super) fn with(&self, leaves: &[L], depth: usize, dead: Vec<Node<L>>) -> Self {
        let [left, right] = match &self.node {
            Node::Fork(children) if leaves.len() > BATCH_LEAVES => &**children,
            Node::Empty if leaves.len() > BATCH_LEAVES => &[Self::EMPTY, Self::EMPTY],
            _ => {
                return L::writer().with_borrow_mut(|writer| {
                    writer.spares.reclaim(dead);
                    writer.batch(self, leaves, depth)
                });
            }
        };
        let (for_left, for_right) = leaves.split_at(left_count(leaves, depth, L::key));
        let halves = dead.into_iter().filter_map(|node| match node {
            Node::Fork(fork) => Arc::try_unwrap(fork).ok(),
            _ => None,
        });
        let (dead_left, dead_right) = halves.map(|[left, right]| (left.node, right.node)).unzip();
        let left = || left.with(for_left, depth + 1, dead_left);
        let right = || right.with(for_right, depth + 1, dead_right);
        Self::fork(match leaves.len() >= PARALLEL_LEAVES {
            true => rayon::join(left, right).into(),
            false => [left(), right()],
        })
    }
}

/// What builds a batch's new nodes once their hashes are known. Children come before their parent.
enum Step<L> {
    /// Cloned while planning. Counting a reference waits for every earlier write, and the writes of
    /// new nodes miss the cache.
    Keep(Subtree<L>),
    Empty,
    Bucket(Range<usize>, Cell),
    Fork(Cell),
}

/// What one thread needs while it inserts, and keeps for the next batch.
pub(crate) struct Writer<L> {
    plan: Plan<L>,
    /// The new buckets' slots, one bucket after another.
    slots: Vec<Slot<L>>,
    /// For each of `slots`, whether its leaf is new.
    changed: Vec<bool>,
    /// The slots whose partings change.
    partings: Vec<(usize, Cell)>,
    spares: Spares<L>,
}

impl<L> Default for Writer<L> {
    fn default() -> Self {
        let (plan, slots, changed, partings, spares) = Default::default();
        Self {
            plan,
            slots,
            changed,
            partings,
            spares,
        }
    }
}

impl<L: Leaf> Writer<L> {
    fn batch(&mut self, old: &Subtree<L>, leaves: &[L], depth: usize) -> Subtree<L> {
        let mut steps = Vec::with_capacity(16 * leaves.len());
        let (root, upcoming) = (self.plan.begin(), &mut Upcoming::new(old, leaves, depth));
        self.plan_subtree(old, leaves, depth, root, upcoming, &mut steps);
        self.plan.run();
        for (slot, cell) in self.partings.drain(..) {
            self.slots[slot].parting = self.plan.hash(cell);
        }
        let mut built: Vec<Subtree<L>> = Vec::new();
        for step in steps {
            let (cell, newest, node) = match step {
                Step::Keep(old) => {
                    built.push(old);
                    continue;
                }
                Step::Empty => {
                    built.push(Subtree::EMPTY);
                    continue;
                }
                Step::Bucket(slots, cell) => {
                    let slots = &self.slots[slots];
                    let newest = slots
                        .iter()
                        .map(|slot| slot.leaf.height())
                        .fold(0, u64::max);
                    (cell, newest, Node::Bucket(self.spares.bucket(slots)))
                }
                Step::Fork(cell) => {
                    let (right, left) = built.pop().zip(built.pop()).expect("children come first");
                    (
                        cell,
                        left.newest.max(right.newest),
                        self.spares.fork([left, right]),
                    )
                }
            };
            let hash = self.plan.hash(cell);
            built.push(Subtree { hash, newest, node });
        }
        self.slots.clear();
        self.changed.clear();
        built.pop().expect("the last step is the root")
    }

    fn plan_subtree(
        &mut self,
        old: &Subtree<L>,
        leaves: &[L],
        depth: usize,
        cell: Cell,
        upcoming: &mut Upcoming<L>,
        steps: &mut Vec<Step<L>>,
    ) {
        let first = self.slots.len();
        match &old.node {
            _ if leaves.is_empty() => {
                self.plan.known(cell, &old.hash);
                return steps.push(Step::Keep(old.clone()));
            }
            Node::Stored(_) => panic!("{NOT_FETCHED}"),
            Node::Fork(children) => {
                let halves: [_; 2] = leaves.split_at(left_count(leaves, depth, L::key)).into();
                let cells = self.plan.fork(cell, depth);
                for side in 0..2 {
                    let (old, leaves) = (&children[side], halves[side]);
                    self.plan_subtree(old, leaves, depth + 1, cells[side], upcoming, steps);
                }
                return steps.push(Step::Fork(cell));
            }
            Node::Empty => self.merge(&[], leaves),
            Node::Bucket(bucket) => self.merge(bucket.slots(), leaves),
        }
        upcoming.advance(leaves.len());
        self.plan_buckets(first..self.slots.len(), depth, cell, steps);
    }

    /// Appends the union of `old` and sorted `leaves`, which replace those with the same key.
    fn merge(&mut self, mut old: &[Slot<L>], leaves: &[L]) {
        for &leaf in leaves {
            let is_before = |slot: &&Slot<L>| super::order(slot.leaf.key(), leaf.key()).is_lt();
            let before = old.iter().take_while(is_before).count();
            self.slots.extend_from_slice(&old[..before]);
            self.changed.resize(self.slots.len(), false);
            let parting = Hash::ZERO;
            self.slots.push(Slot { leaf, parting });
            self.changed.push(true);
            let replaced = (old.get(before)).is_some_and(|slot| slot.leaf.key() == leaf.key());
            old = &old[before + usize::from(replaced)..];
        }
        self.slots.extend_from_slice(old);
        self.changed.resize(self.slots.len(), false);
    }

    fn plan_buckets(
        &mut self,
        slots: Range<usize>,
        depth: usize,
        cell: Cell,
        steps: &mut Vec<Step<L>>,
    ) {
        if slots.len() > CAPACITY {
            let (middle, [left, right]) = (self.middle(&slots, depth), self.plan.fork(cell, depth));
            self.plan_buckets(slots.start..middle, depth + 1, left, steps);
            self.plan_buckets(middle..slots.end, depth + 1, right, steps);
            steps.push(Step::Fork(cell));
        } else if slots.is_empty() {
            steps.push(Step::Empty);
        } else {
            self.plan_slots(slots.clone(), depth, cell);
            steps.push(Step::Bucket(slots, cell));
        }
    }

    /// A parting with no changed leaf below it still lies between the same two neighbours, so its
    /// saved hash holds.
    fn plan_slots(&mut self, slots: Range<usize>, depth: usize, cell: Cell) {
        match slots.len() {
            0 => return,
            1 => return self.plan.leaf(cell, &self.slots[slots.start].leaf),
            _ => {}
        }
        let middle = self.middle(&slots, depth);
        if slots.start < middle && middle < slots.end {
            if !self.changed[slots.clone()].contains(&true) {
                return self.plan.known(cell, &self.slots[middle - 1].parting);
            }
            self.partings.push((middle - 1, cell));
        }
        let [left, right] = self.plan.fork(cell, depth);
        self.plan_slots(slots.start..middle, depth + 1, left);
        self.plan_slots(middle..slots.end, depth + 1, right);
    }

    fn middle(&self, slots: &Range<usize>, depth: usize) -> usize {
        slots.start + left_count(&self.slots[slots.clone()], depth, |slot| slot.leaf.key())
    }
}
