//! Orders whose key the user did not choose. The same command may be a repeat of one that was cut
//! off, or a second payment, and the wallet acts only where it can tell.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;

use super::{
    OpenWallet, Terms, call,
    driver::{Driver, Input},
    tries::NewTry,
};
use crate::{Action, Commit, Error, Key};

/// How long a person or a script takes to run a command again that gave no answer.
const REPEATED_WITHIN: Duration = Duration::from_secs(10 * 60);
const MOST_REMEMBERED: usize = 1024;

/// An order whose caller has not had the answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CutOff {
    pub key: Key,
    /// Until when the same order is plainly a repeat of it, in the wallet's time. Any other order
    /// ends that.
    pub repeat_until_ms: u64,
}

impl OpenWallet {
    /// An order with no key. Call [`telling`](Self::telling) before the user is shown the result,
    /// and [`answered`](Self::answered) afterwards.
    ///
    /// Until then the same order finishes this one, if it comes at once. If it comes later, or
    /// after other orders, it gives [`Error::Repeat`] unless `terms` say to make it again.
    pub async fn order_unnamed(
        &self,
        terms: Terms,
        action: Action,
    ) -> Result<(Key, Commit), Error> {
        call::as_one(self.carry_out_unnamed(terms, action)).await
    }

    async fn carry_out_unnamed(
        &self,
        terms: Terms,
        action: Action,
    ) -> Result<(Key, Commit), Error> {
        let find = async || {
            let wanted = action.clone();
            self.with(move |it| it.find_cut_off(&wanted)).await
        };
        let mut earlier = find().await;
        if matches!(earlier, Err(Error::Rereading)) {
            earlier = self.sync().await.and(find().await);
        }
        if let Ok(Some((key, _))) = earlier {
            self.catch_up_on_repeats(Terms::default(), None, vec![key], Vec::new())
                .await?;
            earlier = find().await;
        }
        if let Some((key, is_repeat)) = earlier? {
            let outcome = match (terms.again, is_repeat) {
                (true, false) => None,
                (_, true) => Some(
                    async {
                        let new_try = self.begin_try(terms, [&key]).await?;
                        self.order_until_answered(&key, &action, terms, new_try)
                            .await
                    }
                    .await,
                ),
                (_, false) => Some(self.order(key.clone(), action.clone()).await),
            };
            match outcome {
                Some(Ok(commit)) if is_repeat => return Ok((key, commit)),
                Some(Ok(commit)) => return Err(Error::Repeat(key, commit.into())),
                Some(Err(Error::Failed(..) | Error::TakenBack(_))) | None => {
                    self.answered(key).await?;
                }
                Some(Err(unknown)) => return Err(unknown),
            }
        }
        let key = Key::random();
        let commit = self.order_until_answered(&key, &action, terms, None);
        commit.await.map(|commit| (key.clone(), commit))
    }

    /// Pays a one-time request under its key. Call [`answered`](Self::answered) afterwards: from
    /// then on, and if another device has paid it, the same request gives [`Error::Repeat`], or with
    /// `again` is paid under a new key.
    pub async fn order_requested(
        &self,
        terms: Terms,
        key: Key,
        action: Action,
    ) -> Result<(Key, Commit), Error> {
        call::as_one(self.carry_out_requested(terms, key, action)).await
    }

    async fn carry_out_requested(
        &self,
        terms: Terms,
        key: Key,
        action: Action,
    ) -> Result<(Key, Commit), Error> {
        let new_try = self.begin_try(terms, [&key]).await?;
        let wanted = key.clone();
        let is_listed = move |it: &mut Driver| {
            let is_told = it.store.told.as_ref() == Some(&wanted);
            Ok(!is_told && it.cut_off().iter().any(|it| it.key == wanted))
        };
        let was_cut_off = self.with(is_listed).await?;
        if terms.again && !was_cut_off {
            self.catch_up().await?;
            let wanted = key.clone();
            if self
                .read(move |book| book.has_paid_request(&wanted))
                .await?
            {
                return self.order_unnamed(terms, action).await;
            }
        }
        let once = Terms {
            again: false,
            ..terms
        };
        match self
            .order_until_answered(&key, &action, once, new_try)
            .await
        {
            Ok(commit) if commit.repeat && !was_cut_off => {
                self.answered(key.clone()).await?;
                Err(Error::Repeat(key, commit.into()))
            }
            Err(Error::TakenBack(_) | Error::Repeat(..)) if terms.again => {
                self.order_unnamed(terms, action).await
            }
            outcome => Ok((key, outcome?)),
        }
    }

    /// The receipt under `key` is about to be shown, or with `None` could not be after all. If the
    /// process ends now, the same order gives [`Error::Repeat`], since it may be meant as a second.
    pub async fn telling(&self, key: Option<Key>) -> Result<(), Error> {
        let (answer, noted) = oneshot::channel();
        // Also if the wallet has stopped, as on a full disk.
        let note = move |it: &mut Driver| _ = answer.send(it.store.set_told(key));
        _ = self.inputs.send(Input::Run(Box::new(note)));
        Ok(noted.await.map_err(|_| Error::Closed)??)
    }

    /// The user has been told how the order under `key` ended.
    pub async fn answered(&self, key: Key) -> Result<(), Error> {
        self.with(move |driver| {
            driver.cut_off().retain(|it| it.key != key);
            Ok(())
        })
        .await
    }

    async fn order_until_answered(
        &self,
        key: &Key,
        action: &Action,
        terms: Terms,
        new_try: Option<NewTry>,
    ) -> Result<Commit, Error> {
        self.carry_out(
            terms,
            new_try,
            key.clone(),
            action.clone(),
            Driver::note_cut_off,
        )
        .await
    }
}

impl Driver {
    fn note_cut_off(&mut self, key: &Key) {
        let newest = CutOff {
            key: key.clone(),
            repeat_until_ms: (self.now() + REPEATED_WITHIN).as_millis() as u64,
        };
        let cut_off = self.cut_off();
        cut_off.retain(|it| it.key != *key);
        cut_off.truncate(MOST_REMEMBERED - 1);
        cut_off.insert(0, newest);
    }

    /// Newest first. It is saved with the next turn, before the order goes out.
    fn cut_off(&mut self) -> &mut Vec<CutOff> {
        &mut self.store.memory.cut_off
    }

    /// The key of an equal order that was cut off, and whether this is plainly its repeat.
    fn find_cut_off(&mut self, action: &Action) -> Result<Option<(Key, bool)>, Error> {
        self.store.book().check_whole()?;
        let now = self.now().as_millis() as u64;
        let (mut found, mut alive) = (None, Vec::new());
        for cut_off in self.cut_off().clone() {
            let order = self.store.book().order(&cut_off.key)?;
            if let Some(order) = order.filter(|it| !it.fate.has_failed()) {
                if found.is_none() && order.action == *action {
                    found = Some((order.key, now < cut_off.repeat_until_ms));
                }
                alive.push(cut_off);
            }
        }
        *self.cut_off() = alive;
        Ok(found)
    }

    pub(super) fn note_other_orders(&mut self, orders: &[(Key, Action)]) {
        for cut_off in self.cut_off() {
            if orders.iter().any(|(key, _)| *key != cut_off.key) {
                cut_off.repeat_until_ms = 0;
            }
        }
    }
}
