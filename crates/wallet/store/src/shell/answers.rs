//! When the file's word on a key is still true.
//!
//! A void ends the tries that came before it, and not the key: a new try on another device may be
//! under way, or have paid. So a failure is repeated only after catching up, each cancel makes a void
//! of its own, and a new try passes over only the voids that are older than it.

use super::{OpenWallet, Placed, Prepared, Terms, driver::Driver, tries::NewTry};
use crate::{
    Error, Failure, Fate, Key, Order, OrderError,
    payout::{is_mark, mark_of, payout_of},
};

/// The voids that the file has and the ledger lacks.
#[derive(Default)]
pub(super) struct OwedVoids {
    /// Until the account can make a transaction.
    pub are_put_off: bool,
    /// The keys of those that back a final answer, and may be under way.
    pub begun: Vec<Key>,
}

impl OpenWallet {
    /// Returns once no try under `key` that was begun before can commit, on any device, or gives
    /// [`Error::TooLate`]. After [`Error::Unknown`] the wallet goes on cancelling. With no network,
    /// a key that this device has never read gives [`Error::Unreachable`], and nothing is saved.
    pub async fn cancel(&self, key: Key) -> Result<(), Error> {
        let stop = async || {
            let key = key.clone();
            let stop = move |it: &mut Driver| Ok((it.cancel(key)?, it.next_write()));
            let (stopped, written) = self.with(stop).await?;
            match written.await.map_err(|_| Error::Closed)? {
                Err(Error::Storage(why)) => Err(Error::Storage(format!(
                    "{why}. The cancel may not be saved: repeat it"
                ))),
                written => written.map(|()| stopped),
            }
        };
        let (mut stopped, mut unreached) = (stop().await?, None);
        if stopped.is_none() {
            unreached = self.catch_up().await?;
            stopped = stop().await?;
        }
        let wanted = key.clone();
        let from_the_file = self.with(move |driver| {
            if let Some(why) = unreached.filter(|_| !driver.wallet.is_alone()) {
                match driver.may_have_changed(&wanted, Terms::default())? {
                    Some(false) => {}
                    Some(true) => return Err(Error::Unknown(wanted, why)),
                    None => return Err(Error::Unreachable(format!(
                        "{why}. This device has no order under key {wanted:?}, so the cancel is not saved: repeat it"
                    ))),
                }
            }
            let ending = driver.ending(&wanted, driver.store.book().fate(&wanted)?);
            ending.ok_or(Error::NoSuchOrder(wanted))?
        });
        let outcome = match stopped {
            Some(stopped) => stopped.outcome().await,
            None => from_the_file.await,
        };
        match outcome {
            Ok(commit) => Err(Error::TooLate(key, commit.into())),
            Err(Error::Failed(..)) => Ok(()),
            Err(reused @ Error::Refused(OrderError::KeyReused(_))) => {
                let paid = key.clone();
                Err(match self.read(move |book| book.fate(&paid)).await? {
                    Some(Fate::Committed(commit)) => Error::TooLate(key, commit.repeated().into()),
                    _ => reused,
                })
            }
            Err(Error::Unfunded) => {
                self.with(move |driver| driver.check_backed(&key)).await?;
                Err(Error::Unfunded)
            }
            Err(error) => Err(error),
        }
    }

    /// Catches up if one of `keys`, or a payment of one of `requests`, has ended: another device
    /// may have paid under it or taken the payment back, or the network lost its block. A new try
    /// would be ended by an old void that the wallet has yet to read. And an expired request is
    /// refused with no attempt, which would have shown that another device paid it in time.
    pub(super) async fn catch_up_on_repeats(
        &self,
        terms: Terms,
        new_try: Option<NewTry>,
        keys: Vec<Key>,
        requests: Vec<Key>,
    ) -> Result<Prepared, Error> {
        let must_look = terms.retry_failed || terms.time_left().is_zero();
        let all = [&keys[..], &requests].concat();
        let prepared = Prepared::new(terms);
        if !must_look && !self.with(move |it| it.must_catch_up_for(&all)).await? {
            return Ok(prepared);
        }
        let unreached = self.catch_up().await?;
        let prepared = self.date_try(prepared, new_try).await?;
        let voids = self.with(move |driver| {
            driver.resume_owed_voids()?;
            for key in &keys {
                if let Some(why) = unreached.as_ref().filter(|_| !driver.wallet.is_alone())
                    && driver.may_have_changed(key, terms)? == Some(true)
                {
                    return Err(Error::Unknown(key.clone(), why.clone()));
                }
                if terms.retry_failed {
                    continue;
                }
                if !driver.can_void() {
                    driver.check_backed(key)?;
                } else if let Some(why) = driver.store.book().unvoided_failure(key)? {
                    driver.wallet.void(key, why);
                }
            }
            Ok(driver.wait_for_stopped(keys))
        });
        wait_for_all(voids.await?).await.map(|()| prepared)
    }

    /// Waits for the voids that this device owes the rows of `payout`, as far as it can make them.
    pub(crate) async fn void_rows(&self, payout: &str) -> Result<(), Error> {
        let payout = payout.to_owned();
        let voids = self.with(move |driver| {
            driver.resume_owed_voids()?;
            let rows = driver.unvoided_rows(&payout)?;
            Ok(driver.wait_for_stopped(rows))
        });
        wait_for_all(voids.await?).await
    }

    /// Gives [`Error::Unknown`] if the ledger lacks the void of a cancelled row of `payout`.
    pub(crate) async fn check_rows_are_void(&self, payout: &str) -> Result<(), Error> {
        let payout = payout.to_owned();
        self.with(move |it| {
            (it.unvoided_rows(&payout)?.iter()).try_for_each(|key| it.check_backed(key))
        })
        .await
    }
}

pub(super) async fn wait_for_all(stopped: Vec<Placed>) -> Result<(), Error> {
    for one in stopped {
        if let Err(unknown @ Error::Unknown(..)) = one.outcome().await {
            return Err(unknown);
        }
    }
    Ok(())
}

impl Driver {
    pub(super) fn must_catch_up_for(&mut self, keys: &[Key]) -> Result<bool, Error> {
        Ok(self.store.book().has_ended_any(keys)? || !self.store.has_read_passed_over()?)
    }

    /// `None` if nothing is to be stopped, as far as the file knows.
    fn cancel(&mut self, key: Key) -> Result<Option<Placed>, Error> {
        self.wallet.check_can_sign()?;
        key.check_unreserved()?;
        if self.wallet.pending(&key).is_none()
            && let Some(action) = self.store.book().dropped(&key)?
        {
            let order = Order {
                key: key.clone(),
                action,
                give_up_at: self.now(),
            };
            self.wallet.order(self.handles.headers.keyring(), order)?;
        }
        if self.wallet.pending(&key).is_none() {
            let fate = self.store.book().fate(&key)?;
            // Its void has no mark, so the payout's unpaid rows become uncertain on every device.
            let is_lost_row = fate.is_none() && self.store.book().may_have_lost_row(&key)?;
            if self.wallet.is_alone() || !(is_lost_row || fate.is_some_and(|it| it.has_failed())) {
                return Ok(None);
            }
            self.cancel_with_no_order(&key)?;
        }
        let book = self.store.book();
        let action = match self.wallet.pending(&key) {
            Some(order) => Some(order.action.clone()),
            None => (book.dropped_try(&key)?).or(book.order(&key)?.map(|it| it.action)),
        };
        if let Some(mark) = action.and_then(|it| mark_of(&key, &it))
            && !self.wallet.is_alone()
        {
            self.cancel_with_no_order(&mark)?;
        }
        self.store.end_doubt(&key)?;
        self.wallet.cancel(&key);
        let now = self.now();
        Ok(Some(self.wait_for(now, key)))
    }

    fn cancel_with_no_order(&mut self, key: &Key) -> Result<(), Error> {
        self.store.put_cancel(key)?;
        self.void(key, Failure::Cancelled);
        self.wallet.cancel(key);
        Ok(())
    }

    /// A device that reads a row's void must have its mark by then.
    fn void(&mut self, key: &Key, failure: Failure) {
        match is_mark(key) {
            true => self.wallet.void_first(key, failure),
            false => self.wallet.void(key, failure),
        }
    }

    /// Whether another device may have undone the answer that the file has for `key`, if it has one.
    fn may_have_changed(&self, key: &Key, terms: Terms) -> Result<Option<bool>, Error> {
        let book = self.store.book();
        Ok(match book.fate(key)? {
            None | Some(Fate::Pending { .. }) => None,
            Some(Fate::Failed(_)) => Some(!terms.retry_failed),
            Some(Fate::Committed(commit)) => Some(match &commit.note {
                Some(note) if note.reclaim().is_some() => {
                    let (id, progress) = (note.commitment(), self.wallet.progress());
                    let is_open = self.wallet.notes().any(|it| it.commitment == id);
                    is_open || progress.unlocated.iter().any(|it| it.1 == commit.nonce)
                }
                _ => false,
            }),
        })
    }

    /// For an account that can make no void: a failure that the ledger lacks binds no other device.
    fn check_backed(&self, key: &Key) -> Result<(), Error> {
        if self.wallet.is_alone() || !self.store.book().lacks_void(key)? {
            return Ok(());
        }
        let why = "it has failed on this device, but another device can pay it until this one has voided it, which takes money in the account";
        Err(Error::Unknown(key.clone(), why.to_owned()))
    }

    fn unvoided_rows(&self, payout: &str) -> Result<Vec<Key>, Error> {
        let owed = self.store.book().owed_voids()?.into_iter().map(|it| it.key);
        Ok(owed.filter(|it| payout_of(it) == Some(payout)).collect())
    }

    pub(super) fn wait_for_stopped(&mut self, mut keys: Vec<Key>) -> Vec<Placed> {
        keys.retain(|key| self.wallet.stopped_by(key).is_some());
        let now = self.now();
        Vec::from_iter(keys.into_iter().map(|key| self.wait_for(now, key)))
    }

    /// A void needs an open account, or a note to open it with.
    pub(super) fn can_void(&self) -> bool {
        self.wallet.is_open_or_can_open()
            && !self.wallet.progress().rereading
            && !self.wallet.is_alone()
            && self.wallet.check_can_sign().is_ok()
    }

    /// Those that the ledger lacks: an earlier release's, a lost block's, or a cancel's.
    pub(super) fn make_owed_voids(&mut self) -> Result<(), Error> {
        self.owed_voids.are_put_off = !self.can_void();
        if self.owed_voids.are_put_off {
            return Ok(());
        }
        for owed in self.store.book().owed_voids()? {
            if self.wallet.pending(&owed.key).is_none() {
                self.void(&owed.key, owed.failure);
                if owed.is_cancel {
                    self.wallet.resume_cancel(&owed.key);
                } else {
                    self.owed_voids.begun.push(owed.key);
                }
            }
        }
        Ok(())
    }

    pub(super) fn resume_owed_voids(&mut self) -> Result<(), Error> {
        match self.owed_voids.are_put_off {
            true => self.make_owed_voids(),
            false => Ok(()),
        }
    }
}
