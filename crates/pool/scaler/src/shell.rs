//! Connects the state machine to the dispatchers, the provider, the disk and the clock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::BorshSerialize;
use futures::{StreamExt, stream};
use tally_dispatch::{PoolAdmin, Report};
use tally_node::NodeFolder;
use tally_timing::unix_time;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::machine::{Action, NodeId, Reading, Scaler, TICK, Time};
use crate::monitor::Monitor;
use crate::provider::{MAX_NODES_A_REQUEST, Provider, Request};
use crate::store::{HISTORY, ROSTER, Store};

/// A crash loses no more history than this.
const HISTORY_SAVE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_DRAINS_AT_ONCE: usize = 64;
/// Start and stop commands that run at once. A node is in at most one that waits for its turn.
const MAX_COMMANDS_AT_ONCE: usize = 10;

/// Time since 1970 that a change of the system's clock does not move.
#[derive(Clone, Copy)]
struct Clock(Time, Instant);

impl Clock {
    fn now(self) -> Time {
        self.0 + self.1.elapsed()
    }
}

enum Event {
    Listed(Time, Result<Vec<NodeId>>),
    Drained(Vec<NodeId>),
    Started(Vec<NodeId>, Result<Vec<NodeId>>),
    Stopped(Result<Vec<NodeId>>),
}

struct Shell {
    clock: Clock,
    scaler: Scaler,
    admin: PoolAdmin,
    provider: Provider,
    store: Store,
    monitor: Monitor,
    tasks: JoinSet<Event>,
    waiting: VecDeque<Request>,
    commands_running: usize,
}

/// Sizes the pool until `shutdown`, and then leaves it as it is.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let settings: Settings = folder.settings()?;
    let clock = Clock(unix_time(), Instant::now());
    let store = Store {
        dir: folder.data_dir(),
    };
    let mut shell = Shell {
        clock,
        scaler: Scaler::new(
            clock.now(),
            settings.policy()?,
            store.load(HISTORY)?,
            store.load(ROSTER)?,
        ),
        admin: PoolAdmin::connect(&folder)?,
        provider: Provider::new(&settings, folder.path())?,
        store,
        monitor: Monitor::new(settings.max_nodes),
        tasks: JoinSet::new(),
        waiting: VecDeque::new(),
        commands_running: 0,
    };
    let (mut ticks, mut saves) = (interval(TICK), interval(HISTORY_SAVE_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    shell.list_after(Duration::ZERO);
    loop {
        tokio::select! {
            biased;
            () = shutdown.cancelled() => break,
            Some(event) = shell.tasks.join_next() => shell.handle(event?),
            _ = saves.tick() => shell.save(HISTORY, shell.scaler.history().clone()).await,
            _ = ticks.tick() => shell.read_dispatchers().await,
        }
        shell.act().await;
    }
    shell.save(HISTORY, shell.scaler.history().clone()).await;
    Ok(())
}

impl Shell {
    async fn read_dispatchers(&mut self) {
        // Those that answer do so at once, whereas the call lasts as long as the slowest.
        let asked = self.clock.now();
        let reports = self.admin.figures().await.into_iter();
        let readings: Vec<_> = reports.map(|report| report.map(reading)).collect();
        self.scaler.handle_readings(asked, &readings);
        self.monitor.publish(self.scaler.status());
    }

    fn handle(&mut self, event: Event) {
        let now = self.clock.now();
        match event {
            Event::Listed(asked, result) => {
                if let Some(nodes) = self.monitor.outcome("list", result) {
                    self.scaler.handle_listing(asked, nodes);
                }
                self.list_after(self.provider.listing_interval());
            }
            Event::Drained(nodes) => self.scaler.fleet().handle_drained(now, nodes),
            Event::Started(nodes, result) => {
                self.commands_running -= 1;
                self.monitor.outcome("start", result);
                self.scaler.fleet().handle_started(now, &nodes);
            }
            Event::Stopped(result) => {
                self.commands_running -= 1;
                self.monitor.outcome("stop", result);
            }
        }
    }

    async fn act(&mut self) {
        let actions: Vec<_> = std::iter::from_fn(|| self.scaler.fleet().poll_action()).collect();
        if !actions.is_empty() {
            // A full disk must not keep the pool from growing: the provider's list still has the nodes.
            let roster = self.scaler.fleet().roster();
            self.save(ROSTER, roster).await;
        }
        for action in actions {
            match action {
                Action::Start(nodes) => self.enqueue("starting", &nodes, Request::Start),
                Action::Stop(nodes) => self.enqueue("stopping", &nodes, Request::Stop),
                Action::Drain(nodes) => _ = self.tasks.spawn(drain(self.admin.clone(), nodes)),
            }
        }
        while self.commands_running < MAX_COMMANDS_AT_ONCE
            && let Some(request) = self.waiting.pop_front()
        {
            self.commands_running += 1;
            let provider = self.provider.clone();
            self.tasks.spawn(async move {
                match &request {
                    Request::Start(nodes) => {
                        Event::Started(nodes.clone(), provider.call(request).await)
                    }
                    _ => Event::Stopped(provider.call(request).await),
                }
            });
        }
    }

    /// What a node was waiting for is dropped, so that a slow provider gets only the latest word.
    fn enqueue(&mut self, verb: &str, nodes: &[NodeId], request: fn(Vec<NodeId>) -> Request) {
        let wanted = self.scaler.status().wanted;
        tracing::info!(nodes = nodes.len(), first = %nodes[0], wanted, "{verb}");
        self.waiting.retain_mut(|waiting| match waiting {
            Request::Start(earlier) | Request::Stop(earlier) => {
                earlier.retain(|node| !nodes.contains(node));
                !earlier.is_empty()
            }
            Request::List => true,
        });
        self.waiting.extend(
            nodes
                .chunks(MAX_NODES_A_REQUEST)
                .map(|chunk| request(chunk.to_vec())),
        );
    }

    fn list_after(&mut self, delay: Duration) {
        let (provider, clock) = (self.provider.clone(), self.clock);
        self.tasks.spawn(async move {
            tokio::time::sleep(delay).await;
            Event::Listed(clock.now(), provider.call(Request::List).await)
        });
    }

    async fn save(&mut self, name: &'static str, value: impl BorshSerialize + Send + 'static) {
        let store = self.store.clone();
        let saved = tokio::task::spawn_blocking(move || store.save(name, &value)).await;
        self.monitor
            .outcome(name, saved.unwrap_or_else(|error| Err(error.into())));
    }
}

/// A node that could not be drained is left out. The state machine stops it after a time-out.
async fn drain(admin: PoolAdmin, nodes: Vec<NodeId>) -> Event {
    let drain_one = |node: NodeId| {
        let admin = admin.clone();
        async move { admin.drain(&node.to_string()).await.ok().map(|()| node) }
    };
    let drains = stream::iter(nodes)
        .map(drain_one)
        .buffer_unordered(MAX_DRAINS_AT_ONCE);
    Event::Drained(drains.filter_map(std::future::ready).collect().await)
}

fn reading(report: Report) -> Reading {
    let mut reading = Reading {
        started_at: report.started_at,
        figures: report.figures,
        ..Reading::default()
    };
    for prover in report.provers {
        match prover.name.parse() {
            Ok(node) => reading.nodes.push(node),
            Err(_) => reading.other_provers += u32::from(!prover.draining),
        }
    }
    reading
}
