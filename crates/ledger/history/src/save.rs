//! Saves a backup of a running replica: its checkpoint, and what leads from there to its segments.

use std::{
    collections::{BTreeMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tally_archive::{Archive, IN_PLACE_FILES};
use tally_files::{ARCHIVE, LEDGER, Segment};
use tally_ledger::Checkpoints;
use tally_node::{
    NodeFolder,
    metrics::{self, Gauge},
};
use tally_protocol::FIRST_VERSION;

use crate::{
    Backup, Store,
    backups::{Manifest, SavedFile, digest, pieces_folder},
    store::{PIECE_BYTES, pieces, read_piece},
};

/// Links to the files being saved, which the replica may delete meanwhile.
const OUTGOING: &str = "outgoing";
/// Of each replica.
const KEPT_BACKUPS: usize = 7;

pub struct Saver {
    data: PathBuf,
    replica: u32,
    /// The last backup since the start, with the archive's count of fills when it began.
    last: Option<(Backup, u64, Manifest)>,
    height: Gauge,
}

pub struct Start {
    backup: Backup,
    fills: u64,
    /// Each file's name in the data folder, and its link.
    linked: Vec<(String, PathBuf)>,
}

impl Saver {
    pub fn new(folder: &NodeFolder) -> Self {
        Self {
            data: folder.data_dir(),
            replica: folder.config.index,
            last: None,
            height: metrics::gauge("store_backup_height", "The last block that was backed up"),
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
            last_loss_ms: header.restored_ms,
            height: header.height,
            replica: self.replica,
        };
        // Backups are ranked by their last loss, so one from a chain that has yet to record its
        // loss, or cannot, might pass for one from the chain that was lost.
        let is_ranked = header.version > FIRST_VERSION && last_loss_ms == Some(header.restored_ms);
        let fills = archive.fills();
        let is_new = (self.last.as_ref()).is_none_or(|(last, ..)| *last != backup);
        if !is_ranked || !is_new || !archive.gaps(header.height + 1).is_empty() {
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

    /// The store must hold every segment but the `growing` ones.
    pub fn finish(
        &mut self,
        store: &Store,
        archive: &Archive,
        start: Start,
        growing: &[Segment],
    ) -> Result<()> {
        let folder = pieces_folder(self.replica);
        let mut stored: HashSet<_> = store.list(&folder)?.into_keys().collect();
        let mut files = BTreeMap::new();
        // `margin` is how far from the end of the last copy a piece must be, if it has not changed.
        let mut save = |name: String, path: &Path, margin: Option<u64>| {
            let earlier = (self.last.as_ref()).and_then(|(.., last)| last.files.get(&name));
            let (bytes, mut hashes) = (fs::metadata(path)?.len(), Vec::new());
            for (number, range) in pieces(bytes) {
                let unchanged = (earlier.zip(margin))
                    .filter(|(earlier, margin)| range.end + margin <= earlier.bytes)
                    .map(|(earlier, _)| earlier.pieces[number as usize])
                    .filter(|hash| stored.contains(&hash.to_string()));
                if let Some(hash) = unchanged {
                    hashes.push(hash);
                    continue;
                }
                let piece = read_piece(path, range)?;
                let hash = digest(&piece);
                if stored.insert(hash.to_string()) {
                    store.put(&format!("{folder}/{hash}"), piece)?;
                }
                hashes.push(hash);
            }
            let pieces = hashes;
            files.insert(name, SavedFile { bytes, pieces });
            anyhow::Ok(())
        };
        let is_unfilled = (self.last.as_ref()).is_some_and(|(_, fills, _)| *fills == start.fills);
        for name in IN_PLACE_FILES {
            let path = self.data.join(ARCHIVE).join(name);
            save(
                self.name_of(&path)?,
                &path,
                is_unfilled.then_some(PIECE_BYTES),
            )?;
        }
        for Segment { path, .. } in growing {
            save(self.name_of(path)?, path, Some(0))?;
        }
        for (name, link) in start.linked {
            save(name, &link, Some(0))?;
        }
        if archive.fills() != start.fills {
            // The catalog may lead to a segment that is newer than those saved.
            return Ok(());
        }
        let mark = store.check_mark()?.to_owned();
        let manifest = Manifest { mark, files };
        start.backup.write(store, &manifest)?;
        self.last = Some((start.backup, start.fills, manifest));
        self.height.set(start.backup.height as i64);
        fs::remove_dir_all(self.data.join(OUTGOING))?;
        self.prune(store, stored)
    }

    /// Deletes this replica's older backups, and those of the `stored` pieces that no other uses.
    fn prune(&self, store: &Store, mut stored: HashSet<String>) -> Result<()> {
        let own = Backup::all(store)?.into_iter().rev();
        for (age, backup) in own.filter(|it| it.replica == self.replica).enumerate() {
            if age >= KEPT_BACKUPS {
                store.delete(&backup.name())?;
            } else if let Some(manifest) = backup.read(store)? {
                for hash in manifest.files.values().flat_map(|file| &file.pieces) {
                    stored.remove(&hash.to_string());
                }
            } else {
                store.report_damage(format!("{} fails its checksum", backup.name()));
            }
        }
        let folder = pieces_folder(self.replica);
        Ok((stored.iter()).try_for_each(|hash| store.delete(&format!("{folder}/{hash}")))?)
    }

    fn name_of(&self, path: &Path) -> Result<String> {
        let name = path.strip_prefix(&self.data)?.to_str();
        Ok(name.context("a path is not UTF-8")?.to_owned())
    }
}
