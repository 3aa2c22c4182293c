//! The sorted rows of some consecutive blocks.

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Either;
use tally_protocol::Header;

use super::{Sieve, run_file::RunFile};

/// The default is the least.
pub trait Row: Copy + Ord + Default + 'static {
    /// Where in the archive its index is.
    const FOLDER: &str;
    const BYTES: usize;
    /// A run of more rows gets no sieve.
    const MOST_SIEVED: u64;

    /// What a reader seeks rows by.
    fn key(self) -> u64;
    fn write(self, bytes: &mut Vec<u8>);
    fn read_all(bytes: &[u8]) -> Vec<Self>;
}

/// The blocks that a run covers, and the positions of their notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub heights: Range<u64>,
    pub positions: Range<u64>,
    /// Beside one for each note.
    pub other_rows: u64,
}

impl Extent {
    /// Of consecutive runs, at least one.
    pub fn of<R>(runs: &[Arc<Run<R>>]) -> Self {
        let (first, last) = (&runs[0].extent, &runs[runs.len() - 1].extent);
        Self {
            heights: first.heights.start..last.heights.end,
            positions: first.positions.start..last.positions.end,
            other_rows: runs.iter().map(|run| run.extent.other_rows).sum(),
        }
    }

    pub fn blocks(&self) -> u64 {
        self.heights.end - self.heights.start
    }

    pub fn rows(&self) -> u64 {
        self.positions.end - self.positions.start + self.other_rows
    }
}

pub struct Run<R> {
    pub extent: Extent,
    pub rows: Rows<R>,
    pub sieve: Sieve,
}

pub enum Rows<R> {
    Memory(Vec<R>),
    Disk(RunFile<R>),
}

impl<R: Row> Run<R> {
    pub fn of_block(header: &Header, mut rows: Vec<R>) -> Self {
        rows.sort_unstable();
        let mut sieve = Sieve::for_rows::<R>(rows.len() as u64);
        rows.iter().for_each(|row| sieve.insert(*row));
        Self {
            extent: Extent {
                heights: header.height..header.height + 1,
                positions: header.first_position..header.next_position(),
                other_rows: rows.len() as u64 - u64::from(header.note_count),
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

    pub fn rows_from(&self, first: R) -> io::Result<impl Iterator<Item = io::Result<R>>> {
        Ok(match &self.rows {
            Rows::Memory(rows) => {
                let rest = &rows[rows.partition_point(|row| *row < first)..];
                Either::Left(rest.iter().copied().map(Ok))
            }
            Rows::Disk(file) => Either::Right(file.rows_from(first)?),
        })
    }
}
