//! The mailbox index: which positions hold notes with a given tag, and which block holds each
//! landmark of an account.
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
use run::{Extent, Row, Rows};
pub use run::{LANDMARK_NONCES, Run};
use run_file::RunFile;
use sieve::Sieve;
use tally_protocol::{AccountId, Tag};

use crate::{ReadError, damage::DamageLog, files};

pub const FOLDER: &str = "mailbox";
/// Files that are merged at once.
const MERGED_RUNS: usize = 8;
/// A merge is worth doing if it makes even its largest run this many times longer.
const MERGE_GAIN: u64 = 3;
/// Bounds the spare disk that a merge needs to 8 GB.
const MAX_MERGED_ROWS: u64 = 1 << 29;

pub struct Mailbox {
    dir: PathBuf,
    /// By rising height, with no overlap. Replaced whole, so that no reader holds the lock long.
    runs: RwLock<Arc<[Arc<Run>]>>,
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

impl Mailbox {
    pub fn open(dir: &Path, damage: Arc<DamageLog>) -> io::Result<Self> {
        tally_files::create_folder(dir)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            match path.extension().and_then(|extension| extension.to_str()) {
                Some(files::UNFINISHED) => fs::remove_file(&path)?,
                Some(run_file::EXTENSION) => match RunFile::open(&path) {
                    Ok(run) => found.push(run),
                    Err(error) if files::is_damage(&error) => {
                        damage.report(damage_message(&error));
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

    pub fn runs(&self) -> Arc<[Arc<Run>]> {
        self.runs.read().clone()
    }

    pub fn covered(&self) -> RangeSet<u64> {
        let runs = self.runs();
        runs.iter().map(|run| run.extent.heights.clone()).collect()
    }

    /// Does nothing if the run's blocks are indexed already.
    pub fn add(&self, run: Run) {
        self.replace(&[], run);
    }

    /// The first `limit` of these positions that hold a note with the tag.
    pub fn find(
        &self,
        tag: Tag,
        positions: Range<u64>,
        limit: usize,
    ) -> Result<Vec<u64>, ReadError> {
        let runs = self.runs();
        let skipped = runs.partition_point(|run| run.extent.positions.end <= positions.start);
        let mut next_height = runs[..skipped]
            .last()
            .map_or(0, |run| run.extent.heights.end);
        let (mut found, mut next) = (Vec::new(), positions.start);
        let end = Row::new(tag, positions.end);
        for run in &runs[skipped..] {
            if next >= positions.end || found.len() >= limit || run.extent.positions.start > next {
                break;
            }
            let mut search = || {
                let rows = run.rows_from(Row::new(tag, next))?;
                for row in rows.take(limit - found.len()) {
                    match row? {
                        row if row < end => found.push(row.position()),
                        _ => break,
                    }
                }
                Ok(())
            };
            if run.sieve.passes(end) {
                search().map_err(|error| self.judge(run, error))?;
            }
            (next, next_height) = (run.extent.positions.end, run.extent.heights.end);
        }
        if next < positions.end && found.len() < limit {
            return Err(ReadError::NotHereYet {
                height: next_height,
            });
        }
        Ok(found)
    }

    /// The newest block up to `last` that is listed for this landmark and that `holds` it.
    pub fn find_landmark(
        &self,
        account: &AccountId,
        nonce: u64,
        last: u64,
        holds: impl Fn(u64) -> Result<bool, ReadError>,
    ) -> Result<Option<u64>, ReadError> {
        let runs = self.runs();
        let [from, to] = [0, last].map(|height| Row::landmark(account, nonce, height));
        let may_list = |run: &&Arc<Run>| {
            run.extent.landmarks > 0 && run.sieve.passes(from) && run.extent.heights.start <= last
        };
        for run in runs.iter().rev().filter(may_list) {
            let judge = |error| self.judge(run, error);
            for row in run.rows_from(from).map_err(judge)? {
                match row.map_err(judge)? {
                    row if row > to => break,
                    row if holds(row.landmark_height())? => return Ok(Some(row.landmark_height())),
                    _ => {}
                }
            }
        }
        let covered: RangeSet<_> = runs.iter().map(|run| run.extent.heights.clone()).collect();
        let gap = covered.gaps(&(0..last + 1)).next();
        gap.map_or(Ok(None), |gap| {
            Err(ReadError::NotHereYet { height: gap.start })
        })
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
            let gains = |run: &Run| run.extent.blocks() * MERGE_GAIN <= whole.blocks();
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
    pub fn merge(&self, runs: &[Arc<Run>], stopping: &dyn Fn() -> bool) -> Result<(), ReadError> {
        runs.chunk_by(|a, b| a.is_followed_by(b))
            .try_for_each(|stretch| self.merge_consecutive(stretch, stopping))
    }

    fn merge_consecutive(
        &self,
        runs: &[Arc<Run>],
        stopping: &dyn Fn() -> bool,
    ) -> Result<(), ReadError> {
        let extent = Extent::of(runs);
        let sources = runs.iter().map(|run| {
            let rows = run.rows_from(Row::default());
            let rows = rows.map_err(|error| self.judge(run, error))?;
            Ok(rows.map(|row| row.map_err(|error| io::Error::other(self.judge(run, error)))))
        });
        let sources: Vec<_> = sources.collect::<Result<_, ReadError>>()?;
        let errors_first = |a: &io::Result<Row>, b: &io::Result<Row>| match (a, b) {
            (Ok(a), Ok(b)) => a < b,
            (a, _) => a.is_err(),
        };
        let rows = sources.into_iter().kmerge_by(errors_first);
        let rows = rows.map(|row| match stopping() {
            true => Err(io::ErrorKind::Interrupted.into()),
            false => row,
        });
        let mut sieve = Sieve::for_rows(extent.rows());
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

    fn replace(&self, old: &[Arc<Run>], new: Run) {
        let mut runs = self.runs.write();
        let is_kept = |run: &&Arc<Run>| !old.iter().any(|old| Arc::ptr_eq(old, run));
        let mut kept: Vec<_> = runs.iter().filter(is_kept).cloned().collect();
        let heights = &new.extent.heights;
        let at = kept.partition_point(|run| run.extent.heights.end <= heights.start);
        if (kept.get(at)).is_none_or(|next| next.extent.heights.start >= heights.end) {
            kept.insert(at, Arc::new(new));
            *runs = kept.into();
        }
    }

    /// A damaged run is dropped, which leaves its blocks to be indexed again.
    fn judge(&self, run: &Arc<Run>, error: io::Error) -> ReadError {
        if !files::is_damage(&error) {
            return error.into();
        }
        let mut runs = self.runs.write();
        if let Some(at) = runs.iter().position(|other| Arc::ptr_eq(other, run)) {
            delete(run);
            *runs = [&runs[..at], &runs[at + 1..]].concat().into();
            self.damage.report(damage_message(&error));
        }
        ReadError::NotHereYet {
            height: run.extent.heights.start,
        }
    }
}

fn damage_message(error: &io::Error) -> String {
    format!("part of the mailbox index was damaged, and is rebuilt from the blocks: {error}")
}

fn delete(run: &Run) {
    if let Rows::Disk(file) = &run.rows
        && let Err(error) = file.delete()
    {
        tracing::warn!(%error, "a spare file stays until the next start");
    }
}
