//! A whole network as child processes on this machine's loopback.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    process::ExitStatus,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tally_node::{ClientFile, NodeFolder, NodeStatus, Peer, Role};
use tally_protocol::{Genesis, Keyring, VERSION};

use crate::{
    Layout, NetworkSpec, NodeReport, Operator, Place, Shape, init,
    ports::Reservations,
    process::{Process, last_lines},
    retry,
};

const POLL: Duration = Duration::from_millis(25);
/// Allows for loading tens of millions of accounts on a busy machine.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// After this a node that was asked to stop is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_LINES: usize = 10;

/// A node that ended without being told to.
#[derive(Clone, Debug, derive_more::Display)]
#[display("{node} ended by itself ({status}). Its log ends:\n{log_tail}")]
pub struct Exit {
    pub node: Peer,
    pub status: ExitStatus,
    pub log_tail: String,
}

/// Dropping it kills every node. All methods take `&self`, so tasks can share it in an `Arc`.
pub struct LocalCluster {
    program: PathBuf,
    operator: Operator,
    /// The nodes that something else runs.
    elsewhere: Vec<Peer>,
    processes: Mutex<BTreeMap<Peer, Process>>,
    exits: Mutex<Vec<Exit>>,
    _ports: Reservations,
}

impl LocalCluster {
    /// Makes a new network in `dir` on free ports, and starts nothing. `program` is `tally`.
    pub fn create(program: &Path, dir: &Path, shape: Shape, spec: NetworkSpec) -> Result<Self> {
        Self::create_in_zones(program, dir, shape, spec, |_| String::new())
    }

    /// The same, with each node in the zone that `zone_of` names.
    pub fn create_in_zones(
        program: &Path,
        dir: &Path,
        shape: Shape,
        spec: NetworkSpec,
        zone_of: impl Fn(Peer) -> String,
    ) -> Result<Self> {
        let mut ports = Reservations::default();
        let place = |node| {
            let place = Place::new(node, "127.0.0.1", || ports.take_free_port())?;
            let zone = zone_of(node);
            Ok(Place { zone, ..place })
        };
        let layout = Layout(shape.peers().map(place).collect::<Result<_>>()?);
        Self::new(program, init(dir, layout, spec)?, ports)
    }

    /// Takes over a network that was made in `dir` earlier, and starts nothing.
    pub fn open(program: &Path, dir: &Path) -> Result<Self> {
        let operator = Operator::open(dir)?;
        let mut ports = Reservations::default();
        for place in &operator.layout().0 {
            for port in place.port.into_iter().chain([place.metrics_port]) {
                // A port that is really taken is reported by the node that needs it.
                let _ = ports.hold(place.listen_on(port));
            }
        }
        Self::new(program, operator, ports)
    }

    pub(crate) fn new(program: &Path, operator: Operator, ports: Reservations) -> Result<Self> {
        fs::create_dir_all(operator.network_dir().join("logs"))?;
        let (processes, exits) = Default::default();
        Ok(Self {
            program: program.to_owned(),
            operator,
            elsewhere: Vec::new(),
            processes,
            exits,
            _ports: ports,
        })
    }

    pub fn dir(&self) -> &Path {
        self.operator.network_dir()
    }

    pub fn operator(&self) -> &Operator {
        &self.operator
    }

    pub fn keyring(&self) -> &Keyring {
        self.operator.keyring()
    }

    pub fn genesis(&self) -> &Genesis {
        self.operator.genesis()
    }

    pub fn client_file(&self) -> ClientFile {
        self.operator.client_file()
    }

    pub fn nodes(&self) -> Vec<Peer> {
        let nodes = self.operator.layout().nodes();
        nodes.filter(|it| !self.elsewhere.contains(it)).collect()
    }

    /// From now on it leaves alone each node whose place is not here. Replicas apart, it does the same
    /// for one whose folder is somewhere else, or that already runs. It gives those.
    pub async fn leave_out_nodes_elsewhere(&mut self, is_here: impl Fn(&Place) -> bool) -> &[Peer] {
        let is_elsewhere = async |place @ &Place { node, .. }: &Place| {
            let is_taken =
                async || !self.folder_path(node).exists() || self.status(node).await.is_ok();
            (!is_here(place) || node.role != Role::Replica && is_taken().await).then_some(node)
        };
        let elsewhere = join_all(self.operator.layout().0.iter().map(is_elsewhere)).await;
        self.elsewhere = elsewhere.into_iter().flatten().collect();
        &self.elsewhere
    }

    pub fn nodes_of(&self, role: Role) -> Vec<Peer> {
        let nodes = self.nodes().into_iter();
        nodes.filter(|node| node.role == role).collect()
    }

    pub fn folder_path(&self, node: Peer) -> PathBuf {
        self.operator.folder_of(node)
    }

    /// Change its `config` and call `save_config` to affect the node's next start.
    pub fn folder(&self, node: Peer) -> Result<NodeFolder> {
        NodeFolder::inspect(self.folder_path(node))
    }

    pub fn log_path(&self, node: Peer) -> PathBuf {
        self.dir().join("logs").join(format!("{node}.log"))
    }

    /// Starts every node that is not running, and waits until all are ready. A network that an
    /// earlier release made is upgraded on the way.
    pub async fn start_all(&self) -> Result<()> {
        for node in self.nodes() {
            if self.pid(node).is_none() {
                self.start(node)?;
            }
        }
        if self.genesis().parameters().version < VERSION {
            self.wait_ready(&self.nodes_of(Role::Replica)).await?;
            self.operator.upgrade().await?;
        }
        self.wait_ready(&self.nodes()).await?;
        if self.operator.is_of_an_earlier_release()? {
            self.operator.open_register().await?;
        }
        Ok(())
    }

    /// Starts a node on whatever its disk holds, without waiting for it.
    pub fn start(&self, node: Peer) -> Result<()> {
        ensure!(self.pid(node).is_none(), "{node} is already running");
        let (folder, log) = (self.folder_path(node), self.log_path(node));
        let process = Process::spawn(&self.program, node, &folder, &log)?;
        self.processes.lock().insert(node, process);
        Ok(())
    }

    /// Fails at once if one of `nodes` is not running.
    pub async fn wait_ready(&self, nodes: &[Peer]) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for &node in nodes {
            loop {
                let status = self.status(node).await;
                self.ensure_running(nodes)?;
                if status.as_ref().is_ok_and(|it| it.ready) {
                    break;
                }
                self.operator.found_notary_of_an_upgrade().await?;
                self.allow_awaited_leap().await?;
                if Instant::now() > deadline {
                    let log = last_lines(&self.log_path(node), LOG_LINES);
                    bail!("{node} did not become ready: {status:?}. Its log ends:\n{log}");
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// It asks every replica, since one that was ready a moment ago may have become the leader.
    async fn allow_awaited_leap(&self) -> Result<()> {
        if self.operator.is_of_an_earlier_release()? {
            for replica in self.nodes_of(Role::Replica) {
                if let Ok(status) = self.status(replica).await {
                    self.operator.allow_awaited_leap(&status).await;
                }
            }
        }
        Ok(())
    }

    /// SIGKILL. Returns once the process is gone; does nothing if it already is.
    pub fn kill(&self, node: Peer) {
        self.reap();
        let process = self.processes.lock().remove(&node);
        drop(process);
    }

    /// Signals every node before waiting for any, as a blackout would.
    pub fn kill_all(&self) {
        self.reap();
        let mut processes = std::mem::take(&mut *self.processes.lock());
        for process in processes.values_mut() {
            let _ = process.signal(Signal::KILL);
        }
    }

    /// SIGSTOP: the node keeps its sockets and says nothing.
    pub fn pause(&self, node: Peer) -> Result<()> {
        self.with(node, Process::pause)
    }

    pub fn resume(&self, node: Peer) -> Result<()> {
        self.with(node, |process| {
            process.paused = false;
            process.signal(Signal::CONT)
        })
    }

    /// SIGTERM: the node drains and hands over. Fails unless it then exits cleanly.
    pub async fn stop(&self, node: Peer) -> Result<()> {
        self.resume(node)?;
        self.with(node, |process| {
            process.stopping = true;
            process.signal(Signal::TERM)
        })?;
        let exit = || async { self.with(node, |it| it.exit_status().context("it still runs")) };
        let status = retry(STOP_TIMEOUT, POLL, exit).await.ok();
        self.kill(node);
        let log = || last_lines(&self.log_path(node), LOG_LINES);
        let status =
            status.with_context(|| format!("{node} did not stop. Its log ends:\n{}", log()))?;
        ensure!(
            status.success(),
            "{node} stopped with {status}. Its log ends:\n{}",
            log()
        );
        Ok(())
    }

    /// Stops every running node, each role before the ones that it depends on.
    pub async fn stop_all(&self) -> Result<()> {
        let mut results = Vec::new();
        for role in [
            Role::Scaler,
            Role::Gateway,
            Role::Prover,
            Role::Dispatcher,
            Role::Mirror,
            Role::Replica,
        ] {
            let running = self.pids().into_iter().map(|(node, _)| node);
            let stops = running
                .filter(|node| node.role == role)
                .map(|node| self.stop(node));
            results.extend(join_all(stops).await);
        }
        results.into_iter().collect()
    }

    /// A planned restart: stops the node, starts it, and waits until it is ready.
    pub async fn restart(&self, node: Peer) -> Result<()> {
        self.stop(node).await?;
        self.start(node)?;
        self.wait_ready(&[node]).await
    }

    /// Empties the disk of a node that is not running. Most roles keep nothing on theirs.
    pub fn wipe(&self, node: Peer) -> Result<()> {
        let folder = NodeFolder::open(self.folder_path(node))?;
        match fs::remove_dir_all(folder.data_dir()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot wipe {node}")),
        }
    }

    pub async fn status(&self, node: Peer) -> Result<NodeStatus> {
        self.operator.status(node).await
    }

    /// The running, unpaused replica that says it leads. Of two, the one with the higher block.
    pub async fn leader(&self) -> Option<Peer> {
        let awake = |&node: &Peer| self.with(node, |p| Ok(!p.paused)).unwrap_or(false);
        let replicas = self.nodes_of(Role::Replica).into_iter().filter(awake);
        let ask = async |node| NodeReport::new(node, self.status(node).await);
        NodeReport::leader(&join_all(replicas.map(ask)).await)
    }

    pub async fn wait_for_leader(&self) -> Result<Peer> {
        let none = || format!("no replica leads after {LEADER_TIMEOUT:?}");
        let leader = || async { self.leader().await.with_context(none) };
        retry(LEADER_TIMEOUT, POLL, leader).await
    }

    /// `None` unless the node is running (or paused).
    pub fn pid(&self, node: Peer) -> Option<u32> {
        self.with(node, |process| Ok(process.id())).ok()
    }

    pub fn pids(&self) -> Vec<(Peer, u32)> {
        self.reap();
        self.processes
            .lock()
            .iter()
            .map(|(&node, process)| (node, process.id()))
            .collect()
    }

    /// Every node so far that ended without being killed or stopped, oldest first.
    pub fn unordered_exits(&self) -> Vec<Exit> {
        self.reap();
        self.exits.lock().clone()
    }

    fn ensure_running(&self, nodes: &[Peer]) -> Result<()> {
        let Some(&node) = nodes.iter().find(|&&node| self.pid(node).is_none()) else {
            return Ok(());
        };
        match self.exits.lock().iter().rfind(|exit| exit.node == node) {
            Some(exit) => bail!("{exit}"),
            None => bail!("{node} is not running"),
        }
    }

    fn with<T>(&self, node: Peer, act: impl FnOnce(&mut Process) -> Result<T>) -> Result<T> {
        self.reap();
        act(self
            .processes
            .lock()
            .get_mut(&node)
            .with_context(|| format!("{node} is not running"))?)
    }

    fn reap(&self) {
        self.processes.lock().retain(|&node, process| {
            let Some(status) = process.exit_status().filter(|_| !process.stopping) else {
                return true;
            };
            let log_tail = last_lines(&self.log_path(node), LOG_LINES);
            self.exits.lock().push(Exit {
                node,
                status,
                log_tail,
            });
            false
        });
    }
}
