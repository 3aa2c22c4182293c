//! Saves a backup of a running replica: its checkpoint, and what leads from there to its segments.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use tally_archive::{Archive, GIVEN_UP_FILE, IN_PLACE_FILES, blocks_lost_in};
use tally_files::{ARCHIVE, LEDGER, RECOVERY};
use tally_ledger::Checkpoints;
use tally_node::{
    NodeFolder,
    metrics::{self, Gauge},
};
use tally_protocol::FIRST_VERSION;

use crate::{
    Backup, Listed, Manifest, PIECE_BYTES, SEGMENT_LIST, SavedFile, Store, Upload, Writer,
    scrub::find_lost, stored_segments,
};

/// Links to the files being saved, which the replica may delete meanwhile.
pub const OUTGOING: &str = "outgoing";
/// Of each replica, on each chain.
const KEPT_BACKUPS: usize = 7;
/// A minute's worth. A busy replica's early checkpoints would otherwise push out the older backups.
const BLOCKS_APART: u64 = 480;
const REMEDY: &str = "so this replica makes no backups: restart it, which rebuilds its checkpoint";

pub struct Saver {
    data: PathBuf,
    replica: u32,
    blocks_apart: u64,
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
        let asked_for = folder
            .config
            .settings
            .get("checkpoint_blocks")
            .and_then(toml::Value::as_integer);
        Self {
            blocks_apart: asked_for.map_or(BLOCKS_APART, |it| BLOCKS_APART.min(it as u64)),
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
        let is_new = (self.last.as_ref()).is_none_or(|(last, ..)| {
            last.chain != backup.chain
                || last.height.abs_diff(backup.height) >= self.blocks_apart.max(1)
        });
        if !is_named || !is_new || !archive.awaited(header.height + 1).is_empty() {
            return Ok(None);
        }
        archive.sync()?;

        let outgoing = self.data.join(OUTGOING);
        if outgoing.exists() {
            fs::remove_dir_all(&outgoing)?;
        }
        fs::create_dir(&outgoing)?;
        let mut files = checkpoint.files();
        let (count, manifest) = (files.len(), files.last().cloned().unwrap_or_default());
        files.extend(tally_archive::finished_files(&self.data.join(ARCHIVE))?);
        let mut linked = Vec::new();
        for (number, path) in files.iter().enumerate() {
            let link = outgoing.join(number.to_string());
            match fs::hard_link(path, &link) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    // An old checkpoint's manifest is deleted before its other files.
                    let is_lost = number < count && manifest.try_exists()?;
                    ensure!(!is_lost, "{} is missing, {REMEDY}", path.display());
                    return Ok(None);
                }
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
        let writer = Writer::Replica {
            chain,
            index: replica,
        };
        let upload = Upload::begin(store, writer, Listed::Trust)?;
        let (mut files, mut lost) = (BTreeMap::new(), Vec::new());
        let is_unfilled = (self.last.as_ref()).is_some_and(|(_, fills, _)| *fills == start.fills);
        for file in IN_PLACE_FILES {
            let name = format!("{ARCHIVE}/{file}");
            let earlier = self.earlier(&name).filter(|_| is_unfilled);
            let earlier = earlier.map(|it| (it, it.bytes.saturating_sub(PIECE_BYTES)));
            let inspect = |at, piece: &[u8]| lost.extend(blocks_lost_in(file, at, piece));
            let uploaded = upload.whole_file(&self.data.join(&name), earlier, inspect)?;
            files.insert(name, uploaded.file);
        }
        let lists = [
            stored_segments(&self.data)?.map(|_| SEGMENT_LIST.to_owned()),
            (!archive.given_up().is_empty()).then(|| format!("{ARCHIVE}/{GIVEN_UP_FILE}")),
        ];
        for name in lists.into_iter().flatten() {
            let list = upload.whole_file(&self.data.join(&name), None, |_, _| {})?;
            files.insert(name, list.file);
        }
        // Through a link, since it may be replaced at any moment.
        let record = self.data.join(OUTGOING).join(RECOVERY);
        fs::hard_link(self.data.join(RECOVERY), &record)?;
        files.insert(
            RECOVERY.to_owned(),
            upload.whole_file(&record, None, |_, _| {})?.file,
        );
        for (name, link) in &start.linked {
            // A peer's checkpoint, which gaps follow, can put other bytes under an old name.
            let earlier = self
                .earlier(name)
                .filter(|_| is_unfilled || !name.starts_with(LEDGER));
            let saved = match earlier.filter(|it| upload.holds(it)) {
                Some(earlier) => earlier.clone(),
                None => save_finished(&upload, name, link)?,
            };
            files.insert(name.clone(), saved);
        }
        // The catalog may lead to a segment that is newer than those saved, or to one that is lost.
        if archive.fills() != start.fills || !archive.awaited(start.end()).is_empty() {
            return Ok(());
        }
        lost.retain(|height| *height < start.end() && archive.given_up_until(*height).is_none());
        if let Some(first) = lost.first() {
            // If they are damaged on the disk, a peer's copies of them are listed afresh.
            find_lost(archive, lost.iter().copied())?;
            bail!("the catalog's slot for block {first} did not read whole");
        }
        store.check_mark()?;
        let manifest = Manifest {
            mark: store.mark(),
            ..upload.manifest(files)
        };
        // What `tally backup save` made of this very block has the same name, and holds more.
        let is_taken = (start.backup.read(store)?).is_some_and(|it| !writer.owns(&it));
        if !is_taken {
            manifest.write(store, &start.backup.name())?;
        }
        self.height.set(start.backup.height as i64);
        self.time.set(manifest.saved_ms as i64 / 1000);
        self.last = Some((start.backup, start.fills, manifest));
        fs::remove_dir_all(self.data.join(OUTGOING))?;
        if is_taken {
            return Ok(());
        }
        for unread in writer.prune(store, start.backup, KEPT_BACKUPS, |_| Ok(false))? {
            store.check_mark()?;
            store.report_failure(format!("{} is damaged or gone", unread.name()));
        }
        Ok(())
    }

    fn earlier(&self, name: &str) -> Option<&SavedFile> {
        self.last_manifest()?.files.get(name)
    }

    pub fn forget_the_last(&mut self) {
        self.last = None;
    }

    pub fn last_manifest(&self) -> Option<&Manifest> {
        self.last.as_ref().map(|(.., manifest)| manifest)
    }

    fn name_of(&self, path: &Path) -> Result<String> {
        let name = path.strip_prefix(&self.data)?.to_str();
        Ok(name.context("a path is not UTF-8")?.to_owned())
    }
}

/// Saves a file that never changes. Each of a checkpoint's has the CRC-32 of its bytes at the end of
/// its name. A damaged run of the mailbox index does a backup no harm.
fn save_finished(upload: &Upload, name: &str, link: &Path) -> Result<SavedFile> {
    let mut checksum = crc32fast::Hasher::new();
    let uploaded = upload.whole_file(link, None, |_, piece| checksum.update(piece))?;
    let ending = format!("-{:08x}.", checksum.finalize());
    ensure!(
        !name.starts_with(LEDGER) || name.contains(&ending),
        "this replica's file {name} fails its checksum, {REMEDY}"
    );
    Ok(uploaded.file)
}
