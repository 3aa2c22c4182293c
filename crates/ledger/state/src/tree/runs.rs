//! Trees that live in memory, saved as runs: files of the sorted leaves written since a height.
//!
//! Keys are random, so a minute of traffic touches most buckets but few leaves. That is why these
//! trees are not saved as pages.
//!
//! While a state of the tree is held, every node that blocks replace stays in memory. So a long run
//! is read from whichever state is the newest, a range of keys at a time. It then lacks the leaves
//! that were replaced meanwhile, but the next run has those.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::load::Sorted;
use super::{Key, Leaf, Node, Tree, overlap, prefix};
use crate::file::{FileInfo, FileWriter, PartReader, StorageError, files_to_keep};

pub(crate) const RUN_EXTENSION: &str = "run";

/// Keys that start with this many equal bits make a range: 4 MB of a tree of 200 million accounts.
const RANGE_BITS: u32 = 12;

/// The leaves written after the run before it, up to and including `height`. Any that a later run
/// replaces may be left out.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Run {
    height: u64,
    pub file: FileInfo,
}

/// A tree's runs, oldest first.
#[derive(Clone, Default)]
pub(crate) struct Stack(pub Vec<Run>);

/// What a stack lacks, as a run that takes the place of all but its `keep` oldest.
pub(crate) struct Lacking {
    keep: usize,
    /// `None` if it is too long to have in memory.
    bytes: Option<Vec<u8>>,
}

impl Lacking {
    pub fn is_gathered(&self) -> bool {
        self.bytes.is_some()
    }
}

impl Stack {
    /// Gathers up to `limit` bytes from a tree that is wholly in memory. If it `folds`, the new run
    /// takes in those that are not much larger.
    pub fn lacks<L: Leaf>(&self, tree: &Tree<L>, folds: bool, limit: usize) -> Lacking {
        let gather = |keep: usize| {
            let mut bytes = Vec::new();
            let gathered = tree.visit_since(self.height_after(keep), &mut |leaf| {
                leaf.encode(&mut bytes);
                (bytes.len() <= limit)
                    .then_some(())
                    .ok_or(prefix(leaf.key()))
            });
            // Keys are evenly spread, so the last one shows what share has been seen.
            let in_all = |last: u64| (limit as f64 * u64::MAX as f64 / last as f64) as u64;
            gathered.map(|()| bytes).map_err(in_all)
        };
        let new = gather(self.0.len());
        let new_bytes = new.as_ref().map_or_else(|it| *it, |it| it.len() as u64);
        let keep = match folds && new_bytes > 0 {
            true => self.runs_to_keep(new_bytes),
            false => self.0.len(),
        };
        let bytes = match new {
            Ok(_) if keep < self.0.len() => gather(keep).ok(),
            new => new.ok(),
        };
        Lacking { keep, bytes }
    }

    /// Writes what [`Self::lacks`] found at `height`. What it could not gather comes from `newest`,
    /// which gives the tree at that height or a later one.
    pub fn write<L: Leaf>(
        &mut self,
        Lacking { keep, bytes }: Lacking,
        height: u64,
        newest: impl Fn() -> Tree<L>,
        create: impl FnOnce() -> Result<FileWriter, StorageError>,
    ) -> Result<(), StorageError> {
        if bytes.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        let (mut out, heights) = (create()?, self.height_after(keep)..height + 1);
        match bytes {
            Some(bytes) => out.append_all(&bytes)?,
            None => {
                for range in 0..1 << RANGE_BITS {
                    // The tree is dropped before the disk is waited for.
                    out.append(|out| newest().encode_range(range, heights.clone(), out))?;
                }
            }
        }
        self.replace_after(keep, height, out.finish(RUN_EXTENSION)?);
        Ok(())
    }

    pub(super) fn runs_to_keep(&self, new_bytes: u64) -> usize {
        let sizes: Vec<u64> = self.0.iter().map(|run| run.file.bytes).collect();
        files_to_keep(&sizes, new_bytes)
    }

    pub(super) fn replace_after(&mut self, keep: usize, height: u64, file: FileInfo) {
        self.0.truncate(keep);
        self.0.push(Run { height, file });
    }

    pub(super) fn height_after(&self, runs: usize) -> u64 {
        self.0[..runs].last().map_or(0, |run| run.height + 1)
    }
}

impl<L: Leaf> Tree<L> {
    pub fn load_runs(dir: &Path, runs: &[Run]) -> Result<Self, StorageError> {
        let open = |run: &Run| PartReader::open(dir, &run.file);
        let readers: Vec<_> = runs.iter().map(open).collect::<Result<_, _>>()?;
        let tree = Self::load(&readers)?;
        readers.into_iter().try_for_each(PartReader::finish)?;
        Ok(tree)
    }

    fn encode_range(self, range: u64, heights: Range<u64>, out: &mut Vec<u8>) {
        assert!(!self.is_on_disk(), "a run needs the whole tree");
        let mut at = &self.root.node;
        for bit in (0..RANGE_BITS).rev() {
            if let Node::Fork(fork) = at {
                at = &fork.nodes[(range >> bit & 1) as usize];
            }
        }
        let Ok(()) = overlap::visit_since(&[at], heights.start, &mut |leaf: &L| {
            if prefix(leaf.key()) >> (64 - RANGE_BITS) == range && leaf.height() < heights.end {
                leaf.encode(out);
            }
            Ok::<_, std::convert::Infallible>(())
        });
    }
}

impl<L: Leaf> Sorted<L> for PartReader {
    type Error = StorageError;

    fn count(&self) -> u64 {
        self.body_bytes() / L::BYTES as u64
    }

    fn key(&self, at: u64) -> Result<Key, StorageError> {
        self.peek(at * L::BYTES as u64)
    }

    fn read(&self, places: Range<u64>, out: &mut Vec<L>) -> Result<(), StorageError> {
        let bytes = self.part(places.start * L::BYTES as u64..places.end * L::BYTES as u64)?;
        out.extend(bytes.chunks_exact(L::BYTES).map(L::decode));
        Ok(())
    }

    fn out_of_order(&self) -> StorageError {
        StorageError::damaged(self.path(), "its keys are out of order")
    }
}
