//! Fills a replica's empty data folder from a backup, wholly or not at all.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_files::{ANNOUNCED_LOSS, ARCHIVE, LEDGER, RESTORED_MARK};
use tally_history::{MARK, Settings, Store};
use tally_ledger::Checkpoints;
use tally_node::{NodeFolder, files};

use crate::{check::Coverage, save::copy_stored_segments, source::OpenBackup};

/// A file system makes it at the top of a mounted disk.
pub const LOST_AND_FOUND: &str = "lost+found";
/// A restore has no time to read years of blocks. This finds the loss of any large part.
const READING_TIME: Duration = Duration::from_secs(10);

/// The folder is marked, so that a majority of such cannot go on as if nothing were lost.
/// `is_foreign` says that the backup is not in the replica's own store. Returns how many of its
/// blocks were read, or their damage if that is allowed.
pub fn restore(
    found: &OpenBackup,
    folder: &NodeFolder,
    is_foreign: bool,
    allows_damage: bool,
) -> Result<Result<Coverage>> {
    let (data, unfinished) = (folder.data_dir(), folder.unfinished_restore());
    let contents = || {
        let paths = fs::read_dir(&data)?.map(|entry| Ok(entry?.path()));
        let paths: Vec<_> = paths.collect::<Result<_>>()?;
        let is_own = |path: &PathBuf| *path != unfinished && !path.ends_with(LOST_AND_FOUND);
        anyhow::Ok(paths.into_iter().filter(is_own).collect::<Vec<_>>())
    };
    let empty = || {
        for path in contents()? {
            fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path))?;
        }
        anyhow::Ok(())
    };
    ensure!(
        unfinished.exists() || contents()?.is_empty(),
        "{} is not empty and may be newer than the backup: move what it holds away first",
        data.display()
    );
    files::write_public(&unfinished, [])?;
    empty()?;
    let filled =
        fill(found, &data).and_then(|()| match found.read_blocks(&data, Some(READING_TIME)) {
            // Such a backup lacks the blocks that had moved to the replica's store.
            Err(damage) if allows_damage || found.backup.is_none() && data.join(MARK).exists() => {
                Ok(Err(damage))
            }
            read => read.map(Ok).context(
                "choose another with --backup, which `tally backup check` helps with, or give \
             --allow-damage if the other replicas can supply the blocks",
            ),
        });
    let filled = filled.and_then(|read| {
        if is_foreign && found.manifest.mark.is_some() {
            move_to_own_store(found, folder)?;
        }
        files::write_public(&data.join(RESTORED_MARK), []).map(|()| read)
    });
    if filled.is_err() {
        empty()?;
    }
    tally_files::sync_folder(&data)?;
    fs::remove_file(&unfinished)?;
    tally_files::sync_folder(&data)?;
    filled.with_context(|| format!("cannot restore backup {found}"))
}

fn fill(found: &OpenBackup, data: &Path) -> Result<()> {
    let manifest = &found.manifest;
    manifest.check_paths()?;
    for name in &manifest.folders {
        files::create_private_dir(&data.join(name))?;
    }
    let files = manifest.files.par_iter();
    (files.filter(|(name, _)| *name != ANNOUNCED_LOSS))
        .try_for_each(|(name, file)| found.fetch_file(name, file, Some(&data.join(name))))?;
    if let Some(mark) = &manifest.mark {
        files::write_public(&data.join(MARK), mark)?;
    }
    if !manifest.has_log {
        let checkpoints = Checkpoints::open(data.join(LEDGER))?;
        let checkpoint = checkpoints.latest().context("it has no checkpoint")?;
        tally_archive::cut_back(&data.join(ARCHIVE), checkpoint.height())?;
    }
    Ok(())
}

/// The segments that were not on the disk go to this replica's store, which it needs only if there
/// are any.
fn move_to_own_store(found: &OpenBackup, folder: &NodeFolder) -> Result<()> {
    let (data, settings) = (folder.data_dir(), Settings::of(folder)?);
    let own_store = || {
        if settings.location.is_none() {
            files::create_private_dir(&folder.path().join(NodeFolder::DEFAULT_STORE))?;
        }
        Store::of(folder, &settings)?.context("the replica has no store")
    };
    match copy_stored_segments(&data, &found.manifest, || {
        Ok((found.store.clone(), own_store()?))
    })? {
        Some(_) => own_store()?.mark_anew(&data).map(drop),
        None => Ok(fs::remove_file(data.join(MARK))?),
    }
}
