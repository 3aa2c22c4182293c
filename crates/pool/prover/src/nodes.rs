//! Any number of prover nodes in one process, each with its own connections, name and fate.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tally_dispatch::check_name;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::gather::Gathered;
use crate::node::{self, Setup};
use crate::timer::Timer;

/// Timer proofs in this many slots keep about a quarter of a core busy, and checks can double that.
/// A thread for fewer would spend more on waking.
const SLOTS_PER_THREAD: usize = 512;

/// Dropping this kills every node. Names that are not running are ignored.
pub struct Nodes {
    setup: Arc<Setup>,
    nodes: HashMap<String, Node>,
    draining: Vec<(String, Node)>,
    threads: Vec<Thread>,
}

/// It owns its nodes' sockets and timers, so a job never crosses to another thread.
struct Thread {
    runtime: Option<Runtime>,
    timer: Arc<Timer>,
    gathered: Arc<Gathered>,
}

impl Thread {
    fn start() -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let timer = Arc::<Timer>::default();
        runtime.spawn(timer.clone().run());
        Ok(Self {
            runtime: Some(runtime),
            timer,
            gathered: Arc::default(),
        })
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.runtime
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

struct Node {
    thread: usize,
    task: AbortOnDropHandle<()>,
    drain: CancellationToken,
    paused: watch::Sender<bool>,
}

impl Nodes {
    pub fn new(setup: Setup) -> Self {
        Self {
            setup: Arc::new(setup),
            nodes: HashMap::new(),
            draining: Vec::new(),
            threads: Vec::new(),
        }
    }

    pub fn setup(&self) -> Arc<Setup> {
        self.setup.clone()
    }

    pub fn start(&mut self, name: &str) -> Result<()> {
        check_name(name)?;
        ensure!(
            !self.nodes.contains_key(name),
            "a node named {name} is already running"
        );
        let (drain, (paused, pauses)) = (CancellationToken::new(), watch::channel(false));
        let thread = self.thread_with_room()?;
        let Thread {
            runtime,
            timer,
            gathered,
        } = &self.threads[thread];
        let life = node::run(
            self.setup.clone(),
            timer.clone(),
            gathered.clone(),
            name.to_owned(),
            drain.clone(),
        );
        let runtime = runtime.as_ref().expect("it is taken only when dropped");
        let task = AbortOnDropHandle::new(runtime.spawn(pausable(life, pauses)));
        self.nodes.insert(
            name.to_owned(),
            Node {
                thread,
                task,
                drain,
                paused,
            },
        );
        Ok(())
    }

    fn thread_with_room(&mut self) -> Result<usize> {
        let mut slots = vec![0; self.threads.len()];
        for node in self.nodes.values() {
            slots[node.thread] += self.setup.slots as usize;
        }
        let is_last = self.threads.len() >= std::thread::available_parallelism()?.get();
        let emptiest = (0..slots.len()).min_by_key(|thread| slots[*thread]);
        if let Some(thread) = emptiest.filter(|thread| is_last || slots[*thread] < SLOTS_PER_THREAD)
        {
            return Ok(thread);
        }
        self.threads.push(Thread::start()?);
        Ok(self.threads.len() - 1)
    }

    /// The node takes no more jobs, and stops once it has answered those it holds.
    pub fn drain(&mut self, name: &str) {
        self.draining.retain(|(_, node)| !node.task.is_finished());
        if let Some((name, node)) = self.nodes.remove_entry(name) {
            node.drain.cancel();
            self.draining.push((name, node));
        }
    }

    /// The node drops its connections and its jobs at once.
    pub fn kill(&mut self, name: &str) {
        self.nodes.remove(name);
        self.draining.retain(|(draining, _)| draining != name);
    }

    /// A paused node leaves its connections open, and neither reads nor writes.
    pub fn set_paused(&mut self, name: &str, paused: bool) {
        if let Some(node) = self.nodes.get(name) {
            node.paused.send_replace(paused);
        }
    }

    pub async fn drain_all(self) {
        let nodes: Vec<_> = self.nodes.into_iter().chain(self.draining).collect();
        for (_, node) in &nodes {
            node.paused.send_replace(false);
            node.drain.cancel();
        }
        for (_, node) in nodes {
            let _ = node.task.await;
        }
    }
}

async fn pausable(life: impl Future<Output = ()>, mut paused: watch::Receiver<bool>) {
    tokio::pin!(life);
    loop {
        tokio::select! {
            biased;
            _ = paused.wait_for(|paused| *paused) => {}
            () = &mut life => return,
        }
        if paused.wait_for(|paused| !paused).await.is_err() {
            return;
        }
    }
}
