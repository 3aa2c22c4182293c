//! A mirror's data folder. All of it can be fetched again, so what is doubtful or old is deleted.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tally_archive::{Archive, Limits};
use tally_files::{ARCHIVE, BODIES, Bodies, LEDGER, is_there};
use tally_ledger::Checkpoints;
use tally_node::{NodeFolder, files, metrics};
use tally_timing::RETRY_PAUSE;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Settings,
    serving::Serving,
    storage::{Restored, open_ledger},
};

/// While this file is there, the rest of the folder is being deleted.
const DISCARDED: &str = "discarded";
const RETENTION: &str = "retention.json";

#[derive(Debug, thiserror::Error)]
#[error("the archive is damaged: {0}")]
pub struct DamagedArchive(io::Error);

pub struct Data {
    pub path: PathBuf,
    pub checkpoints: Checkpoints,
    pub restored: Restored,
    pub archive: Arc<Archive>,
    pub retention: Retention,
}

impl Data {
    pub fn open(folder: &NodeFolder, settings: &Settings) -> Result<Self> {
        let path = folder.data_dir();
        finish_discarding(&path).with_context(|| format!("cannot empty {}", path.display()))?;
        let (checkpoints, restored) = open_ledger(folder, settings)?;
        let open_archive = || {
            // Only the ledger's tip is compared with the replicas' chain, so no later block may stay.
            tally_files::create_folder(&path.join(ARCHIVE))?;
            tally_archive::keep_mailboxes_up_to(&path.join(ARCHIVE), &restored.header)?;
            tally_archive::forget_from(&path.join(ARCHIVE), restored.header.height + 1)?;
            let bodies =
                Bodies::with_segments_of(&path.join(BODIES), settings.store.segment_bytes())?;
            let limits = Limits {
                recent_bytes: settings.recent_block_bytes,
                ..Limits::default()
            };
            Archive::open(&path.join(ARCHIVE), bodies, folder.keyring(), limits)
        };
        let archive = match open_archive() {
            Err(error) if tally_files::is_damage(&error) => {
                return Err(DamagedArchive(error).into());
            }
            opened => Arc::new(opened.context("cannot open the archive")?),
        };
        // Without it, every segment counts as new.
        let saved: Segments = files::read_json(&path.join(RETENTION)).unwrap_or_default();
        Ok(Self {
            retention: Retention {
                archive: archive.clone(),
                file: path.join(RETENTION),
                kept_bytes: settings.mirror_block_bytes,
                oldest_kept: Arc::new(saved.oldest_kept.into()),
                segments: saved,
            },
            path,
            checkpoints,
            restored,
            archive,
        })
    }
}

/// Has the next start begin with nothing.
pub fn discard(data_dir: &Path) -> Result<()> {
    files::write_public(&data_dir.join(DISCARDED), "")
}

fn finish_discarding(data_dir: &Path) -> io::Result<()> {
    if !is_there(&data_dir.join(DISCARDED))? {
        return Ok(());
    }
    for path in [LEDGER, ARCHIVE, BODIES, RETENTION, DISCARDED].map(|it| data_dir.join(it)) {
        if path.is_dir() {
            fs::remove_dir_all(path)?;
        } else if is_there(&path)? {
            fs::remove_file(path)?;
        }
        tally_files::sync_folder(data_dir)?;
    }
    Ok(())
}

/// Deletes the oldest blocks while they take too much of the disk. The mailbox index stays whole.
pub struct Retention {
    archive: Arc<Archive>,
    file: PathBuf,
    kept_bytes: u64,
    oldest_kept: Arc<AtomicU64>,
    segments: Segments,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Segments {
    oldest_kept: u64,
    /// For each closed segment, by id, a height that none of its blocks is above.
    newest_block: BTreeMap<u64, u64>,
}

impl Retention {
    pub fn oldest_kept(&self) -> Arc<AtomicU64> {
        self.oldest_kept.clone()
    }

    pub async fn run(mut self, serving: Arc<Serving>) -> Result<()> {
        let oldest = metrics::gauge(
            "mirror_oldest_block",
            "Older blocks were deleted to make room",
        );
        loop {
            let tip = serving.height();
            self = spawn_blocking(move || self.trim(tip).map(|()| self)).await??;
            oldest.set(self.segments.oldest_kept as i64);
            sleep(RETRY_PAUSE).await;
        }
    }

    fn trim(&mut self, tip: u64) -> Result<()> {
        let (mut closed, mut bytes) = (Vec::new(), 0);
        for folder in self.archive.segment_folders() {
            for segment in folder.segments()? {
                bytes += segment.bytes;
                closed.extend(segment.is_closed.then_some((folder, segment)));
            }
        }
        let known = &self.segments.newest_block;
        // Of an earlier process's last segments, nothing better is known than that process's tip.
        let newest_in = |id| {
            let newest = self
                .archive
                .newest_block_in(id)
                .max(known.get(&id).copied());
            newest.unwrap_or(tip + 1)
        };
        closed.sort_by_key(|(_, segment)| newest_in(segment.id));
        let mut next = Segments {
            oldest_kept: self.segments.oldest_kept,
            newest_block: closed
                .iter()
                .map(|(_, it)| (it.id, newest_in(it.id)))
                .collect(),
        };
        for (folder, segment) in &closed {
            let newest = newest_in(segment.id);
            // The last block of one that has only just been closed may still be on its way in.
            if bytes <= self.kept_bytes || newest >= tip || !known.contains_key(&segment.id) {
                break;
            }
            next.oldest_kept = next.oldest_kept.max(newest + 1);
            self.oldest_kept.store(next.oldest_kept, Relaxed);
            self.archive.forget_before(next.oldest_kept)?;
            folder.remove(segment)?;
            bytes -= segment.bytes;
        }
        if next != self.segments {
            files::write_json(&self.file, &next)?;
            self.segments = next;
        }
        Ok(())
    }
}
