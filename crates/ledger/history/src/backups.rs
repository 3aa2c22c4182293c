//! The backups in a store, and how one becomes a data folder again.

use std::{
    collections::BTreeMap,
    fs::File,
    io::Write,
    path::{Component, Path},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tally_files::{ARCHIVE, LEDGER};
use tally_ledger::Checkpoints;
use tally_node::files;
use tally_protocol::{Hash, encode};

use crate::{MARK, Store};

const TAG: &[u8] = b"tally stored backup v1\n";
const MANIFESTS: &str = "backups";

/// A later one is greater: after a loss of blocks, a lower height may be the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Backup {
    pub last_loss_ms: u64,
    pub height: u64,
    pub replica: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub mark: String,
    /// By their paths in the data folder.
    pub files: BTreeMap<String, SavedFile>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SavedFile {
    pub bytes: u64,
    pub pieces: Vec<Hash>,
}

pub fn digest(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Each replica has its own, so that it can delete pieces without asking the others.
pub fn pieces_folder(replica: u32) -> String {
    format!("pieces/{replica}")
}

impl Backup {
    /// Of every replica that uses the store, oldest first.
    pub fn all(store: &Store) -> Result<Vec<Self>> {
        let parse = |name: String| {
            let mut numbers = name.splitn(3, '-');
            Some(Self {
                last_loss_ms: numbers.next()?.parse().ok()?,
                height: numbers.next()?.parse().ok()?,
                replica: numbers.next()?.parse().ok()?,
            })
        };
        let names = store.list(MANIFESTS)?.into_keys();
        let mut all: Vec<_> = names.filter_map(parse).collect();
        all.sort_unstable();
        Ok(all)
    }

    /// Reads its files against their hashes, and returns their size. The closed segments that they
    /// lead to are not read.
    pub fn check(&self, store: &Store) -> Result<u64> {
        let manifest = self.whole_manifest(store)?;
        let mut pieces = manifest.files.values().flat_map(|file| &file.pieces);
        pieces.try_fold(0, |sum, it| Ok(sum + self.piece(store, it)?.len() as u64))
    }

    /// Fills an empty folder, durably, and returns the size. Closed segments stay in the store.
    pub fn fetch(&self, store: &Store, data: &Path) -> Result<u64> {
        let manifest = self.whole_manifest(store)?;
        for (name, saved) in &manifest.files {
            let mut parts = Path::new(name).components();
            ensure!(
                parts.all(|part| matches!(part, Component::Normal(_))),
                "the backup names a path outside the data folder"
            );
            let path = data.join(name);
            let folder = path.parent().unwrap_or(data);
            tally_files::create_folder(folder)?;
            let mut file = File::create_new(&path)?;
            for hash in &saved.pieces {
                file.write_all(&self.piece(store, hash)?)?;
            }
            file.sync_all()?;
            tally_files::sync_folder(folder)?;
        }
        let checkpoints = Checkpoints::open(data.join(LEDGER))?;
        let checkpoint = checkpoints.latest().context("it has no checkpoint")?;
        checkpoint.verify()?;
        tally_archive::cut_back(&data.join(ARCHIVE), checkpoint.height())?;
        files::write_public(&data.join(MARK), &manifest.mark)?;
        Ok(manifest.files.values().map(|file| file.bytes).sum())
    }

    pub(crate) fn name(&self) -> String {
        let (loss, height, replica) = (self.last_loss_ms, self.height, self.replica);
        format!("{MANIFESTS}/{loss}-{height}-{replica}")
    }

    pub(crate) fn write(&self, store: &Store, manifest: &Manifest) -> Result<()> {
        let body = encode(manifest);
        store.put(&self.name(), [TAG, &body, &digest(&body).0].concat().into())
    }

    /// `None` if it is damaged or gone.
    pub(crate) fn read(&self, store: &Store) -> Result<Option<Manifest>> {
        let decode = |bytes: Bytes| {
            let (body, checksum) = bytes.strip_prefix(TAG)?.split_last_chunk()?;
            (digest(body).0 == *checksum).then(|| borsh::from_slice(body).ok())?
        };
        Ok(store.get(&self.name())?.and_then(decode))
    }

    fn whole_manifest(&self, store: &Store) -> Result<Manifest> {
        (self.read(store)?).with_context(|| format!("{} is damaged or gone", self.name()))
    }

    fn piece(&self, store: &Store, hash: &Hash) -> Result<Bytes> {
        let name = format!("{}/{hash}", pieces_folder(self.replica));
        let piece = store.get(&name)?.filter(|piece| digest(piece) == *hash);
        piece.with_context(|| {
            format!(
                "{name} is damaged or gone: use another replica's backup, and delete that object \
                 so that it is saved again"
            )
        })
    }
}
