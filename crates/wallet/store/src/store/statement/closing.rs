//! Closes a period: the payments that were received in it leave the file, and their pages are used again.
//!
//! A period is a run of the account's transactions. One write ends it, and its payments then leave in
//! many, so a closing that is cut off has closed all of the period or none.
//!
//! What keeps later answers right stays. That is every order with its key, the payment that settled
//! each request, and all the payments of a request that was not simply paid once.

use std::{ops::RangeInclusive, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, TransactionBehavior};
use serde::{Deserialize, Serialize};
use tally_kernel::Condition;

use super::StatementRow;
use crate::{
    Book, Error, HeldNote, PaymentRequest, Store,
    store::{
        arrivals::cursor_of,
        lost::MovedOut,
        unpack,
        write::{put, run},
    },
};

pub(super) const CLOSED: &str = "closed";
pub(super) const PERIOD_END: &str = "period_end";
/// The date up to which each closing was asked for.
const PERIOD_ENDS: &str = "period_ends";
/// One write takes some tens of milliseconds, so that the wallet goes on claiming and paying.
const ROWS_A_WRITE: usize = 1024;

/// Where the closed periods end, in each of the orders in which the file is read.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Closed {
    /// Of their last transaction.
    pub nonce: u64,
    pub time_ms: u64,
    pub statement_cursor: String,
    /// Of the last payment that was claimed in them.
    pub place: u64,
    /// Past that of every note that has left the file.
    pub position: u64,
    /// Of the last arrival that has.
    pub arrival_cursor: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PeriodEnd {
    /// The date up to which the last closing was asked for.
    pub to_ms: u64,
    /// The payments of the transactions up to this nonce have left the file.
    pub moved_out: u64,
}

/// The transactions after the last closing, up to the last that is dated `to_ms` or earlier. A block
/// with a wrong date thus goes with its neighbours.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpenPeriod {
    to_ms: u64,
    after_nonce: u64,
    pub(crate) last_nonce: u64,
    /// Its rows of the statement are those in the blocks up to this one.
    pub last_height: u64,
    /// A statement that is read by date lacks some of them.
    pub(crate) has_stray_dates: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// How many payments this call has moved out.
    pub payments: u64,
    /// [`Book::incoming`] goes on from this one.
    pub cursor: u64,
}

impl Book {
    pub(crate) fn closed(&self) -> Result<Closed, Error> {
        Ok(self.optional_setting(CLOSED)?.unwrap_or_default())
    }

    /// Release 0.5.0 saved only [`Closed`].
    pub(super) fn period_end(&self) -> Result<PeriodEnd, Error> {
        let closed = self.closed()?;
        Ok(self.optional_setting(PERIOD_END)?.unwrap_or(PeriodEnd {
            to_ms: closed.time_ms,
            moved_out: closed.nonce,
        }))
    }

    /// Whether a closing was asked for up to just that date, and not only past it.
    pub fn has_period_ending(&self, to_ms: u64) -> Result<bool, Error> {
        Ok(self.period_ends()?.contains(&to_ms))
    }

    /// Without those that a loss of blocks has opened again.
    fn period_ends(&self) -> Result<Vec<u64>, Error> {
        let last_ms = self.period_end()?.to_ms;
        let mut ends: Vec<u64> = self.optional_setting(PERIOD_ENDS)?.unwrap_or_default();
        ends.retain(|it| *it <= last_ms);
        Ok(ends)
    }

    /// Refuses dates in a closed period. A start of 0 stands for the last closing.
    pub fn check_is_open(&self, dates: &RangeInclusive<u64>) -> Result<(), Error> {
        let closed = 1..=self.period_end()?.to_ms;
        match closed.contains(dates.start()) || closed.contains(dates.end()) {
            true => Err(Error::PeriodClosed {
                cursor: self.closed()?.statement_cursor,
            }),
            false => Ok(()),
        }
    }

    /// What a closing up to `to_ms` would close.
    pub fn period(&self, to_ms: u64) -> Result<OpenPeriod, Error> {
        let _snapshot = self.whole_snapshot()?;
        self.check_is_open(&(0..=to_ms))?;
        if self.lacks_summaries()? {
            return Err(Error::NotRead);
        }
        let (after_nonce, to) = (self.closed()?.nonce, to_ms.min(i64::MAX as u64));
        let sql = "SELECT body FROM statement WHERE nonce > ? AND time_ms <= ? ORDER BY nonce DESC LIMIT 1";
        let last = self.body::<StatementRow>(sql, [after_nonce, to])?;
        let (last_nonce, last_height) = last.map_or((after_nonce, 0), |it| (it.nonce, it.height));
        let sql = "SELECT 1 FROM statement WHERE nonce > ? AND nonce <= ? AND (time_ms <= ? OR time_ms > ?)";
        Ok(OpenPeriod {
            to_ms,
            after_nonce,
            last_nonce,
            last_height,
            has_stray_dates: self
                .exists(sql, [after_nonce, last_nonce, self.period_end()?.to_ms, to])?,
        })
    }

    /// The place of the last payment up to the end of that transaction, or 0.
    pub(super) fn last_payment_through(&self, summary: &StatementRow) -> Result<u64, Error> {
        let mut query = self.connection.prepare_cached(
            "SELECT cursor, body FROM consumed LEFT JOIN notes USING (position)
                WHERE cursor < ? ORDER BY cursor DESC",
        )?;
        let (account, mut rows) = (self.address()?.account, query.query([summary.cursors.1])?);
        while let Some(row) = rows.next()? {
            let body: Option<Vec<u8>> = row.get(1)?;
            match body.map(|it| unpack(&it)).transpose()? {
                Some(held) if self.amount_received(&account, &held)?.is_none() => {}
                _ => return Ok(row.get(0)?),
            }
        }
        Ok(0)
    }

    fn last_row_of(&self, period: &OpenPeriod) -> Result<Option<String>, Error> {
        for nonce in (period.after_nonce + 1..=period.last_nonce).rev() {
            let summary = self.summary(nonce)?.ok_or(Error::NotRead)?;
            let before = self.summary(nonce - 1)?.map_or(0, |it| it.balance);
            if let Some(last) = self.movements(&summary, before, &mut Vec::new())?.pop() {
                return Ok(Some(last.cursor));
            }
        }
        Ok(None)
    }

    fn move_out(
        &self,
        nonce: u64,
        closed: &mut Closed,
        moved: &mut MovedOut,
    ) -> Result<u64, Error> {
        let (db, account, mut count) = (&self.connection, self.address()?.account, 0);
        let summary = self.summary(nonce)?.ok_or(Error::NotRead)?;
        let sql = "SELECT body FROM consumed JOIN notes USING (position) WHERE cursor >= ? AND cursor < ?";
        for held in self.bodies::<HeldNote>(sql, summary.cursors)? {
            if held.note.hold().is_some()
                || self.amount_received(&account, &held)?.is_none()
                || !self.close_request_of(&held)?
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
            closed.position = closed.position.max(held.position + 1);
            if held.note.condition == Condition::Final && held.position >= closed.after_arrivals() {
                closed.arrival_cursor = cursor_of(&held);
            }
            moved.add(&held);
            count += 1;
        }
        // The newest stays for the balance that the next begins with, and one with orders for its receipt.
        if self
            .summary(nonce - 1)?
            .is_some_and(|it| it.places.0 > it.places.1)
        {
            run(db, "DELETE FROM statement WHERE nonce = ?", [nonce - 1])?;
            run(db, "DELETE FROM transactions WHERE nonce = ?", [nonce - 1])?;
        }
        Ok(count)
    }

    /// Whether the file can do without this payment.
    fn close_request_of(&self, held: &HeldNote) -> Result<bool, Error> {
        let (_, id) = PaymentRequest::split_memo(&held.note.memo);
        id.map_or(Ok(true), |id| self.close_request(id, held.commitment))
    }
}

impl Store {
    pub(crate) fn file(&self) -> &Path {
        self.lock.wallet()
    }

    /// Refuses if the period has changed since it was found, or has a payment past the cursor `delivered`.
    pub(crate) fn end_period(
        &mut self,
        period: OpenPeriod,
        delivered: Option<u64>,
    ) -> Result<(), Error> {
        let (book, refuse) = (&self.book, |why: &str| {
            Err(Error::Setup(format!("nothing was closed: {why}")))
        });
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        if book.period(period.to_ms)? != period {
            return refuse("the period has changed since its statement was read");
        }
        let Some(last) = book.summary(period.last_nonce)? else {
            return Ok(());
        };
        let (earlier, moved_out) = (book.closed()?, book.period_end()?.moved_out);
        let place = book.last_payment_through(&last)?.max(earlier.place);
        if let Some(delivered) = delivered
            && place > earlier.place
            && match book.place_of(delivered) {
                Err(Error::UnknownCursor { .. } | Error::PeriodClosed { .. }) => true,
                taken => taken? < place,
            }
        {
            return refuse(
                "the webhook has yet to take some of the period's payments. If you no longer have one, delete the file beside the wallet's whose name ends in -webhook-cursor",
            );
        }
        put(
            &write,
            PERIOD_ENDS,
            &[book.period_ends()?, vec![period.to_ms]].concat(),
        )?;
        let closed = Closed {
            nonce: last.nonce,
            time_ms: last.time_ms,
            statement_cursor: book
                .last_row_of(&period)?
                .unwrap_or(earlier.statement_cursor),
            place,
            ..earlier
        };
        put(&write, CLOSED, &closed)?;
        put(
            &write,
            PERIOD_END,
            &PeriodEnd {
                to_ms: period.to_ms,
                moved_out,
            },
        )?;
        Ok(write.commit()?)
    }

    /// Moves some more of the closed periods' payments out, and says whether that was all.
    pub(crate) fn move_some_out(&mut self, closing: &mut Closing) -> Result<bool, Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        book.whole_snapshot()?;
        let (mut closed, mut end, mut rows) = (book.closed()?, book.period_end()?, 0);
        let mut moved = MovedOut::of(book)?;
        while rows < ROWS_A_WRITE && end.moved_out < closed.nonce {
            end.moved_out += 1;
            let payments = book.move_out(end.moved_out, &mut closed, &mut moved)?;
            closing.payments += payments;
            rows += 1 + payments as usize;
        }
        put(&write, CLOSED, &closed)?;
        put(&write, PERIOD_END, &end)?;
        moved.save(book)?;
        closing.cursor = book.cursors()?.of(closed.place);
        write.commit()?;
        self.listed.floor = closed.position;
        Ok(end.moved_out >= closed.nonce)
    }
}
