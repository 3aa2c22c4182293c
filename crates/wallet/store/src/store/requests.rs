//! The one-time requests that the account has made, and the payments under their ids.

mod endings;
mod listing;
mod merging;
mod sharing;
mod withdrawing;

use std::{collections::HashMap, rc::Rc};

use rusqlite::{Transaction, TransactionBehavior};
use serde::{Deserialize, Serialize};
use tally_protocol::Hash;

pub(super) use self::endings::{Ending, EndingPlace};
pub(crate) use self::withdrawing::{ReadTo, WithdrawalStep};
pub use self::{
    listing::RequestPage,
    sharing::{Copied, RequestChanges, RequestSender},
};
use super::{
    Book, Incoming, Store,
    cursors::Cursors,
    piles::{By, Piles},
    rows::{pack, unpack},
    vault::Vault,
    write::{SAFE_WRITES, put, run},
};
use crate::{Error, Generation, HeldNote, Keys, PaymentRequest, RequestTerms, StampedTerms};

/// Anyone can pay a request, any number of times.
const MOST_PAYMENTS_LISTED: usize = 1000;

/// The setting that holds the highest row that a closing has deleted from `made_requests`.
const CLOSED_ROW: &str = "closed_request_row";

/// A one-time request, and what has been paid under its id.
#[derive(Debug, Clone)]
pub struct Requested {
    /// Absent if another wallet file made it.
    pub request: Option<PaymentRequest>,
    /// Those of `request`, or else those that a payment carries.
    pub terms: Option<RequestTerms>,
    /// The first claimed payment that met the terms of its link.
    pub settled_by: Option<Hash>,
    /// How much of that payment has been given back.
    pub refunded: u64,
    /// The first 1,000 claimed payments.
    pub payments: Vec<Incoming>,
    /// An unclaimed note meets its terms.
    awaits_claim: bool,
    /// By a date in this file, whatever the ledger has.
    withdrawn_ms: Option<u64>,
    /// The chain clock at its withdrawal on the ledger.
    pub(crate) withdrawal_clock_ms: Option<u64>,
    is_closed: bool,
    /// `settled_by` paid a link whose amount is not that of `terms`.
    is_for_another_amount: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestStatus {
    Open,
    Paid,
    Expired,
    Withdrawn,
    /// It was paid in a period that has been closed since.
    Closed,
    /// Another device gave the id another amount, and that link was paid.
    Conflict,
    /// Its terms are not known.
    MadeElsewhere,
}

impl Requested {
    /// `time_ms` is the date of a block up to which the mailbox has been read.
    pub fn status_at(&self, time_ms: u64) -> RequestStatus {
        let is_withdrawn = self.withdrawn_ms.is_some() || self.withdrawal_clock_ms.is_some();
        match (self.terms, self.settled_by) {
            _ if self.is_closed => RequestStatus::Closed,
            (_, None) if is_withdrawn && !self.awaits_claim => RequestStatus::Withdrawn,
            (None, _) => RequestStatus::MadeElsewhere,
            (_, Some(_)) if self.is_for_another_amount => RequestStatus::Conflict,
            (_, Some(_)) => RequestStatus::Paid,
            (Some(terms), None) if terms.has_expired_by(time_ms) && !self.awaits_claim => {
                RequestStatus::Expired
            }
            _ => RequestStatus::Open,
        }
    }
}

/// The claimed payments under one id, and what it takes to judge them.
struct RequestPayments {
    request: Option<PaymentRequest>,
    /// The date of the last block in which a payment could settle it, if this file has withdrawn it.
    withdrawn_ms: Option<u64>,
    withdrawal_clock_ms: Option<u64>,
    /// The payment that settled it in a closed period.
    closed_by: Option<Hash>,
    keys: Option<Rc<(Keys, Generation)>>,
    /// With their cursors, and in that order.
    payments: Vec<(u64, HeldNote)>,
    /// The first that a payment carries.
    first_stamped: Option<RequestTerms>,
    /// Where the first stands that met its terms.
    settling: Option<usize>,
    /// Where those stand that paid more than all before them.
    highs: Vec<usize>,
}

impl RequestPayments {
    /// The terms of the link that a note pays. A later link for the same amount extends an earlier one.
    fn terms_of(&self, held: &HeldNote) -> Option<RequestTerms> {
        match (
            self.stamped_terms(held),
            self.request.as_ref().map(PaymentRequest::terms),
        ) {
            (Some(stamped), Some(own))
                if own.amount == stamped.amount && own.outlasts(&stamped) =>
            {
                Some(own)
            }
            (stamped, own) => stamped.or(own),
        }
    }

    fn stamped_terms(&self, held: &HeldNote) -> Option<RequestTerms> {
        let (_, stamped, id) = PaymentRequest::read_memo(&held.note.memo);
        let (StampedTerms(terms, stamp), (keys, generation)) = (stamped?, self.keys.as_deref()?);
        (terms.stamp(id?, keys, *generation) == stamp).then_some(terms)
    }

    /// A payment whose own terms are not known is held against those of another under the same id.
    fn meets_terms(&self, held: &HeldNote) -> bool {
        let are_met = |it: RequestTerms| !it.is_short(held.note.amount) && !self.is_late(it, held);
        self.terms_of(held)
            .or(self.first_stamped)
            .is_some_and(are_met)
    }

    fn is_late(&self, terms: RequestTerms, held: &HeldNote) -> bool {
        terms.has_expired_by(held.time_ms) || self.follows_withdrawal(held)
    }

    fn follows_withdrawal(&self, held: &HeldNote) -> bool {
        self.withdrawn_ms.is_some_and(|at| at < held.time_ms)
            || (self.withdrawal_clock_ms).is_some_and(|at| at < held.clock_ms)
    }

    fn first_of_at_least(&self, amount: u64) -> Option<usize> {
        let is_less = |at: &usize| self.payments[*at].1.note.amount < amount;
        self.highs.get(self.highs.partition_point(is_less)).copied()
    }

    fn judge(&self, cursor: u64, held: &HeldNote) -> Incoming {
        let (terms, amount) = (self.terms_of(held), held.note.amount);
        let first = match terms {
            Some(_) => self.settling,
            None => self.first_of_at_least(amount),
        };
        let earlier = first
            .map(|at| &self.payments[at])
            .filter(|(at, _)| *at < cursor);
        let requested_amount = terms.and_then(|it| it.amount);
        // A partner's closing can be all that this file knows of the request.
        if self.closed_by == Some(held.commitment) {
            return Incoming {
                requested_amount,
                ..Incoming::new(cursor, held)
            };
        }
        Incoming {
            requested_amount,
            underpaid: terms.map(|it| it.is_short(amount)),
            late: (terms.map(|it| self.is_late(it, held)))
                .or(self.follows_withdrawal(held).then_some(true)),
            duplicate_of: self.closed_by.or(earlier.map(|(_, held)| held.commitment)),
            ..Incoming::new(cursor, held)
        }
    }
}

/// Holds the payments of one page against their requests.
pub(super) struct Judge<'a> {
    book: &'a Book,
    keys: Option<Rc<(Keys, Generation)>>,
    pub cursors: Cursors,
    piles: Option<Piles>,
    requests: HashMap<String, RequestPayments>,
}

impl<'a> Judge<'a> {
    pub fn new(book: &'a Book) -> Result<Self, Error> {
        Ok(Self {
            book,
            keys: book.stamping_keys()?.map(Rc::new),
            cursors: book.cursors()?,
            piles: book.piles()?,
            requests: HashMap::new(),
        })
    }

    pub fn judge(&mut self, cursor: u64, held: &HeldNote) -> Result<Incoming, Error> {
        let Some(id) = PaymentRequest::split_memo(&held.note.memo).1 else {
            return Ok(Incoming::new(cursor, held));
        };
        if !self.requests.contains_key(id) {
            let claimed = (cursor > 0).then_some((cursor, held));
            self.requests
                .insert(id.to_owned(), self.payments_beside(id, claimed)?);
        }
        Ok(self.requests[id].judge(cursor, held))
    }

    fn payments_of(&self, id: &str) -> Result<RequestPayments, Error> {
        self.payments_beside(id, None)
    }

    /// Most requests have one payment. If that is at hand as `claimed`, it is not read again.
    fn payments_beside(
        &self,
        id: &str,
        claimed: Option<(u64, &HeldNote)>,
    ) -> Result<RequestPayments, Error> {
        let mut query = self.book.connection.prepare_cached(
            "SELECT (SELECT body FROM made_requests WHERE id = ?1), (SELECT time_ms FROM withdrawn_requests WHERE id = ?1),
                (SELECT nullif(clock_ms, 0) FROM voided WHERE key = ?2), (SELECT settled_by FROM closed_requests WHERE id = ?1)",
        )?;
        let values = [id, &PaymentRequest::withdrawal_key(id).to_string()];
        let (uri, withdrawn_ms, withdrawal_clock_ms, closed_by): (
            Option<Vec<u8>>,
            _,
            _,
            Option<_>,
        ) = query.query_one(values, |row| row.try_into())?;
        let request = uri.map(|it| unpack::<String>(&it)?.parse().or(Err(Error::Damaged)));
        let mut found = RequestPayments {
            request: request.transpose()?,
            withdrawn_ms,
            withdrawal_clock_ms,
            closed_by: closed_by.map(Hash),
            keys: self.keys.clone(),
            payments: Vec::new(),
            first_stamped: None,
            settling: None,
            highs: Vec::new(),
        };
        let positions = self.book.positions_under(self.piles.as_ref(), id)?;
        found.payments = match claimed.filter(|(_, held)| positions == [held.position]) {
            Some((cursor, held)) => vec![(cursor, held.clone())],
            None => self.claimed_among(self.book.notes_among(positions, id)?)?,
        };
        let mut most = 0;
        for (at, (_, held)) in found.payments.iter().enumerate() {
            if held.note.amount > most {
                most = held.note.amount;
                found.highs.push(at);
            }
        }
        found.first_stamped = found
            .payments
            .iter()
            .find_map(|(_, held)| found.stamped_terms(held));
        found.settling = found
            .payments
            .iter()
            .position(|(_, held)| found.meets_terms(held));
        Ok(found)
    }

    fn claimed_among(&self, notes: Vec<HeldNote>) -> Result<Vec<(u64, HeldNote)>, Error> {
        let sql = "SELECT (SELECT cursor FROM consumed WHERE position = ?)";
        let mut claimed = Vec::new();
        for held in notes {
            if let Some(place) = self.book.value(sql, [held.position])? {
                claimed.push((self.cursors.of(place), held));
            }
        }
        claimed.sort_by_key(|it| it.0);
        Ok(claimed)
    }
}

impl Book {
    /// `None` unless the wallet has made a request with that id, or the account has withdrawn one or
    /// claimed a payment under it.
    pub fn requested(&self, id: &str) -> Result<Option<Requested>, Error> {
        let _snapshot = self.whole_snapshot()?;
        self.requested_by(&Judge::new(self)?, id)
    }

    fn requested_by(&self, judge: &Judge, id: &str) -> Result<Option<Requested>, Error> {
        let found = judge.payments_of(id)?;
        let unclaimed = self.unclaimed_payments(id)?;
        let settling = found.settling.map(|at| &found.payments[at].1);
        let mut notes = settling
            .into_iter()
            .chain(found.payments.iter().map(|(_, held)| held));
        let paid_terms = notes.find_map(|it| found.terms_of(it));
        let terms = found
            .request
            .as_ref()
            .map(PaymentRequest::terms)
            .or(paid_terms);
        let payments = found.payments.iter().take(MOST_PAYMENTS_LISTED);
        let settled_by = found.closed_by.or(settling.map(|held| held.commitment));
        let requested = Requested {
            terms,
            settled_by,
            refunded: settled_by.map_or(Ok(0), |it| self.refunded(&it))?,
            is_closed: found.closed_by.is_some(),
            payments: payments
                .map(|(cursor, held)| found.judge(*cursor, held))
                .collect(),
            awaits_claim: unclaimed.iter().any(|it| found.meets_terms(it)),
            withdrawn_ms: found.withdrawn_ms,
            withdrawal_clock_ms: found.withdrawal_clock_ms,
            is_for_another_amount: paid_terms.map(|it| it.amount) != terms.map(|it| it.amount),
            request: found.request,
        };
        Ok(Some(requested).filter(|it| {
            it.is_closed
                || it.request.is_some()
                || it.withdrawal_clock_ms.is_some()
                || !it.payments.is_empty()
        }))
    }

    /// Keeps a one-time request, to hold its payments against, and gives it its stamp. It works while
    /// another process pays.
    pub fn remember_request(&self, request: &PaymentRequest) -> Result<PaymentRequest, Error> {
        let keys = self.stamping_keys()?;
        let request = stamped(request, keys.as_ref().map(|(keys, at)| (keys, *at)));
        if request.id.is_none() {
            return self.check_request(&request).map(|()| request);
        }
        self.connection.execute_batch(SAFE_WRITES)?;
        let write = Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        self.check_request(&request)?;
        self.put_request(&request)?;
        write.commit()?;
        Ok(request)
    }

    pub(super) fn stamping_keys(&self) -> Result<Option<(Keys, Generation)>, Error> {
        Ok(match self.setting("keys")? {
            Vault::Plain(keys) => Some((keys, self.progress()?.generation)),
            Vault::Sealed { .. } => None,
        })
    }

    /// Refuses a request that would change the meaning of a payment under its id: one with another
    /// amount, since the first link may have been paid unseen, and one for which a late payment is in time.
    fn check_request(&self, request: &PaymentRequest) -> Result<(), Error> {
        request.check_whole()?;
        let Some(id) = &request.id else {
            return Ok(());
        };
        if !self.knows_id(id)? && self.withdrawal_clock(id)?.is_none() {
            return Ok(());
        }
        let (found, new) = (Judge::new(self)?.payments_of(id)?, request.terms());
        check_against(request, &found.request)?;
        if found.closed_by.is_some() {
            return Err(Error::RequestClosed(id.clone()));
        }
        // A withdrawal that came too late has ended nothing.
        let is_ended = found.withdrawal_clock_ms.is_some() && found.settling.is_none();
        if is_ended || found.withdrawn_ms.is_some() {
            return Err(Error::RequestWithdrawn(id.clone()));
        }
        let unclaimed = self.unclaimed_payments(id)?;
        for held in found.payments.iter().map(|it| &it.1).chain(&unclaimed) {
            match found.terms_of(held) {
                Some(old) if old.amount != new.amount => return Err(Error::IdReused(id.clone())),
                Some(old)
                    if old.has_expired_by(held.time_ms) && !new.has_expired_by(held.time_ms) =>
                {
                    return Err(Error::PaidLate(id.clone()));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Another process may have saved the id first.
    pub(crate) fn check_id_is_its(&self, request: &PaymentRequest) -> Result<(), Error> {
        let saved = request.id.as_deref().map(|id| self.made_request(id));
        check_against(request, &saved.transpose()?.flatten())
    }

    /// Of two links under one id, it keeps the first one's amount, and the later expiry.
    pub(super) fn put_request(&self, request: &PaymentRequest) -> Result<(), Error> {
        let Some(id) = &request.id else {
            return Ok(());
        };
        let stays = |it: PaymentRequest| {
            it == *request || it.amount != request.amount || it.terms().outlasts(&request.terms())
        };
        if self.made_request(id)?.is_some_and(stays) {
            return Ok(());
        }
        self.keep_agreed_expiry(id)?;
        self.replace_request(request)
    }

    /// Moves it to the end of the table, under a number that no row has had.
    fn replace_request(&self, request: &PaymentRequest) -> Result<(), Error> {
        let sql = "REPLACE INTO made_requests (rowid, id, body)
            VALUES (max(?, coalesce((SELECT max(rowid) FROM made_requests), 0)) + 1, ?, ?)";
        let values = (self.closed_row()?, &request.id, pack(&request.to_string()));
        run(&self.connection, sql, values)
    }

    fn closed_row(&self) -> Result<i64, Error> {
        Ok(self.optional_setting(CLOSED_ROW)?.unwrap_or_default())
    }

    /// If `payment` has settled the request and is its only one, keeps no more of it than that.
    pub(super) fn close_request(&self, id: &str, payment: Hash) -> Result<bool, Error> {
        if self.notes_under(id)?.len() != 1 || !self.is_paid_by(id, payment)? {
            return Ok(false);
        }
        let db = &self.connection;
        let sql = "SELECT coalesce((SELECT rowid FROM made_requests WHERE id = ?), 0)";
        put(
            db,
            CLOSED_ROW,
            &self.closed_row()?.max(self.value(sql, [id])?),
        )?;
        self.put_closed(id, payment)?;
        run(db, "DELETE FROM requests WHERE id = ?", [id])?;
        run(db, "DELETE FROM made_requests WHERE id = ?", [id])?;
        Ok(true)
    }

    fn is_paid_by(&self, id: &str, payment: Hash) -> Result<bool, Error> {
        Ok(self.requested(id)?.is_some_and(|it| {
            it.settled_by == Some(payment) && it.status_at(0) != RequestStatus::Conflict
        }))
    }

    /// The chain has been read again. A closed request whose payment was lost must not read as paid,
    /// and a partner may still have its terms.
    pub(super) fn reopen_unpaid_requests(&self) -> Result<(), Error> {
        let (db, mut unpaid) = (&self.connection, Vec::new());
        let mut query = db.prepare("SELECT id, settled_by FROM closed_requests")?;
        for row in query.query_map([], |row| <(String, [u8; 32])>::try_from(row))? {
            let (id, settled_by) = row?;
            if !self.has_payment(&id, Hash(settled_by))? {
                unpaid.push(id);
            }
        }
        let sql = "DELETE FROM closed_requests WHERE id = ?";
        unpaid.iter().try_for_each(|id| run(db, sql, [id]))?;
        self.ask_for_every_request()
    }

    /// Whether the file has that payment under `id`, and its payer cannot take it back.
    fn has_payment(&self, id: &str, payment: Hash) -> Result<bool, Error> {
        match self.payment_under(id, payment)? {
            Some(it) if it.note.reclaim().is_some() => self.has_consumed(it.position),
            found => Ok(found.is_some()),
        }
    }

    fn payment_under(&self, id: &str, payment: Hash) -> Result<Option<HeldNote>, Error> {
        let mut payments = self.notes_under(id)?.into_iter();
        Ok(payments.find(|it| it.commitment == payment))
    }

    /// Every payment under `id`, claimed or not, in the ledger's order.
    fn notes_under(&self, id: &str) -> Result<Vec<HeldNote>, Error> {
        self.notes_among(self.positions_under(self.piles()?.as_ref(), id)?, id)
    }

    /// Where they may stand.
    fn positions_under(&self, piles: Option<&Piles>, id: &str) -> Result<Vec<u64>, Error> {
        let piled = piles.map(|it| self.piled(it, By::Request, id.as_bytes()));
        let mut positions = piled.transpose()?.unwrap_or_default();
        let sql = "SELECT position FROM requests WHERE id = ?";
        let mut query = self.connection.prepare_cached(sql)?;
        for position in query.query_map([id], |row| row.get(0))? {
            positions.push(position?);
        }
        Ok(positions)
    }

    fn notes_among(&self, positions: Vec<u64>, id: &str) -> Result<Vec<HeldNote>, Error> {
        let mut notes = self.notes_at(positions)?;
        notes.retain(|it| PaymentRequest::split_memo(&it.note.memo).1 == Some(id));
        Ok(notes)
    }

    fn put_closed(&self, id: &str, settled_by: Hash) -> Result<(), Error> {
        let sql = "INSERT OR IGNORE INTO closed_requests VALUES (?, ?)";
        run(&self.connection, sql, (id, settled_by.0))
    }

    fn knows_id(&self, id: &str) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM made_requests WHERE id = ?1
            UNION ALL SELECT 1 FROM closed_requests WHERE id = ?1";
        Ok(self.exists(sql, [id])? || !self.notes_under(id)?.is_empty())
    }

    fn made_request(&self, id: &str) -> Result<Option<PaymentRequest>, Error> {
        let uri: Option<String> = self.body("SELECT body FROM made_requests WHERE id = ?", [id])?;
        uri.map(|it| it.parse().or(Err(Error::Damaged))).transpose()
    }

    fn closed_by(&self, id: &str) -> Result<Option<Hash>, Error> {
        let sql = "SELECT (SELECT settled_by FROM closed_requests WHERE id = ?)";
        Ok(self.value::<Option<_>>(sql, [id])?.map(Hash))
    }

    fn withdrawn_at(&self, id: &str) -> Result<Option<u64>, Error> {
        self.value(
            "SELECT (SELECT time_ms FROM withdrawn_requests WHERE id = ?)",
            [id],
        )
    }

    fn unclaimed_payments(&self, id: &str) -> Result<Vec<HeldNote>, Error> {
        let mut unclaimed = Vec::new();
        for held in self.notes_under(id)? {
            if self.exists(
                "SELECT 1 FROM open_notes WHERE position = ?",
                [held.position],
            )? {
                unclaimed.push(held);
            }
        }
        Ok(unclaimed)
    }
}

impl Store {
    /// Gives the request its stamp. It is saved with the next changes, unless another process takes its id first.
    pub(crate) fn add_request(
        &mut self,
        request: &PaymentRequest,
    ) -> Result<PaymentRequest, Error> {
        let _snapshot = self.book.snapshot()?;
        let request = stamped(request, Some((&self.keys, self.mark.progress.generation)));
        self.book.check_request(&request)?;
        check_against(&request, &self.new_requests)?;
        if request.id.is_some() {
            self.new_requests.push(request.clone());
        }
        Ok(request)
    }
}

fn stamped(request: &PaymentRequest, keys: Option<(&Keys, Generation)>) -> PaymentRequest {
    let stamp = (request.id.as_ref().zip(keys))
        .map(|(id, (keys, generation))| request.terms().stamp(id, keys, generation));
    PaymentRequest {
        stamp,
        ..request.clone()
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
