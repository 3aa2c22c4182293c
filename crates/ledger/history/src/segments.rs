//! Segments in the store: copying one, and comparing the copy.
//!
//! A full piece is named by its number, and a shorter one by its number and length. So a copy of a
//! segment that was still growing can never replace a longer one. The longest is the one that counts.

use std::{collections::HashMap, io, ops::Range};

use anyhow::{Context, Result};
use bytes::Bytes;
use tally_files::{Bodies, Segment};

use crate::{
    Store,
    store::{PIECE_BYTES, pieces, read_piece},
};

const SEGMENTS: &str = "segments";

/// The size and name of every object of one segment, by piece.
pub struct Stored(HashMap<u64, Vec<(u64, String)>>);

impl Stored {
    pub fn longest(&self, piece: u64) -> Option<&(u64, String)> {
        self.0.get(&piece)?.iter().max()
    }

    fn holds(&self, piece: u64, bytes: u64) -> bool {
        self.longest(piece).is_some_and(|(size, _)| *size >= bytes)
    }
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
        let ids = self.folders(SEGMENTS)?.into_iter();
        Ok(ids.flat_map(|id| u64::from_str_radix(&id, 16)).collect())
    }

    pub(crate) fn stored(&self, segment: u64) -> io::Result<Stored> {
        let (folder, mut pieces) = (format!("{SEGMENTS}/{segment:016x}"), HashMap::new());
        for (name, size) in self.list(&folder)? {
            if let Some(Ok(piece)) = name.split('-').next().map(str::parse) {
                let objects: &mut Vec<_> = pieces.entry(piece).or_default();
                objects.push((size, format!("{folder}/{name}")));
            }
        }
        Ok(Stored(pieces))
    }

    /// Writes the pieces that the store lacks. Returns how much of the segment's start it held.
    pub(crate) fn copy_segment(&self, segment: &Segment) -> Result<u64> {
        // What is not synced could still change.
        std::fs::File::open(&segment.path)?.sync_data()?;
        let (stored, mut held) = (self.stored(segment.id)?, segment.bytes);
        for (piece, range) in pieces(segment.bytes) {
            if !stored.holds(piece, range.end - range.start) {
                held = held.min(range.start + stored.longest(piece).map_or(0, |it| it.0));
                let bytes = read_piece(&segment.path, range)?;
                self.put_piece(segment.id, piece, bytes, &stored)?;
            }
        }
        Ok(held)
    }

    /// Takes what it lacks of another store's segment, and returns how many bytes that was.
    pub fn copy_segment_from(&self, other: &Self, segment: u64) -> Result<u64> {
        let (theirs, own, mut copied) = (other.stored(segment)?, self.stored(segment)?, 0);
        for &piece in theirs.0.keys() {
            if let Some((size, name)) = theirs.longest(piece).filter(|it| !own.holds(piece, it.0)) {
                let bytes = other
                    .get(name)?
                    .with_context(|| format!("{name} is gone"))?;
                self.put_piece(segment, piece, bytes, &own)?;
                copied += size;
            }
        }
        Ok(copied)
    }

    /// Reads these pieces of the copy back, and mends them where this disk's pass their checksums.
    /// Returns whether the store now holds every byte of them.
    pub(crate) fn confirm_pieces(
        &self,
        bodies: &Bodies,
        segment: &Segment,
        pieces: impl Iterator<Item = (u64, Range<u64>)>,
    ) -> Result<bool> {
        let stored = self.stored(segment.id)?;
        for (piece, range) in pieces {
            let (Range { start, end }, own) = (range.clone(), read_piece(&segment.path, range)?);
            let name = stored.longest(piece).map(|(_, name)| name);
            let copy = name.map(|name| self.get(name)).transpose()?.flatten();
            if copy.as_ref().is_some_and(|it| it.starts_with(&own)) {
                continue;
            }
            let (path, sound) = (segment.path.display(), bodies.sound_bytes(segment));
            let what = format!("its copy of piece {piece} of {path}");
            if let Some(copy) = copy.filter(|it| it.len() > own.len() || sound < end) {
                let alike = copy.iter().zip(&own).take_while(|(a, b)| a == b).count();
                match sound > start + alike as u64 {
                    true => self.report_damage(format!("{what} differs, so both are kept")),
                    false => self.keep_alarm(format!(
                        "this replica's file {path} fails its checksum at offset {sound}, and \
                         differs from the copy that was made of it, so both are kept: check its disk"
                    )),
                }
                return Ok(false);
            }
            self.check_mark()?;
            self.report_damage(format!("{what} was wrong or missing, and is written again"));
            self.put_piece(segment.id, piece, own, &stored)?;
        }
        Ok(true)
    }

    fn put_piece(&self, segment: u64, piece: u64, bytes: Bytes, stored: &Stored) -> Result<()> {
        let length = bytes.len() as u64;
        let name = name_of(segment, piece, length);
        self.put(&name, bytes)?;
        let objects = stored.0.get(&piece).into_iter().flatten();
        let mut replaced = objects.filter(|(size, other)| *size <= length && *other != name);
        Ok(replaced.try_for_each(|(_, other)| self.delete(other))?)
    }
}
