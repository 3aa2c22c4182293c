//! Segments in the store: copying one, and comparing the copy.
//!
//! A full piece is named by its number, and a shorter one by its number and length. So a copy of a
//! segment that was still growing can never replace a longer one. The longest is the one that counts.
//!
//! A byte that a store holds is replaced only by one that passes its checksum.

use std::{collections::BTreeMap, io, ops::Range};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tally_files::{SEGMENT_BYTES, Segment};

use crate::{PIECE_BYTES, Store, original::Original, pieces::pieces};

const SEGMENTS: &str = "segments";
/// A segment's last record begins within its limit. An object with a higher number is a stray.
const MAX_PIECES: u64 = 2 * SEGMENT_BYTES as u64 / PIECE_BYTES;

/// The size and name of every object of one segment, by piece.
pub struct Stored(BTreeMap<u64, Vec<(u64, String)>>);

impl Stored {
    pub fn longest(&self, piece: u64) -> Option<&(u64, String)> {
        self.0.get(&piece)?.iter().max()
    }

    /// The number of each piece that is there, and the part of the segment that it holds.
    pub fn pieces(&self) -> Vec<(u64, Range<u64>)> {
        let range = |piece: u64| {
            let (start, size) = (piece * PIECE_BYTES, self.longest(piece)?.0);
            Some((piece, start..start + size.min(PIECE_BYTES)))
        };
        self.0.keys().copied().filter_map(range).collect()
    }
}

/// What to make of a piece that is listed with its full size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listed {
    Trust,
    Compare,
}

#[derive(Default)]
pub struct Copied {
    pub written_bytes: u64,
    /// The original is unreadable or damaged in part, and may differ from the copy.
    pub is_disputed: bool,
}

pub fn name_of(segment: u64, piece: u64, bytes: u64) -> String {
    match bytes {
        PIECE_BYTES => format!("{SEGMENTS}/{segment:016x}/{piece}"),
        _ => format!("{SEGMENTS}/{segment:016x}/{piece}-{bytes}"),
    }
}

impl Store {
    /// Of every replica that uses the store.
    pub fn segments(&self) -> io::Result<Vec<u64>> {
        let ids = self.list(SEGMENTS)?.folders.into_iter();
        Ok(ids.flat_map(|id| u64::from_str_radix(&id, 16)).collect())
    }

    pub(crate) fn stored(&self, segment: u64) -> io::Result<Stored> {
        let (folder, mut pieces) = (format!("{SEGMENTS}/{segment:016x}"), BTreeMap::new());
        for (name, size) in self.list(&folder)?.objects {
            if let Some(Ok(piece @ ..MAX_PIECES)) = name.split('-').next().map(str::parse) {
                let objects: &mut Vec<_> = pieces.entry(piece).or_default();
                objects.push((size, format!("{folder}/{name}")));
            }
        }
        Ok(Stored(pieces))
    }

    /// A piece, if it is listed and reads. A growing one may be replaced while it is asked for.
    pub(crate) fn longest_copy(&self, segment: u64, piece: u64) -> io::Result<Option<Bytes>> {
        let mut tried = None;
        loop {
            let listed = self.stored(segment)?.longest(piece).cloned();
            let Some((size, name)) = listed.as_ref().filter(|_| listed != tried) else {
                return Ok(None);
            };
            match self.get_sound(name, |it| (it.len() as u64 == *size).then_some(it))? {
                None => tried = listed,
                copy => return Ok(copy),
            }
        }
    }

    /// Writes the pieces that the store lacks.
    pub(crate) fn copy_segment(&self, segment: &Segment) -> Result<Copied> {
        // What is not synced could still change.
        std::fs::File::open(&segment.path)?.sync_data()?;
        let original = Original::on_disk(segment);
        self.copy_pieces(&original, pieces(segment.bytes), Listed::Trust, |_| {})
    }

    /// Takes what it lacks of another store's segment, and returns how many bytes that was.
    pub fn copy_segment_from(&self, other: &Self, segment: u64, listed: Listed) -> Result<u64> {
        let (original, pieces) = (
            Original::in_store(other, segment),
            other.stored(segment)?.pieces(),
        );
        Ok((self.copy_pieces(&original, pieces, listed, |_| {})?).written_bytes)
    }

    /// Reads these pieces of the copy back, and mends them. Returns whether the store now holds
    /// every byte of them. `inspect` is given each as the store holds it.
    pub(crate) fn confirm_pieces(
        &self,
        segment: &Segment,
        pieces: impl IntoIterator<Item = (u64, Range<u64>)>,
        inspect: impl FnMut(&[u8]),
    ) -> Result<bool> {
        let original = Original::on_disk(segment);
        let copied = self.copy_pieces(&original, pieces, Listed::Compare, inspect)?;
        if copied.written_bytes > 0 {
            let path = segment.path.display();
            self.report_damage(format!(
                "its copy of {path} was wrong or missing, and is written again"
            ));
        }
        Ok(!copied.is_disputed)
    }

    fn copy_pieces(
        &self,
        original: &Original,
        pieces: impl IntoIterator<Item = (u64, Range<u64>)>,
        listed: Listed,
        mut inspect: impl FnMut(&[u8]),
    ) -> Result<Copied> {
        let (stored, mut copied) = (self.stored(original.id)?, Copied::default());
        for (piece, range) in pieces {
            let (longest, length) = (stored.longest(piece), range.end - range.start);
            let is_held = longest.is_some_and(|(size, name)| *size >= length && !self.doubts(name));
            if is_held && listed == Listed::Trust {
                continue;
            }
            let Some(own) = original.read(range.clone())? else {
                continue;
            };
            // Asked for even if it is not listed, since it is about to be written over.
            let mut name =
                longest.map_or_else(|| name_of(original.id, piece, length), |it| it.1.clone());
            let agrees = |copy: &Bytes| copy.starts_with(&own.bytes) || own.bytes.starts_with(copy);
            let is_as_listed = |copy: &Bytes| longest.is_none_or(|it| it.0 == copy.len() as u64);
            let (copy, wanted) =
                match self.get_sound(&name, |it| is_as_listed(&it).then_some(it))? {
                    Some(copy) if agrees(&copy) && copy.len() >= own.bytes.len() => {
                        (Some(copy.clone()), copy)
                    }
                    Some(copy) if agrees(&copy) => (Some(copy), own.bytes.clone()),
                    None if longest.is_none() => (None, own.bytes.clone()),
                    first_read => self.reconcile(original, piece, &own.bytes, first_read)?,
                };
            let (is_new, differs) = (
                copy.as_ref() != Some(&wanted),
                !wanted.starts_with(&own.bytes),
            );
            // One false read is neither stored nor held against the disk.
            ensure!(
                !is_new && !differs
                    || original
                        .read(range)?
                        .is_some_and(|it| it.bytes == own.bytes),
                "piece {piece} of {} reads differently each time",
                original.name()
            );
            if is_new {
                copied.written_bytes += wanted.len() as u64;
                name = self.put_piece(original.id, piece, wanted.clone(), &stored)?;
            }
            inspect(&wanted[..own.bytes.len()]);
            match own.holes.is_empty() {
                true => self.trust(&name),
                // The sectors may read again.
                false => self.doubt(&name),
            }
            if !own.holes.is_empty() || differs {
                copied.is_disputed = true;
                self.keep_alarm(format!(
                    "this replica's file {} is unreadable or fails its checksum in piece {piece}, so \
                     both it and the copy that was made of it are kept: check its disk",
                    original.name()
                ));
            }
        }
        Ok(copied)
    }

    /// For a piece whose copy differed from `own` at the `first_read`, or could not be read. Returns
    /// the copy, and what it should be.
    fn reconcile(
        &self,
        original: &Original,
        piece: u64,
        own: &Bytes,
        first_read: Option<Bytes>,
    ) -> Result<(Option<Bytes>, Bytes)> {
        self.check_mark()?;
        let (start, examined) = ((piece * PIECE_BYTES) as usize, original.examine()?);
        let what = format!("its copy of piece {piece} of {}", original.name());
        let Some(copy) = self.longest_copy(original.id, piece)? else {
            let listed = self
                .stored(original.id)?
                .longest(piece)
                .map_or(0, |it| it.0);
            let sound = examined.sound(start..start + own.len().max(listed as usize));
            let sound = sound
                .with_context(|| format!("{what} cannot be read, and the original is not whole"))?;
            return Ok((None, sound));
        };
        let mut wanted = [&copy, own.get(copy.len()..).unwrap_or_default()].concat();
        examined.mend(&mut wanted, start);
        // What no checksum vouches for is written back only if it has been read alike twice.
        ensure!(
            wanted == copy
                || first_read.as_ref() == Some(&copy)
                || examined.sound(start..start + copy.len()).is_some(),
            "{what} reads differently each time"
        );
        Ok((Some(copy), wanted.into()))
    }

    /// Returns the object's name.
    fn put_piece(&self, segment: u64, piece: u64, bytes: Bytes, stored: &Stored) -> Result<String> {
        // Nothing is written to an empty mount point.
        self.check_mark()?;
        let length = bytes.len() as u64;
        let name = name_of(segment, piece, length);
        self.put(&name, bytes)?;
        let objects = stored.0.get(&piece).into_iter().flatten();
        let mut replaced = objects.filter(|(size, other)| *size <= length && *other != name);
        replaced.try_for_each(|(_, other)| self.delete(other))?;
        Ok(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stray_objects_name_sizes_no_buffer() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::in_folder(dir.path()).unwrap();
        for piece in [0, 1 << 40] {
            store.put(&name_of(1, piece, 3), "abc".into()).unwrap();
        }
        assert!(Original::in_store(&store, 1).examine().is_ok());
        assert_eq!(store.stored(1).unwrap().pieces(), [(0, 0..3)]);
    }
}
