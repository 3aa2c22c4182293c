//! The backups that `tally backup save` wrote up to release 0.2.0: `N.backup`, and `chunks/`.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use tally_history::{Manifest, SavedFile, open_sealed};
use tally_protocol::{Hash, NetworkId};

const TAG: &[u8] = b"tally backup v1\n";
const EXTENSION: &str = ".backup";

#[derive(BorshDeserialize)]
struct FirstManifest {
    network: NetworkId,
    started_unix_seconds: u64,
    folders: Vec<String>,
    /// Each one's length, stamp and chunks.
    files: BTreeMap<String, (u64, [u64; 3], Vec<Hash>)>,
}

/// Oldest first.
pub fn numbers(dir: &Path) -> Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        let stem = name.to_str().and_then(|name| name.strip_suffix(EXTENSION));
        numbers.extend(stem.and_then(|stem| stem.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub fn read(dir: &Path, number: u64) -> Result<(NetworkId, Manifest)> {
    let path = dir.join(format!("{number}{EXTENSION}"));
    let first: FirstManifest = open_sealed(TAG, &fs::read(&path)?)
        .with_context(|| format!("{} is damaged", path.display()))?;
    let file = |(name, (bytes, _, pieces))| (name, SavedFile::new(bytes, pieces));
    let manifest = Manifest {
        saved_ms: first.started_unix_seconds * 1000,
        has_log: true,
        mark: None,
        pieces_folder: "chunks".to_owned(),
        piece_bytes: 16 << 20,
        folders: first.folders,
        files: first.files.into_iter().map(file).collect(),
    };
    Ok((first.network, manifest))
}
