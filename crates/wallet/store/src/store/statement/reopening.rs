//! What a loss of blocks does to the closed periods. They stay closed as far as the chain still holds
//! them, so that no later statement repeats their rows.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    StatementRow,
    closing::{CLOSED, Closed, PERIOD_END, PeriodEnd},
};
use crate::{
    Book, Error,
    store::write::{put, run},
};

const REOPENED: &str = "reopened";
const VOID_AFTER: &str = "statements_void_after";

/// Where they ended, while the chain is read again.
#[derive(BorshSerialize, BorshDeserialize)]
struct Reopened {
    last: StatementRow,
    statement_cursor: String,
    to_ms: u64,
}

fn forget(book: &Book, setting: &str) -> Result<(), Error> {
    run(
        &book.connection,
        "DELETE FROM settings WHERE name = ?",
        [setting],
    )
}

/// The account is about to be read again from its start.
pub(in crate::store) fn reopen(book: &Book) -> Result<(), Error> {
    let closed = book.closed()?;
    if let Some(last) = book.summary(closed.nonce)? {
        let reopened = Reopened {
            last,
            statement_cursor: closed.statement_cursor,
            to_ms: book.period_end()?.to_ms,
        };
        put(&book.connection, REOPENED, &reopened)?;
    }
    forget(book, CLOSED)?;
    forget(book, PERIOD_END)
}

/// It has been read again. The next closing moves the payments out once more.
pub(in crate::store) fn close_again(book: &Book) -> Result<(), Error> {
    book.reopen_unpaid_requests()?;
    let Some(was) = book.optional_setting::<Reopened>(REOPENED)? else {
        return Ok(());
    };
    forget(book, REOPENED)?;
    let (db, survivor) = (&book.connection, last_survivor(book, &was.last)?);
    let is_whole = survivor
        .as_ref()
        .is_some_and(|it| it.transaction == was.last.transaction);
    if !is_whole {
        put(db, VOID_AFTER, &survivor.as_ref().map_or(0, |it| it.height))?;
    }
    let Some(last) = survivor else {
        return Ok(());
    };
    let (to_ms, statement_cursor) = match is_whole {
        true => (was.to_ms, was.statement_cursor),
        false => (was.to_ms.min(last.time_ms), last.cursor(0)),
    };
    let closed = Closed {
        nonce: last.nonce,
        time_ms: last.time_ms,
        statement_cursor,
        place: book.last_payment_through(&last)?,
        ..Closed::default()
    };
    put(db, CLOSED, &closed)?;
    put(
        db,
        PERIOD_END,
        &PeriodEnd {
            to_ms,
            moved_out: 0,
        },
    )
}

/// Every transaction after a restore has higher places than those before it.
fn last_survivor(book: &Book, last: &StatementRow) -> Result<Option<StatementRow>, Error> {
    for nonce in (1..=last.nonce).rev() {
        if let Some(it) = book.summary(nonce)?
            && (it.transaction == last.transaction || it.cursors.0 < last.cursors.0)
        {
            return Ok(Some(it));
        }
    }
    Ok(None)
}

impl Book {
    /// If the network has lost blocks of a closed period: the rows after this height are void in the
    /// statements that were saved before that. The file no longer has them, so [`lost`](Self::lost) does not.
    pub fn statements_void_after(&self) -> Result<Option<u64>, Error> {
        self.optional_setting(VOID_AFTER)
    }

    /// From another file of the account. What this one has found for itself stands.
    pub(in crate::store) fn hear_of_void_statements(&self, after: u64) -> Result<(), Error> {
        match self.statements_void_after()? {
            Some(_) => Ok(()),
            None => put(&self.connection, VOID_AFTER, &after),
        }
    }
}
