//! Sums over the rows whose loss, or whose older form, would pay twice or hide money.
//!
//! A disk that loses a write leaves a page as it was, with a sound checksum. The sum is on another.

use rusqlite::{
    Connection,
    functions::{Context, FunctionFlags},
    types::ValueRef,
};

use super::{Book, rows::Mark};
use crate::Error;

/// Each table with what `ROW` adds to its sum. Rows that change in place add a digest, and others
/// are counted. The committed keys are counted in the file's mark.
const SUMMED: [(&str, &str); 12] = [
    ("settings", "digest(ROW.name, ROW.body)"),
    (
        "orders",
        "iif(ROW.committed, 0, digest(ROW.body, ROW.list))",
    ),
    (
        "voided",
        "digest(ROW.key, ROW.clock_ms, ROW.owed, ROW.cancel_ms)",
    ),
    ("made_requests", "1"),
    ("withdrawn_requests", "1"),
    ("dropped", "digest(ROW.key, ROW.body)"),
    ("payouts", "1"),
    ("uncertain", "1"),
    ("paid_requests", "1"),
    ("open_notes", "1"),
    ("holds", "1"),
    ("hold_ends", "digest(ROW.position, ROW.body)"),
];

/// The tables that only list the history. They can be long, so only its readers count them.
const LISTED: [&str; 9] = [
    "transactions",
    "statement",
    "notes",
    "consumed",
    "note_ids",
    "requests",
    "closed_requests",
    "lost_orders",
    "lost_notes",
];

/// Every connection needs this before it writes. A row that `REPLACE` deletes counts only with
/// `recursive_triggers`.
pub(super) fn prepare(db: &Connection) -> Result<(), Error> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    db.create_scalar_function("digest", -1, flags, |row| Ok(digest(row)))?;
    Ok(db.execute_batch("PRAGMA recursive_triggers = ON")?)
}

/// A blob ends in its own CRC-32, which stands for it. Over the whole blob, all would have the same.
fn digest(row: &Context) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    for column in 0..row.len() {
        match row.get_raw(column) {
            ValueRef::Integer(number) => sum.update(&number.to_le_bytes()),
            ValueRef::Text(text) => sum.update(text),
            ValueRef::Blob(body) => sum.update(&body[body.len().saturating_sub(4)..]),
            ValueRef::Null | ValueRef::Real(_) => {}
        }
    }
    sum.finalize()
}

/// The query for a table's sum. It reads no committed order.
fn sum_of(table: &str, part: &str) -> String {
    let sum = match part {
        "1" => "count(*)".to_owned(),
        _ => format!("coalesce(sum({}), 0)", part.replace("ROW", table)),
    };
    let rows = match table {
        "orders" => "WHERE NOT committed",
        "open_notes" => "CROSS JOIN notes USING (position)",
        _ => "",
    };
    format!("(SELECT {sum} FROM {table} {rows})")
}

/// From now on SQLite keeps them. Those that it keeps already stay, since a new sum would hide damage.
pub(super) fn begin(db: &Connection) -> Result<(), Error> {
    db.execute_batch(
        "CREATE TABLE IF NOT EXISTS counts (name TEXT PRIMARY KEY, count INTEGER NOT NULL)
            STRICT, WITHOUT ROWID",
    )?;
    for (table, part) in SUMMED.into_iter().chain(LISTED.map(|it| (it, "1"))) {
        let sum = sum_of(table, part);
        db.execute_batch(&format!(
            "INSERT OR IGNORE INTO counts SELECT '{table}', {sum}"
        ))?;
        let [old, new] = ["old", "new"].map(|row| part.replace("ROW", row));
        for (event, change) in [
            ("INSERT", new.clone()),
            ("DELETE", format!("-{old}")),
            ("UPDATE", format!("{new} - {old}")),
        ] {
            db.execute_batch(&format!(
                "CREATE TRIGGER IF NOT EXISTS {table}_{event} AFTER {event} ON {table}
                BEGIN UPDATE counts SET count = count + {change} WHERE name = '{table}'; END"
            ))?;
        }
    }
    Ok(())
}

impl Book {
    /// Once for each opening.
    pub(super) fn check_history(&self) -> Result<(), Error> {
        if self.has_checked_history.get() {
            return Ok(());
        }
        let mark: Mark = self.setting("mark")?;
        let mut is_whole = mark.committed_keys == self.count_committed_keys()?;
        for table in LISTED {
            let sql = format!(
                "SELECT 1 FROM counts WHERE name = ? AND count = (SELECT count(*) FROM {table})"
            );
            is_whole &= self.exists(&sql, [table])?;
        }
        for table in [
            "orders",
            "consumed",
            "note_ids",
            "lost_orders",
            "lost_notes",
        ] {
            self.check_index(table)?;
        }
        is_whole.then_some(()).ok_or(Error::Damaged)?;
        self.check_counts()?;
        self.check_piles()?;
        self.check_lacks_no_payment()?;
        self.has_checked_history.set(true);
        Ok(())
    }

    /// A count reads either the table or its index, and the other may have lost a page.
    fn check_index(&self, table: &str) -> Result<(), Error> {
        let sql = format!(
            "SELECT (SELECT count(1) FROM {table} NOT INDEXED)
                = (SELECT count(1) FROM {table} INDEXED BY sqlite_autoindex_{table}_1)"
        );
        (self.value::<bool>(&sql, [])?.then_some(())).ok_or(Error::Damaged)
    }

    pub(super) fn check_counts(&self) -> Result<(), Error> {
        for table in ["settings", "made_requests", "dropped"] {
            self.check_index(table)?;
        }
        for (table, part) in SUMMED {
            let sum = sum_of(table, part);
            let sql = format!("SELECT 1 FROM counts WHERE name = ? AND count = {sum}");
            if !self.exists(&sql, [table])? {
                return Err(Error::Damaged);
            }
        }
        Ok(())
    }
}
