//! Steps that the archive's file formats share.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

pub use tally_files::{damaged, is_damage};

pub const UNFINISHED: &str = "unfinished";
pub const CHECKSUM_BYTES: usize = 4;

/// Covers the place as well as the bytes, so that a misdirected write is caught.
pub fn checksum(place: u64, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&place.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

pub fn with_checksum(place: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(checksum(place, &bytes));
    bytes
}

/// Undoes [`with_checksum`], or gives `None` if the bytes have changed.
pub fn checked(place: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (content, sum) = bytes.split_last_chunk()?;
    (checksum(place, content) == *sum).then_some(content)
}

/// Durably gives a file that was written under a temporary name its real one.
pub fn finish(file: &File, temporary: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    fs::rename(temporary, path)?;
    sync_parent(path)
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    tally_files::sync_folder(parent)
}

/// Adds the path to an error, keeping whether it means damage.
pub fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| tally_files::naming(path, error)
}

/// A sound file of another version is left alone: it is not damage.
pub fn check_version(found: u32, newest: u32) -> io::Result<()> {
    if (1..=newest).contains(&found) {
        return Ok(());
    }
    let message = format!("it has format version {found}, and this program reads up to {newest}");
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}
