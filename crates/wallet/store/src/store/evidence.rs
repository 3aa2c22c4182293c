//! The approvals, or a till's proof of a sale, that unfinished orders were given with.
//!
//! Each is a setting of its own, named `evidence/KEY`. `evidence0` is the first name after those.

use rusqlite::Connection;

use super::{
    Book,
    write::{put, run},
};
use crate::{Error, Evidence, Key};

fn name_of(key: &Key) -> String {
    format!("evidence/{}", key.as_str())
}

pub(super) fn keep(db: &Connection, key: &Key, evidence: &Evidence) -> Result<(), Error> {
    put(db, &name_of(key), &(key, evidence))
}

pub(super) fn forget(db: &Connection, key: &Key) -> Result<(), Error> {
    run(db, "DELETE FROM settings WHERE name = ?", [name_of(key)])
}

/// That of the orders that were refused or have committed.
pub(super) fn forget_unused(db: &Connection) -> Result<(), Error> {
    let sql = "DELETE FROM settings WHERE name > 'evidence/' AND name < 'evidence0' AND NOT EXISTS
        (SELECT 1 FROM orders WHERE key = substr(name, length('evidence/') + 1) AND NOT committed)";
    run(db, sql, [])
}

impl Book {
    /// Some may be for orders that have ended.
    pub(crate) fn evidence(&self) -> Result<Vec<(Key, Evidence)>, Error> {
        let sql = "SELECT body FROM settings WHERE name > 'evidence/' AND name < 'evidence0'";
        self.bodies(sql, [])
    }
}
