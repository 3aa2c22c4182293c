//! One prover node: its connections and its work, around [`Slots`].

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tally_dispatch::MAX_SLOTS;
use tally_dispatch::dial::{Dialer, Directory, Discovery, Redial};
use tally_dispatch::frames::{SILENCE, exchange};
use tally_node::{NodeFolder, Tls, reload};
use tally_pool_link::Time;
use tally_pool_link::wire::{
    Address, Answer, FromProver, Hello, Task, ToProver, answer, from_prover, to_prover::Message,
};
use tally_protocol::encode;
use tally_timing::{HICCUP, PROOF, RESTART, SLOWEST_ANSWER};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Engine;
use crate::engine::Signer;
use crate::gateways;
use crate::gather::Gathered;
use crate::slots::{Connection, Output, Slots};
use crate::timer::Timer;

/// Enough for the slowest proof that a dispatcher still waits for.
const DRAIN_TIMEOUT: Duration = SILENCE.saturating_mul(4);
/// A dispatcher that cannot be joined is logged once, after about a second.
const FAILURES_TO_LOG: u32 = 5;
/// A prover that keeps proving asks for the charter only after so many pauses, since the jobs may be a thief's own.
const BUSY_PAUSES: u32 = 30;

/// What all the nodes of one process share.
pub struct Setup {
    engine: Engine,
    dialer: Dialer,
    directory: Directory,
    pub(crate) slots: u32,
    serving: AtomicU32,
    links_opened: AtomicU64,
    /// Once set, it is told of each new link: its node, its dispatcher and its local port.
    pub(crate) link_watcher: OnceLock<UnboundedSender<(String, u32, u16)>>,
    /// If there are any, each node signs with the one at its number, modulo their count.
    pub(crate) hosted_keys: Vec<Arc<Signer>>,
}

impl Setup {
    /// `zone` replaces the folder's.
    pub fn from_folder(folder: &NodeFolder, zone: Option<String>) -> Result<Self> {
        let (engine, slots) = (Engine::from_folder(folder)?, folder.prover()?.slots);
        let mut directory = Directory::from_config(&folder.config);
        directory.zone = zone.unwrap_or(directory.zone);
        Self::new(engine, slots, &folder.tls, directory)
    }

    pub fn new(engine: Engine, slots: u32, tls: &Tls, directory: Directory) -> Result<Self> {
        ensure!(
            (1..=MAX_SLOTS).contains(&slots),
            "a prover has 1 to {MAX_SLOTS} slots"
        );
        directory.check()?;
        Ok(Self {
            engine,
            dialer: Dialer::new(tls)?,
            directory,
            slots,
            serving: AtomicU32::new(0),
            links_opened: AtomicU64::new(0),
            link_watcher: OnceLock::new(),
            hosted_keys: Vec::new(),
        })
    }

    pub fn engine(&self) -> &Engine {
        &self.engine
    }

    /// Nodes that serve a dispatcher.
    pub fn serving(&self) -> u32 {
        self.serving.load(Relaxed)
    }

    /// A thief who has its dispatchers' keys can keep the links open, and pass on no charter.
    /// A new call reaches whoever has an address by now, and another a gateway. Their charter ends the links.
    pub(crate) async fn keep_asking_for_charters(&self, folder: &NodeFolder) {
        let ask = async |to: &Address| {
            let stream = self.dialer.dial(to.dispatcher, &to.address).await?;
            let (_open, mut nothing) = unbounded_channel::<FromProver>();
            let hear = |messages: &mut Vec<ToProver>| {
                messages.drain(..).try_for_each(|it| match it.message {
                    Some(Message::Charter(charter)) => self.engine.follow(&charter),
                    _ => Ok(()),
                })
            };
            timeout(SLOWEST_ANSWER, exchange(stream, &mut nothing, hear)).await?
        };
        let dispatchers = &self.directory.dispatchers;
        let first = RandomState::new().hash_one(()) as usize % dispatchers.len();
        for to in dispatchers.iter().cycle().skip(first) {
            // Gateways give a thief no jobs, so a busy pool need not pay for these handshakes.
            for _ in 0..BUSY_PAUSES {
                let proofs = self.engine.proofs_made();
                sleep(RESTART).await;
                if self.engine.proofs_made() == proofs {
                    break;
                }
            }
            _ = tokio::join!(ask(to), gateways::ask_for_charter(folder));
        }
    }
}

struct Node {
    name: String,
    /// A hosted node's own key.
    signer: Option<Arc<Signer>>,
    setup: Arc<Setup>,
    timer: Arc<Timer>,
    gathered: Arc<Gathered>,
    started: Instant,
    discovery: Discovery,
    drain: CancellationToken,
    /// It has just lost the last dispatcher that it could serve.
    lost_all: Notify,
    state: Mutex<State>,
}

struct State {
    slots: Slots,
    outboxes: BTreeMap<Connection, UnboundedSender<FromProver>>,
}

/// Dropping this drops the node's connections and its jobs.
pub(crate) async fn run(
    setup: Arc<Setup>,
    timer: Arc<Timer>,
    gathered: Arc<Gathered>,
    name: String,
    drain: CancellationToken,
) {
    let (number, directory) = (number_of(&name), &setup.directory);
    let (discovery, mut addresses) = Discovery::of(&directory.dispatchers);
    let mut slots = Slots::new(setup.slots, number);
    let mut known = BTreeMap::new();
    while let Ok(to) = addresses.try_recv() {
        slots.ranking.add(to.dispatcher, directory.is_near(&to));
        known.insert(to.dispatcher, to);
    }
    let mut homes = Vec::from_iter(known.values());
    homes.retain(|it| slots.ranking.is_in_cell(it.dispatcher));
    if homes.iter().any(|it| directory.is_near(it)) {
        homes.retain(|it| directory.is_near(it));
    }
    let home = homes[(number % homes.len() as u64) as usize].dispatcher;
    let state = State {
        slots,
        outboxes: BTreeMap::new(),
    };
    let key = number.checked_rem(setup.hosted_keys.len() as u64);
    let node = Arc::new(Node {
        name,
        signer: key.map(|at| setup.hosted_keys[at as usize].clone()),
        setup,
        timer,
        gathered,
        started: Instant::now(),
        discovery,
        drain,
        lost_all: Notify::new(),
        state: Mutex::new(state),
    });
    let (mut links, mut dialled) = (FuturesUnordered::new(), BTreeSet::new());
    let mut draining = std::pin::pin!(node.drain.cancelled());
    let mut outsider = None;
    // How many outsiders are still to be tried in quick succession.
    let (mut hurry, mut next_look) = (0, std::pin::pin!(sleep(SLOWEST_ANSWER)));
    loop {
        let cell = Vec::from_iter(node.state.lock().slots.ranking.cell());
        for index in cell.into_iter().chain(outsider.take()) {
            if dialled.insert(index) {
                // A head start for one spreads a new fleet evenly before any is called over.
                let delay = HICCUP * u32::from(index != home);
                links.push(
                    node.keep_connected(known[&index].clone(), delay)
                        .map(move |()| index),
                );
            }
        }
        tokio::select! {
            biased;
            () = &mut draining => break,
            Some(to) = addresses.recv() => {
                let more = std::iter::from_fn(|| addresses.try_recv().ok());
                for to in std::iter::once(to).chain(more) {
                    let is_near = node.setup.directory.is_near(&to);
                    node.state.lock().slots.ranking.add(to.dispatcher, is_near);
                    known.insert(to.dispatcher, to);
                }
            }
            Some(index) = links.next() => {
                dialled.remove(&index);
            }
            () = node.lost_all.notified() => {
                hurry = known.len();
                next_look.set(sleep(HICCUP));
            }
            // A silent one takes seconds to fail, so the next is tried beside it.
            () = &mut next_look => {
                let slots = &mut node.state.lock().slots;
                if slots.seeks_outsider() {
                    outsider = slots.ranking.next_outsider();
                }
                hurry = if slots.is_serving() { 0 } else { hurry.saturating_sub(1) };
                next_look.set(sleep(if hurry > 0 { HICCUP } else { SLOWEST_ANSWER }));
            }
        }
    }
    node.with(|slots, _| slots.handle_stop());
    _ = timeout(DRAIN_TIMEOUT, links.count()).await;
}

impl Node {
    fn credential(&self) -> Bytes {
        match &self.signer {
            Some(signer) => encode(&signer.credential).into(),
            None => self.setup.engine.credential(),
        }
    }

    async fn keep_connected(self: &Arc<Self>, to: Address, delay: Duration) {
        let mut redial = Redial::default();
        sleep(delay).await;
        while let Some(dialled) = (self.drain)
            .run_until_cancelled(self.setup.dialer.dial(to.dispatcher, &to.address))
            .await
        {
            let ended = match dialled {
                Ok(stream) => {
                    let local = stream.tcp().and_then(|it| it.local_addr().ok());
                    if let Some((watcher, local)) = self.setup.link_watcher.get().zip(local) {
                        _ = watcher.send((self.name.clone(), to.dispatcher, local.port()));
                    }
                    self.serve_link(&to, stream).await
                }
                Err(error) => Err(error),
            };
            if redial.failures() == FAILURES_TO_LOG && !self.state.lock().slots.is_serving() {
                let (prover, dispatcher) = (&self.name, to.dispatcher);
                let error = ended.err().map(|error| format!("{error:#}"));
                tracing::warn!(prover, dispatcher, error, "no dispatcher takes this prover");
            }
            if !self.state.lock().slots.ranking.is_in_cell(to.dispatcher) {
                return;
            }
            self.drain.run_until_cancelled(redial.pause()).await;
        }
    }

    async fn serve_link(
        self: &Arc<Self>,
        to: &Address,
        stream: impl tokio::io::AsyncRead + tokio::io::AsyncWrite,
    ) -> Result<()> {
        let link = Connection {
            dispatcher: to.dispatcher,
            is_near: self.setup.directory.is_near(to),
            number: self.setup.links_opened.fetch_add(1, Relaxed),
        };
        let (sender, mut outbox) = unbounded_channel();
        let credential = self.credential();
        let hello = Hello {
            name: self.name.clone(),
            slots: self.setup.slots,
            credential: credential.clone(),
            release: tally_protocol::RELEASE.into(),
        };
        sender.send(from_prover::Message::Hello(hello).into())?;
        self.state.lock().outboxes.insert(link, sender);
        let mut chain = 0;
        let link_ends = exchange(stream, &mut outbox, |messages: &mut Vec<ToProver>| {
            // After a pause, its first round of proofs would otherwise be wasted.
            let is_void = |it: &ToProver| matches!(it.message, Some(Message::Void(_)));
            let void = messages.iter().rposition(is_void);
            for (index, message) in messages.drain(..).enumerate() {
                let Some(message) = message.message else {
                    continue;
                };
                match message {
                    Message::Task(_) if Some(index) < void => {}
                    Message::Void(_) => {}
                    Message::Unused(it) => self.with(|slots, _| slots.handle_unused(link, it)),
                    Message::Task(task) => self.with(|slots, _| slots.handle_task(link, task)),
                    Message::ComeFrom(from) => {
                        self.with(|slots, now| slots.handle_call(now, link, from))
                    }
                    Message::Echo(echo) => self.with(|slots, _| slots.handle_echo(link, echo)),
                    Message::Dispatcher(address) => self.discovery.hear_of(address),
                    Message::Charter(charter) => self.setup.engine.follow(&charter)?,
                    Message::Chain(named) => chain = named,
                    Message::Rulebook(rulebook) => {
                        self.setup.engine.follow_rulebook(chain, &rulebook)?
                    }
                    Message::Refused(why) => bail!(why),
                }
            }
            Ok(())
        });
        // A dispatcher knows this prover by the key of its hello, and must know which one proves.
        let is_outdated = async {
            while self.credential() == credential && self.state.lock().slots.needs(link) {
                sleep(reload::PERIOD).await;
            }
        };
        let ended = tokio::select! {
            ended = link_ends => ended,
            () = is_outdated => Err(anyhow!("its key or its cell has changed")),
        };
        self.state.lock().outboxes.remove(&link);
        self.with(|slots, _| slots.handle_closed(link));
        ended
    }

    /// Gives the slots one input, and carries out whatever comes of it.
    fn with(self: &Arc<Self>, input: impl FnOnce(&mut Slots, Time)) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let was_serving = state.slots.is_serving();
        input(&mut state.slots, now - self.started);
        match (was_serving, state.slots.is_serving()) {
            (false, true) => _ = self.setup.serving.fetch_add(1, Relaxed),
            (true, false) => {
                self.setup.serving.fetch_sub(1, Relaxed);
                self.lost_all.notify_one();
            }
            _ => {}
        }
        while let Some(output) = state.slots.poll_output() {
            match output {
                Output::Send(link, message) => {
                    // A link that has ended takes no answers.
                    _ = state.outboxes.get(&link).map(|it| it.send(message.into()));
                }
                Output::Work(link, task) => self.work(link, task, Instant::now() + PROOF),
            }
        }
    }

    fn work(self: &Arc<Self>, link: Connection, task: Task, due: Instant) {
        let node = Arc::downgrade(self);
        let done = move |answer| _ = node.upgrade().map(|it| it.conclude(link, answer, due));
        let work = (task, self.signer.clone());
        if self.setup.engine.is_quick(&work.0) {
            self.gathered.add(&self.setup, &self.timer, work, done);
        } else {
            let setup = self.setup.clone();
            spawn_blocking(move || done(setup.engine.answer_all(vec![work]).remove(0)));
        }
    }

    /// Keeps a timer proof until it is due, and sends any other answer now.
    fn conclude(self: &Arc<Self>, link: Connection, answer: Answer, due: Instant) {
        if !(is_proof(&answer) && self.setup.engine.uses_timer()) {
            return self.finish(link, answer);
        }
        let node = Arc::downgrade(self);
        self.timer.at(due, move || {
            _ = node.upgrade().map(|node| node.finish(link, answer))
        });
    }

    fn finish(self: &Arc<Self>, link: Connection, answer: Answer) {
        if is_proof(&answer) {
            self.setup.engine.count_proof();
        }
        self.with(|slots, _| slots.handle_done(link, answer));
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let was_serving = self.state.get_mut().slots.is_serving();
        self.setup.serving.fetch_sub(was_serving.into(), Relaxed);
    }
}

fn is_proof(answer: &Answer) -> bool {
    !answer.check && matches!(answer.result, Some(answer::Result::Proof(_)))
}

/// The number at the end of a name. A name with none gets one by hashing.
fn number_of(name: &str) -> u64 {
    let digits = &name[name.trim_end_matches(|c: char| c.is_ascii_digit()).len()..];
    let hashed = |_| BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
    digits.parse().unwrap_or_else(hashed)
}
