//! The cursors of claimed payments.
//!
//! The ledger gives each claimed note a place, and most accounts have the same places. So a cursor is
//! the place plus a number of the account's own. Release 0.4.0 gave out bare places, which shops have
//! stored: a payment that was claimed before a later release's first claim keeps that cursor.

use tally_protocol::{Header, MAX_NOTES};

use super::{
    Book,
    write::{put, run},
};
use crate::{Error, Settled, Writer};

/// The setting that holds the first place whose cursor is bound to the account.
const BOUND_FROM: &str = "bound_from";
/// The setting that is there once a release before 0.5.0 has claimed a note.
const HAS_BARE: &str = "has_bare_cursors";
/// Above the places of 2^34 transactions, and low enough that every cursor stays below 2^53, for JavaScript.
const LEAST_OFFSET: u64 = 1 << 44;
const PLACES_A_SECOND: u64 = 1 << 21;

/// The place of the first note that a transaction consumes. A restore that lost blocks moves all
/// later ones up, so that no cursor ever names two payments.
pub(super) fn first_place(nonce: u64, block: &Header) -> u64 {
    (block.restored_ms / 1000) * PLACES_A_SECOND + nonce * MAX_NOTES as u64
}

/// The second in which the chain of the transaction with that first place was last restored, or 0.
pub(super) fn restored_s(nonce: u64, first_place: u64) -> u64 {
    (first_place - nonce * MAX_NOTES as u64) / PLACES_A_SECOND
}

pub(super) fn note_claim(book: &Book, settled: &Settled) -> Result<(), Error> {
    if settled.consumed.is_empty() {
        return Ok(());
    }
    if settled.writer == Writer::Earlier {
        put(&book.connection, HAS_BARE, &true)?;
    } else if book.optional_setting::<u64>(BOUND_FROM)?.is_none() {
        let place = first_place(settled.intent.nonce(), settled.receipt.header());
        put(&book.connection, BOUND_FROM, &place)?;
    }
    Ok(())
}

/// The account's transactions are about to be read again.
pub(super) fn forget_claims(book: &Book) -> Result<(), Error> {
    run(
        &book.connection,
        "DELETE FROM settings WHERE name = ?",
        [BOUND_FROM],
    )
}

#[derive(Clone, Copy)]
pub(super) struct Cursors {
    bound_from: u64,
    offset: u64,
}

impl Cursors {
    pub fn of(self, place: u64) -> u64 {
        place
            + if place >= self.bound_from {
                self.offset
            } else {
                0
            }
    }
}

impl Book {
    pub(super) fn cursors(&self) -> Result<Cursors, Error> {
        let account = self.address()?.account.0;
        let own = u64::from_le_bytes(*account.first_chunk().expect("an id is longer"));
        Ok(Cursors {
            bound_from: self.optional_setting(BOUND_FROM)?.unwrap_or(u64::MAX),
            offset: LEAST_OFFSET + own % LEAST_OFFSET,
        })
    }

    /// A device of 0.4.0 gives bare places for every payment. An account that shows no sign of one has
    /// none of its own: a later release made its first transaction, and every claim.
    fn takes_bare(&self, cursor: u64, Cursors { bound_from, .. }: Cursors) -> Result<bool, Error> {
        Ok(cursor < bound_from
            || bound_from % PLACES_A_SECOND != MAX_NOTES as u64
            || self.optional_setting::<bool>(HAS_BARE)?.is_some())
    }

    /// A cursor that the account does not have would silently skip payments, or hide lost ones.
    pub(crate) fn place_of(&self, cursor: u64) -> Result<u64, Error> {
        let (cursors, closed) = (self.cursors()?, self.closed()?.place);
        let last_up_to = |place: u64| {
            let sql = "SELECT coalesce(max(cursor), 0) FROM consumed WHERE cursor <= ?";
            self.value::<u64>(sql, [i64::try_from(place).unwrap_or(i64::MAX)])
        };
        let bare = self.takes_bare(cursor, cursors)?.then_some(cursor);
        for place in [cursor.checked_sub(cursors.offset), bare]
            .into_iter()
            .flatten()
        {
            if last_up_to(place)?.max(closed) == place {
                return Ok(place);
            }
        }
        if cursor < cursors.of(closed) {
            return Err(Error::PeriodClosed {
                cursor: cursors.of(closed).to_string(),
            });
        }
        let bare = cursor.min(cursors.bound_from - 1);
        let before =
            cursors.of(last_up_to(bare.max(cursor.saturating_sub(cursors.offset)))?.max(closed));
        Err(Error::UnknownCursor { cursor, before })
    }
}
