//! What it takes to withdraw a request.
//!
//! A withdrawal is a void on the ledger. A wallet that can make no transaction has only its file.

use rusqlite::{Transaction, TransactionBehavior};

use super::Judge;
use crate::{Book, Error, HeldNote, Store, store::write::run};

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
    /// Withdraws it in this file alone. The first withdrawal stands, and is dated `time_ms` at the earliest.
    pub(super) fn withdraw(&self, id: &str, time_ms: u64) -> Result<(), Error> {
        let unknown = || Error::NoSuchRequest(id.to_owned());
        let found = self.requested(id)?.ok_or_else(unknown)?;
        if found.settled_by.is_some() || found.awaits_claim {
            return Err(Error::RequestPaid(id.to_owned()));
        }
        let request = found.request.ok_or_else(unknown)?;
        if found.is_withdrawn_here {
            return Ok(());
        }
        // A payment that has been listed does not turn late.
        let sql = "SELECT body FROM requests JOIN notes USING (position) WHERE id = ?";
        let listed = self.bodies::<HeldNote>(sql, [id])?;
        let time_ms = listed.iter().map(|it| it.time_ms).fold(time_ms, u64::max);
        let sql = "INSERT INTO withdrawn_requests VALUES (?, ?)";
        run(&self.connection, sql, (id, time_ms))?;
        self.replace_request(&request)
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
            Some(at) if at <= read_to.clock_ms => Ok(None),
            None if !can_void || found.request.is_none() => {
                book.withdraw(id, read_to.time_ms)?;
                write.commit()?;
                Ok(None)
            }
            _ => Ok(Some(WithdrawalStep::Void)),
        }
    }
}
