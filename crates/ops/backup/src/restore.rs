//! Fills a replica's empty data folder from a backup, wholly or not at all.

use std::{
    fs,
    os::unix::fs::{MetadataExt, lchown},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tally_files::{ARCHIVE, LEDGER};
use tally_history::{Listed, MARK, Reader, Settings, Store, forget_mark, write_mark};
use tally_ledger::Checkpoints;
use tally_node::{NodeFolder, files};
use tally_recovery::Stage;
use tally_replica::{LOG, mark_restored};
use walkdir::WalkDir;

use crate::{
    source::OpenBackup,
    stored_segments::StoredSegments,
    verify::{LOG_SERVED, Verdict},
};

/// A file system makes it at the top of a mounted disk.
pub const LOST_AND_FOUND: &str = "lost+found";
const ROOT: u32 = 0;
/// A restore has no time to read years of blocks. This finds the loss of any large part.
const READING_TIME: Duration = Duration::from_secs(10);

/// The folder is marked, so that a majority of such cannot go on as if nothing were lost.
/// `is_foreign` says that the backup is not in the replica's own store. The verdict shows
/// damage only if that is allowed. `joins_running` says that other replicas serve its chain.
pub fn restore(
    found: &mut OpenBackup,
    folder: &NodeFolder,
    is_foreign: bool,
    allows_damage: bool,
    joins_running: bool,
) -> Result<Verdict> {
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
    let filled = fill(found, folder, is_foreign, allows_damage).and_then(|verdict| {
        let height = (verdict.log.as_ref()).map_or(verdict.archived_end.saturating_sub(1), |it| it.height);
        let record = mark_restored(&data, height, verdict.restored_ms)?;
        ensure!(
            record.stage != Stage::Diverged || !joins_running,
            "it was saved after a loss of blocks that the running replicas do not have, so its last \
             blocks are not theirs: choose another with --backup, or start this replica empty"
        );
        Ok(verdict)
    });
    if filled.is_err() {
        empty()?;
    }
    give_to_the_owner(folder, is_foreign)?;
    tally_files::sync_folder(&data)?;
    fs::remove_file(&unfinished)?;
    tally_files::sync_folder(&data)?;
    filled.with_context(|| format!("cannot restore backup {found}"))
}

/// Root may restore for the user that runs the replica. A foreign backup's blocks went to its store.
fn give_to_the_owner(folder: &NodeFolder, is_foreign: bool) -> Result<()> {
    let (owner, made) = (
        fs::metadata(folder.path())?,
        fs::metadata(folder.unfinished_restore())?,
    );
    if made.uid() != ROOT || owner.uid() == ROOT {
        return Ok(());
    }
    let store = Settings::of(folder)?.location;
    let store = folder
        .path()
        .join(store.as_deref().unwrap_or(NodeFolder::DEFAULT_STORE));
    let objects = store.join(folder.genesis().network().to_string());
    let objects = Some(objects).filter(|it| is_foreign && it.exists());
    for entry in [folder.data_dir()]
        .into_iter()
        .chain(objects)
        .flat_map(WalkDir::new)
    {
        // Running replicas may be deleting objects.
        let Some(entry) = entry
            .ok()
            .filter(|it| it.metadata().is_ok_and(|it| it.uid() == ROOT))
        else {
            continue;
        };
        lchown(entry.path(), Some(owner.uid()), Some(owner.gid()))
            .with_context(|| format!("cannot change the owner of {}", entry.path().display()))?;
    }
    Ok(())
}

fn fill(
    found: &mut OpenBackup,
    folder: &NodeFolder,
    is_foreign: bool,
    allows_damage: bool,
) -> Result<Verdict> {
    let data = folder.data_dir();
    found.fetch(&data, |_| true)?;
    let manifest = &found.manifest;
    for name in &manifest.folders {
        files::create_private_dir(&data.join(name))?;
    }
    if let Some(mark) = &manifest.mark {
        write_mark(&data, mark)?;
    }
    // The blocks are read from where the replica will read them.
    let store = match manifest.mark {
        Some(_) if is_foreign => move_to_own_store(found, folder)?,
        Some(_) => Store::of(folder, &Settings::of(folder)?)?.filter(|it| it.check_mark().is_ok()),
        None => None,
    };
    let segments = Reader::new(store.unwrap_or_else(|| found.store.clone()), manifest, None);
    let verdict = found.verify(&data, Arc::new(segments), Some(READING_TIME))?;
    // Such a backup lacks the blocks that had moved to the replica's store.
    let is_excused = found.backup.is_none() && data.join(MARK).exists() && !verdict.is_cut;
    let verdict = match verdict.coverage {
        Err(damage) if !allows_damage && !is_excused => {
            return Err(damage.context(
                "choose another with --backup, which `tally backup check` helps with, or give \
                 --allow-damage if the other replicas can supply the blocks",
            ));
        }
        _ => verdict,
    };

    if let Some(log) = verdict.log.as_ref().filter(|_| verdict.is_cut) {
        if !log.opens {
            fs::remove_dir_all(data.join(LOG))?;
        } else if data.join(LOG_SERVED).try_exists()? {
            fs::remove_file(data.join(LOG_SERVED))?;
        }
        tally_archive::cut_back(&data.join(ARCHIVE), verdict.archived_end)?;
    } else if !manifest.has_log {
        let checkpoints = Checkpoints::open(data.join(LEDGER))?;
        let checkpoint = checkpoints.latest().context("it has no checkpoint")?;
        tally_archive::cut_back(&data.join(ARCHIVE), checkpoint.height() + 1)?;
    }
    Ok(verdict)
}

/// The segments that were not on the disk go to this replica's store, which it needs only if there
/// are any. What is there under their names may have rotted.
fn move_to_own_store(found: &OpenBackup, folder: &NodeFolder) -> Result<Option<Arc<Store>>> {
    let (data, settings) = (folder.data_dir(), Settings::of(folder)?);
    let segments = StoredSegments::of(&data, &found.manifest)?;
    forget_mark(&data)?;
    let Some(segments) = segments else {
        return Ok(None);
    };
    if settings.location.is_none() {
        files::create_private_dir(&folder.path().join(NodeFolder::DEFAULT_STORE))?;
    }
    let own_store = || Store::of(folder, &settings)?.context("the replica has no store");
    own_store()?.mark_anew(&data)?;
    let marked = own_store()?;
    segments.copy(&found.store, &marked, Listed::Compare)?;
    Ok(Some(marked))
}
