//! Runs a client's [`Machine`] on Tokio: one task for each socket, and one for the timer. Whoever gives
//! the machine an input also carries out its outputs.

mod datagrams;
mod session;
mod timer;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tally_api::{Refusal, ReplyBody, datagram::unix_time};
use tally_protocol::SealingKey;
use tally_runtime::{AbortOnDropHandle, Handle, Instant, TaskId};
use tokio::sync::Notify;

use crate::{
    Dialer, Patience, Sent,
    learned::Storage,
    machine::{CallId, Machine, Output, Socket},
    sent::Done,
    sockets::{PacketSizes, Segments, Sockets},
};

type List = Arc<[(Dialer, Option<SealingKey>)]>;

pub(crate) enum Kind {
    Phone(Box<Storage>),
    BackEnd { is_alone: bool },
}

/// Dropping it ends the driver's tasks, and with them its calls.
pub(crate) struct Owner(pub Arc<Driver>);

pub(crate) struct Driver {
    pub list: List,
    /// In place of the dialers' own.
    sockets: Option<Arc<dyn Sockets>>,
    pub patience: Patience,
    pub is_phone: bool,
    pub runtime: Handle,
    /// A link came up, went down or failed.
    pub changed: Notify,
    /// The same moment, on both clocks.
    start: (Instant, Duration),
    state: Mutex<State>,
}

struct State {
    machine: Machine,
    storage: Option<Box<Storage>>,
    callers: BTreeMap<CallId, Done>,
    tasks: BTreeMap<Socket, Task>,
    /// With the time that it is set for.
    timer: Option<(Task, Duration)>,
    /// By server.
    segments: BTreeMap<usize, Segments>,
    has_owner: bool,
}

struct Task {
    orders: VecDeque<Output>,
    waker: Option<Waker>,
    id: TaskId,
    _handle: AbortOnDropHandle<()>,
}

impl Task {
    fn wake(&mut self) {
        self.waker.take().inspect(|it| it.wake_by_ref());
    }
}

impl Owner {
    /// Call it inside a Tokio runtime.
    pub fn start(
        list: List,
        sockets: Option<Arc<dyn Sockets>>,
        patience: Patience,
        kind: Kind,
    ) -> Arc<Self> {
        let (start, servers, rng) = ((Instant::now(), unix_time()), list.len(), rand::make_rng());
        let (machine, storage) = match kind {
            Kind::Phone(it) => (
                Machine::phone(start.1, servers, patience, it.known(), rng),
                Some(it),
            ),
            Kind::BackEnd { is_alone } => (
                Machine::back_end(start.1, servers, patience, is_alone, rng),
                None,
            ),
        };
        let driver = Arc::new(Driver {
            list,
            sockets,
            patience,
            is_phone: storage.is_some(),
            runtime: Handle::current(),
            changed: Notify::new(),
            start,
            state: Mutex::new(State {
                machine,
                storage,
                callers: BTreeMap::new(),
                tasks: BTreeMap::new(),
                timer: None,
                segments: BTreeMap::new(),
                has_owner: true,
            }),
        });
        driver.change(|_, _| ());
        Arc::new(Self(driver))
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.has_owner, state.timer) = (false, None);
        state.tasks.clear();
    }
}

impl Driver {
    /// Unix time that never falls.
    fn now(&self) -> Duration {
        self.start.1 + self.start.0.elapsed()
    }

    pub fn dialer(&self, server: usize) -> Dialer {
        let mut dialer = self.list[server].0.clone();
        if self.is_phone {
            dialer.packets = PacketSizes::PHONE;
        }
        self.sockets.iter().cloned().fold(dialer, Dialer::over)
    }

    pub fn read<T>(&self, read: impl FnOnce(&Machine, Duration) -> T) -> T {
        read(&self.state.lock().machine, self.now())
    }

    pub fn input<T>(self: &Arc<Self>, input: impl FnOnce(&mut Machine, Duration) -> T) -> T {
        self.change(|state, now| input(&mut state.machine, now))
    }

    /// `None` unless it is a phone's.
    pub fn store<T>(&self, change: impl FnOnce(&mut Storage, &mut Machine) -> T) -> Option<T> {
        let state = &mut *self.state.lock();
        Some(change(state.storage.as_mut()?, &mut state.machine))
    }

    pub fn segments(&self, server: usize) -> Segments {
        (self.state.lock().segments.get(&server).copied()).unwrap_or_default()
    }

    pub fn send(
        self: &Arc<Self>,
        done: Done,
        send: impl FnOnce(&mut Machine, Duration) -> Result<CallId, Refusal>,
    ) -> Sent {
        let sent = self.change(|state, now| match send(&mut state.machine, now) {
            Ok(call) => {
                state.callers.insert(call, done);
                Ok(call)
            }
            Err(refusal) => Err(Box::new((done, refusal))),
        });
        sent.map(|call| Sent::new(self, call))
            .unwrap_or_else(|refused| {
                let (done, refusal) = *refused;
                done(refusal.into());
                Sent::default()
            })
    }

    pub fn has_call(&self, call: CallId) -> bool {
        self.state.lock().callers.contains_key(&call)
    }

    pub fn cancel(self: &Arc<Self>, call: CallId) {
        // The callback may own a link, so it is dropped with no lock held.
        drop(self.change(|state, now| {
            state.machine.cancel(now, call);
            state.callers.remove(&call)
        }));
    }

    /// Callers are answered with no lock held.
    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let (result, mut answers) = (change(&mut state, self.now()), Vec::new());
        if state.has_owner {
            while let Some(output) = state.machine.poll_output() {
                self.carry_out(&mut state, output, &mut answers);
            }
            self.set_timer(&mut state);
        }
        drop(state);
        answers.into_iter().for_each(|(done, reply)| done(reply));
        result
    }

    fn carry_out(
        self: &Arc<Self>,
        state: &mut State,
        output: Output,
        answers: &mut Vec<(Done, ReplyBody)>,
    ) {
        match output {
            Output::Answer(call, reply) => {
                answers.extend(state.callers.remove(&call).zip(Some(reply)))
            }
            Output::Bind(socket) => {
                state
                    .tasks
                    .insert(socket, self.spawn(datagrams::run(self.clone(), socket)));
            }
            Output::Dial {
                socket,
                after_silence,
            } => {
                let task = self.spawn(session::run(self.clone(), socket, after_silence));
                state.tasks.insert(socket, task);
            }
            Output::Request { socket, .. }
            | Output::Probe { socket, .. }
            | Output::ShakeHands { socket, .. } => {
                state.tasks.entry(socket).and_modify(|task| {
                    task.orders.push_back(output);
                    task.wake();
                });
            }
            Output::Writable(socket) => _ = state.tasks.entry(socket).and_modify(Task::wake),
            Output::Close(socket) => _ = state.tasks.remove(&socket),
            Output::Changed(server) => {
                if let Some(failure) = state.machine.link(server).failure {
                    tracing::debug!(
                        address = &*self.list[server].0.address,
                        failure,
                        "link ended"
                    );
                }
                self.changed.notify_waiters();
            }
        }
    }

    /// A timer that is set too early only wakes in vain.
    fn set_timer(self: &Arc<Self>, state: &mut State) {
        match (state.machine.poll_timeout(), &mut state.timer) {
            (None, timer) => *timer = None,
            (Some(due), None) => state.timer = Some((self.spawn(timer::run(self.clone())), due)),
            (Some(due), Some((task, set_for))) if due < *set_for => task.wake(),
            (Some(_), Some(_)) => {}
        }
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        let handle = self.runtime.spawn(task);
        Task {
            orders: VecDeque::new(),
            waker: None,
            id: handle.id(),
            _handle: AbortOnDropHandle::new(handle),
        }
    }

    /// For the socket's own task. Nothing more comes once the socket is closed.
    fn poll_order(&self, socket: Socket, context: &Context) -> Poll<Output> {
        let mut state = self.state.lock();
        let Some(task) = state.tasks.get_mut(&socket) else {
            return Poll::Pending;
        };
        task.waker = Some(context.waker().clone());
        let order = task.orders.pop_front();
        if task.orders.is_empty() {
            drop(mem::take(&mut task.orders));
        }
        order.map_or(Poll::Pending, Poll::Ready)
    }
}
