//! The way to one server. One task carries its calls, by datagram or on a session, and watches
//! for silence.

mod exchange;
mod liveness;
mod probe;
mod redial;
mod relay;
mod session;
mod state;
mod watch;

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
use tally_timing::{HICCUP, READING_LIFE, backoff};
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

pub use self::liveness::Patience;
use self::{
    liveness::HEDGE,
    state::{Outlook, State},
};
pub(crate) use self::{
    probe::Scout,
    state::{Caller, LINGER, Wait},
};
use crate::{
    Dialer, Learned, Sent,
    budget::Extra,
    memory::Memory,
    sockets::{PacketSizes, Segments},
    wire::TrustEnded,
};

const FIRST_RETRY: Duration = HICCUP.checked_div(2).unwrap();
/// A refused caller waits for the next dial and then adds a pause of its own, so this one is short.
const LONGEST_RETRY: Duration = tally_timing::RETRY_PAUSE.checked_div(4).unwrap();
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
        let memory = Memory::new(Learned::default(), patience.round_trip, None);
        let link = Self::build(dialer, patience, false, Arc::new(memory.into()), None);
        link.shared().start(&mut link.shared().state.lock());
        link
    }

    pub(crate) fn on_demand(
        mut dialer: Dialer,
        memory: Arc<Mutex<Memory>>,
        key: Option<SealingKey>,
    ) -> Self {
        dialer.packets = PacketSizes::PHONE;
        Self::build(dialer, Patience::PHONE, true, memory, key)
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

    pub fn address(&self) -> &str {
        &self.shared().dialer.address
    }

    /// A session is open, and the server is not overdue with an answer.
    pub fn is_up(&self) -> bool {
        self.shared().up.load(Relaxed)
    }

    /// A session is open and late. Until it is given up, a long reply may be held back on the way.
    pub fn is_overdue(&self) -> bool {
        let state = self.shared().state.lock();
        state.is_open && state.liveness.is_late
    }

    /// For how long sessions have opened and then fallen silent, one after another. That is the mark
    /// of a path that drops large packets.
    pub fn black_hole_age(&self) -> Option<Duration> {
        self.shared().memory.lock().black_hole.age(Instant::now())
    }

    /// The server's last word was that a long call is still coming in.
    pub fn is_sending(&self) -> bool {
        self.shared().state.lock().liveness.is_sending()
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

    /// Of the present session, as of when it last heard the server, or up to 50 ms before. They
    /// stay zero for a phone, and on a system that does not count them.
    pub fn segments(&self) -> Segments {
        self.shared().state.lock().segments
    }

    /// How much has come of a large message that is not whole yet.
    pub fn bytes_arriving(&self) -> u64 {
        self.shared().state.lock().liveness.bytes_arriving()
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

    /// The least round trip that it has measured, which is its server's distance and no fault.
    pub fn distance(&self) -> Duration {
        self.memory.lock().least_round_trip().unwrap_or_default()
    }

    pub fn takes_spares(&self) -> bool {
        let state = self.state.lock();
        state.is_open || state.spare_at <= Some(Instant::now())
    }

    /// The gateway had no room for the last connection.
    pub fn is_crowded(&self) -> bool {
        self.state.lock().is_crowded
    }

    /// It has answered a datagram during this call, or only just before, and takes payments.
    pub fn has_just_answered(&self) -> bool {
        let time = HEDGE.limit(self.memory.lock().round_trip().smoothed()) + READING_LIFE;
        let state = self.state.lock();
        !state.is_turning_away && (state.datagram_heard_at).is_some_and(|at| at.elapsed() <= time)
    }

    /// If this server too keeps a back end waiting, the delay may be common to all.
    pub fn may_stand_in(&self) -> bool {
        self.on_demand || self.state.lock().liveness.is_prompt()
    }

    pub fn was_heard_within(&self, time: Duration) -> bool {
        (self.state.lock().heard_at).is_some_and(|at| at.elapsed() < time)
    }

    /// On a session, or lately by datagram.
    pub fn is_answering(&self) -> bool {
        self.up.load(Relaxed)
            || (self.on_demand && self.is_promising() && self.was_heard_within(LINGER))
    }

    pub fn has_sent(&self, id: u64) -> bool {
        (self.state.lock().flights.get(&id)).is_some_and(|it| it.is_sent)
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
        let (now, on_demand) = (Instant::now(), self.on_demand);
        let outlook = on_demand.then(|| {
            let (has_just_answered, memory) = (self.has_just_answered(), self.memory.lock());
            Outlook {
                trusts_datagrams: memory.trusts_datagrams(),
                round_trip: memory.round_trip().smoothed(),
                has_just_answered,
            }
        });
        self.change(|state| {
            if let Err(refusal) = state.admit(now, &body, &caller, self.on_demand) {
                return Err((caller, refusal));
            }
            self.start(state);
            Ok(state.add(now, body, caller, outlook))
        })
    }

    pub fn cancel(&self, id: u64) {
        drop(self.change(|state| state.cancel(id)));
    }

    /// Whether the client's budget allows it. What a link does with no call in flight is free.
    fn spend(&self, extra: Extra) -> bool {
        let delivery = self.state.lock().oldest_delivery();
        delivery.is_none_or(|it| it.0.spend(extra))
    }

    async fn until_a_packet_is_allowed(&self) {
        while !self.spend(Extra::Packet) {
            sleep(HICCUP).await;
        }
    }

    fn start(self: &Arc<Self>, state: &mut State) {
        let spawn = || self.runtime.spawn(self.clone().drive()).abort_handle();
        state.driver.get_or_insert_with(spawn);
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (result, waker) = (change(&mut state), state.waker.take());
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
        for (delivery, index) in racing {
            delivery.heard_from(index);
        }
    }

    async fn drive(self: Arc<Self>) {
        loop {
            let charter = self.dialer.trust.serial();
            let failure = tokio::select! {
                biased;
                () = exchange::run_all(&self) => None,
                failure = session::run(&self) => {
                    let why = format!("{UNREACHABLE}: {failure}");
                    // A charter ends the sessions to all servers at once, and they have new certificates.
                    if failure.downcast::<TrustEnded>().is_ok() && self.dialer.trust.serial() > charter {
                        fail(self.change(State::start_over), &why);
                        continue;
                    }
                    Some(why)
                }
                failure = self.watch() => failure,
            };
            let (failed, retry_at, stop) = self.change(|state| {
                let failed = state.close(failure.as_deref());
                if failure.is_some() {
                    let pause = backoff(FIRST_RETRY, LONGEST_RETRY, state.failures, rand::random());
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
            state.deliveries_among(racing)
        });
        for (delivery, index) in racing {
            delivery.heard_from(index);
        }
    }
}

fn fail(callers: Vec<Caller>, why: &str) {
    for caller in callers {
        let refusal = Refusal::new(Cause::Unavailable, why);
        match caller {
            Caller::Direct(done) => done(refusal.into()),
            Caller::Delivery((delivery, index), _) => delivery.failed_on(index, refusal),
        }
    }
}
