//! The way to one server. One task carries its calls, by datagram or on a session, and watches
//! for silence.

mod exchange;
mod liveness;
mod session;
mod state;

use std::{
    future::poll_fn,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use parking_lot::Mutex;
use tally_api::{CallBody, Cause, Refusal, ReplyBody, Request, Response};
use tally_protocol::SealingKey;
use tally_timing::{HICCUP, backoff};
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

pub use self::liveness::Patience;
pub(crate) use self::state::{Caller, Wait};
use self::{liveness::Verdict, state::State};
use crate::{Dialer, Learned, Sent, gateways::Memory};

const FIRST_RETRY: Duration = HICCUP.checked_div(2).unwrap();
const UNREACHABLE: &str = "no server can be reached";
const SILENT: &str = "the server has gone silent";

/// Clones share the connection, which ends with the last of them.
#[derive(Clone)]
pub struct Link(Arc<Owner>);

struct Owner(Arc<Shared>);

impl Drop for Owner {
    fn drop(&mut self) {
        let driver = self.0.state.lock().driver.take();
        driver.inspect(|driver| driver.abort());
    }
}

pub(crate) struct Shared {
    dialer: Dialer,
    patience: Patience,
    /// It connects only when a call needs it, and hangs up when idle.
    on_demand: bool,
    memory: Arc<Mutex<Memory>>,
    runtime: Handle,
    state: Mutex<State>,
    up: AtomicBool,
    /// It came up, or failed.
    changed: Notify,
}

impl Link {
    /// Keeps a session open, and starts connecting in the background. Call it inside a Tokio
    /// runtime.
    pub fn new(dialer: Dialer, patience: Patience) -> Self {
        let memory = Memory::new(Learned::default(), patience.round_trip);
        let link = Self::build(dialer, patience, false, Arc::new(memory.into()), None);
        link.shared().start(&mut link.shared().state.lock());
        link
    }

    pub(crate) fn on_demand(
        dialer: Dialer,
        memory: Arc<Mutex<Memory>>,
        key: Option<SealingKey>,
    ) -> Self {
        Self::build(dialer, Patience::WALLET, true, memory, key)
    }

    fn build(
        dialer: Dialer,
        patience: Patience,
        on_demand: bool,
        memory: Arc<Mutex<Memory>>,
        key: Option<SealingKey>,
    ) -> Self {
        Self(Arc::new(Owner(Arc::new(Shared {
            dialer,
            patience,
            on_demand,
            memory,
            runtime: Handle::current(),
            state: State::new(patience, key).into(),
            up: false.into(),
            changed: Notify::new(),
        }))))
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.0
    }

    /// A session is open, and the server is not overdue with an answer.
    pub fn is_up(&self) -> bool {
        self.shared().up.load(Relaxed)
    }

    pub async fn wait_until_up(&self) {
        self.wait_until(Self::is_up).await;
    }

    pub(crate) async fn wait_until(&self, done: impl Fn(&Self) -> bool) {
        loop {
            let changed = self.shared().changed.notified();
            if done(self) {
                return;
            }
            changed.await;
        }
    }

    /// Why the link is down, once an attempt to connect has failed.
    pub fn failure(&self) -> Option<String> {
        self.shared().state.lock().failure.clone()
    }

    pub fn calls_in_flight(&self) -> usize {
        self.shared().state.lock().flights.len()
    }

    pub fn round_trip(&self) -> Duration {
        self.shared().memory.lock().round_trip().smoothed()
    }

    /// Calls `done` once, unless the call is cancelled: on the link's task, or at once if the link
    /// is down or full. A server that goes silent fails the call as unavailable.
    pub fn send(&self, body: CallBody, done: impl FnOnce(ReplyBody) + Send + 'static) -> Sent {
        match self.shared().submit(body, Caller::Direct(Box::new(done))) {
            Ok(id) => Sent::on_link(self.shared(), id),
            Err((caller, refusal)) => {
                caller.answer(refusal.into());
                Sent::default()
            }
        }
    }

    /// Dropping the future cancels the call.
    pub async fn call_raw(&self, body: CallBody) -> ReplyBody {
        Sent::reply(|done| self.send(body, done)).await
    }

    pub async fn call(&self, request: Request) -> Result<Response, Refusal> {
        self.call_raw(request.into()).await.into_response()
    }
}

impl Shared {
    /// A call sent now has a fair chance.
    pub fn is_promising(&self) -> bool {
        if self.on_demand {
            let state = self.state.lock();
            !state.liveness.is_late && state.retry_at <= Instant::now()
        } else {
            self.up.load(Relaxed)
        }
    }

    /// It never calls `caller` before it returns.
    #[expect(
        clippy::result_large_err,
        reason = "the caller is needed to deliver the refusal"
    )]
    pub fn submit(
        self: &Arc<Self>,
        body: CallBody,
        caller: Caller,
    ) -> Result<u64, (Caller, Refusal)> {
        let now = Instant::now();
        self.change(|state| {
            if let Err(refusal) = state.admit(now, &body, &caller, self.on_demand) {
                return Err((caller, refusal));
            }
            self.start(state);
            Ok(state.add(now, body, caller))
        })
    }

    pub fn cancel(&self, id: u64) {
        drop(self.change(|state| state.cancel(id)));
    }

    fn start(self: &Arc<Self>, state: &mut State) {
        let spawn = || self.runtime.spawn(self.clone().drive()).abort_handle();
        state.driver.get_or_insert_with(spawn);
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (result, waker) = (change(&mut state), state.take_waker());
        self.publish(&state);
        drop(state);
        waker.inspect(|waker| waker.wake_by_ref());
        result
    }

    fn publish(&self, state: &State) {
        let up = state.is_open && !state.liveness.is_late;
        if up != self.up.load(Relaxed) {
            self.up.store(up, Relaxed);
            self.changed.notify_waiters();
        }
    }

    /// Only for the link's own task.
    async fn until<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.waker = Some(context.waker().clone());
            ready(&mut state).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// The server has sent something, and perhaps replies. Only for the link's own task.
    fn hear(&self, replies: Vec<(u64, ReplyBody)>) {
        self.end_silence();
        let mut state = self.state.lock();
        let (racing, answered) = state.hear(replies);
        self.publish(&state);
        drop(state);
        for (caller, reply) in answered {
            caller.answer(reply);
        }
        for (errand, index) in racing {
            errand.heard_from(index);
        }
    }

    async fn drive(self: Arc<Self>) {
        loop {
            let failure = tokio::select! {
                biased;
                () = exchange::run_all(&self) => None,
                failure = session::run(&self) => Some(format!("{UNREACHABLE}: {failure}")),
                failure = self.watch() => failure,
            };
            let (failed, retry_at, stop) = self.change(|state| {
                let failed = state.close(failure.as_deref());
                if failure.is_some() {
                    let longest = self.patience.longest_retry;
                    let pause = backoff(FIRST_RETRY, longest, state.failures, rand::random());
                    state.retry_at = Instant::now() + pause;
                }
                let stop = self.on_demand && state.flights.is_empty();
                state.driver.take_if(|_| stop);
                (failed, state.retry_at, stop)
            });
            self.changed.notify_waiters();
            if let Some(failure) = failure {
                tracing::debug!(address = &*self.dialer.address, failure, "link ended");
                fail(failed, &failure);
            }
            if stop {
                return;
            }
            sleep_until(retry_at).await;
        }
    }

    /// Returns why the link has failed, or nothing once it is no longer needed.
    async fn watch(&self) -> Option<String> {
        let unneeded = self.until(|state| (self.on_demand && state.is_useless()).then_some(()));
        let checks = async {
            loop {
                self.idle().await?;
                loop {
                    sleep(self.patience.check_period()).await;
                    match self.check() {
                        Verdict::Idle => break,
                        Verdict::Dead => return Some(SILENT.to_owned()),
                        Verdict::Waiting | Verdict::Late => {}
                    }
                }
            }
        };
        tokio::select! {
            biased;
            () = unneeded => None,
            failure = checks => failure,
        }
    }

    /// Sleeps until the server owes an answer, or returns nothing if it is time to hang up.
    async fn idle(&self) -> Option<()> {
        loop {
            let plan = |state: &State| state.idle_time(self.on_demand);
            let time = plan(&self.state.lock());
            let stirred = self
                .until(|state| (state.is_owed() || plan(state) != time).then(|| state.is_owed()));
            tokio::select! {
                biased;
                is_owed = stirred => if is_owed { return Some(()) },
                () = sleep(time) => self.change(|state| state.end_idling(self.on_demand))?,
            }
        }
    }

    fn check(&self) -> Verdict {
        let (now, round_trip) = (Instant::now(), self.memory.lock().round_trip());
        // An overloaded server is slow to answer pings too, which must not excuse it. A phone's
        // round trip does change.
        let on_the_way = match self.memory.lock().least_round_trip() {
            Some(least) if !self.on_demand => 2 * least,
            _ => round_trip.late_after(),
        };
        let (verdict, late, failed) = self.change(|state| {
            let is_owed = state.is_owed();
            let verdict = state.liveness.check(now, is_owed, round_trip);
            match verdict {
                Verdict::Late => (verdict, state.errands(), state.give_up_direct_calls()),
                Verdict::Waiting => (verdict, state.overdue(now, on_the_way), Vec::new()),
                Verdict::Idle | Verdict::Dead => (verdict, Vec::new(), Vec::new()),
            }
        });
        if self.on_demand && verdict == Verdict::Late {
            self.memory.lock().silent_since.get_or_insert(now);
        }
        fail(failed, SILENT);
        for (errand, index) in late {
            match verdict {
                Verdict::Late => errand.silent_on(index),
                _ => errand.overdue_on(index),
            }
        }
        verdict
    }

    /// The server itself has spoken. Its system takes connections even while it is frozen.
    fn end_silence(&self) {
        if self.on_demand {
            self.memory.lock().silent_since = None;
        }
    }

    /// A step of the handshake has been answered.
    fn progress(&self) {
        let racing = self.change(|state| {
            let was_late = state.liveness.is_late;
            state.liveness.stir();
            let racing = if was_late {
                mem::take(&mut state.racing)
            } else {
                Vec::new()
            };
            state.errands_among(racing)
        });
        for (errand, index) in racing {
            errand.heard_from(index);
        }
    }
}

fn fail(callers: Vec<Caller>, why: &str) {
    for caller in callers {
        caller.answer(Refusal::new(Cause::Unavailable, why).into());
    }
}
