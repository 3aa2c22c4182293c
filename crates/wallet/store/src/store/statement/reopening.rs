//! What a loss of blocks does to the closed periods. They stay closed as far as the chain still holds
//! them, so that no later statement repeats their rows.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{
    StatementRow,
    closing::{CLOSED, Closed, PERIOD_END, PeriodEnd},
};
use crate::{
    Book, Error,
    store::write::{put, run},
};

const REOPENED: &str = "reopened";
const VOID_ROWS: &str = "void_rows";

/// What the last loss of a closed period did to the saved statements.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(in crate::store) struct VoidRows {
    after_height: u64,
    /// Higher for a later loss: the place of the last lost transaction, or more than any turn before.
    turn: u64,
}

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
        let void = VoidRows {
            after_height: survivor.as_ref().map_or(0, |it| it.height),
            turn: (book.void_rows()?.map_or(0, |it| it.turn + 1)).max(was.last.cursors.0),
        };
        put(db, VOID_ROWS, &void)?;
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
        Ok(self.void_rows()?.map(|it| it.after_height))
    }

    pub(in crate::store) fn void_rows(&self) -> Result<Option<VoidRows>, Error> {
        self.optional_setting(VOID_ROWS)
    }

    /// From another file of the account.
    pub(in crate::store) fn hear_of_void_rows(&self, heard: VoidRows) -> Result<(), Error> {
        match self.void_rows()?.is_some_and(|it| it.turn >= heard.turn) {
            true => Ok(()),
            false => put(&self.connection, VOID_ROWS, &heard),
        }
    }
}
