//! Payments and other orders, each under its idempotency key.

use std::{collections::HashMap, slice, time::Duration};

use tokio::sync::{broadcast::error::RecvError, oneshot};

use super::{
    OpenWallet, Prepared, call, driver::Driver, request_of, run_early, saving::LONG_WRITE,
    tries::NewTry, waiters::Caller,
};
use crate::{
    Action, Commit, Error, Event, Failure, Fate, Governance, Key, Order, OrderError, Payment,
    Precondition, Seed, Time,
};

/// An order that the wallet has taken. Dropping this does not cancel it.
pub struct Placed(Standing);

enum Standing {
    Ended(Box<Result<Commit, Error>>),
    UnderWay(Key, oneshot::Receiver<Result<Commit, Error>>),
}

impl Placed {
    fn ended(outcome: Result<Commit, Error>) -> Self {
        Self(Standing::Ended(outcome.into()))
    }

    pub async fn outcome(self) -> Result<Commit, Error> {
        match (self.0, call::unreached()) {
            (Standing::Ended(outcome), _) => *outcome,
            (Standing::UnderWay(key, _), Some(why)) => Err(Error::Unknown(key, why)),
            (Standing::UnderWay(_, answered), None) => answered.await.map_err(|_| Error::Closed)?,
        }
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
    /// A person typed the key. Unless `again`, it gives [`Error::Repeat`] if a key that differs only
    /// in capitals or outer spaces has just carried out the same order.
    pub is_typed: bool,
    /// Give [`Error::TryExpired`] if the order expires during the call and its void is not prompt.
    /// The wallet must stay open, or be opened again, for the key to fail.
    pub ends_at_expiry: bool,
}

impl Terms {
    pub const RETRY: Self = Self {
        retry_failed: true,
        expires: None,
        again: false,
        is_typed: false,
        ends_at_expiry: false,
    };

    pub(super) fn checks_spelling(&self) -> bool {
        self.is_typed && !self.again
    }

    pub(super) fn time_left(&self) -> Duration {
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
        call::as_one(async {
            let new_try = self.begin_try(terms, [&key]).await?;
            let is_veto = action == Action::Govern(Governance::Veto);
            let commit = self.carry_out(terms, new_try, key, action, |_, _| {}).await?;
if is_veto && commit.repeat && self.policy().await?.recovery.is_some() {
                return Err(Error::Setup(format!(
                    "nothing was vetoed, and a recovery is pending: that key was used by the veto in block {}, so veto again under a new key",
                    commit.height
                )));
            }
            Ok(commit)
        })
        .await
    }

    /// Like [`order_on`](Self::order_on) for each, and the wallet takes them in this order. Only one
    /// that must first ask the network loses its place, so as not to hold up the rest.
    pub async fn order_each(
        &self,
        orders: Vec<(Terms, Key, Action)>,
    ) -> Vec<impl Future<Output = Result<Commit, Error>>> {
        let (given, given_at) = (orders.clone(), call::began());
        let keys = (orders.iter()).map(|it| request_of(&it.2).is_none().then(|| it.1.clone()));
        // An order is in the file before it is sent, so no routine news can be of a key that is not.
        let keys = Option::<Vec<_>>::from_iter(keys);
        let are_new =
            move |it: &Driver| keys.is_some_and(|keys| it.store.book().has_none_of(&keys));
        let placed = run_early(&self.inputs, are_new, move |driver| {
            driver.store.begin_reads()?;
            let place = |(terms, key, action)| {
                driver.place_at_once(
                    Prepared {
                        given_at,
                        ..Prepared::new(terms)
                    },
                    key,
                    action,
                )
            };
            let placed = Vec::from_iter(given.into_iter().map(place));
            driver.store.end_reads();
            Ok(placed)
        });
        // A wallet that has stopped says so again for each.
        let mut placed = placed.await.unwrap_or_default().into_iter();
        let finish = |(terms, key, action): (Terms, Key, Action)| {
            let placed = placed.next().unwrap_or(Ok(None));
            async move {
                let Some((placed, prepared)) = placed? else {
                    return call::since(given_at, Box::pin(self.order_on(terms, key, action)))
                        .await;
                };
                match only_outcome(placed).await {
                    Err(Error::Failed(_, Failure::Withdrawn)) => {
                        Box::pin(self.see_through((key, action), prepared, |_, _| {})).await
                    }
                    outcome => outcome,
                }
            }
        };
        orders.into_iter().map(finish).collect()
    }

    /// Sees one order to its end. `note` runs in the job that places it.
    pub(super) async fn carry_out(
        &self,
        terms: Terms,
        new_try: Option<NewTry>,
        key: Key,
        action: Action,
        note: fn(&mut Driver, &Key),
    ) -> Result<Commit, Error> {
        let order = (key, action);
        let prepared = self
            .prepare(slice::from_ref(&order), terms, new_try)
            .await?;
        self.see_through(order, prepared, note).await
    }

    pub(super) async fn see_through(
        &self,
        order: (Key, Action),
        prepared: Prepared,
        note: impl FnOnce(&mut Driver, &Key) + Clone + Send + 'static,
    ) -> Result<Commit, Error> {
        let key = order.0.clone();
        let place = move |driver: &mut Driver, orders| {
            let placed = driver.place(orders, prepared)?;
            note(driver, &key);
            Ok(placed)
        };
        loop {
            let placed = self.admit(slice::from_ref(&order), prepared.terms, place.clone());
            match only_outcome(placed.await?).await {
                Err(Error::Failed(_, Failure::Withdrawn)) => {}
                Ok(commit) if matches!(order.1, Action::Hold(_)) => {
                    self.locate_holds(commit.nonce).await;
                    return Ok(commit);
                }
                outcome => return outcome,
            }
        }
    }

    /// Takes all of the orders or, if one is not valid, none. One that ends as
    /// [`Failure::Withdrawn`] has no answer yet, and is to be given again.
    pub async fn place(
        &self,
        orders: Vec<(Key, Action)>,
        terms: Terms,
    ) -> Result<Vec<Placed>, Error> {
        call::as_one(async {
            let keys = Vec::from_iter(orders.iter().map(|(key, _)| key));
            let new_try = self.begin_try(terms, keys).await?;
            let prepared = self.prepare(&orders, terms, new_try).await?;
            self.admit(&orders, terms, move |it, orders| it.place(orders, prepared))
                .await
        })
        .await
    }

    /// Reads what the wallet must know before it takes `orders`.
    async fn prepare(
        &self,
        orders: &[(Key, Action)],
        terms: Terms,
        new_try: Option<NewTry>,
    ) -> Result<Prepared, Error> {
        let keys = orders.iter().map(|(key, _)| key.clone()).collect();
        let requests = orders.iter().filter_map(|(_, action)| request_of(action));
        let requests = requests.collect();
        let terms = self.on_own_clock(terms, orders).await?;
        self.catch_up_on_repeats(terms, new_try, keys, requests)
            .await
    }

    /// Shuts out every other device of the account. The address changes, and old ones still work.
    pub async fn rotate(&self, seed: &Seed) -> Result<Commit, Error> {
        call::as_one(async {
            loop {
                match self.rotate_on_this_chain(seed).await {
                    Err(Error::Failed(_, Failure::Withdrawn)) => {}
                    outcome => return outcome,
                }
            }
        })
        .await
    }

    async fn rotate_on_this_chain(&self, seed: &Seed) -> Result<Commit, Error> {
        // A device that is shut out already may have passed over notes that it could not read.
        self.sync().await?;
        let (seed, prepared) = (seed.clone(), Prepared::new(Terms::default()));
        let placed = self.with(move |driver| {
            driver.wallet.lend_seed(&seed)?;
            let key = Key::random();
            let placed = driver.place(vec![(key.clone(), Action::Rotate)], prepared);
            driver.wallet.keep_local(&key);
            placed
        });
        only_outcome(placed.await?).await
    }

    /// Like [`order_on`](Self::order_on), but it also returns once a gateway has queued the order.
    /// The device may then go offline. The same order, given again, tells how it ended.
    pub async fn submit(&self, terms: Terms, key: Key, action: Action) -> Result<Submitted, Error> {
        let accepted = self.acceptance(key.clone());
        let terms = Terms {
            ends_at_expiry: true,
            ..terms
        };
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
}

impl Driver {
    /// `None` if the order needs a look at the network or at other spellings first.
    fn place_at_once(
        &mut self,
        prepared: Prepared,
        key: Key,
        action: Action,
    ) -> Result<Option<(Vec<Placed>, Prepared)>, Error> {
        let keys = Vec::from_iter(request_of(&action).into_iter().chain([key.clone()]));
        let terms = prepared.terms;
        let is_plain = !terms.retry_failed && !terms.is_typed && terms.expires.is_none();
        if !is_plain || self.must_catch_up_for(&keys)? {
            return Ok(None);
        }

        Ok(Some((self.place(vec![(key, action)], prepared)?, prepared)))
    }

    /// Checks every order before it takes any.
    pub(super) fn place(
        &mut self,
        mut orders: Vec<(Key, Action)>,
        prepared: Prepared,
    ) -> Result<Vec<Placed>, Error> {
        self.wallet.check_can_sign()?;
        let terms = prepared.terms;
        for (key, action) in &mut orders {
            self.match_earlier_form(key, action, terms)?;
        }
        let fates = self.fates(&orders, prepared)?;
        if !terms.again {
            let is_new = |((key, _), fate): &(&(Key, Action), &Option<Fate>)| {
                fate.as_ref().is_none_or(Fate::has_failed) && self.wallet.pending(key).is_none()
            };
            let new: Vec<_> = orders.iter().zip(&fates).filter(is_new).collect();
            self.check_requests(new.iter().map(|(order, _)| *order))?;
            if !terms.retry_failed {
                self.check_unnamed_requests(new.iter().map(|(order, _)| *order))?;
            }
        }
        if terms.time_left().is_zero() && fates.contains(&None) {
            return Err(Error::Expired);
        }
        self.note_other_orders(&orders);
        let now = self.now();
        let left = self
            .give_up_after
            .saturating_sub(prepared.given_at.elapsed());
        let give_up_at = now.saturating_add(left.min(terms.time_left()));
        self.outputs.holds_building |= orders.len() >= LONG_WRITE;
        let precondition = Precondition {
            request_is_unpaid: !terms.again,
            has_no_near_miss: terms.is_typed && !terms.again,
            is_row: prepared.are_rows,
        };
        let mut outcomes = Vec::with_capacity(orders.len());
        for ((key, action), fate) in orders.into_iter().zip(fates) {
            if let Some(ending) = self.ending(&key, fate) {
                outcomes.push(Placed::ended(ending));
                continue;
            }
            let order = Order {
                key: key.clone(),
                action,
                give_up_at,
            };
            outcomes.push(
                match self
                    .wallet
                    .order_if(self.handles.headers.keyring(), order, precondition)
                {
                    Ok(()) => self.wait_on(now, key, terms),
                    Err(error) => Placed::ended(Err(error.into())),
                },
            );
        }
        Ok(outcomes)
    }

    /// Answers when the unfinished order under `key` ends, or when that is overdue.
    pub(super) fn wait_for(&mut self, now: Time, key: Key) -> Placed {
        self.wait_on(now, key, Terms::default())
    }

    fn wait_on(&mut self, now: Time, key: Key, terms: Terms) -> Placed {
        let give_up_at = self.wallet.pending(&key).map_or(now, |it| it.give_up_at);
        let void_at = self.wallet.voids_wait_until().unwrap_or(now);
        let until = give_up_at
            .max(now)
            .max(void_at)
            .saturating_add(self.patience);
        let (answer, answered) = oneshot::channel();
        let caller = Caller {
            answer,
            ends_at_expiry: terms.ends_at_expiry,
        };
        self.waiters.wait_for(now, key.clone(), until, caller);
        Placed(Standing::UnderWay(key, answered))
    }

    /// The answer for a key that had ended before this call.
    pub(super) fn ending(&self, key: &Key, fate: Option<Fate>) -> Option<Result<Commit, Error>> {
        match fate? {
            Fate::Committed(commit) => Some(self.store.book().repeat(key, *commit)),
            Fate::Failed(why) => Some(self.store.book().failure(key, why).and_then(Err)),
            Fate::Pending { .. } => None,
        }
    }

    /// What the file knows of each order, leaving out the failures that are to be tried again.
    pub(super) fn fates(
        &self,
        orders: &[(Key, Action)],
        prepared: Prepared,
    ) -> Result<Vec<Option<Fate>>, Error> {
        let book = self.store.book();
        let _snapshot = book.snapshot()?;
        let (mut fates, mut seen) = (Vec::new(), HashMap::with_capacity(orders.len()));
        for (key, action) in orders {
            action.check(self.handles.headers.keyring(), &self.wallet.account())?;
            let voided_at = book.voided_at(key)?;
            let is_tried = prepared.passes(voided_at);
            let stored = match (book.order(key)?, action) {
                (Some(order), Action::TopUp(_)) => Some(book.as_top_up(order)?),
                (stored, _) => stored,
            };
            // A new try may have other details, also one that a later void ends.
            let stored = stored.filter(|it| match it.fate.has_failed() {
                true => !is_tried && (it.action == *action || !prepared.terms.retry_failed),
                false => true,
            });
            let known = self.wallet.pending(key).map(|order| &order.action);
            let known = known.or(stored.as_ref().map(|order| &order.action));
            if known.is_some_and(|it| it != action) || *seen.entry(key).or_insert(action) != action
            {
                return Err(OrderError::KeyReused(key.clone()).into());
            }
            // An earlier release may have paid a reserved key that it called failed.
            if known.is_none() || stored.as_ref().is_some_and(|it| it.fate.has_failed()) {
                key.check_unreserved()?;
            }
            let is_void = known.is_none() && voided_at.is_some() && !is_tried;
            let void = is_void.then_some(Fate::Failed(Failure::Voided));
            fates.push(stored.map(|order| order.fate).or(void));
        }
        Ok(fates)
    }
}
