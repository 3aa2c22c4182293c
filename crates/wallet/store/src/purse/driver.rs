//! The thread that owns a wallet and its file. It saves, then sends, then answers callers.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender},
    },
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use tally_api::{Cause, Refusal, Request, Response};
use tally_client::Client;
use tally_kernel::{Transaction, execute};
use tally_proof::{Effort, Prover};
use tally_protocol::HeaderChecker;
use tokio::{
    runtime::Handle,
    sync::{broadcast, oneshot},
};

use super::{Claimed, Placed};
use crate::{
    Action, CallId, Commit, Error, Event, Failure, Fate, Key, Order, OrderError, Output, Store,
    Time, Wallet,
};

pub(super) type Answer<T> = oneshot::Sender<Result<T, Error>>;

pub(super) enum Input {
    /// A caller's job. It runs only when the file holds every outcome that the wallet knows.
    Run(Box<dyn FnOnce(&mut Driver) + Send>),
    Reply(CallId, Box<Result<Response, Refusal>>),
    /// The sender is dropped once the file is free.
    Close(Option<oneshot::Sender<()>>),
}

pub(super) struct Driver {
    pub wallet: Wallet,
    pub store: Store,
    pub headers: Arc<HeaderChecker>,
    pub client: Client,
    pub prover: Option<Arc<Prover>>,
    pub runtime: Handle,
    pub inputs: Sender<Input>,
    pub events: broadcast::Sender<Event>,
    pub clock: Clock,
    pub patience: Duration,
    pub give_up_after: Duration,
    pub waiters: Waiters,
}

#[derive(Default)]
pub(super) struct Waiters {
    orders: HashMap<Key, Vec<Answer<Commit>>>,
    pub syncs: Vec<Answer<()>>,
    pub claims: Vec<(Claimed, Answer<Claimed>)>,
    /// Since when every call has gone wrong, and how the last one did.
    trouble: Option<(Time, Refusal)>,
    /// Why the wallet has stopped for good.
    pub stopped: Option<Error>,
}

/// The wall clock, since give-up times outlive the process. It never steps while the wallet is open.
pub(super) struct Clock(Time, Instant);

impl Clock {
    pub fn start() -> Self {
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH);
        Self(since_epoch.unwrap_or_default(), Instant::now())
    }

    pub fn now(&self) -> Time {
        self.0 + self.1.elapsed()
    }
}

impl Driver {
    pub fn run(mut self, inputs: Receiver<Input>) {
        let closer = 'open: loop {
            if self.waiters.stopped.is_none() {
                self.waiters.stopped = self.turn().err();
            }
            if let Some(error) = self.waiters.stopped.clone() {
                self.waiters.fail(|key| match (key, &error) {
                    (None, _) | (_, Error::LockedOut) => error.clone(),
                    // An attempt may be on its way.
                    (Some(key), _) => Error::Unknown(key, error.to_string()),
                });
            }
            let wake_at = self
                .wallet
                .wake_at()
                .filter(|_| self.waiters.stopped.is_none());
            let wait = wake_at.map_or(Duration::MAX, |at| at.saturating_sub(self.clock.now()));
            let first = match inputs.recv_timeout(wait) {
                Ok(input) => input,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => break None,
            };
            for input in [first].into_iter().chain(inputs.try_iter()) {
                match input {
                    Input::Run(job) => job(&mut self),
                    // It may end an order, whose key only the file remembers from then on.
                    Input::Reply(call, reply) => {
                        self.reply(call, *reply);
                        break;
                    }
                    Input::Close(closer) => break 'open closer,
                }
            }
        };
        drop(self);
        drop(closer);
    }

    /// Checks every order before it takes any. With `renew`, one that failed is tried again.
    pub fn place(&mut self, orders: Vec<(Key, Action)>, renew: bool) -> Result<Vec<Placed>, Error> {
        let fates = self.fates(&orders, renew)?;
        let give_up_at = self.clock.now().saturating_add(self.give_up_after);
        let mut outcomes = Vec::with_capacity(orders.len());
        for ((key, action), fate) in orders.into_iter().zip(fates) {
            let (answer, outcome) = oneshot::channel();
            outcomes.push(Placed(outcome));
            match fate {
                Some(Fate::Committed(commit)) => _ = answer.send(Ok(*commit)),
                Some(Fate::Failed(why)) => _ = answer.send(Err(Error::Failed(key, why))),
                Some(Fate::Pending { .. }) | None => {
                    let order = Order {
                        key: key.clone(),
                        action,
                        give_up_at,
                    };
                    match self.wallet.order(self.headers.genesis(), order) {
                        Ok(()) => self.waiters.orders.entry(key).or_default().push(answer),
                        Err(error) => _ = answer.send(Err(error.into())),
                    }
                }
            }
        }
        Ok(outcomes)
    }

    /// What the file knows of each order.
    fn fates(&self, orders: &[(Key, Action)], renew: bool) -> Result<Vec<Option<Fate>>, Error> {
        let (_snapshot, mut seen) = (self.store.book().snapshot()?, HashMap::new());
        let fate = |(key, action): &'_ (Key, Action)| {
            action.check(self.headers.genesis(), &self.wallet.account())?;
            let stored = self.store.book().order(key)?;
            let stored = stored.filter(|it| !(renew && matches!(it.fate, Fate::Failed(_))));
            let known = self.wallet.pending(key).map(|order| &order.action);
            let known = known.or(stored.as_ref().map(|order| &order.action));
            let first = seen
                .entry(key.clone())
                .or_insert_with(|| known.unwrap_or(action).clone());
            if first != action {
                return Err(OrderError::KeyReused(key.clone()).into());
            }
            Ok(stored.map(|order| order.fate))
        };
        orders.iter().map(fate).collect()
    }

    /// Takes all that the wallet has to say. Nothing leaves the process until it is saved.
    fn turn(&mut self) -> Result<(), Error> {
        let (now, mut changes, mut rest) = (self.clock.now(), Vec::new(), Vec::new());
        while let Some(output) = self
            .wallet
            .poll_output(now, &self.headers, &mut rand::rng())
        {
            match output {
                Output::Save(change) => changes.push(change),
                other => rest.push(other),
            }
        }
        if !changes.is_empty() {
            self.store.apply(&changes)?;
        }
        for output in rest {
            match output {
                Output::Save(_) => {}
                Output::Send { call, request } => self.send(call, request),
                Output::Prove(transaction) => self.prove(transaction),
                Output::Event(event) => {
                    _ = self.events.send(event.clone());
                    self.answer(event)?;
                }
            }
        }
        if !self.waiters.claims.is_empty() && !self.wallet.is_claiming() {
            for (claimed, answer) in self.waiters.claims.drain(..) {
                _ = answer.send(Ok(claimed));
            }
        }
        self.lose_patience();
        Ok(())
    }

    fn answer(&mut self, event: Event) -> Result<(), Error> {
        let waiters = &mut self.waiters;
        match event {
            Event::Settled(settled) => {
                waiters.trouble = None;
                // An order whose key was used with other details has had its `Failed` already.
                for done in &settled.orders {
                    waiters.end(&done.key, Ok(Commit::new(&settled, done)));
                }
            }
            Event::Failed { key, failure } => {
                let error = match failure {
                    Failure::KeyReused => OrderError::KeyReused(key.clone()).into(),
                    _ => Error::Failed(key.clone(), failure),
                };
                waiters.end(&key, Err(error));
            }
            Event::NoteConsumed { note, .. } => {
                let claims = waiters.claims.iter_mut();
                claims.for_each(|(claimed, _)| claimed.consumed.push(note.clone()));
            }
            Event::NoteLost(note) => {
                let claims = waiters.claims.iter_mut();
                claims.for_each(|(claimed, _)| claimed.lost.push(note.clone()));
            }
            Event::Synced => waiters.syncs.drain(..).for_each(|it| _ = it.send(Ok(()))),
            Event::Setback(refusal) => {
                let since = waiters.trouble.take().map(|(since, _)| since);
                waiters.trouble = Some((since.unwrap_or(self.clock.now()), refusal));
            }
            Event::Waiting { .. } => waiters.trouble = None,
            Event::LockedOut => return Err(Error::LockedOut),
            Event::Submitted { .. } | Event::Committed { .. } | Event::NoteFound(_) => {}
        }
        Ok(())
    }

    /// Callers stop waiting. The wallet goes on trying.
    fn lose_patience(&mut self) {
        let (now, waiters) = (self.clock.now(), &mut self.waiters);
        if waiters.is_empty() {
            waiters.trouble = None;
        }
        let long = |(since, _): &mut (Time, _)| now - *since >= self.patience;
        if let Some((_, refusal)) = waiters.trouble.take_if(long) {
            waiters.fail(|key| match key {
                Some(key) => Error::Unknown(key, refusal.to_string()),
                None => Error::Unreachable(refusal.to_string()),
            });
        }
    }

    fn send(&self, call: CallId, request: Request) {
        let (client, inputs) = (self.client.clone(), self.inputs.clone());
        self.runtime.spawn(async move {
            let reply = client.call(request).await;
            _ = inputs.send(Input::Reply(call, Box::new(reply)));
        });
    }

    fn reply(&mut self, call: CallId, reply: Result<Response, Refusal>) {
        // A long read, such as a restore, may outlast the patience on a link that drops now and then.
        let passing = |(_, last): &mut (Time, Refusal)| last.cause().is_temporary();
        if reply.is_ok() && self.waiters.orders.is_empty() {
            self.waiters.trouble.take_if(passing);
        }
        let now = self.clock.now();
        self.wallet.handle_reply(now, &self.headers, call, reply);
    }

    fn prove(&self, transaction: Arc<Transaction>) {
        let (prover, headers) = (self.prover.clone(), self.headers.clone());
        let (inputs, events) = (self.inputs.clone(), self.events.clone());
        self.runtime.spawn_blocking(move || {
            let Transaction { intent, witness } = &*transaction;
            let executed = execute(headers.genesis(), intent, witness).inspect_err(|error| {
                _ = events.send(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            });
            let proof = executed.ok().zip(prover);
            let proof = proof.map(|(executed, prover)| executed.prove(&prover, Effort::Work));
            let id = intent.id();
            let handle = move |driver: &mut Driver| {
                driver.wallet.handle_proof(driver.clock.now(), id, proof);
            };
            _ = inputs.send(Input::Run(Box::new(handle)));
        });
    }
}

impl Waiters {
    fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.syncs.is_empty() && self.claims.is_empty()
    }

    fn end(&mut self, key: &Key, outcome: Result<Commit, Error>) {
        for answer in self.orders.remove(key).unwrap_or_default() {
            _ = answer.send(outcome.clone());
        }
    }

    fn fail(&mut self, error: impl Fn(Option<Key>) -> Error) {
        for (key, answers) in self.orders.drain() {
            let error = error(Some(key));
            answers
                .into_iter()
                .for_each(|it| _ = it.send(Err(error.clone())));
        }
        self.syncs
            .drain(..)
            .for_each(|it| _ = it.send(Err(error(None))));
        self.claims
            .drain(..)
            .for_each(|(_, it)| _ = it.send(Err(error(None))));
    }
}
