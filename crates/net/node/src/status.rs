//! What the process says about itself at `/status`.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_protocol::{NetworkId, PublicKey, SealingKey};

use crate::{
    fullness::{self, Usage},
    progress::{self, Progress},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// Doing its job now: a replica serves, a gateway can reach the ledger, a prover is connected.
    pub ready: bool,
    /// A word or two for people, such as `leader`, `held` or `draining`.
    pub state: String,
    /// The highest block that this node knows.
    pub height: Option<u64>,
    /// This replica leads.
    pub leader: bool,
    /// The replicas, by index, that this one must hear from before it can serve.
    pub waiting_for: Vec<u32>,
    /// Why an operator must look at this node.
    pub alarm: Option<String>,
    /// The long jobs that it is at, such as loading a checkpoint.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub progress: Vec<Progress>,
    /// How full it is.
    pub limits: Vec<Usage>,
    /// Of those that serve a dispatcher.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow_provers: Option<SlowProvers>,
    /// The newest protocol version that the program knows.
    pub protocol: u8,
    /// The program's [`RELEASE`](tally_protocol::RELEASE).
    pub release: u16,
    pub network: Option<NetworkId>,
    /// The serial of the newest charter that it knows.
    pub charter: u32,
    /// The charter that its certificate was issued under.
    pub certificate: u32,
    /// The key in a gateway's folder that all behind its zone's load balancer share.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone_key: Option<SealingKey>,
    /// The [`store_places`](crate::NodeConfig::store_places) that a replica has started with.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub store: Option<String>,
    /// Of the keys to the store that are now in a replica's folder.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub store_keys: Option<StoreKeysDigest>,
    /// Drawn at each start of the process, so that a watcher notices even a quick restart.
    pub run: u32,
    /// Anything else that the role reports, as a JSON object.
    pub details: serde_json::Value,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowProvers {
    pub count: usize,
    /// The first few, each with the milliseconds that its proofs have lately taken.
    pub named: Vec<(String, u64)>,
}

/// It is keyed by the replica's signing secret, so that a monitor cannot test a guess at a weak password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreKeysDigest {
    /// Only digests under the same key can be compared.
    pub under: PublicKey,
    pub digest: u32,
}

const WATCH_PERIOD: Duration = Duration::from_millis(250);

type Source = Arc<dyn Fn() -> NodeStatus + Send + Sync>;

type Amendment = Box<dyn Fn(&mut NodeStatus) + Send + Sync>;

static KEYS: Mutex<Option<Amendment>> = Mutex::new(None);
static RUN: LazyLock<u32> = LazyLock::new(rand::random);
static SOURCE: Mutex<Option<Source>> = Mutex::new(None);
static READY_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// The node does not call itself ready for this long, whatever its role says.
pub(crate) fn not_ready_for(time: Duration) {
    *READY_AT.lock() = Some(Instant::now() + time);
}

/// Sets the function that answers `/status`, in place of any earlier one. It must not block.
pub fn publish(source: impl Fn() -> NodeStatus + Send + Sync + 'static) {
    *SOURCE.lock() = Some(Arc::new(source));
}

/// Sets the function that adds what every role reports of its keys.
pub(crate) fn publish_keys(amend: impl Fn(&mut NodeStatus) + Send + Sync + 'static) {
    *KEYS.lock() = Some(Box::new(amend));
}

pub fn current() -> NodeStatus {
    let source = SOURCE.lock().clone();
    let mut status = match source {
        Some(source) => source(),
        None => NodeStatus {
            state: "starting".to_owned(),
            ..NodeStatus::default()
        },
    };
    KEYS.lock().iter().for_each(|amend| amend(&mut status));
    NodeStatus {
        ready: status.ready && READY_AT.lock().is_none_or(|at| at < Instant::now()),
        protocol: tally_protocol::VERSION,
        release: tally_protocol::RELEASE,
        run: *RUN,
        progress: progress::current(),
        limits: fullness::current(),
        ..status
    }
}

/// Logs each change of state, for ever, so that a node's log tells what `tally status` would have.
pub async fn log_changes() {
    let (mut last, mut logged_at) = (None, Instant::now());
    loop {
        let NodeStatus {
            ready,
            state,
            waiting_for,
            alarm,
            height,
            progress,
            ..
        } = current();
        if logged_at.elapsed() >= progress::LOGGED_EVERY {
            logged_at = Instant::now();
            progress.iter().for_each(|job| tracing::info!("{job}"));
        }
        let now = (ready, state, waiting_for, alarm);
        if last.as_ref() != Some(&now) {
            let (ready, state, waiting_for, alarm) = &now;
            tracing::info!(ready, state, height, ?waiting_for, alarm, "status changed");
            last = Some(now);
        }
        tokio::time::sleep(WATCH_PERIOD).await;
    }
}
