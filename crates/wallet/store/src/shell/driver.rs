//! What owns a wallet and its file. It saves, then sends, then answers callers.

#[cfg_attr(target_family = "wasm", path = "driver/on_event_loop.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "driver/on_thread.rs")]
mod host;
mod release;
#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque, iter, mem, ops::ControlFlow, path::Path, sync::Arc, time::Duration,
};

use tally_api::{Refusal, Response};
use tally_client::{Client, Link};
use tally_proof::Prover;
use tally_protocol::{ChainTime, HeaderChecker};
use tally_runtime::{AbortHandle, Handle};
use tally_timing::{HICCUP, RETRY_PAUSE};
use tokio::sync::{broadcast, oneshot};

pub(super) use self::host::{Receiver, Sender, channel, start};
use super::{
    Cores, Options, Signer, SystemClocks,
    answers::OwedVoids,
    exchange::{Exchange, Outputs},
    listening::Expecting,
    saving::Meanwhile,
    waiters::{Answer, Waiters},
};
use crate::{
    Balance, CallId, Change, Error, Event, Key, Limit, OpenOrder, Output, Store, Time, Wallet,
};

/// While page after page of notes comes in, they are saved together this often.
const SAVE_PAGES_EVERY: Duration = HICCUP.saturating_mul(3);

pub(super) type Job = Box<dyn FnOnce(&mut Driver) + Send>;
/// It is given the error instead if the wallet has stopped.
pub(super) type Read = Box<dyn FnOnce(Result<&Store, Error>) + Send>;

pub(super) enum Input {
    /// A caller's job. It runs only when the file holds every outcome that the wallet knows.
    Run(Job),
    /// A job that sees for itself whether it [must wait for the file](Driver::run_early).
    Early(Job),
    /// It runs once the file holds all that the wallet knew when it came, while the wallet goes on.
    Read(Read),
    Reply(CallId, Box<Result<Response, Refusal>>),
    /// A long write has ended.
    #[cfg_attr(target_family = "wasm", expect(dead_code))]
    Written,
    /// The sender is dropped once the file is free.
    Close(Option<oneshot::Sender<()>>),
}

/// The driver's ways to the rest of the process.
pub(super) struct Handles {
    pub headers: Arc<HeaderChecker>,
    pub client: Client,
    pub runtime: Handle,
    pub inputs: Sender<Input>,
    pub events: broadcast::Sender<Event>,
}

pub(super) struct Driver {
    pub wallet: Wallet,
    pub store: Store,
    pub handles: Handles,
    pub waiters: Waiters,
    /// For a command that had to wait for the file: when it was given, and the chain clock that the
    /// file had seen by then. The process that held the file may have read voids since.
    pub backdated: Option<(Time, u64)>,
    /// The orders that a loss of blocks has withdrawn, of which the user has not been told.
    pub withdrawn_by_loss: Vec<Key>,
    pub owed_voids: OwedVoids,
    /// The removals and rotations that this run has ordered again since the last loss of blocks.
    pub tried_shutouts: Vec<crate::Action>,
    pub expecting: Expecting,
    /// With the time at which it began.
    pub last_cross_check: Option<(Time, AbortHandle)>,
    pub give_up_after: Duration,
    pub patience: Duration,
    waits_for_first_call: bool,
    /// The leaps of the chain clock up to the last header for which the file has a date.
    dated_leaps: u32,
    until_written: Vec<Answer<()>>,
    /// They follow the next write.
    pub reads: Vec<Read>,
    prover: Option<Arc<Prover>>,
    pub signer: Option<Arc<dyn Signer>>,
    pub outputs: Outputs,
    inputs: Receiver<Input>,
    /// Taken from `inputs`, and not yet handled.
    queue: VecDeque<Input>,
}

impl Driver {
    pub fn open(
        path: &Path,
        options: Options,
        handles: Handles,
        inputs: Receiver<Input>,
    ) -> Result<Self, Error> {
        let mut store = Store::unlock(path, options.passphrase())?;
        if !store.resume_clock(SystemClocks::now()) {
            run_out_of_time(&mut store)?;
        }
        let mut wallet = Wallet::load(handles.headers.genesis(), store.load()?);
        if let Some(name) = store.book().unfinished_payout()? {
            wallet.resume_payout(&name);
        }
        wallet.pass_over_jump(store.clock_doubt);
        wallet.stay_awake();
        wallet.set_missing_notes(!store.has_read_passed_over()?);
        if options.alone {
            wallet.set_alone();
        }
        if let Some(signer) = &options.signer {
            wallet.set_signer(signer.key());
        }
        let device = options.device.as_ref();
        let device = device.map(|it| it.prepare(handles.headers.genesis(), wallet.account()));
        let (prover, proving) = device.transpose()?.unzip();
        wallet.set_proving(proving.unwrap_or_default());
        let mut driver = Self {
            wallet,
            store,
            handles,
            waiters: Waiters::default(),
            expecting: Expecting::default(),
            last_cross_check: None,
            give_up_after: options.give_up_after,
            patience: options.patience,
            waits_for_first_call: options.waits_for_first_call,
            signer: options.signer,
            prover: prover.map(Arc::new),
            backdated: None,
            dated_leaps: 0,
            until_written: Vec::new(),
            reads: Vec::new(),
            withdrawn_by_loss: Vec::new(),
            owed_voids: OwedVoids::default(),
            tried_shutouts: Vec::new(),
            outputs: Outputs::default(),
            inputs,
            queue: VecDeque::new(),
        };
        driver.show_sales_again()?;
        // After those, since a till needs its proof and not only the sale.
        for (key, evidence) in driver.store.book().evidence()? {
            driver.wallet.show_saved(key, evidence);
        }
        driver.make_good()?;
        Ok(driver)
    }

    pub fn now(&mut self) -> Time {
        let clock = &mut self.store.memory.clock;
        let earlier = *clock;
        let now = clock.read(SystemClocks::now());
        let doubt = clock.doubt_since(earlier);
        self.wallet.doubt_clock(doubt);
        self.wallet.pass_over_jump(doubt);
        self.store.clock_doubt += doubt;
        now
    }

    pub fn balance(&self) -> Result<Balance, Error> {
        let (book, wallet) = (self.store.book(), &self.wallet);
        let _snapshot = book.snapshot()?;
        let (account, progress) = (wallet.account(), wallet.progress());
        // The file does not have the orders of the jobs just before this one yet.
        let (keyring, unfinished) = (self.handles.headers.keyring(), wallet.unfinished());
        Balance::of(book, keyring, account, progress, wallet.notes(), unfinished)
    }

    pub fn parts(
        &mut self,
    ) -> (
        Exchange<'_>,
        &mut Store,
        &Receiver<Input>,
        &mut VecDeque<Input>,
    ) {
        let exchange = Exchange {
            wallet: &mut self.wallet,
            handles: &self.handles,
            waiters: &mut self.waiters,
            outputs: &mut self.outputs,
        };
        (exchange, &mut self.store, &self.inputs, &mut self.queue)
    }

    fn exchange(&mut self) -> Exchange<'_> {
        self.parts().0
    }

    fn take_first_call(&mut self, first: Option<Input>) {
        match first {
            Some(Input::Run(job) | Input::Early(job)) => job(self),
            other => self.queue.extend(other),
        }
    }

    /// Saves and sends what is due. It says how long to wait for an input, unless one is there.
    fn work(&mut self, save_at: &mut Time) -> Option<Duration> {
        let puts_off_saving = self.now() < *save_at && self.may_put_off_saving();
        if !puts_off_saving {
            self.turn_or_stop();
            *save_at = self.now() + SAVE_PAGES_EVERY;
        }
        self.queue.is_empty().then(|| self.time_to_sleep(*save_at))
    }

    fn take_inputs(&mut self, save_at: &mut Time) -> ControlFlow<Option<oneshot::Sender<()>>> {
        self.queue
            .extend(iter::from_fn(|| self.inputs.try_recv().ok()));
        if !self.queue.iter().all(|it| matches!(it, Input::Reply(..))) || self.queue.is_empty() {
            *save_at = Time::ZERO;
        }
        // Jobs go first, as if the replies had come later, so that one write serves them all.
        self.queue.make_contiguous().sort_by_key(|it| match it {
            Input::Run(_) | Input::Early(_) | Input::Read(_) => 0,
            Input::Reply(..) | Input::Written => 1,
            Input::Close(_) => 2,
        });
        let mut has_replies = self.has_outputs();
        while let Some(input) = self.queue.pop_front() {
            match input {
                // A reply may end an order, whose key only the file remembers from then on.
                Input::Run(_) | Input::Close(_) if mem::take(&mut has_replies) => {
                    self.queue.push_front(input);
                    self.turn_or_stop();
                }
                Input::Close(_) if !self.until_written.is_empty() || !self.reads.is_empty() => {
                    self.queue.push_front(input);
                    self.turn_or_stop();
                }
                Input::Run(job) | Input::Early(job) => job(self),
                Input::Read(read) => self.reads.push(read),
                Input::Reply(call, reply) if self.waiters.stopped.is_none() => {
                    let (now, mut exchange) = (self.now(), self.exchange());
                    Cores::of_this_process().run(|| exchange.reply(now, call, *reply));
                    has_replies = true;
                }
                Input::Reply(..) | Input::Written => {}
                Input::Close(closer) => return ControlFlow::Break(closer),
            }
        }
        ControlFlow::Continue(())
    }

    fn close(mut self, closer: Option<oneshot::Sender<()>>) {
        let is_unsaved = self.note_what_was_learned()
            || self.store.has_unsaved_memory()
            || self.store.has_new_listing;
        if is_unsaved && self.waiters.stopped.is_none() {
            // If this fails, the next equal order is told that it may be a repeat.
            _ = self.store.apply(&[]);
        }
        // An order or a cancel stays in the file, and an attempt may be on its way.
        let unknown = |key| Error::Unknown(key, Error::Closed.to_string());
        self.waiters.fail(|key| key.map_or(Error::Closed, unknown));
        self.outputs.calls.values().for_each(AbortHandle::abort);
        self.last_cross_check.iter().for_each(|(_, it)| it.abort());
        drop(self);
        drop(closer);
    }

    pub fn begin_sync(&mut self, at_once: bool) {
        if !self.waiters.begin_sync(at_once) {
            return;
        }
        if std::mem::take(&mut self.waiters.next_sync_is_current) {
            let now = self.now();
            self.wallet.sync_up_to(now);
        } else {
            self.wallet.sync();
        }
    }

    pub fn replace_client(&mut self, client: Client) {
        self.handles.client = client;
        let now = self.now();
        for (call, task) in self.outputs.calls.drain() {
            task.abort();
            self.wallet.handle_lost(now, call);
        }
    }

    /// Whether there was anything new. It is saved with the next write.
    pub fn note_what_was_learned(&mut self) -> bool {
        let Some(learned) = self.handles.client.take_learned() else {
            return false;
        };
        self.store.memory.learned = serde_json::to_string(&learned).expect("it is plain data");
        true
    }

    /// Says whether the file has what the jobs so far have changed. The wallet does not close before.
    pub fn next_write(&mut self) -> oneshot::Receiver<Result<(), Error>> {
        let (answer, written) = oneshot::channel();
        self.until_written.push(answer);
        written
    }

    fn turn_or_stop(&mut self) {
        if self.waiters.stopped.is_none() {
            self.waiters.stopped = self.turn().err();
        }
        for answer in self.until_written.drain(..) {
            _ = answer.send(self.waiters.stopped.clone().map_or(Ok(()), Err));
        }
        if let Some(error) = self.waiters.stopped.clone() {
            (self.reads.drain(..)).for_each(|read| read(Err(error.clone())));
            self.waiters.fail(|key| match (key, &error) {
                (None, _) | (_, Error::LockedOut) => error.clone(),
                // An attempt may be on its way.
                (Some(key), _) => Error::Unknown(key, error.to_string()),
            });
        }
    }

    /// Runs `job` at once if the file lacks nothing, or only routine that the job `can_do_without`: new
    /// notes, and news of orders that this device was given. Otherwise it follows a write, and keeps its place.
    pub fn run_early(&mut self, can_do_without: impl FnOnce(&Self) -> bool, job: Job) {
        let is_routine = |it: &Change| match it {
            Change::Note(_) | Change::Progress(_) | Change::Ordered(_) => true,
            Change::Settled(it) => it.own && it.voided.is_empty(),
            _ => false,
        };
        if !self.has_outputs()
            || (self.outputs.unsaved.iter().all(is_routine) && can_do_without(self))
        {
            return job(self);
        }
        self.queue.push_front(Input::Run(job));
        self.turn_or_stop();
    }

    fn has_outputs(&self) -> bool {
        !self.outputs.unsaved.is_empty() || !self.outputs.held.is_empty()
    }

    fn may_put_off_saving(&self) -> bool {
        let Outputs { unsaved, held, .. } = &self.outputs;
        let holds_only_events = || held.iter().all(|it| matches!(it, Output::Event(_)));
        self.outputs.expects_a_page && !unsaved.is_empty() && holds_only_events()
    }

    fn time_to_sleep(&mut self, save_at: Time) -> Duration {
        let save_at = match self.may_put_off_saving() {
            true => Some(save_at),
            false => self.has_outputs().then_some(Time::ZERO),
        };
        // A silent network wakes nobody.
        let look_at = (!self.waiters.is_empty()).then(|| self.now() + RETRY_PAUSE / 4);
        let wake_at = [
            self.wallet.wake_at(),
            save_at,
            look_at,
            self.expecting.ends_at(),
            self.cross_check_in_the_background(),
        ];
        let wake_at = wake_at.into_iter().flatten().min();
        let wake_at = wake_at.filter(|_| self.waiters.stopped.is_none());
        wake_at.map_or(Duration::MAX, |at| at.saturating_sub(self.now()))
    }

    /// No order leaves the process or is called failed until all is saved. If a job is waiting,
    /// nothing is left unsaved.
    fn turn(&mut self) -> Result<(), Error> {
        self.save_control()?;
        if !self.has_outputs() && self.store.has_read_passed_over()? {
            self.wallet.set_missing_notes(false);
        }
        self.outputs.holds_building &= self.queue.is_empty();
        let (now, mut exchange) = (self.now(), self.exchange());
        Cores::of_this_process().run(|| exchange.poll(now));
        if let Some(tip) = self.wallet.tip()
            && let leaps = ChainTime::from(tip.clock_ms).leaps()
            && mem::replace(&mut self.dated_leaps, leaps) != leaps
        {
            self.store.date_leap(tip)?;
        }
        if mem::take(&mut self.outputs.holds_building) {
            self.save_and_release(now, Meanwhile::Build)?;
        }
        match self.queue.is_empty() {
            true => self.save_and_release(now, Meanwhile::TakeReplies)?,
            false => self.save_and_release(now, Meanwhile::Nothing)?,
        }
        let calls = &mut self.outputs.calls;
        let unwanted = calls.extract_if(|call, _| !self.wallet.awaits(*call));
        unwanted.for_each(|(_, task)| task.abort());
        if !self.has_outputs() {
            // As long as a payment's caller waits.
            let limit = self.give_up_after.saturating_add(self.patience);
            self.waiters.end_claims(now, &mut self.wallet, limit);
        }
        if self.owed_voids.are_put_off && self.can_void() {
            self.soon(|it| _ = it.resume_owed_voids());
        }
        self.handles.client.expect_money(self.expecting.holds(now));
        let silence = self.handles.client.silence();
        let is_sending = self.handles.client.links().iter().any(Link::is_sending);
        self.waiters.stall.look(now, is_sending);
        if let Some((keys, why)) = self.wallet.forbidden_voids() {
            let why = format!(
                "{why}. This device voids the key as soon as it may, and one with another role can do so now"
            );
            for key in keys {
                self.waiters
                    .end(&key.clone(), Err(Error::Unknown(key, why.clone())));
            }
        }
        let blockage = self.blockage(now);
        self.waiters
            .lose_patience(now, self.patience, silence, blockage);
        Ok(())
    }
}

/// Nothing says how long the wallet was closed, so it counts as longer than any limit. An order with a
/// deadline on the chain clock needs no age.
fn run_out_of_time(store: &mut Store) -> Result<(), Error> {
    let now = store.memory.clock.read(SystemClocks::now());
    for cut_off in &mut store.memory.cut_off {
        cut_off.repeat_until_ms = 0;
    }
    let mut orders = store.book().pending_orders()?;
    orders.retain(|it| !matches!(it.limit, Limit::Deadline(_)));
    for OpenOrder { order, .. } in &mut orders {
        order.give_up_at = order.give_up_at.min(now);
    }
    store.apply(&orders.into_iter().map(Change::Ordered).collect::<Vec<_>>())
}
