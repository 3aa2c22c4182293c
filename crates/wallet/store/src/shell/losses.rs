//! What a loss of blocks has taken back, and the part of it that the wallet makes good by itself.

use std::mem;

use tally_protocol::Hash;

use super::{
    OpenWallet, answers::wait_for_all, claims::Wanted, driver::Driver, note_marks::is_note_mark,
};
use crate::{Entry, Error, Key, PaymentRequest, payout::is_mark};

/// What went with the blocks that the network has lost.
#[derive(Debug, Clone)]
pub struct Loss {
    /// See [`Book::lost`](crate::Book::lost).
    pub payments: Vec<Entry>,
    /// Keys that had failed or were cancelled, and that any device can pay until they are voided again.
    pub unvoided: Vec<Key>,
    /// If not, they stay so until the account has money and this device is online.
    pub can_void: bool,
    /// Such keys that another device has paid meanwhile.
    pub paid_after_all: Vec<Key>,
    /// Orders that were unfinished. A cancel of one may be lost, so it is sent again only if it is repeated.
    pub withdrawn: Vec<Key>,
}

impl OpenWallet {
    /// Once for each time that the wallet finds the network to have lost blocks.
    pub async fn take_news_of_loss(&self) -> Result<Option<Loss>, Error> {
        let has_none = |it: &super::Driver| {
            !it.store.memory.has_news_of_loss && it.withdrawn_by_loss.is_empty()
        };
        super::run_early(&self.inputs, has_none, |driver| {
            let can_void = driver.can_void();
            let Driver {
                store,
                wallet,
                withdrawn_by_loss,
                ..
            } = driver;
            let has_news = store.memory.has_news_of_loss || !withdrawn_by_loss.is_empty();
            if !has_news || wallet.progress().rereading {
                return Ok(None);
            }
            store.memory.has_news_of_loss = false;
            store.apply(&[])?;
            let book = store.book();
            let owed = book.owed_voids()?.into_iter().map(|it| it.key);
            Ok(Some(Loss {
                payments: book.lost()?,
                unvoided: owed
                    .filter(|it| !is_mark(it) && !is_note_mark(it))
                    .filter(|it| !PaymentRequest::is_withdrawal_key(it))
                    .collect(),
                can_void,
                withdrawn: mem::take(withdrawn_by_loss),
                paid_after_all: book.paid_after_lost_voids()?,
            }))
        })
        .await
    }

    /// Returns once the ledger has the veto, the removals, the rotation and the voids that it lacked, and the
    /// `loss`'s claims of revocable notes are made again. An open wallet makes them unasked, so this is for one that is about to close.
    pub async fn make_good(&self, loss: Option<Loss>) -> Result<(), Error> {
        let has_lost = loss.is_some();
        let vetoed = self.outlast_a_lost_veto().await;
        let shut_out = self.outlast_lost_shutouts().await;
        let voids = self.with(|driver| {
            driver.resume_owed_voids()?;
            let mut keys = mem::take(&mut driver.owed_voids.begun);
            keys.extend(loss.into_iter().flat_map(|it| it.unvoided));
            let is_online = driver.wallet.tip().is_some();
            Ok(is_online.then(|| driver.wait_for_stopped(keys)))
        });
        match voids.await {
            Ok(voids) => wait_for_all(voids.unwrap_or_default()).await?,
            Err(stopped) if has_lost => return Err(stopped),
            Err(_) => {}
        }
        if has_lost && !self.with(|it| it.lost_claims()).await?.is_empty() {
            let claim = |it: &mut Driver| it.claim_again().map(|()| Wanted::Received);
            self.consume(claim).await?;
        }
        vetoed.and(shut_out)
    }
}

impl Driver {
    /// Neither a void nor a claim pays anybody.
    pub(super) fn make_good(&mut self) -> Result<(), Error> {
        if !self.wallet.progress().rereading {
            (self.waiters).renew_claims(&mut self.wallet, self.store.book())?;
        }
        self.make_owed_voids()?;
        self.claim_again()
    }

    fn claim_again(&mut self) -> Result<(), Error> {
        for id in self.lost_claims()? {
            self.wallet.claim_note(id);
        }
        Ok(())
    }

    fn lost_claims(&self) -> Result<Vec<Hash>, Error> {
        let (account, mut ids) = (self.wallet.account(), Vec::new());
        if self.wallet.progress().rereading || self.wallet.check_can_sign().is_err() {
            return Ok(ids);
        }
        for held in self.wallet.notes() {
            if held.note.recipient == account
                && held.note.reclaim().is_some()
                && self.store.book().has_lost_note(&held.commitment)?
            {
                ids.push(held.commitment);
            }
        }
        Ok(ids)
    }
}
