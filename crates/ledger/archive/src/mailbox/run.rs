//! The notes of some consecutive blocks, sorted by tag and then by position.

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Either;
use tally_protocol::{AccountId, FIRST_VERSION, Header, Tag};

use super::{Sieve, run_file::RunFile};

/// A transaction of a version 2 block is a landmark if its nonce is a multiple of this.
pub const LANDMARK_NONCES: u64 = 32;
/// No position has this bit.
const LANDMARK: u64 = 1 << 63;

/// A tag above a position. Or a landmark: an account and a nonce in the tag's place, above the
/// height of their block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row(u128);

impl Row {
    pub fn new(tag: Tag, position: u64) -> Self {
        Self(u128::from(u64::from_be_bytes(tag.0)) << 64 | u128::from(position))
    }

    pub fn landmark(account: &AccountId, nonce: u64, height: u64) -> Self {
        let start = u64::from_be_bytes(account.0.as_chunks().0[0]);
        Self::new(Tag((start ^ nonce).to_be_bytes()), LANDMARK | height)
    }

    pub fn tag_bits(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn landmark_height(self) -> u64 {
        self.position() & !LANDMARK
    }

    pub fn position(self) -> u64 {
        self.0 as u64
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    pub fn from_bytes(bytes: &[u8; 16]) -> Self {
        Self(u128::from_be_bytes(*bytes))
    }
}

/// The blocks that a run covers, and the positions of their notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub heights: Range<u64>,
    pub positions: Range<u64>,
    pub landmarks: u64,
}

impl Extent {
    /// Of consecutive runs, at least one.
    pub fn of(runs: &[Arc<Run>]) -> Self {
        let (first, last) = (&runs[0].extent, &runs[runs.len() - 1].extent);
        Self {
            heights: first.heights.start..last.heights.end,
            positions: first.positions.start..last.positions.end,
            landmarks: runs.iter().map(|run| run.extent.landmarks).sum(),
        }
    }

    pub fn blocks(&self) -> u64 {
        self.heights.end - self.heights.start
    }

    pub fn rows(&self) -> u64 {
        self.positions.end - self.positions.start + self.landmarks
    }
}

pub struct Run {
    pub extent: Extent,
    pub rows: Rows,
    pub sieve: Sieve,
}

pub enum Rows {
    Memory(Vec<Row>),
    Disk(RunFile),
}

impl Run {
    /// `tags` are those of the block's notes, in order, and `nonces` those of its transactions.
    pub fn of_block(
        header: &Header,
        tags: impl Iterator<Item = Tag>,
        nonces: impl Iterator<Item = (AccountId, u64)>,
    ) -> Self {
        let mut rows = Vec::with_capacity(header.note_count as usize);
        let positions = header.first_position..;
        rows.extend(tags.zip(positions).map(|(tag, at)| Row::new(tag, at)));
        let notes = rows.len();
        if header.version != FIRST_VERSION {
            let landmarks = nonces.filter(|(_, nonce)| nonce.is_multiple_of(LANDMARK_NONCES));
            rows.extend(landmarks.map(|(id, nonce)| Row::landmark(&id, nonce, header.height)));
        }
        rows.sort_unstable();
        let mut sieve = Sieve::for_rows(rows.len() as u64);
        rows.iter().for_each(|row| sieve.insert(*row));
        Self {
            extent: Extent {
                heights: header.height..header.height + 1,
                positions: header.first_position..header.next_position(),
                landmarks: (rows.len() - notes) as u64,
            },
            rows: Rows::Memory(rows),
            sieve,
        }
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self.rows, Rows::Disk(_))
    }

    /// The positions of a lost chain's run may overlap those of the next.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.extent.heights.end == next.extent.heights.start
            && self.extent.positions.end == next.extent.positions.start
    }

    pub fn rows_from(&self, first: Row) -> io::Result<impl Iterator<Item = io::Result<Row>>> {
        Ok(match &self.rows {
            Rows::Memory(rows) => {
                let rest = &rows[rows.partition_point(|row| *row < first)..];
                Either::Left(rest.iter().copied().map(Ok))
            }
            Rows::Disk(file) => Either::Right(file.rows_from(first)?),
        })
    }
}
