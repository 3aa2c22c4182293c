//! Makes one request of two files' forms of it.
//!
//! The file that has answered callers more lately prevails, and the other takes its changes as they
//! are. The other's may never have been confirmed, so they count as made now, and are checked so.
//! But the first verdict on a payment stands, even if the file that prevails is an old one, and so does
//! a later expiry that both servers once had.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tally_protocol::Hash;

use super::{Judge, stamped};
use crate::{Book, Error, HeldNote, PaymentRequest, RequestTerms, store::write::run};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct SharedRequest {
    pub uri: String,
    pub withdrawn_ms: Option<u64>,
    /// The sender's partner has taken this form before, so a file that lacks it is an old one.
    #[serde(default)]
    pub was_agreed: bool,
    /// Of a request that has been extended: the latest expiry that the sender's partner is known to have had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agreed_expiry: Option<u64>,
    /// The sender has begun to extend it, and will send it again when that has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_extending: bool,
}

/// What one call to copy requests does to later expiries.
pub(super) struct Extensions {
    /// Those that are not given out yet, each with the expiry that is.
    pub open: BTreeMap<String, Option<u64>>,
    /// Those that both files now have.
    pub taken: Vec<PaymentRequest>,
}

/// All that a file holds of a request apart from the ledger.
#[derive(Clone, PartialEq, Eq)]
struct Form {
    request: PaymentRequest,
    withdrawn_ms: Option<u64>,
}

impl SharedRequest {
    fn read(&self) -> Result<(String, Form), Error> {
        let form = Form {
            request: self.uri.parse()?,
            withdrawn_ms: self.withdrawn_ms,
        };
        let id = form.request.id.clone().ok_or(crate::RequestError::Id)?;
        Ok((id, form))
    }

    /// Whether to take the expiry of `request`, which is this one's, even where an earlier one has passed.
    fn reopens(&self, request: &PaymentRequest, now_ms: u64) -> bool {
        let holds = |agreed| agreed > now_ms / 1000 || request.expires == Some(agreed);
        self.was_agreed || self.agreed_expiry.is_some_and(holds)
    }
}

impl From<Form> for SharedRequest {
    fn from(form: Form) -> Self {
        Self {
            uri: form.request.to_string(),
            withdrawn_ms: form.withdrawn_ms,
            was_agreed: false,
            agreed_expiry: None,
            is_extending: false,
        }
    }
}

impl Form {
    /// Whether a payment came after its expiry, and whether after its withdrawal.
    fn lateness(&self, held: &HeldNote) -> (bool, bool) {
        (
            self.request.terms().has_expired_by(held.time_ms),
            self.withdrawn_ms.is_some_and(|at| at < held.time_ms),
        )
    }

    /// With the later expiry and the withdrawal of `other`.
    fn joined(&self, other: &Self) -> Self {
        let (own, others) = (&self.request, &other.request);
        let extends = own.amount == others.amount && others.terms().outlasts(&own.terms());
        Self {
            request: if extends { others } else { own }.clone(),
            withdrawn_ms: self.withdrawn_ms.or(other.withdrawn_ms),
        }
    }
}

impl Book {
    /// Takes the form of a file that prevails. What this one adds to it stays until that one refuses it.
    pub(super) fn yield_to(&self, shared: &SharedRequest) -> Result<(), Error> {
        let (id, theirs) = shared.read()?;
        let joined = self.form(&id)?.map(|own| theirs.joined(&own));
        self.put_form(&id, &joined.unwrap_or(theirs))
    }

    /// Takes back what the other file has refused.
    pub(super) fn revert_to(&self, shared: &SharedRequest) -> Result<(), Error> {
        let (id, theirs) = shared.read()?;
        self.put_form(&id, &theirs)
    }

    /// Takes as much as changes no answer up to `now_ms`. Gives its own form if it refuses anything.
    pub(super) fn consider(
        &self,
        shared: &SharedRequest,
        judged_to_ms: u64,
        now_ms: u64,
    ) -> Result<Option<SharedRequest>, Error> {
        let (id, theirs) = shared.read()?;
        let own = match self.form(&id)? {
            Some(own) if own == theirs => return Ok(None),
            Some(own) => own,
            None => self.adopt(&id, &theirs.request)?,
        };
        let wanted = own.joined(&theirs);
        let mut payments = self.notes_under(&id)?.into_iter();
        let disputed = payments.find(|it| own.lateness(it) != wanted.lateness(it));
        if disputed.is_some_and(|it| it.clock_ms <= judged_to_ms) {
            self.put_form(&id, &wanted)?;
        } else if wanted.request != own.request
            && (shared.reopens(&theirs.request, now_ms)
                || !own.request.terms().has_expired_by(now_ms))
            && passes(self.check_request(&wanted.request))?
        {
            self.replace_request(&wanted.request)?;
        }
        if let Some(time_ms) = wanted.withdrawn_ms {
            passes(self.withdraw(&id, time_ms))?;
        }
        let kept = self.form(&id)?.filter(|it| theirs.joined(it) != *it);
        Ok(kept.map(Into::into))
    }

    /// The terms that this file has for that request.
    pub(super) fn own_terms(&self, shared: &SharedRequest) -> Result<Option<RequestTerms>, Error> {
        Ok(self.made_request(&shared.read()?.0)?.map(|it| it.terms()))
    }

    /// This file has just merged that form, and had the terms `before`.
    ///
    /// A later expiry is given out only once the other file has saved that both had it. Then either
    /// file can be lost, and the other makes it stand.
    pub(super) fn follow_extension(
        &self,
        shared: &SharedRequest,
        before: Option<RequestTerms>,
        extensions: &mut Extensions,
    ) -> Result<(), Error> {
        if shared.agreed_expiry.is_none() && extensions.open.is_empty() {
            return Ok(());
        }
        let (id, theirs) = shared.read()?;
        let own = self.made_request(&id)?;
        let Some(own) = own.filter(|it| it.terms() == theirs.request.terms()) else {
            return Ok(());
        };
        let expiry = own.expires.unwrap_or(u64::MAX);
        let is_saved_there = shared.was_agreed || shared.agreed_expiry >= Some(expiry);
        let has_ended = is_saved_there && extensions.open.remove(&id).is_some();
        if has_ended {
            self.replace_request(&own)?;
        } else if shared.is_extending && !is_saved_there && before != Some(own.terms()) {
            extensions.open.insert(id, shared.agreed_expiry);
        }
        if has_ended || shared.agreed_expiry.is_some() {
            extensions.taken.push(own);
        }
        Ok(())
    }

    /// The id and the payment that settled it, if that is all that this file keeps of the request.
    pub(super) fn closing_of(
        &self,
        shared: &SharedRequest,
    ) -> Result<Option<(String, Hash)>, Error> {
        let (id, _) = shared.read()?;
        Ok(self.closed_by(&id)?.map(|settled_by| (id, settled_by)))
    }

    /// Gives its own form of each request whose closing it refuses.
    pub(super) fn take_closings(
        &self,
        closed: &[(String, Hash)],
        judged_to_ms: u64,
    ) -> Result<Vec<SharedRequest>, Error> {
        // The other file may not know of the loss yet, or be from before it.
        let may_be_lost = !closed.is_empty() && self.has_seen_a_loss()?;
        let mut refused = Vec::new();
        for (id, settled_by) in closed {
            if !may_be_lost || self.has_payment(id, *settled_by)? {
                refused.extend(self.take_closed(id, *settled_by, judged_to_ms)?);
            }
        }
        Ok(refused)
    }

    /// A file that has the request as paid keeps it so, until its own closing. A sender may have closed
    /// it by a form that nobody was answered from, and is then given this file's.
    fn take_closed(
        &self,
        id: &str,
        settled_by: Hash,
        judged_to_ms: u64,
    ) -> Result<Option<SharedRequest>, Error> {
        let (Some(own), Some(held)) = (self.form(id)?, self.payment_under(id, settled_by)?) else {
            return self.put_closed(id, settled_by).map(|()| None);
        };
        match self.is_paid_by(id, settled_by)? {
            true => Ok(None),
            false if held.clock_ms <= judged_to_ms => {
                self.put_closed(id, settled_by).map(|()| None)
            }
            false => Ok(Some(own.into())),
        }
    }

    /// Takes back a closing that the other file has refused.
    pub(super) fn reopen_as(&self, shared: &SharedRequest) -> Result<(), Error> {
        let (id, theirs) = shared.read()?;
        run(
            &self.connection,
            "DELETE FROM closed_requests WHERE id = ?",
            [&id],
        )?;
        self.put_form(&id, &theirs)
    }

    /// Saves a request that is new to this file, under the terms by which its payments have been judged.
    fn adopt(&self, id: &str, theirs: &PaymentRequest) -> Result<Form, Error> {
        let (judge, mut request) = (Judge::new(self)?, theirs.clone());
        if !passes(self.check_request(theirs))?
            && let Some(terms) = judge.payments_of(id)?.first_stamped
        {
            (request.amount, request.expires) = (terms.amount, terms.expires);
            request = stamped(
                &request,
                judge.keys.as_deref().map(|(keys, at)| (keys, *at)),
            );
        }
        let form = Form {
            request,
            withdrawn_ms: None,
        };
        self.put_form(id, &form).map(|()| form)
    }

    fn form(&self, id: &str) -> Result<Option<Form>, Error> {
        let withdrawn_ms = self.withdrawn_at(id)?;
        Ok(self.made_request(id)?.map(|request| Form {
            request,
            withdrawn_ms,
        }))
    }

    fn put_form(&self, id: &str, form: &Form) -> Result<(), Error> {
        let stays = match self.form(id)? {
            Some(own) => own == *form,
            None => self.closed_by(id)?.is_some(),
        };
        if stays {
            return Ok(());
        }
        let db = &self.connection;
        match form.withdrawn_ms {
            Some(at) => run(
                db,
                "REPLACE INTO withdrawn_requests VALUES (?, ?)",
                (id, at),
            )?,
            None => run(db, "DELETE FROM withdrawn_requests WHERE id = ?", [id])?,
        }
        self.replace_request(&form.request)
    }
}

fn passes(check: Result<(), Error>) -> Result<bool, Error> {
    match check {
        Err(
            Error::IdReused(_)
            | Error::PaidLate(_)
            | Error::RequestWithdrawn(_)
            | Error::RequestClosed(_)
            | Error::RequestPaid(_),
        ) => Ok(false),
        other => other.map(|()| true),
    }
}
