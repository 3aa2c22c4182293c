//! The gateway: the only server that wallets speak to. It verifies proofs, folds them into batches
//! for the leader, and turns committed blocks into receipts. It keeps nothing that a wallet's
//! resubmission does not rebuild.

mod chain;
mod door;
mod feed;
mod folding;
mod gathering;
mod limits;
mod metrics;
mod ordering;
mod proving;
mod reads;
mod settling;
pub mod waiting;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use tally_api::pb::tally_server::SERVICE_NAME;
use tally_dispatch::PoolClient;
use tally_node::{NodeFolder, NodeStatus, serve_public, status};
use tally_protocol::{Genesis, PublicKey};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic_health::{ServingStatus, server::HealthReporter};

pub use ordering::Orderer;

use crate::{
    chain::Chain, folding::Submission, gathering::Queued, limits::Limits, metrics::Metrics,
    reads::Replicas, settling::Caller, waiting::Waiting,
};

/// A transaction's lifetime: after that, nothing that was under way can still commit.
const LONGEST_DRAIN: Duration = Duration::from_secs(15);
const HOUSEKEEPING_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct Gateway {
    genesis: Genesis,
    key: PublicKey,
    chain: Chain,
    replicas: Replicas,
    orderer: Orderer,
    pool: PoolClient,
    limits: Limits,
    submissions: mpsc::UnboundedSender<[Queued<Submission>; 1]>,
    waiting: Mutex<Waiting<Caller>>,
    metrics: Metrics,
    draining: CancellationToken,
}

/// Serves until `shutdown`, then sends new calls elsewhere and finishes those under way.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let listener = folder.bind()?;
    let (submissions, to_fold) = mpsc::unbounded_channel();
    let gateway = Arc::new(Gateway {
        genesis: folder.genesis().clone(),
        key: folder.credential()?.key,
        chain: Chain::new(folder.genesis()),
        replicas: Replicas::connect(&folder)?,
        orderer: Orderer::new(folder.replica_channels()?),
        pool: PoolClient::connect(&folder)?,
        limits: Limits::default(),
        submissions,
        waiting: Mutex::default(),
        metrics: Metrics::default(),
        draining: shutdown.clone(),
    });
    let (health, health_service) = tonic_health::server::health_reporter();
    let mut tasks = JoinSet::new();
    let (verifying, ordering) = folding::Stage::start(gateway.clone(), &folder, to_fold)?;
    tasks.spawn(verifying);
    tasks.spawn(ordering);
    tasks.spawn(feed::follow(gateway.clone(), folder.replica_channels()?));
    tasks.spawn(keep_house(gateway.clone(), health));
    status::publish({
        let gateway = gateway.clone();
        move || gateway.status()
    });

    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(tally_api::PUBLIC_DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let routes = Routes::new(tally_api::serve::service(gateway.clone()))
        .add_service(health_service)
        .add_service(reflection().build_v1()?)
        .add_service(reflection().build_v1alpha()?);
    let drained = CancellationToken::new();
    tasks.spawn({
        let drained = drained.clone();
        async move {
            shutdown.cancelled().await;
            _ = timeout(LONGEST_DRAIN, gateway.drain()).await;
            drained.cancel();
        }
    });
    serve_public(&folder.tls, routes, listener, drained).await
}

async fn keep_house(gateway: Arc<Gateway>, health: HealthReporter) {
    let mut reported = None;
    loop {
        gateway.confirm_tip();
        gateway.release_overdue();
        gateway.limits.forget_idle_clients();
        let serving = gateway.unfit_to_order().is_none();
        if reported.replace(serving) != Some(serving) {
            let status = if serving {
                ServingStatus::Serving
            } else {
                ServingStatus::NotServing
            };
            for service in ["", SERVICE_NAME] {
                health.set_service_status(service, status).await;
            }
        }
        tokio::time::sleep(HOUSEKEEPING_PERIOD).await;
    }
}

impl Gateway {
    /// Why a transaction had better go to another gateway, if it had.
    fn unfit_to_order(&self) -> Option<&'static str> {
        if self.draining.is_cancelled() {
            Some("this gateway is stopping")
        } else if self.chain.is_stalled() {
            Some("this gateway is receiving no blocks")
        } else if self.chain.is_revoked(&self.key) {
            Some("this gateway's key is revoked")
        } else {
            None
        }
    }

    async fn drain(&self) {
        // Each pass is followed by a pause, so that the last replies leave before the server stops.
        loop {
            let idle = self.limits.no_transaction_under_way() && self.waiting.lock().is_empty();
            tokio::time::sleep(HOUSEKEEPING_PERIOD).await;
            if idle {
                return;
            }
        }
    }

    fn status(&self) -> NodeStatus {
        let unfit = self.unfit_to_order();
        NodeStatus {
            ready: unfit.is_none() && self.replicas.are_reachable(),
            state: match unfit {
                None => "serving",
                Some(_) if self.draining.is_cancelled() => "draining",
                Some(_) => "refusing",
            }
            .to_owned(),
            height: self.chain.tip().map(|tip| tip.height),
            alarm: self
                .chain
                .is_revoked(&self.key)
                .then(|| "its key is revoked".to_owned()),
            details: serde_json::json!({
                "awaiting_receipts": self.waiting.lock().len(),
                "pool_slots": self.pool.slots(),
            }),
            ..NodeStatus::default()
        }
    }
}
