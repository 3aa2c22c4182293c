//! Which of two backups of one chain holds later blocks.
//!
//! A name says only which block the archive had synced. It can say no more: replicas take it for a
//! witness, and the blocks after that, in a killed replica's log, may never have been committed.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use tally_consensus::Position;
use tally_files::LEDGER;
use tally_history::{Backup, Store};
use tally_replica::LoggedBlocks;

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
        let scratch = scratch_folder().or_else(|_| tempfile::tempdir_in(spare))?;
        let is_needed = |name: &str| {
            name.starts_with(LOG_INDEX) || (name.starts_with(LEDGER) && name.ends_with(".manifest"))
        };
        let read = || {
            self.manifest.check_paths()?;
            for (name, file) in self.manifest.files.iter().filter(|it| is_needed(it.0)) {
                self.fetch_file(file, Some(&scratch.path().join(name)))?;
            }
            LoggedBlocks::end(scratch.path())
        };
        match read() {
            Err(error) if shows_damage(&error) => Ok(None),
            end => end,
        }
    }

    /// This one, unless one of `others`, whose names are lower, holds later blocks.
    pub fn or_later(self, others: &[Backup], spare: &Path) -> Result<Self> {
        let mut saved = Vec::new();
        for backup in others {
            saved.extend(open(&self.store, *backup)?.filter(|it| it.manifest.has_log));
        }
        if saved.is_empty() {
            return Ok(self);
        }
        let Some(end) = self.end(spare)? else {
            return Ok(self);
        };
        let mut latest = (Some(end), self);
        for other in saved.into_iter().rev() {
            let end = other.end(spare)?;
            if end > latest.0 {
                latest = (end, other);
            }
        }
        Ok(latest.1)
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

    pub fn end_of(&self, other: Backup) -> Result<Option<Position>> {
        open(self.store, other)?.map_or(Ok(None), |it| it.end(self.spare))
    }
}

fn open(store: &Arc<Store>, backup: Backup) -> Result<Option<OpenBackup>> {
    let manifest = backup.read(store)?;
    Ok(manifest.map(|it| OpenBackup::new(store.clone(), backup, it)))
}
