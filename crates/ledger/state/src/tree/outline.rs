//! What was read of a tree on disk, as a flat list that becomes nodes and hashes in one pass.

use std::ops::Range;

use super::bucket::Slot;
use super::insert::{Batch, NO_CHILDREN};
use super::page_files::PageRef;
use super::pages::Pointer;
use super::plan::Cell;
use super::spares::Spares;
use super::{Leaf, Node, Subtree, left_count};

/// A node of an outline. The first is the top.
#[derive(Clone)]
pub(super) enum Piece {
    /// Its children are the piece at `left` and the next.
    Fork {
        left: usize,
        newest: u64,
        is_kept: bool,
    },
    Slots(Range<usize>),
    Stored(Pointer),
}

pub(super) struct Outline<L> {
    pub pieces: Vec<Piece>,
    pub slots: Vec<Slot<L>>,
}

impl<L: Leaf> Outline<L> {
    /// Its nodes and their hashes, with the top at `depth`.
    pub fn build(mut self, depth: usize) -> Subtree<L> {
        self.date_forks();
        L::plan().with_borrow_mut(|plan| {
            let (mut node, cell) = (Node::Empty, plan.begin(depth));
            let (mut spares, all) = (Spares::default(), Vec::from_iter(0..self.slots.len()));
            let mut batch = Batch::new(plan, &mut spares, self.pieces.len() / 16, L::PACKS_FROM);
            batch.build_piece(&mut node, &self, 0, &all, cell);
            batch.fill_in_hashes();
            let hash = plan.hash(cell);
            Subtree { hash, node }
        })
    }

    /// Children come after their parent.
    fn date_forks(&mut self) {
        for at in (0..self.pieces.len()).rev() {
            if let Piece::Fork { left, is_kept, .. } = self.pieces[at] {
                let newest = self.newest(left).max(self.newest(left + 1));
                self.pieces[at] = Piece::Fork {
                    left,
                    newest,
                    is_kept,
                };
            }
        }
    }

    fn newest(&self, at: usize) -> u64 {
        match &self.pieces[at] {
            Piece::Fork { newest, .. } | Piece::Stored(Pointer { newest, .. }) => *newest,
            Piece::Slots(at) => super::newest(self.slots[at.clone()].iter().map(|it| &it.leaf)),
        }
    }
}

impl<'a, L: Leaf> Batch<'a, L> {
    /// `all` counts through the outline's slots, none of which has its hashes.
    fn build_piece(
        &mut self,
        new: &'a mut Node<L>,
        outline: &Outline<L>,
        at: usize,
        all: &[usize],
        cell: Cell,
    ) {
        match &outline.pieces[at] {
            Piece::Stored(pointer) => {
                self.plan.known(cell, &pointer.hash);
                new.fill(Node::Stored(pointer.page, pointer.newest));
            }
            Piece::Slots(at) => {
                self.build(
                    new,
                    &outline.slots[at.clone()],
                    at.start,
                    &all[at.clone()],
                    cell,
                );
            }
            &Piece::Fork {
                newest,
                is_kept: false,
                ..
            } => {
                self.plan_piece(outline, at, cell);
                new.fill(Node::Stored(PageRef::NONE, newest));
            }
            &Piece::Fork {
                left: at, newest, ..
            } => {
                let fork = self.spares.fork(new);
                fork.newest = newest;
                let (cell, [left, right]) = (self.plan.fork(cell, &NO_CHILDREN), &mut fork.nodes);
                self.forks.push((&mut fork.hashes, cell));
                self.build_piece(left, outline, at, all, cell);
                self.build_piece(right, outline, at + 1, all, cell.on(1));
            }
        }
    }

    /// Plans the hash of a piece that becomes no node.
    fn plan_piece(&mut self, outline: &Outline<L>, at: usize, cell: Cell) {
        match &outline.pieces[at] {
            Piece::Stored(pointer) => self.plan.known(cell, &pointer.hash),
            Piece::Slots(at) => self.plan_leaves(&outline.slots[at.clone()], cell),
            &Piece::Fork { left, .. } => {
                let cell = self.plan.fork(cell, &NO_CHILDREN);
                self.plan_piece(outline, left, cell);
                self.plan_piece(outline, left + 1, cell.on(1));
            }
        }
    }

    fn plan_leaves(&mut self, slots: &[Slot<L>], cell: Cell) {
        match slots {
            [] => {}
            [only] => self.plan.leaf(cell, &only.leaf),
            _ => {
                let middle = left_count(slots, cell.depth(), |slot| slot.leaf.key());
                let cell = self.plan.fork(cell, &NO_CHILDREN);
                self.plan_leaves(&slots[..middle], cell);
                self.plan_leaves(&slots[middle..], cell.on(1));
            }
        }
    }
}
