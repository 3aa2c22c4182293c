//! Which of its store's segments are a data folder's, since replicas may share a store.
//!
//! The list only spares a copy the others' segments, so a damaged one counts as none.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::Result;
use tally_files::{damaged, unless_damaged};

use crate::{Store, marks::read_mark};

/// The ids of the folder's segments that its store holds, one a line.
pub const SEGMENT_LIST: &str = "store-segments";
const ID_DIGITS: usize = 16;
/// Half of an id's digits are random, so ids this alike are one, with a damaged byte.
const WRONG_DIGITS: usize = 2;

/// `None` if the list is damaged, or the folder began to use its store before one was kept.
pub fn stored_segments(data: &Path) -> Result<Option<HashSet<u64>>> {
    let path = data.join(SEGMENT_LIST);
    if !path.try_exists()? {
        return Ok(read_mark(data)?.is_none().then(HashSet::new));
    }
    let read = || parse(&fs::read(&path)?).ok_or_else(|| damaged(SEGMENT_LIST));
    Ok(unless_damaged(read)?)
}

fn parse(bytes: &[u8]) -> Option<HashSet<u64>> {
    let mut ids = HashSet::new();
    for line in str::from_utf8(bytes)
        .ok()?
        .lines()
        .filter(|it| !it.is_empty())
    {
        let id = u64::from_str_radix(line, 16)
            .ok()
            .filter(|_| line.len() <= ID_DIGITS)?;
        // A line that a crash tore is written again.
        ids.extend((line.len() == ID_DIGITS).then_some(id));
    }
    Some(ids)
}

pub fn list_segment(data: &Path, id: u64) -> Result<()> {
    let path = data.join(SEGMENT_LIST);
    match stored_segments(data)? {
        Some(listed) if listed.contains(&id) => {}
        Some(_) => {
            let mut file = File::options().append(true).open(path)?;
            file.write_all(format!("\n{id:016x}").as_bytes())?;
            file.sync_data()?;
        }
        // It might read again, and would then lack this one.
        None if path.try_exists()? => {
            tracing::warn!("{} is damaged, and is dropped", path.display());
            fs::remove_file(path)?;
            tally_files::sync_folder(data)?;
        }
        None => {}
    }
    Ok(())
}

impl Store {
    /// The segments that `listed` stands for. No checksum covers it, so an id that is not here
    /// also stands for each that is nearly the same.
    pub fn segments_meant_by(&self, mut listed: HashSet<u64>) -> io::Result<HashSet<u64>> {
        let here = HashSet::from_iter(self.segments()?);
        let (absent, unlisted) = (&listed - &here, &here - &listed);
        listed.extend(
            (unlisted.into_iter()).filter(|id| absent.iter().any(|it| are_alike(*id, *it))),
        );
        Ok(listed)
    }
}

fn are_alike(one: u64, other: u64) -> bool {
    let differs = |digit: &usize| (one ^ other) >> (4 * digit) & 0xf != 0;
    (0..ID_DIGITS).filter(differs).count() <= WRONG_DIGITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_hides_a_segment() {
        let ids = [
            0x6b40_0001_9e37_79b9,
            0x6b40_0001_7f4a_7c15,
            0x6b40_0002_0000_00ff,
        ];
        let whole = ids
            .map(|id: u64| format!("\n{id:016x}"))
            .concat()
            .into_bytes();
        assert_eq!(parse(&whole), Some(ids.into()));
        assert_eq!(parse(&whole[..whole.len() - 3]).unwrap().len(), 2);
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let shows_all =
                |read: HashSet<_>| (ids.iter()).all(|id| read.iter().any(|it| are_alike(*id, *it)));
            assert!(parse(&bytes).is_none_or(shows_all), "{bit}");
        }
    }
}
