//! The blocks that a stopped log holds after a checkpoint.
//!
//! The archive is synced only now and then, so a killed replica's last blocks are nowhere else.
//! Reading them changes no file. The last few may never have been committed.

use std::{
    fs, io, mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use tally_consensus::{Bodies, Location, Position, StoppedIndex, read_served};
use tally_files::{damaged, is_damage};
use tally_ledger::{Applied, Checkpoint, Checkpoints, Ledger};
use tally_proof::Verifier;
use tally_protocol::{Directive, Entry, decode};

use crate::{
    rules::Gathering,
    storage::{Bookmark, LEDGER, log_dir},
};

const INDEX: &str = "index";
const UNOPENED: &str = "its index does not open";

pub struct LoggedBlocks {
    /// The last block that a replay from the checkpoint makes.
    pub height: u64,
    /// The latest loss that these blocks record, or 0.
    pub restored_ms: u64,
    /// Why later blocks are lost, which may have been committed. A write that a crash cut short is
    /// no damage.
    pub damage: Option<String>,
    /// Otherwise a replica starts only without the log.
    pub opens: bool,
    /// The position of the log's last entry.
    pub last: Option<Position>,
    /// Whether any entry claims to be a charter.
    pub has_charter: bool,
    /// Each block's entries, and the position of the last, which is its close.
    blocks: Vec<(Vec<Location>, Position)>,
}

impl LoggedBlocks {
    /// Checks every entry after `checkpoint` against its checksums. Blocks.
    pub fn read(data: &Path, bodies: &Bodies, checkpoint: Option<&Checkpoint>) -> Result<Self> {
        let height = checkpoint.map_or(0, Checkpoint::height);
        Self::after(data, bodies, height, close_of(checkpoint)?)
    }

    /// The same, after block `height`, whose close is at `resume_at`.
    pub fn after(
        data: &Path,
        bodies: &Bodies,
        height: u64,
        resume_at: Option<Position>,
    ) -> Result<Self> {
        let mut logged = Self {
            height,
            restored_ms: 0,
            damage: None,
            opens: true,
            last: None,
            has_charter: false,
            blocks: Vec::new(),
        };
        let Some(StoppedIndex { log, is_damaged }) = read_index(data)? else {
            (logged.damage, logged.opens) = (Some(UNOPENED.into()), false);
            return Ok(logged);
        };
        if log.purged > resume_at {
            return Err(damaged("it lacks the checkpoint that its log goes on from").into());
        }
        logged.last = log.entries.last().map(|(at, _)| *at);
        // A crash can fall between installing a checkpoint and purging the log up to it.
        let place = (log.entries.iter()).position(|(at, _)| Some(*at) == resume_at);
        let first = match place {
            Some(place) => place + 1,
            None if log.purged == resume_at => 0,
            None => log.entries.len(),
        };
        let entries = log.entries[first..].iter();
        let entries: Vec<_> = entries.filter_map(|(at, it)| Some((*at, (*it)?))).collect();
        logged.take(bodies, &entries)?;
        if is_damaged {
            (logged.damage).get_or_insert("a record of its index fails its checksum".into());
        }
        let last_close = logged.last_close().or(resume_at);
        if read_served(&log_dir(data))? > last_close.map(|it| it.index) {
            (logged.damage).get_or_insert("the replica has served later blocks".into());
        }
        Ok(logged)
    }

    pub fn last_close(&self) -> Option<Position> {
        self.blocks.last().map(|(_, at)| *at)
    }

    /// Where the log ends, or else the checkpoint. Of two disks of one chain, the one that ends later
    /// is the one that an election prefers, however many blocks each has.
    pub fn end(data: &Path) -> Result<Option<Position>> {
        let log = read_index(data)?.ok_or_else(|| damaged(UNOPENED))?.log;
        let checkpointed = close_of(Checkpoints::open(data.join(LEDGER))?.latest())?;
        Ok(log.entries.last().map(|(at, _)| *at).max(checkpointed))
    }

    /// Gives `made` each block, as a replica would make it from `ledger`, which must be at the
    /// checkpoint. Blocks.
    pub fn replay(
        &self,
        bodies: &Bodies,
        ledger: &mut Ledger,
        verifier: &Verifier,
        mut made: impl FnMut(Applied),
    ) -> Result<()> {
        let mut gathering = Gathering::default();
        for location in self.blocks.iter().flat_map(|(locations, _)| locations) {
            // Every replica leaves out one that does not check.
            if let Ok(entry) = verifier.verify_entry_bytes(bodies.read(*location)?)
                && let Some(block) = gathering.take(entry.into_inner(), *location)
            {
                made(ledger.apply_from(&block.source, &block.entries, &block.close)?);
            }
        }
        Ok(())
    }

    fn take(&mut self, bodies: &Bodies, entries: &[(Position, Location)]) -> Result<()> {
        let (mut open, mut restored_ms) = (Vec::new(), 0);
        for (place, (position, location)) in entries.iter().enumerate() {
            let bytes = match bodies.read(*location) {
                Err(error) if is_damage(&error) => {
                    let is_lost = loses_a_block(&error, &entries[place..]);
                    self.damage = is_lost.then(|| error.to_string());
                    break;
                }
                read => read.context("cannot read its log")?,
            };
            open.push(*location);
            let directive = Entry::directive_in(&bytes);
            if let Some(Directive::Restored { time_ms }) = directive {
                restored_ms = time_ms.max(restored_ms);
            } else if directive.is_some_and(|it| it.holds_charter()) {
                self.has_charter = true;
            } else if Entry::is_close(&bytes) {
                self.blocks.push((mem::take(&mut open), *position));
                (self.height, self.restored_ms) = (self.height + 1, restored_ms);
            }
        }
        Ok(())
    }
}

fn close_of(checkpoint: Option<&Checkpoint>) -> Result<Option<Position>> {
    let bookmark = checkpoint.map(|it| decode::<Bookmark>("bookmark", it.position()));
    Ok(bookmark.transpose()?.map(|it| it.position))
}

/// Whether `error`, met at the first of these last entries, may have cost a committed block. A power
/// cut leaves a file that lacks the last write, which nobody was told of.
fn loses_a_block(error: &io::Error, rest: &[(Position, Location)]) -> bool {
    let is_short = error.kind() == io::ErrorKind::UnexpectedEof;
    let closes = rest
        .iter()
        .filter(|(_, it)| Entry::may_be_close(it.length()));
    closes.count() > usize::from(is_short)
}

/// `None` if it is too damaged to open. Opening an index repairs it, and the replica is to do that
/// itself, with its alarm, so this opens a copy.
fn read_index(data: &Path) -> Result<Option<StoppedIndex>> {
    let scratch = tempfile::Builder::new()
        .suffix(".unfinished")
        .tempdir_in(data);
    // This failure must not pass for a missing file of the log.
    let scratch = scratch.map_err(|error| anyhow!("cannot copy its log: {error}"))?;
    copy_files(log_dir(data).join(INDEX), scratch.path().join(INDEX))?;
    match tally_consensus::read_index(scratch.path()) {
        Ok(index) => Ok(Some(index)),
        Err(error) => {
            // The copy has just been written, so an error of the system's is not the log's.
            let cause = error.root_cause().downcast_ref::<io::Error>();
            match cause.and_then(io::Error::raw_os_error) {
                Some(_) => Err(anyhow!("cannot open a copy of its log: {error:#}")),
                None => Ok(None),
            }
        }
    }
}

fn copy_files(from: PathBuf, to: PathBuf) -> io::Result<()> {
    fs::create_dir(&to)?;
    if from.try_exists()? {
        for file in fs::read_dir(&from)? {
            let name = file?.file_name();
            fs::copy(from.join(&name), to.join(&name))?;
        }
    }
    Ok(())
}
