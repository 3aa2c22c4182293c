//! Replicas in one process, on real files and mutual TLS.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tally_consensus::{Bodies, Checkpoint, Config, Consensus, Machine, ReplicaIndex, ReplicaSet};
use tally_node::testing::{TestAuthority, loopback_listener};
use tally_node::{InternalServer, Peer, Role};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// Generous, because tests assert no speed.
const PATIENCE: Duration = Duration::from_secs(60);

struct Running {
    consensus: Consensus,
    shutdown: CancellationToken,
    server: JoinHandle<anyhow::Result<()>>,
}

pub struct Cluster {
    authority: TestAuthority,
    /// Held throughout, so that no other test takes a stopped replica's port.
    listeners: Vec<std::net::TcpListener>,
    running: Vec<Option<Running>>,
    folder: TempDir,
    pub retained_bytes: u64,
}

impl Cluster {
    pub fn new(replicas: u32, folder: TempDir) -> Self {
        Self {
            authority: TestAuthority::new(),
            listeners: (0..replicas)
                .map(|_| loopback_listener().0.into_std().unwrap())
                .collect(),
            running: (0..replicas).map(|_| None).collect(),
            folder,
            retained_bytes: Config::new(0, ReplicaSet::default(), "").retained_bytes,
        }
    }

    pub fn folder(&self, index: ReplicaIndex) -> PathBuf {
        self.folder.path().join(index.to_string())
    }

    pub fn indexes(&self) -> std::ops::Range<ReplicaIndex> {
        0..self.running.len() as u32
    }

    pub fn replica(&self, index: ReplicaIndex) -> &Consensus {
        &self.running[index as usize]
            .as_ref()
            .expect("a running replica")
            .consensus
    }

    pub async fn start(
        &mut self,
        index: ReplicaIndex,
        checkpoint: Option<Checkpoint>,
        machine: impl Machine,
    ) -> anyhow::Result<()> {
        let tls = self.authority.identity(Peer::replica(index));
        let addresses = self.listeners.iter().map(|it| it.local_addr());
        let (addresses, dialer) = (addresses.collect::<Result<Vec<_>, _>>()?, tls.clone());
        let dial = move |peer: ReplicaIndex| {
            dialer.channel(Peer::replica(peer), &addresses[peer as usize].to_string())
        };
        let folder = self.folder(index);
        let mut config = Config::new(index, self.indexes().collect(), folder.join("log"));
        config.retained_bytes = self.retained_bytes;
        let consensus =
            Consensus::start(config, bodies(&folder), dial, checkpoint, machine).await?;

        let listener = TcpListener::from_std(self.listeners[index as usize].try_clone()?)?;
        let shutdown = CancellationToken::new();
        let server = InternalServer::new(&tls).service(consensus.service(), &[Role::Replica]);
        let server = tokio::spawn(server.serve(listener, shutdown.clone()));
        self.running[index as usize] = Some(Running {
            consensus,
            shutdown,
            server,
        });
        Ok(())
    }

    pub async fn stop(&mut self, index: ReplicaIndex) {
        let running = self.running[index as usize]
            .take()
            .expect("a running replica");
        running.consensus.stop().await;
        running.shutdown.cancel();
        running.server.await.unwrap().unwrap();
    }

    /// Waits for a replica that takes proposals, and gives it with its term.
    pub async fn leader(&self) -> (ReplicaIndex, u64) {
        let leading = |(index, running): (ReplicaIndex, &Option<Running>)| {
            let status = running.as_ref()?.consensus.status().borrow().clone();
            status.leading.then_some((index, status.term))
        };
        eventually("a leader", || (0..).zip(&self.running).find_map(leading)).await
    }
}

pub fn bodies(replica_folder: &Path) -> Bodies {
    Bodies::open(&replica_folder.join("bodies")).unwrap()
}

pub async fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let deadline = tokio::time::Instant::now() + PATIENCE;
    loop {
        if let Some(value) = found() {
            return value;
        }
        assert!(
            tokio::time::Instant::now() < deadline,
            "gave up waiting for {what}"
        );
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
