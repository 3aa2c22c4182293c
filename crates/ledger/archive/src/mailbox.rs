//! The mailbox index: which positions hold notes with a given tag, and which block holds each
//! landmark of an account.

use std::{io, ops::Range, sync::Arc};

use rangemap::RangeSet;
use tally_protocol::{AccountId, FIRST_VERSION, Header, Tag};

use crate::{
    ReadError, StoredBlock,
    runs::{self, Run, Runs},
};

pub type Mailbox = Runs<Row>;

/// A transaction of a version 2 block is a landmark if its nonce is a multiple of this.
pub const LANDMARK_NONCES: u64 = 32;
/// No position has this bit.
const LANDMARK: u64 = 1 << 63;
const NOTES_READ_AT_ONCE: usize = 4096;

/// A tag above a position. Or a landmark: an account and a nonce in the tag's place, above the
/// height of their block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row(u128);

impl Row {
    fn new(tag: Tag, position: u64) -> Self {
        Self(u128::from(u64::from_be_bytes(tag.0)) << 64 | u128::from(position))
    }

    fn landmark(account: &AccountId, nonce: u64, height: u64) -> Self {
        let start = u64::from_be_bytes(account.0.as_chunks().0[0]);
        Self::new(Tag((start ^ nonce).to_be_bytes()), LANDMARK | height)
    }

    fn landmark_height(self) -> u64 {
        self.position() & !LANDMARK
    }

    /// Whether it comes from that block or an earlier one.
    pub fn is_up_to(self, last: &Header) -> bool {
        match self.position() & LANDMARK {
            0 => self.position() < last.next_position(),
            _ => self.landmark_height() <= last.height,
        }
    }

    fn position(self) -> u64 {
        self.0 as u64
    }
}

impl runs::Row for Row {
    const FOLDER: &str = "mailbox";
    const BYTES: usize = 16;
    // A longer run holds most tags that are in use.
    const MOST_SIEVED: u64 = 1 << 22;

    fn key(self) -> u64 {
        (self.0 >> 64) as u64
    }

    fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend(self.0.to_be_bytes());
    }

    fn read_all(bytes: &[u8]) -> Vec<Self> {
        let rows = bytes.as_chunks().0.iter();
        rows.map(|it| Self(u128::from_be_bytes(*it))).collect()
    }
}

/// `tags` are those of the block's notes, in order, and `nonces` those of its transactions.
pub fn run_of(
    header: &Header,
    tags: impl Iterator<Item = Tag>,
    nonces: impl Iterator<Item = (AccountId, u64)>,
) -> Run<Row> {
    let mut rows = Vec::with_capacity(header.note_count as usize);
    let positions = header.first_position..;
    rows.extend(tags.zip(positions).map(|(tag, at)| Row::new(tag, at)));
    if header.version != FIRST_VERSION {
        let landmarks = nonces.filter(|(_, nonce)| nonce.is_multiple_of(LANDMARK_NONCES));
        rows.extend(landmarks.map(|(id, nonce)| Row::landmark(&id, nonce, header.height)));
    }
    Run::of_block(header, rows)
}

pub fn read_run(block: &StoredBlock) -> io::Result<Run<Row>> {
    let count = block.header().note_count as usize;
    let mut tags = Vec::with_capacity(count);
    for first in (0..count).step_by(NOTES_READ_AT_ONCE) {
        let notes = block.notes(first..count.min(first + NOTES_READ_AT_ONCE))?;
        tags.extend(notes.iter().map(|note| note.tag));
    }
    let (count, mut nonces) = (block.header().transaction_count as usize, Vec::new());
    for first in (0..count).step_by(NOTES_READ_AT_ONCE) {
        nonces.extend(block.peek(first..count.min(first + NOTES_READ_AT_ONCE))?);
    }
    Ok(run_of(block.header(), tags.into_iter(), nonces.into_iter()))
}

impl Mailbox {
    /// The first `limit` of these positions that hold a note with the tag. It passes only the gaps
    /// that are `given_up`.
    pub fn find(
        &self,
        tag: Tag,
        positions: Range<u64>,
        limit: usize,
        given_up: &RangeSet<u64>,
    ) -> Result<Vec<u64>, ReadError> {
        let runs = self.runs();
        let skipped = runs.partition_point(|run| run.extent.positions.end <= positions.start);
        let mut next_height = runs[..skipped]
            .last()
            .map_or(0, |run| run.extent.heights.end);
        let (mut found, mut next) = (Vec::new(), positions.start);
        let end = Row::new(tag, positions.end);
        for run in &runs[skipped..] {
            let start = run.extent.positions.start;
            if start > next
                && (given_up
                    .gaps(&(next_height..run.extent.heights.start))
                    .next())
                .is_none()
            {
                next = start;
            }
            if next >= positions.end || found.len() >= limit || start > next {
                break;
            }
            let mut search = || {
                let rows = run.rows_from(Row::new(tag, next))?;
                for row in rows.take(limit - found.len()) {
                    match row? {
                        row if row < end => found.push(row.position()),
                        _ => break,
                    }
                }
                Ok(())
            };
            if run.sieve.passes(end) {
                search().map_err(|error| self.judge(run, error))?;
            }
            (next, next_height) = (run.extent.positions.end, run.extent.heights.end);
        }
        if next < positions.end && found.len() < limit {
            return Err(ReadError::NotHereYet {
                height: next_height,
            });
        }
        Ok(found)
    }

    /// The newest block up to `last` that is listed for this landmark and that `holds` it.
    pub fn find_landmark(
        &self,
        account: &AccountId,
        nonce: u64,
        last: u64,
        holds: impl Fn(u64) -> Result<bool, ReadError>,
    ) -> Result<Option<u64>, ReadError> {
        let runs = self.runs();
        let [from, to] = [0, last].map(|height| Row::landmark(account, nonce, height));
        let may_list = |run: &&Arc<Run<Row>>| {
            run.extent.other_rows > 0 && run.sieve.passes(from) && run.extent.heights.start <= last
        };
        for run in runs.iter().rev().filter(may_list) {
            let judge = |error| self.judge(run, error);
            for row in run.rows_from(from).map_err(judge)? {
                match row.map_err(judge)? {
                    row if row > to => break,
                    row if holds(row.landmark_height())? => return Ok(Some(row.landmark_height())),
                    _ => {}
                }
            }
        }
        let covered: RangeSet<_> = runs.iter().map(|run| run.extent.heights.clone()).collect();
        let gap = covered.gaps(&(0..last + 1)).next();
        gap.map_or(Ok(None), |gap| {
            Err(ReadError::NotHereYet { height: gap.start })
        })
    }
}
