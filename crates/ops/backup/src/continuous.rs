//! The backups that running replicas save to their object store.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use tally_history::{Backup, Settings, Store};
use tally_node::NodeFolder;

use crate::restore::fill_data_folder;

/// Reads each replica's newest backup against its hashes, and gives its size.
pub fn check(replica: &Path) -> Result<Vec<(Backup, u64)>> {
    let (store, mut backups) = open(&NodeFolder::inspect(replica)?)?;
    backups.reverse();
    backups.sort_by_key(|backup| backup.replica);
    backups.dedup_by_key(|backup| backup.replica);
    let check = |backup: Backup| Ok((backup, backup.check(&store)?));
    backups.into_iter().map(check).collect()
}

/// Restores the newest backup, or the newest at `height`, and returns its height and size.
pub fn restore(replica: &Path, height: Option<u64>) -> Result<(u64, u64)> {
    let folder = NodeFolder::open(replica)?;
    let (store, backups) = open(&folder)?;
    let is_wanted = |backup: &&Backup| height.is_none_or(|height| height == backup.height);
    let backup = backups.iter().rfind(is_wanted).with_context(|| {
        let heights: Vec<_> = backups.iter().map(|backup| backup.height).collect();
        format!("the store's backups are of blocks {heights:?}")
    })?;
    let bytes = fill_data_folder(&folder, |staging| {
        let fetched = backup.fetch(&store, staging);
        fetched.with_context(|| format!("cannot restore backup {}", backup.height))
    })?;
    Ok((backup.height, bytes))
}

fn open(folder: &NodeFolder) -> Result<(Arc<Store>, Vec<Backup>)> {
    let store = Store::of(folder, &Settings::of(folder)?)?
        .context("this node has no object store: name a folder of saved backups with --store")?;
    let backups = Backup::all(&store).with_context(|| format!("cannot read {}", store.name()))?;
    ensure!(
        !backups.is_empty(),
        "{} holds no backups of this network",
        store.name()
    );
    Ok((store, backups))
}
