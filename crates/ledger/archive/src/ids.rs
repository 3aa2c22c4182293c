//! The index of ids: which block has a given hash, or holds a given transaction or note.
//!
//! No payment reads it. It serves people who ask where a payment is, so it is small rather than
//! exact, and the asker checks each block that it names.

#[cfg(test)]
mod timing;

use std::{io, ops::Range};

use tally_protocol::Hash;

use crate::{
    ReadError, StoredBlock,
    runs::{self, Run, Runs},
};

pub type Ids = Runs<Row>;
/// The part of an id that is indexed. Among 50 billion ids, one search in 20 names a wrong block.
pub type IdStart = [u8; 5];

const HEIGHT_BITS: u32 = 24;
const HEIGHT_MASK: u64 = (1 << HEIGHT_BITS) - 1;

/// The start of an id above the low bits of its block's height.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row(u64);

impl Row {
    fn new([a, b, c, d, e]: IdStart, height: u64) -> Self {
        Self(u64::from_be_bytes([a, b, c, d, e, 0, 0, 0]) | height & HEIGHT_MASK)
    }

    /// More than one only in a run of over 24 days.
    fn heights_among(self, heights: &Range<u64>) -> impl Iterator<Item = u64> {
        let first = heights.start + (self.0.wrapping_sub(heights.start) & HEIGHT_MASK);
        (first..heights.end).step_by(1 << HEIGHT_BITS)
    }
}

impl runs::Row for Row {
    const FOLDER: &str = "ids";
    const BYTES: usize = 8;
    const MOST_SIEVED: u64 = 0;

    fn key(self) -> u64 {
        self.0 >> HEIGHT_BITS
    }

    fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend(self.0.to_be_bytes());
    }

    fn read_all(bytes: &[u8]) -> Vec<Self> {
        let rows = bytes.as_chunks().0.iter();
        rows.map(|it| Self(u64::from_be_bytes(*it))).collect()
    }
}

/// It hashes no transaction again while the block is in memory.
pub fn read_run(block: &StoredBlock) -> io::Result<Run<Row>> {
    let header = block.header();
    let ids = [
        block.transaction_ids()?,
        block.note_commitments()?,
        vec![header.hash()],
    ];
    let row = |id: &Hash| Row::new(id.0.as_chunks().0[0], header.height);
    Ok(Run::of_block(
        header,
        ids.iter().flatten().map(row).collect(),
    ))
}

#[derive(Debug, PartialEq, Eq)]
pub struct Candidates {
    /// The blocks that may hold the id, newest first.
    pub heights: Vec<u64>,
    /// The stretches of heights that the index covers, oldest first.
    pub searched: Vec<Range<u64>>,
}

impl Ids {
    pub fn candidates(&self, id: IdStart) -> Result<Candidates, ReadError> {
        let (mut heights, mut searched) = (Vec::new(), rangemap::RangeSet::new());
        let [from, to] = [0, HEIGHT_MASK].map(|height| Row::new(id, height));
        for run in self.runs().iter() {
            let is_sought = |row: &io::Result<Row>| !row.as_ref().is_ok_and(|row| *row > to);
            let rows = (run.rows_from(from))
                .and_then(|rows| rows.take_while(is_sought).collect::<io::Result<Vec<_>>>());
            match rows.map_err(|error| self.judge(run, error)) {
                Ok(rows) => {
                    let covered = &run.extent.heights;
                    heights.extend(rows.iter().flat_map(|row| row.heights_among(covered)));
                    searched.insert(covered.clone());
                }
                Err(ReadError::NotHereYet { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        heights.sort_unstable_by(|a, b| b.cmp(a));
        heights.dedup();
        let searched = searched.into_iter().collect();
        Ok(Candidates { heights, searched })
    }
}

#[test]
fn a_row_names_its_height_in_a_run_of_any_length() {
    let height = (3 << HEIGHT_BITS) + 5;
    let named = |run| Vec::from_iter(Row::new([255; 5], height).heights_among(&run));
    assert_eq!(named(height - 9..height + 1), [height]);
    let earlier = height - (1 << HEIGHT_BITS);
    assert_eq!(named(earlier..height + 1), [earlier, height]);
}
