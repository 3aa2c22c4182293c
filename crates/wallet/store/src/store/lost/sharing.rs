//! Tells another file of the account what was lost. The chain no longer has it, so a file that had
//! not read those blocks can learn of it in no other way.

use rusqlite::{Transaction, TransactionBehavior, params};
use serde::{Deserialize, Serialize};

use super::{
    PAID_SINCE,
    closed::{self, LostCount},
};
use crate::{
    Book, Error, HeldNote, Store, StoredOrder,
    store::{rows::pack, statement::reopening::VoidRows, write::run},
};

/// One page of them. Each is in its stored form, in hex.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LostPayments {
    /// When the sender's chain was last restored.
    restored_ms: u64,
    orders: Vec<String>,
    notes: Vec<String>,
    /// On the last page, which names none.
    count: Option<LostCount>,
    void_rows: Option<VoidRows>,
}

impl LostPayments {
    pub fn is_last(&self) -> bool {
        self.count.is_some()
    }
}

/// A place among the lost payments: the last key, and the last payment id.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LostCursor(String, [u8; 32]);

fn write(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(tally_protocol::encode(value))
}

fn read<T: borsh::BorshDeserialize>(digits: &str) -> Result<T, Error> {
    let value = hex::decode(digits).ok();
    (value.and_then(|it| borsh::from_slice(&it).ok()))
        .ok_or_else(|| Error::Setup("a lost payment is garbled".to_owned()))
}

impl Book {
    /// Up to `limit` of each kind, and the place after them.
    pub fn lost_payments(
        &self,
        LostCursor(key, id): LostCursor,
        limit: usize,
    ) -> Result<(LostPayments, LostCursor), Error> {
        let _snapshot = self.whole_snapshot()?;
        let sql = format!(
            "SELECT body FROM lost_orders WHERE key > ? AND NOT {PAID_SINCE} ORDER BY key LIMIT ?"
        );
        let orders = self.bodies::<StoredOrder>(&sql, (&key, limit))?;
        let sql = "SELECT body FROM lost_notes WHERE commitment > ? ORDER BY commitment LIMIT ?";
        let notes = self.bodies::<HeldNote>(sql, (id, limit))?;
        let next = LostCursor(
            orders.last().map_or(key, |it| it.key.to_string()),
            notes.last().map_or(id, |it| it.commitment.0),
        );
        let mut page = LostPayments {
            restored_ms: self.progress()?.restored_ms,
            orders: orders.iter().map(write).collect(),
            notes: Vec::new(),
            count: (orders.is_empty() && notes.is_empty())
                .then(|| LostCount::of(self))
                .transpose()?,
            void_rows: self.void_rows()?,
        };
        for held in notes {
            // Of one that is still there, only a claim was lost, which each file sees for itself.
            if !self.has_note(&held)? {
                page.notes.push(write(&held));
            }
        }
        Ok((page, next))
    }

    pub(super) fn has_note(&self, held: &HeldNote) -> Result<bool, Error> {
        let sql = "SELECT body FROM notes WHERE position = ?";
        let found = self.body::<HeldNote>(sql, [held.position])?;
        Ok(found.is_some_and(|it| it.commitment == held.commitment))
    }
}

impl Store {
    /// Refuses them until both files have read the same chain.
    pub(crate) fn copy_lost_payments(&mut self, page: &LostPayments) -> Result<(), Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        book.check_whole()?;
        if book.progress()?.restored_ms != page.restored_ms {
            return Err(Error::Rereading);
        }
        for order in &page.orders {
            let order: StoredOrder = read(order)?;
            let sql = "INSERT OR IGNORE INTO lost_orders VALUES (?, ?)";
            run(&write, sql, params![order.key.as_str(), pack(&order)])?;
        }
        for held in &page.notes {
            let held: HeldNote = read(held)?;
            if !book.has_note(&held)? && !book.has_lost_note(&held.commitment)? {
                let sql = "INSERT INTO lost_notes VALUES (?, NULL, ?)";
                run(&write, sql, params![held.commitment.0, pack(&held)])?;
                closed::name(book, &held)?;
            }
        }
        if let Some(count) = &page.count {
            count.add_to(book)?;
        }
        if let Some(void) = page.void_rows {
            book.hear_of_void_rows(void)?;
        }
        Ok(write.commit()?)
    }
}
