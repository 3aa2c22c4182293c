//! A cloud in miniature: prover nodes on this machine that take a while to join.
//!
//! It lives in the process that supervises the cluster, so its nodes outlive any scaler.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rustix::process::{Pid, Signal, kill_process};
use tally_node::NodeFolder;
use tally_prover::Host;
use tempfile::TempDir;
use tokio::net::UnixListener;
use tokio_util::task::AbortOnDropHandle;

use crate::Settings;
use crate::machine::NodeId;
use crate::provider::{Request, socket};

const JOIN_POLL: Duration = Duration::from_millis(50);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

pub struct LocalPoolSpec {
    /// The `tally` binary.
    pub program: PathBuf,
    /// Provers' folders, such as one for each zone. Node `n` uses the one at `n`, modulo their number.
    pub prover_dirs: Vec<PathBuf>,
    pub log: PathBuf,
    /// The folder of the scaler that will drive this pool. Its settings are written to match.
    pub scaler_dir: Option<PathBuf>,
    pub min: u32,
    /// These start at once, numbered from 0.
    pub at_start: u32,
    pub max: u32,
    pub join_delay: RangeInclusive<Duration>,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LocalCounts {
    /// Running, and not paused.
    pub serving: u32,
    pub joining: u32,
}

/// Dropping it kills every node. Node `n` is `node-n` to the dispatchers.
pub struct LocalPool {
    nodes: Arc<Mutex<Nodes>>,
    _tasks: Vec<AbortOnDropHandle<()>>,
    _socket_dir: TempDir,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Joining {
        until: Instant,
    },
    Serving,
    Paused,
    /// Still listed, as a machine is while its prover restarts.
    Killed,
}

struct Nodes {
    /// One for each folder.
    hosts: Vec<Host>,
    spawn_hosts: Box<dyn Fn() -> Result<Vec<Host>> + Send>,
    states: BTreeMap<NodeId, State>,
    join_delay: RangeInclusive<Duration>,
    rng: Xoshiro256PlusPlus,
    stopping: bool,
}

impl LocalPool {
    /// Returns before the first nodes have connected to a dispatcher.
    pub async fn start(spec: LocalPoolSpec) -> Result<Self> {
        let LocalPoolSpec {
            min, at_start, max, ..
        } = spec;
        ensure!(
            (min..=max).contains(&at_start),
            "a pool of {min} to {max} nodes cannot start with {at_start}"
        );
        ensure!(
            !spec.join_delay.is_empty(),
            "the least join delay is above the greatest"
        );
        // Not in the scaler's folder, whose path may be longer than a socket's can be.
        let private = Permissions::from_mode(0o700);
        let socket_dir = tempfile::Builder::new()
            .prefix("tally-pool-")
            .permissions(private)
            .tempdir()?;
        let socket = socket_dir.path().join("socket");
        let listener = UnixListener::bind(&socket)
            .with_context(|| format!("cannot listen at {}", socket.display()))?;
        if let Some(dir) = &spec.scaler_dir {
            configure_scaler(dir, &spec, socket)?;
        }
        let log = File::options().create(true).append(true).open(&spec.log);
        let log = log.with_context(|| format!("cannot open {}", spec.log.display()))?;
        let spawn_hosts = move || -> Result<Vec<Host>> {
            let spawn = |dir: &PathBuf| Host::spawn(&spec.program, dir, log.try_clone()?.into());
            spec.prover_dirs.iter().map(spawn).collect()
        };
        let mut nodes = Nodes {
            hosts: spawn_hosts()?,
            spawn_hosts: Box::new(spawn_hosts),
            states: BTreeMap::new(),
            join_delay: spec.join_delay,
            rng: Xoshiro256PlusPlus::seed_from_u64(spec.seed),
            stopping: false,
        };
        (0..at_start).try_for_each(|node| nodes.serve(NodeId(node)))?;
        let nodes = Arc::new(Mutex::new(nodes));
        let tasks = [
            tokio::spawn(join_when_due(nodes.clone())),
            tokio::spawn(answer_scalers(listener, nodes.clone())),
        ];
        Ok(Self {
            nodes,
            _tasks: tasks.map(AbortOnDropHandle::new).into(),
            _socket_dir: socket_dir,
        })
    }

    pub fn counts(&self) -> LocalCounts {
        let nodes = self.nodes.lock();
        LocalCounts {
            serving: nodes.select(|state| state == State::Serving).len() as u32,
            joining: nodes
                .select(|state| matches!(state, State::Joining { .. }))
                .len() as u32,
        }
    }

    pub fn serving(&self) -> Vec<u32> {
        let serving = self.nodes.lock().select(|state| state == State::Serving);
        serving.into_iter().map(|id| id.0).collect()
    }

    /// Kills a node mid-job. It keeps its place until it is restarted, or the scaler gives it up.
    pub fn kill(&self, node: u32) -> Result<()> {
        self.change(node, |_| true, State::Killed, Host::kill)
    }

    /// Kills a node for good, which frees its place.
    pub fn lose(&self, node: u32) -> Result<()> {
        self.nodes.lock().remove(NodeId(node), Host::kill)
    }

    /// Starts a node that was killed, with no join delay.
    pub fn restart(&self, node: u32) -> Result<()> {
        let mut nodes = self.nodes.lock();
        match nodes.states.get(&NodeId(node)) {
            Some(State::Killed) | None => nodes.serve(NodeId(node)),
            Some(_) => Ok(()),
        }
    }

    /// The node goes silent with its connection open, as if frozen or cut off.
    pub fn pause(&self, node: u32) -> Result<()> {
        self.change(
            node,
            |state| state == State::Serving,
            State::Paused,
            Host::pause,
        )
    }

    pub fn resume(&self, node: u32) -> Result<()> {
        self.change(
            node,
            |state| state == State::Paused,
            State::Serving,
            Host::resume,
        )
    }

    /// For each dispatcher, the local port of the node's latest link to it.
    pub fn ports(&self, node: u32) -> BTreeMap<u32, u16> {
        let id = NodeId(node);
        self.nodes.lock().host(id).ports(&id.to_string())
    }

    /// The processes that hold the nodes, for reading their CPU time and memory.
    pub fn pids(&self) -> Vec<u32> {
        self.nodes.lock().hosts.iter().map(Host::pid).collect()
    }

    /// By all nodes, dead ones included.
    pub fn proofs_made(&self) -> u64 {
        self.nodes.lock().hosts.iter().map(Host::proofs_made).sum()
    }

    /// Says so if the process that holds the nodes ended without being told to.
    pub fn failure(&self) -> Option<String> {
        let mut nodes = self.nodes.lock();
        (!nodes.stopping && nodes.hosts.iter_mut().any(Host::has_exited))
            .then(|| "the provers' process ended by itself".to_owned())
    }

    /// Starts the nodes that were serving in a new process, after a [`Self::failure`].
    pub fn restart_all(&self) -> Result<()> {
        let nodes = &mut *self.nodes.lock();
        nodes.hosts = (nodes.spawn_hosts)()?;
        let running = nodes.select(|state| matches!(state, State::Serving | State::Paused));
        running.into_iter().try_for_each(|id| nodes.serve(id))
    }

    /// Lets every node finish its jobs, and waits for their process to end.
    pub async fn stop(&self) -> Result<()> {
        self.nodes.lock().stop()?;
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.nodes.lock().hosts.iter_mut().all(Host::has_exited) {
            ensure!(
                Instant::now() < deadline,
                "the provers did not stop in {STOP_TIMEOUT:?}"
            );
            tokio::time::sleep(JOIN_POLL).await;
        }
        Ok(())
    }

    fn change(&self, node: u32, from: fn(State) -> bool, to: State, tell: Tell) -> Result<()> {
        let (mut nodes, id) = (self.nodes.lock(), NodeId(node));
        let Some(state) = nodes.states.get_mut(&id).filter(|state| from(**state)) else {
            return Ok(());
        };
        *state = to;
        tell(nodes.host(id), &id.to_string())
    }
}

impl Drop for LocalPool {
    /// The tasks hold the host too, and end only when the runtime next gets to them.
    fn drop(&mut self) {
        self.nodes.lock().signal(Signal::KILL).ok();
    }
}

type Tell = fn(&Host, &str) -> Result<()>;

impl Nodes {
    fn host(&self, id: NodeId) -> &Host {
        &self.hosts[id.0 as usize % self.hosts.len()]
    }

    fn select(&self, wanted: impl Fn(State) -> bool) -> Vec<NodeId> {
        let states = self.states.iter().filter(|(_, state)| wanted(**state));
        states.map(|(id, _)| *id).collect()
    }

    fn serve(&mut self, id: NodeId) -> Result<()> {
        self.states.insert(id, State::Serving);
        self.host(id).start(&id.to_string())
    }

    fn remove(&mut self, id: NodeId, tell: Tell) -> Result<()> {
        match self.states.remove(&id) {
            Some(State::Serving) => tell(self.host(id), &id.to_string()),
            Some(State::Paused) => self.host(id).kill(&id.to_string()),
            _ => Ok(()),
        }
    }

    fn handle(&mut self, request: Request) -> Result<Vec<NodeId>> {
        ensure!(
            !self.stopping && !self.hosts.iter_mut().any(Host::has_exited),
            "the local pool has stopped"
        );
        match request {
            Request::List => return Ok(self.select(|_| true)),
            Request::Stop(ids) => ids
                .into_iter()
                .try_for_each(|id| self.remove(id, Host::drain))?,
            Request::Start(ids) => {
                for id in ids {
                    let until = Instant::now() + self.rng.random_range(self.join_delay.clone());
                    self.states.entry(id).or_insert(State::Joining { until });
                }
            }
        }
        Ok(Vec::new())
    }

    fn stop(&mut self) -> Result<()> {
        self.stopping = true;
        self.states.clear();
        self.signal(Signal::TERM)
    }

    fn signal(&mut self, signal: Signal) -> Result<()> {
        for host in &mut self.hosts {
            // Once it has been reaped, its id may be another process's.
            if !host.has_exited()
                && let Some(pid) = Pid::from_raw(host.pid() as i32)
            {
                kill_process(pid, signal)?;
            }
        }
        Ok(())
    }
}

async fn join_when_due(nodes: Arc<Mutex<Nodes>>) {
    loop {
        tokio::time::sleep(JOIN_POLL).await;
        let (mut nodes, now) = (nodes.lock(), Instant::now());
        let due = nodes.select(|state| matches!(state, State::Joining { until } if until <= now));
        // An error means that the host has exited, which `failure` reports.
        _ = due.into_iter().try_for_each(|id| nodes.serve(id));
    }
}

async fn answer_scalers(listener: UnixListener, nodes: Arc<Mutex<Nodes>>) {
    loop {
        let answer = async {
            let (stream, _) = listener.accept().await?;
            socket::answer(stream, |request| nodes.lock().handle(request)).await
        };
        if let Err(error) = answer.await {
            tracing::debug!(
                error = format!("{error:#}"),
                "a scaler's request was not answered"
            );
            tokio::time::sleep(JOIN_POLL).await;
        }
    }
}

/// Keeps the settings that the pool has no say in, such as the headroom.
fn configure_scaler(dir: &Path, spec: &LocalPoolSpec, socket: PathBuf) -> Result<()> {
    let mut folder = NodeFolder::inspect(dir)?;
    let settings = Settings {
        min_nodes: spec.min,
        max_nodes: spec.max,
        join_time_s: spec.join_delay.end().as_secs_f64(),
        local_socket: Some(socket),
        ..folder.settings()?
    };
    folder.config.settings = toml::Table::try_from(settings)?;
    folder.save_config()
}
