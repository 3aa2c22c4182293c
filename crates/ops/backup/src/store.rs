//! The folder that holds backups.

use std::{
    collections::HashSet,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};
use tally_node::files;
use tally_protocol::Hash;

use crate::manifest::Manifest;

const CHUNKS: &str = "chunks";
const EXTENSION: &str = ".backup";
/// The manifest of a copy made while the replica ran. It saves the next backup work, and no more.
const WARM_UP: &str = "warm-up";

pub(crate) fn digest(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Locked to this process while it is open.
pub struct Store {
    dir: PathBuf,
    _lock: File,
}

impl Store {
    pub fn create(dir: &Path) -> Result<Self> {
        files::create_private_dir(&dir.join(CHUNKS))?;
        Self::open(dir)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let name = dir.display();
        let lock =
            File::open(dir.join(CHUNKS)).with_context(|| format!("{name} holds no backups"))?;
        ensure!(
            lock.try_lock().is_ok(),
            "another command is using the backups in {name}"
        );
        Ok(Self {
            dir: dir.to_owned(),
            _lock: lock,
        })
    }

    /// The backups' numbers, oldest first.
    pub fn numbers(&self) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let name = entry?.file_name();
            numbers.extend(
                name.to_str()
                    .and_then(|n| n.strip_suffix(EXTENSION)?.parse::<u64>().ok()),
            );
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn newest(&self) -> Result<u64> {
        self.numbers()?
            .pop()
            .with_context(|| format!("{} holds no backups", self.dir.display()))
    }

    pub(crate) fn manifest_path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number}{EXTENSION}"))
    }

    pub(crate) fn warm_up_path(&self) -> PathBuf {
        self.dir.join(WARM_UP)
    }

    pub(crate) fn has(&self, chunk: &Hash) -> bool {
        self.chunk_path(chunk).exists()
    }

    /// Returns the chunk's name, and whether it had to be written.
    pub(crate) fn put(&self, bytes: &[u8]) -> Result<(Hash, bool)> {
        let chunk = digest(bytes);
        let is_new = !self.has(&chunk);
        if is_new {
            files::write_public(&self.chunk_path(&chunk), bytes)?;
        }
        Ok((chunk, is_new))
    }

    pub(crate) fn get(&self, chunk: &Hash) -> Result<Vec<u8>> {
        let path = self.chunk_path(chunk);
        let name = path.display();
        let bytes = fs::read(&path).with_context(|| format!("cannot read {name}"))?;
        ensure!(
            digest(&bytes) == *chunk,
            "{name} is damaged: delete it, then save a new backup"
        );
        Ok(bytes)
    }

    /// Deletes all but the newest `keep` backups, and every chunk that those do not use.
    pub(crate) fn prune(&self, keep: usize) -> Result<()> {
        let numbers = self.numbers()?;
        let (old, kept) = numbers.split_at(numbers.len().saturating_sub(keep));
        let mut used = HashSet::new();
        for &number in kept {
            used.extend(Manifest::read(&self.manifest_path(number))?.chunks());
        }
        old.iter()
            .try_for_each(|&number| fs::remove_file(self.manifest_path(number)))?;
        // No manifest may come back, after a loss of power, to name a chunk that is gone.
        File::open(&self.dir)?.sync_all()?;
        for entry in fs::read_dir(self.dir.join(CHUNKS))? {
            let entry = entry?;
            let chunk = entry
                .file_name()
                .to_str()
                .and_then(|name| name.parse::<Hash>().ok());
            if chunk.is_some_and(|chunk| !used.contains(&chunk)) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn chunk_path(&self, chunk: &Hash) -> PathBuf {
        self.dir.join(CHUNKS).join(chunk.to_string())
    }
}
