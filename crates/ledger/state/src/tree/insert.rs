//! Writing a block's leaves in one descent, which copies the nodes that change and shares the rest.

use std::mem;

use tally_protocol::Hash;
use triomphe::Arc;

use super::bucket::{CAPACITY, Slot};
use super::pack::{self, Pack, Packed, Packer, Span};
use super::patch::Patch;
use super::plan::{Cell, Plan};
use super::spares::Spares;
use super::{
    Leaf, NOT_FETCHED, Node, Subtree, Tree, left_count, newest, order, parting_depth, side,
};

/// Leaves that are written together: enough to fill each level's hashing, and few enough that
/// their paths stay in the cache.
const BATCH_LEAVES: usize = 256;
/// Buckets that are on their way from memory while one is being copied.
const BUCKETS_AHEAD: usize = 3;

pub(super) const NO_CHILDREN: [Hash; 2] = [Hash::ZERO; 2];

impl<L: Leaf> Tree<L> {
    /// Inserts or replaces `leaves`, whose keys must strictly increase and have their paths in
    /// memory. No other is newer than they. It drops `dead`, earlier states of this tree, and uses
    /// their memory.
    pub fn insert(&mut self, leaves: &[L], dead: impl IntoIterator<Item = Self>) {
        debug_assert!(leaves.is_sorted_by(|a, b| a.key() < b.key()));
        let dead = dead.into_iter().map(|tree| tree.root.node).collect();
        self.root = self.root.node.with(&self.root.hash, leaves, 0, dead);
        if let Some(disk) = &self.disk {
            let first = leaves.iter().map(L::height).fold(u64::MAX, u64::min);
            let patched = disk.followed_by(&Patch::of(&self.root.node, 0, first), self.root());
            mem::replace(self, patched).free();
        }
    }
}

impl<L: Leaf> Node<L> {
    /// This node, which has `hash` at `depth`, with these leaves. It splits them, and the dead nodes
    /// with them, until each part is a batch.
    pub(super) fn with(
        &self,
        hash: &Hash,
        leaves: &[L],
        depth: usize,
        dead: Vec<Self>,
    ) -> Subtree<L> {
        let (nodes, hashes) = match self {
            Self::Fork(fork) if leaves.len() > BATCH_LEAVES => (&fork.nodes, &fork.hashes),
            Self::Empty if leaves.len() > BATCH_LEAVES => {
                (&[Self::Empty, Self::Empty], &NO_CHILDREN)
            }
            _ if leaves.is_empty() => {
                Spares::default().reclaim(dead);
                let (hash, node) = (*hash, self.clone());
                return Subtree { hash, node };
            }
            _ => {
                return L::spares().near(leaves[0].key(), |spares| {
                    spares.reclaim(dead);
                    self.write(leaves, depth, L::PACKS_FROM, spares)
                });
            }
        };
        let (for_left, for_right) = leaves.split_at(left_count(leaves, depth, L::key));
        let halves = dead.into_iter().filter_map(|node| match node {
            Self::Fork(fork) => Arc::try_unwrap(fork).ok(),
            _ => None,
        });
        let (dead_left, dead_right) = halves.map(|fork| fork.nodes.into()).unzip();
        let left = || nodes[0].with(&hashes[0], for_left, depth + 1, dead_left);
        let right = || nodes[1].with(&hashes[1], for_right, depth + 1, dead_right);
        Subtree::fork(rayon::join(left, right).into())
    }

    /// A pack at `depth`, as forks and buckets.
    pub(super) fn unpacked(pack: &Pack<L>, depth: usize) -> Self {
        let leaves: Vec<_> = pack.open().leaves().collect();
        (Self::Empty.write(&leaves, depth, usize::MAX, &mut Spares::default())).node
    }

    fn write(
        &self,
        leaves: &[L],
        depth: usize,
        packs_from: usize,
        spares: &mut Spares<L>,
    ) -> Subtree<L> {
        L::plan().with_borrow_mut(|plan| self.write_by(plan, leaves, depth, packs_from, spares))
    }

    fn write_by(
        &self,
        plan: &mut Plan<L>,
        leaves: &[L],
        depth: usize,
        packs_from: usize,
        spares: &mut Spares<L>,
    ) -> Subtree<L> {
        let (mut node, cell) = (Node::Empty, plan.begin(depth));
        let mut batch = Batch::new(plan, spares, leaves.len(), packs_from);
        let ends = batch.copy_forks(Change {
            old: self,
            new: &mut node,
            leaves,
            cell,
        });
        batch.copy_buckets(ends);
        batch.fill_in_hashes();
        let hash = plan.hash(cell);
        Subtree { hash, node }
    }
}

/// A node that changes: `new` is to become `old` with `leaves`.
struct Change<'a, L> {
    old: &'a Node<L>,
    new: &'a mut Node<L>,
    leaves: &'a [L],
    cell: Cell,
}

/// New nodes, built from the top down, and the places in them that wait for a hash.
pub(super) struct Batch<'a, L> {
    pub plan: &'a mut Plan<L>,
    pub spares: &'a mut Spares<L>,
    pub forks: Vec<(&'a mut [Hash; 2], Cell)>,
    buckets: Vec<&'a mut [Slot<L>]>,
    /// An index into `buckets`, and a slot there.
    partings: Vec<(u32, u32, Cell)>,
    /// The nodes of one bucket that are yet to be planned.
    later: Vec<(u32, Cell)>,
    /// The depth from which new nodes are packs.
    packs_from: usize,
    packer: Packer,
    /// The hashes of each new pack's groups.
    packs: Vec<&'a mut [Hash]>,
    /// An index into `packs`, and a group there.
    groups: Vec<(usize, usize, Cell)>,
}

/// What the hashes inside one bucket depend on. A set of its slots is a number with a bit for each.
struct Shape<'a, L> {
    slots: &'a [Slot<L>],
    /// By depth, the slots that part from the next one there.
    partings: [u16; 256],
    /// The slots whose leaves are new.
    changed: u32,
}

impl<'a, L: Leaf> Batch<'a, L> {
    pub(super) fn new(
        plan: &'a mut Plan<L>,
        spares: &'a mut Spares<L>,
        leaves: usize,
        packs_from: usize,
    ) -> Self {
        Self {
            plan,
            spares,
            forks: Vec::with_capacity(8 * leaves),
            buckets: Vec::with_capacity(2 * leaves),
            partings: Vec::with_capacity(6 * leaves),
            later: Vec::new(),
            packs_from,
            packer: Packer::default(),
            packs: Vec::new(),
            groups: Vec::new(),
        }
    }

    /// Goes down a level at a time, so that each node is asked for a whole level before it is read.
    /// Returns the changes that are not to forks.
    fn copy_forks(&mut self, root: Change<'a, L>) -> Vec<Change<'a, L>> {
        let room = || Vec::with_capacity(root.leaves.len());
        let (mut level, mut next, mut ends) = (room(), room(), room());
        let mut kept = Vec::with_capacity(6 * root.leaves.len());
        level.push(root);
        while !level.is_empty() {
            for change in level.drain(..) {
                let Node::Fork(old) = change.old else {
                    ends.push(change);
                    continue;
                };
                let (fork, leaves) = (self.spares.fork(change.new), change.leaves);
                fork.newest = old.newest.max(newest(leaves));
                let cell = self.plan.fork(change.cell, &old.hashes);
                self.forks.push((&mut fork.hashes, cell));
                // Sides are random, so they serve as indexes and nothing branches on them.
                let depth = change.cell.depth();
                let first = side(leaves[0].key(), depth);
                let [new, beside] = fork
                    .nodes
                    .get_disjoint_mut([first, 1 - first])
                    .expect("two sides");
                let mut go_on = |side: usize, new, leaves| {
                    let (old, cell) = (&old.nodes[side], cell.on(side));
                    old.prefetch_links();
                    next.push(Change {
                        old,
                        new,
                        leaves,
                        cell,
                    });
                };
                if side(leaves[leaves.len() - 1].key(), depth) == first {
                    go_on(first, new, leaves);
                    old.nodes[1 - first].prefetch_start();
                    kept.push((&old.nodes[1 - first], beside));
                } else {
                    let (left, right) = leaves.split_at(left_count(leaves, depth, L::key));
                    go_on(0, new, left);
                    go_on(1, beside, right);
                }
            }
            mem::swap(&mut level, &mut next);
        }
        // Counting a reference waits for every earlier write, so it is kept apart from those that
        // miss the cache.
        for (old, new) in kept {
            new.fill(old.clone());
        }
        ends
    }

    fn copy_buckets(&mut self, ends: Vec<Change<'a, L>>) {
        let prefetch = |change: &Change<L>| change.old.prefetch_leaves();
        ends.iter().take(BUCKETS_AHEAD).for_each(prefetch);
        let (mut ends, mut slots, mut changed) = (ends.into_iter(), Vec::new(), Vec::new());
        while let Some(Change {
            old,
            new,
            leaves,
            cell,
        }) = ends.next()
        {
            ends.as_slice().get(BUCKETS_AHEAD - 1).map(prefetch);
            let unpacked: Vec<_>;
            let mut old = match old {
                Node::Empty => &[],
                Node::Bucket(bucket) => bucket.slots(),
                Node::Pack(pack) => {
                    let pack = pack.open();
                    if let Some((pack, changed)) = self.packer.amend(&pack, cell.depth(), leaves) {
                        self.place_pack(new, pack, changed, cell);
                        continue;
                    }
                    // These lack their partings, but they only go into packs again.
                    let parting = Hash::ZERO;
                    unpacked = pack.leaves().map(|leaf| Slot { leaf, parting }).collect();
                    &unpacked[..]
                }
                Node::Fork(_) | Node::Stored(..) => panic!("{NOT_FETCHED}"),
            };
            slots.clear();
            changed.clear();
            for &leaf in leaves {
                let before = old.partition_point(|slot| order(slot.leaf.key(), leaf.key()).is_lt());
                slots.extend_from_slice(&old[..before]);
                changed.push(slots.len());
                let parting = Hash::ZERO;
                slots.push(Slot { leaf, parting });
                let replaced = (old.get(before)).is_some_and(|slot| slot.leaf.key() == leaf.key());
                old = &old[before + usize::from(replaced)..];
            }
            slots.extend_from_slice(old);
            self.build(new, &slots, 0, &changed, cell);
        }
    }

    /// `changed` lists the slots with new leaves, counting the first of `slots` as `first`.
    pub(super) fn build(
        &mut self,
        new: &'a mut Node<L>,
        slots: &[Slot<L>],
        first: usize,
        changed: &[usize],
        cell: Cell,
    ) {
        if cell.depth() >= self.packs_from && (1..=pack::CAPACITY).contains(&slots.len()) {
            let pack = self.packer.pack(slots.iter().map(|slot| slot.leaf));
            self.place_pack(new, pack, u64::MAX, cell);
        } else if slots.len() > CAPACITY {
            let fork = self.spares.fork(new);
            fork.newest = newest(slots.iter().map(|slot| &slot.leaf));
            let middle = left_count(slots, cell.depth(), |slot| slot.leaf.key());
            let (cell, [left, right]) = (self.plan.fork(cell, &NO_CHILDREN), &mut fork.nodes);
            self.forks.push((&mut fork.hashes, cell));
            let changed = changed.split_at(changed.partition_point(|at| *at < first + middle));
            self.build(left, &slots[..middle], first, changed.0, cell);
            self.build(
                right,
                &slots[middle..],
                first + middle,
                changed.1,
                cell.on(1),
            );
        } else if !slots.is_empty() {
            let mut shape = Shape {
                slots,
                partings: [0; _],
                changed: changed.iter().fold(0, |bits, at| bits | 1 << (at - first)),
            };
            for (at, [a, b]) in slots.array_windows().enumerate() {
                shape.partings[usize::from(parting_depth(a.leaf.key(), b.leaf.key()))] |= 1 << at;
            }
            self.plan_slots(&shape, (1 << slots.len()) - 1, cell);
            self.buckets.push(self.spares.bucket(new, slots));
        }
    }

    /// Plans the node at `cell`, which holds the set `slots`. A parting with no changed leaf below
    /// it still lies between the same two neighbours, so its saved hash holds.
    #[inline(always)]
    fn plan_slots(&mut self, shape: &Shape<L>, mut slots: u32, mut cell: Cell) {
        let slot = |set: u32| &shape.slots[set.trailing_zeros() as usize];
        let mut later = mem::take(&mut self.later);
        loop {
            let inner = slots & slots >> 1;
            let parting = inner & u32::from(shape.partings[cell.depth() % 256]);
            if parting != 0 && slots & shape.changed != 0 {
                self.partings
                    .push((self.buckets.len() as u32, parting.trailing_zeros(), cell));
                let left = slots & (parting ^ parting.wrapping_sub(1));
                let (halves, children) = ([left, slots ^ left], self.plan.fork(cell, &NO_CHILDREN));
                let first = usize::from(left & shape.changed == 0);
                later.push((halves[1 - first], children.on(1 - first)));
                (slots, cell) = (halves[first], children.on(first));
                continue;
            } else if parting != 0 {
                self.plan.known(cell, &slot(parting).parting);
            } else if inner == 0 {
                self.plan.leaf(cell, &slot(slots).leaf);
            } else {
                let side = side(slot(slots).leaf.key(), cell.depth());
                cell = self.plan.fork(cell, &NO_CHILDREN).on(side);
                continue;
            }
            let Some(next) = later.pop() else { break };
            (slots, cell) = next;
        }
        self.later = later;
    }

    /// `changed` has a bit for each leaf whose group needs its hash.
    fn place_pack(&mut self, new: &'a mut Node<L>, pack: Pack<L>, changed: u64, cell: Cell) {
        let opened = pack.open();
        self.plan_span(&opened, opened.whole(), changed, cell);
        new.fill(Node::Pack(pack));
        let Node::Pack(pack) = new else {
            unreachable!()
        };
        self.packs.push(pack.hashes_mut());
    }

    fn plan_span(&mut self, pack: &Packed<L>, span: Span, changed: u64, cell: Cell) {
        match (span.len(), pack.group(span)) {
            (0, _) => return,
            (1, _) => return self.plan.leaf(cell, &pack.leaf(span.start)),
            (_, Some(group)) if !span.holds_any(changed) => {
                return self.plan.known(cell, &pack.hashes[group]);
            }
            (_, Some(group)) => self.groups.push((self.packs.len(), group, cell)),
            (_, None) => {}
        }
        let [left, right] = pack.halves(span, cell.depth());
        let children = self.plan.fork(cell, &NO_CHILDREN);
        self.plan_span(pack, left, changed, children);
        self.plan_span(pack, right, changed, children.on(1));
    }

    pub(super) fn fill_in_hashes(mut self) {
        self.plan.run();
        for (hashes, cell) in self.forks {
            *hashes = *self.plan.with_sibling(cell);
        }
        for (bucket, slot, cell) in self.partings {
            self.buckets[bucket as usize][slot as usize].parting = self.plan.hash(cell);
        }
        for (pack, group, cell) in self.groups {
            self.packs[pack][group] = self.plan.hash(cell);
        }
    }
}
