//! Counts the lost payments of closed periods, which neither the file nor the chain has any more.
//!
//! The file counts the payments that it moves out. Those that do not come back when it reads the chain
//! again were lost.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_protocol::AccountId;

use crate::{
    Book, Error, HeldNote,
    store::{
        rows::pack,
        write::{put, run},
    },
};

const MOVED_OUT: &str = "moved_out";
const LOST_UNNAMED: &str = "lost_unnamed";

/// So many payments, in blocks whose chain clock is after the first time and up to the second.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
    /// While the chain is read again: how many other payments of that time the file had known.
    others: Option<u64>,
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

    /// The chain clock at the newest.
    pub fn last_ms(&self) -> u64 {
        self.payments.last_ms
    }

    pub fn save(&self, book: &Book) -> Result<(), Error> {
        put(&book.connection, MOVED_OUT, self)
    }

    /// A revocable payment that has come back unclaimed is set aside like one that had stayed in the file.
    fn name_lost_claims(&self, book: &Book) -> Result<(), Error> {
        let account = book.address()?.account;
        let sql = "SELECT body FROM notes WHERE position NOT IN (SELECT position FROM consumed)";
        for held in book.bodies::<HeldNote>(sql, [])? {
            if held.note.reclaim().is_some() && self.may_hold(book, &account, &held)? {
                let sql = "INSERT OR IGNORE INTO lost_notes VALUES (?, 0, ?)";
                run(&book.connection, sql, (held.commitment.0, pack(&held)))?;
            }
        }
        Ok(())
    }

    fn may_hold(&self, book: &Book, account: &AccountId, held: &HeldNote) -> Result<bool, Error> {
        Ok(held.position >= self.first_position
            && held.clock_ms <= self.payments.last_ms
            && held.note.hold().is_none()
            && book.amount_received(account, held)?.is_some())
    }

    /// The payments of that time which the file has or calls lost, and the clock of the last that it has.
    fn count_known(&self, book: &Book) -> Result<(u64, u64), Error> {
        let (account, mut known) = (book.address()?.account, HashMap::new());
        for (table, is_there) in [("lost_notes", false), ("notes", true)] {
            for held in book.bodies::<HeldNote>(&format!("SELECT body FROM {table}"), [])? {
                if self.may_hold(book, &account, &held)? {
                    known.insert(held.commitment, held.clock_ms * u64::from(is_there));
                }
            }
        }
        Ok((known.len() as u64, known.into_values().max().unwrap_or(0)))
    }
}

/// The chain is about to be read again, perhaps from the middle of another such reading.
pub(super) fn await_return(book: &Book) -> Result<(), Error> {
    let mut moved = MovedOut::of(book)?;
    if moved.others.is_none() && moved.payments.count > 0 {
        moved.others = Some(moved.count_known(book)?.0);
    }
    moved.save(book)
}

/// It has been read again.
pub(super) fn count_missing(book: &Book) -> Result<(), Error> {
    let (moved, mut lost) = (MovedOut::of(book)?, unnamed(book)?);
    if let Some(others) = moved.others {
        let (known, after_ms) = moved.count_known(book)?;
        moved.name_lost_claims(book)?;
        lost.push(Unnamed {
            count: (moved.payments.count + others).saturating_sub(known),
            after_ms,
            ..moved.payments
        });
        lost.retain(|it| it.count > 0);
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

/// What a file tells another of the lost payments that it cannot name.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct LostCount {
    unnamed: Unnamed,
    named: u64,
}

impl LostCount {
    pub fn of(book: &Book) -> Result<Self, Error> {
        let join = |one: Unnamed, other: Unnamed| Unnamed {
            count: one.count + other.count,
            after_ms: one.after_ms.min(other.after_ms),
            last_ms: one.last_ms.max(other.last_ms),
        };
        Ok(Self {
            unnamed: unnamed(book)?.into_iter().reduce(join).unwrap_or_default(),
            named: count_named(book)?,
        })
    }

    /// The file has taken the payments that the sender names, so any more that it names are among these.
    pub fn add_to(&self, book: &Book) -> Result<(), Error> {
        let own = Self::of(book)?;
        let known = own.unnamed.count + own.named.saturating_sub(self.named);
        let count = self.unnamed.count.saturating_sub(known);
        if count == 0 {
            return Ok(());
        }
        let mut lost = unnamed(book)?;
        lost.push(Unnamed {
            count,
            ..self.unnamed
        });
        put(&book.connection, LOST_UNNAMED, &lost)
    }
}

/// Without those of which only the claim was lost.
fn count_named(book: &Book) -> Result<u64, Error> {
    let mut count = 0;
    for held in book.bodies::<HeldNote>("SELECT body FROM lost_notes", [])? {
        count += u64::from(!book.has_note(&held)?);
    }
    Ok(count)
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
