//! Dispatchers and provers in this process, on real TLS sockets.

use std::sync::Arc;
use std::time::Duration;

use tally_dispatch::{PoolAdmin, Server, dial::Directory};
use tally_kernel::{AccountState, Draft, InputNote, Note, SealingSecret, SignedIntent};
use tally_node::testing::{TestAuthority, loopback_listener};
use tally_node::{Peer, ProveMode, Role};
use tally_pool_link::{Event, Job, Reference, Refusal, Start};
use tally_proof::Verifier;
use tally_protocol::testing::{TestNetwork, key};
use tally_protocol::{
    AccountId, BlockPath, Genesis, Grant, Intent, Keyring, NotePath, Transaction,
};
use tally_prover::{Engine, Nodes, Setup};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::gateway::Gateway;
use crate::ledger::Ledger;

pub const PROVER_KEY: u8 = 200;

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(40);

/// What the proxy in front of a dispatcher does with its connections.
#[derive(Clone, Copy, PartialEq)]
pub enum Wire {
    Open,
    /// Closes them, as a dead process does.
    Dead,
    /// Leaves them open and passes nothing, as a pause or a cut does.
    Silent,
}

pub struct Network {
    pub chain: TestNetwork,
    pub authority: TestAuthority,
    pub ledger: Arc<Ledger>,
    pub addresses: Vec<String>,
    pub gateway: Gateway,
    pub admin: PoolAdmin,
    pub wires: Vec<watch::Sender<Wire>>,
    /// From each dispatcher to the replica.
    pub ledger_wires: Vec<watch::Sender<Wire>>,
    pub stops: Vec<CancellationToken>,
    replica: String,
    tasks: JoinSet<()>,
}

impl Network {
    pub fn new(dispatchers: u32) -> Self {
        Self::over(Ledger::new(), dispatchers)
    }

    pub fn over(ledger: Arc<Ledger>, dispatchers: u32) -> Self {
        let (authority, (listener, replica)) = (TestAuthority::new(), loopback_listener());
        let mut tasks = JoinSet::new();
        let tls = authority.identity(Peer::replica(0));
        tasks.spawn(
            ledger
                .clone()
                .serve(tls, listener, CancellationToken::new()),
        );
        let (fronts, addresses): (Vec<_>, Vec<_>) =
            (0..dispatchers).map(|_| loopback_listener()).unzip();
        let scaler = authority.identity(Peer::new(Role::Scaler, 0));
        let mut network = Self {
            chain: TestNetwork::default(),
            gateway: Gateway::new(&authority.identity(Peer::gateway(0)), &addresses),
            admin: PoolAdmin::new(&scaler, &addresses).unwrap(),
            authority,
            ledger,
            addresses,
            wires: Vec::new(),
            ledger_wires: Vec::new(),
            stops: Vec::new(),
            replica,
            tasks,
        };
        (fronts.into_iter()).for_each(|front| network.start_dispatcher(front, Vec::new()));
        network
    }

    /// `all` is the list of dispatchers in its node.toml.
    pub fn start_dispatcher(&mut self, front: TcpListener, all: Vec<String>) {
        let tls = self
            .authority
            .identity(Peer::dispatcher(self.stops.len() as u32));
        let ((listener, behind), (to_ledger, replica)) = (loopback_listener(), loopback_listener());
        for (wires, front, behind) in [
            (&mut self.wires, front, behind),
            (&mut self.ledger_wires, to_ledger, self.replica.clone()),
        ] {
            let (wire, changes) = watch::channel(Wire::Open);
            self.tasks.spawn(proxy(front, behind, changes));
            wires.push(wire);
        }
        let (server, stop) = (
            Server::new(&tls, &self.chain.keyring(), &[9; 32]),
            CancellationToken::new(),
        );
        self.stops.push(stop.clone());
        (self.tasks).spawn(async move {
            server
                .serve(
                    listener,
                    &[replica],
                    &Directory::without_zones(&all).dispatchers,
                    stop,
                )
                .await
                .unwrap()
        });
    }

    /// Starts nodes named `node-0` and up, and waits until the gateway knows of their slots.
    pub async fn provers(&self, count: u32, slots: u32) -> Nodes {
        let mut nodes = self.host(PROVER_KEY, slots);
        (0..count).for_each(|number| nodes.start(&format!("node-{number}")).unwrap());
        until(async || self.gateway.outlook().slots == u64::from(count * slots)).await;
        nodes
    }

    pub fn host(&self, key_seed: u8, slots: u32) -> Nodes {
        let credential = self.chain.certify(Grant::Prover, &key(key_seed));
        let (genesis, secret) = (self.chain.genesis.clone(), &TestNetwork::POOL_SECRET);
        let engine = Engine::new(
            Keyring::new(genesis),
            SealingSecret::new(secret),
            key(key_seed),
            credential,
            ProveMode::Hold,
        );
        let tls = self.authority.identity(Peer::prover(0));
        let directory = Directory::without_zones(&self.addresses);
        Nodes::new(Setup::new(engine.unwrap(), slots, &tls, directory).unwrap())
    }

    /// A valid transaction of the account with this number.
    pub fn transaction(&self, number: u8) -> SignedIntent {
        let draft = draft(&self.chain.genesis, number);
        draft
            .sign(&self.chain.genesis, &key(number), Vec::new())
            .unwrap()
    }

    /// Closes a block with a note for this account, and claims it with that block as the anchor.
    pub fn claim(ledger: &Ledger, number: u8) -> SignedIntent {
        let (genesis, owner) = (TestNetwork::default().genesis, key(number));
        let draft = draft(&genesis, number);
        let note = Note {
            recipient: draft.account,
            amount: 1,
            serial: [number; 16],
            memo: String::new(),
            return_address: None,
            condition: tally_kernel::Condition::Final,
        };
        let header = ledger.close(&[note.commitment()]);
        let path = NotePath {
            height: header.height,
            index: 0,
            path: Vec::new(),
        };
        let draft = Draft {
            anchor: Some(header.clone()),
            blocks: vec![BlockPath {
                header,
                path: Vec::new(),
            }],
            inputs: vec![InputNote { note, path }],
            ..draft
        };
        draft.sign(&genesis, &owner, Vec::new()).unwrap()
    }

    pub fn job(&self, SignedIntent { intent, witness }: &SignedIntent) -> Job {
        Job {
            id: 0,
            intent: intent.clone(),
            sealed_witness: witness
                .seal(&self.chain.keyring().keys(), intent.id())
                .unwrap(),
            anchor_height: witness.anchor_height(),
            start: Start::Now,
            time_left: PATIENCE,
            waited: Duration::ZERO,
            own_proof: None,
            is_void: None,
            ticket: Default::default(),
        }
    }

    /// A proof that comes back must verify.
    pub async fn ask(&self, job: Job) -> Result<Reference, Refusal> {
        let intent = job.intent.clone();
        self.end_of(intent, &mut self.gateway.send(job).1).await
    }

    pub async fn end_of(
        &self,
        intent: Intent,
        events: &mut UnboundedReceiver<Event>,
    ) -> Result<Reference, Refusal> {
        loop {
            match next(events).await {
                Event::Proved {
                    reference, proof, ..
                } => {
                    let verifier = Verifier::new(self.chain.genesis.clone());
                    verifier
                        .verify(Transaction { intent, reference }, &proof)
                        .unwrap();
                    return Ok(reference);
                }
                Event::Refused { refusal, .. } => return Err(refusal),
                _ => {}
            }
        }
    }

    /// Proves each account's transaction, and none may be refused.
    pub async fn prove_all(&self, numbers: std::ops::Range<u8>) {
        let prove = async |number| self.ask(self.job(&self.transaction(number))).await.unwrap();
        futures::future::join_all(numbers.map(prove)).await;
    }

    /// How many provers each dispatcher has.
    pub async fn split(&self) -> Vec<usize> {
        self.names().await.iter().map(Vec::len).collect()
    }

    pub async fn until_height(&self, height: u64) {
        until(async || self.gateway.outlook().height == Some(height)).await;
    }

    /// The names of each dispatcher's provers. One that does not answer has none.
    pub async fn names(&self) -> Vec<Vec<String>> {
        let names = |report: Option<tally_dispatch::Report>| {
            let provers = report.into_iter().flat_map(|report| report.provers);
            let mut names: Vec<_> = provers.map(|prover| prover.name).collect();
            names.sort();
            names
        };
        self.admin.figures().await.into_iter().map(names).collect()
    }

    /// Waits until some job has been handed to a prover.
    pub async fn until_started(&self) {
        until(async || {
            let mut figures = self
                .admin
                .figures()
                .await
                .into_iter()
                .flatten()
                .map(|r| r.figures);
            figures.any(|figures| figures.slots_busy > 0 || figures.counters.proofs_made > 0)
        })
        .await;
    }
}

fn draft(genesis: &Genesis, number: u8) -> Draft {
    let owner = key(number).public();
    let account = AccountId::derive(&genesis.network(), &owner);
    Draft::new(
        account,
        AccountState::funded(owner, 100),
        [1; 16],
        u64::MAX >> 20,
    )
}

pub async fn next<T>(events: &mut UnboundedReceiver<T>) -> T {
    let event = tokio::time::timeout(PATIENCE, events.recv()).await;
    event.ok().flatten().expect("an event comes")
}

pub async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait)
        .await
        .expect("the condition came to hold");
}

async fn proxy(front: TcpListener, behind: String, wire: watch::Receiver<Wire>) {
    let mut connections = Vec::new();
    while let Ok((mut near, _)) = front.accept().await {
        let (behind, mut wire) = (behind.clone(), wire.clone());
        connections.push(AbortOnDropHandle::new(tokio::spawn(async move {
            let Ok(mut far) = TcpStream::connect(behind).await else {
                return;
            };
            let _ = (near.set_nodelay(true), far.set_nodelay(true));
            tokio::select! {
                biased;
                _ = wire.wait_for(|wire| *wire != Wire::Open) => {}
                _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
            }
            let _ = wire.wait_for(|wire| *wire != Wire::Silent).await;
        })));
    }
}
