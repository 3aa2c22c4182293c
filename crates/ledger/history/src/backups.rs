//! The backups in a store: their names, their manifests, and deleting old ones.

use std::{
    collections::{BTreeMap, HashSet},
    path::{Component, Path},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tally_protocol::{Hash, encode};

use crate::{PIECE_BYTES, Store};

const TAG: &[u8] = b"tally stored backup v2\n";
const FIRST_TAG: &[u8] = b"tally stored backup v1\n";
const MANIFESTS: &str = "backups";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Backup {
    /// The time of the last loss of blocks, or 0. Each `tally backup resume` starts another chain,
    /// and a greater one may be a drill's.
    pub chain: u64,
    pub height: u64,
    pub replica: u32,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// In ms since 1970, or 0 if that was not recorded.
    pub saved_ms: u64,
    /// It is all of a stopped replica's data. Otherwise it is a checkpoint and the archive.
    pub has_log: bool,
    /// The name of the replica's store, if it had one.
    pub mark: Option<String>,
    /// Where the pieces are. One writer at a time uses it, and so can delete what no backup needs.
    pub pieces_folder: String,
    pub piece_bytes: u64,
    /// Paths are those in the data folder.
    pub folders: Vec<String>,
    pub files: BTreeMap<String, SavedFile>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SavedFile {
    pub bytes: u64,
    pub pieces: Vec<Hash>,
    /// The inode and its last change, if an equal stamp shows that the file is the same.
    pub stamp: Option<(u64, i64, i64)>,
}

impl SavedFile {
    /// With no stamp.
    pub fn new(bytes: u64, pieces: Vec<Hash>) -> Self {
        let stamp = None;
        Self {
            bytes,
            pieces,
            stamp,
        }
    }
}

pub fn digest(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Decodes a tag, a Borsh value and the value's SHA-256.
pub fn open_sealed<T: BorshDeserialize>(tag: &[u8], bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.strip_prefix(tag)?.split_last_chunk()?;
    (digest(body).0 == *checksum).then(|| borsh::from_slice(body).ok())?
}

impl Backup {
    /// Of every replica that uses the store, by chain and then by height.
    pub fn all(store: &Store) -> Result<Vec<Self>> {
        let parse = |name: String| {
            let mut numbers = name.splitn(3, '-');
            Some(Self {
                chain: numbers.next()?.parse().ok()?,
                height: numbers.next()?.parse().ok()?,
                replica: numbers.next()?.parse().ok()?,
            })
        };
        let names = store.list(MANIFESTS)?.into_keys();
        let mut all: Vec<_> = names.filter_map(parse).collect();
        all.sort_unstable();
        Ok(all)
    }

    pub fn name(&self) -> String {
        format!(
            "{MANIFESTS}/{}-{}-{}",
            self.chain, self.height, self.replica
        )
    }

    /// `None` if it is damaged or gone.
    pub fn read(&self, store: &Store) -> Result<Option<Manifest>> {
        let first_format = |bytes: &[u8]| {
            let (mark, files): (_, BTreeMap<_, _>) = open_sealed(FIRST_TAG, bytes)?;
            let file = |(name, (bytes, pieces))| (name, SavedFile::new(bytes, pieces));
            Some(Manifest {
                mark: Some(mark),
                pieces_folder: format!("pieces/{}", self.replica),
                piece_bytes: PIECE_BYTES,
                files: files.into_iter().map(file).collect(),
                ..Manifest::default()
            })
        };
        let bytes = store.get(&self.name())?;
        Ok(bytes.and_then(|bytes| Manifest::decode(&bytes).or_else(|| first_format(&bytes))))
    }

    /// Of the `own` backups, which one writer made, deletes all but the last `keep` on this one's
    /// chain, and the pieces that only those used. Returns the damaged ones that it kept.
    pub fn prune(&self, store: &Store, own: Vec<Self>, keep: usize) -> Result<Vec<Self>> {
        let (mut folders, mut used, mut damaged) = (HashSet::new(), HashSet::new(), Vec::new());
        let mut room = keep - 1;
        for backup in own.into_iter().rev() {
            let (manifest, is_rival) = (backup.read(store)?, backup.chain == self.chain);
            // The one just saved stays, even if higher ones are there.
            let is_kept = !is_rival || backup == *self || room > 0;
            room = room.saturating_sub(usize::from(is_rival && backup != *self));
            folders
                .extend((manifest.iter().filter(|_| is_rival)).map(|it| it.pieces_folder.clone()));
            match manifest {
                _ if !is_kept => store.delete(&backup.name())?,
                Some(manifest) => used.extend(manifest.pieces().map(|it| manifest.piece_name(it))),
                None => damaged.push(backup),
            }
        }
        for folder in folders {
            let names = store.list(&folder)?.into_keys();
            let names = names.map(|name| format!("{folder}/{name}"));
            (names.filter(|name| !used.contains(name))).try_for_each(|name| store.delete(&name))?;
        }
        Ok(damaged)
    }
}

impl Manifest {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        open_sealed(TAG, bytes)
    }

    pub fn write(&self, store: &Store, name: &str) -> Result<()> {
        let body = encode(self);
        store.put(name, [TAG, &body, &digest(&body).0].concat().into())
    }

    pub fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes).sum()
    }

    pub fn check_paths(&self) -> Result<()> {
        let paths = self.folders.iter().chain(self.files.keys());
        let mut parts = paths.flat_map(|path| Path::new(path).components());
        ensure!(
            parts.all(|part| matches!(part, Component::Normal(_))),
            "the backup names a path outside the data folder"
        );
        Ok(())
    }

    /// Checked against its hash.
    pub fn piece(&self, store: &Store, hash: &Hash) -> Result<Bytes> {
        let name = self.piece_name(hash);
        let piece = store.get(&name)?.filter(|piece| digest(piece) == *hash);
        piece.with_context(|| {
            format!("{name} is damaged or gone: delete it, so that the next backup saves it again")
        })
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &Hash> {
        self.files.values().flat_map(|file| &file.pieces)
    }

    pub(crate) fn piece_name(&self, hash: &Hash) -> String {
        format!("{}/{hash}", self.pieces_folder)
    }
}
