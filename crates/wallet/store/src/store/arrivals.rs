//! The payments that are final as soon as they commit, whether or not they have been claimed.

use serde::Serialize;
use tally_kernel::{Address, Condition};
use tally_protocol::Hash;

use super::{Book, requests::Judge, rows::column, statement::closing::Closed};
use crate::{Error, HeldNote};

/// A payment to this account that its payer cannot take back. Its fields are those of an
/// [`Incoming`](crate::Incoming), which it also becomes once it is claimed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Arrival {
    /// Gives the arrivals after this one, on any device of the account.
    pub cursor: String,
    pub note: Hash,
    pub amount: u64,
    pub memo: String,
    pub return_address: Option<Address>,
    pub height: u64,
    pub time_ms: u64,
    pub request: Option<String>,
    pub requested_amount: Option<u64>,
    pub underpaid: Option<bool>,
    pub late: Option<bool>,
}

/// After a loss of blocks another note may have the position.
pub(super) fn cursor_of(held: &HeldNote) -> String {
    format!("{}.{:.8}", held.position, held.commitment)
}

fn position_in(cursor: &str) -> Option<u64> {
    let position: i64 = cursor.split_once('.')?.0.parse().ok()?;
    position.try_into().ok()
}

impl Closed {
    /// The position after the last arrival that has left the file.
    pub(super) fn after_arrivals(&self) -> u64 {
        position_in(&self.arrival_cursor).map_or(0, |it| it + 1)
    }
}

impl Book {
    /// Up to `limit` arrivals in the ledger's order: from the first, or after one's `cursor`.
    pub fn arrivals(&self, after: Option<&str>, limit: usize) -> Result<Vec<Arrival>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let from = after.map_or(Ok(0), |it| self.position_after(it))?;
        // A reader with no cursor begins after the closed periods, of which some payments stay.
        let closed = self.closed()?;
        let hidden = if after.is_none() || from < closed.after_arrivals() {
            closed.place
        } else {
            0
        };
        let (account, mut judge) = (self.address()?.account, Judge::new(self)?);
        let sql = "SELECT body FROM notes LEFT JOIN consumed USING (position)
            WHERE position >= ? AND position < ? AND (cursor IS NULL OR cursor > ?) ORDER BY position";
        let mut query = self.connection.prepare_cached(sql)?;
        let (mut rows, mut found) = (query.query([from, self.read_up_to()?, hidden])?, Vec::new());
        while found.len() < limit
            && let Some(row) = rows.next()?
        {
            let held: HeldNote = column(row, 0)?;
            let is_income = held.note.recipient == account && !crate::is_stand_in(&held.note);
            if is_income && held.note.condition == Condition::Final {
                let paid = judge.judge(0, &held)?;
                found.push(Arrival {
                    cursor: cursor_of(&held),
                    note: paid.note,
                    amount: paid.amount,
                    memo: paid.memo,
                    return_address: paid.return_address,
                    height: paid.height,
                    time_ms: paid.time_ms,
                    request: paid.request,
                    requested_amount: paid.requested_amount,
                    underpaid: paid.underpaid,
                    late: paid.late,
                });
            }
        }
        Ok(found)
    }

    fn position_after(&self, cursor: &str) -> Result<u64, Error> {
        let closed = self.closed()?;
        let position = position_in(cursor).ok_or(Error::UnknownPage)?;
        if cursor == closed.arrival_cursor {
            return Ok(position + 1);
        }
        // One that came before a closed payment and was claimed after the closing is still listed.
        let sql = "SELECT 1 FROM notes LEFT JOIN consumed USING (position)
            WHERE position = ? AND (cursor IS NULL OR cursor > ?)";
        if position < closed.after_arrivals() && !self.exists(sql, [position, closed.place])? {
            return Err(Error::PeriodClosed {
                cursor: closed.arrival_cursor,
            });
        }
        let held =
            self.body::<HeldNote>("SELECT body FROM notes WHERE position = ?", [position])?;
        let held = held.filter(|it| cursor_of(it) == cursor);
        held.map(|it| it.position + 1).ok_or(Error::UnknownPage)
    }
}
