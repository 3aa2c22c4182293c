//! How a page stands on the disk: with a checksum at its end, or encrypted.
//!
//! SQLite checks nothing that it reads, so a changed bit in an index passes for "no such row".
//! Here a page that is not as it was written fails its read, whichever table it belongs to.

use std::{ops::Range, sync::Arc};

use crate::store::cipher::{Cipher, KeyId, OVERHEAD};

/// The first version of the file whose pages have checksums.
const CHECKED_SINCE: u32 = 6;
/// A CRC-32 of the page's place and contents.
const SUM_BYTES: usize = 4;

// Fields of SQLite's header, which is never encrypted.
/// SQLite only reads a file that has more than 2 here. So no other program, an earlier release
/// included, can leave a page without its checksum.
const WRITE_VERSION: usize = 18;
const ROLLBACK_JOURNAL: u8 = 1;
const READ_ONLY: u8 = 3;
const CHANGES: usize = 24;
const USER_VERSION: usize = 60;
const APPLICATION_ID: usize = 68;
/// SQLite keeps these bytes zero, and never looks at them.
const KEY_ID: Range<usize> = 72..92;
/// The fields that only tell a cache that it is stale, and which SQLite's online backup sets anew.
const COUNTERS: [usize; 4] = [CHANGES, 40, 92, 96];
/// The last of those, where SQLite puts its own version and never reads it: see [`journal`](super::journal).
pub const LAST_WRITE: Range<usize> = 96..100;
const HEADER_BYTES: usize = 100;

pub type Header = [u8; HEADER_BYTES];

/// `None` unless it is a wallet's.
pub fn key_id(header: &Header) -> Option<&KeyId> {
    let is_wallet =
        header[APPLICATION_ID..].starts_with(&crate::store::APPLICATION_ID.to_be_bytes());
    header[KEY_ID].try_into().ok().filter(|_| is_wallet)
}

pub fn version(header: &Header) -> u32 {
    u32::from_be_bytes(*header[USER_VERSION..].first_chunk().expect("it is a field"))
}

/// Each commit raises it, and it wraps around.
pub fn changes(header: &Header) -> u32 {
    u32::from_be_bytes(*header[CHANGES..].first_chunk().expect("it is a field"))
}

pub(in crate::store) enum Codec {
    /// Writes checksums and checks them.
    Checking,
    /// Only writes them, for a file that has room for them and has been checked otherwise.
    Summing,
    /// The cipher's tag stands in for the checksum.
    Encrypting(Arc<Cipher>),
}

impl Codec {
    /// What it needs at the end of each page.
    pub fn reserved_bytes(&self) -> usize {
        match self {
            Self::Checking | Self::Summing => SUM_BYTES,
            Self::Encrypting(_) => OVERHEAD,
        }
    }

    /// What to store for the page at `offset`. A checksum also goes into SQLite's own copy, so that a
    /// journal holds it too.
    pub fn encode(&self, page: &mut [u8], offset: i64) -> Vec<u8> {
        let mut stored = if let Self::Encrypting(cipher) = self {
            let (header, body) = page.split_at(plain_bytes(offset));
            let mut stored = header.to_vec();
            if offset == 0 {
                stored[KEY_ID].copy_from_slice(&cipher.id);
            }
            stored
                .extend(cipher.encrypt(&context(&stored, offset), &body[..body.len() - OVERHEAD]));
            stored
        } else {
            *page.last_chunk_mut().expect("it is a page") = checksum(page, offset);
            page.to_vec()
        };
        if offset == 0 && page[USER_VERSION..][..4] >= CHECKED_SINCE.to_be_bytes()[..] {
            stored[WRITE_VERSION] = READ_ONLY;
        }
        assert_eq!(stored.len(), page.len());
        stored
    }

    /// Turns what was stored at `offset` back into the page. False if it is not as it was written.
    pub fn decode(&self, page: &mut [u8], offset: i64) -> bool {
        if offset == 0 && page[WRITE_VERSION] == READ_ONLY {
            page[WRITE_VERSION] = ROLLBACK_JOURNAL;
        }
        match self {
            Self::Checking => page.ends_with(&checksum(page, offset)),
            Self::Summing => true,
            Self::Encrypting(cipher) => {
                let (header, body) = page.split_at_mut(plain_bytes(offset));
                cipher.decrypt(&context(header, offset), body).is_some()
            }
        }
    }
}

fn plain_bytes(offset: i64) -> usize {
    if offset == 0 { HEADER_BYTES } else { 0 }
}

/// What a checksum or a tag covers besides the page's body: its place, and the header if it has one.
fn context(header: &[u8], offset: i64) -> Vec<u8> {
    let mut header = header.to_vec();
    if offset == 0 {
        COUNTERS.iter().for_each(|at| header[*at..][..4].fill(0));
    }
    [&offset.to_le_bytes(), &header[..]].concat()
}

fn checksum(page: &[u8], offset: i64) -> [u8; SUM_BYTES] {
    let (header, body) = page[..page.len() - SUM_BYTES].split_at(plain_bytes(offset));
    let mut sum = crc32fast::Hasher::new();
    sum.update(&context(header, offset));
    sum.update(body);
    sum.finalize().to_le_bytes()
}
