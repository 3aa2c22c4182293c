//! The backups in a store: their names and their manifests.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Component, Path},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tally_files::LEDGER;
use tally_ledger::Checkpoints;
use tally_protocol::{Hash, Header, encode};

use crate::{PIECE_BYTES, Store};

const TAG: &[u8] = b"tally stored backup v2\n";
const FIRST_TAG: &[u8] = b"tally stored backup v1\n";
const MANIFESTS: &str = "backups";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Backup {
    /// The time of the last loss of blocks, or 0. Each `tally backup resume` starts another chain,
    /// and a greater one may be a copy's.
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

/// A tag, a Borsh value and the value's SHA-256.
pub fn seal(tag: &[u8], value: &impl BorshSerialize) -> Bytes {
    let body = encode(value);
    [tag, &body, &digest(&body).0].concat().into()
}

/// Undoes [`seal`].
pub fn open_sealed<T: BorshDeserialize>(tag: &[u8], bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.strip_prefix(tag)?.split_last_chunk()?;
    (digest(body).0 == *checksum).then(|| borsh::from_slice(body).ok())?
}

/// An object that has this hash, or `None`.
pub fn read_hashed(store: &Store, name: &str, hash: &Hash) -> io::Result<Option<Bytes>> {
    store.get_sound(name, |piece| (digest(&piece) == *hash).then_some(piece))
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
        let names = store.list(MANIFESTS)?.objects.into_keys();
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

    /// Its checkpoint's. `spare` is a folder to work in.
    pub fn header(&self, store: &Store, spare: &Path) -> Result<Header> {
        let manifest = self.read(store)?.context("it is damaged or gone")?;
        let scratch = tempfile::tempdir().or_else(|_| tempfile::tempdir_in(spare))?;
        for (name, file) in &manifest.files {
            let name = Path::new(name);
            if name.starts_with(LEDGER) && name.extension().is_some_and(|it| it == "manifest") {
                let piece = |hash| manifest.piece(store, hash)?.context("a piece is damaged");
                let pieces: Vec<_> = file.pieces.iter().map(piece).collect::<Result<_>>()?;
                let name = name.file_name().context("it has an extension")?;
                fs::write(scratch.path().join(name), pieces.concat())?;
            }
        }
        let checkpoints = Checkpoints::open(scratch.path())?;
        let checkpoint = checkpoints.latest().context("it has no checkpoint")?;
        Ok(checkpoint.header().clone())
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
        let decode = |bytes: Bytes| Manifest::decode(&bytes).or_else(|| first_format(&bytes));
        Ok(store.get_sound(&self.name(), decode)?)
    }
}

impl Manifest {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        open_sealed(TAG, bytes)
    }

    pub fn write(&self, store: &Store, name: &str) -> Result<()> {
        store.put(name, seal(TAG, self))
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

    /// `None` if it is damaged or gone.
    pub fn piece(&self, store: &Store, hash: &Hash) -> io::Result<Option<Bytes>> {
        read_hashed(store, &self.piece_name(hash), hash)
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &Hash> {
        self.files.values().flat_map(|file| &file.pieces)
    }

    pub fn piece_name(&self, hash: &Hash) -> String {
        format!("{}/{hash}", self.pieces_folder)
    }
}
