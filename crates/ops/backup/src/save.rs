//! Copies a replica's data into a store.

use std::{
    fs::{self, File},
    io::{self, Read},
    num::NonZeroUsize,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_node::{NodeFolder, Role};
use walkdir::WalkDir;

use crate::{
    Store,
    manifest::{Manifest, SavedFile, Stamp},
};

const CHUNK_BYTES: u64 = 16 << 20;
/// File times are coarse, so a file that changed this close to a copy may have changed again
/// without a new stamp.
const STAMP_MARGIN_SECONDS: i64 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Saved {
    pub bytes: u64,
    /// What the store did not hold already.
    pub new_bytes: u64,
}

/// Saves a stopped replica, which cannot start meanwhile. Returns the backup's number.
pub fn save(replica: &Path, store: &Store, keep: NonZeroUsize) -> Result<(u64, Saved)> {
    NodeFolder::inspect(replica)?;
    let folder = NodeFolder::open(replica)
        .context("stop the replica first; `--warm-up` beforehand keeps that stop short")?;
    let (manifest, saved) = Copy::new(&folder, store, false)?.run()?;
    ensure!(
        !manifest.files.is_empty(),
        "{} holds no data to save",
        folder.peer()
    );
    let number = store.numbers()?.pop().map_or(1, |newest| newest + 1);
    manifest.write(&store.manifest_path(number))?;
    if store.warm_up_path().exists() {
        fs::remove_file(store.warm_up_path())?;
    }
    store.prune(keep.get())?;
    Ok((number, saved))
}

/// Copies from a running replica, so that the next [`save`] has little left to do.
pub fn warm_up(replica: &Path, store: &Store) -> Result<Saved> {
    let (manifest, saved) = Copy::new(&NodeFolder::inspect(replica)?, store, true)?.run()?;
    manifest.write(&store.warm_up_path())?;
    Ok(saved)
}

struct Copy<'a> {
    folder: &'a NodeFolder,
    store: &'a Store,
    /// Files may vanish under us.
    running: bool,
    earlier: Option<Manifest>,
    new_bytes: AtomicU64,
}

impl<'a> Copy<'a> {
    fn new(folder: &'a NodeFolder, store: &'a Store, running: bool) -> Result<Self> {
        ensure!(
            folder.config.role == Role::Replica,
            "only replicas hold the ledger"
        );
        let newest = store
            .numbers()?
            .pop()
            .map(|number| store.manifest_path(number));
        let mut candidates = [store.warm_up_path()].into_iter().chain(newest);
        let earlier = candidates
            .find(|path| path.exists())
            .as_deref()
            .map(Manifest::read)
            .transpose()?;
        let foreign = earlier
            .as_ref()
            .is_some_and(|m| m.network != folder.genesis().network());
        ensure!(!foreign, "this store holds the backups of another network");
        Ok(Self {
            folder,
            store,
            running,
            earlier,
            new_bytes: 0.into(),
        })
    }

    fn run(self) -> Result<(Manifest, Saved)> {
        let started_unix_seconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let data = self.folder.data_dir();
        let (mut folders, mut names) = (Vec::new(), Vec::new());
        for entry in WalkDir::new(&data).min_depth(1).follow_links(true) {
            let Some(entry) = self.unless_vanished(entry.map_err(io::Error::from))? else {
                continue;
            };
            let name = entry
                .path()
                .strip_prefix(&data)?
                .to_str()
                .context("a path is not UTF-8")?;
            if entry.file_type().is_dir() {
                &mut folders
            } else {
                &mut names
            }
            .push(name.to_owned());
        }
        let copy = |name: String| {
            let saved = self
                .file(&data, &name)
                .with_context(|| format!("cannot save {name}"));
            saved.map(|saved| Some((name, saved?))).transpose()
        };
        let files = names
            .into_par_iter()
            .filter_map(copy)
            .collect::<Result<_>>()?;
        let network = self.folder.genesis().network();
        let manifest = Manifest {
            network,
            started_unix_seconds,
            folders,
            files,
        };
        let saved = Saved {
            bytes: manifest.bytes(),
            new_bytes: self.new_bytes.into_inner(),
        };
        Ok((manifest, saved))
    }

    fn file(&self, data: &Path, name: &str) -> Result<Option<SavedFile>> {
        let Some(file) = self.unless_vanished(File::open(data.join(name)))? else {
            return Ok(None);
        };
        let stamp = Stamp::of(&file.metadata()?);
        if let Some(saved) = self.unchanged(name, stamp) {
            return Ok(Some(saved.clone()));
        }
        let (mut rest, mut chunks, mut bytes) = (file.take(stamp.length), Vec::new(), Vec::new());
        while rest.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)? > 0 {
            let (chunk, is_new) = self.store.put(&bytes)?;
            self.new_bytes
                .fetch_add(if is_new { bytes.len() as u64 } else { 0 }, Relaxed);
            chunks.push(chunk);
            bytes.clear();
        }
        Ok(Some(SavedFile { stamp, chunks }))
    }

    fn unchanged(&self, name: &str, stamp: Stamp) -> Option<&SavedFile> {
        let earlier = self.earlier.as_ref()?;
        let settled =
            stamp.changed_unix_seconds + STAMP_MARGIN_SECONDS < earlier.started_unix_seconds as i64;
        let saved = earlier
            .files
            .get(name)
            .filter(|saved| settled && saved.stamp == stamp)?;
        saved
            .chunks
            .iter()
            .all(|chunk| self.store.has(chunk))
            .then_some(saved)
    }

    fn unless_vanished<T>(&self, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if self.running && error.kind() == io::ErrorKind::NotFound => Ok(None),
            other => other.map(Some),
        }
    }
}
