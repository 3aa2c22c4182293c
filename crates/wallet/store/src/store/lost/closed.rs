//! Counts the lost payments of closed periods, which neither the file nor the chain has any more.
//!
//! The file counts the payments that it moves out. Those that do not come back when it reads the chain
//! again were lost.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Book, Error, HeldNote, store::write::put};

const MOVED_OUT: &str = "moved_out";
const LOST_UNNAMED: &str = "lost_unnamed";

/// So many payments, in blocks whose chain clock is after the first time and up to the second.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Unnamed {
    count: u64,
    after_ms: u64,
    last_ms: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(in crate::store) struct MovedOut {
    /// Release 0.5.0 did not count those that it moved out, which lie before this position.
    first_position: u64,
    payments: Unnamed,
    /// The chain is being read again, so they are coming back.
    is_returning: bool,
}

impl MovedOut {
    pub fn of(book: &Book) -> Result<Self, Error> {
        Ok(book.optional_setting(MOVED_OUT)?.unwrap_or(Self {
            first_position: book.closed()?.position,
            ..Self::default()
        }))
    }

    pub fn add(&mut self, held: &HeldNote) {
        if held.position >= self.first_position {
            self.payments.count += 1;
            self.payments.last_ms = self.payments.last_ms.max(held.clock_ms);
        }
    }

    pub fn save(&self, book: &Book) -> Result<(), Error> {
        put(&book.connection, MOVED_OUT, self)
    }

    /// Whatever stayed in the file has been set aside, so any other payment of that time has come back.
    fn take_returned(&mut self, book: &Book) -> Result<(), Error> {
        let (account, payments) = (book.address()?.account, &mut self.payments);
        if !self.is_returning || payments.count == 0 {
            return Ok(());
        }
        let sql = "SELECT body FROM notes WHERE position >= ?";
        for held in book.bodies::<HeldNote>(sql, [self.first_position])? {
            if held.clock_ms <= payments.last_ms
                && held.note.hold().is_none()
                && book.amount_received(&account, &held)?.is_some()
                && !book.has_lost_note(&held.commitment)?
            {
                payments.count = payments.count.saturating_sub(1);
                payments.after_ms = payments.after_ms.max(held.clock_ms);
            }
        }
        Ok(())
    }
}

/// Call it before the file's notes are set aside.
pub(super) fn await_return(book: &Book) -> Result<(), Error> {
    let mut moved = MovedOut::of(book)?;
    moved.take_returned(book)?;
    moved.is_returning = true;
    moved.save(book)
}

/// Call it once the chain has been read again, and while the notes are still set aside.
pub(super) fn count_missing(book: &Book) -> Result<(), Error> {
    let (mut moved, mut lost) = (MovedOut::of(book)?, unnamed(book)?);
    moved.take_returned(book)?;
    if moved.is_returning && moved.payments.count > 0 {
        lost.push(moved.payments);
        put(&book.connection, LOST_UNNAMED, &lost)?;
    }
    MovedOut::default().save(book)
}

/// Another file has named a lost payment that this one may have counted.
pub(super) fn name(book: &Book, held: &HeldNote) -> Result<(), Error> {
    let mut lost = unnamed(book)?;
    let holds = |it: &&mut Unnamed| {
        it.count > 0 && it.after_ms < held.clock_ms && held.clock_ms <= it.last_ms
    };
    let Some(counted) = lost.iter_mut().find(holds) else {
        return Ok(());
    };
    counted.count -= 1;
    put(&book.connection, LOST_UNNAMED, &lost)
}

fn unnamed(book: &Book) -> Result<Vec<Unnamed>, Error> {
    Ok(book.optional_setting(LOST_UNNAMED)?.unwrap_or_default())
}

impl Book {
    /// The lost payments that [`lost`](Self::lost) cannot name, since their period had been closed.
    pub fn count_lost_in_closed_periods(&self) -> Result<u64, Error> {
        Ok(unnamed(self)?.iter().map(|it| it.count).sum())
    }
}
