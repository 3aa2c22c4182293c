//! Tells the file that a crash's journal was written for from any copy of it.
//!
//! SQLite draws a nonce for each journal, and each write leaves that in the file's header. So the journal's
//! own file has either its nonce, or the one in the header that the journal has saved.
//! An earlier release leaves no nonce. In a file that it can write, SQLite's count of changes shows an older copy.

use super::codec::{self, Header, LAST_WRITE};
use crate::store::disk::{File, FileExt};

pub type Nonce = [u8; 4];

/// No earlier release can write to a file of this version.
const MARKED_SINCE: u32 = 9;
const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];

// Fields of a journal's header.
const PAGES: u64 = 8;
const NONCE: usize = 12;
const SECTOR_SIZE: u64 = 20;
const PAGE_SIZE: u64 = 24;

pub fn nonce(journals_header: &[u8]) -> Option<Nonce> {
    journals_header.get(NONCE..)?.first_chunk().copied()
}

/// Whether the journal is another file's than the one whose header `found` reads. `None` if it does
/// not show: it is unfinished, or of a write too large for SQLite's cache, or of an earlier release's
/// file and `found` is no older.
pub fn is_foreign(journal: &File, found: impl FnOnce() -> Option<Header>) -> Option<bool> {
    let start = || read::<16>(journal, 0).filter(|it| it.starts_with(&MAGIC));
    let number = |at| read(journal, at).map(|it| u64::from(u32::from_be_bytes(it)));
    let (own, first) = (nonce(&start()?)?, number(SECTOR_SIZE)?);
    // Each page stands between its number and its sum.
    let step = number(PAGE_SIZE)? + 8;
    let places = (0..number(PAGES)?).map(|it| first + it * step);
    let mut pages = places.map_while(|at| Some((number(at)?, at + 4)));
    let saved: Header = read(journal, pages.find(|it| it.0 == 1)?.1)?;
    let found = found()?;
    // A writer that is alive may have gone on meanwhile.
    (nonce(&start()?)? == own).then_some(())?;
    if codec::version(&saved) < MARKED_SINCE {
        let behind = codec::changes(&saved).wrapping_sub(codec::changes(&found));
        return (behind.cast_signed() > 0).then_some(true);
    }
    Some(found[LAST_WRITE] != own && found[LAST_WRITE] != saved[LAST_WRITE])
}

fn read<const N: usize>(file: &File, at: u64) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
}
