//! How far the log is known to have been whole, which tells a torn write from a lost one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::files;

/// In the log's folder: an entry's index, and its checksum.
const SERVED: &str = "served";

/// The entry at `index` must be committed and on this disk. The note is not synced: an older one, or
/// none, only shows less.
pub fn note_served(folder: &Path, index: u64) -> io::Result<()> {
    let mut options = File::options();
    let options = options.write(true).create(true).truncate(false);
    options
        .open(folder.join(SERVED))?
        .write_all_at(&encode(index), 0)
}

/// `None` if the note is missing or damaged.
pub fn read_served(folder: &Path) -> io::Result<Option<u64>> {
    let bytes = files::unless_damaged(|| fs::read(folder.join(SERVED)))?.unwrap_or_default();
    let index = bytes.first_chunk().copied().map(u64::from_le_bytes);
    Ok(index.filter(|it| encode(*it) == bytes))
}

fn encode(index: u64) -> Vec<u8> {
    let index = index.to_le_bytes();
    [&index[..], &crc32fast::hash(&index).to_le_bytes()].concat()
}
