//! The notes of some consecutive blocks, sorted by tag and then by position.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Either;
use tally_protocol::{Header, Tag};

use super::run_file::RunFile;

/// A tag above a position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row(u128);

impl Row {
    pub fn new(tag: Tag, position: u64) -> Self {
        Self(u128::from(u64::from_be_bytes(tag.0)) << 64 | u128::from(position))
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
}

impl Extent {
    pub fn of(header: &Header) -> Self {
        Self {
            heights: header.height..header.height + 1,
            positions: header.first_position..header.next_position(),
        }
    }

    pub fn through(&self, last: &Self) -> Self {
        Self {
            heights: self.heights.start..last.heights.end,
            positions: self.positions.start..last.positions.end,
        }
    }

    pub fn blocks(&self) -> u64 {
        self.heights.end - self.heights.start
    }

    pub fn rows(&self) -> u64 {
        self.positions.end - self.positions.start
    }
}

pub struct Run {
    pub extent: Extent,
    pub rows: Rows,
}

pub enum Rows {
    Memory(Vec<Row>),
    Disk(RunFile),
}

impl Run {
    /// `tags` are those of the block's notes, in order.
    pub fn of_block(header: &Header, tags: impl Iterator<Item = Tag>) -> Self {
        let mut rows = Vec::with_capacity(header.note_count as usize);
        let positions = header.first_position..;
        rows.extend(tags.zip(positions).map(|(tag, at)| Row::new(tag, at)));
        rows.sort_unstable();
        Self {
            extent: Extent::of(header),
            rows: Rows::Memory(rows),
        }
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self.rows, Rows::Disk(_))
    }

    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.extent.heights.end == next.extent.heights.start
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
