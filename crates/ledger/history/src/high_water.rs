//! How far the chain is known to have come, by witnesses that outlive a data folder.
//!
//! An emptied disk or a volume's snapshot cannot tell that it is old, and nor can all of them
//! together. The replica's own folder and the backups in its store can.

use std::{fs, io, os::unix::fs::FileExt};

use anyhow::Result;
use tally_files::read_unless_damaged;
use tally_node::NodeFolder;
use tally_protocol::Header;

use crate::{Backup, Store, backups::digest};

/// Beside the data folder.
const FILE: &str = "high-water";

/// A committed block. Along one history it only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HighWater {
    /// The time of the last loss of blocks before it, or 0.
    pub chain: u64,
    pub height: u64,
}

impl HighWater {
    pub fn of(header: &Header) -> Self {
        let (chain, height) = (header.restored_ms, header.height);
        Self { chain, height }
    }

    /// By the file beside the replica's data folder.
    pub fn noted(folder: &NodeFolder) -> io::Result<Self> {
        let noted = read_unless_damaged(&folder.path().join(FILE))?;
        let parse = |line: Vec<u8>| Self::parse(str::from_utf8(&line).ok()?, folder);
        Ok(noted.and_then(parse).unwrap_or_default())
    }

    /// By the backups of `chain`. Another chain's may be a drill's. It fails unless the store is the
    /// one that the replica has used, since an empty mount point lists no backup either.
    pub fn backed_up(store: &Store, chain: u64) -> Result<Self> {
        store.check_mark()?;
        let last = Backup::all(store)?
            .into_iter()
            .rfind(|it| it.chain == chain);
        let of = |Backup { chain, height, .. }| Self { chain, height };
        Ok(last.map(of).unwrap_or_default())
    }

    /// It is not synced: an older value, or none, only witnesses less.
    pub fn note(&self, folder: &NodeFolder) -> io::Result<()> {
        let mut options = fs::File::options();
        let options = options.write(true).create(true).truncate(false);
        let file = options.open(folder.path().join(FILE))?;
        file.write_all_at(self.line(folder).as_bytes(), 0)
    }

    /// It names the network, since a volume may have served another.
    fn line(&self, folder: &NodeFolder) -> String {
        let network = folder.genesis().network();
        let numbers = format!("{:020} {:020} {network}", self.chain, self.height);
        format!("{numbers} {}\n", digest(numbers.as_bytes()))
    }

    fn parse(line: &str, folder: &NodeFolder) -> Option<Self> {
        let mut numbers = line.split(' ').flat_map(str::parse);
        let (chain, height) = (numbers.next()?, numbers.next()?);
        Some(Self { chain, height }).filter(|it| it.line(folder) == line)
    }
}
