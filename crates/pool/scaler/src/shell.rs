//! Connects the state machine to the dispatchers, the provider, the disk and the clock.

use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::BorshSerialize;
use futures::{StreamExt, stream};
use tally_dispatch::{PoolAdmin, Report};
use tally_node::{NodeFolder, reload::Reloaded};
use tally_timing::unix_time;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::machine::{Action, Alarm, NodeId, Reading, Scaler, Spike, TICK, Time};
use crate::monitor::Monitor;
use crate::provider::{Provider, Request};
use crate::store::{HISTORY, ROSTER, Store};

/// A crash loses no more history than this.
const HISTORY_SAVE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_DRAINS_AT_ONCE: usize = 64;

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
    Stopped(Vec<NodeId>, Result<Vec<NodeId>>),
}

struct Shell {
    clock: Clock,
    scaler: Scaler,
    /// As node.toml has them now.
    spikes: Reloaded<Result<Vec<Spike>>>,
    admin: PoolAdmin,
    provider: Provider,
    store: Store,
    monitor: Monitor,
    tasks: JoinSet<Event>,
}

/// Sizes the pool until `shutdown`, and then leaves it as it is.
pub async fn run(folder: NodeFolder, shutdown: CancellationToken) -> Result<()> {
    let settings: Settings = folder.settings()?;
    settings.spikes()?;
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
        spikes: folder.keep_reading(|it| Ok(read_spikes(it)))?,
        admin: PoolAdmin::connect(&folder)?,
        provider: Provider::new(&settings, folder.path())?,
        store,
        monitor: Monitor::new(settings.max_nodes),
        tasks: JoinSet::new(),
    };
    let (mut ticks, mut saves) = (interval(TICK), interval(HISTORY_SAVE_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    shell.list_after(Duration::ZERO);
    loop {
        tokio::select! {
            biased;
            () = shutdown.cancelled() => break,
            Some(event) = shell.tasks.join_next() => shell.handle(event?),
            _ = saves.tick() => shell.save_all().await,
            _ = ticks.tick() => shell.read_dispatchers().await,
        }
        shell.act().await;
    }
    shell.save_all().await;
    Ok(())
}

fn read_spikes(folder: &NodeFolder) -> Result<Vec<Spike>> {
    NodeFolder::inspect(folder.path())?
        .settings::<Settings>()?
        .spikes()
}

impl Shell {
    async fn read_dispatchers(&mut self) {
        // Those that answer do so at once, whereas the call lasts as long as the slowest.
        let asked = self.clock.now();
        let reports = self.admin.figures().await.into_iter();
        let readings: Vec<_> = reports.map(|report| report.map(reading)).collect();
        let unreadable = match &*self.spikes.get() {
            Ok(spikes) => {
                self.scaler.announce(spikes);
                None
            }
            Err(error) => Some(Alarm::BadSettings {
                cause: format!("{error:#}"),
            }),
        };
        self.scaler.handle_readings(asked, &readings);
        self.monitor.publish(
            self.scaler.status(),
            self.scaler.alarm(asked).or(unreadable),
        );
    }

    fn handle(&mut self, event: Event) {
        let now = self.clock.now();
        match event {
            Event::Listed(asked, result) => {
                match self.monitor.outcome("list", result) {
                    Ok(nodes) => self.scaler.handle_listing(asked, nodes),
                    Err(cause) => self.scaler.handle_no_listing(asked, cause),
                }
                self.list_after(self.provider.listing_interval());
            }
            Event::Drained(nodes) => self.scaler.fleet().handle_drained(now, nodes),
            Event::Started(nodes, result) => {
                let result = self.monitor.outcome("start", result).map(drop);
                self.scaler.fleet().handle_started(now, &nodes, result);
            }
            Event::Stopped(nodes, result) => {
                let result = self.monitor.outcome("stop", result).map(drop);
                self.scaler.fleet().handle_stopped(now, &nodes, result);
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
                Action::Start(nodes) => {
                    self.command("starting", nodes, Request::Start, Event::Started)
                }
                Action::Stop(nodes) => {
                    self.command("stopping", nodes, Request::Stop, Event::Stopped)
                }
                Action::Drain(nodes) => _ = self.tasks.spawn(drain(self.admin.clone(), nodes)),
            }
        }
    }

    fn command(
        &mut self,
        verb: &str,
        nodes: Vec<NodeId>,
        request: fn(Vec<NodeId>) -> Request,
        event: fn(Vec<NodeId>, Result<Vec<NodeId>>) -> Event,
    ) {
        let (wanted, provider) = (self.scaler.status().wanted, self.provider.clone());
        tracing::info!(nodes = nodes.len(), first = %nodes[0], wanted, "{verb}");
        self.tasks
            .spawn(async move { event(nodes.clone(), provider.call(request(nodes)).await) });
    }

    fn list_after(&mut self, delay: Duration) {
        let (provider, clock) = (self.provider.clone(), self.clock);
        self.tasks.spawn(async move {
            tokio::time::sleep(delay).await;
            Event::Listed(clock.now(), provider.call(Request::List).await)
        });
    }

    async fn save_all(&mut self) {
        let roster = self.scaler.fleet().roster();
        self.save(ROSTER, roster).await;
        self.save(HISTORY, self.scaler.history().clone()).await;
    }

    async fn save(&mut self, name: &'static str, value: impl BorshSerialize + Send + 'static) {
        let store = self.store.clone();
        let saved = tokio::task::spawn_blocking(move || store.save(name, &value)).await;
        _ = self
            .monitor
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
