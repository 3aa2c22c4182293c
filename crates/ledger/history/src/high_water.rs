//! How far the chain is known to have come, by witnesses that outlive a data folder.
//!
//! An emptied disk or a volume's snapshot cannot tell that it is old, and nor can all of them
//! together. The replica's own folder and the backups in its store can.

use std::{fs, io, os::unix::fs::FileExt, sync::Arc, sync::mpsc, thread};

use tally_node::NodeFolder;
use tally_protocol::Header;
use tally_timing::SLOWEST_ANSWER;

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

    /// The highest that is witnessed, for a replica whose disk is on `chain`. Call it before the
    /// replica joins the others. A store that is slow or down is no witness.
    pub fn find(folder: &NodeFolder, store: Option<Arc<Store>>, chain: u64) -> Self {
        let (found, backed_up) = mpsc::channel();
        thread::spawn(move || {
            // Another chain's may be a drill's.
            let mut backups = Backup::all(&*store?).ok()?.into_iter();
            let Backup { chain, height, .. } = backups.rfind(|it| it.chain == chain)?;
            found.send(Self { chain, height }).ok()
        });
        let noted = fs::read_to_string(folder.path().join(FILE)).ok();
        let noted = noted.and_then(|line| Self::parse(&line, folder));
        (noted.max(backed_up.recv_timeout(SLOWEST_ANSWER).ok())).unwrap_or_default()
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
