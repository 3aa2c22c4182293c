//! Reads a little of the store again before each backup, so that what it has lost is put back
//! while the replicas still have it. In time it reads everything.

use anyhow::Result;
use tally_archive::{Archive, ReadError};
use tally_files::{Segment, with_remote_reads};

use crate::{Manifest, Store, pieces::pieces};

/// A backup comes about once a minute, and a replica keeps up to 800 segments.
const LISTED_SEGMENTS: usize = 64;
/// Of the segments, and again of the last backup's files.
const COMPARED_PIECES: usize = 4;
const READ_BLOCKS: u64 = 32;
/// The search around a damaged block ends after this many sound ones in a row. Empty blocks lie
/// between the blocks of one segment.
const SOUND_BLOCKS: u32 = 4096;
/// The most new blocks that are read for one backup: those of several checkpoints.
const NEW_BLOCKS: u64 = 4096;
/// Steps of 2^64 divided by the golden ratio leave no large stretch unvisited.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Scrub {
    /// Starts anywhere, so that restarts do not keep it to one part.
    round: usize,
    place: u64,
    /// The first block that no backup since the start has read.
    unread: u64,
}

impl Scrub {
    /// `height` is the replica's at its start.
    pub fn new(height: u64) -> Self {
        Self {
            round: rand::random::<u16>().into(),
            place: rand::random(),
            unread: height + 1,
        }
    }

    /// `copied` are segments on this disk that the store held whole. Returns whether it still does.
    pub fn segments(&mut self, store: &Store, copied: &[Segment]) -> Result<bool> {
        self.round += 1;
        for segment in self.turn(copied.iter(), LISTED_SEGMENTS) {
            let again = store.pass_over(store.copy_segment(segment))?;
            if again.is_some_and(|it| it.written_bytes > 0) {
                let path = segment.path.display();
                store.report_damage(format!(
                    "it had lost part of {path}, which is written again"
                ));
                return Ok(false);
            }
        }
        let all = (copied.iter()).flat_map(|it| pieces(it.bytes).map(move |piece| (it, piece)));
        for (segment, piece) in self.turn(all, COMPARED_PIECES) {
            store.pass_over(store.confirm_pieces(segment, [piece], |_| {}))?;
        }
        Ok(true)
    }

    /// Doubts damaged pieces, which the next backup then writes again.
    pub fn files(&self, store: &Store, last: &Manifest) -> Result<()> {
        for hash in self.turn(last.pieces(), COMPARED_PIECES) {
            if last.piece(store, hash)?.is_none() {
                store.check_mark()?;
                let name = last.piece_name(hash);
                store.report_damage(format!("{name} was wrong or missing, and is written again"));
                store.doubt(&name);
            }
        }
        Ok(())
    }

    /// Reads the blocks below `end` that are new since the last backup. One that was damaged before
    /// it could be copied becomes a gap, so that no backup holds it.
    pub fn new_blocks(&mut self, archive: &Archive, end: u64) -> Result<()> {
        find_lost(
            archive,
            self.unread.max(end.saturating_sub(NEW_BLOCKS))..end,
        )?;
        self.unread = self.unread.max(end);
        Ok(())
    }

    /// Reads blocks below `end`, wherever they are. A damaged one becomes a gap, which a peer
    /// fills, and so does each damaged one near it.
    pub fn blocks(&mut self, store: &Store, archive: &Archive, end: u64) -> Result<()> {
        store.cached.clear();
        let is_lost = |height| find_lost(archive, [height]);
        let spread = |heights: &mut dyn Iterator<Item = u64>| {
            let mut sound = 0;
            while let Some(height) = heights.next().filter(|_| sound < SOUND_BLOCKS) {
                sound = if is_lost(height)? { 0 } else { sound + 1 };
            }
            Ok::<_, ReadError>(())
        };
        let anywhere = (0..READ_BLOCKS).map(|_| {
            self.place = self.place.wrapping_add(GOLDEN_STEP);
            ((u128::from(self.place) * u128::from(end)) >> 64) as u64
        });
        // The replica answers for block 0 from memory, so no client would come upon its loss.
        for height in anywhere.chain([0]) {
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

/// Reads these blocks' stored copies, and makes gaps of the damaged. Returns whether any is awaited.
pub fn find_lost(
    archive: &Archive,
    heights: impl IntoIterator<Item = u64>,
) -> Result<bool, ReadError> {
    let mut is_any_lost = false;
    for height in heights {
        match with_remote_reads(|| archive.verify(height)) {
            Err(ReadError::NotHereYet { .. }) => {
                is_any_lost |= archive.given_up_until(height).is_none()
            }
            read => read?,
        }
    }
    Ok(is_any_lost)
}
