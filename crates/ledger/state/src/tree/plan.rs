//! Hashes that are listed from the top down, and then computed a level at a time.
//!
//! One hash leaves most of the processor waiting. Many that do not depend on each other go side by side.

use tally_protocol::{Hash, hash_pairs};

use super::Leaf;

/// Where a hash is, or will be once the plan has run.
#[derive(Clone, Copy)]
pub(super) struct Cell(u32);

pub(super) struct Plan<L> {
    cells: Vec<Hash>,
    leaves: Vec<L>,
    leaf_cells: Vec<Cell>,
    /// By depth: the first of two neighbouring cells, and the cell of their parent.
    levels: Vec<Vec<(Cell, Cell)>>,
    children: Vec<[Hash; 2]>,
    parents: Vec<Hash>,
}

impl<L> Default for Plan<L> {
    fn default() -> Self {
        let (cells, leaves, leaf_cells, levels, children, parents) = Default::default();
        Self {
            cells,
            leaves,
            leaf_cells,
            levels,
            children,
            parents,
        }
    }
}

impl<L: Leaf> Plan<L> {
    /// Forgets the last plan, and returns the cell of the new one's root.
    pub fn begin(&mut self) -> Cell {
        self.cells.clear();
        self.cells.push(Hash::ZERO);
        Cell(0)
    }

    pub fn known(&mut self, cell: Cell, hash: &Hash) {
        self.cells[cell.0 as usize] = *hash;
    }

    pub fn leaf(&mut self, cell: Cell, leaf: &L) {
        self.leaves.push(*leaf);
        self.leaf_cells.push(cell);
    }

    /// Returns the cells of the two children, which are empty subtrees until they are planned.
    pub fn fork(&mut self, cell: Cell, depth: usize) -> [Cell; 2] {
        let left = self.cells.len() as u32;
        self.cells.extend([Hash::ZERO; 2]);
        if self.levels.len() <= depth {
            self.levels.resize_with(depth + 1, Vec::new);
        }
        self.levels[depth].push((Cell(left), cell));
        [Cell(left), Cell(left + 1)]
    }

    pub fn run(&mut self) {
        let Self {
            cells,
            children,
            parents,
            ..
        } = self;
        parents.resize(self.leaves.len(), Hash::ZERO);
        L::hash_each(&self.leaves, parents);
        self.leaves.clear();
        for (cell, hash) in self.leaf_cells.drain(..).zip(&*parents) {
            cells[cell.0 as usize] = *hash;
        }
        for level in self.levels.iter_mut().rev() {
            let pair =
                |&(Cell(left), _): &(Cell, _)| [cells[left as usize], cells[left as usize + 1]];
            children.clear();
            children.extend(level.iter().map(pair));
            parents.resize(level.len(), Hash::ZERO);
            hash_pairs(children.as_flattened(), parents);
            for ((_, cell), hash) in level.drain(..).zip(&*parents) {
                cells[cell.0 as usize] = *hash;
            }
        }
    }

    pub fn hash(&self, cell: Cell) -> Hash {
        self.cells[cell.0 as usize]
    }
}
