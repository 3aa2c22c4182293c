//! Hashes that are listed from the top down, and then computed a level at a time.
//!
//! One hash leaves most of the processor waiting. Many that do not depend on each other go side by side.

use smart_default::SmartDefault;
use tally_protocol::{Hash, hash_pairs};

use super::Leaf;

/// Where a node's hash is, or will be once the plan has run.
#[derive(Clone, Copy)]
pub(super) struct Cell {
    depth: u32,
    index: u32,
}

impl Cell {
    #[inline]
    pub fn depth(self) -> usize {
        self.depth as usize
    }

    /// The left or the right one of this cell and its sibling.
    #[inline]
    pub fn on(self, side: usize) -> Self {
        let index = self.index & !1 | side as u32;
        Self { index, ..self }
    }
}

/// The cells at one depth.
#[derive(Default)]
struct Level {
    siblings: Vec<[Hash; 2]>,
    /// For each pair, the index of its parent's cell.
    parents: Vec<u32>,
}

#[derive(SmartDefault)]
pub(crate) struct Plan<L> {
    /// By depth. Those from `top` on are in use, up to the first that is empty.
    #[default(Box::new(std::array::from_fn(|_| Level::default())))]
    levels: Box<[Level; 258]>,
    top: usize,
    leaves: Vec<L>,
    leaf_cells: Vec<Cell>,
    hashed: Vec<Hash>,
}

impl<L: Leaf> Plan<L> {
    /// Forgets the last plan, and returns the cell of the new one's root.
    pub(super) fn begin(&mut self, depth: usize) -> Cell {
        let used = self.top..self.end();
        for level in &mut self.levels[used] {
            level.siblings.clear();
            level.parents.clear();
        }
        self.top = depth;
        self.levels[depth].siblings.push([Hash::ZERO; 2]);
        let depth = depth as u32;
        Cell { depth, index: 0 }
    }

    fn end(&self) -> usize {
        let levels = self.levels[self.top..].iter();
        self.top + levels.take_while(|it| !it.siblings.is_empty()).count()
    }

    #[inline(always)]
    pub(super) fn known(&mut self, cell: Cell, hash: &Hash) {
        self.levels[cell.depth()].siblings.as_flattened_mut()[cell.index as usize] = *hash;
    }

    #[inline(always)]
    pub(super) fn leaf(&mut self, cell: Cell, leaf: &L) {
        self.leaves.push(*leaf);
        self.leaf_cells.push(cell);
    }

    /// Returns the cell of the left child. The children have these hashes unless they are planned.
    #[inline(always)]
    pub(super) fn fork(&mut self, cell: Cell, children: &[Hash; 2]) -> Cell {
        let depth = cell.depth + 1;
        let level = &mut self.levels[depth as usize];
        let index = 2 * level.siblings.len() as u32;
        level.siblings.push(*children);
        level.parents.push(cell.index);
        Cell { depth, index }
    }

    pub(super) fn run(&mut self) {
        let end = self.end();
        let hashed = &mut self.hashed;
        hashed.resize(hashed.len().max(self.leaves.len()), Hash::ZERO);
        L::hash_each(&self.leaves, &mut hashed[..self.leaves.len()]);
        self.leaves.clear();
        for (cell, hash) in self.leaf_cells.drain(..).zip(&*hashed) {
            self.levels[cell.depth()].siblings.as_flattened_mut()[cell.index as usize] = *hash;
        }
        for depth in (self.top + 1..end).rev() {
            let (above, [Level { siblings, parents }, ..]) = self.levels.split_at_mut(depth) else {
                unreachable!()
            };
            hashed.resize(hashed.len().max(parents.len()), Hash::ZERO);
            hash_pairs(siblings.as_flattened(), &mut hashed[..parents.len()]);
            let cells = above[depth - 1].siblings.as_flattened_mut();
            for (parent, hash) in parents.iter().zip(&*hashed) {
                cells[*parent as usize] = *hash;
            }
        }
    }

    #[inline(always)]
    pub(super) fn hash(&self, cell: Cell) -> Hash {
        self.with_sibling(cell)[cell.index as usize % 2]
    }

    #[inline(always)]
    pub(super) fn with_sibling(&self, cell: Cell) -> &[Hash; 2] {
        &self.levels[cell.depth()].siblings[cell.index as usize / 2]
    }
}
