//! Finds a busy account's sales by their ids and their requests' ids.
//!
//! Ids are in no order, so in SQLite's indexes each sale of a large file rewrites two pages of its own.
//! Here a long write adds one row of hashes and positions to a pile. A pile that has grown is dealt out to
//! sixteen below it, by the next digit of each hash. So a sale is moved about four times, always among
//! hundreds, and a search reads one pile of each level.
//!
//! **An entry is only a hint**: whoever is given a position checks the note that stands there. So a note
//! can leave the file before its entries do. Every sale is here or in SQLite's indexes, and may be in both.
//!
//! A file has piles only once it is large, and then has a version that earlier releases refuse.
//! `journal/one-busy-account.md` has the measurements.

mod at_hand;

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

pub(super) use self::at_hand::AtHand;
use super::{
    Book, PILED_VERSION,
    rows::{column, pack},
    write::{put, run},
};
use crate::Error;

const SETTING: &str = "piles";
const DIGIT_BITS: u32 = 4;
/// A pile of this level is never dealt out. Only the payments of one request would get there.
const LAST_LEVEL: u32 = 7;
/// On average. Each of its sixteen parts then fills a page.
const FULL_PILE: u64 = if cfg!(test) { 8 } else { 4096 };

/// A hash, and the position of its note.
pub(super) type Entry = (u64, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum By {
    /// The first 16 bytes of a note's id.
    Note,
    Request,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Piles {
    /// Payers choose what is hashed, and must not choose its pile.
    salt: [u8; 16],
    /// Shows a page that the disk has lost.
    rows: u64,
    /// Shows whether what is [`AtHand`] is up to date.
    writes: u64,
    /// The entries by request.
    requests: u64,
}

/// The entries whose hashes begin with the same `level` digits.
#[derive(Clone, Copy)]
struct Pile {
    by: By,
    level: u32,
    digits: u64,
}

impl Pile {
    fn of(by: By, level: u32, hash: u64) -> Self {
        let digits = hash.unbounded_shr(u64::BITS - DIGIT_BITS * level);
        Self { by, level, digits }
    }

    fn number(self) -> u64 {
        (self.by as u64) << 30 | 1 << (DIGIT_BITS * self.level) | self.digits
    }

    /// A row's number ends in the size of the pile with that row.
    fn rows(self) -> RangeInclusive<u64> {
        self.number() << 32..=self.number() << 32 | u64::from(u32::MAX)
    }

    /// All piles of a level fill at one pace, and would otherwise be dealt out in the same write.
    fn room(self) -> u64 {
        FULL_PILE / 2 + (self.number().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % FULL_PILE
    }
}

impl Piles {
    pub fn hash(&self, id: &[u8]) -> u64 {
        let digest = Sha256::new_with_prefix(self.salt).chain_update(id);
        u64::from_le_bytes(*digest.finalize().first_chunk().expect("it is longer"))
    }

    fn put(&mut self, book: &Book, pile: Pile, mut entries: Vec<Entry>) -> Result<(), Error> {
        let (db, (first, last)) = (&book.connection, pile.rows().into_inner());
        let sql = "SELECT coalesce(max(id), ?1) - ?1 FROM piles WHERE id BETWEEN ?1 AND ?2";
        let mut size: u64 = book.value(sql, [first, last])?;
        if size + entries.len() as u64 > pile.room() && pile.level < LAST_LEVEL {
            book.read_entries(pile.rows(), |it| entries.push(it))?;
            run(
                db,
                "DELETE FROM piles WHERE id BETWEEN ? AND ?",
                [first, last],
            )?;
            (self.rows, size) = (self.rows.saturating_sub(db.changes()), 0);
            let gone = book.drop_closed(&mut entries)?;
            if pile.by == By::Request {
                self.requests = self.requests.saturating_sub(gone);
            }
            if entries.len() as u64 > pile.room() / 2 {
                entries.sort_unstable();
                let below = |it: &Entry| Pile::of(pile.by, pile.level + 1, it.0);
                let mut parts = entries.chunk_by(|a, b| below(a).digits == below(b).digits);
                return parts.try_for_each(|it| self.put(book, below(&it[0]), it.to_vec()));
            }
        }
        if entries.is_empty() {
            return Ok(());
        }
        self.rows += 1;
        let id = first + size + entries.len() as u64;
        run(db, "INSERT INTO piles VALUES (?, ?)", (id, pack(&entries)))
    }
}

impl Book {
    pub(super) fn piles(&self) -> Result<Option<Piles>, Error> {
        self.optional_setting(SETTING)
    }

    /// Within the write that adds the first entries.
    pub(super) fn begin_piles(&self) -> Result<Piles, Error> {
        let db = &self.connection;
        db.execute_batch("CREATE TABLE piles (id INTEGER PRIMARY KEY, body BLOB NOT NULL) STRICT")?;
        db.pragma_update(None, "user_version", PILED_VERSION)?;
        Ok(Piles {
            salt: rand::random(),
            rows: 0,
            writes: 0,
            requests: 0,
        })
    }

    /// The file must have their notes already.
    pub(super) fn add_to_piles(
        &self,
        mut piles: Piles,
        by_note: Vec<Entry>,
        by_request: Vec<Entry>,
    ) -> Result<(), Error> {
        self.at_hand.borrow_mut().follow(&piles, &by_request);
        piles.writes += 1;
        piles.requests += by_request.len() as u64;
        piles.put(self, Pile::of(By::Note, 0, 0), by_note)?;
        piles.put(self, Pile::of(By::Request, 0, 0), by_request)?;
        put(&self.connection, SETTING, &piles)
    }

    pub(super) fn empty_piles(&self) -> Result<(), Error> {
        let Some(mut piles) = self.piles()? else {
            return Ok(());
        };
        (piles.rows, piles.requests, piles.writes) = (0, 0, piles.writes + 1);
        run(&self.connection, "DELETE FROM piles", [])?;
        put(&self.connection, SETTING, &piles)
    }

    /// The positions at which a note with that id may stand, in no order.
    pub(super) fn piled(&self, piles: &Piles, by: By, id: &[u8]) -> Result<Vec<u64>, Error> {
        let hash = piles.hash(id);
        if by == By::Request
            && let Some(known) = self.at_hand.borrow_mut().find(self, piles, hash)?
        {
            return Ok(Vec::from_iter(known));
        }
        let mut found = Vec::new();
        for level in 0..=LAST_LEVEL {
            let rows = Pile::of(by, level, hash).rows();
            self.read_entries(rows, |it| found.extend((it.0 == hash).then_some(it.1)))?;
        }
        Ok(found)
    }

    pub(super) fn check_piles(&self) -> Result<(), Error> {
        match self.piles()? {
            Some(it) if it.rows != self.value::<u64>("SELECT count(*) FROM piles", [])? => {
                Err(Error::Damaged)
            }
            _ => Ok(()),
        }
    }

    fn read_entries(
        &self,
        rows: RangeInclusive<u64>,
        mut take: impl FnMut(Entry),
    ) -> Result<(), Error> {
        let sql = "SELECT body FROM piles WHERE id BETWEEN ? AND ?";
        let mut query = self.connection.prepare_cached(sql)?;
        for entries in query.query_and_then(rows.into_inner(), |row| column::<Vec<_>>(row, 0))? {
            entries?.into_iter().for_each(&mut take);
        }
        Ok(())
    }

    /// Takes out the entries whose notes have left with a closed period, and gives their number.
    fn drop_closed(&self, entries: &mut Vec<Entry>) -> Result<u64, Error> {
        let (open_from, before) = (self.closed()?.position, entries.len());
        let sql = "SELECT 1 FROM notes WHERE position = ?";
        for entry in std::mem::take(entries) {
            if entry.1 >= open_from || self.exists(sql, [entry.1])? {
                entries.push(entry);
            }
        }
        Ok((before - entries.len()) as u64)
    }
}

#[cfg(test)]
mod tests;
