//! The keys that were cancelled or have failed, and which of them the ledger has yet to void.

use std::collections::HashSet;

use rusqlite::{Connection, params};

use super::{Book, Fate, Store, StoredOrder, write::run};
use crate::{Action, Error, Failure, Key, PaymentRequest, SentCancel, Settled, payout::payout_of};

// A row's `owed`, which is 0 while the ledger has the void that the file needs.
/// Its void was in a block that may be lost.
const LOST: u8 = 1;
/// A cancel waits for a void from this device.
const CANCEL: u8 = 2;

pub(super) const SENT_CANCELS: &str = "sent cancels";

/// A key that this file calls failed, though the ledger may still let another device pay it.
pub(crate) struct OwedVoid {
    pub key: Key,
    pub failure: Failure,
    pub is_cancel: bool,
}

/// A void that only replaces a lost one keeps that one's time, so that it ends no new try. An older
/// one that has survived does not replace it. A request is withdrawn from its first void on, even
/// if that is lost.
pub(super) fn put_void(db: &Connection, key: &Key, clock_ms: u64, own: bool) -> Result<(), Error> {
    if PaymentRequest::is_withdrawal_key(key) {
        let sql = "INSERT INTO voided (key, clock_ms) VALUES (?1, ?2) ON CONFLICT DO UPDATE
            SET clock_ms = iif(clock_ms = 0, ?2, clock_ms), owed = 0";
        return run(db, sql, params![key.as_str(), clock_ms]);
    }
    let sql = "INSERT INTO voided (key, clock_ms) VALUES (?1, ?2) ON CONFLICT DO UPDATE
        SET clock_ms = iif(owed = ?4 AND (?3 OR ?2 < clock_ms), clock_ms, ?2),
            owed = iif(?3 OR (owed = ?4 AND ?2 >= clock_ms), 0, owed)";
    run(db, sql, params![key.as_str(), clock_ms, own, LOST])
}

/// The last void of each key may have been a cancel.
pub(super) fn date_cancels(db: &Connection, keys: &[&Key]) -> Result<(), Error> {
    let sql = "UPDATE voided SET cancel_ms = clock_ms WHERE key = ?";
    keys.iter().try_for_each(|key| run(db, sql, [key.as_str()]))
}

/// A void that an earlier run sent answers its cancel as this run's own would.
pub(super) fn answer_cancels(book: &Book, settled: &Settled) -> Result<(), Error> {
    if settled.own || settled.voided.is_empty() {
        return Ok(());
    }
    let (sent, sql) = (
        book.sent_cancels()?,
        "UPDATE voided SET owed = 0 WHERE key = ?",
    );
    let answered = sent.iter().filter(|it| it.attempt == settled.intent.id());
    (answered.flat_map(|it| &it.keys))
        .try_for_each(|key| run(&book.connection, sql, [key.as_str()]))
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
        let sql =
            "INSERT INTO voided (key, owed) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET owed = ?2";
        run(&self.book.connection, sql, params![key.as_str(), CANCEL])
    }
}

impl Book {
    pub(super) fn sent_cancels(&self) -> Result<Vec<SentCancel>, Error> {
        Ok(self.optional_setting(SENT_CANCELS)?.unwrap_or_default())
    }

    /// Whether `key` was cancelled or has failed, on any device. A new try may have followed.
    pub(crate) fn is_voided(&self, key: &Key) -> Result<bool, Error> {
        Ok(self.voided_at(key)?.is_some())
    }

    /// The answer for a key whose fate is that failure. A cancel that the ledger has yet to take has ended
    /// no order of another device.
    pub fn failure(&self, key: &Key, why: Failure) -> Result<Error, Error> {
        let sql = "SELECT 1 FROM voided WHERE key = ? AND owed = ? AND clock_ms = 0";
        let is_under_way =
            why == Failure::Voided && self.exists(sql, params![key.as_str(), CANCEL])?;
        Ok(match is_under_way {
            true => Error::Unknown(key.clone(), "its cancel has not committed yet".to_owned()),
            false => Error::Failed(key.clone(), why),
        })
    }

    /// The chain clock at the last void of `key`. It is 0 if an earlier release read that.
    pub(crate) fn voided_at(&self, key: &Key) -> Result<Option<u64>, Error> {
        let sql = "SELECT (SELECT clock_ms FROM voided WHERE key = ?)";
        self.value(sql, [key.as_str()])
    }

    /// The chain clock at the block in which the account withdrew that request.
    pub(super) fn withdrawal_clock(&self, id: &str) -> Result<Option<u64>, Error> {
        let voided_at = self.voided_at(&PaymentRequest::withdrawal_key(id))?;
        Ok(voided_at.filter(|it| *it > 0))
    }

    /// The voided keys that start with `prefix`.
    pub(crate) fn voided_under(&self, prefix: &str) -> Result<Vec<Key>, Error> {
        let sql = "SELECT key FROM voided WHERE key BETWEEN ?1 AND ?1 || char(0x10ffff)";
        let mut query = self.connection.prepare_cached(sql)?;
        let keys = query.query_map([prefix], |row| row.get::<_, String>(0))?;
        keys.map(|it| Key::new(&it?).or(Err(Error::Damaged)))
            .collect()
    }

    /// The keys that `settled` voids, but for this device's own failures. Call it before that is saved.
    pub(super) fn possible_cancels<'a>(&self, settled: &'a Settled) -> Result<Vec<&'a Key>, Error> {
        let (sql, mut keys) = (
            "SELECT 1 FROM voided WHERE key = ? AND owed = ?",
            Vec::new(),
        );
        for key in &settled.voided {
            let is_cancelled =
                |it| matches!(it, Fate::Pending { limit, .. } if limit.ends_in_a_void());
            if !settled.own
                || self.exists(sql, params![key.as_str(), CANCEL])?
                || self.order(key)?.is_some_and(|it| is_cancelled(it.fate))
            {
                keys.push(key);
            }
        }
        Ok(keys)
    }

    /// Among the `keys` that were voided after `clock_ms`: the chain clock at the last void, and at the
    /// last that may have been a cancel.
    pub(crate) fn voids_since(
        &self,
        clock_ms: u64,
        keys: &HashSet<Key>,
    ) -> Result<(u64, u64), Error> {
        let sql = "SELECT key, clock_ms, cancel_ms FROM voided WHERE clock_ms > ?";
        let (mut query, mut last) = (self.connection.prepare(sql)?, (0, 0));
        for row in query.query_map([clock_ms], |row| <(String, u64, u64)>::try_from(row))? {
            let (key, void_ms, cancel_ms) = row?;
            if Key::new(&key).is_ok_and(|it| keys.contains(&it)) {
                last = (last.0.max(void_ms), last.1.max(cancel_ms));
            }
        }
        Ok(last)
    }

    /// The failure under `key`, if no transaction has ever voided it. Nobody else knows a
    /// rotation's key.
    pub(crate) fn unvoided_failure(&self, key: &Key) -> Result<Option<Failure>, Error> {
        match self.is_voided(key)? {
            true => Ok(None),
            false => Ok(self.order(key)?.as_ref().and_then(failure_of)),
        }
    }

    /// Whether the file calls `key` failed, and the ledger has yet to void it.
    pub(crate) fn lacks_void(&self, key: &Key) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM voided WHERE key = ? AND owed = 0";
        Ok(self.fate(key)?.is_some_and(|it| it.has_failed())
            && !self.exists(sql, [key.as_str()])?)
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
