//! The list of one backup's files. On disk: a tag, the Borsh encoding, and its SHA-256.

use std::{
    collections::BTreeMap,
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{Component, Path},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_node::files;
use tally_protocol::{Hash, NetworkId, decode, encode};

use crate::store::digest;

const TAG: &[u8] = b"tally backup v1\n";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub network: NetworkId,
    pub started_unix_seconds: u64,
    /// Paths are relative to the data folder.
    pub folders: Vec<String>,
    pub files: BTreeMap<String, SavedFile>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedFile {
    pub stamp: Stamp,
    pub chunks: Vec<Hash>,
}

/// A file with the same stamp as before is not read again.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stamp {
    pub length: u64,
    inode: u64,
    pub changed_unix_seconds: i64,
    changed_nanoseconds: i64,
}

impl Stamp {
    pub fn of(metadata: &Metadata) -> Self {
        Self {
            length: metadata.len(),
            inode: metadata.ino(),
            changed_unix_seconds: metadata.ctime(),
            changed_nanoseconds: metadata.ctime_nsec(),
        }
    }
}

impl Manifest {
    pub fn read(path: &Path) -> Result<Self> {
        let name = path.display();
        let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
        let (body, checksum) = bytes
            .strip_prefix(TAG)
            .and_then(<[u8]>::split_last_chunk)
            .with_context(|| format!("{name} is not a version 1 backup"))?;
        ensure!(digest(body) == Hash(*checksum), "{name} is damaged");
        let manifest: Self = decode("backup", body)?;
        let mut paths = manifest.folders.iter().chain(manifest.files.keys());
        let is_inside = |path: &String| {
            Path::new(path)
                .components()
                .all(|part| matches!(part, Component::Normal(_)))
        };
        ensure!(
            paths.all(is_inside),
            "{name} names a path outside the data folder"
        );
        Ok(manifest)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let body = encode(self);
        files::write_public(path, [TAG, &body, &digest(&body).0].concat())
    }

    pub fn chunks(&self) -> impl Iterator<Item = Hash> + '_ {
        self.files.values().flat_map(|file| &file.chunks).copied()
    }

    pub fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.stamp.length).sum()
    }
}
