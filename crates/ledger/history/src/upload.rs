//! Puts a backup's files in a store, as pieces that are named by their hashes.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tally_node::progress::{Job, Unit};
use tally_protocol::Hash;
use tally_timing::unix_ms;

use crate::{
    Listed, Manifest, PIECE_BYTES, SavedFile, Store, Writer,
    backups::{digest, read_hashed},
    pieces::{pieces, pieces_at_once, read_piece, side_by_side},
};

pub struct Upload<'a> {
    store: &'a Store,
    folder: String,
    /// The size of each piece that is there.
    stored: Mutex<HashMap<String, u64>>,
    listed: Listed,
    pub new_bytes: AtomicU64,
    pub job: Job,
}

pub struct Uploaded {
    pub file: SavedFile,
    /// The parts that could not be read, for which zeros were saved.
    pub holes: Vec<Range<u64>>,
}

impl<'a> Upload<'a> {
    /// Nobody else may be writing pieces as this `writer`.
    pub fn begin(store: &'a Store, writer: Writer, listed: Listed) -> Result<Self> {
        let folder = writer.folder();
        let mut stored = store.list(&folder)?.objects;
        stored.retain(|name, _| !store.doubts(&format!("{folder}/{name}")));
        Ok(Self {
            stored: stored.into(),
            store,
            folder,
            listed,
            new_bytes: 0.into(),
            job: Job::begin("saving a backup", Unit::Bytes, 0),
        })
    }

    /// Whether all of a file's last copy is still there.
    pub(crate) fn holds(&self, file: &SavedFile) -> bool {
        let mut hashes = pieces(file.bytes).zip(&file.pieces);
        hashes.all(|((_, range), hash)| self.is_listed(hash, &range))
    }

    /// Saves the first `bytes` of a file. `earlier` is its last copy, and how much of that is
    /// unchanged. `inspect` is given each piece that is read, in order, with its offset.
    pub fn file(
        &self,
        path: &Path,
        bytes: u64,
        earlier: Option<(&SavedFile, u64)>,
        mut inspect: impl FnMut(u64, &[u8]),
    ) -> Result<Uploaded> {
        let earlier = earlier.filter(|_| self.listed == Listed::Trust);
        let save = |(number, range): &(u64, Range<u64>)| {
            let same = earlier.filter(|(_, unchanged)| range.end <= *unchanged);
            let same = same.and_then(|(earlier, _)| earlier.pieces.get(*number as usize));
            if let Some(hash) = same.filter(|hash| self.is_listed(hash, range)) {
                return Ok((*hash, None));
            }
            let piece = read_piece(path, range.clone())?;
            anyhow::Ok((self.save_piece(&piece.bytes, range)?, Some(piece)))
        };
        // On the replica's own disk, a writer rests after each piece to leave the log its share.
        let at_once = match pieces_at_once(bytes) {
            many @ 2.. if self.store.room_on_shared_disk()?.is_none() => many,
            _ => 1,
        };
        let (mut hashes, mut holes) = (Vec::new(), Vec::new());
        for some in Vec::from_iter(pieces(bytes)).chunks(at_once) {
            for (saved, (_, range)) in side_by_side(some, save).into_iter().zip(some) {
                let (hash, read) = saved?;
                hashes.push(hash);
                if let Some(piece) = read {
                    inspect(range.start, &piece.bytes);
                    holes.extend(piece.holes);
                }
                self.job.add(range.end - range.start);
            }
        }
        let file = SavedFile::new(bytes, hashes);
        Ok(Uploaded { file, holes })
    }

    fn save_piece(&self, bytes: &Bytes, range: &Range<u64>) -> Result<Hash> {
        let (hash, length) = (digest(bytes), bytes.len() as u64);
        let name = format!("{}/{hash}", self.folder);
        let is_there = self.is_listed(&hash, range)
            && (self.listed == Listed::Trust || read_hashed(self.store, &name, &hash)?.is_some());
        if !is_there {
            self.store.put(&name, bytes.clone())?;
            self.stored.lock().insert(hash.to_string(), length);
            self.new_bytes.fetch_add(length, Relaxed);
        }
        Ok(hash)
    }

    pub(crate) fn whole_file(
        &self,
        path: &Path,
        earlier: Option<(&SavedFile, u64)>,
        inspect: impl FnMut(u64, &[u8]),
    ) -> Result<Uploaded> {
        self.file(path, std::fs::metadata(path)?.len(), earlier, inspect)
    }

    fn is_listed(&self, hash: &Hash, range: &Range<u64>) -> bool {
        self.stored.lock().get(&hash.to_string()) == Some(&(range.end - range.start))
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
