//! Saves a backup of a running replica: its checkpoint, and what leads from there to its segments.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tally_archive::{Archive, IN_PLACE_FILES};
use tally_files::{ARCHIVE, LEDGER};
use tally_ledger::Checkpoints;
use tally_node::{
    NodeFolder,
    metrics::{self, Gauge},
};
use tally_protocol::FIRST_VERSION;

use crate::{Backup, Manifest, PIECE_BYTES, Store, Upload, marks::SEGMENT_LIST};

/// Links to the files being saved, which the replica may delete meanwhile.
pub const OUTGOING: &str = "outgoing";
/// Of each replica, on each chain.
const KEPT_BACKUPS: usize = 7;

pub struct Saver {
    data: PathBuf,
    replica: u32,
    /// The last backup since the start, with the archive's count of fills when it began.
    last: Option<(Backup, u64, Manifest)>,
    height: Gauge,
    time: Gauge,
}

pub struct Start {
    backup: Backup,
    fills: u64,
    /// Each file's name in the data folder, and its link.
    linked: Vec<(String, PathBuf)>,
}

impl Start {
    /// The height after the backup's last block.
    pub fn end(&self) -> u64 {
        self.backup.height + 1
    }
}

impl Saver {
    pub fn new(folder: &NodeFolder) -> Self {
        Self {
            data: folder.data_dir(),
            replica: folder.config.index,
            last: None,
            height: metrics::gauge("store_backup_height", "The last block that was backed up"),
            time: metrics::gauge(
                "store_backup_timestamp_seconds",
                "When that backup was saved",
            ),
        }
    }

    /// `None` if there is no new checkpoint, or none that is fit to restore.
    pub fn begin(&self, archive: &Archive, last_loss_ms: Option<u64>) -> Result<Option<Start>> {
        // A manifest may go while it is read. If it is damaged, the ledger is the one to say so.
        let checkpoints = Checkpoints::open(self.data.join(LEDGER)).ok();
        let Some(checkpoint) = checkpoints.as_ref().and_then(Checkpoints::latest) else {
            return Ok(None);
        };
        let header = checkpoint.header();
        let backup = Backup {
            chain: header.restored_ms,
            height: header.height,
            replica: self.replica,
        };
        // A chain is named by its last loss, so one that has yet to record its loss, or cannot,
        // might pass for the chain that was lost.
        let is_named = header.version > FIRST_VERSION && last_loss_ms == Some(header.restored_ms);
        let fills = archive.fills();
        let is_new = (self.last.as_ref()).is_none_or(|(last, ..)| *last != backup);
        if !is_named || !is_new || !archive.gaps(header.height + 1).is_empty() {
            return Ok(None);
        }
        archive.sync()?;

        let outgoing = self.data.join(OUTGOING);
        if outgoing.exists() {
            fs::remove_dir_all(&outgoing)?;
        }
        fs::create_dir(&outgoing)?;
        let mut files = checkpoint.files();
        files.extend(tally_archive::finished_files(&self.data.join(ARCHIVE))?);
        let mut linked = Vec::new();
        for (number, path) in files.iter().enumerate() {
            let link = outgoing.join(number.to_string());
            match fs::hard_link(path, &link) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                made => made.with_context(|| format!("cannot link to {}", path.display()))?,
            }
            linked.push((self.name_of(path)?, link));
        }
        Ok(Some(Start {
            backup,
            fills,
            linked,
        }))
    }

    /// The store must hold every segment as it was after [`Self::begin`].
    pub fn finish(&mut self, store: &Store, archive: &Archive, start: Start) -> Result<()> {
        let Backup { chain, replica, .. } = start.backup;
        let upload = Upload::begin(store, &format!("{chain}-{replica}"))?;
        let mut files = BTreeMap::new();
        // `margin` is how far from the end of the last copy a piece must be, if it has not changed.
        let mut save = |name: String, path: &Path, margin: Option<u64>| {
            let earlier = self.last_manifest().and_then(|last| last.files.get(&name));
            let earlier = (earlier.zip(margin)).map(|(it, by)| (it, it.bytes.saturating_sub(by)));
            files.insert(name, upload.file(path, fs::metadata(path)?.len(), earlier)?);
            anyhow::Ok(())
        };
        let is_unfilled = (self.last.as_ref()).is_some_and(|(_, fills, _)| *fills == start.fills);
        for name in IN_PLACE_FILES {
            let path = self.data.join(ARCHIVE).join(name);
            let margin = is_unfilled.then_some(PIECE_BYTES);
            save(self.name_of(&path)?, &path, margin)?;
        }
        if self.data.join(SEGMENT_LIST).try_exists()? {
            save(SEGMENT_LIST.to_owned(), &self.data.join(SEGMENT_LIST), None)?;
        }
        for (name, link) in &start.linked {
            save(name.clone(), link, Some(0))?;
        }
        // The catalog may lead to a segment that is newer than those saved, or to one that is lost.
        if archive.fills() != start.fills || !archive.gaps(start.end()).is_empty() {
            return Ok(());
        }
        store.check_mark()?;
        let manifest = Manifest {
            mark: store.mark.get().cloned(),
            ..upload.manifest(files)
        };
        manifest.write(store, &start.backup.name())?;
        self.height.set(start.backup.height as i64);
        self.time.set(manifest.saved_ms as i64 / 1000);
        self.last = Some((start.backup, start.fills, manifest));
        fs::remove_dir_all(self.data.join(OUTGOING))?;

        let mut own = Backup::all(store)?;
        own.retain(|it| it.replica == replica);
        for damaged in start.backup.prune(store, own, KEPT_BACKUPS)? {
            store.report_damage(format!("{} fails its checksum", damaged.name()));
        }
        Ok(())
    }

    pub fn last_manifest(&self) -> Option<&Manifest> {
        self.last.as_ref().map(|(.., manifest)| manifest)
    }

    fn name_of(&self, path: &Path) -> Result<String> {
        let name = path.strip_prefix(&self.data)?.to_str();
        Ok(name.context("a path is not UTF-8")?.to_owned())
    }
}
