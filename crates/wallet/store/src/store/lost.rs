//! What the wallet had read from blocks that the chain no longer holds.
//!
//! When the wallet starts over, all that it has read is set aside. Whatever has not come back once
//! it has read the chain again was lost, and stays in the history as that. So does the claim or the
//! reclaim of a revocable note that is still there, until it is made again: the other party can take it.

mod closed;
mod sharing;

use rusqlite::params;
use tally_protocol::Hash;

pub(super) use self::closed::MovedOut;
pub use self::sharing::{LostCursor, LostPayments};
use super::{
    Book, Entry, Status,
    history::received,
    voids::doubt_voids,
    write::{forget_committed, put_note, run},
};
use crate::{Error, HeldNote};

pub(super) const TABLES: &str = "
    CREATE TABLE lost_orders (key TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE lost_notes (commitment BLOB PRIMARY KEY, cursor INTEGER, body BLOB NOT NULL) STRICT;
";

pub(super) fn set_aside(book: &Book) -> Result<(), Error> {
    let (db, account) = (&book.connection, book.address()?.account);
    closed::await_return(book)?;
    book.doubt_withdrawals()?;
    for held in book.bodies::<HeldNote>("SELECT body FROM notes", [])? {
        if held.note.amount > 0
            && (held.note.recipient == account || book.has_consumed(held.position)?)
        {
            let sql = "INSERT INTO lost_notes SELECT ?, cursor, body
                FROM notes LEFT JOIN consumed USING (position) WHERE position = ?
                ON CONFLICT DO UPDATE SET cursor = coalesce(excluded.cursor, cursor)";
            run(db, sql, params![held.commitment.0, held.position])?;
        }
    }
    doubt_voids(db)?;
    super::cursors::forget_claims(book)?;
    super::statement::reopening::reopen(book)?;
    let sql = "REPLACE INTO lost_orders SELECT key, body FROM orders WHERE committed";
    run(db, sql, [])?;
    forget_committed(db)?;
    book.empty_piles()?;
    Ok(db.execute_batch(
        "DELETE FROM transactions; DELETE FROM notes; DELETE FROM open_notes;
        DELETE FROM consumed; DELETE FROM note_ids; DELETE FROM requests;
        DELETE FROM paid_requests; DELETE FROM statement; DELETE FROM single_orders;
        DELETE FROM holds; DELETE FROM hold_ends;",
    )?)
}

pub(super) fn take_back_survivors(book: &Book) -> Result<(), Error> {
    let (db, account) = (&book.connection, book.address()?.account);
    // One that was claimed from a receipt is in no mailbox, but its claim has come back.
    let claimed = "SELECT body FROM lost_notes JOIN consumed USING (cursor)
        WHERE position NOT IN (SELECT position FROM notes)";
    for held in book.bodies::<HeldNote>(claimed, [])? {
        put_note(db, &account, &held)?;
    }
    closed::count_missing(book)?;
    for held in book.bodies::<HeldNote>("SELECT body FROM notes", [])? {
        let is_safe = held.note.reclaim().is_none() || book.has_consumed(held.position)?;
        let sql = "DELETE FROM lost_notes WHERE commitment = ? AND (? OR cursor IS NULL)";
        run(db, sql, params![held.commitment.0, is_safe])?;
    }
    super::statement::reopening::close_again(book)?;
    // A reclaim of a payment that was itself lost is no loss.
    for held in book.bodies::<HeldNote>("SELECT body FROM lost_notes", [])? {
        if held.note.recipient != account {
            let sql = "DELETE FROM lost_notes WHERE commitment = ?
                AND commitment NOT IN (SELECT commitment FROM note_ids)";
            run(db, sql, [held.commitment.0])?;
        }
    }
    run(
        db,
        &format!("DELETE FROM lost_orders WHERE {PAID_SINCE}"),
        [],
    )
}

/// The account has consumed the notes at `positions`, so a lost claim of one is made good.
pub(super) fn consumed_again(book: &Book, positions: &[u64]) -> Result<(), Error> {
    if positions.is_empty()
        || !book.value::<bool>("SELECT EXISTS (SELECT 1 FROM lost_notes)", [])?
    {
        return Ok(());
    }
    for position in positions {
        let sql = "SELECT body FROM notes WHERE position = ?";
        if let Some(held) = book.body::<HeldNote>(sql, [position])? {
            let sql = "DELETE FROM lost_notes WHERE commitment = ?";
            run(&book.connection, sql, [held.commitment.0])?;
        }
    }
    Ok(())
}

const PAID_SINCE: &str =
    "EXISTS (SELECT 1 FROM orders WHERE orders.key = lost_orders.key AND committed)";

impl Book {
    /// The payments, sent and received, that were committed and then lost with their blocks. A
    /// reclaim counts as received.
    pub fn lost(&self) -> Result<Vec<Entry>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let genesis = self.network()?.keyring;
        let orders = format!("SELECT body FROM lost_orders WHERE NOT {PAID_SINCE}");
        let orders = self.bodies(&orders, [])?.into_iter();
        let notes = self.bodies("SELECT body FROM lost_notes", [])?;
        let orders =
            orders.map(|it| self.ordered_with_hold(&genesis, it, Some(Status::Lost), &notes));
        let mut entries = orders.collect::<Result<Vec<_>, _>>()?;
        let account = self.address()?.account;
        let notes = notes.into_iter().map(|held: HeldNote| {
            let is_reclaim = held.note.recipient != account;
            let mut entry = received(&genesis, held, Status::Lost);
            if is_reclaim {
                (entry.address, entry.request) = (None, None);
            }
            entry
        });
        entries.extend(notes);
        entries.sort_by_key(|entry| entry.height);
        Ok(entries)
    }

    /// Whether the chain was ever restored from a backup, as far as this file can tell.
    pub fn has_seen_a_loss(&self) -> Result<bool, Error> {
        Ok(self.progress()?.restored_ms > 0 || self.count_lost()? > 0)
    }

    /// Whether the note with that id, or its claim, was lost.
    pub(crate) fn has_lost_note(&self, id: &Hash) -> Result<bool, Error> {
        let sql = "SELECT EXISTS (SELECT 1 FROM lost_notes WHERE commitment = ?)";
        self.value(sql, [id.0])
    }

    /// Those of [`lost`](Self::lost), and those of closed periods.
    pub fn count_lost(&self) -> Result<u64, Error> {
        let sql = format!(
            "SELECT (SELECT count(*) FROM lost_orders WHERE NOT {PAID_SINCE})
                + (SELECT count(*) FROM lost_notes)"
        );
        Ok(self.value::<u64>(&sql, [])? + self.count_lost_in_closed_periods()?)
    }

    /// Until the wallet has read the chain again, the file holds only a part of the account.
    pub(crate) fn check_whole(&self) -> Result<(), Error> {
        match self.progress()?.rereading {
            true => Err(Error::Rereading),
            false => Ok(()),
        }
    }
}
