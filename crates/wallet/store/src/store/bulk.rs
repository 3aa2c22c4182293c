//! Writes the notes and the claims of a long write with SQLite's triggers off.
//!
//! The triggers keep the [counts](super::counts), and make each statement copy every page that it touches.
//! That is most of what a sale's rows cost. Here rows are only added where none was, so their number is known
//! and is counted once. **Whatever meets a row that is there is left to the ordinary statements**, which
//! give the same answers whether or not this has run before them.

use std::{collections::HashSet, mem::take};

use rusqlite::{Connection, Params, config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, params};
use tally_protocol::AccountId;

use super::{
    Book,
    cursors::first_place,
    piles::{Entry, Piles},
    rows::pack,
    write::run,
};
use crate::{Change, Error, HeldNote, PaymentRequest, Settled};

#[derive(Clone, Copy, smart_default::SmartDefault)]
pub(super) struct Thresholds {
    /// Switching makes SQLite compile every statement again, which takes as long as writing so many rows.
    #[default = 256]
    pub rows: usize,
    /// With fewer ids than this, SQLite's indexes have so few pages that a file needs no [`Piles`].
    #[default = 20_000]
    pub ids: u64,
}

const TABLES: [&str; 5] = ["notes", "note_ids", "requests", "open_notes", "consumed"];

#[derive(Clone, Copy)]
enum Table {
    Notes,
    NoteIds,
    Requests,
    OpenNotes,
    Consumed,
}

struct Uncounted<'a> {
    db: &'a Connection,
    added: [i64; TABLES.len()],
    piles: Option<Piles>,
    by_note: Vec<Entry>,
    by_request: Vec<Entry>,
}

impl Drop for Uncounted<'_> {
    fn drop(&mut self) {
        (self.db.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, true))
            .expect("every SQLite has that switch");
    }
}

impl Uncounted<'_> {
    /// Whether it has added a row.
    fn add(&mut self, table: Table, sql: &str, values: impl Params) -> Result<bool, Error> {
        let added = self.db.prepare_cached(sql)?.execute(values)?;
        self.added[table as usize] += added as i64;
        Ok(added == 1)
    }

    /// Whether all of its rows were new.
    fn put_note(&mut self, held: &HeldNote) -> Result<bool, Error> {
        let note = "INSERT OR IGNORE INTO notes VALUES (?, ?)";
        let open = "INSERT OR IGNORE INTO open_notes SELECT ?1
            WHERE NOT EXISTS (SELECT 1 FROM consumed WHERE position = ?1)";
        Ok(
            self.add(Table::Notes, note, params![held.position, pack(held)])?
                && self.index(held)?
                && self.add(Table::OpenNotes, open, [held.position])?,
        )
    }

    fn index(&mut self, held: &HeldNote) -> Result<bool, Error> {
        let (at, request) = (held.position, PaymentRequest::split_memo(&held.note.memo).1);
        let id = held.note.return_address.map(|_| held.commitment.0);
        if let Some(piles) = &self.piles {
            (self.by_note).extend(id.map(|it| (piles.hash(&it[..16]), at)));
            (self.by_request).extend(request.map(|it| (piles.hash(it.as_bytes()), at)));
            return Ok(true);
        }
        let by_note = "INSERT OR IGNORE INTO note_ids VALUES (?, ?)";
        let by_request = "INSERT OR IGNORE INTO requests VALUES (?, ?)";
        Ok(
            (id.is_none() || self.add(Table::NoteIds, by_note, params![id, at])?)
                && (request.is_none()
                    || self.add(Table::Requests, by_request, params![request, at])?),
        )
    }

    /// The same for the notes that it consumes.
    fn put_claim(&mut self, settled: &Settled) -> Result<bool, Error> {
        let first = first_place(settled.intent.nonce(), settled.receipt.header());
        let mut close = self
            .db
            .prepare_cached("DELETE FROM open_notes WHERE position = ?")?;
        for (&position, cursor) in settled.consumed.iter().zip(first..) {
            if !self.add(
                Table::Consumed,
                "INSERT OR IGNORE INTO consumed VALUES (?, ?)",
                [cursor, position],
            )? {
                return Ok(false);
            }
            self.added[Table::OpenNotes as usize] -= close.execute([position])? as i64;
        }
        Ok(true)
    }
}

/// Gives the places among the `changes` of the notes that it has written, and of the transactions whose
/// consumed notes it has.
pub(super) fn put_first(
    book: &Book,
    account: &AccountId,
    changes: &[Change],
    least: Thresholds,
) -> Result<HashSet<usize>, Error> {
    let is_plain = |it: &HeldNote| {
        let note = &it.note;
        note.recipient == *account
            && note.amount > 0
            && note.hold().is_none()
            && note.change_of().is_none()
    };
    // Any other change bears on the same rows, so its place in the order matters.
    let rows = changes.iter().map(|it| match it {
        Change::Note(held) if is_plain(held) => Some(1),
        Change::Settled(settled) => Some(settled.consumed.len()),
        Change::Progress(_) | Change::Ordered(_) | Change::Failed(..) | Change::Cancels(_) => {
            Some(0)
        }
        _ => None,
    });
    let (db, mut written) = (&book.connection, HashSet::new());
    if rows.sum::<Option<usize>>() < Some(least.rows)
        || book.exists("SELECT 1 FROM lost_notes", [])?
    {
        return Ok(written);
    }
    let ids = "SELECT sum(count) FROM counts WHERE name IN ('note_ids', 'requests')";
    let piles = match book.piles()? {
        None if book.value::<u64>(ids, [])? >= least.ids => Some(book.begin_piles()?),
        piles => piles,
    };
    let mut rows = Uncounted {
        db,
        added: [0; _],
        piles,
        by_note: Vec::new(),
        by_request: Vec::new(),
    };
    db.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    for (place, change) in changes.iter().enumerate() {
        let is_whole = match change {
            Change::Note(held) => rows.put_note(held)?,
            Change::Settled(settled) => rows.put_claim(settled)?,
            _ => continue,
        };
        if !is_whole {
            // The later ones must follow it.
            break;
        }
        written.insert(place);
    }
    for (table, added) in TABLES.into_iter().zip(rows.added) {
        run(
            db,
            "UPDATE counts SET count = count + ? WHERE name = ?",
            (added, table),
        )?;
    }
    let (by_note, by_request) = (take(&mut rows.by_note), take(&mut rows.by_request));
    // The piles' setting is counted by its triggers.
    drop(rows);
    if let Some(piles) = piles {
        book.add_to_piles(piles, by_note, by_request)?;
    }
    Ok(written)
}
