//! One prover node's life: which dispatcher it serves, and when it moves.
//!
//! Each node has a home dispatcher, by its name, and returns there when it can. That keeps the
//! dispatchers evenly supplied with no coordination. It joins the next dispatcher before it leaves
//! the last, so a false alarm loses no work.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tally_dispatch::wire::{Hello, MAX_SLOTS};
use tally_node::{NodeFolder, Peer, Tls};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::transport::Endpoint;

use crate::Engine;
use crate::session::{Session, Signals};

/// How often, on average, a node that is away or gets no work looks for a better dispatcher.
const REVIEW_INTERVAL: Duration = Duration::from_millis(1500);
const FIRST_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// No witness lives longer than this.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);

/// What all the nodes of one process share.
pub struct Setup {
    engine: Arc<Engine>,
    dispatchers: Vec<Endpoint>,
    slots: u32,
    pub(crate) connections: AtomicU32,
}

impl Setup {
    pub fn from_folder(folder: &NodeFolder) -> Result<Self> {
        let (engine, slots) = (Engine::from_folder(folder)?, folder.prover()?.slots);
        Self::new(engine, slots, &folder.tls, &folder.config.dispatchers)
    }

    pub fn new(engine: Engine, slots: u32, tls: &Tls, dispatchers: &[String]) -> Result<Self> {
        ensure!(
            (1..=MAX_SLOTS).contains(&slots),
            "a prover has 1 to {MAX_SLOTS} slots"
        );
        ensure!(!dispatchers.is_empty(), "node.toml lists no dispatchers");
        let endpoint =
            |(index, address): (_, &String)| tls.endpoint(Peer::dispatcher(index), address);
        let dispatchers = (0..)
            .zip(dispatchers)
            .map(endpoint)
            .collect::<Result<_>>()?;
        Ok(Self {
            engine: Arc::new(engine),
            dispatchers,
            slots,
            connections: AtomicU32::new(0),
        })
    }

    pub fn engine(&self) -> &Arc<Engine> {
        &self.engine
    }

    /// Open streams to dispatchers.
    pub fn connections(&self) -> u32 {
        self.connections.load(Relaxed)
    }
}

struct Current {
    dispatcher: usize,
    signals: Arc<Signals>,
}

pub(crate) async fn run(setup: Arc<Setup>, name: String, drain: CancellationToken) {
    let node = Node {
        preference: preference(&name, setup.dispatchers.len()),
        name,
        setup: &setup,
    };
    // Shared by the streams, which overlap while the node moves.
    let slots = Semaphore::new(setup.slots as usize);
    let mut sessions = FuturesUnordered::new();
    let mut current: Option<Arc<Current>> = None;
    let mut moving = Box::pin(node.next_session(None));
    loop {
        tokio::select! {
            biased;
            Some(()) = sessions.next() => {}
            () = drain.cancelled() => break,
            (dispatcher, session) = &mut moving => {
                let session: Session = session;
                let joined = Arc::new(Current { dispatcher, signals: session.signals() });
                sessions.push(session.serve(&setup, &slots));
                moving.set(node.next_session(Some(joined.clone())));
                if let Some(left) = current.replace(joined) {
                    left.signals.leave.notify_one();
                }
            }
        }
    }
    drop(moving);
    if let Some(current) = current {
        current.signals.leave.notify_one();
    }
    let _ = timeout(DRAIN_TIMEOUT, sessions.count()).await;
}

struct Node<'a> {
    name: String,
    /// The dispatchers by index, home first.
    preference: Vec<usize>,
    setup: &'a Setup,
}

impl Node<'_> {
    /// Waits until there is a reason to move, and a dispatcher to move to.
    async fn next_session(&self, current: Option<Arc<Current>>) -> (usize, Session) {
        let mut order = self.preference.clone();
        if let Some(current) = current {
            tokio::select! {
                better = self.find_better(&current) => return better,
                () = current.signals.failed.notified() => {}
            }
            order.sort_by_key(|dispatcher| *dispatcher == current.dispatcher);
        }
        let mut delay = FIRST_RECONNECT_DELAY;
        loop {
            match self.join_first(&order, false).await {
                Ok(joined) => return joined,
                // Logged once in an outage, when it has lasted about a second.
                Err(errors) if delay < MAX_RECONNECT_DELAY && delay * 2 >= MAX_RECONNECT_DELAY => {
                    tracing::warn!(
                        prover = self.name,
                        ?errors,
                        "no dispatcher takes this prover"
                    );
                }
                Err(_) => {}
            }
            sleep(jittered(delay)).await;
            delay = MAX_RECONNECT_DELAY.min(delay * 2);
        }
    }

    async fn find_better(&self, current: &Current) -> (usize, Session) {
        loop {
            sleep(jittered(REVIEW_INTERVAL)).await;
            let candidates = self.preference.iter().copied();
            let is_other = |dispatcher: &usize| *dispatcher != current.dispatcher;
            let better: Vec<_> = if current.signals.has_gateways.load(Relaxed) {
                candidates.take_while(is_other).collect()
            } else {
                candidates.filter(is_other).collect()
            };
            if let Ok(joined) = self.join_first(&better, true).await {
                return joined;
            }
        }
    }

    async fn join_first(
        &self,
        dispatchers: &[usize],
        only_with_gateways: bool,
    ) -> Result<(usize, Session), Vec<String>> {
        let mut errors = Vec::new();
        for &dispatcher in dispatchers {
            let hello = Hello {
                name: self.name.clone(),
                slots: self.setup.slots,
                credential: self.setup.engine.credential(),
                only_with_gateways,
            };
            match Session::open(&self.setup.dispatchers[dispatcher], hello).await {
                Ok(session) => {
                    tracing::debug!(prover = self.name, dispatcher, "joined a dispatcher");
                    return Ok((dispatcher, session));
                }
                Err(error) => errors.push(format!("dispatcher-{dispatcher}: {error:#}")),
            }
        }
        Err(errors)
    }
}

fn jittered(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.5))
}

/// Consecutive numbers take turns for a home, and those who share one take turns for a second
/// choice. A name with no number at its end gets one by hashing.
fn preference(name: &str, dispatchers: usize) -> Vec<usize> {
    let digits = &name[name.trim_end_matches(|c: char| c.is_ascii_digit()).len()..];
    let hashed = |_| BuildHasherDefault::<DefaultHasher>::default().hash_one(name) as usize;
    let number: usize = digits.parse().unwrap_or_else(hashed);
    let mut order: Vec<_> = (0..dispatchers).collect();
    order.rotate_left(number % dispatchers);
    order[1..].rotate_left(number / dispatchers % (dispatchers - 1).max(1));
    order
}

#[cfg(test)]
mod tests {
    use super::preference;

    #[test]
    fn homes_and_second_choices_are_spread_evenly() {
        let mut orders: Vec<_> = (0..6)
            .map(|n| preference(&format!("node-{n}"), 3))
            .collect();
        orders.sort();
        orders.dedup();
        assert_eq!(
            orders.len(),
            6,
            "each order of three dispatchers is used once"
        );
        assert_eq!(preference("no-number", 1), [0]);
    }
}
