//! A simulated cluster: its processes and disks, the faults that scripts call, and the checks.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::disk::{Image, SimDisk};
use super::machine::{Checker, History};
use super::network::{Message, Rules, SimTransport};
use super::runtime::{draw, sleep_ms};
use crate::node::{Node, Surroundings};
use crate::watched::Watched;
use crate::{
    Checkpoint, Config, Consensus, Phase, Position, ProposeError, ReplicaIndex, ReplicaSet, Status,
};

/// How long a healed cluster may take to do anything, in virtual time.
const PATIENCE: Duration = Duration::from_secs(30);

/// Chances are for each message or sync.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay_ms: u64,
    pub jitter_ms: u64,
    /// Replicas go round three regions. These are the further delays from 0 to 1, 0 to 2 and 1 to 2.
    pub regions_ms: [u64; 3],
    pub late: f64,
    pub loss: f64,
    pub duplication: f64,
    pub disk_stalls: f64,
    /// Every sync takes so much longer.
    pub slow_disks_ms: u64,
}

impl Conditions {
    pub fn delay_ms(&self, from: ReplicaIndex, to: ReplicaIndex) -> u64 {
        match [from, to].map(|it| it as usize % 3) {
            [from, to] if from == to => self.delay_ms,
            [from, to] => self.delay_ms + self.regions_ms[from + to - 1],
        }
    }

    pub fn calm() -> Self {
        Self {
            delay_ms: 1,
            jitter_ms: 1,
            ..Self::default()
        }
    }
}

#[derive(Default)]
struct Host {
    image: Image,
    node: Option<Arc<Node>>,
    /// Rolled back, and not open since.
    stale: bool,
    /// The last entry that was acknowledged, or applied anywhere, before this process started.
    must_hold: Option<Position>,
}

/// One run of one replica. Once it has crashed it can neither send nor write.
#[derive(Clone)]
pub struct Process {
    pub world: Arc<World>,
    pub index: ReplicaIndex,
    pub nonce: u64,
}

impl Process {
    pub fn is_alive(&self) -> bool {
        self.world
            .process(self.index)
            .is_some_and(|(current, _)| current.nonce == self.nonce)
    }

    pub fn write<T>(&self, change: impl FnOnce(&mut Image) -> T) -> io::Result<T> {
        let image = || change(&mut self.world.hosts.lock()[self.index as usize].image);
        self.is_alive()
            .then(image)
            .ok_or_else(|| io::Error::other("crashed"))
    }
}

pub struct World {
    pub conditions: Mutex<Conditions>,
    pub rules: Watched<Rules>,
    pub machines_paused: Watched<ReplicaSet>,
    /// Added to the time in which a checkpoint is fetched.
    pub transfer_ms: Mutex<u64>,
    /// Added to the time in which one is loaded.
    pub install_ms: Mutex<u64>,
    pub bodies: Mutex<Vec<Bytes>>,
    pub history: Mutex<History>,
    /// How often the rarer things happened.
    pub counts: Mutex<BTreeMap<&'static str, u64>>,
    hosts: Mutex<Vec<Host>>,
    /// The voters that every process is told to have.
    wanted: Mutex<ReplicaSet>,
    acknowledged: Mutex<History>,
    /// The nonce of the process that led each term.
    leaders: Mutex<BTreeMap<u64, u64>>,
    violation: Mutex<Option<String>>,
    trace: Mutex<DefaultHasher>,
    began: Instant,
}

impl World {
    pub fn start(replicas: u32) -> Arc<Self> {
        Self::with_spares(replicas, 0)
    }

    /// The spares run, and are no members at first.
    pub fn with_spares(replicas: u32, spares: u32) -> Arc<Self> {
        let world = Arc::new(Self {
            conditions: Mutex::new(Conditions::calm()),
            rules: Watched::default(),
            machines_paused: Watched::default(),
            transfer_ms: Mutex::default(),
            install_ms: Mutex::default(),
            bodies: Mutex::default(),
            history: Mutex::default(),
            counts: Mutex::default(),
            hosts: Mutex::new((0..replicas + spares).map(|_| Host::default()).collect()),
            wanted: Mutex::new(ReplicaSet::first(replicas)),
            acknowledged: Mutex::default(),
            leaders: Mutex::default(),
            violation: Mutex::default(),
            trace: Mutex::default(),
            began: Instant::now(),
        });
        world.boot_all();
        world
    }

    pub fn replicas(&self) -> Vec<ReplicaIndex> {
        (0..self.hosts.lock().len() as u32).collect()
    }

    pub fn process(self: &Arc<Self>, index: ReplicaIndex) -> Option<(Process, Arc<Node>)> {
        let node = self.hosts.lock()[index as usize].node.clone()?;
        Some((
            Process {
                world: self.clone(),
                index,
                nonce: node.nonce,
            },
            node,
        ))
    }

    pub fn consensus(&self, index: ReplicaIndex) -> Option<Consensus> {
        self.hosts.lock()[index as usize]
            .node
            .clone()
            .map(Consensus)
    }

    /// That of a silent replica, if it is down.
    pub fn status(&self, index: ReplicaIndex) -> Status {
        self.consensus(index)
            .map(|replica| replica.status().borrow().clone())
            .unwrap_or_default()
    }

    // Faults.

    pub fn boot(self: &Arc<Self>, index: ReplicaIndex) {
        if self.consensus(index).is_some() {
            return;
        }
        let Image {
            log: recovered,
            checkpoint,
        } = self.backup(index);
        let process = Process {
            world: self.clone(),
            index,
            nonce: draw(0..u64::MAX),
        };
        let config = Config {
            retained_bytes: 1000,
            ..Config::new(index, self.wanted(), "")
        };
        let surroundings = Surroundings {
            nonce: process.nonce,
            transport: Arc::new(SimTransport(process.clone())),
            disk: Arc::new(SimDisk::new(process.clone())),
            recovered,
        };
        let machine = Checker::new(process, checkpoint);
        let checkpoint = checkpoint.map(|position| Checkpoint {
            position,
            files: Vec::new(),
        });
        let node = Node::start(config, surroundings, checkpoint, machine).unwrap();
        Consensus(node.clone()).want(self.wanted());
        let host = &mut self.hosts.lock()[index as usize];
        host.node = Some(node);
        host.must_hold = (self.acknowledged.lock().iter())
            .chain(self.history.lock().last())
            .map(|(position, _)| *position)
            .max();
    }

    pub fn boot_all(self: &Arc<Self>) {
        self.replicas()
            .into_iter()
            .for_each(|index| self.boot(index));
    }

    pub fn crash(&self, index: ReplicaIndex) {
        self.check();
        if let Some(node) = self.hosts.lock()[index as usize].node.take() {
            node.halt.stop();
        }
    }

    pub fn blackout(&self) {
        self.replicas()
            .into_iter()
            .for_each(|index| self.crash(index));
    }

    pub fn backup(&self, index: ReplicaIndex) -> Image {
        self.hosts.lock()[index as usize].image.clone()
    }

    /// The gate assumes that at most a minority is stale at once.
    pub fn may_roll_back(&self, index: ReplicaIndex) -> bool {
        self.check();
        let hosts = self.hosts.lock();
        let stale = hosts.iter().filter(|host| host.stale).count();
        let is_fixed = !self.counts.lock().contains_key("wishes");
        let most = if is_fixed { self.wanted().len() / 2 } else { 1 };
        hosts[index as usize].stale || stale < most
    }

    /// Restarts the replica from an older disk.
    pub fn roll_back(self: &Arc<Self>, index: ReplicaIndex, image: Image) {
        assert!(self.may_roll_back(index));
        self.crash(index);
        self.hosts.lock()[index as usize] = Host {
            image,
            stale: true,
            ..Host::default()
        };
        self.count("rollbacks");
        self.boot(index);
    }

    pub fn drop_messages(&self, matcher: impl Fn(Message) -> bool + Send + 'static) {
        self.rules
            .update(|rules| rules.drop = Some(Box::new(matcher)));
    }

    pub fn hold_messages(&self, matcher: impl Fn(Message) -> bool + Send + 'static) {
        self.rules
            .update(|rules| rules.hold = Some(Box::new(matcher)));
    }

    // Work.

    pub fn wanted(&self) -> ReplicaSet {
        *self.wanted.lock()
    }

    pub fn want(&self, voters: ReplicaSet) {
        *self.wanted.lock() = voters;
        self.count("wishes");
        let running = self
            .replicas()
            .into_iter()
            .filter_map(|it| self.consensus(it));
        running.for_each(|replica| replica.want(voters));
    }

    /// Whether every wanted replica knows that they are the members, and none is stale.
    pub fn is_as_wanted(&self) -> bool {
        let wanted = self.wanted();
        let agrees = |status: Status| (status.voters, status.members) == (wanted, wanted);
        let is_stale = self.hosts.lock().iter().any(|host| host.stale);
        !is_stale && wanted.iter().all(|it| agrees(self.status(it)))
    }

    pub fn checkpoint(self: &Arc<Self>, index: ReplicaIndex) {
        let Some((process, node)) = self.process(index) else {
            return;
        };
        let Some(position) = node.log.state.get().delivered else {
            return;
        };
        process
            .write(|image| image.checkpoint = image.checkpoint.max(Some(position)))
            .unwrap();
        Consensus(node).checkpointed(Checkpoint {
            position,
            files: Vec::new(),
        });
    }

    /// Proposes a new payload, and remembers it if it is ever acknowledged.
    pub fn propose(
        self: &Arc<Self>,
        index: ReplicaIndex,
    ) -> tokio::task::JoinHandle<Result<Position, ProposeError>> {
        let payload = Bytes::copy_from_slice(&draw(0..u64::MAX).to_le_bytes());
        let replica = self.consensus(index).ok_or(ProposeError::NotLeader);
        let term = self.status(index).term;
        let proposal = replica.and_then(|replica| replica.propose(term, vec![payload.clone()]));
        let world = self.clone();
        tokio::spawn(async move {
            let position = proposal?.await?;
            world.acknowledged.lock().push((position, payload));
            world.count("entries acknowledged");
            Ok(position)
        })
    }

    pub async fn commit(self: &Arc<Self>) -> Position {
        let attempts = async {
            loop {
                let proposal = self.propose(self.leader().await);
                match timeout(Duration::from_secs(1), proposal).await {
                    Ok(Ok(Ok(position))) => return position,
                    _ => sleep_ms(1).await,
                }
            }
        };
        timeout(PATIENCE, attempts).await.expect("a commit")
    }

    pub fn leading(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.replicas()
            .into_iter()
            .filter(|index| self.status(*index).leading)
    }

    pub async fn leader(&self) -> ReplicaIndex {
        self.until("a leader", || self.leading().next().is_some())
            .await;
        self.leading()
            .max_by_key(|index| self.status(*index).term)
            .unwrap()
    }

    // Checks.

    /// Ends every fault and demands progress. Then every replica must have applied everything
    /// that was ever acknowledged.
    pub async fn heal_and_verify(self: &Arc<Self>) {
        self.rules.update(|rules| *rules = Rules::default());
        *self.conditions.lock() = Conditions::calm();
        self.boot_all();
        self.until("the wanted members", || self.is_as_wanted())
            .await;
        let last = Some(self.commit().await);
        for index in self.wanted().iter() {
            let node = self.consensus(index).unwrap().0;
            let applied = || node.log.state.get().delivered >= last;
            self.until("all to catch up", || {
                applied() && self.status(index).caught_up
            })
            .await;
        }
        let history = self.history.lock();
        for entry in self.acknowledged.lock().iter() {
            assert!(
                history.binary_search(entry).is_ok(),
                "acknowledged {} is lost",
                entry.0
            );
        }
    }

    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds() {
            let statuses = || {
                self.replicas()
                    .into_iter()
                    .map(|i| self.status(i))
                    .collect::<Vec<_>>()
            };
            assert!(
                Instant::now() < deadline,
                "no progress towards {what}: {:#?}",
                statuses()
            );
            self.wait(2).await;
        }
    }

    pub async fn wait(&self, milliseconds: u64) {
        sleep_ms(milliseconds).await;
        self.check();
    }

    fn check(&self) {
        if let Some(violation) = self.violation.lock().take() {
            panic!("{violation}");
        }
        for (index, host) in self.hosts.lock().iter_mut().enumerate() {
            let Some(node) = &host.node else { continue };
            if let Some(cause) = node.halt.halted().now_or_never() {
                panic!("replica {index} halted: {}", cause.unwrap_or_default());
            }
            host.stale &= node.member.lock().phase != Phase::Open;
            let behind = node.log.state.get().delivered < host.must_hold;
            assert!(
                !(node.status.borrow().caught_up && behind),
                "replica {index} serves too early"
            );
        }
    }

    pub fn saw_leader(&self, term: u64, nonce: u64) {
        if *self.leaders.lock().entry(term).or_insert(nonce) != nonce {
            *self.violation.lock() = Some(format!("term {term} has two leaders"));
        }
    }

    pub fn terms_led(&self) -> usize {
        self.leaders.lock().len()
    }

    pub fn count(&self, what: &'static str) {
        *self.counts.lock().entry(what).or_default() += 1;
    }

    pub fn trace(&self, event: impl Hash) {
        (self.began.elapsed(), event).hash(&mut *self.trace.lock());
    }

    /// Covers the time and fate of every message so far.
    pub fn fingerprint(&self) -> u64 {
        self.trace.lock().finish()
    }
}
