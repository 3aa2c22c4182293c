//! What a wallet does as a shop's server, alone or in a pair.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use tally_kernel::Forbidden;
use tally_runtime::timeout;
use tally_timing::{SLOWEST_ANSWER, unix_time};

use crate::{
    Book, Copied, Error, Key, LostPayments, OpenWallet, PaymentRequest, RequestChanges,
    RequestTerms,
};

impl OpenWallet {
    /// Fails while this device has no role that may claim, and while notes wait that it has failed to
    /// claim. The operator's limits do not count, since any stranger can send a note that passes one.
    pub async fn check_signs_claims(&self) -> Result<(), Error> {
        self.with(|driver| {
            let checked = match driver.wallet.claims_are_forbidden() {
                None
                | Some(Forbidden::BalanceCap | Forbidden::DailyCap | Forbidden::BulkReclaim) => {
                    Ok(())
                }
                Some(_) if driver.wallet.due_notes().next().is_none() => Ok(()),
                Some(why) => Err(why),
            };
            (checked.and(driver.wallet.check_has_a_turn()))
                .map_err(|why| Error::CannotClaim(why.to_string()))
        })
        .await
    }

    /// Takes the requests of another wallet file of the account. Unless that one `prevails`, they
    /// change no answer that this one may have given.
    pub async fn copy_requests(
        &self,
        changes: RequestChanges,
        prevails: bool,
    ) -> Result<Copied, Error> {
        // A change is judged by the payments that it bears on.
        if !prevails && !self.has_caught_up.load(Relaxed) {
            _ = timeout(SLOWEST_ANSWER, self.catch_up()).await;
        }
        // So is a closing. Only after a loss can its payment be one that the chain lacks.
        if changes.has_closed() && self.read(Book::has_seen_a_loss).await? {
            self.sync_up_to_now().await?;
        }
        self.with(move |driver| {
            // A wallet that has just been opened knows no block yet.
            let newest_ms = driver.wallet.tip().map(|it| it.time_ms);
            let now_ms = newest_ms.unwrap_or(unix_time().as_millis() as u64);
            driver.store.copy_requests(&changes, prevails, now_ms)
        })
        .await
    }

    /// Takes a page of another file's [`Book::lost_payments`](crate::Book::lost_payments).
    pub async fn copy_lost_payments(&self, page: LostPayments) -> Result<(), Error> {
        self.sync().await?;
        self.with(move |driver| driver.store.copy_lost_payments(&page))
            .await
    }

    /// Undoes the changes to requests that the other file has refused.
    pub async fn take_back_refused(&self, answer: Copied) -> Result<(), Error> {
        self.with(move |driver| driver.store.take_back_refused(&answer))
            .await
    }

    /// Saves that the other file has taken these changes, and so all before them.
    pub async fn note_agreed(&self, changes: RequestChanges) -> Result<(), Error> {
        self.with(move |driver| driver.store.note_agreed(&changes))
            .await
    }

    /// Says that the payments which the wallet reads until then are judged by its requests.
    pub async fn set_answers_until(&self, until: Instant) -> Result<(), Error> {
        self.with(move |driver| driver.store.set_answers_until(Some(until)))
            .await
    }

    /// Keeps `from` as that request's [`Book::shared_terms`], until the extension ends.
    pub async fn begin_extension(&self, id: &str, from: RequestTerms) -> Result<(), Error> {
        let id = id.to_owned();
        self.with(move |driver| driver.store.begin_extension(id, from))
            .await
    }

    /// Saves that the partner has taken the later expiry of `request`.
    pub async fn end_extension(&self, request: PaymentRequest) -> Result<(), Error> {
        self.with(move |driver| driver.store.end_extension(request))
            .await
    }

    /// The request as the partner is known to have it, if this file has given it a later expiry since.
    pub async fn unextended_request(&self, id: &str) -> Result<Option<PaymentRequest>, Error> {
        let id = id.to_owned();
        self.with(move |driver| driver.store.unextended_request(&id))
            .await
    }

    /// See [`Book::led_at`](crate::Book::led_at).
    pub async fn set_led_at(&self, time_ms: u64) -> Result<(), Error> {
        self.with(move |driver| driver.store.set_led_at(time_ms))
            .await
    }

    /// Like [`cancel`](Self::cancel), and it also voids a key whose order only another device may have.
    pub async fn cancel_on_every_device(&self, key: Key) -> Result<(), Error> {
        key.check_unreserved()?;
        let unknown = key.clone();
        self.with(move |driver| {
            driver.wallet.check_can_sign()?;
            if driver.wallet.pending(&unknown).is_none()
                && driver.store.book().fate(&unknown)?.is_none()
            {
                driver.store.put_cancel(&unknown)?;
            }
            Ok(())
        })
        .await?;
        self.cancel(key).await
    }
}
