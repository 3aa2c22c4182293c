//! Tells a payout's rows from a till's keys such as `order:17`. A device knows how it was given
//! its own orders, and tells the others in its records.

use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::{
    Book, Fate, Store, StoredOrder,
    write::{put, run},
};
use crate::{Error, Key, Limit, Settled, Writer, payout::payout_of};

fn put_name(db: &Connection, name: &str) -> Result<(), Error> {
    run(db, "REPLACE INTO payouts VALUES (?)", [name])
}

/// A wallet of 0.4.0 takes a record's extension for a void, and may repeat it after a loss of blocks.
pub(super) fn note_single_orders(db: &Connection, settled: &Settled) -> Result<(), Error> {
    let is_told = settled.denies_rows && settled.writer == Writer::Current && !settled.own;
    let mut orders = settled
        .orders
        .iter()
        .filter(|it| is_told && payout_of(&it.key).is_some());
    orders.try_for_each(|it| {
        run(
            db,
            "REPLACE INTO single_orders VALUES (?)",
            [it.key.as_str()],
        )
    })
}

fn uncommitted(book: &Book) -> Result<Vec<StoredOrder>, Error> {
    book.bodies("SELECT body FROM orders WHERE NOT committed", [])
}

/// An earlier release did not note which of its orders were rows.
pub(super) fn name_earlier_ones(book: &Book) -> Result<(), Error> {
    let open = uncommitted(book)?;
    let mut names = open.iter().filter_map(|it| payout_of(&it.key));
    names.try_for_each(|name| put_name(&book.connection, name))
}

/// Up to version 5, a row that was withdrawn to be checked again was saved like one that was cancelled.
pub(super) fn doubt_earlier_cancels(book: &Book) -> Result<(), Error> {
    let unfinished = book.unfinished_payout()?;
    for StoredOrder { key, fate, .. } in uncommitted(book)? {
        let is_row = unfinished.is_some() && payout_of(&key) == unfinished.as_deref();
        if is_row && matches!(fate, Fate::Pending { limit, .. } if limit == Limit::Cancelled) {
            put_uncertain(&book.connection, key.as_str())?;
        }
    }
    Ok(())
}

/// Up to version 5, a row that gave up was deleted, and later migrations did not note that.
pub(super) fn doubt_missing_rows(book: &Book) -> Result<(), Error> {
    let name = book.unfinished_payout()?;
    name.map_or(Ok(()), |it| {
        put_uncertain(&book.connection, &format!("{it}:"))
    })
}

fn put_uncertain(db: &Connection, key: &str) -> Result<(), Error> {
    run(db, "REPLACE INTO uncertain VALUES (?)", [key])
}

impl Store {
    /// The user has cancelled it.
    pub(crate) fn end_doubt(&mut self, key: &Key) -> Result<(), Error> {
        match self.book.is_uncertain(key.as_str())? {
            true => run(
                &self.book.connection,
                "DELETE FROM uncertain WHERE key = ?",
                [key.as_str()],
            ),
            false => Ok(()),
        }
    }

    pub(crate) fn set_unfinished_payout(&mut self, name: Option<&str>) -> Result<(), Error> {
        let db = Transaction::new_unchecked(&self.book.connection, TransactionBehavior::Immediate)?;
        name.map(|name| put_name(&db, name)).transpose()?;
        put(&db, "payout", &name)?;
        Ok(db.commit()?)
    }
}

impl Book {
    /// Whether the row under `key` was stopped by something that may have been no cancel.
    pub(crate) fn is_uncertain(&self, key: &str) -> Result<bool, Error> {
        self.exists("SELECT 1 FROM uncertain WHERE key = ?", [key])
    }

    /// Whether `key` may be that of a row which the file has had and lost.
    pub(crate) fn may_have_lost_row(&self, key: &Key) -> Result<bool, Error> {
        payout_of(key).map_or(Ok(false), |name| self.is_uncertain(&format!("{name}:")))
    }

    pub(crate) fn unfinished_payout(&self) -> Result<Option<String>, Error> {
        Ok(self.optional_setting("payout")?.flatten())
    }

    /// False only if every order under `name` is known to have been given outside a payout.
    pub(crate) fn may_be_payout(&self, name: &str) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM payouts WHERE name = ?1 UNION ALL SELECT 1 FROM orders
            WHERE key BETWEEN ?1 || ':' AND ?1 || ';' AND committed AND open_place IS NULL
            AND key NOT IN (SELECT key FROM single_orders)";
        self.exists(sql, [name])
    }
}
