//! The keys that were cancelled or have failed, and which of them the ledger has yet to void.

use rusqlite::{Connection, params};

use super::{Book, Fate, Store, StoredOrder, write::run};
use crate::{Action, Error, Failure, Key, payout::payout_of};

// A row's `owed`, which is 0 while the ledger has the void that the file needs.
/// Its void was in a block that may be lost.
const LOST: u8 = 1;
/// A cancel waits for a void from this device.
const CANCEL: u8 = 2;

/// A key that this file calls failed, though the ledger may still let another device pay it.
pub(crate) struct OwedVoid {
    pub key: Key,
    pub failure: Failure,
    pub is_cancel: bool,
}

/// A void that only replaces a lost one keeps that one's time, so that it ends no new try. An older
/// one that has survived does not replace it.
pub(super) fn put_void(db: &Connection, key: &Key, clock_ms: u64, own: bool) -> Result<(), Error> {
    let sql = "INSERT INTO voided VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE
        SET clock_ms = iif(owed = ?4 AND (?3 OR ?2 < clock_ms), clock_ms, ?2),
            owed = iif(?3 OR (owed = ?4 AND ?2 >= clock_ms), 0, owed)";
    run(db, sql, params![key.as_str(), clock_ms, own, LOST])
}

/// Until they are read again. A key that a new try has paid is not voided anew if both are lost.
pub(super) fn doubt_voids(db: &Connection) -> Result<(), Error> {
    let paid = "DELETE FROM voided WHERE key IN (SELECT key FROM orders WHERE committed)";
    run(db, paid, [])?;
    run(db, "UPDATE voided SET owed = max(owed, ?)", [LOST])
}

impl Store {
    /// Saves the cancel of a key that has no unfinished order to be saved with.
    pub(crate) fn put_cancel(&mut self, key: &Key) -> Result<(), Error> {
        let sql = "INSERT INTO voided VALUES (?1, 0, ?2) ON CONFLICT DO UPDATE SET owed = ?2";
        run(&self.book.connection, sql, params![key.as_str(), CANCEL])
    }
}

impl Book {
    /// Whether `key` was cancelled or has failed, on any device. A new try may have followed.
    pub(crate) fn is_voided(&self, key: &Key) -> Result<bool, Error> {
        Ok(self.voided_at(key)?.is_some())
    }

    /// The chain clock at the last void of `key`. It is 0 if an earlier release read that.
    pub(crate) fn voided_at(&self, key: &Key) -> Result<Option<u64>, Error> {
        let sql = "SELECT (SELECT clock_ms FROM voided WHERE key = ?)";
        self.value(sql, [key.as_str()])
    }

    /// The failure under `key`, if no transaction has ever voided it. Nobody else knows a
    /// rotation's key.
    pub(crate) fn unvoided_failure(&self, key: &Key) -> Result<Option<Failure>, Error> {
        match self.is_voided(key)? {
            true => Ok(None),
            false => Ok(self.order(key)?.as_ref().and_then(failure_of)),
        }
    }

    /// The keys whose void went with lost blocks, and that another device has paid since.
    pub(crate) fn paid_after_lost_voids(&self) -> Result<Vec<Key>, Error> {
        let sql = "SELECT body FROM voided JOIN orders USING (key) WHERE owed = ? AND committed";
        let orders = self.bodies::<StoredOrder>(sql, [LOST])?;
        Ok(orders.into_iter().map(|it| it.key).collect())
    }

    /// A payout's rows that an earlier release left as failed go on, unless they were cancelled.
    pub(crate) fn owed_voids(&self) -> Result<Vec<OwedVoid>, Error> {
        let sql = "SELECT body FROM orders WHERE NOT committed
            AND key NOT IN (SELECT key FROM voided)";
        let never_voided = |order: StoredOrder| {
            let failure = failure_of(&order)?;
            (failure == Failure::Cancelled || payout_of(&order.key).is_none()).then_some(OwedVoid {
                key: order.key,
                failure,
                is_cancel: false,
            })
        };
        let mut owed = Vec::from_iter(self.bodies(sql, [])?.into_iter().filter_map(never_voided));
        let sql = "SELECT key, owed = ? FROM voided WHERE owed > 0";
        let mut query = self.connection.prepare(sql)?;
        for row in query.query_map([CANCEL], |row| <(String, bool)>::try_from(row))? {
            let (key, is_cancel) = row?;
            let key = Key::new(&key).or(Err(Error::Damaged))?;
            if let Some(Fate::Failed(failure)) = self.fate(&key)? {
                owed.push(OwedVoid {
                    key,
                    failure,
                    is_cancel,
                });
            }
        }
        Ok(owed)
    }
}

fn failure_of(order: &StoredOrder) -> Option<Failure> {
    match order.fate {
        Fate::Failed(why) if order.action != Action::Rotate => Some(why),
        _ => None,
    }
}
