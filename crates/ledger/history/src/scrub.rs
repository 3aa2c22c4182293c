//! Reads a little of the store again before each backup, so that what it has lost is put back
//! while the replicas still have it. In time it reads everything.

use anyhow::Result;
use tally_archive::{Archive, ReadError, StoredBlock};
use tally_files::with_remote_reads;

use crate::{Manifest, Store, backups::digest, keeper::Found, store::pieces};

/// A backup comes about once a minute, and a replica keeps up to 800 segments.
const LISTED_SEGMENTS: usize = 64;
/// Of the segments, and again of the last backup's files.
const COMPARED_PIECES: usize = 4;
const READ_BLOCKS: u64 = 32;
/// The search around a damaged block ends after this many sound ones in a row. Empty blocks lie
/// between the blocks of one segment.
const SOUND_BLOCKS: u32 = 4096;
/// Steps of 2^64 divided by the golden ratio leave no large stretch unvisited.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Scrub {
    /// Starts anywhere, so that restarts do not keep it to one part.
    round: usize,
    place: u64,
}

impl Scrub {
    pub fn new() -> Self {
        Self {
            round: rand::random::<u16>().into(),
            place: rand::random(),
        }
    }

    /// `copied` are segments on this disk that the store held whole. Returns whether it still does.
    pub fn segments(&mut self, store: &Store, copied: &[Found]) -> Result<bool> {
        self.round += 1;
        for Found { segment, .. } in self.turn(copied.iter(), LISTED_SEGMENTS) {
            if store.copy_segment(segment)? < segment.bytes {
                let path = segment.path.display();
                store.report_damage(format!(
                    "it had lost part of {path}, which is written again"
                ));
                return Ok(false);
            }
        }
        let all = (copied.iter()).flat_map(|it| pieces(it.segment.bytes).map(move |p| (it, p)));
        for (found, piece) in self.turn(all, COMPARED_PIECES) {
            store.confirm_pieces(&found.bodies, &found.segment, [piece].into_iter())?;
        }
        Ok(true)
    }

    /// Deletes damaged pieces, which the next backup then writes again.
    pub fn files(&self, store: &Store, last: &Manifest) -> Result<()> {
        for hash in self.turn(last.pieces(), COMPARED_PIECES) {
            let name = last.piece_name(hash);
            if store.get(&name)?.is_none_or(|it| digest(&it) != *hash) {
                store.report_damage(format!("{name} was wrong or missing, and is written again"));
                store.delete(&name)?;
            }
        }
        Ok(())
    }

    /// Reads blocks below `end`, wherever they are. A damaged one becomes a gap, which a peer
    /// fills, and so does each damaged one near it.
    pub fn blocks(&mut self, store: &Store, archive: &Archive, end: u64) -> Result<()> {
        store.cached.clear();
        let is_lost = |height| match with_remote_reads(|| archive.read(height, StoredBlock::verify))
        {
            Ok(()) => Ok(false),
            Err(ReadError::NotHereYet { .. }) => Ok(true),
            Err(error) => Err(error),
        };
        let spread = |heights: &mut dyn Iterator<Item = u64>| {
            let mut sound = 0;
            while let Some(height) = heights.next().filter(|_| sound < SOUND_BLOCKS) {
                sound = if is_lost(height)? { 0 } else { sound + 1 };
            }
            Ok::<_, ReadError>(())
        };
        for _ in 0..READ_BLOCKS {
            self.place = self.place.wrapping_add(GOLDEN_STEP);
            let height = ((u128::from(self.place) * u128::from(end)) >> 64) as u64;
            if is_lost(height)? {
                spread(&mut (height + 1..end))?;
                return Ok(spread(&mut (0..height).rev())?);
            }
        }
        Ok(())
    }

    /// This round's `count` of them, going round.
    fn turn<T>(&self, all: impl Iterator<Item = T>, count: usize) -> Vec<T> {
        let mut all: Vec<_> = all.collect();
        let first = (self.round * count).checked_rem(all.len());
        all.rotate_left(first.unwrap_or(0));
        all.truncate(count);
        all
    }
}
