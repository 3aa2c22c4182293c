//! Copies a stopped replica's data into a folder of backups.

use std::{
    fs, io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_archive::Blocks;
use tally_files::{ARCHIVE, BODIES, Bodies, unless_damaged, with_remote_reads};
use tally_history::{
    Backup, Listed, Manifest, OUTGOING, SEGMENT_LIST, SavedFile, Settings, Store, UNLISTED, Upload,
    Uploaded, Writer, read_mark,
};
use tally_node::NodeFolder;
use tally_replica::{JOBS, LOG};
use tally_timing::unix_time;
use walkdir::WalkDir;

use crate::{
    order::Newest,
    restore::LOST_AND_FOUND,
    source::{BackupSource, OpenBackup},
    stored_segments::StoredSegments,
    verify::{Coverage, shows_damage},
};

/// The manifest of a copy made while the replica ran. It saves the next backup work, and no more.
const WARM_UP: &str = "warm-up";
/// What a resume has set aside.
const REPLACED: &str = "replaced";
/// The extension of a file that a stop cut off, and that the next start deletes.
const UNFINISHED: &str = "unfinished";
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

/// Lists the new backup, and deletes older ones, only once it has read all of it back. Returns its
/// height.
pub fn save(
    dir: &Path,
    source: &BackupSource,
    keep: usize,
    allows_damage: bool,
) -> Result<(u64, Saved)> {
    let store = source.store.as_ref().context("the folder is gone")?;
    let copy_stopped = |listed, drops_list, advice: &'static str| {
        let folder = NodeFolder::open(dir).context(advice)?;
        if drops_list {
            fs::remove_file(folder.data_dir().join(SEGMENT_LIST))?;
        }
        let backup = last_block(&folder, allows_damage)?;
        let (manifest, saved) = copy(&folder, store, false, listed, allows_damage)?;
        anyhow::Ok((
            backup,
            OpenBackup::new(store.clone(), backup, manifest),
            saved,
        ))
    };
    let advice = "stop the replica first; `--warm-up` beforehand keeps that stop short";
    let (mut backup, mut copied, mut saved) = copy_stopped(Listed::Trust, false, advice)?;
    eprintln!("Copied. The replica may start while the backup is read back.");
    let mut checked = check(&mut copied, &mut backup);
    if let Some(damage) = checked.as_ref().err().filter(|it| shows_damage(it)) {
        // Without its list, which has lost lines, all of the store's segments are copied.
        let drops_list = format!("{damage:#}").contains(UNLISTED);
        // It may be in what the folder held already, and the replica's own copy sound.
        let advice =
            "the copy is damaged: stop the replica, save again, and leave it stopped meanwhile";
        (backup, copied, saved) = copy_stopped(Listed::Compare, drops_list, advice)?;
        checked = check(&mut copied, &mut backup);
    }
    let was_held = copied.was_held(dir)?;
    let keep = match checked {
        Ok(_) if was_held || copied.was_behind() => {
            eprintln!(
                "The replica waits for `tally backup resume`, so no older backup is deleted."
            );
            usize::MAX
        }
        Ok(_) => keep,
        Err(error) if !shows_damage(&error) => return Err(error.context("nothing was saved")),
        Err(damage) if allows_damage && backup.read(store)?.is_none() => {
            eprintln!("It is not whole, so no older backup is deleted: {damage:#}.");
            usize::MAX
        }
        Err(damage) if allows_damage => {
            return Err(
                damage.context("it is damaged, and would replace a backup of the same block")
            );
        }
        Err(damage) => {
            return Err(damage.context(
                "nothing was saved: let the replica run until it is mended, save another, or give \
                 --allow-damage",
            ));
        }
    };
    let newest = Newest {
        store,
        height: backup.height,
        end: copied.end(dir)?,
        spare: dir,
    };
    ensure!(
        newest.may_replace(backup, was_held)?,
        "nothing was saved: it would replace backup {copied}, which may have later blocks"
    );
    copied.manifest.write(store, &backup.name())?;
    store.delete(WARM_UP)?;
    let is_needed = |other| newest.may_lack_blocks_of(other);
    for unread in Writer::Operator.prune(store, backup, keep, is_needed)? {
        let name = unread.name();
        eprintln!("{name} is damaged or gone, so no room was freed.");
    }
    Ok((backup.height, saved))
}

/// Only reading it shows which chain it is on, if its archive has yet to or is damaged.
fn check(copied: &mut OpenBackup, backup: &mut Backup) -> Result<Coverage> {
    let verdict = copied.check(None)?;
    backup.chain = copied.chain;
    verdict.coverage
}

/// Copies from a running replica, so that the next [`save`] has little left to do.
pub fn warm_up(folder: &NodeFolder, source: &BackupSource) -> Result<Saved> {
    let store = source.store.as_ref().context("the folder is gone")?;
    let (manifest, saved) = copy(folder, store, true, Listed::Trust, false)?;
    manifest.write(store, WARM_UP).map(|()| saved)
}

fn own_store(folder: &NodeFolder) -> Result<Option<Arc<Store>>> {
    Store::of(folder, &Settings::of(folder)?)
}

fn last_block(folder: &NodeFolder, allows_damage: bool) -> Result<Backup> {
    let (data, peer) = (folder.data_dir(), folder.peer());
    ensure!(data.join(ARCHIVE).exists(), "{peer} holds no data to save");
    let bodies = Bodies::open(&data.join(BODIES))?;
    let bodies = own_store(folder)?.map_or(bodies.clone(), |it| bodies.backed_by(it));
    let blocks = Blocks::open(&data.join(ARCHIVE), bodies)?;
    let held = blocks.held()?;
    // An emptied replica opens no log until it may join.
    ensure!(
        allows_damage || !held.is_empty() || data.join(LOG).exists(),
        "{peer} holds no data to save"
    );
    let end = held.last().map_or(0, |held| held.end);
    let is_held =
        |it: &Range<u64>| (held.iter()).any(|of| of.start <= it.start && it.end <= of.end);
    ensure!(
        allows_damage || blocks.wanted(&(0..end)).iter().all(is_held),
        "{peer} has yet to fetch some old blocks: let it run until it has, or save another replica"
    );
    let height = end.saturating_sub(1);
    let last = with_remote_reads(|| unless_damaged(|| blocks.get(height)))?;
    Ok(Backup {
        chain: last.map_or(0, |block| block.header().restored_ms),
        height,
        replica: folder.config.index,
    })
}

fn copy(
    folder: &NodeFolder,
    store: &Store,
    is_running: bool,
    listed: Listed,
    allows_damage: bool,
) -> Result<(Manifest, Saved)> {
    let (data, upload) = (
        folder.data_dir(),
        Upload::begin(store, Writer::Operator, listed)?,
    );
    let earlier = match store.get_sound(WARM_UP, |it| Manifest::decode(&it))? {
        None => {
            let mut backups = Backup::all(store)?.into_iter();
            let last = backups.rfind(|it| it.replica == folder.config.index);
            last.map(|it| it.read(store)).transpose()?.flatten()
        }
        warmed => warmed,
    };
    let has_vanished = |error: &anyhow::Error| {
        let cause = error.chain().find_map(|it| it.downcast_ref::<io::Error>());
        let kinds = [io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof];
        is_running && cause.is_some_and(|it| kinds.contains(&it.kind()))
    };
    let (mut folders, mut names) = (Vec::new(), Vec::new());
    let entries = WalkDir::new(&data).min_depth(1).follow_links(true);
    let is_data = |it: &walkdir::DirEntry| {
        let is_named = |name: &&str| it.file_name() == *name;
        // Jobs hold witnesses, and a backup is kept for good.
        ![JOBS, LOST_AND_FOUND, OUTGOING, REPLACED]
            .iter()
            .any(is_named)
            && it.path().extension().is_none_or(|it| it != UNFINISHED)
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
    let bytes = |name: &String| fs::metadata(data.join(name)).map_or(0, |it| it.len());
    upload.job.set_total(names.iter().map(bytes).sum());
    let copy = |name: String| {
        let earlier = earlier.as_ref().and_then(|it| it.files.get(&name));
        match copy_file(&upload, &data, &name, earlier) {
            Err(error) if has_vanished(&error) => None,
            Err(error) => Some(Err(error.context(format!("cannot save {name}")))),
            Ok(file) => Some(Ok((name, file))),
        }
    };
    let files = names.into_par_iter().filter_map(copy);
    let manifest = Manifest {
        has_log: true,
        mark: read_mark(&data)?,
        folders,
        ..upload.manifest(files.collect::<Result<_>>()?)
    };
    let mut stored = 0;
    if let Some(segments) = StoredSegments::of(&data, &manifest)? {
        let own = own_store(folder)?.context("it has no store")?;
        // Its store may be lost for good, and the rest worth having.
        if !allows_damage || own.check_mark().is_ok() {
            stored = segments.copy(&own, store, listed)?;
        }
    }
    let saved = Saved {
        bytes: manifest.bytes() + stored,
        new_bytes: upload.new_bytes.load(Relaxed) + stored,
    };
    Ok((manifest, saved))
}

fn copy_file(
    upload: &Upload,
    data: &Path,
    name: &str,
    earlier: Option<&SavedFile>,
) -> Result<SavedFile> {
    let (now, path) = (unix_time().as_secs() as i64, data.join(name));
    let found = fs::metadata(&path)?;
    let stamp = (found.ino(), found.ctime(), found.ctime_nsec());
    let earlier = earlier.filter(|it| it.stamp == Some(stamp) && it.bytes == found.len());
    let earlier = earlier.map(|it| (it, it.bytes));
    let Uploaded { file, holes } = upload.file(&path, found.len(), earlier, |_, _| {})?;
    // The verifier judges what a hole has cost. A replica does without any file outside its folders.
    let is_settled = holes.is_empty() && found.ctime() + STAMP_MARGIN_SECONDS < now;
    Ok(SavedFile {
        stamp: is_settled.then_some(stamp),
        ..file
    })
}
