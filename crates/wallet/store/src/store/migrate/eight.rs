//! The step from version 7 to version 8.

use crate::{
    Book, Error,
    store::{passed_over, payouts, unverified},
};

/// New files get this too. A table that must not lose rows belongs in [`counts`](crate::store::counts).
pub const ADDED_IN_8: &str = "
    CREATE TABLE uncertain (key TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE unverified_notes (position INTEGER PRIMARY KEY) STRICT;
    CREATE TABLE single_orders (key TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE closed_requests (id TEXT PRIMARY KEY, settled_by BLOB NOT NULL) STRICT, WITHOUT ROWID;
    CREATE TABLE withdrawn_requests (id TEXT PRIMARY KEY, time_ms INTEGER NOT NULL) STRICT, WITHOUT ROWID;
    CREATE TABLE holds (position INTEGER PRIMARY KEY, id BLOB NOT NULL) STRICT;
    CREATE INDEX holds_by_id ON holds (id);
    CREATE TABLE hold_ends (position INTEGER PRIMARY KEY, body BLOB NOT NULL) STRICT;
";

/// It runs inside the migration's transaction, and has no keys.
pub fn migrate_to_8(book: &Book) -> Result<(), Error> {
    book.connection.execute_batch(ADDED_IN_8)?;
    // Earlier releases passed over holds as unreadable, so the mailbox is listed again.
    book.connection
        .execute_batch("DELETE FROM settings WHERE name = 'listed'")?;
    passed_over::note_mailbox(book)?;
    payouts::doubt_missing_rows(book)?;
    unverified::list_notes(book)
}
