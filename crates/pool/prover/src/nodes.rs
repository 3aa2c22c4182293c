//! Any number of prover nodes in one process, each with its own connection, name and fate.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tally_dispatch::wire;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::node::{self, Setup};

/// Dropping this kills every node. Names that are not running are ignored.
pub struct Nodes {
    setup: Arc<Setup>,
    nodes: HashMap<String, Node>,
    draining: Vec<(String, Node)>,
}

struct Node {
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
        }
    }

    pub fn setup(&self) -> Arc<Setup> {
        self.setup.clone()
    }

    pub fn start(&mut self, name: &str) -> Result<()> {
        wire::check_name(name)?;
        ensure!(
            !self.nodes.contains_key(name),
            "a node named {name} is already running"
        );
        let (drain, (paused, pauses)) = (CancellationToken::new(), watch::channel(false));
        let life = node::run(self.setup.clone(), name.to_owned(), drain.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(pausable(life, pauses)));
        self.nodes.insert(
            name.to_owned(),
            Node {
                task,
                drain,
                paused,
            },
        );
        Ok(())
    }

    /// The node takes no more jobs, and stops once it has answered those it holds.
    pub fn drain(&mut self, name: &str) {
        self.draining.retain(|(_, node)| !node.task.is_finished());
        if let Some((name, node)) = self.nodes.remove_entry(name) {
            node.drain.cancel();
            self.draining.push((name, node));
        }
    }

    /// The node drops its connection and its jobs at once.
    pub fn kill(&mut self, name: &str) {
        self.nodes.remove(name);
        self.draining.retain(|(draining, _)| draining != name);
    }

    /// A paused node keeps its connection, and neither reads nor answers.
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
