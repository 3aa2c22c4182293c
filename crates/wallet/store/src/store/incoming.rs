//! The payments that the account has claimed, and the one-time requests that they answer.

use std::collections::HashMap;

use rusqlite::{Transaction, TransactionBehavior};
use serde::Serialize;
use tally_kernel::Address;
use tally_protocol::Hash;

use super::{
    Book, Store,
    history::split,
    rows::{column, pack},
    unpack,
    write::{SAFE_WRITES, run},
};
use crate::{Error, HeldNote, PaymentRequest};

/// Anyone can pay a request, any number of times.
const MOST_PAYMENTS_LISTED: usize = 1000;

/// A payment that the account has claimed, and that nobody can take back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Incoming {
    /// Rises with each claimed note. The ledger fixes it, so every device of the account agrees.
    pub cursor: u64,
    pub amount: u64,
    pub memo: String,
    pub return_address: Option<Address>,
    pub height: u64,
    pub time_ms: u64,
    pub position: u64,
    pub note: Hash,
    /// The id of the one-time request that it pays.
    pub request: Option<String>,
    /// What that request asked for, if it was made with this wallet file.
    pub requested_amount: Option<u64>,
    /// It is less than that, so it does not settle the request. `None` if another file made the
    /// request, so that this one cannot tell.
    pub underpaid: Option<bool>,
    /// The payment that had settled that request already. Where the amount asked for is not known,
    /// it is the first that paid at least as much as this one.
    pub duplicate_of: Option<Hash>,
}

/// A one-time request, and what has been paid under its id.
#[derive(Debug, Clone)]
pub struct Requested {
    /// Absent if another device made it.
    pub request: Option<PaymentRequest>,
    /// The first claimed payment that covers it.
    pub settled_by: Option<Hash>,
    /// The first 1,000 claimed payments.
    pub payments: Vec<Incoming>,
    /// An unclaimed note covers it.
    pub awaits_claim: bool,
}

impl Requested {
    /// Whether it had expired unpaid by that date, if the mailbox has been read up to then.
    pub fn has_lapsed_by(&self, time_ms: u64) -> bool {
        let expires = self.request.as_ref().and_then(|it| it.expires);
        let is_paid = self.settled_by.is_some() || self.awaits_claim;
        !is_paid && expires.is_some_and(|at| at <= time_ms / 1000)
    }
}

/// The claimed payments under one id, with their cursors and in that order.
struct RequestPayments {
    request: Option<PaymentRequest>,
    payments: Vec<(u64, HeldNote)>,
    /// Where those stand that paid more than all before them.
    highs: Vec<usize>,
}

impl RequestPayments {
    fn first_of_at_least(&self, amount: u64) -> Option<&(u64, HeldNote)> {
        let is_less = |at: &usize| self.payments[*at].1.note.amount < amount;
        let at = self.highs.get(self.highs.partition_point(is_less))?;
        Some(&self.payments[*at])
    }

    fn asked(&self) -> Option<u64> {
        self.request.as_ref()?.amount
    }
}

impl Book {
    /// Up to `limit` claimed payments after `cursor`. Start at 0, then pass the last one's cursor.
    pub fn incoming(&self, cursor: u64, limit: usize) -> Result<Vec<Incoming>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let account = self.address()?.account;
        self.check_cursor(cursor)?;
        let read_up_to = self.read_up_to()?;
        let mut query = self.connection.prepare_cached(
            "SELECT cursor, position, body FROM consumed LEFT JOIN notes USING (position)
                WHERE cursor > ? ORDER BY cursor",
        )?;
        let mut rows = query.query([i64::try_from(cursor).unwrap_or(i64::MAX)])?;
        let (mut found, mut answers) = (Vec::new(), HashMap::new());
        while found.len() < limit
            && let Some(row) = rows.next()?
        {
            let body: Option<Vec<u8>> = row.get(2)?;
            match body.map(|body| unpack::<HeldNote>(&body)).transpose()? {
                Some(held) if held.note.recipient == account => {
                    let id = PaymentRequest::split_memo(&held.note.memo).1;
                    if let Some(id) = id.filter(|id| !answers.contains_key(*id)) {
                        answers.insert(id.to_owned(), self.answers(id)?);
                    }
                    found.push(claimed(row.get(0)?, &held, id.map(|id| &answers[id])));
                }
                // Another device claimed it. To go on before it is read would skip it.
                None if row.get::<_, u64>(1)? >= read_up_to => break,
                _ => {}
            }
        }
        Ok(found)
    }

    /// The positions that were claimed between these cursors, and of which the file has no note.
    pub(crate) fn unseen_between(&self, after: u64, end: u64) -> Result<Vec<u64>, Error> {
        let sql = "SELECT position FROM consumed LEFT JOIN notes USING (position)
            WHERE cursor > ? AND cursor < ? AND body IS NULL ORDER BY position";
        let mut query = self.connection.prepare_cached(sql)?;
        let rows = query.query_map([after.min(end), end], |row| row.get(0))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    /// Every note of the mailbox before this position is in the file.
    pub(super) fn read_up_to(&self) -> Result<u64, Error> {
        let progress = self.progress()?;
        Ok(progress.cursor.min(progress.old_cursor))
    }

    /// `None` if the wallet has neither made a request with that id nor claimed a payment under it.
    pub fn requested(&self, id: &str) -> Result<Option<Requested>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let answers = self.answers(id)?;
        let payments = answers.payments.iter().take(MOST_PAYMENTS_LISTED);
        let payments = payments.map(|(cursor, held)| claimed(*cursor, held, Some(&answers)));
        // Of another device's request, nothing says which payment is enough.
        let enough = answers.request.as_ref().map(|it| it.amount.unwrap_or(1));
        let settled_by = enough.and_then(|it| answers.first_of_at_least(it));
        let sql = "SELECT body FROM requests JOIN open_notes USING (position)
            JOIN notes USING (position) WHERE id = ?";
        let unclaimed = self.bodies::<HeldNote>(sql, [id])?;
        let covers = |held: &HeldNote| enough.is_some_and(|it| held.note.amount >= it);
        let requested = Requested {
            awaits_claim: unclaimed.iter().any(covers),
            settled_by: settled_by.map(|(_, held)| held.commitment),
            payments: payments.collect(),
            request: answers.request,
        };
        Ok(Some(requested).filter(|it| it.request.is_some() || !it.payments.is_empty()))
    }

    /// Keeps a one-time request, to hold its payments against. It works while another process pays.
    pub fn remember_request(&self, request: &PaymentRequest) -> Result<(), Error> {
        if request.id.is_none() {
            return self.check_request(request);
        }
        self.connection.execute_batch(SAFE_WRITES)?;
        let write = Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        self.check_request(request)?;
        self.put_request(request)?;
        Ok(write.commit()?)
    }

    /// An id keeps its amount. Its first link may have been paid unseen, or be paid yet, and that
    /// payment would change meaning.
    pub(crate) fn check_request(&self, request: &PaymentRequest) -> Result<(), Error> {
        request.check_whole()?;
        let earlier = request.id.as_deref().map(|id| self.made_request(id));
        check_against(request, earlier.transpose()?.iter().flatten())
    }

    /// Of two links under one id, it keeps the first one's amount, and the later expiry.
    pub(super) fn put_request(&self, request: &PaymentRequest) -> Result<(), Error> {
        let Some(id) = &request.id else {
            return Ok(());
        };
        let end = |it: &PaymentRequest| it.expires.unwrap_or(u64::MAX);
        let stays = |it: PaymentRequest| it.amount != request.amount || end(&it) > end(request);
        if self.made_request(id)?.is_some_and(stays) {
            return Ok(());
        }
        let values = rusqlite::params![id, pack(&request.to_string())];
        run(
            &self.connection,
            "REPLACE INTO made_requests VALUES (?, ?)",
            values,
        )
    }

    fn made_request(&self, id: &str) -> Result<Option<PaymentRequest>, Error> {
        let uri: Option<String> = self.body("SELECT body FROM made_requests WHERE id = ?", [id])?;
        uri.map(|it| it.parse().or(Err(Error::Damaged))).transpose()
    }

    fn answers(&self, id: &str) -> Result<RequestPayments, Error> {
        let mut answers = RequestPayments {
            request: self.made_request(id)?,
            payments: Vec::new(),
            highs: Vec::new(),
        };
        let mut query = self.connection.prepare_cached(
            "SELECT cursor, body FROM requests JOIN consumed USING (position)
                JOIN notes USING (position) WHERE id = ? ORDER BY cursor",
        )?;
        let (mut rows, mut most) = (query.query([id])?, 0);
        while let Some(row) = rows.next()? {
            let held: HeldNote = column(row, 1)?;
            if held.note.amount > most {
                most = held.note.amount;
                answers.highs.push(answers.payments.len());
            }
            answers.payments.push((row.get(0)?, held));
        }
        Ok(answers)
    }
}

impl Store {
    /// The request is saved with the next changes, unless another process takes its id first.
    pub(crate) fn add_request(&mut self, request: &PaymentRequest) -> Result<(), Error> {
        self.book().check_request(request)?;
        check_against(request, &self.new_requests)?;
        if request.id.is_some() {
            self.new_requests.push(request.clone());
        }
        Ok(())
    }
}

fn check_against<'a>(
    request: &PaymentRequest,
    earlier: impl IntoIterator<Item = &'a PaymentRequest>,
) -> Result<(), Error> {
    let differs = |it: &PaymentRequest| it.id == request.id && it.amount != request.amount;
    match &request.id {
        Some(id) if earlier.into_iter().any(differs) => Err(Error::IdReused(id.clone())),
        _ => Ok(()),
    }
}

fn claimed(cursor: u64, held: &HeldNote, answers: Option<&RequestPayments>) -> Incoming {
    let ((memo, request), amount) = (split(&held.note.memo), held.note.amount);
    let asked = answers.and_then(RequestPayments::asked);
    let first = answers.and_then(|it| it.first_of_at_least(asked.unwrap_or(amount)));
    let is_known = answers.is_none_or(|it| it.request.is_some());
    let earlier = first.filter(|(at, _)| *at < cursor);
    Incoming {
        cursor,
        amount,
        memo,
        return_address: held.note.return_address,
        height: held.height,
        time_ms: held.time_ms,
        position: held.position,
        note: held.commitment,
        request,
        requested_amount: asked,
        underpaid: is_known.then(|| asked.is_some_and(|asked| amount < asked)),
        duplicate_of: earlier.map(|(_, held)| held.commitment),
    }
}
