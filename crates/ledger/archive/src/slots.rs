//! A sparse file of numbered slots of one size, each with its own checksum.

use std::{
    fs::File,
    io,
    marker::PhantomData,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_files::unless_damaged;

use crate::files::{self, CHECKSUM_BYTES};

const VERSION: u32 = 1;
/// The version and its checksum.
const PREAMBLE_BYTES: usize = 8;
const PREAMBLE_PLACE: u64 = u64::MAX;

/// A value whose Borsh bytes always have the same length.
pub trait Slot: BorshSerialize + BorshDeserialize {
    const BYTES: usize;
}

pub struct Slots<T> {
    file: File,
    path: PathBuf,
    value: PhantomData<fn(T) -> T>,
}

impl<T: Slot> Slots<T> {
    const STRIDE: usize = T::BYTES + CHECKSUM_BYTES;

    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: open_versioned(path).map_err(files::naming(path))?,
            path: path.to_owned(),
            value: PhantomData,
        })
    }

    /// `None` for a slot that was never written, or is torn or damaged.
    pub fn read(&self, number: u64) -> io::Result<Option<T>> {
        let content = read_checked(&self.file, number, Self::offset(number), Self::STRIDE);
        let content = content.map_err(files::naming(&self.path))?;
        Ok(content
            .filter(|content| content.iter().any(|byte| *byte != 0))
            .and_then(|content| borsh::from_slice(&content).ok()))
    }

    /// Durable after [`Self::sync`].
    pub fn write(&self, number: u64, value: &T) -> io::Result<()> {
        let bytes = files::with_checksum(number, borsh::to_vec(value)?);
        debug_assert_eq!(bytes.len(), Self::STRIDE);
        let written = self.file.write_all_at(&bytes, Self::offset(number));
        written.map_err(files::naming(&self.path))
    }

    pub fn clear(&self, number: u64) -> io::Result<()> {
        let cleared = (self.file).write_all_at(&vec![0; Self::STRIDE], Self::offset(number));
        cleared.map_err(files::naming(&self.path))
    }

    pub fn truncate(&self, end: u64) -> io::Result<()> {
        let cut = self.file.set_len(Self::offset(end));
        cut.map_err(files::naming(&self.path))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(files::naming(&self.path))
    }

    /// No slot from this number on has been written.
    pub fn end(&self) -> io::Result<u64> {
        let length = self.file.metadata()?.len();
        Ok(length.saturating_sub(PREAMBLE_BYTES as u64) / Self::STRIDE as u64)
    }

    /// Of the slots that lie wholly in `bytes`, which the file has at `offset`, those that fail
    /// their checksums.
    pub fn failing_in(offset: u64, bytes: &[u8]) -> impl Iterator<Item = u64> {
        let first = (offset.saturating_sub(Self::offset(0))).div_ceil(Self::STRIDE as u64);
        let slots = bytes.get((Self::offset(first) - offset) as usize..);
        let slots = (first..).zip(slots.unwrap_or_default().chunks_exact(Self::STRIDE));
        slots.filter_map(|(number, slot)| files::checked(number, slot).is_none().then_some(number))
    }

    fn offset(number: u64) -> u64 {
        PREAMBLE_BYTES as u64 + number * Self::STRIDE as u64
    }
}

/// What `length` bytes at `offset` hold before their checksum. `None` if they are damaged.
fn read_checked(
    file: &File,
    place: u64,
    offset: u64,
    length: usize,
) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length];
    unless_damaged(|| {
        file.read_exact_at(&mut bytes, offset)?;
        let content = files::checked(place, &bytes).ok_or(io::ErrorKind::InvalidData)?;
        Ok(content.to_vec())
    })
}

fn open_versioned(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(path)?;
    if let Some(version) = read_checked(&file, PREAMBLE_PLACE, 0, PREAMBLE_BYTES)? {
        files::check_version(borsh::from_slice(&version)?, VERSION)?;
    } else {
        let preamble = files::with_checksum(PREAMBLE_PLACE, borsh::to_vec(&VERSION)?);
        file.write_all_at(&preamble, 0)?;
        file.sync_all()?;
        files::sync_parent(path)?;
    }
    Ok(file)
}
