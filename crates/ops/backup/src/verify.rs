//! The one verifier of `save`, `check` and `restore`. It reads a backup as a restored replica would:
//! its checkpoint, its log, and every block.

use std::{
    io,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use rayon::prelude::*;
use tally_archive::Blocks;
use tally_files::{ARCHIVE, BODIES, Bodies, LEDGER, Remote, damaged, is_damage, with_remote_reads};
use tally_history::{MARK, MARK_COPY, Reader, SEGMENT_LIST, stored_segments};
use tally_ledger::{Checkpoint, Checkpoints, Ledger, StorageError};
use tally_node::progress::{Job, Unit};
use tally_proof::Verifier;
use tally_protocol::{FundedAccount, Genesis, Header, Register};
use tally_replica::{LoggedBlocks, reading};
use tempfile::TempDir;

use crate::{fetch::scratch_folder, source::OpenBackup};

pub const LOG_INDEX: &str = "log/index";
/// How far the log should reach.
pub const LOG_SERVED: &str = "log/served";
/// Each thread reads this many neighbours at a time.
const STRETCH_BLOCKS: u64 = 256;
/// Reads in a row that may fail for the moment: a minute of a store's time-outs.
const RETRIES: u32 = 6;

/// How many blocks were read, of how many.
pub struct Coverage {
    pub read: u64,
    pub blocks: u64,
}

/// Of a backup from which a replica can start, once it is cut back as this says.
pub struct Verdict {
    /// Or the first damage that was found.
    pub coverage: Result<Coverage>,
    /// `None` in a backup that is a checkpoint and the archive.
    pub log: Option<LoggedBlocks>,
    /// The log is damaged, or ends before the archive does. A replica would make the later blocks
    /// anew, and differently.
    pub is_cut: bool,
    /// A replica would keep the archive's blocks below this height.
    pub archived_end: u64,
    /// The latest loss that its checkpoint or its log records, or 0.
    pub restored_ms: u64,
}

/// Whether a failure shows damage, as opposed to a store or a disk that is out of reach for now.
pub fn shows_damage(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        cause.downcast_ref().is_some_and(is_damage)
            || cause.downcast_ref().is_some_and(StorageError::is_damage)
    })
}

impl OpenBackup {
    /// Verifies it in a temporary folder. With a `limit`, it reads as many blocks as there is time
    /// for, spread over the chain.
    pub fn check(&mut self, limit: Option<Duration>) -> Result<Verdict> {
        let (scratch, segments) = self.fetch_to_read()?;
        let verdict = self.verify(scratch.path(), segments, limit)?;
        self.chain = self.chain.max(verdict.restored_ms);
        Ok(verdict)
    }

    /// The register after its last block.
    pub fn register(&mut self, genesis: &Genesis, funded: &[FundedAccount]) -> Result<Register> {
        let (scratch, segments) = self.fetch_to_read()?;
        let (data, checkpoint) = (scratch.path(), sound_checkpoint(scratch.path())?);
        let mut ledger = match &checkpoint {
            Some(checkpoint) => Ledger::from_checkpoint(genesis.clone(), checkpoint)?,
            None => Ledger::from_genesis(genesis.clone(), funded.to_vec())?,
        };
        if self.manifest.has_log {
            let bodies = Bodies::open(&data.join(BODIES))?.backed_by(segments);
            let verifier = Verifier::new(genesis.clone());
            with_remote_reads(|| {
                let logged = LoggedBlocks::read(data, &bodies, checkpoint.as_ref())?;
                logged.replay(&bodies, &mut ledger, &verifier, drop)
            })?;
        }
        Ok(Register::clone(ledger.view().register()))
    }

    /// Fetches all but the blocks into a temporary folder, and returns that with a reader of those.
    fn fetch_to_read(&mut self) -> Result<(TempDir, Arc<Reader>)> {
        let scratch = scratch_folder()?;
        self.fetch(scratch.path(), |name| {
            (Blocks::FILES.iter()).any(|file| name == Path::new(ARCHIVE).join(file))
                || [LEDGER, LOG_INDEX, LOG_SERVED, MARK, MARK_COPY, SEGMENT_LIST]
                    .iter()
                    .any(|it| name.starts_with(it))
        })?;
        // A restore takes no other segments from a folder of saved backups.
        let listed = stored_segments(scratch.path())?.filter(|_| self.manifest.has_log);
        let listed = listed
            .map(|it| self.store.segments_meant_by(it))
            .transpose()?;
        let segments = Arc::new(Reader::new(self.store.clone(), &self.manifest, listed));
        Ok((scratch, segments))
    }

    /// `data` holds at least the files that [`Self::check`] fetches, and the segments that it lacks
    /// are read from `segments`.
    pub fn verify(
        &self,
        data: &Path,
        segments: Arc<dyn Remote>,
        limit: Option<Duration>,
    ) -> Result<Verdict> {
        let bodies = Bodies::open(&data.join(BODIES))?.backed_by(segments);
        let blocks = Blocks::open(&data.join(ARCHIVE), bodies.clone())?;
        let hide_folder = |error: anyhow::Error| {
            let why = format!("{error:#}").replace(&format!("{}/", data.display()), "");
            match shows_damage(&error) {
                true => damaged(why).into(),
                false => anyhow!(why),
            }
        };
        let (checkpoint, mut damage) = match sound_checkpoint(data).map_err(hide_folder) {
            Ok(checkpoint) => (checkpoint, None),
            // A replica then starts only if its log goes back to genesis.
            Err(error) if self.manifest.has_log && shows_damage(&error) => (None, Some(error)),
            Err(error) => return Err(error),
        };
        let header = checkpoint.as_ref().map(Checkpoint::header);
        let mut end = header.map_or(0, |it| it.height + 1);
        let (mut log, mut is_cut) = (None, false);
        if self.manifest.has_log {
            let reach =
                with_remote_reads(|| LoggedBlocks::read(data, &bodies, checkpoint.as_ref()));
            let reach = match (reach.map_err(hide_folder), damage.take()) {
                (Err(_), Some(cause)) => return Err(cause),
                (reach, cause) => reach.inspect(|_| damage = cause)?,
            };
            // A young replica that was killed may have synced no block yet. Its log has them.
            let held_end = blocks.held()?.last().map_or(0, |held| held.end);
            if held_end < end {
                let why =
                    format!("it lacks the blocks from {held_end} on, which had yet to be fetched");
                damage = Some(damaged(why).into());
            }
            end = held_end.min(reach.height + 1);
            let last = held_end.saturating_sub(1);
            let ends_early = (reach.height < last).then(|| format!("its archive has block {last}"));
            if let Some(cause) = reach.damage.clone().or(ends_early) {
                let why = format!("its log is damaged after block {}: {cause}", reach.height);
                (damage, is_cut) = (damage.or(Some(hide_folder(damaged(why).into()))), true);
            }
            log = Some(reach);
        } else if checkpoint.is_none() {
            return Err(damaged("it has no checkpoint").into());
        }
        let read = match damage {
            Some(damage) => Err(damage),
            None => read_blocks(&blocks, end, header, limit).map_err(hide_folder),
        };
        // The log's have been read whole.
        let logged = (log.as_ref()).map_or(0, |it| it.height + 1 - end);
        let coverage = match read {
            Err(error) if !shows_damage(&error) => return Err(error),
            read => read.map(|it| Coverage {
                read: it.read + logged,
                blocks: it.blocks + logged,
            }),
        };
        let losses = [
            header.map(|it| it.restored_ms),
            log.as_ref().map(|it| it.restored_ms),
        ];
        Ok(Verdict {
            restored_ms: losses.into_iter().flatten().max().unwrap_or(0),
            coverage,
            log,
            is_cut,
            archived_end: end,
        })
    }
}

/// `None` if none had been made yet.
fn sound_checkpoint(data: &Path) -> Result<Option<Checkpoint>> {
    let read = || {
        let latest = Checkpoints::open(data.join(LEDGER))?.latest().cloned();
        if let Some(checkpoint) = &latest {
            let _job = reading("checking the backup's checkpoint", checkpoint.bytes());
            checkpoint.verify()?;
        }
        Ok(latest)
    };
    tally_files::read_twice_if(StorageError::is_damage, read).map_err(|error| {
        let what = match error.is_damage() {
            true => "its checkpoint was damaged before it was saved",
            false => "cannot read its checkpoint",
        };
        anyhow::Error::from(error).context(what)
    })
}

fn read_blocks(
    blocks: &Blocks,
    end: u64,
    checkpoint: Option<&Header>,
    limit: Option<Duration>,
) -> Result<Coverage> {
    let read_block = |height: u64, parent| -> io::Result<_> {
        let block = blocks.get(height)?;
        block.verify()?;
        let header = block.header();
        let is_linked = Option::is_none_or(parent, |hash| hash == header.parent);
        match is_linked && checkpoint.is_none_or(|it| it.height != height || it == header) {
            true => Ok(header.hash()),
            false => Err(damaged("it is of another chain")),
        }
    };
    // Threads that fail try again one at a time, since it may be their number that a link cannot bear.
    let retries = Mutex::new(RETRIES);
    let read_patiently = |height, parent| {
        let may_pass = |read: &io::Result<_>| read.as_ref().is_err_and(|it| !is_damage(it));
        let mut read = read_block(height, parent);
        if may_pass(&read) {
            let mut left = retries.lock().expect("no read panics");
            while may_pass(&read) && *left > 0 {
                read = read_block(height, parent);
                *left = if may_pass(&read) { *left - 1 } else { RETRIES };
            }
        }
        read
    };
    let (began, job) = (
        Instant::now(),
        Job::begin("reading the backup's blocks", Unit::Blocks, end),
    );
    let count = |heights| {
        blocks
            .wanted(&heights)
            .iter()
            .map(|it| it.end - it.start)
            .sum::<u64>()
    };
    let read_stretch = |start: u64| {
        let stop = end.min(start + STRETCH_BLOCKS);
        if start >= end || limit.is_some_and(|limit| began.elapsed() > limit) {
            return Ok(0);
        }
        for wanted in blocks.wanted(&(start.saturating_sub(1)..stop)) {
            let mut parent = None;
            for height in wanted {
                let read = with_remote_reads(|| read_patiently(height, parent));
                let is_lost = read.as_ref().is_err_and(is_damage);
                parent = Some(read.with_context(|| match is_lost {
                    true => format!("block {height} is damaged or gone"),
                    false => format!("cannot read block {height} for now"),
                })?);
            }
        }
        job.add(stop - start);
        anyhow::Ok(count(start..stop))
    };
    // With their numbers' bits reversed, any first few are spread evenly.
    let stretches = end.div_ceil(STRETCH_BLOCKS).next_power_of_two().max(2);
    let start = |number: u64| (number.reverse_bits() >> (64 - stretches.ilog2())) * STRETCH_BLOCKS;
    let read = (0..stretches).par_bridge().map(start).map(read_stretch);
    Ok(Coverage {
        read: read.sum::<Result<u64>>()?,
        blocks: count(0..end),
    })
}
