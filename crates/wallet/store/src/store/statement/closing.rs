//! Closes a period: the payments that were received in it leave the file, and their pages are used again.
//!
//! What keeps later answers right stays. That is every order with its key, the payment that settled
//! each request, and all the payments of a request that was not simply paid once.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, TransactionBehavior};
use serde::{Deserialize, Serialize};

use super::StatementRow;
use crate::{
    Book, Error, HeldNote, PaymentRequest, RequestStatus, Store,
    store::{
        arrivals::cursor_of,
        write::{put, run},
    },
};

const CLOSED: &str = "closed";
/// One write takes some tens of milliseconds, so that the wallet goes on claiming and paying.
const ROWS_A_WRITE: usize = 1024;

/// Where the closed periods end, in each of the orders in which the file is read.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Closed {
    /// Of their last transaction.
    pub nonce: u64,
    pub time_ms: u64,
    pub statement_cursor: String,
    /// Of the last note that was consumed in them.
    pub place: u64,
    /// Past that of every note that has left the file.
    pub position: u64,
    pub arrival_cursor: String,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// How many payments this call has moved out.
    pub payments: u64,
    /// [`Book::incoming`] goes on from this one.
    pub cursor: u64,
}

/// The account is about to be read again from its start.
pub(in crate::store) fn reopen(book: &Book) -> Result<(), Error> {
    run(&book.connection, "DELETE FROM closed_requests", [])?;
    run(
        &book.connection,
        "DELETE FROM settings WHERE name = ?",
        [CLOSED],
    )
}

impl Book {
    pub(crate) fn closed(&self) -> Result<Closed, Error> {
        Ok(self.optional_setting(CLOSED)?.unwrap_or_default())
    }

    pub(crate) fn refuse_closed<T>(&self) -> Result<T, Error> {
        Err(Error::PeriodClosed {
            cursor: self.cursors()?.of(self.closed()?.place),
        })
    }

    fn move_out(&self, summary: &StatementRow, closed: &mut Closed) -> Result<u64, Error> {
        let (db, account, mut count) = (&self.connection, self.address()?.account, 0);
        let last = self.summary(closed.nonce)?;
        let before = last.as_ref().map_or(0, |it| it.balance);
        if let Some(movement) = self.movements(summary, before, &mut Vec::new())?.pop() {
            closed.statement_cursor = movement.cursor;
        }
        let sql = "SELECT body FROM consumed JOIN notes USING (position) WHERE cursor >= ? AND cursor < ?";
        for held in self.bodies::<HeldNote>(sql, summary.cursors)? {
            if held.note.recipient != account
                || held.note.hold().is_some()
                || held.note.change_of().is_some()
                || !self.close_request(&held)?
            {
                continue;
            }
            run(db, "DELETE FROM notes WHERE position = ?", [held.position])?;
            run(
                db,
                "DELETE FROM consumed WHERE position = ?",
                [held.position],
            )?;
            run(
                db,
                "DELETE FROM note_ids WHERE commitment = ?",
                [held.commitment.0],
            )?;
            if held.position >= closed.position {
                (closed.position, closed.arrival_cursor) = (held.position + 1, cursor_of(&held));
            }
            count += 1;
        }
        // The newest stays for the balance that the next begins with, and one with orders for its receipt.
        if last.is_some_and(|it| it.places.0 > it.places.1) {
            run(db, "DELETE FROM statement WHERE nonce = ?", [closed.nonce])?;
            run(
                db,
                "DELETE FROM transactions WHERE nonce = ?",
                [closed.nonce],
            )?;
        }
        (closed.nonce, closed.time_ms) = (summary.nonce, summary.time_ms);
        closed.place = summary.last_place().unwrap_or(closed.place);
        Ok(count)
    }

    /// Whether the file can do without this payment.
    fn close_request(&self, held: &HeldNote) -> Result<bool, Error> {
        let (db, (_, Some(id))) = (
            &self.connection,
            PaymentRequest::split_memo(&held.note.memo),
        ) else {
            return Ok(true);
        };
        let is_paid_once = self.value::<u64>("SELECT count(*) FROM requests WHERE id = ?", [id])?
            == 1
            && self
                .requested(id)?
                .is_some_and(|it| it.status_at(0) == RequestStatus::Paid);
        if is_paid_once {
            run(
                db,
                "INSERT INTO closed_requests VALUES (?, ?)",
                (id, held.commitment.0),
            )?;
            run(db, "DELETE FROM requests WHERE id = ?", [id])?;
            run(db, "DELETE FROM made_requests WHERE id = ?", [id])?;
        }
        Ok(is_paid_once)
    }
}

impl StatementRow {
    fn last_place(&self) -> Option<u64> {
        (self.cursors.0..self.cursors.1).next_back()
    }
}

impl Store {
    /// Closes some more of the transactions up to `to_ms`, and says whether that was all. It refuses to
    /// pass the cursor `delivered`.
    pub(crate) fn close_some(
        &mut self,
        to_ms: u64,
        delivered: Option<u64>,
        closing: &mut Closing,
    ) -> Result<bool, Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        book.whole_snapshot()?;
        let delivered = delivered.map(|it| book.place_of(it)).transpose()?;
        let (mut closed, mut rows, mut outcome) = (book.closed()?, 0, Ok(()));
        while rows < ROWS_A_WRITE
            && let Some(summary) = book
                .summary(closed.nonce + 1)?
                .filter(|it| it.time_ms <= to_ms)
        {
            if delivered.is_some() && summary.last_place() > delivered {
                let why = "the webhook has yet to take some of the period's payments, so it is closed only up to them";
                outcome = Err(Error::Setup(why.to_owned()));
                break;
            }
            let payments = book.move_out(&summary, &mut closed)?;
            closing.payments += payments;
            rows += 1 + payments as usize;
        }
        put(&write, CLOSED, &closed)?;
        closing.cursor = book.cursors()?.of(closed.place);
        write.commit()?;
        self.listed.floor = closed.position;
        outcome.map(|()| rows < ROWS_A_WRITE)
    }
}
