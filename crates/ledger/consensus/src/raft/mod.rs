//! Everything that ties openraft to our log, transport and settings.

mod catch_up;
pub mod convert;
mod network;
mod storage;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::impls::{EmptyNode, OneshotResponder, leader_id_std};
use openraft::{Config, SnapshotPolicy};
use tally_timing::HICCUP;
use tokio::sync::mpsc;

use self::network::Network;
pub use self::storage::snapshot;
use self::storage::{Commits, LogStore};
use crate::ReplicaIndex;
use crate::config::{HEARTBEAT, LEASE};
use crate::node::Node;

#[cfg(not(test))]
type Runtime = openraft::impls::TokioRuntime;
#[cfg(test)]
type Runtime = crate::sim::Runtime;

openraft::declare_raft_types!(
    pub Types:
        D = Payload,
        R = (),
        NodeId = ReplicaIndex,
        Node = EmptyNode,
        LeaderId = leader_id_std::LeaderId<u64, ReplicaIndex>,
        Responder<T> = OneshotResponder<Self, T>,
        AsyncRuntime = Runtime,
);

pub type Raft = openraft::Raft<Types, Commits>;

/// The pause before a peer that failed is tried again.
const RETRY_INTERVAL: Duration = HICCUP;
/// A leader that has lost its majority alternates between quiet and probing, this long each. One
/// that can send but not hear would otherwise keep its followers from replacing it.
const QUIET_PERIOD: Duration = LEASE.saturating_mul(2);
/// Batches are bounded by bytes. This only keeps one of tiny entries reasonable.
const MAX_BATCH_ENTRIES: u64 = 4096;

pub enum Payload {
    Loaded(Bytes),
    /// Left in the log, by a reader that needs only positions.
    Omitted,
}

impl Payload {
    fn into_bytes(self) -> Option<Bytes> {
        match self {
            Self::Loaded(bytes) => Some(bytes),
            Self::Omitted => None,
        }
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("payload")
    }
}

impl fmt::Display for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// A running Raft.
pub struct Instance {
    pub raft: Raft,
    /// Closes once Raft has dropped both of its stores.
    stores_held: mpsc::Receiver<()>,
}

impl Instance {
    pub async fn start(node: &Arc<Node>) -> anyhow::Result<Self> {
        let (hold, stores_held) = mpsc::channel(1);
        let log = LogStore::new(node.log.clone(), hold.clone());
        let commits = Commits::new(node.log.clone(), node.feeder.clone(), hold);
        let config = Arc::new(config().validate()?);
        let network = Network(Arc::downgrade(node));
        let raft = Raft::new(node.config.index, config, network, log, commits).await?;
        Ok(Self { raft, stores_held })
    }

    /// Why Raft has ended by itself, if it has.
    pub fn failure(&self) -> Option<Fatal<Types>> {
        let mut metrics = self.raft.metrics();
        let stated = metrics.borrow_and_update().running_state.clone().err();
        // A panic states nothing, and only closes the channel.
        let closed = matches!(metrics.changed().now_or_never(), Some(Err(_)));
        stated.or(closed.then_some(Fatal::Panicked))
    }

    /// Returns once Raft can no longer touch the log or the machine.
    pub async fn stop(mut self) {
        _ = self.raft.shutdown().await;
        drop(self.raft);
        self.stores_held.recv().await;
    }
}

/// How long ago a majority last answered this replica as leader.
pub fn majority_silence(raft: &Raft) -> Option<Duration> {
    let acked_at = raft.metrics().borrow_watched().last_quorum_acked;
    acked_at.map(|at| openraft::Instant::elapsed(&*at))
}

/// Raft lets a heartbeat that was already queued out in a quiet period, and each such stray
/// renews a lease and puts the election off.
fn must_be_quiet(raft: &Raft) -> bool {
    let lapsed = majority_silence(raft).and_then(|silence| silence.checked_sub(LEASE));
    lapsed.is_some_and(|lapsed| (lapsed.as_millis() / QUIET_PERIOD.as_millis()).is_multiple_of(2))
}

fn config() -> Config {
    let millis = |duration: Duration| duration.as_millis() as u64;
    Config {
        cluster_name: "tally".into(),
        heartbeat_interval: millis(HEARTBEAT),
        // An answered append does as well.
        heartbeat_min_interval: Some(millis(HEARTBEAT)),
        // `campaign` decides when to stand. Raft takes its lease from the longer time-out.
        enable_elect: false,
        election_timeout_min: millis(LEASE / 2),
        election_timeout_max: millis(LEASE),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Safe only behind the gate.
        allow_log_reversion: Some(true),
        quorum_loss_probe_interval: Some(millis(QUIET_PERIOD)),
        max_payload_entries: MAX_BATCH_ENTRIES,
        // The machine decides when to checkpoint, and `upkeep` purges by bytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Config::default()
    }
}
