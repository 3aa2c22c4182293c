//! The orders that ended with no final answer, such as a payout's rows in an outage.
//!
//! Their keys count as unused, so that they can be given again. But a repeat, here or on another
//! device, would pay them, so a cancel must still find them.

use rusqlite::params;

use super::{
    Book,
    rows::pack,
    write::{forget_order, run},
};
use crate::{Action, Error, Key, Order, Settled};

pub(super) fn drop_order(book: &Book, Order { key, action, .. }: &Order) -> Result<(), Error> {
    let (db, sql) = (&book.connection, "REPLACE INTO dropped VALUES (?, ?)");
    run(db, sql, params![key.as_str(), pack(action)])?;
    forget_order(db, key)
}

/// The keys that `settled` pays or voids have an answer.
pub(super) fn forget_answered(book: &Book, settled: &Settled) -> Result<(), Error> {
    if !book.value::<bool>("SELECT EXISTS (SELECT 1 FROM dropped)", [])? {
        return Ok(());
    }
    let (db, sql) = (&book.connection, "DELETE FROM dropped WHERE key = ?");
    let mut keys = (settled.orders.iter().map(|it| &it.key)).chain(&settled.voided);
    keys.try_for_each(|key| run(db, sql, [key.as_str()]))
}

impl Book {
    /// What was last ordered under `key`, if the key counts as unused.
    pub(crate) fn dropped(&self, key: &Key) -> Result<Option<Action>, Error> {
        match self.fate(key)? {
            Some(_) => Ok(None),
            None => self.dropped_try(key),
        }
    }

    /// The same, also if it was a new try of a key that is void.
    pub(crate) fn dropped_try(&self, key: &Key) -> Result<Option<Action>, Error> {
        self.body("SELECT body FROM dropped WHERE key = ?", [key.as_str()])
    }
}
