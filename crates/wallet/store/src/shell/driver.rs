//! The thread that owns a wallet and its file. It saves, then sends, then answers callers.

use std::{
    collections::HashMap,
    iter, mem,
    path::Path,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, Sender},
    },
    time::Duration,
};

use tally_api::{Answer, Call, Cause, Refusal, Request, Response};
use tally_client::Client;
use tally_proof::{Effort, Prover};
use tally_protocol::HeaderChecker;
use tally_timing::HICCUP;
use tokio::{
    runtime::Handle,
    sync::{broadcast, oneshot},
    task::AbortHandle,
};

use super::{
    Cores, Options, Reading,
    payouts::PayoutGuard,
    requests::RequestGuard,
    waiters::{Consumer, Waiters},
};
use crate::{
    Action, Balance, CallId, Change, Commit, DeviceJob, Error, Event, Failure, OpenOrder,
    OrderError, Output, Settled, Store, Time, Wallet,
};

/// While page after page of notes comes in, they are saved together this often.
const SAVE_PAGES_EVERY: Duration = HICCUP.saturating_mul(3);

pub(super) enum Input {
    /// A caller's job. It runs only when the file holds every outcome that the wallet knows.
    Run(Box<dyn FnOnce(&mut Driver) + Send>),
    Reply(CallId, Box<Result<Response, Refusal>>),
    /// The sender is dropped once the file is free.
    Close(Option<oneshot::Sender<()>>),
}

/// The driver's ways to the rest of the process.
pub(super) struct Links {
    pub headers: Arc<HeaderChecker>,
    pub client: Client,
    pub runtime: Handle,
    pub inputs: Sender<Input>,
    pub events: broadcast::Sender<Event>,
}

pub(super) struct Driver {
    pub wallet: Wallet,
    pub store: Store,
    pub links: Links,
    pub waiters: Waiters,
    pub payouts: PayoutGuard,
    pub requests: RequestGuard,
    pub give_up_after: Duration,
    patience: Duration,
    prover: Option<Arc<Prover>>,
    /// Those under way. Dropping one ends it at the gateway too.
    calls: HashMap<CallId, AbortHandle>,
    unsaved: Vec<Change>,
    /// What waits for `unsaved`.
    held: Vec<Output>,
    expects_a_page: bool,
}

impl Driver {
    pub fn open(path: &Path, options: Options, links: Links) -> Result<Self, Error> {
        let mut store = Store::open(path, options.passphrase())?;
        if !store.resume_clock(Reading::now()) {
            run_out_of_time(&mut store)?;
        }
        let saved = store.load()?;
        let payouts = PayoutGuard::resume(store.book().unfinished_payout()?, &saved.orders);
        let requests = RequestGuard::resume(&saved.orders);
        let mut wallet = Wallet::load(links.headers.genesis(), saved);
        let device = options.device.as_ref();
        let device = device.map(|it| it.prepare(links.headers.genesis(), wallet.account()));
        let (prover, proving) = device.transpose()?.unzip();
        wallet.set_proving(proving.unwrap_or_default());
        Ok(Self {
            wallet,
            store,
            links,
            waiters: Waiters::default(),
            give_up_after: options.give_up_after,
            patience: options.patience,
            prover: prover.map(Arc::new),
            payouts,
            requests,
            calls: HashMap::new(),
            unsaved: Vec::new(),
            held: Vec::new(),
            expects_a_page: false,
        })
    }

    pub fn now(&mut self) -> Time {
        let clock = &mut self.store.memory.clock;
        let earlier = *clock;
        let now = clock.read(Reading::now());
        let doubt = clock.doubt_since(earlier);
        self.wallet.doubt_clock(doubt);
        self.store.clock_doubt += doubt;
        now
    }

    pub fn balance(&self) -> Result<Balance, Error> {
        let (book, wallet) = (self.store.book(), &self.wallet);
        let _snapshot = book.snapshot()?;
        Balance::of(book, wallet.account(), wallet.progress(), wallet.notes())
    }

    pub fn run(mut self, inputs: Receiver<Input>) {
        let cores = Cores::of_this_process();
        let mut save_at = Time::ZERO;
        let closer = 'open: loop {
            let puts_off_saving = self.now() < save_at && self.may_put_off_saving();
            if !puts_off_saving {
                cores.run(|| self.turn_or_stop());
                save_at = self.now() + SAVE_PAGES_EVERY;
            }
            let wait = self.time_to_sleep(puts_off_saving.then_some(save_at));
            let batch: Vec<_> = match inputs.recv_timeout(wait) {
                Ok(first) => iter::once(first).chain(inputs.try_iter()).collect(),
                Err(RecvTimeoutError::Timeout) => Vec::new(),
                Err(RecvTimeoutError::Disconnected) => break None,
            };
            if !matches!(batch.last(), Some(Input::Reply(..))) {
                save_at = Time::ZERO;
            }
            // One write serves all the replies that have come, and one turn all the jobs.
            let mut has_replies = puts_off_saving;
            for input in batch {
                // A reply may end an order, whose key only the file remembers from then on.
                if !matches!(input, Input::Reply(..)) && mem::take(&mut has_replies) {
                    cores.run(|| self.turn_or_stop());
                }
                match input {
                    Input::Run(job) => job(&mut self),
                    Input::Reply(call, reply) if self.waiters.stopped.is_none() => {
                        cores.run(|| self.reply(call, *reply));
                        has_replies = true;
                    }
                    Input::Reply(..) => {}
                    Input::Close(closer) => break 'open closer,
                }
            }
        };
        let is_unsaved = self.note_what_was_learned() || self.store.has_unsaved_memory();
        if is_unsaved && self.waiters.stopped.is_none() {
            // If this fails, the next equal order is told that it may be a repeat.
            _ = self.store.apply(&[]);
        }
        self.calls.values().for_each(AbortHandle::abort);
        drop(self);
        drop(closer);
    }

    /// Whether there was anything new. It is saved with the next write.
    fn note_what_was_learned(&mut self) -> bool {
        let Some(learned) = self.links.client.take_learned() else {
            return false;
        };
        self.store.memory.learned = serde_json::to_string(&learned).expect("it is plain data");
        true
    }

    fn turn_or_stop(&mut self) {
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
    }

    /// Takes all that the wallet has to say, and acts on what need not wait for the disk: reads,
    /// attempts with no order in them, which any device could make, and receipts, which a wallet
    /// that crashes finds again in the ledger.
    fn poll(&mut self, now: Time) {
        let rng = &mut rand::rng();
        while let Some(output) = self.wallet.poll_output(now, &self.links.headers, rng) {
            match output {
                Output::Save(change) => self.unsaved.push(change),
                Output::Send { call, request }
                    if !is_submission(&request) || self.holds_no_order(call) =>
                {
                    self.send(call, request)
                }
                Output::Event(Event::Settled(settled)) => {
                    self.payouts.inspect(&settled, &mut self.wallet);
                    let genesis = self.links.headers.genesis();
                    self.requests.inspect(genesis, &settled, &mut self.wallet);
                    // A new address is shown only once the file has it.
                    if settled.own && settled.orders.iter().all(|it| it.action != Action::Rotate) {
                        self.end_orders(&settled);
                    }
                    self.held.push(Output::Event(Event::Settled(settled)));
                }
                other => self.held.push(other),
            }
        }
    }

    /// Whether `call` submits an attempt that was just built, and only claims.
    fn holds_no_order(&self, call: CallId) -> bool {
        let id = self.wallet.attempt_of(call);
        self.held.iter().rev().any(|output| {
            matches!(output, Output::Event(Event::Submitted { transaction, keys })
                if keys.is_empty() && Some(transaction.intent.id()) == id)
        })
    }

    fn may_put_off_saving(&self) -> bool {
        let holds_only_events = || self.held.iter().all(|it| matches!(it, Output::Event(_)));
        self.expects_a_page && !self.unsaved.is_empty() && holds_only_events()
    }

    fn time_to_sleep(&mut self, save_at: Option<Time>) -> Duration {
        let wake_at = self.wallet.wake_at().into_iter().chain(save_at).min();
        let wake_at = wake_at.filter(|_| self.waiters.stopped.is_none());
        wake_at.map_or(Duration::MAX, |at| at.saturating_sub(self.now()))
    }

    /// No order leaves the process or is called failed until all is saved.
    fn turn(&mut self) -> Result<(), Error> {
        let now = self.now();
        self.poll(now);
        if !self.unsaved.is_empty() || self.store.has_unsaved_memory() {
            self.note_what_was_learned();
            self.store.apply(&mem::take(&mut self.unsaved))?;
        }
        for output in mem::take(&mut self.held) {
            match output {
                Output::Save(_) => {}
                Output::Send { call, request } => self.send(call, request),
                Output::Prove(job) => self.prove(job),
                Output::Event(event) => {
                    _ = self.links.events.send(event.clone());
                    self.answer(now, event)?;
                }
            }
        }
        let unwanted = self.calls.extract_if(|call, _| !self.wallet.awaits(*call));
        unwanted.for_each(|(_, task)| task.abort());
        if self.waiters.has_claims() && !self.wallet.is_claiming() {
            self.waiters.end_claims();
        }
        self.waiters.lose_patience(now, self.patience);
        Ok(())
    }

    fn answer(&mut self, now: Time, event: Event) -> Result<(), Error> {
        let account = self.wallet.account();
        match event {
            Event::Settled(settled) => self.end_orders(&settled),
            Event::Failed { key, failure } => {
                let error = match (self.requests.take_failed(&key), failure) {
                    (Some(repeat), _) => repeat,
                    (_, Failure::KeyReused) => OrderError::KeyReused(key.clone()).into(),
                    _ => Error::Failed(key.clone(), failure),
                };
                self.waiters.end(&key, Err(error));
            }
            Event::NoteConsumed { note, transaction } => {
                let by = match transaction.own {
                    true => Consumer::ThisProcess,
                    false => Consumer::ThisAccount,
                };
                self.waiters.count_note(&account, &note, by);
            }
            Event::NoteLost(note) => self
                .waiters
                .count_note(&account, &note, Consumer::OtherParty),
            Event::Synced => self
                .waiters
                .syncs
                .drain(..)
                .for_each(|it| _ = it.send(Ok(()))),
            Event::Setback(refusal) => self.waiters.setback(now, refusal),
            Event::Waiting { .. } | Event::Accepted { .. } | Event::Reread => {
                self.waiters.progress()
            }
            Event::LockedOut => return Err(Error::LockedOut),
            Event::Submitted { .. }
            | Event::TooSlow { .. }
            | Event::Committed { .. }
            | Event::NoteFound(_)
            | Event::BlocksLost { .. } => {}
        }
        Ok(())
    }

    /// An order whose key was used with other details has had its `Failed` already.
    fn end_orders(&mut self, settled: &Settled) {
        self.waiters.progress();
        for done in &settled.orders {
            if self.waiters.awaits(&done.key) {
                let commit = Commit::new(self.links.headers.genesis(), settled, done);
                let outcome = match settled.own {
                    true => Ok(commit),
                    false => self.repeat(&done.key, commit),
                };
                self.waiters.end(&done.key, outcome);
            }
        }
    }

    fn send(&mut self, call: CallId, request: Request) {
        let (client, inputs) = (self.links.client.clone(), self.links.inputs.clone());
        let task = self.links.runtime.spawn(async move {
            let reply = client.call(request).await;
            _ = inputs.send(Input::Reply(call, Box::new(reply)));
        });
        if let Some(earlier) = self.calls.insert(call, task.abort_handle()) {
            earlier.abort();
        }
    }

    fn reply(&mut self, call: CallId, reply: Result<Response, Refusal>) {
        if let Ok(Response { answer, .. }) = &reply {
            if let Answer::Notes(page) = answer {
                self.expects_a_page = page.more;
            }
            self.waiters.had_reply();
        }
        let now = self.now();
        self.wallet
            .handle_reply(now, &self.links.headers, call, reply);
        self.poll(now);
    }

    fn prove(&self, job: Arc<DeviceJob>) {
        let (prover, headers) = (self.prover.clone(), self.links.headers.clone());
        let (inputs, events) = (self.links.inputs.clone(), self.links.events.clone());
        self.links.runtime.spawn_blocking(move || {
            let executed = job.execute(headers.genesis()).inspect_err(|error| {
                _ = events.send(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            });
            let proof = executed.ok().zip(prover);
            let proof = proof.map(|(executed, prover)| executed.prove(&prover, Effort::Work));
            let handle = move |driver: &mut Driver| driver.wallet.handle_proof(job.id(), proof);
            _ = inputs.send(Input::Run(Box::new(handle)));
        });
    }
}

fn is_submission(request: &Request) -> bool {
    matches!(request.call, Call::Prove { .. } | Call::Submit { .. })
}

/// Nothing says how long the wallet was closed, so it counts as longer than any limit.
fn run_out_of_time(store: &mut Store) -> Result<(), Error> {
    let now = store.memory.clock.read(Reading::now());
    for cut_off in &mut store.memory.cut_off {
        cut_off.repeat_until_ms = 0;
    }
    let mut orders = store.book().pending_orders()?;
    for OpenOrder { order, .. } in &mut orders {
        order.give_up_at = order.give_up_at.min(now);
    }
    store.apply(&orders.into_iter().map(Change::Ordered).collect::<Vec<_>>())
}
