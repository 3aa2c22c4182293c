//! Reads backups back.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_files::{ANNOUNCED_LOSS, RESTORED_MARK};
use tally_node::{NodeFolder, Role, files};

use crate::{
    Store,
    manifest::{Manifest, SavedFile},
};

/// Reads every chunk of a backup against its hash. Returns the backup's size.
pub fn check(store: &Store, number: u64) -> Result<u64> {
    let manifest = Manifest::read(&store.manifest_path(number))?;
    let chunks: HashSet<_> = manifest.chunks().collect();
    chunks
        .par_iter()
        .try_for_each(|chunk| store.get(chunk).map(drop))?;
    Ok(manifest.bytes())
}

/// Restores a saved backup on any stopped replica of its network.
pub fn restore(store: &Store, number: u64, replica: &Path) -> Result<u64> {
    let manifest = Manifest::read(&store.manifest_path(number))?;
    let folder = NodeFolder::open(replica)?;
    ensure!(
        manifest.network == folder.genesis().network(),
        "the backup is of another network"
    );
    fill_data_folder(&folder, |staging| {
        let folders = manifest.folders.iter().map(|name| staging.join(name));
        let folders: Vec<_> = folders.collect();
        folders
            .iter()
            .try_for_each(|folder| files::create_private_dir(folder))?;
        let files = manifest.files.par_iter();
        let files = files.filter(|(name, _)| *name != ANNOUNCED_LOSS);
        files.try_for_each(|(name, saved)| {
            write_file(store, saved, &staging.join(name))
                .with_context(|| format!("cannot restore {name}"))
        })?;
        folders
            .iter()
            .try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(manifest.bytes())
    })
}

/// Fills a replica's empty data folder, wholly or not at all. The folder is marked, so that a
/// majority of such cannot go on as if nothing were lost.
pub(crate) fn fill_data_folder(
    folder: &NodeFolder,
    fill: impl FnOnce(&Path) -> Result<u64>,
) -> Result<u64> {
    ensure!(
        folder.config.role == Role::Replica,
        "only replicas hold the ledger"
    );
    let data = fs::canonicalize(folder.data_dir())?;
    ensure!(
        fs::read_dir(&data)?.next().is_none(),
        "{} is not empty and may be newer than the backup: move it away first",
        data.display()
    );

    let staging = data.with_extension("restoring");
    if staging.exists() {
        fs::remove_dir_all(&staging)?;
    }
    files::create_private_dir(&staging)?;
    let bytes = fill(&staging)?;
    files::write_public(&staging.join(RESTORED_MARK), [])?;
    File::open(&staging)?.sync_all()?;
    fs::rename(&staging, &data).with_context(|| format!("cannot replace {}", data.display()))?;
    File::open(data.join(".."))?.sync_all()?;
    Ok(bytes)
}

fn write_file(store: &Store, saved: &SavedFile, path: &Path) -> Result<()> {
    let mut file = File::create_new(path)?;
    for chunk in &saved.chunks {
        file.write_all(&store.get(chunk)?)?;
    }
    Ok(file.sync_all()?)
}
