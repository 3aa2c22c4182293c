//! Reads old blocks from the data that a resume has set aside. The disk that it went on from may
//! lack them.

use std::{io, ops::Range, path::PathBuf, sync::Arc};

use tally_archive::Blocks;
use tally_files::{ARCHIVE, BODIES, Bodies, is_there};
use tally_history::Store;

use crate::{
    backfill::{Fetched, STORED_BYTES},
    peers::{end_of, entry_of},
};

pub struct SetAside {
    pub folder: PathBuf,
    /// It has the segments that had left the disk.
    pub store: Option<Arc<Store>>,
}

impl SetAside {
    /// Some from the top of `gap`, newest first. They may be of another history.
    pub fn blocks(&self, gap: Range<u64>) -> io::Result<Vec<Fetched>> {
        let (archive, mut found, mut bytes) = (self.folder.join(ARCHIVE), Vec::new(), 0);
        if !is_there(&archive)? {
            return Ok(found);
        }
        let bodies = Bodies::open(&self.folder.join(BODIES))?;
        let bodies = (self.store.clone()).map_or_else(|| bodies.clone(), |it| bodies.backed_by(it));
        let blocks = Blocks::open(&archive, bodies)?;
        for height in gap.rev() {
            let Ok((entries, end)) = read(&blocks, height) else {
                break;
            };
            bytes += entries.iter().map(|it| it.entry.len()).sum::<usize>();
            found.push((entries, end));
            if bytes >= STORED_BYTES {
                break;
            }
        }
        Ok(found)
    }
}

fn read(blocks: &Blocks, height: u64) -> io::Result<Fetched> {
    let block = blocks.get(height)?;
    let entries = (0..block.entry_count()).map(|number| entry_of(&block, number));
    Ok((entries.collect::<io::Result<_>>()?, end_of(&block, &[])?))
}
