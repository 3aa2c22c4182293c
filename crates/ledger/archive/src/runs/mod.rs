//! An index of the whole chain, as sorted runs of rows.
//!
//! Each block becomes a sorted run in memory. Those are written out together every few seconds,
//! and neighbouring files are merged, so that there are only a few dozen however old the chain is.
//! Runs cover stretches of the chain, so a reader skips every run before its cursor, and a stretch
//! that no run covers is known to be missing.

mod run;
mod run_file;
mod sieve;

use std::{
    cmp::Reverse,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use itertools::Itertools;
use parking_lot::RwLock;
use rangemap::RangeSet;
use run::{Extent, Rows};
pub use run::{Row, Run};
use run_file::RunFile;
use sieve::Sieve;
use tally_protocol::Header;

use crate::{ReadError, damage::DamageLog, files};

/// Files that are merged at once.
const MERGED_RUNS: usize = 8;
/// A merge is worth doing if it makes even its largest run this many times longer.
const MERGE_GAIN: u64 = 3;
/// Bounds the spare disk that a merge needs to 8 GB.
const MAX_MERGED_ROWS: u64 = 1 << 29;

pub struct Runs<R> {
    dir: PathBuf,
    /// By rising height, with no overlap. Replaced whole, so that no reader holds the lock long.
    runs: RwLock<Arc<[Arc<Run<R>>]>>,
    damage: Arc<DamageLog>,
}

/// The finished runs in a folder, each with its heights.
pub fn run_files(dir: &Path) -> io::Result<Vec<(PathBuf, Range<u64>)>> {
    let heights_of = |path: &Path| {
        let (stem, extension) = (path.file_stem()?.to_str()?, path.extension()?);
        let (start, end) = stem.split_once('-')?;
        (extension == run_file::EXTENSION).then_some(start.parse().ok()?..end.parse().ok()?)
    };
    let mut runs = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        runs.extend(heights_of(&path).map(|heights| (path, heights)));
    }
    Ok(runs)
}

/// Writes, beside the run at `path`, one of its blocks up to `last`. Their rows are those that `is_kept`.
pub fn write_start_of<R: Row>(
    path: &Path,
    last: &Header,
    is_kept: impl Fn(R) -> bool,
) -> io::Result<()> {
    let (whole, file) = RunFile::<R>::open(path)?;
    let kept = || io::Result::Ok(file.rows_from(R::default())?.filter_ok(|row| is_kept(*row)));
    let rows = kept()?.fold_ok(0_u64, |count, _| count + 1)?;
    let notes = last.next_position().checked_sub(whole.positions.start);
    let other_rows = notes.and_then(|notes| rows.checked_sub(notes));
    let extent = Extent {
        heights: whole.heights.start..last.height + 1,
        positions: whole.positions.start..last.next_position(),
        other_rows: other_rows.ok_or_else(|| files::damaged("the run is of another chain"))?,
    };
    let dir = path.parent().expect("a run is in a folder");
    RunFile::write(dir, &extent, kept()?).map(drop)
}

impl<R: Row> Runs<R> {
    pub fn open(archive: &Path, damage: Arc<DamageLog>) -> io::Result<Self> {
        let dir = &archive.join(R::FOLDER);
        tally_files::create_folder(dir)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            match path.extension().and_then(|extension| extension.to_str()) {
                Some(files::UNFINISHED) => fs::remove_file(&path)?,
                Some(run_file::EXTENSION) => match RunFile::open(&path) {
                    Ok(run) => found.push(run),
                    Err(error) if files::is_damage(&error) => {
                        damage.report(damage_message::<R>(&error));
                        fs::remove_file(&path)?;
                    }
                    Err(error) => return Err(error),
                },
                _ => {}
            }
        }
        // A kill after a merge leaves its inputs beside its output.
        found.sort_by_key(|(extent, _)| (extent.heights.start, Reverse(extent.heights.end)));
        let (mut runs, mut covered_to) = (Vec::new(), 0);
        for (extent, file) in found {
            if extent.heights.start < covered_to {
                file.delete()?;
            } else {
                covered_to = extent.heights.end;
                let (rows, sieve) = (Rows::Disk(file), Sieve::default());
                runs.push(Arc::new(Run {
                    extent,
                    rows,
                    sieve,
                }));
            }
        }
        Ok(Self {
            dir: dir.to_owned(),
            runs: RwLock::new(runs.into()),
            damage,
        })
    }

    pub fn runs(&self) -> Arc<[Arc<Run<R>>]> {
        self.runs.read().clone()
    }

    pub fn covered(&self) -> RangeSet<u64> {
        let runs = self.runs();
        runs.iter().map(|run| run.extent.heights.clone()).collect()
    }

    /// Does nothing if the run's blocks are indexed already.
    pub fn add(&self, run: Run<R>) {
        self.replace(&[], run);
    }

    /// Writes out the runs that are in memory.
    pub fn flush(&self) -> io::Result<()> {
        let runs = self.runs();
        let in_memory: Vec<_> = runs.iter().filter(|r| !r.is_on_disk()).cloned().collect();
        self.merge(&in_memory, &|| false).map_err(io::Error::other)
    }

    /// Merges the shortest stretch of files that is worth it. Returns whether there was one.
    pub fn compact(&self, stopping: &dyn Fn() -> bool) -> Result<bool, ReadError> {
        let runs = self.runs();
        let worthwhile = runs.windows(MERGED_RUNS).filter(|window| {
            let whole = Extent::of(window);
            let gains = |run: &Run<R>| run.extent.blocks() * MERGE_GAIN <= whole.blocks();
            // First, since only consecutive runs have a count of rows.
            window.is_sorted_by(|a, b| a.is_followed_by(b))
                && whole.rows() <= MAX_MERGED_ROWS
                && window.iter().all(|run| run.is_on_disk() && gains(run))
        });
        match worthwhile.min_by_key(|window| Extent::of(window).blocks()) {
            Some(window) => self.merge(window, stopping).map(|()| true),
            None => Ok(false),
        }
    }

    /// Puts one file in the place of each stretch of consecutive runs. They need not have been added.
    pub fn merge(
        &self,
        runs: &[Arc<Run<R>>],
        stopping: &dyn Fn() -> bool,
    ) -> Result<(), ReadError> {
        runs.chunk_by(|a, b| a.is_followed_by(b))
            .try_for_each(|stretch| self.merge_consecutive(stretch, stopping))
    }

    fn merge_consecutive(
        &self,
        runs: &[Arc<Run<R>>],
        stopping: &dyn Fn() -> bool,
    ) -> Result<(), ReadError> {
        let extent = Extent::of(runs);
        let sources = runs.iter().map(|run| {
            let rows = run.rows_from(R::default());
            let rows = rows.map_err(|error| self.judge(run, error))?;
            Ok(rows.map(|row| row.map_err(|error| io::Error::other(self.judge(run, error)))))
        });
        let sources: Vec<_> = sources.collect::<Result<_, ReadError>>()?;
        let errors_first = |a: &io::Result<R>, b: &io::Result<R>| match (a, b) {
            (Ok(a), Ok(b)) => a < b,
            (a, _) => a.is_err(),
        };
        let rows = sources.into_iter().kmerge_by(errors_first);
        let rows = rows.map(|row| match stopping() {
            true => Err(io::ErrorKind::Interrupted.into()),
            false => row,
        });
        let mut sieve = Sieve::for_rows::<R>(extent.rows());
        let rows = rows.map(|row| row.inspect(|row| sieve.insert(*row)));
        let rows = Rows::Disk(RunFile::write(&self.dir, &extent, rows)?);
        self.replace(
            runs,
            Run {
                extent,
                rows,
                sieve,
            },
        );
        runs.iter().for_each(|run| delete(run));
        Ok(())
    }

    fn replace(&self, old: &[Arc<Run<R>>], new: Run<R>) {
        let mut runs = self.runs.write();
        let is_kept = |run: &&Arc<Run<R>>| !old.iter().any(|old| Arc::ptr_eq(old, run));
        let mut kept: Vec<_> = runs.iter().filter(is_kept).cloned().collect();
        let heights = &new.extent.heights;
        let at = kept.partition_point(|run| run.extent.heights.end <= heights.start);
        if (kept.get(at)).is_none_or(|next| next.extent.heights.start >= heights.end) {
            kept.insert(at, Arc::new(new));
            *runs = kept.into();
        }
    }

    /// Returns whether it was still there.
    pub fn remove(&self, run: &Arc<Run<R>>) -> bool {
        let mut runs = self.runs.write();
        let Some(at) = runs.iter().position(|other| Arc::ptr_eq(other, run)) else {
            return false;
        };
        delete(run);
        *runs = [&runs[..at], &runs[at + 1..]].concat().into();
        true
    }

    /// A damaged run is dropped, which leaves its blocks to be indexed again.
    pub fn judge(&self, run: &Arc<Run<R>>, error: io::Error) -> ReadError {
        if !files::is_damage(&error) {
            return error.into();
        }
        if self.remove(run) {
            self.damage.report(damage_message::<R>(&error));
        }
        ReadError::NotHereYet {
            height: run.extent.heights.start,
        }
    }
}

fn damage_message<R: Row>(error: &io::Error) -> String {
    let name = R::FOLDER;
    format!("part of the {name} index was damaged, and is rebuilt from the blocks: {error}")
}

fn delete<R: Row>(run: &Run<R>) {
    if let Rows::Disk(file) = &run.rows
        && let Err(error) = file.delete()
    {
        tracing::warn!(%error, "a spare file stays until the next start");
    }
}
