//! The dispatcher process: three gRPC services, a clock and a proof checker around one [`Hub`].

mod checker;
mod hub;
mod job;
mod monitor;
pub(crate) mod refusal;
mod revocations;
mod services;
mod ticket;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tally_node::{InternalServer, NodeFolder, Role, Tls};
use tally_proof::PROOF_TIME;
use tally_protocol::Genesis;
use tokio::net::TcpListener;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

use self::hub::Hub;
use self::services::Services;
use self::ticket::TicketKey;
use crate::machine::{Config, TICK};
use crate::wire::{
    MAX_MESSAGE_BYTES, admin_server::AdminServer, jobs_server::JobsServer, work_server::WorkServer,
};

/// A proof waits for a batch and a seal, and the gateway's idea of the tip may be a block old.
const COMMIT_MARGIN_BLOCKS: u32 = 4;
/// How long a stopping dispatcher waits for the proofs in progress.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves until `shutdown`, then finishes the proofs in progress and sends the rest elsewhere.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let server = Server::new(folder.genesis(), &folder.ticket_key()?[..]);
    let listener = folder.bind()?;
    monitor::publish_status(server.hub.clone());
    server
        .serve(&folder.tls, listener, &folder.replica_channels()?, shutdown)
        .await
}

pub struct Server {
    genesis: Genesis,
    hub: Arc<Mutex<Hub>>,
}

impl Server {
    /// Dispatchers with the same `ticket_key` honour each other's tickets.
    pub fn new(genesis: &Genesis, ticket_key: &[u8]) -> Self {
        let config = Config {
            proof_time: PROOF_TIME,
            commit_margin: genesis.block_interval() * COMMIT_MARGIN_BLOCKS,
            ..Config::default()
        };
        let hub = Hub::new(config, TicketKey::new(ticket_key));
        Self {
            genesis: genesis.clone(),
            hub: Arc::new(Mutex::new(hub)),
        }
    }

    /// `replicas` are asked only for revoked keys, and jobs never wait for them.
    pub async fn serve(
        self,
        tls: &Tls,
        listener: TcpListener,
        replicas: &[Channel],
        shutdown: CancellationToken,
    ) -> Result<()> {
        let Self { genesis, hub } = self;
        let checker = checker::spawn(genesis.clone(), hub.clone())?;
        let services = Services {
            genesis: Arc::new(genesis),
            hub: hub.clone(),
            checker,
        };
        let jobs = JobsServer::new(services.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let handed_over = CancellationToken::new();
        let serving = InternalServer::new(tls)
            .service(jobs, &[Role::Gateway])
            .service(WorkServer::new(services.clone()), &[Role::Prover])
            .service(AdminServer::new(services), &[Role::Scaler, Role::Operator])
            .serve(listener, handed_over.clone());
        let stopping = async {
            shutdown.cancelled().await;
            hub.lock().begin_stopping();
            let _ = timeout(HANDOVER_TIMEOUT, async {
                while !hub.lock().is_idle() {
                    sleep(TICK).await;
                }
            })
            .await;
            hub.lock().close_streams();
            handed_over.cancel();
            std::future::pending().await
        };
        tokio::select! {
            served = serving => served,
            () = keep_time(&hub) => Ok(()),
            () = revocations::follow(replicas, tls, &hub) => Ok(()),
            () = stopping => Ok(()),
        }
    }
}

async fn keep_time(hub: &Mutex<Hub>) {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut metrics = monitor::Metrics::new();
    loop {
        ticks.tick().await;
        let figures = {
            let mut hub = hub.lock();
            hub.tick();
            hub.figures()
        };
        metrics.update(&figures);
    }
}
