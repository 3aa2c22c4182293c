//! A gateway's connections to the dispatchers, around a [`Router`].

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tally_node::{NodeFolder, Tls, threads};
use tally_pool_link::wire::{Address, FromGateway, ToGateway};
use tally_pool_link::{Command, Event, LinkKind, Output, Router, TICK, Time};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::dial::{Dialer, Directory, Discovery, Redial};
use crate::frames::{Side, exchange_quietly};

/// It ends with the last of its clones.
#[derive(Clone)]
pub struct PoolLink {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

struct Shared {
    started: Instant,
    directory: Directory,
    discovery: Discovery,
    state: Mutex<State>,
}

struct State {
    router: Router,
    open: BTreeMap<u32, Open>,
    deliver: Box<dyn FnMut(Vec<Event>) + Send>,
}

struct Open {
    /// By lane.
    outboxes: [UnboundedSender<FromGateway>; 2],
    reset: CancellationToken,
}

impl PoolLink {
    /// Returns at once, and connects on the current Tokio runtime. `deliver` must neither block nor
    /// call [`send`](Self::send).
    pub fn spawn(
        folder: &NodeFolder,
        deliver: impl FnMut(Vec<Event>) + Send + 'static,
    ) -> Result<Self> {
        Self::new(&folder.tls, Directory::from_config(&folder.config), deliver)
    }

    pub fn new(
        tls: &Tls,
        directory: Directory,
        deliver: impl FnMut(Vec<Event>) + Send + 'static,
    ) -> Result<Self> {
        directory.check()?;
        let (discovery, addresses) = Discovery::of(&directory.dispatchers);
        let shared = Arc::new(Shared {
            started: Instant::now(),
            directory,
            discovery,
            state: Mutex::new(State {
                router: Router::default(),
                open: BTreeMap::new(),
                deliver: Box::new(deliver),
            }),
        });
        let task = tokio::spawn(run(shared.clone(), Dialer::new(tls)?, addresses));
        Ok(Self {
            shared,
            _task: Arc::new(AbortOnDropHandle::new(task)),
        })
    }

    /// Never waits, and may be called from any thread.
    pub fn send(&self, commands: impl IntoIterator<Item = Command>) {
        self.shared.with(|state, now| {
            for command in commands {
                state.router.handle_command(now, command);
            }
        });
    }
}

impl Shared {
    /// Gives the router some inputs, and carries out whatever comes of them.
    fn with(&self, input: impl FnOnce(&mut State, Time)) {
        let state = &mut *self.state.lock();
        input(state, self.started.elapsed());
        let mut events = Vec::new();
        while let Some(output) = state.router.poll_output() {
            match output {
                Output::Event(event) => events.push(event),
                Output::Send {
                    dispatcher,
                    lane,
                    message,
                } => {
                    if let Some(open) = state.open.get(&dispatcher) {
                        // It fails only if the link is ending, and then its jobs move.
                        _ = open.outboxes[lane as usize].send(message);
                    }
                }
                Output::Reset { dispatcher } => {
                    tracing::warn!(
                        dispatcher,
                        "left a dispatcher that is slow or behind the chain"
                    );
                    state
                        .open
                        .remove(&dispatcher)
                        .inspect(|open| open.reset.cancel());
                }
                Output::Dial(address) => self.discovery.hear_of(address),
            }
        }
        if !events.is_empty() {
            (state.deliver)(events);
        }
    }
}

async fn run(shared: Arc<Shared>, dialer: Dialer, mut addresses: UnboundedReceiver<Address>) {
    let mut links = JoinSet::new();
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => shared.with(|state, now| state.router.handle_tick(now)),
            Some(to) = addresses.recv() => {
                let link = keep_connected(shared.clone(), dialer.clone(), to);
                links.spawn(threads::movable(Box::pin(link)));
            }
        }
    }
}

async fn keep_connected(shared: Arc<Shared>, dialer: Dialer, to: Address) {
    let (dispatcher, mut redial) = (to.dispatcher, Redial::default());
    loop {
        let ended = connect(&shared, &dialer, &to).await;
        shared.with(|state, now| {
            if state.open.remove(&dispatcher).is_some() {
                let error = ended.err().map(|error| format!("{error:#}"));
                tracing::warn!(dispatcher, error, "lost a dispatcher");
                state.router.handle_lost(now, dispatcher);
            }
        });
        redial.pause().await;
    }
}

async fn connect(shared: &Shared, dialer: &Dialer, to: &Address) -> Result<()> {
    let dispatcher = to.dispatcher;
    let dial = || dialer.dial(dispatcher, &to.address);
    let (main, bulk) = tokio::try_join!(dial(), dial())?;
    for socket in [main.tcp(), bulk.tcp()].into_iter().flatten() {
        // What a link still holds when it is left has gone elsewhere, and would only clog it.
        socket.set_zero_linger()?;
    }
    let [(to_main, mut for_main), (to_bulk, mut for_bulk)] =
        [LinkKind::Main, LinkKind::Bulk].map(|_| unbounded_channel());
    let reset = CancellationToken::new();
    shared.with(|state, now| {
        let (outboxes, reset) = ([to_main, to_bulk], reset.clone());
        state.open.insert(dispatcher, Open { outboxes, reset });
        (state.router).handle_connected(now, dispatcher, shared.directory.is_near(to));
    });
    let handle = |messages: &mut Vec<ToGateway>| {
        shared.with(|state, now| {
            for message in messages.drain(..).filter(|_| !reset.is_cancelled()) {
                state.router.handle_message(now, dispatcher, message);
            }
        });
        Ok(())
    };
    let serve = async |stream, outbox, lane| {
        let is_idle = || shared.state.lock().router.is_idle(dispatcher, lane);
        exchange_quietly(stream, outbox, handle, Side::Caller, is_idle).await
    };
    tokio::select! {
        biased;
        () = reset.cancelled() => Ok(()),
        ended = serve(main, &mut for_main, LinkKind::Main) => ended,
        ended = serve(bulk, &mut for_bulk, LinkKind::Bulk) => ended,
    }
}
