//! Trees that live in memory, saved as runs: files of the sorted leaves written since a height.
//!
//! Keys are random, so a minute of traffic touches most buckets but few leaves. That is why these
//! trees are not saved as pages.

use std::convert::Infallible;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{LEAVES_PER_LOAD, Leaf, Tree};
use crate::file::{FileInfo, FileReader, FileWriter, StorageError, files_to_keep};

pub(crate) const RUN_EXTENSION: &str = "run";

/// The leaves written after the run before it, up to and including `height`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Run {
    height: u64,
    pub file: FileInfo,
}

impl<L: Leaf> Tree<L> {
    pub fn load_runs(dir: &Path, runs: &[Run]) -> Result<Self, StorageError> {
        let mut tree = Self::default();
        for run in runs {
            let mut reader = FileReader::open(dir, &run.file)?;
            loop {
                let bytes = reader.next(LEAVES_PER_LOAD * L::BYTES)?;
                if bytes.is_empty() {
                    break;
                }
                let leaves: Vec<L> = bytes.chunks_exact(L::BYTES).map(L::decode).collect();
                if !leaves.is_sorted_by(|a, b| a.key() < b.key()) {
                    return Err(StorageError::damaged(
                        reader.path(),
                        "its keys are out of order",
                    ));
                }
                tree.insert(&leaves, []);
            }
            reader.finish()?;
        }
        Ok(tree)
    }

    /// Saves a tree that is wholly in memory, as it is at `height`, building on its `earlier` runs.
    pub fn save_runs(
        &self,
        create: impl FnOnce() -> Result<FileWriter, StorageError>,
        earlier: &[Run],
        height: u64,
    ) -> Result<Vec<Run>, StorageError> {
        let next_height = |runs: &[Run]| runs.last().map_or(0, |run| run.height + 1);
        let mut new_bytes = 0;
        let Ok(()) = self.visit_since::<Infallible>(next_height(earlier), &mut |_| {
            new_bytes += L::BYTES as u64;
            Ok(())
        });
        if new_bytes == 0 {
            return Ok(earlier.to_vec());
        }
        let sizes: Vec<u64> = earlier.iter().map(|run| run.file.bytes).collect();
        let mut runs = earlier[..files_to_keep(&sizes, new_bytes)].to_vec();
        let mut out = create()?;
        self.visit_since(next_height(&runs), &mut |leaf| {
            out.append(|bytes| leaf.encode(bytes)).map(drop)
        })?;
        runs.push(Run {
            height,
            file: out.finish(RUN_EXTENSION)?,
        });
        Ok(runs)
    }
}
