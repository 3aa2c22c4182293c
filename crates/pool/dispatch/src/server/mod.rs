//! The dispatcher process: sockets, a clock and the replicas' headers around one [`Dispatcher`].
//!
//! All of it runs on the home thread, so a job crosses the dispatcher without waking another.

mod admin;
mod deafness;
mod follow;
mod links;
mod monitor;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tally_node::metrics::Stage;
use tally_node::{InternalServer, LastHeader, NodeFolder, Role, Tls, threads};
use tally_pool_link::wire;
use tally_pool_link::wire::to_prover::Message;
use tally_protocol::Keyring;
use tally_timing::SLOWEST_ANSWER;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::admin::pb::admin_server::AdminServer;
use crate::dial::{Directory, Discovery};
use crate::machine::{Config, Dispatcher, LinkId, Output, TICK, Time};

/// Serves until `shutdown`, then finishes the proofs in progress and sends the rest elsewhere.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let server = Server {
        last_header: LastHeader::of(&folder),
        ..Server::new(&folder.tls, folder.keyring(), &folder.ticket_key()?[..])
    };
    let saving = server.last_header.clone().run(folder.clone());
    let _saving = AbortOnDropHandle::new(tokio::spawn(saving));
    let _witness = AbortOnDropHandle::new(tokio::spawn(tally_node::observer::task(&folder)?));
    monitor::publish_status(server.shared.clone());
    let (ticket_key, shared) = (
        folder.keep_reading(NodeFolder::ticket_key)?,
        server.shared.clone(),
    );
    let _ticket_key = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            sleep(tally_node::reload::PERIOD).await;
            shared.with(|machine, _| machine.set_ticket_key(&ticket_key.get()[..]));
        }
    }));
    let serving = threads::home().spawn(async move {
        let replicas = &folder.replica_places();
        let dispatchers = &Directory::from_config(&folder.config).dispatchers;
        (server.serve(folder.bind()?, replicas, dispatchers, shutdown)).await
    });
    AbortOnDropHandle::new(serving).await?
}

pub struct Server {
    tls: Tls,
    keyring: Keyring,
    last_header: LastHeader,
    shared: Shared,
    wanted_paths: UnboundedReceiver<u64>,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<State>>);

struct State {
    machine: Dispatcher,
    /// The wall clock is read once, so that a jump in it cannot disturb leases or the queue.
    started: (Instant, Time),
    deafness: deafness::Deafness,
    /// As its provers were last told.
    is_unused: bool,
    last_link: LinkId,
    gateways: HashMap<LinkId, UnboundedSender<wire::ToGateway>>,
    provers: HashMap<LinkId, UnboundedSender<wire::ToProver>>,
    /// What the other dispatchers are told, and since when.
    news: watch::Sender<(Instant, wire::Status)>,
    wanted_paths: UnboundedSender<u64>,
    /// The newest, if there is one, for provers and the scaler, which do not follow the replicas.
    charter: Bytes,
    /// These tell a prover of the chain, and of its rulebook.
    rulebook: Vec<wire::ToProver>,
}

impl Shared {
    fn pass_on_charter(&self, keyring: &Keyring) {
        let mut state = self.0.lock();
        let charter = tally_api::charter_bytes(keyring);
        if charter == state.charter {
            return;
        }
        let message = wire::ToProver::from(Message::Charter(charter.clone()));
        for prover in state.provers.values() {
            _ = prover.send(message.clone());
        }
        state.charter = charter;
    }

    fn pass_on_rulebook(&self, chain: u64, rulebook: &tally_protocol::Rulebook) {
        let mut state = self.0.lock();
        let rulebook = Message::Rulebook(tally_protocol::encode(rulebook).into());
        let messages = [Message::Chain(chain), rulebook].map(wire::ToProver::from);
        if state.rulebook != messages {
            for prover in state.provers.values() {
                messages.iter().for_each(|it| _ = prover.send(it.clone()));
            }
            state.rulebook = messages.into();
        }
    }

    fn pass_on_use(&self) {
        let is_unused = self.with(|machine, now| machine.is_unused(now));
        let mut state = self.0.lock();
        if std::mem::replace(&mut state.is_unused, is_unused) != is_unused {
            for prover in state.provers.values() {
                _ = prover.send(Message::Unused(is_unused).into());
            }
        }
    }

    fn add_prover(&self, link: LinkId, prover: UnboundedSender<wire::ToProver>) {
        let mut state = self.0.lock();
        if !state.charter.is_empty() {
            _ = prover.send(Message::Charter(state.charter.clone()).into());
        }
        for message in &state.rulebook {
            _ = prover.send(message.clone());
        }
        if state.is_unused {
            _ = prover.send(Message::Unused(true).into());
        }
        state.provers.insert(link, prover);
    }

    /// Gives the machine some inputs, and carries out whatever comes of them.
    fn with<T>(&self, input: impl FnOnce(&mut Dispatcher, Time) -> T) -> T {
        let state = &mut *self.0.lock();
        let now = state.started.1 + state.started.0.elapsed();
        let result = input(&mut state.machine, now);
        // A send fails only on a link that is ending, which the machine then hears of.
        for output in state.machine.drain(now) {
            match output {
                Output::ToGateway(link, message) => {
                    _ = state.gateways.get(&link).map(|it| it.send(message).ok())
                }
                Output::ToProver(link, message) => {
                    _ = state.provers.get(&link).map(|it| it.send(message).ok())
                }
                Output::Close(link, _) => _ = state.provers.remove(&link),
                Output::FetchPath { block } => _ = state.wanted_paths.send(block),
                Output::Measured(stages) => {
                    Stage::Admission.observe(stages.admission);
                    Stage::Queue.observe(stages.queue);
                    Stage::Proof.observe(stages.proof);
                }
            }
        }
        result
    }
}

impl Server {
    /// Dispatchers with the same `ticket_key` honour each other's tickets.
    pub fn new(tls: &Tls, keyring: &Keyring, ticket_key: &[u8]) -> Self {
        let started_at = tally_timing::unix_time();
        let (wanted, wanted_paths) = unbounded_channel();
        let state = State {
            machine: Dispatcher::new(tls.peer().index, keyring, Config::default(), ticket_key),
            started: (Instant::now(), started_at),
            deafness: Default::default(),
            is_unused: false,
            last_link: started_at.as_micros() as u64,
            gateways: HashMap::default(),
            provers: HashMap::default(),
            news: watch::Sender::new((Instant::now(), wire::Status::default())),
            wanted_paths: wanted,
            charter: Bytes::new(),
            rulebook: Vec::new(),
        };
        Self {
            tls: tls.clone(),
            keyring: keyring.clone(),
            last_header: LastHeader::default(),
            shared: Shared(Arc::new(Mutex::new(state))),
            wanted_paths,
        }
    }

    /// Jobs go on while no replica answers. If `dispatchers` lists this one, it tells the others
    /// its address and its figures.
    pub async fn serve(
        self,
        listener: TcpListener,
        replicas: &[String],
        dispatchers: &[wire::Address],
        shutdown: CancellationToken,
    ) -> Result<()> {
        let Self {
            tls,
            keyring,
            last_header,
            shared,
            wanted_paths,
        } = self;
        let admin = AdminServer::new(shared.clone());
        let mut server = InternalServer::new(&tls).service(admin, &[Role::Scaler, Role::Operator]);
        let links = server.divert(&[Role::Gateway, Role::Prover, Role::Dispatcher]);
        let (discovery, others) = Discovery::of(dispatchers);
        let handed_over = CancellationToken::new();
        let stopping = async {
            shutdown.cancelled().await;
            shared.with(Dispatcher::handle_stop);
            let finishing = async {
                // The last answers are written meanwhile.
                while !shared.with(|machine, _| machine.is_idle()) {
                    sleep(TICK).await;
                }
                sleep(TICK).await;
            };
            _ = timeout(SLOWEST_ANSWER, finishing).await;
            handed_over.cancel();
            std::future::pending().await
        };
        tokio::select! {
            served = server.serve(listener, handed_over.clone()) => served,
            () = links::serve(&shared, links, discovery) => Ok(()),
            failed = links::tell_others(&shared, &tls, dispatchers, others) => failed,
            failed = follow::run(&shared, &tls, &keyring, last_header, replicas, wanted_paths) => failed,
            () = keep_time(&shared) => Ok(()),
            () = stopping => Ok(()),
        }
    }
}

async fn keep_time(shared: &Shared) {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);

    loop {
        ticks.tick().await;
        monitor::show_figures(&shared.with(|machine, now| {
            machine.handle_tick(now);
            machine.figures(now)
        }));
        shared.pass_on_use();
        if let Some(status) = shared.with(Dispatcher::poll_news) {
            shared.0.lock().news.send_replace((Instant::now(), status));
        }
    }
}
