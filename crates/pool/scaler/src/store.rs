//! The scaler's two files. Each is a version, a borsh value, and a CRC-32 of both.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_node::{NodeFolder, files};

use crate::machine::History;

const VERSION: u32 = 1;
pub(crate) const HISTORY: &str = "history";
pub(crate) const ROSTER: &str = "roster";

#[derive(Clone)]
pub(crate) struct Store {
    pub dir: PathBuf,
}

/// Replaces the history of a scaler that is not running. `days` are curves of (seconds, payments a
/// second), oldest first, whose second 0 is the time of day of `start`.
pub fn seed_history(scaler_dir: &Path, days: &[Vec<(f64, f64)>], start: SystemTime) -> Result<()> {
    let folder = NodeFolder::open(scaler_dir)?;
    let history = History::from_curves(days, start.duration_since(UNIX_EPOCH)?);
    Store {
        dir: folder.data_dir(),
    }
    .save(HISTORY, &history)
}

impl Store {
    pub fn save(&self, name: &str, value: &impl BorshSerialize) -> Result<()> {
        let body = borsh::to_vec(&(VERSION, value))?;

        files::write_public(&self.dir.join(name), files::with_checksum(body))
    }

    /// A damaged file counts as none: the provider knows the nodes, and the history grows back.
    pub fn load<T: BorshDeserialize + Default>(&self, name: &str) -> Result<T> {
        let path = self.dir.join(name);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(T::default()),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };

        let Some((version, value)) = files::checked(&bytes).and_then(<[u8]>::split_first_chunk)
        else {
            tracing::warn!(path = %path.display(), "the file is damaged: starting without it");
            return Ok(T::default());
        };
        files::check_version(&path, u32::from_le_bytes(*version), VERSION)?;
        borsh::from_slice(value).with_context(|| format!("{} is not valid", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store() -> (tempfile::TempDir, Store) {
        let dir = tempfile::tempdir().unwrap();
        let store = Store {
            dir: dir.path().to_owned(),
        };
        (dir, store)
    }

    #[test]
    fn a_file_with_any_byte_changed_or_cut_off_is_not_used() {
        let (dir, store) = store();
        store.save("file", &vec![7u32, 8]).unwrap();
        assert_eq!(store.load::<Vec<u32>>("file").unwrap(), [7, 8]);
        let path = dir.path().join("file");
        let whole = std::fs::read(&path).unwrap();
        for index in 0..whole.len() {
            let mut changed = whole.clone();
            changed[index] ^= 1;
            for damaged in [&changed[..], &whole[..index]] {
                std::fs::write(&path, damaged).unwrap();
                assert!(store.load::<Vec<u32>>("file").unwrap().is_empty());
            }
        }
    }

    #[test]
    fn a_later_version_is_refused_by_name() {
        let (dir, store) = store();
        let body = (VERSION + 1).to_le_bytes();
        std::fs::write(dir.path().join("file"), files::with_checksum(body.to_vec())).unwrap();
        let error = store.load::<History>("file").unwrap_err().to_string();
        assert!(error.contains("version 2"), "{error}");
    }
}
