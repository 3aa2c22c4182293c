//! Payments and other orders, each under its idempotency key.

use std::{collections::HashMap, time::Duration};

use tokio::sync::{broadcast::error::RecvError, oneshot};

use super::{OpenWallet, driver::Driver, request_of, saving::LONG_WRITE};
use crate::{
    Action, Commit, Error, Event, Failure, Fate, Key, Order, OrderError, Payment, Seed, Time,
};

/// An order that the wallet has taken. Dropping this does not cancel it.
pub struct Placed(oneshot::Receiver<Result<Commit, Error>>);

impl Placed {
    fn ended(outcome: Result<Commit, Error>) -> Self {
        let (answer, answered) = oneshot::channel();
        _ = answer.send(outcome);
        Self(answered)
    }

    pub async fn outcome(self) -> Result<Commit, Error> {
        self.0.await.map_err(|_| Error::Closed)?
    }
}

#[derive(Debug, Clone)]
pub enum Submitted {
    Committed(Box<Commit>),
    /// It waits for a prover. That is no promise: the gateway may lose it.
    Accepted {
        expected: Duration,
    },
}

pub(super) async fn only_outcome(mut placed: Vec<Placed>) -> Result<Commit, Error> {
    placed.pop().ok_or(Error::Closed)?.outcome().await
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Terms {
    /// Try a key again that has failed or was cancelled. Set it only when the user asks for a new
    /// try, never to repeat a call. The key still commits at most once.
    pub retry_failed: bool,
    /// When the request that it pays expires, in seconds since 1970.
    pub expires: Option<u64>,
    /// Pay it even if another key has paid the same one-time request.
    pub again: bool,
}

impl Terms {
    pub const RETRY: Self = Self {
        retry_failed: true,
        expires: None,
        again: false,
    };

    fn time_left(&self) -> Duration {
        let end = self.expires.map_or(Duration::MAX, Duration::from_secs);
        end.saturating_sub(tally_timing::unix_time())
    }
}

impl OpenWallet {
    /// A key that has ended pays nothing. It fails again, or gives its commit marked as a repeat.
    pub async fn pay(&self, key: Key, payment: Payment) -> Result<Commit, Error> {
        self.order(key, Action::Pay(payment)).await
    }

    pub async fn order(&self, key: Key, action: Action) -> Result<Commit, Error> {
        self.order_on(Terms::default(), key, action).await
    }

    pub async fn order_on(&self, terms: Terms, key: Key, action: Action) -> Result<Commit, Error> {
        only_outcome(self.place(vec![(key, action)], terms).await?).await
    }

    /// Takes all of the orders or, if one is not valid, none.
    pub async fn place(
        &self,
        orders: Vec<(Key, Action)>,
        terms: Terms,
    ) -> Result<Vec<Placed>, Error> {
        let terms = self.prepare(&orders, terms).await?;
        self.with(move |it| it.place(orders, terms)).await
    }

    /// Reads what the wallet must know before it takes `orders`. Gives the terms on its own clock.
    pub(super) async fn prepare(
        &self,
        orders: &[(Key, Action)],
        terms: Terms,
    ) -> Result<Terms, Error> {
        let keys = orders.iter().map(|(key, _)| key.clone());
        let requests = orders.iter().filter_map(|(_, action)| request_of(action));
        let keys = keys.chain(requests).collect();
        let terms = self.on_own_clock(terms).await?;
        self.catch_up_on_repeats(terms, keys).await.map(|()| terms)
    }

    /// Carries out all of the orders, or none if one is not valid or has failed, or the money is
    /// short. Only a race, such as with another device, can still end in [`Error::Partly`].
    pub async fn order_all(&self, orders: Vec<(Key, Action)>) -> Result<Vec<Commit>, Error> {
        let keys: Vec<_> = orders.iter().map(|(key, _)| key.clone()).collect();
        self.sync().await?;
        let placed = self.with(|driver| {
            driver.check_whole(&orders)?;
            driver.place(orders, Terms::default())
        });
        let (mut commits, mut unpaid, mut cause) = (Vec::new(), Vec::new(), None);
        for (placed, key) in placed.await?.into_iter().zip(keys) {
            match placed.outcome().await {
                Ok(commit) => commits.push(commit),
                Err(
                    error @ (Error::Failed(..)
                    | Error::TakenBack(_)
                    | Error::Refused(_)
                    | Error::Repeat(..)),
                ) => {
                    unpaid.push(key);
                    cause.get_or_insert(error);
                }
                Err(unknown) => return Err(unknown),
            }
        }
        match cause {
            None => Ok(commits),
            Some(cause) if commits.is_empty() => Err(cause),
            Some(cause) => Err(Error::Partly {
                paid: commits.len(),
                unpaid,
                cause: cause.into(),
            }),
        }
    }

    /// Shuts out every other device of the account. The address changes, and old ones still work.
    pub async fn rotate(&self, seed: &Seed) -> Result<Commit, Error> {
        // A device that is shut out already may have passed over notes that it could not read.
        self.sync().await?;
        let seed = seed.clone();
        let placed = self.with(move |driver| {
            driver.wallet.lend_seed(&seed)?;
            let key = Key::random();
            let placed = driver.place(vec![(key.clone(), Action::Rotate)], Terms::default());
            driver.wallet.keep_local(&key);
            placed
        });
        only_outcome(placed.await?).await
    }

    /// Like [`order_on`](Self::order_on), but it also returns once a gateway has queued the order.
    /// The device may then go offline. The same order, given again, tells how it ended.
    pub async fn submit(&self, terms: Terms, key: Key, action: Action) -> Result<Submitted, Error> {
        let accepted = self.acceptance(key.clone());
        tokio::select! {
            commit = self.order_on(terms, key, action) => Ok(Submitted::Committed(commit?.into())),
            expected = accepted => Ok(Submitted::Accepted { expected }),
        }
    }

    fn acceptance(&self, key: Key) -> impl Future<Output = Duration> + use<> {
        let mut events = self.events();
        async move {
            loop {
                match events.recv().await {
                    Ok(Event::Accepted { keys, expected }) if keys.contains(&key) => {
                        return expected;
                    }
                    Err(RecvError::Closed) => return std::future::pending().await,
                    _ => {}
                }
            }
        }
    }

    /// Returns once no device can commit the order under `key`, or gives [`Error::TooLate`].
    pub async fn cancel(&self, key: Key) -> Result<(), Error> {
        let wanted = key.clone();
        let is_pending = move |it: &mut Driver| Ok(it.wallet.pending(&wanted).is_some());
        if !self.with(is_pending).await? {
            self.catch_up().await?;
        }
        let wanted = key.clone();
        let placed = self.with(move |driver| {
            if driver.wallet.cancel(&wanted) {
                let now = driver.now();
                return Ok(driver.wait_for(now, wanted));
            }
            let ending = driver.ending(&wanted, driver.store.book().fate(&wanted)?);
            ending.map(Placed::ended).ok_or(Error::NoSuchOrder(wanted))
        });
        match placed.await?.outcome().await {
            Ok(commit) => Err(Error::TooLate(key, commit.into())),
            Err(Error::Failed(..) | Error::Repeat(..)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// What the file says of a key that has ended may be out of date: another device may have paid
    /// under it or taken the payment back, or the network lost its block.
    /// And a new try would be ended by a void that the wallet has yet to read. An expired request is
    /// refused with no attempt, which would have shown that another device paid it in time.
    pub(super) async fn catch_up_on_repeats(
        &self,
        terms: Terms,
        keys: Vec<Key>,
    ) -> Result<(), Error> {
        let must_look = terms.retry_failed || terms.time_left().is_zero();
        if terms.retry_failed {
            self.wait_for_voids(keys.clone()).await?;
        }
        if must_look || self.read(move |book| book.has_ended_any(&keys)).await? {
            self.catch_up().await?;
        }
        Ok(())
    }

    /// A void that follows its failure would end a new try.
    async fn wait_for_voids(&self, keys: Vec<Key>) -> Result<(), Error> {
        let voids = self.with(|driver| {
            let (mut voids, now) = (Vec::new(), driver.now());
            for key in keys {
                if driver.wallet.pending(&key).is_some()
                    && (driver.store.book().fate(&key)?).is_some_and(|it| it.has_failed())
                {
                    voids.push(driver.wait_for(now, key));
                }
            }
            Ok(voids)
        });
        for void in voids.await? {
            if let Err(unknown @ Error::Unknown(..)) = void.outcome().await {
                return Err(unknown);
            }
        }
        Ok(())
    }
}

impl Driver {
    /// Checks every order before it takes any.
    pub(super) fn place(
        &mut self,
        mut orders: Vec<(Key, Action)>,
        terms: Terms,
    ) -> Result<Vec<Placed>, Error> {
        for (key, action) in &mut orders {
            self.match_earlier_form(key, action)?;
        }
        let fates = self.fates(&orders, terms)?;
        if !terms.again {
            let is_new = |((key, _), fate): &(&(Key, Action), &Option<Fate>)| {
                fate.as_ref().is_none_or(Fate::has_failed) && self.wallet.pending(key).is_none()
            };
            let new: Vec<_> = orders.iter().zip(&fates).filter(is_new).collect();
            self.check_requests(new.into_iter().map(|(order, _)| order))?;
        }
        if terms.time_left().is_zero() && fates.contains(&None) {
            return Err(Error::Expired);
        }
        self.note_other_orders(&orders);
        let allowed = self.give_up_after.min(terms.time_left());
        let now = self.now();
        let give_up_at = now.saturating_add(allowed);
        self.outputs.holds_building |= orders.len() >= LONG_WRITE;
        let mut outcomes = Vec::with_capacity(orders.len());
        for ((key, action), fate) in orders.into_iter().zip(fates) {
            if let Some(ending) = self.ending(&key, fate) {
                outcomes.push(Placed::ended(ending));
                continue;
            }
            if !terms.again {
                self.guards.requests.note(&key, &action);
            }
            self.guards.refunds.note(&key);
            let order = Order {
                key: key.clone(),
                action,
                give_up_at,
            };
            outcomes.push(
                match self.wallet.order(self.handles.headers.genesis(), order) {
                    Ok(()) => self.wait_for(now, key),
                    Err(error) => Placed::ended(Err(error.into())),
                },
            );
        }
        Ok(outcomes)
    }

    /// Answers when the unfinished order under `key` ends, or when that is overdue.
    fn wait_for(&mut self, now: Time, key: Key) -> Placed {
        let give_up_at = self.wallet.pending(&key).map_or(now, |it| it.give_up_at);
        let until = give_up_at.max(now).saturating_add(self.patience);
        let (answer, answered) = oneshot::channel();
        self.waiters.wait_for(key, until, answer);
        Placed(answered)
    }

    /// The answer for a key that had ended before this call.
    fn ending(&self, key: &Key, fate: Option<Fate>) -> Option<Result<Commit, Error>> {
        match fate? {
            Fate::Committed(commit) => Some(self.store.book().repeat(key, *commit)),
            Fate::Failed(why) => Some(Err(Error::Failed(key.clone(), why))),
            Fate::Pending { .. } => None,
        }
    }

    /// What the file knows of each order.
    fn fates(&self, orders: &[(Key, Action)], terms: Terms) -> Result<Vec<Option<Fate>>, Error> {
        let _snapshot = self.store.book().snapshot()?;
        let (mut fates, mut seen) = (Vec::new(), HashMap::with_capacity(orders.len()));
        let forgotten = |fate: &Fate| terms.retry_failed && fate.has_failed();
        for (key, action) in orders {
            action.check(self.handles.headers.genesis(), &self.wallet.account())?;
            let stored = self.store.book().order(key)?;
            let stored = stored.filter(|it| !forgotten(&it.fate));
            let known = self.wallet.pending(key).map(|order| &order.action);
            let known = known.or(stored.as_ref().map(|order| &order.action));
            if known.is_some_and(|it| it != action) || *seen.entry(key).or_insert(action) != action
            {
                return Err(OrderError::KeyReused(key.clone()).into());
            }
            let is_void =
                known.is_none() && !terms.retry_failed && self.store.book().is_voided(key)?;
            let void = is_void.then_some(Fate::Failed(Failure::Voided));
            fates.push(stored.map(|order| order.fate).or(void));
        }
        Ok(fates)
    }

    /// Refuses new orders if it is known already that not all of the list can be carried out.
    fn check_whole(&self, orders: &[(Key, Action)]) -> Result<(), Error> {
        let (mut new, mut dead) = (HashMap::new(), None);
        for ((key, action), fate) in orders.iter().zip(self.fates(orders, Terms::default())?) {
            if fate.is_none() && self.wallet.pending(key).is_none() {
                new.insert(key, u128::from(action.cost()));
            }
            dead = dead.or_else(|| self.ending(key, fate)?.err());
        }
        match dead.filter(|_| !new.is_empty()) {
            Some(why) => Err(Error::Setup(format!("nothing was paid now: {why}"))),
            None => self.balance()?.check_covers(new.values().sum()),
        }
    }
}
