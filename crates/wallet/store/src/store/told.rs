//! Which keyless order's receipt may have been shown, though the database does not say so yet.
//!
//! It stands in the lock's file, whose room is taken already, so that it is noted on a full disk too.

use std::io;

use super::{Book, Store, disk::FileExt, lock::Lock};
use crate::Key;

/// A sector of its own, between the count and the outbox.
const START: u64 = 512;
/// A length, and what `Book::pack_outside` makes of the longest key.
const BYTES: usize = 128;

impl Store {
    pub(crate) fn set_told(&mut self, key: Option<Key>) -> io::Result<()> {
        let (body, mut bytes) = (self.book.pack_outside(&key), [0; BYTES]);
        bytes[0] = body.len() as u8;
        bytes[1..=body.len()].copy_from_slice(&body);
        self.told = key;
        self.lock.file().write_all_at(&bytes, START)?;
        self.lock.file().sync_data()
    }
}

/// One that is torn was never synced, so its receipt was not shown.
pub(super) fn read(book: &Book, lock: &Lock) -> io::Result<Option<Key>> {
    let mut bytes = [0; BYTES];
    super::outbox::fill(lock.file(), &mut bytes, START)?;
    let body = bytes.get(1..=bytes[0].into());
    Ok(body.and_then(|it| book.unpack_outside(it).ok()).flatten())
}
