//! Keeps a one-time request from being paid a second time under another key.
//!
//! A payment names its request in its memo, so every device finds it in the account's history. As
//! with [payouts](super::payouts), a device that loses a race reads the winner before it builds again.

mod pairing;
mod withdrawing;

use std::collections::HashMap;

use tally_kernel::MAX_MEMO_BYTES;

use super::{OpenWallet, Terms, call, driver::Driver};
use crate::{
    Action, Commit, Error, Fate, Key, PaymentRequest, RequestStatus, Requested, Subject,
    may_be_cut, request_of,
};

/// Whether `paid` holds an id, and as much of `whole` as that leaves room for.
fn is_cut_from(whole: &str, paid: &str) -> bool {
    let memo = PaymentRequest::split_memo(paid).0;
    let room = MAX_MEMO_BYTES.saturating_sub(paid.len() - memo.len());
    PaymentRequest::split_memo(whole).1.is_none()
        && whole[..whole.floor_char_boundary(room)] == *memo
}

/// Whether the `earlier` order is what release 447d41e made of the request that `action` pays. It
/// left out an id that had no room. Under a request's own key, it is known which one it paid.
fn may_have_paid(key: &Key, earlier: &Action, action: &Action) -> bool {
    let (Action::Pay(earlier), Action::Pay(payment)) = (earlier, action) else {
        return false;
    };
    (earlier.to.account, earlier.amount) == (payment.to.account, payment.amount)
        && earlier.memo.len() > PaymentRequest::split_memo(&payment.memo).0.len()
        && is_cut_from(&earlier.memo, &payment.memo)
        && !PaymentRequest::is_own_key(key)
}

impl OpenWallet {
    /// Pays a request under the key that an app gives. The bindings of 0.3.0 used the request's `own` key
    /// whatever was given, so an order under that one may be this call's earlier try, on any device.
    pub async fn order_under_either(
        &self,
        terms: Terms,
        own: Key,
        given: Key,
        action: Action,
    ) -> Result<Commit, Error> {
        call::as_one(async {
            let new_try = self.begin_try(terms, [&own, &given]).await?;
            let unreached = self.catch_up().await?;
            let key = self.read(move |book| match (book.fate(&own)?, book.fate(&given)?) {
                (Some(fate), _) if !fate.has_failed() => Ok(own),
                (_, Some(_)) => Ok(given),
                _ if terms.retry_failed => Ok(given),
                (Some(_), None) => {
                    let why = format!("this request has failed or was cancelled under its own key {own:?}, which may have been this order. To pay it, ask for a new try");
                    Err(Error::Uncertain(own, why))
                }
                (None, None) => unreached.map_or(Ok(given.clone()), |why| Err(Error::Unknown(given, why))),
            });
            self.carry_out(terms, new_try, key.await?, action, |_, _| {}).await
        })
        .await
    }

    /// Keeps a one-time request, to hold its payments against. Show only the request that this returns.
    pub async fn remember_request(&self, request: PaymentRequest) -> Result<PaymentRequest, Error> {
        self.check_can_claim().await?;
        let saved = self
            .with(move |driver| {
                let request = driver.store.add_request(&request)?;
                let now = driver.now();
                driver.expecting.note_request(now, request.clone());
                Ok(request)
            })
            .await?;
        // Callers who come together share one write, and leave later requests to the next.
        self.with(move |driver| {
            if driver.store.new_requests.iter().any(|it| it.id == saved.id) {
                driver.store.apply(&[])?;
            }
            driver.store.book().check_id_is_its(&saved).map(|()| saved)
        })
        .await
    }

    /// Catches up, and gives what has been paid under `id`. Its expiry goes by the date of a block,
    /// since a payment in any later one is late.
    pub async fn look_up_request(
        &self,
        id: &str,
    ) -> Result<Option<(Requested, RequestStatus)>, Error> {
        loop {
            // A sync reads the mailbox at least up to the block that was newest before it.
            let read_to = self.seen_to().await?;
            let read_to_ms = read_to.time_ms;
            let look_up = async || {
                let id = id.to_owned();
                self.read(move |book| book.requested(&id)).await
            };
            if self.unless_on_a_backlog(self.sync()).await?.is_none() {
                // No note that is still to be read can change that.
                if let Some(paid) = look_up().await?.filter(|it| it.settled_by.is_some()) {
                    let status = paid.status_at(read_to_ms);
                    return Ok(Some((paid, status)));
                }
                self.sync().await?;
            }
            let mut found = look_up().await?;
            // One gateway may have hidden its payment.
            let status = found.as_ref().map(|it| it.status_at(read_to_ms));
            if let Some(RequestStatus::Expired | RequestStatus::Withdrawn) = status {
                self.finish_cross_check().await?;
                found = look_up().await?;
            }
            let Some(found) = found else {
                return Ok(None);
            };
            let status = found.status_at(read_to_ms);
            if status == found.status_at(self.newest_block().await?.1)
                && found.withdrawal_clock_ms <= Some(read_to.clock_ms)
            {
                return Ok(Some((found, status)));
            }
        }
    }
}

impl Driver {
    /// Refuses new orders if another key has paid the request of one, or is paying it.
    pub(super) fn check_requests<'a>(
        &self,
        orders: impl Iterator<Item = &'a (Key, Action)>,
    ) -> Result<(), Error> {
        let mut listed = HashMap::new();
        for (key, action) in orders {
            let Some(request) = request_of(action) else {
                continue;
            };
            let subject = Subject::Request(request.clone());
            if let Some(other) = self.wallet.unfinished_about(&subject).next() {
                let why = "it is for the same request, so nothing more was sent".to_owned();
                return Err(Error::Unknown(other.key.clone(), why));
            }
            for paid in self.store.book().payments_of_request(&request)? {
                if let Fate::Committed(commit) = paid.fate {
                    match self.store.book().repeat(&paid.key, *commit) {
                        Ok(commit) => return Err(Error::Repeat(paid.key, commit.into())),
                        Err(Error::TakenBack(_)) => {}
                        Err(error) => return Err(error),
                    }
                }
            }
            if listed.insert(request, key).is_some_and(|it| it != key) {
                let why = "two of the payments are for the same one-time request";
                return Err(Error::Setup(why.to_owned()));
            }
        }
        Ok(())
    }

    /// Refuses new orders if one may pay a request again whose first payment does not name it. Only
    /// the user can tell, so that is not called a repeat.
    pub(super) fn check_unnamed_requests<'a>(
        &self,
        orders: impl Iterator<Item = &'a (Key, Action)>,
    ) -> Result<(), Error> {
        let cut = Vec::from_iter(orders.map(|(_, it)| it).filter(|it| may_be_cut(it)));
        if cut.is_empty() {
            return Ok(());
        }
        let book = self.store.book();
        let earlier = book.find_newest_order(|it| {
            let is_alike = cut
                .iter()
                .any(|new| may_have_paid(&it.key, &it.action, new));
            let stands = || match &it.fate {
                Fate::Committed(commit) => !matches!(
                    book.repeat(&it.key, (**commit).clone()),
                    Err(Error::TakenBack(_))
                ),
                fate => !fate.has_failed(),
            };
            (is_alike && stands()).then(|| it.key.clone())
        })?;
        earlier.map_or(Ok(()), |key| Err(Error::Uncertain(key.clone(), format!(
            "the payment under key {key:?} has this request's payee, amount and memo, and names no request, so it may have paid this one. If it did not, add --again"
        ))))
    }

    /// Release 0.1.0 paid a request without naming it in the memo, as does an app that builds the
    /// payment from the request's fields. The next release did where the memo left no room. That is
    /// still the same order, unless it has failed and this is a new try.
    pub(super) fn match_earlier_form(
        &self,
        key: &Key,
        action: &mut Action,
        terms: Terms,
    ) -> Result<(), Error> {
        if let Action::Pay(payment) = action
            && let (memo, Some(_)) = PaymentRequest::split_memo(&payment.memo)
            && let Some(stored) = self.store.book().order(key)?
            && !(terms.retry_failed && stored.fate.has_failed())
            && let Action::Pay(earlier) = stored.action
            && (earlier.memo == memo || is_cut_from(&earlier.memo, &payment.memo))
        {
            (payment.memo, payment.return_address) = (earlier.memo, earlier.return_address);
        }
        Ok(())
    }
}
