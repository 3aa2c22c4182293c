//! The payments that are final as soon as they commit, whether or not they have been claimed.

use serde::Serialize;
use tally_kernel::{Address, Condition};
use tally_protocol::Hash;

use super::{Book, requests::Judge, rows::column};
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

impl Book {
    /// Up to `limit` arrivals in the ledger's order: from the first, or after one's `cursor`.
    pub fn arrivals(&self, after: Option<&str>, limit: usize) -> Result<Vec<Arrival>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let from = after.map_or(Ok(0), |it| self.position_after(it))?;
        let (account, mut judge) = (self.address()?.account, Judge::new(self)?);
        let sql = "SELECT body FROM notes WHERE position >= ? AND position < ? ORDER BY position";
        let mut query = self.connection.prepare_cached(sql)?;
        let (mut rows, mut found) = (query.query([from, self.read_up_to()?])?, Vec::new());
        while found.len() < limit
            && let Some(row) = rows.next()?
        {
            let held: HeldNote = column(row, 0)?;
            if held.note.recipient == account && held.note.condition == Condition::Final {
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
        if closed.position > 0 && cursor == closed.arrival_cursor {
            return Ok(closed.position);
        }
        let position = cursor
            .split_once('.')
            .and_then(|it| it.0.parse::<i64>().ok());
        if position.is_some_and(|it| it < closed.position as i64) {
            return self.refuse_closed();
        }
        let held =
            self.body::<HeldNote>("SELECT body FROM notes WHERE position = ?", [position])?;
        let held = held.filter(|it| cursor_of(it) == cursor);
        held.map(|it| it.position + 1).ok_or(Error::UnknownPage)
    }
}
