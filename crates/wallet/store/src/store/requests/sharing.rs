//! Copies requests between two wallet files of one account. The ledger knows nothing of a request
//! until it is paid.
//!
//! A pass sends every request, the closed ones first, and then each change. Nothing in a file shows
//! that it is a backup, so each start of a sender begins a new pass, as does any gap.

use std::{collections::BTreeMap, time::Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, TransactionBehavior};
use serde::{Deserialize, Serialize};
use tally_protocol::Hash;

use super::{
    merging::{Extensions, SharedRequest},
    stamped,
};
use crate::{
    Book, Error, HeldNote, PaymentRequest, RequestTerms, Store,
    store::{lost::MovedOut, rows::column, write::put},
};

const COPIED: &str = "requests_copied";
const JUDGED_TO: &str = "judged_to";
/// The partner has taken the requests up to this row.
const AGREED_ROW: &str = "agreed_request_row";
const LED_AT: &str = "led_at";
/// The requests whose extension the partner's file may not make stand, each with the expiry that it would.
const EXTENDING: &str = "extending";
/// The later expiries that both files have had, until [`AGREED_ROW`] covers them. That is saved only now and then.
const EXTENDED: &str = "extended";

/// A place in one pass.
#[derive(
    Debug,
    Clone,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
struct RequestCursor {
    #[serde(rename = "file")]
    pass: i64,
    /// Each change moves its row to the end of the table. It is 0 while closed requests are sent.
    row: i64,
    /// The last closed request that was sent.
    id: String,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RequestChanges {
    from: RequestCursor,
    to: RequestCursor,
    /// Each with the payment that settled it.
    #[serde(default)]
    closed: Vec<(String, Hash)>,
    requests: Vec<SharedRequest>,
    more: bool,
    /// The chain clock at the last payment that the sender read while its requests were the pair's.
    #[serde(default)]
    judged_to_ms: u64,
}

/// The answer to [`RequestChanges`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Copied {
    #[serde(flatten)]
    cursor: RequestCursor,
    /// The receiver's own form of each request of which it has refused a change.
    #[serde(default)]
    kept: Vec<SharedRequest>,
    /// The same for each of which it has refused the closing.
    #[serde(default)]
    reopened: Vec<SharedRequest>,
    /// Each that it has closed, and so can take no change of, with the payment that settled it.
    #[serde(default)]
    closed: Vec<(String, Hash)>,
}

/// How far another file has this one's requests.
#[derive(Debug, Clone, Default)]
pub struct RequestSender {
    /// The receiver's last word.
    copied: RequestCursor,
    /// That is a place in this sender's pass.
    is_in_pass: bool,
    /// The pass lacks none of the requests that were closed up to this row.
    closed_row: i64,
}

impl RequestChanges {
    pub(crate) fn has_closed(&self) -> bool {
        !self.closed.is_empty()
    }

    /// Whether the receiver took them, since they follow what it had.
    pub fn were_taken(&self, answer: &Copied) -> bool {
        self.to == answer.cursor
    }

    /// Whether it now has all that the sender had.
    pub fn were_the_last(&self, answer: &Copied) -> bool {
        self.were_taken(answer) && !self.more
    }
}

impl RequestSender {
    /// Up to `limit` requests. They are given again until an answer comes.
    pub fn poll_changes(&mut self, book: &Book, limit: usize) -> Result<RequestChanges, Error> {
        let closed_row = book.closed_row()?;
        self.is_in_pass &= closed_row <= self.closed_row.max(self.copied.row);
        self.closed_row = closed_row;
        let mut to = match self.is_in_pass {
            true => self.copied.clone(),
            false => RequestCursor {
                pass: rand::random(),
                ..RequestCursor::default()
            },
        };
        let (mut closed, mut requests) = (Vec::new(), Vec::new());
        if to.row == 0 {
            let sql = "SELECT id, settled_by FROM closed_requests WHERE id > ? ORDER BY id LIMIT ?";
            let mut query = book.connection.prepare_cached(sql)?;
            let mut rows = query.query((&to.id, limit))?;
            while let Some(row) = rows.next()? {
                to.id = row.get(0)?;
                closed.push((to.id.clone(), Hash(row.get(1)?)));
            }
        }
        let mut query = book.connection.prepare_cached(
            "SELECT made.rowid, body, time_ms, id FROM made_requests made LEFT JOIN withdrawn_requests USING (id)
            WHERE made.rowid > ? ORDER BY made.rowid LIMIT ?",
        )?;
        let agreed_row: i64 = book.optional_setting(AGREED_ROW)?.unwrap_or_default();
        let (extending, extended) = (book.extending()?, book.extended()?);
        let mut rows = query.query((to.row, limit - closed.len()))?;
        while let Some(row) = rows.next()? {
            to.row = row.get(0)?;
            let id: String = row.get(3)?;
            let before = extending.get(&id).copied().flatten();
            requests.push(SharedRequest {
                uri: column(row, 1)?,
                withdrawn_ms: row.get(2)?,
                was_agreed: to.row <= agreed_row,
                agreed_expiry: before.max(extended.get(&id).copied()),
                is_extending: extending.contains_key(&id),
            });
        }
        Ok(RequestChanges {
            more: closed.len() + requests.len() == limit,
            judged_to_ms: book.optional_setting(JUDGED_TO)?.unwrap_or_default(),
            from: self.copied.clone(),
            to,
            closed,
            requests,
        })
    }

    /// The file must have taken back what `answer` refuses.
    pub fn handle_answer(&mut self, changes: &RequestChanges, answer: Copied) {
        self.is_in_pass = changes.were_taken(&answer);
        self.copied = answer.cursor;
    }
}

impl Copied {
    pub fn refuses_any(&self) -> bool {
        !self.kept.is_empty() || !self.reopened.is_empty() || !self.closed.is_empty()
    }
}

impl Book {
    /// A request's terms, without any later expiry that the pair may yet drop.
    pub fn shared_terms(&self, id: &str) -> Result<Option<RequestTerms>, Error> {
        let Some(terms) = self.requested(id)?.and_then(|it| it.terms) else {
            return Ok(None);
        };
        let expires = self.extending()?.remove(id).unwrap_or(terms.expires);
        Ok(Some(RequestTerms { expires, ..terms }))
    }

    fn extending(&self) -> Result<BTreeMap<String, Option<u64>>, Error> {
        Ok(self.optional_setting(EXTENDING)?.unwrap_or_default())
    }

    fn extended(&self) -> Result<BTreeMap<String, u64>, Error> {
        Ok(self.optional_setting(EXTENDED)?.unwrap_or_default())
    }

    /// Both files have had these requests.
    fn note_extended(&self, requests: &[PaymentRequest]) -> Result<(), Error> {
        if requests.is_empty() {
            return Ok(());
        }
        let mut extended = self.extended()?;
        for request in requests {
            let known = extended.entry(request.id.clone().unwrap_or_default());
            let known = known.or_default();
            *known = request.expires.unwrap_or(u64::MAX).max(*known);
        }
        put(&self.connection, EXTENDED, &extended)
    }

    /// Call it before the request gets another link, which moves it past [`AGREED_ROW`].
    pub(super) fn keep_agreed_expiry(&self, id: &str) -> Result<(), Error> {
        let sql = "SELECT 1 FROM made_requests WHERE id = ? AND rowid <= ?";
        let agreed_row: i64 = self.optional_setting(AGREED_ROW)?.unwrap_or_default();
        match self.exists(sql, (id, agreed_row))? {
            true => self.note_extended(self.made_request(id)?.as_slice()),
            false => Ok(()),
        }
    }

    /// Makes the sender begin a new pass.
    pub(super) fn ask_for_every_request(&self) -> Result<(), Error> {
        put(&self.connection, COPIED, &RequestCursor::default())
    }

    /// When a server last took or kept the lead of a pair on this file, in ms since 1970, or 0.
    pub fn led_at(&self) -> Result<u64, Error> {
        Ok(self.optional_setting(LED_AT)?.unwrap_or_default())
    }
}

impl Store {
    pub(crate) fn set_answers_until(&mut self, until: Option<Instant>) -> Result<(), Error> {
        self.answers_until = until;
        self.note_judged()
    }

    /// Call it in each write that saves notes.
    pub(in crate::store) fn note_judged(&self) -> Result<(), Error> {
        if self.answers_until.is_none_or(|it| it < Instant::now()) {
            return Ok(());
        }
        let (book, sql) = (
            &self.book,
            "SELECT body FROM notes ORDER BY position DESC LIMIT 1",
        );
        let known = book.optional_setting(JUDGED_TO)?.unwrap_or(0);
        let kept_ms = book.body::<HeldNote>(sql, [])?.map_or(0, |it| it.clock_ms);
        match kept_ms.max(MovedOut::of(book)?.last_ms()) {
            newest_ms if newest_ms > known => put(&book.connection, JUDGED_TO, &newest_ms),
            _ => Ok(()),
        }
    }

    /// The request with its [`Book::shared_terms`], if the file has others.
    pub(crate) fn unextended_request(&self, id: &str) -> Result<Option<PaymentRequest>, Error> {
        let (Some(expires), Some(own)) = (
            self.book.extending()?.remove(id),
            self.book.made_request(id)?,
        ) else {
            return Ok(None);
        };
        let keys = Some((&self.keys, self.mark.progress.generation));
        Ok((own.expires != expires).then(|| stamped(&PaymentRequest { expires, ..own }, keys)))
    }

    pub(crate) fn begin_extension(&mut self, id: String, from: RequestTerms) -> Result<(), Error> {
        let mut extending = self.book.extending()?;
        extending.insert(id, from.expires);
        put(&self.book.connection, EXTENDING, &extending)
    }

    pub(crate) fn end_extension(&mut self, request: PaymentRequest) -> Result<(), Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        let mut extending = book.extending()?;
        let id = request.id.as_deref().unwrap_or_default();
        if extending.remove(id).is_some()
            && let Some(own) = book.made_request(id)?
        {
            // So that it is sent again, and the partner's extension ends too.
            book.replace_request(&own)?;
        }
        put(&write, EXTENDING, &extending)?;
        book.note_extended(&[request])?;
        Ok(write.commit()?)
    }

    /// The partner has taken these, and this file has taken back what that refused.
    pub(crate) fn note_agreed(&mut self, changes: &RequestChanges) -> Result<(), Error> {
        let (book, row) = (&self.book, changes.to.row);
        if book.optional_setting(AGREED_ROW)?.unwrap_or(0) >= row {
            return Ok(());
        }
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        let mut later = BTreeMap::new();
        for (id, expiry) in book.extended()? {
            let sql = "SELECT 1 FROM made_requests WHERE id = ? AND rowid > ?";
            later.extend(book.exists(sql, (&id, row))?.then_some((id, expiry)));
        }
        put(&write, EXTENDED, &later)?;
        put(&write, AGREED_ROW, &row)?;
        Ok(write.commit()?)
    }

    pub(crate) fn set_led_at(&mut self, time_ms: u64) -> Result<(), Error> {
        put(&self.book.connection, LED_AT, &time_ms)
    }

    /// Unless the sender `prevails`, this file keeps every answer that it may have given by `now_ms`.
    pub(crate) fn copy_requests(
        &mut self,
        changes: &RequestChanges,
        prevails: bool,
        now_ms: u64,
    ) -> Result<Copied, Error> {
        let (book, from) = (&self.book, &changes.from);
        let (mut kept, mut reopened, mut closed) = (Vec::new(), Vec::new(), Vec::new());
        let mut cursor: RequestCursor = book.optional_setting(COPIED)?.unwrap_or_default();
        // Changes whose answer was lost come again, and what it refused is refused again.
        if from.pass == cursor.pass && *from <= cursor && *from != changes.to {
            let write =
                Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
            let judged_to_ms = if prevails {
                u64::MAX
            } else {
                changes.judged_to_ms
            };
            reopened = book.take_closings(&changes.closed, judged_to_ms)?;
            let open = book.extending()?;
            let mut extensions = Extensions {
                open: open.clone(),
                taken: Vec::new(),
            };
            for request in &changes.requests {
                let before = request.is_extending.then(|| book.own_terms(request));
                let before = before.transpose()?.flatten();
                if prevails {
                    book.yield_to(request)?;
                } else {
                    kept.extend(book.consider(request, judged_to_ms, now_ms)?);
                    closed.extend(book.closing_of(request)?);
                }
                book.follow_extension(request, before, &mut extensions)?;
            }
            book.note_extended(&extensions.taken)?;
            if extensions.open != open {
                put(&write, EXTENDING, &extensions.open)?;
            }
            cursor.clone_from(&changes.to);
            put(&write, COPIED, &cursor)?;
            write.commit()?;
        }
        Ok(Copied {
            cursor,
            kept,
            reopened,
            closed,
        })
    }

    pub(crate) fn take_back_refused(&mut self, answer: &Copied) -> Result<(), Error> {
        let book = &self.book;
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        answer.kept.iter().try_for_each(|it| book.revert_to(it))?;
        answer
            .reopened
            .iter()
            .try_for_each(|it| book.reopen_as(it))?;
        book.take_closings(&answer.closed, u64::MAX)?;
        Ok(write.commit()?)
    }
}
