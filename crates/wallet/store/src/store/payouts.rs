//! Tells a payout's rows from a till's keys such as `order:17`. The ledger's records cannot, but a
//! device knows how it was given its own orders.

use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::{
    Book, Fate, Store, StoredOrder,
    voids::owe_void,
    write::{put, run},
};
use crate::{
    Error, Failure, Limit,
    payout::{mark_of, payout_of},
};

fn put_name(db: &Connection, name: &str) -> Result<(), Error> {
    run(db, "REPLACE INTO payouts VALUES (?)", [name])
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

/// An earlier release did not void the marks of the rows that it cancelled or was cancelling, which
/// another device needs if it is to finish, mend or extend their payout.
pub(super) fn owe_earlier_marks(book: &Book) -> Result<(), Error> {
    for StoredOrder { key, action, fate } in uncommitted(book)? {
        let is_cancelled = match fate {
            Fate::Pending { limit, .. } => limit == Limit::Cancelled,
            ended => ended == Fate::Failed(Failure::Cancelled),
        };
        if is_cancelled && let Some(mark) = mark_of(&key, &action) {
            owe_void(&book.connection, &mark)?;
        }
    }
    Ok(())
}

impl Store {
    pub(crate) fn set_unfinished_payout(&mut self, name: Option<&str>) -> Result<(), Error> {
        let db = Transaction::new_unchecked(&self.book.connection, TransactionBehavior::Immediate)?;
        name.map(|name| put_name(&db, name)).transpose()?;
        put(&db, "payout", &name)?;
        Ok(db.commit()?)
    }
}

impl Book {
    pub(crate) fn unfinished_payout(&self) -> Result<Option<String>, Error> {
        Ok(self.optional_setting("payout")?.flatten())
    }

    /// False only if this device was given every order under `name`, and none by a payout.
    pub(crate) fn may_be_payout(&self, name: &str) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM payouts WHERE name = ?1 UNION ALL SELECT 1 FROM orders
            WHERE key BETWEEN ?1 || ':' AND ?1 || ';' AND committed AND open_place IS NULL";
        self.exists(sql, [name])
    }
}
