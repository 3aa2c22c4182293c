//! The payments that the account has claimed.

use std::{ops::Range, sync::Arc};

use serde::Serialize;
use tally_kernel::Address;
use tally_protocol::{AccountId, Hash};

use super::{Book, history::split_memo_of, requests::Judge, unpack};
use crate::{Error, HeldNote, hold_id};

pub(super) const UNDATED: &str = "undated notes";

/// A payment that the account has claimed, and that nobody can take back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Incoming {
    /// Rises with each claimed note. The ledger fixes it, so every device of the account agrees.
    pub cursor: u64,
    pub amount: u64,
    pub memo: String,
    pub return_address: Option<Address>,
    /// The account whose transaction made it, once [`name_payers`](crate::OpenWallet::name_payers) has asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payer: Option<AccountId>,
    pub height: u64,
    pub time_ms: u64,
    pub position: u64,
    pub note: Hash,
    /// The id of the one-time request that it pays.
    pub request: Option<String>,
    /// What that request asked for. Its terms are known if the payment carries their stamp, or this
    /// wallet file made it.
    pub requested_amount: Option<u64>,
    /// It is less than that, so it does not settle the request. `None` if the terms are not known.
    pub underpaid: Option<bool>,
    /// Its block is dated past the expiry, so it does not settle the request. `None` as above.
    pub late: Option<bool>,
    /// The payment that had settled that request already. Where the amount asked for is not known,
    /// it is the first that paid at least as much as this one.
    pub duplicate_of: Option<Hash>,
    /// Only the device that claimed it can read its memo, its request and its return address.
    pub unreadable: bool,
    /// The id of the hold or the mandate that it was captured from.
    pub hold: Option<Hash>,
}

impl Incoming {
    /// As if it met any terms.
    pub(super) fn new(cursor: u64, held: &HeldNote) -> Self {
        let (memo, request) = split_memo_of(&held.note);
        Self {
            cursor,
            amount: held.note.amount,
            memo,
            return_address: held.note.return_address,
            payer: None,
            height: held.height,
            time_ms: held.time_ms,
            position: held.position,
            note: held.commitment,
            request,
            requested_amount: None,
            underpaid: Some(false),
            late: Some(false),
            duplicate_of: None,
            unreadable: false,
            hold: hold_id(&held.note),
        }
    }
}

impl Book {
    /// Up to `limit` claimed payments after `cursor`. Start at 0, then pass the last one's cursor.
    pub fn incoming(&self, cursor: u64, limit: usize) -> Result<Vec<Incoming>, Error> {
        let _snapshot = self.whole_snapshot()?;
        self.incoming_at(self.place_of(cursor)? + 1..i64::MAX as u64, limit)
    }

    pub(super) fn incoming_at(
        &self,
        places: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Incoming>, Error> {
        let (account, mut judge) = (self.address()?.account, Judge::new(self)?);
        let read_up_to = self.read_up_to()?;
        let mut query = self.connection.prepare_cached(
            "SELECT cursor, position, body FROM consumed LEFT JOIN notes USING (position)
                WHERE cursor >= ? AND cursor < ? ORDER BY cursor",
        )?;
        let mut rows = query.query([places.start, places.end])?;
        let mut found = Vec::new();
        while found.len() < limit
            && let Some(row) = rows.next()?
        {
            let body: Option<Vec<u8>> = row.get(2)?;
            match body.map(|body| unpack::<HeldNote>(&body)).transpose()? {
                Some(held) => {
                    let cursor = judge.cursors.of(row.get(0)?);
                    match self.amount_received(&account, &held)? {
                        Some(amount) if held.note.hold().is_some() => {
                            let whole = Incoming::new(cursor, &held);
                            found.push(Incoming { amount, ..whole });
                        }
                        Some(_) => found.push(judge.judge(cursor, &held)?),
                        None => {}
                    }
                }
                // Another device claimed it. To go on before it is read would skip it.
                None if row.get::<_, u64>(1)? >= read_up_to => break,
                _ => {}
            }
        }
        Ok(found)
    }

    /// What a consumed note brought as a sale or a capture. `None` if it was the account's own money.
    pub(super) fn amount_received(
        &self,
        account: &AccountId,
        held: &HeldNote,
    ) -> Result<Option<u64>, Error> {
        Ok(match held.note.hold() {
            _ if held.note.recipient != *account || held.note.change_of().is_some() => None,
            _ if crate::is_stand_in(&held.note) => None,
            Some(_) => Some(self.amount_taken(held)?).filter(|it| *it > 0),
            None => Some(held.note.amount),
        })
    }

    /// The positions that were claimed between these places, and of which the file has no note.
    pub(crate) fn unseen_between(&self, after: u64, end: u64) -> Result<Vec<u64>, Error> {
        let sql = "SELECT position FROM consumed LEFT JOIN notes USING (position)
            WHERE cursor > ? AND cursor < ? AND body IS NULL ORDER BY position";
        let mut query = self.connection.prepare_cached(sql)?;
        let rows = query.query_map([after.min(end), end], |row| row.get(0))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub(super) fn undated_notes(&self) -> Result<Vec<Arc<HeldNote>>, Error> {
        Ok(self.optional_setting(UNDATED)?.unwrap_or_default())
    }

    /// Every note before this position is in the file, if the mailbox or a claim's record shows it.
    pub(crate) fn read_up_to(&self) -> Result<u64, Error> {
        let (progress, undated) = (self.progress()?, self.undated_notes()?);
        let dated_up_to = undated.first().map_or(u64::MAX, |it| it.position);
        Ok(progress.cursor.min(progress.old_cursor).min(dated_up_to))
    }
}
