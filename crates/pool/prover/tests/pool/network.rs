//! Dispatchers and provers in this process, on real TLS sockets.

use std::time::Duration;

use bytes::Bytes;
use tally_api::Refusal;
use tally_dispatch::{PoolAdmin, PoolClient, Server};
use tally_kernel::{AccountState, Draft, SealingSecret, Transaction};
use tally_node::testing::{TestAuthority, loopback_listener};
use tally_node::{Peer, ProveMode, Role};
use tally_proof::Verifier;
use tally_protocol::testing::{TestNetwork, key};
use tally_protocol::{AccountId, Grant};
use tally_prover::{Engine, Nodes, Setup};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub const PROVER_KEY: u8 = 200;
pub const LIFE: Duration = Duration::from_secs(15);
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
    pub addresses: Vec<String>,
    pub client: PoolClient,
    pub admin: PoolAdmin,
    pub wires: Vec<watch::Sender<Wire>>,
    pub stops: Vec<CancellationToken>,
    _tasks: JoinSet<()>,
}

impl Network {
    pub fn new(dispatchers: u32) -> Self {
        let (chain, authority) = (TestNetwork::default(), TestAuthority::new());
        let (mut addresses, mut wires, mut stops) = (Vec::new(), Vec::new(), Vec::new());
        let mut tasks = JoinSet::new();
        for index in 0..dispatchers {
            let ((listener, behind), (front, address)) = (loopback_listener(), loopback_listener());
            let server = Server::new(&chain.genesis, &[9; 32]);
            let tls = authority.identity(Peer::dispatcher(index));
            let (stop, wire) = (CancellationToken::new(), watch::Sender::new(Wire::Open));
            let stopped = stop.clone();
            tasks.spawn(async move { server.serve(&tls, listener, &[], stopped).await.unwrap() });
            tasks.spawn(proxy(front, behind, wire.subscribe()));
            addresses.push(address);
            wires.push(wire);
            stops.push(stop);
        }
        let client = PoolClient::new(&authority.identity(Peer::gateway(0)), &addresses).unwrap();
        let scaler = authority.identity(Peer::new(Role::Scaler, 0));
        let admin = PoolAdmin::new(scaler.channels(Role::Dispatcher, &addresses).unwrap());
        Self {
            chain,
            authority,
            addresses,
            client,
            admin,
            wires,
            stops,
            _tasks: tasks,
        }
    }

    /// Starts nodes named `node-0` and up, and waits until the gateway knows of their slots.
    pub async fn provers(&self, count: u32, slots: u32) -> Nodes {
        let mut nodes = self.host(PROVER_KEY, slots);
        (0..count).for_each(|number| nodes.start(&format!("node-{number}")).unwrap());
        until(async || self.client.slots() == u64::from(count * slots)).await;
        nodes
    }

    pub fn host(&self, key_seed: u8, slots: u32) -> Nodes {
        let credential = self.chain.certify(Grant::Prover, &key(key_seed));
        let (genesis, secret) = (self.chain.genesis.clone(), &TestNetwork::POOL_SECRET);
        let engine = Engine::new(
            genesis,
            SealingSecret::new(secret),
            key(key_seed),
            credential,
            ProveMode::Hold,
        );
        let tls = self.authority.identity(Peer::prover(0));
        Nodes::new(Setup::new(engine.unwrap(), slots, &tls, &self.addresses).unwrap())
    }

    /// A valid transaction of the account with this number.
    pub fn transaction(&self, number: u8) -> Transaction {
        let (genesis, owner) = (&self.chain.genesis, key(number));
        let account = AccountId::derive(&genesis.network(), &owner.public());
        let state = AccountState::funded(owner.public(), 100);
        let draft = Draft::new(account, state, [1; 16], genesis.header());
        draft.sign(genesis, &owner, Vec::new()).unwrap()
    }

    /// Asks once. A proof that comes back must verify.
    pub async fn ask(&self, transaction: &Transaction, ticket: Bytes) -> Result<(), Refusal> {
        let Transaction { intent, witness } = transaction;
        let sealed = witness.seal(&self.chain.genesis, intent.id()).unwrap();
        let proof = self.client.prove(intent, sealed, ticket, 0, LIFE).await?;
        Verifier::new(self.chain.genesis.clone())
            .verify(intent.clone(), &proof)
            .unwrap();
        Ok(())
    }

    /// Proves each account's transaction, coming back when told to as a wallet does.
    pub async fn prove_all(&self, numbers: std::ops::Range<u8>) {
        let prove = async |number| {
            let (transaction, mut ticket) = (self.transaction(number), Bytes::new());
            while let Err(refusal) = self.ask(&transaction, ticket).await {
                assert!(refusal.cause().is_temporary(), "{refusal}");
                tokio::time::sleep(refusal.retry_after()).await;
                ticket = refusal.ticket;
            }
        };
        let all = futures::future::join_all(numbers.map(prove));
        tokio::time::timeout(PATIENCE, all)
            .await
            .expect("every job is proved");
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
