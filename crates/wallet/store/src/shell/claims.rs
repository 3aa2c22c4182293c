//! Claiming notes and taking them back.

use std::sync::Arc;

use tally_protocol::Hash;
use tokio::sync::oneshot;

use super::{OpenWallet, driver::Driver, live::locate};
use crate::{Error, Fate, HeldNote, Key, OrderError, PaymentProof};

/// What one call did. No two calls count the same note as consumed, on any device.
#[derive(Debug, Clone, Default)]
pub struct Claimed {
    pub consumed: Vec<Arc<HeldNote>>,
    /// The account has these, but through another call or another device.
    pub elsewhere: Vec<Arc<HeldNote>>,
    /// The other party was first.
    pub lost: Vec<Arc<HeldNote>>,
}

impl Claimed {
    pub fn amount(&self) -> u64 {
        let amounts = self.consumed.iter().map(|held| held.note.amount);
        amounts.fold(0, u64::saturating_add)
    }
}

/// The notes that a call is about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wanted {
    Received,
    Sent,
    One(Hash),
}

impl OpenWallet {
    /// Claims every note that is waiting.
    pub async fn claim(&self) -> Result<Claimed, Error> {
        let claim = |driver: &mut Driver| {
            driver.wallet.claim();
            Ok(Wanted::Received)
        };
        self.read_passed_over().await?;
        let mut claimed = self.consume(claim).await?;
        // What has been claimed must be reported, whatever else goes wrong.
        if (matches!(self.cross_check().await, Ok(true)) | self.search_on().await)
            && let Ok(more) = self.consume(claim).await
        {
            claimed.consumed.extend(more.consumed);
            claimed.elsewhere.extend(more.elsewhere);
            claimed.lost.extend(more.lost);
        }
        Ok(claimed)
    }

    /// Claims the note in a payer's receipt, even one that was not sealed so that it can be read.
    /// It succeeds only if this call brought the money in.
    pub async fn claim_receipt(&self, proof: &PaymentProof) -> Result<Claimed, Error> {
        let paid = proof.verify(&self.headers)?;
        paid.check_account(&self.address().await?.account)?;
        self.sync().await?;
        let held = self.patiently(locate(&self.ledger(), &paid)).await?;
        let may_be_closed = held.position < self.read(|book| book.closed()).await?.position;
        if may_be_closed && self.look_up(&paid).await? == crate::NoteStatus::Claimed {
            return Err(Error::ClaimedBefore);
        }
        let claimed = self.consume(move |driver| {
            if driver.store.book().has_consumed(held.position)? {
                return Err(Error::ClaimedBefore);
            }
            let wanted = Wanted::One(held.commitment);
            driver
                .wallet
                .claim_opened(driver.handles.headers.genesis(), held);
            Ok(wanted)
        });
        match claimed.await? {
            claimed if !claimed.lost.is_empty() => Err(Error::PayerTookItBack),
            claimed if claimed.consumed.is_empty() => Err(Error::ClaimedBefore),
            claimed => Ok(claimed),
        }
    }

    /// Takes back the payment under `key`, waiting for its time if need be, and fails unless this
    /// call got the money. With no key, takes back every unclaimed payment whose time has come.
    pub async fn reclaim(&self, key: Option<Key>) -> Result<Claimed, Error> {
        let mut is_current = false;
        loop {
            match self.reclaim_on_this_chain(key.clone()).await {
                Err(Error::Rereading) => {}
                Err(Error::NoSuchPayment(_) | Error::Refused(OrderError::Forbidden(_)))
                    if !std::mem::replace(&mut is_current, true) =>
                {
                    self.sync_up_to_now().await?
                }
                outcome => return outcome,
            }
        }
    }

    async fn reclaim_on_this_chain(&self, key: Option<Key>) -> Result<Claimed, Error> {
        self.sync().await?;
        let is_one = key.is_some();
        let claimed = self.consume(move |driver| {
            let Some(key) = key else {
                driver.wallet.check_may_pay().map_err(OrderError::from)?;
                driver.wallet.reclaim_all();
                return Ok(Wanted::Sent);
            };
            let note = match driver.store.book().order(&key)?.map(|order| order.fate) {
                Some(Fate::Committed(commit)) => commit.note,
                _ => None,
            };
            let note = note.ok_or(Error::NoSuchPayment(key))?;
            note.reclaim().ok_or(OrderError::NotReclaimable)?;
            driver.wallet.reclaim(note.commitment())?;
            Ok(Wanted::One(note.commitment()))
        });
        match claimed.await? {
            claimed if is_one && claimed.consumed.is_empty() => {
                Err(OrderError::NotReclaimable.into())
            }
            claimed => Ok(claimed),
        }
    }

    pub(super) async fn consume(
        &self,
        start: impl FnOnce(&mut Driver) -> Result<Wanted, Error> + Send + 'static,
    ) -> Result<Claimed, Error> {
        let (answer, claimed) = oneshot::channel();
        self.with(move |driver| {
            driver.wallet.check_can_sign()?;
            driver.wallet.ask_signer_again();
            let (since, wanted) = (driver.wallet.next_call(), start(driver)?);
            driver.waiters.wait_for_notes(wanted, since, answer);
            Ok(())
        })
        .await?;
        claimed.await.map_err(|_| Error::Closed)?
    }
}
