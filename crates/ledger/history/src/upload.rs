//! Puts a backup's files in a store, as pieces that are named by their hashes.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_timing::unix_ms;

use crate::{
    Manifest, PIECE_BYTES, SavedFile, Store,
    backups::digest,
    store::{pieces, read_piece},
};

pub struct Upload<'a> {
    store: &'a Store,
    folder: String,
    /// The size of each piece that is there.
    stored: Mutex<HashMap<String, u64>>,
    pub new_bytes: AtomicU64,
}

impl<'a> Upload<'a> {
    /// Nobody else may be writing pieces under this `writer`'s name.
    pub fn begin(store: &'a Store, writer: &str) -> Result<Self> {
        let folder = format!("pieces/{writer}");
        Ok(Self {
            stored: store.list(&folder)?.into(),
            store,
            folder,
            new_bytes: 0.into(),
        })
    }

    /// Saves the first `bytes` of a file. `earlier` is its last copy, and how much of that is unchanged.
    pub fn file(
        &self,
        path: &Path,
        bytes: u64,
        earlier: Option<(&SavedFile, u64)>,
    ) -> Result<SavedFile> {
        let save = |(number, range): (u64, Range<u64>)| {
            let length = range.end - range.start;
            let same = earlier.filter(|(_, unchanged)| range.end <= *unchanged);
            let same = same.and_then(|(earlier, _)| earlier.pieces.get(number as usize));
            if let Some(hash) = same
                && self.stored.lock().get(&hash.to_string()) == Some(&length)
            {
                return Ok(*hash);
            }
            let piece = read_piece(path, range)?;
            let hash = digest(&piece);
            if self.stored.lock().insert(hash.to_string(), length) != Some(length) {
                self.store.put(&format!("{}/{hash}", self.folder), piece)?;
                self.new_bytes.fetch_add(length, Relaxed);
            }
            Ok(hash)
        };
        let pieces = pieces(bytes).map(save).collect::<Result<_>>()?;
        Ok(SavedFile::new(bytes, pieces))
    }

    pub fn manifest(&self, files: BTreeMap<String, SavedFile>) -> Manifest {
        Manifest {
            saved_ms: unix_ms(),
            pieces_folder: self.folder.clone(),
            piece_bytes: PIECE_BYTES,
            files,
            ..Manifest::default()
        }
    }
}
