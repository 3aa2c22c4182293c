//! The log of the requests that have expired or were withdrawn.
//!
//! No transaction names an expiry, so each file keeps this log itself. An ending's place is its own
//! date, which both files of a pair agree on. One that a file learns of after it has shown later ones
//! goes just behind those. So **nothing ever enters the log before a place that a reader was given**.
//!
//! The tables follow `made_requests`, in which each change moves its row to the end. They are made when
//! events are first asked for, so no other wallet pays for them, and any release may write in between.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, TransactionBehavior};
use tally_protocol::Namespace;

use super::{Judge, ReadTo, RequestStatus};
use crate::{
    Book, Error, PaymentRequest, Store,
    store::{
        rows::{column, pack},
        write::{put, run},
    },
};

const SWEEP: &str = "endings";
const TABLES: &str = "
    CREATE TABLE requests_due (due_ms INTEGER, id TEXT, PRIMARY KEY (due_ms, id)) STRICT, WITHOUT ROWID;
    CREATE TABLE endings (at_ms INTEGER, name INTEGER UNIQUE, after_nonce INTEGER, body BLOB NOT NULL,
        PRIMARY KEY (at_ms, name)) STRICT;
";
/// One write takes some tens of milliseconds, so that the wallet goes on claiming and paying.
const ROWS_A_WRITE: usize = 2048;
/// A withdrawal is dated a little before it is saved, and its place must still be ahead by then.
const WITHDRAWAL_LAG_MS: u64 = 1000;
/// A request that has run out while its payment waits to be claimed is looked at so often.
const LOOK_AGAIN_MS: u64 = 1000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Sweep {
    /// The requests up to this row are in `requests_due`.
    row: i64,
    /// Readers see the log up to this date, and that part never changes.
    shown_to_ms: u64,
    /// Of the chain by which the requests were judged.
    restored_ms: u64,
    /// No ending after this date has another place than its own.
    displaced_to_ms: u64,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::store) struct EndingPlace {
    pub at_ms: u64,
    /// A hash of what has happened to which request.
    pub name: i64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(in crate::store) struct Ending {
    pub id: String,
    pub amount: Option<u64>,
    pub expires: Option<u64>,
    pub is_withdrawal: bool,
    pub time_ms: u64,
}

impl Ending {
    /// A request is withdrawn once, and can expire again after it is renewed.
    fn name(&self) -> i64 {
        let expiry = self.expires.filter(|_| !self.is_withdrawal);
        let hash = Namespace::WalletKey.hash(&("ending", &self.id, expiry));
        i64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }
}

fn due_ms(expires: Option<u64>, withdrawn_ms: Option<u64>) -> Option<u64> {
    let withdrawal = withdrawn_ms.map(|it| it.saturating_add(WITHDRAWAL_LAG_MS));
    let due_ms = withdrawal.or(expires.and_then(|it| it.checked_mul(1000)));
    due_ms.filter(|it| i64::try_from(*it).is_ok())
}

impl Book {
    /// Whether anybody has asked this file for events.
    pub fn keeps_events(&self) -> Result<bool, Error> {
        Ok(self.optional_setting::<Sweep>(SWEEP)?.is_some())
    }

    /// The first ending after `place`, and the last transaction that the file had when it showed that.
    pub(in crate::store) fn ending_after(
        &self,
        place: EndingPlace,
    ) -> Result<Option<(EndingPlace, u64, Ending)>, Error> {
        let Some(sweep) = self.optional_setting::<Sweep>(SWEEP)? else {
            return Ok(None);
        };
        let mut query = self.connection.prepare_cached(
            "SELECT at_ms, name, after_nonce, body FROM endings
                WHERE (at_ms, name) > (?, ?) AND at_ms <= ? ORDER BY at_ms, name LIMIT 1",
        )?;
        let values = (place.at_ms, place.name, sweep.shown_to_ms);
        let mut rows = query.query_and_then(values, |row| {
            let (at_ms, name) = (row.get(0)?, row.get(1)?);
            Ok((EndingPlace { at_ms, name }, row.get(2)?, column(row, 3)?))
        })?;
        rows.next().transpose()
    }

    /// Whether a reader whose next ending is `next` has had all that are out of their own places.
    pub(in crate::store) fn is_past_displaced(
        &self,
        next: Option<EndingPlace>,
    ) -> Result<bool, Error> {
        let sweep = self.optional_setting::<Sweep>(SWEEP)?.unwrap_or_default();
        Ok(next.map_or(sweep.shown_to_ms + 1, |it| it.at_ms) > sweep.displaced_to_ms)
    }

    /// When the next request is to be looked at.
    pub(crate) fn next_request_due(&self) -> Result<Option<u64>, Error> {
        self.value("SELECT min(due_ms) FROM requests_due", [])
    }

    fn put_due(&self, due_ms: u64, id: &str) -> Result<(), Error> {
        let sql = "INSERT OR IGNORE INTO requests_due VALUES (?, ?)";
        run(&self.connection, sql, (due_ms, id))
    }

    /// `at_ms` is the date for which it was queued.
    fn end_request(
        &self,
        judge: &Judge,
        id: String,
        at_ms: u64,
        read_to: ReadTo,
    ) -> Result<(), Error> {
        let found = self.requested_by(judge, &id)?;
        let Some((terms, found)) = found.and_then(|it| Some((it.terms?, it))) else {
            return Ok(());
        };
        // A later change has queued it again.
        let Some(due_ms) = due_ms(terms.expires, found.withdrawn_ms).filter(|it| *it <= at_ms)
        else {
            return Ok(());
        };
        let is_withdrawal = match found.status_as_of(read_to) {
            RequestStatus::Open => return self.put_due(read_to.time_ms + LOOK_AGAIN_MS, &id),
            RequestStatus::Expired => false,
            RequestStatus::Withdrawn => true,
            _ => return Ok(()),
        };
        let ending = Ending {
            id,
            amount: terms.amount,
            expires: terms.expires,
            is_withdrawal,
            time_ms: found.withdrawn_ms.unwrap_or(due_ms),
        };
        let sql = "INSERT OR IGNORE INTO endings VALUES (?, ?, NULL, ?)";
        run(&self.connection, sql, (at_ms, ending.name(), pack(&ending)))
    }
}

impl Store {
    /// Queues some of the requests that have changed, and says whether that was all.
    pub(crate) fn queue_requests(&mut self) -> Result<bool, Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        book.check_whole()?;
        let saved = book.optional_setting::<Sweep>(SWEEP)?;
        let mut has_changed = saved.is_none();
        if has_changed {
            write.execute_batch(TABLES)?;
        }
        let (mut sweep, restored_ms) = (saved.unwrap_or_default(), book.restored_ms()?);
        if sweep.restored_ms < restored_ms {
            // A request whose payment was lost ends after all, and past every place of the old chain.
            (sweep.row, sweep.restored_ms, has_changed) = (0, restored_ms, true);
            run(&write, "DELETE FROM requests_due", [])?;
            run(
                &write,
                "DELETE FROM endings WHERE at_ms > ?",
                [sweep.shown_to_ms],
            )?;
            let sql = "UPDATE endings
                SET after_nonce = min(after_nonce, (SELECT coalesce(max(nonce), 0) FROM statement))";
            run(&write, sql, [])?;
        }
        let earliest_ms = sweep.shown_to_ms.max(sweep.restored_ms) + 1;
        let mut query = book.connection.prepare_cached(
            "SELECT made.rowid, id, body, time_ms FROM made_requests made LEFT JOIN withdrawn_requests USING (id)
                WHERE made.rowid > ? ORDER BY made.rowid LIMIT ?",
        )?;
        let (mut rows, mut count) = (query.query((sweep.row, ROWS_A_WRITE))?, 0);
        while let Some(row) = rows.next()? {
            let request: PaymentRequest =
                column::<String>(row, 2)?.parse().or(Err(Error::Damaged))?;
            if let Some(due_ms) = due_ms(request.expires, row.get(3)?) {
                if due_ms < earliest_ms {
                    sweep.displaced_to_ms = earliest_ms;
                }
                book.put_due(due_ms.max(earliest_ms), &row.get::<_, String>(1)?)?;
            }
            (sweep.row, count, has_changed) = (row.get(0)?, count + 1, true);
        }
        drop(rows);
        if has_changed {
            put(&write, SWEEP, &sweep)?;
            write.commit()?;
        }
        Ok(count < ROWS_A_WRITE)
    }

    /// Judges some of the requests that were due by `read_to`, and says whether that was all.
    pub(crate) fn end_requests(&mut self, read_to: ReadTo) -> Result<bool, Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        book.whole_snapshot()?;
        let (mut sweep, judge) = (book.setting::<Sweep>(SWEEP)?, Judge::new(book)?);
        let mut query = (book.connection).prepare_cached(
            "SELECT due_ms, id FROM requests_due WHERE due_ms <= ? ORDER BY due_ms, id LIMIT ?",
        )?;
        let due = query.query_map((read_to.time_ms, ROWS_A_WRITE), |row| row.try_into())?;
        let due: Vec<(u64, String)> = due.collect::<Result<_, _>>()?;
        let Some((last_ms, last_id)) = due
            .last()
            .cloned()
            .filter(|_| sweep.restored_ms >= self.mark.progress.restored_ms)
        else {
            return Ok(true);
        };
        let sql = "DELETE FROM requests_due WHERE (due_ms, id) <= (?, ?)";
        run(&write, sql, (last_ms, last_id))?;
        let is_all = due.len() < ROWS_A_WRITE;
        for (at_ms, id) in due {
            book.end_request(&judge, id, at_ms, read_to)?;
        }
        // Those of one date are shown together, since the log has them in another order.
        let whole_to_ms = book
            .next_request_due()?
            .map_or(last_ms, |it| last_ms.min(it - 1));
        let sql = "UPDATE endings SET after_nonce = (SELECT coalesce(max(nonce), 0) FROM statement)
            WHERE at_ms > ? AND at_ms <= ?";
        run(&write, sql, [sweep.shown_to_ms, whole_to_ms])?;
        sweep.shown_to_ms = whole_to_ms.max(sweep.shown_to_ms);
        put(&write, SWEEP, &sweep)?;
        write.commit()?;
        Ok(is_all)
    }
}
