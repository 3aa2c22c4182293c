//! The revocable notes that a migrated file calls taken by the other party. A file of version 5 that
//! lost its journal in a crash can say so of a note that is still open, and only the ledger can tell.

use super::{Book, Store, write::run};
use crate::{Error, HeldNote};

const CLOSED: &str = "position NOT IN (SELECT position FROM open_notes)
    AND position NOT IN (SELECT position FROM consumed)";

pub(super) fn list_notes(book: &Book) -> Result<(), Error> {
    let sql = format!("INSERT INTO unverified_notes SELECT position FROM notes WHERE {CLOSED}");
    run(&book.connection, &sql, [])
}

impl Book {
    /// Newest first.
    pub(crate) fn unverified_notes(&self, limit: usize) -> Result<Vec<HeldNote>, Error> {
        let sql = format!(
            "SELECT body FROM unverified_notes CROSS JOIN notes USING (position)
                WHERE {CLOSED} ORDER BY position DESC LIMIT ?"
        );
        self.bodies(&sql, [limit])
    }
}

impl Store {
    /// The ledger has proved the notes at `positions` spent.
    pub(crate) fn set_verified(&mut self, positions: &[u64]) -> Result<(), Error> {
        let db = self.book.connection.unchecked_transaction()?;
        for position in positions {
            run(
                &db,
                "DELETE FROM unverified_notes WHERE position = ?",
                [position],
            )?;
        }
        Ok(db.commit()?)
    }
}
