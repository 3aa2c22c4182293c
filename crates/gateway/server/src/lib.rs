//! The gateway: the only server that wallets speak to. Its rules are in `tally-gateway-machine`,
//! and this crate does their I/O.

mod copies;
mod door;
mod driver;
mod inherited;
mod job_stores;
mod metrics;
mod mirrors;
mod streams;
mod traces;

use std::sync::Arc;

use anyhow::Result;
use tally_api::pb::tally_server::SERVICE_NAME;
use tally_gateway_machine::{
    Figures, Unfit,
    limits::{LONGEST_OBSTACLE, TICK},
};
use tally_node::{NodeFolder, NodeStatus, serve_gateway, status, threads};
use tally_timing::SLOWEST_ANSWER;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic_health::{
    ServingStatus,
    pb::health_server::HealthServer,
    server::{HealthReporter, HealthService},
};

use crate::{door::Door, driver::Driver, metrics::Metrics};

const SERVING: &str = "serving";
/// A stopping gateway gives its jobs this many stalls' time. Their wallets and other gateways see to the rest.
const DRAIN_ANSWERS: u32 = 5;
/// The most that a stranger may send to the health and reflection services.
const SIDE_MESSAGE_BYTES: usize = 4096;

/// Serves until `shutdown`, then sends new calls elsewhere and finishes those under way.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let listener = folder.bind()?;
    let metrics = Arc::new(Metrics::new(traces::Traces::new(folder.peer())?));
    let (driver, figures) = Driver::new(&folder, metrics.clone())?;
    let (keyring, directory) = (folder.keyring().clone(), folder.config.directory());
    let (door, calls) = Door::new(keyring, directory, driver.gate(), figures.clone(), metrics);
    let (health, drained) = (HealthReporter::new(), CancellationToken::new());
    let feed_alarm = driver.feed_alarm();
    let mut tasks = JoinSet::new();
    tasks.spawn_on(driver.run(calls, shutdown.clone()), &threads::home());
    tasks.spawn(report_health(figures.clone(), health.clone()));
    let (own, shown) = (folder.clone(), folder.clone());
    tasks.spawn(drain(own, figures.clone(), shutdown, drained.clone()));
    status::publish(move || {
        let feed_alarm = feed_alarm.lock().clone();
        node_status(&figures.borrow(), is_retired(&shown), feed_alarm)
    });

    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(tally_api::PUBLIC_DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let health = HealthServer::new(HealthService::from_health_reporter(health));
    let routes = Routes::new(health.max_decoding_message_size(SIDE_MESSAGE_BYTES))
        .add_service((reflection().build_v1()?).max_decoding_message_size(SIDE_MESSAGE_BYTES))
        .add_service((reflection().build_v1alpha()?).max_decoding_message_size(SIDE_MESSAGE_BYTES));
    serve_gateway(&folder, door, routes, listener, drained).await
}

async fn report_health(mut figures: watch::Receiver<Figures>, health: HealthReporter) {
    let mut is_fit = false;
    loop {
        let status = match is_fit {
            true => ServingStatus::Serving,
            false => ServingStatus::NotServing,
        };
        for service in ["", SERVICE_NAME] {
            health.set_service_status(service, status).await;
        }
        is_fit = !is_fit;
        if (figures
            .wait_for(|it| (state(it) == SERVING) == is_fit)
            .await)
            .is_err()
        {
            return;
        }
    }
}

/// The replicas refuse a revoked gateway before it gets the block that says so. Their handshakes still
/// bring it the charter.
fn is_retired(folder: &NodeFolder) -> bool {
    let serial = folder.tls.certificate().serial;
    (folder.keyring().keys()).has_retired(&folder.peer().to_string(), serial)
}

async fn drain(
    folder: NodeFolder,
    mut figures: watch::Receiver<Figures>,
    shutdown: CancellationToken,
    drained: CancellationToken,
) {
    shutdown.cancelled().await;
    let is_done = |it: &Figures| {
        (it.unfit == Some(Unfit::Draining) && it.jobs + it.reads == 0) || is_retired(&folder)
    };
    _ = timeout(DRAIN_ANSWERS * SLOWEST_ANSWER, figures.wait_for(is_done)).await;
    // The last replies must leave before the server stops.
    sleep(TICK).await;
    drained.cancel();
}

fn state(figures: &Figures) -> &'static str {
    let is_stalled = (figures.trouble).is_some_and(|(trouble, _)| trouble.is_the_ledgers());
    match figures.unfit {
        Some(Unfit::Starting) => "starting",
        Some(Unfit::Draining) => "draining",
        Some(_) => "refusing",
        None if is_stalled => "holding",
        None => SERVING,
    }
}

fn node_status(figures: &Figures, is_retired: bool, feed_alarm: Option<String>) -> NodeStatus {
    let is_revoked = is_retired || figures.unfit == Some(Unfit::Revoked);
    let state = state(figures);
    // An upgrade goes on only while no node has an alarm.
    let lasting =
        (figures.obstacle).filter(|(_, lasted)| *lasted >= LONGEST_OBSTACLE && figures.is_upgraded);
    let obstacle = lasting.map(|(why, _)| format!("it can call no payment accepted: {why}"));
    NodeStatus {
        ready: state == SERVING && figures.usable_replicas > 0,
        state: state.to_owned(),
        height: figures.height,
        alarm: is_revoked
            .then(|| "its key is revoked".to_owned())
            .or(feed_alarm.filter(|_| state != SERVING))
            .or(obstacle),
        details: serde_json::json!({
            "refusing_because": figures.unfit.map(|why| why.to_string()),
            "trouble": figures.trouble.map(|(why, _)| why.to_string()),
            "trouble_seconds": figures.trouble.map(|(_, lasted)| lasted.as_secs()),
            "stuck_seconds": figures.stuck_for.as_secs(),
            "jobs": figures.jobs,
            "jobs_to_fetch": figures.debts,
            "inherited_jobs": figures.has_inherited_jobs,
            "not_accepting_because": figures.obstacle.map(|(why, _)| why.to_string()),
            "shedding": figures.is_shedding,
            "listeners": figures.listeners,
            "reads": figures.reads,
            "watched_accounts": figures.accounts,
            "watched_mailboxes": figures.mailboxes,
            "feed_from": figures.feed_from,
            "offers_to": figures.offers_to,
            "pool_slots": figures.pool_slots,
        }),
        ..NodeStatus::default()
    }
}
