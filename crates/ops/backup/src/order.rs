//! Which of two backups of one chain holds later blocks.
//!
//! A name says only which block the archive had synced. It can say no more, since the blocks
//! after that, in a killed replica's log, may never have been committed.

use std::{mem, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use tally_consensus::Position;
use tally_files::{BODIES, Bodies, LEDGER, RECOVERY, with_remote_reads};
use tally_history::{Backup, Reader, Store};
use tally_ledger::Checkpoints;
use tally_recovery::Stage;
use tally_replica::{BEHIND, LoggedBlocks, read_record};

use crate::{
    fetch::scratch_folder,
    source::OpenBackup,
    verify::{LOG_INDEX, shows_damage},
};

/// Twice the blocks that an archive syncs together.
const UNSYNCED_BLOCKS: u64 = 64;

impl OpenBackup {
    /// Where its log or else its checkpoint ends, unless damage hides that. `spare` is a folder to
    /// work in if `TMPDIR` will not do.
    pub fn end(&self, spare: &Path) -> Result<Option<Position>> {
        self.read_log(spare, LoggedBlocks::end)
    }

    /// The chain that it is on. Release 0.3.0 named a backup after its archive's last synced block, and a
    /// killed replica's log may record a later loss.
    pub fn true_chain(&self, spare: &Path) -> Result<u64> {
        if !self.manifest.has_log || self.manifest.files.contains_key(RECOVERY) {
            return Ok(self.chain);
        }
        let last_loss = |data: &Path| {
            let segments = Arc::new(Reader::new(self.store.clone(), &self.manifest, None));
            let bodies = Bodies::open(&data.join(BODIES))?.backed_by(segments);
            let checkpoints = Checkpoints::open(data.join(LEDGER))?;
            let checkpoint = checkpoints.latest();
            let log = with_remote_reads(|| LoggedBlocks::read(data, &bodies, checkpoint))?;
            Ok(checkpoint
                .map_or(0, |it| it.header().restored_ms)
                .max(log.restored_ms))
        };
        Ok(self.chain.max(self.read_log(spare, last_loss)?))
    }

    /// Runs `read` on a folder with the record, the log's index and the checkpoint's manifest. Damage
    /// gives the default.
    fn read_log<T: Default>(&self, spare: &Path, read: impl Fn(&Path) -> Result<T>) -> Result<T> {
        let scratch = scratch_folder().or_else(|_| tempfile::tempdir_in(spare))?;
        let is_needed = |name: &str| {
            !name.contains('/')
                || name.starts_with(LOG_INDEX)
                || (name.starts_with(LEDGER) && name.ends_with(".manifest"))
        };
        let fetch_and_read = || {
            self.manifest.check_paths()?;
            for (name, file) in self.manifest.files.iter().filter(|it| is_needed(it.0)) {
                self.fetch_file(file, Some(&scratch.path().join(name)), drop)?;
            }
            read(scratch.path())
        };
        match fetch_and_read() {
            Err(error) if shows_damage(&error) => Ok(T::default()),
            read => read,
        }
    }

    /// Its replica knew of lost blocks, and was making empty ones in their place, which it served to
    /// nobody. So its height says nothing of the payments that it holds.
    pub fn was_held(&self, spare: &Path) -> Result<bool> {
        let record = self.read_log(spare, read_record)?;
        Ok(record.is_some_and(|it| matches!(it.stage, Stage::Diverged | Stage::Recording(_))))
    }

    /// Its replica was rolled back, and had yet to be resumed.
    pub fn was_behind(&self) -> bool {
        self.manifest.files.contains_key(BEHIND)
    }

    /// This one, unless one of `others`, whose names are lower, holds later blocks. It fails where
    /// that cannot be told, unless the operator has chosen their number.
    pub fn or_later(self, others: &[Backup], spare: &Path, is_chosen: bool) -> Result<Self> {
        let mut rivals = Vec::new();
        for backup in others.iter().rev() {
            let rival = open(&self.store, *backup)?.map(|it| it.on_chain(self.chain));
            // Of those that running replicas made, the highest will do.
            let is_first_of_kind = |it: &Self| {
                let mut higher = rivals.iter().chain([&self]);
                it.manifest.has_log || higher.all(|it: &Self| it.manifest.has_log)
            };
            let rival = rival.filter(is_first_of_kind);
            rivals.extend(rival);
        }
        if rivals.is_empty() {
            return Ok(self);
        }
        let Some(end) = self.end(spare)? else {
            return Ok(self);
        };
        let (mut latest, mut earlier) = ((end, self), Vec::new());
        for rival in rivals {
            match rival.end(spare)? {
                Some(end) if end > latest.0 => {
                    earlier.push(mem::replace(&mut latest, (end, rival)))
                }
                end => earlier.extend(end.map(|end| (end, rival))),
            }
        }
        let (end, latest) = latest;
        let was_held = latest.was_held(spare)?;
        for (other_end, other) in earlier {
            // A longer log of an earlier term is a deposed leader's, or the one that a rollback lost.
            let may_hold_more = was_held || other_end.index > end.index;
            ensure!(
                is_chosen || !may_hold_more,
                "backup {latest} is the newest, but {}, so backup {other} may hold payments that it \
                 lacks. Choose with --backup, or restore each to another replica: `tally backup \
                 resume` compares them",
                if was_held {
                    "was saved after a loss of blocks"
                } else {
                    "has a shorter log"
                }
            );
        }
        Ok(latest)
    }
}

/// What a backup that has just been verified makes needless.
pub struct Newest<'a> {
    pub store: &'a Arc<Store>,
    pub height: u64,
    pub end: Option<Position>,
    pub spare: &'a Path,
}

impl Newest<'_> {
    /// The saved replica may be behind, or may have been rolled back.
    pub fn may_lack_blocks_of(&self, other: Backup) -> Result<bool> {
        if other.height > self.height {
            return Ok(true);
        }
        Ok(match self.end_of(other)? {
            None => other.height + UNSYNCED_BLOCKS > self.height,
            end => end > self.end,
        })
    }

    /// Whether it may take the place of what has its `name`.
    pub fn may_replace(&self, name: Backup, was_held: bool) -> Result<bool> {
        let Some(other) = open(self.store, name)? else {
            return Ok(true);
        };
        Ok((!was_held || other.was_held(self.spare)?) && other.end(self.spare)? <= self.end)
    }

    fn end_of(&self, other: Backup) -> Result<Option<Position>> {
        open(self.store, other)?.map_or(Ok(None), |it| it.end(self.spare))
    }
}

pub fn open(store: &Arc<Store>, backup: Backup) -> Result<Option<OpenBackup>> {
    let manifest = backup.read(store)?;
    Ok(manifest.map(|it| OpenBackup::new(store.clone(), backup, it)))
}
