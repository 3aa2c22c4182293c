//! How many rows the tables have in which a missing row would pay twice or hide money.
//!
//! A disk that loses a write leaves a page as it was, with a sound checksum. The count is on another.

use rusqlite::Connection;

use super::Book;
use crate::Error;

/// Each with the rows that are counted. The committed keys are counted in the file's mark.
const COUNTED: [(&str, &str); 3] = [
    ("voided", "voided"),
    ("paid_requests", "paid_requests"),
    ("open_notes", "open_notes CROSS JOIN notes USING (position)"),
];

/// From now on SQLite keeps them. A row that `REPLACE` deletes counts only with `recursive_triggers`.
pub(super) fn begin(db: &Connection) -> Result<(), Error> {
    db.execute_batch(
        "CREATE TABLE counts (name TEXT PRIMARY KEY, count INTEGER NOT NULL) STRICT, WITHOUT ROWID",
    )?;
    for (table, rows) in COUNTED {
        db.execute_batch(&format!(
            "INSERT INTO counts SELECT '{table}', count(*) FROM {rows};
            CREATE TRIGGER {table}_grows AFTER INSERT ON {table}
            BEGIN UPDATE counts SET count = count + 1 WHERE name = '{table}'; END;
            CREATE TRIGGER {table}_shrinks AFTER DELETE ON {table}
            BEGIN UPDATE counts SET count = count - 1 WHERE name = '{table}'; END;"
        ))?;
    }
    Ok(())
}

impl Book {
    pub(super) fn check_counts(&self) -> Result<(), Error> {
        for (table, rows) in COUNTED {
            let sql = format!(
                "SELECT 1 FROM counts WHERE name = ? AND count = (SELECT count(*) FROM {rows})"
            );
            if !self.exists(&sql, [table])? {
                return Err(Error::Damaged);
            }
        }
        Ok(())
    }
}
