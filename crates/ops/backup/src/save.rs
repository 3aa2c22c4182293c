//! Copies a stopped replica's data into a folder of backups.

use std::{
    collections::HashSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_archive::Blocks;
use tally_files::{ARCHIVE, BODIES, Bodies, Segment, with_remote_reads};
use tally_history::{Backup, MARK, Manifest, OUTGOING, SavedFile, Settings, Store, Upload};
use tally_node::{NodeFolder, files};
use tally_timing::unix_time;
use walkdir::WalkDir;

use crate::{restore::LOST_AND_FOUND, source::BackupSource};

/// The manifest of a copy made while the replica ran. It saves the next backup work, and no more.
const WARM_UP: &str = "warm-up";
/// File times are coarse, so a file that changed this close to a copy may change again without a
/// new stamp.
const STAMP_MARGIN_SECONDS: i64 = 2;

#[derive(derive_more::Display)]
#[display("{}, of which {} new", megabytes(*bytes), megabytes(*new_bytes))]
pub struct Saved {
    pub bytes: u64,
    /// What the folder did not hold already.
    pub new_bytes: u64,
}

pub fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

/// `folder` must be locked, so that its replica cannot start. Returns the backup's height.
pub fn save(folder: &NodeFolder, source: &BackupSource, keep: usize) -> Result<(u64, Saved)> {
    let store = source.store.as_ref().context("the folder is gone")?;
    let backup = last_block(folder)?;
    let (manifest, saved) = copy(folder, store, false)?;
    manifest.write(store, &backup.name())?;
    store.delete(WARM_UP)?;
    let mut own = Vec::new();
    for other in Backup::all(store)? {
        // Running replicas may be saving theirs to this folder too.
        let is_saved = other.read(store)?.is_none_or(|it| it.has_log);
        own.extend(is_saved.then_some(other));
    }
    backup.prune(store, own, keep)?;
    Ok((backup.height, saved))
}

/// Copies from a running replica, so that the next [`save`] has little left to do.
pub fn warm_up(folder: &NodeFolder, source: &BackupSource) -> Result<Saved> {
    let store = source.store.as_ref().context("the folder is gone")?;
    let (manifest, saved) = copy(folder, store, true)?;
    manifest.write(store, WARM_UP).map(|()| saved)
}

fn own_store(folder: &NodeFolder) -> Result<Option<Arc<Store>>> {
    Store::of(folder, &Settings::of(folder)?)
}

fn last_block(folder: &NodeFolder) -> Result<Backup> {
    let (data, peer) = (folder.data_dir(), folder.peer());
    ensure!(data.join(ARCHIVE).exists(), "{peer} holds no data to save");
    let bodies = Bodies::open(&data.join(BODIES))?;
    let bodies = own_store(folder)?.map_or(bodies.clone(), |it| bodies.backed_by(it));
    let blocks = Blocks::open(&data.join(ARCHIVE), bodies)?;
    let held = blocks.held()?;
    ensure!(
        held.iter().all(|held| held.start == 0),
        "{peer} has yet to fetch some old blocks: let it run until it has, or save another replica"
    );
    let last = held.first().map(|held| held.end - 1);
    let last = last.map(|height| with_remote_reads(|| blocks.get(height)));
    let last = last.transpose()?.map(|block| block.header().clone());
    Ok(Backup {
        chain: last.as_ref().map_or(0, |header| header.restored_ms),
        height: last.map_or(0, |header| header.height),
        replica: folder.config.index,
    })
}

fn copy(folder: &NodeFolder, store: &Arc<Store>, is_running: bool) -> Result<(Manifest, Saved)> {
    let (data, upload) = (folder.data_dir(), Upload::begin(store, "saved")?);
    let earlier = match store.get(WARM_UP)?.and_then(|it| Manifest::decode(&it)) {
        None => {
            let mut backups = Backup::all(store)?.into_iter();
            let last = backups.rfind(|it| it.replica == folder.config.index);
            last.map(|it| it.read(store)).transpose()?.flatten()
        }
        warmed => warmed,
    };
    let has_vanished = |error: &anyhow::Error| {
        let cause = error.root_cause().downcast_ref::<io::Error>();
        let kinds = [io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof];
        is_running && cause.is_some_and(|it| kinds.contains(&it.kind()))
    };
    let (mut folders, mut names) = (Vec::new(), Vec::new());
    let entries = WalkDir::new(&data).min_depth(1).follow_links(true);
    let is_data = |it: &walkdir::DirEntry| {
        ![LOST_AND_FOUND, OUTGOING]
            .iter()
            .any(|n| it.file_name() == *n)
    };
    for entry in entries.into_iter().filter_entry(is_data) {
        let entry = match entry.map_err(anyhow::Error::from) {
            Err(error) if has_vanished(&error) => continue,
            entry => entry?,
        };
        let name = entry.path().strip_prefix(&data)?.to_str();
        let name = name.context("a path is not UTF-8")?.to_owned();
        match entry.file_type().is_dir() {
            true => folders.push(name),
            false => names.push(name),
        }
    }
    let copy = |name: String| {
        let earlier = earlier.as_ref().and_then(|it| it.files.get(&name));
        match copy_file(&upload, &data.join(&name), earlier) {
            Err(error) if has_vanished(&error) => None,
            Err(error) => Some(Err(error.context(format!("cannot save {name}")))),
            Ok(file) => Some(Ok((name, file))),
        }
    };
    let files = names.into_par_iter().filter_map(copy);
    let mark = data.join(MARK);
    let manifest = Manifest {
        has_log: true,
        mark: (mark.exists().then(|| files::read_text(&mark))).transpose()?,
        folders,
        ..upload.manifest(files.collect::<Result<_>>()?)
    };
    let stores = || {
        Ok((
            own_store(folder)?.context("it has no store")?,
            store.clone(),
        ))
    };
    let stored = copy_stored_segments(&data, &manifest, stores)?.unwrap_or(0);
    let saved = Saved {
        bytes: manifest.bytes() + stored,
        new_bytes: upload.new_bytes.load(Relaxed) + stored,
    };
    Ok((manifest, saved))
}

fn copy_file(upload: &Upload, path: &Path, earlier: Option<&SavedFile>) -> Result<SavedFile> {
    let now = unix_time().as_secs() as i64;
    let file = fs::metadata(path)?;
    let stamp = (file.ino(), file.ctime(), file.ctime_nsec());
    let earlier = earlier.filter(|it| it.stamp == Some(stamp) && it.bytes == file.len());
    Ok(SavedFile {
        stamp: (file.ctime() + STAMP_MARGIN_SECONDS < now).then_some(stamp),
        ..upload.file(path, file.len(), earlier.map(|it| (it, it.bytes)))?
    })
}

/// Copies the segments that `data` leaves to a store from the first of `stores` to the second.
/// Returns how many bytes were new there, or `None` if `manifest` has every segment as a file.
pub fn copy_stored_segments(
    data: &Path,
    manifest: &Manifest,
    stores: impl FnOnce() -> Result<(Arc<Store>, Arc<Store>)>,
) -> Result<Option<u64>> {
    let names = manifest.files.keys();
    let own: HashSet<_> = names.filter_map(|it| Segment::id_of(it.as_ref())).collect();
    let listed = tally_history::stored_segments(data)?;
    if listed.as_ref().is_some_and(|listed| listed.is_subset(&own)) {
        return Ok(None);
    }
    let (from, to) = stores()?;
    let all = || from.segments().map(HashSet::from_iter);
    let ids = &listed.map_or_else(all, Ok)? - &own;
    let copied = ids
        .into_par_iter()
        .map(|id| to.copy_segment_from(&from, id));
    let copied = copied.sum::<Result<u64>>().map(Some);
    copied.with_context(|| format!("cannot copy the old blocks in {}", from.name()))
}
