//! What it takes to withdraw a request.
//!
//! A withdrawal is a void on the ledger, and a date in the file. A pair shares the date, which outlasts
//! a loss of the void's block. A wallet that can make no transaction has only the date.

use rusqlite::{Transaction, TransactionBehavior};

use super::{Judge, RequestPayments};
use crate::{Book, Error, HeldNote, PaymentRequest, Store, store::write::run};

/// A block up to which the mailbox has been read, and perhaps further.
#[derive(Clone, Copy)]
pub(crate) struct ReadTo {
    pub time_ms: u64,
    pub clock_ms: u64,
}

/// What must happen before a withdrawal has its answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WithdrawalStep {
    /// Of a payment that its payer can take back until then.
    Claim,
    Void,
}

impl Book {
    /// Withdraws it in this file alone, unless it is paid.
    pub(super) fn withdraw(&self, id: &str, time_ms: u64) -> Result<(), Error> {
        let unknown = || Error::NoSuchRequest(id.to_owned());
        let found = self.requested(id)?.ok_or_else(unknown)?;
        if found.settled_by.is_some() || found.awaits_claim {
            return Err(Error::RequestPaid(id.to_owned()));
        }
        found.request.ok_or_else(unknown)?;
        self.date_withdrawal(id, &Judge::new(self)?.payments_of(id)?, time_ms)
    }

    /// The first date stands. It is as near to `time_ms` as leaves each listed payment its verdict.
    fn date_withdrawal(
        &self,
        id: &str,
        found: &RequestPayments,
        time_ms: u64,
    ) -> Result<(), Error> {
        let (Some(request), None) = (&found.request, found.withdrawn_ms) else {
            return Ok(());
        };
        let (late, in_time): (Vec<_>, Vec<_>) =
            (self.notes_under(id)?.into_iter()).partition(|it| found.follows_withdrawal(it));
        let time_ms = late.iter().map(|it| it.time_ms - 1).fold(time_ms, u64::min);
        let time_ms = in_time.iter().map(|it| it.time_ms).fold(time_ms, u64::max);
        let sql = "INSERT INTO withdrawn_requests VALUES (?, ?)";
        run(&self.connection, sql, (id, time_ms))?;
        self.replace_request(request)
    }

    /// The chain is about to be read again, and may lack some voids. The withdrawals of this file's
    /// requests stand by their dates alone, which a partner can be told, and can refuse.
    pub(in crate::store) fn doubt_withdrawals(&self) -> Result<(), Error> {
        let (db, judge) = (&self.connection, Judge::new(self)?);
        let sql = "SELECT (SELECT time_ms FROM statement ORDER BY nonce DESC LIMIT 1)";
        let Some(newest_ms) = self.value::<Option<u64>>(sql, [])? else {
            return Ok(());
        };
        let (mut query, mut ids) = (db.prepare("SELECT id FROM made_requests")?, Vec::new());
        for id in query.query_map([], |row| row.get::<_, String>(0))? {
            let id = id?;
            ids.extend(self.withdrawal_clock(&id)?.map(|_| id));
        }
        for id in &ids {
            if !self.is_paid_for_good(id)? {
                self.date_withdrawal(id, &judge.payments_of(id)?, newest_ms)?;
            }
            let key = PaymentRequest::withdrawal_key(id);
            run(
                db,
                "UPDATE voided SET clock_ms = 0 WHERE key = ?",
                [key.as_str()],
            )?;
        }
        Ok(())
    }

    fn is_paid_for_good(&self, id: &str) -> Result<bool, Error> {
        let found = Judge::new(self)?.payments_of(id)?;
        let settles = |it: &HeldNote| it.note.reclaim().is_none() && found.meets_terms(it);
        Ok(found.closed_by.is_some()
            || found.settling.is_some()
            || self.unclaimed_payments(id)?.iter().any(settles))
    }
}

impl Store {
    /// `None` once the request is withdrawn.
    pub(crate) fn withdraw_request(
        &mut self,
        id: &str,
        read_to: ReadTo,
        can_void: bool,
    ) -> Result<Option<WithdrawalStep>, Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        let found = book.requested(id)?;
        let found = found.ok_or_else(|| Error::NoSuchRequest(id.to_owned()))?;
        if found.settled_by.is_some() || found.awaits_claim {
            return match book.is_paid_for_good(id)? {
                true => Err(Error::RequestPaid(id.to_owned())),
                false => Ok(Some(WithdrawalStep::Claim)),
            };
        }
        match found.withdrawal_clock_ms {
            Some(at) if at <= read_to.clock_ms => {
                book.date_withdrawal(id, &Judge::new(book)?.payments_of(id)?, read_to.time_ms)?
            }
            None if !can_void || found.request.is_none() => book.withdraw(id, read_to.time_ms)?,
            _ => return Ok(Some(WithdrawalStep::Void)),
        }
        write.commit()?;
        Ok(None)
    }
}
