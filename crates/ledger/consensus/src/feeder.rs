//! Hands committed entries to the machine, at the machine's pace.
//!
//! Raft only moves the log's `committed` mark. A slow machine therefore holds up neither Raft nor
//! memory: what it has not taken yet waits on disk.

use anyhow::{Context, ensure};
use tokio::sync::{mpsc, oneshot};

use crate::log::{Log, Slot};
use crate::transport::Staged;
use crate::{Committed, Machine, Position};

enum Task {
    Settle,
    Install(Staged),
}

#[derive(Clone)]
pub struct Feeder {
    log: Log,
    tasks: mpsc::Sender<(Task, oneshot::Sender<()>)>,
}

impl Feeder {
    /// Also returns the loop that owns the machine, which ends only on a failure.
    pub fn new(
        log: Log,
        mut machine: impl Machine,
    ) -> (Self, impl Future<Output = anyhow::Result<()>> + Send) {
        let (tasks, mut queued) = mpsc::channel(1);
        let feeder = Self {
            log: log.clone(),
            tasks,
        };
        let feed = async move {
            loop {
                let ready = log
                    .state
                    .wait_for(|log| Some(log.deliverable()).filter(|s| !s.is_empty()));
                tokio::select! {
                    biased;
                    Some((task, done)) = queued.recv() => {
                        match task {
                            Task::Settle => machine.settle().await?,
                            Task::Install(staged) => install(&log, &mut machine, staged).await?,
                        }
                        _ = done.send(());
                    }
                    slots = ready => deliver(&log, &mut machine, slots).await?,
                }
            }
        };
        (feeder, feed)
    }

    /// Returns once everything up to `position` has had its effect.
    pub async fn settle(&self, position: Position) -> anyhow::Result<()> {
        self.log
            .state
            .wait_until(|log| log.delivered >= Some(position))
            .await;
        self.run(Task::Settle).await
    }

    /// The caller then purges the log up to the checkpoint.
    pub async fn install(&self, staged: Staged) -> anyhow::Result<()> {
        self.run(Task::Install(staged)).await
    }

    async fn run(&self, task: Task) -> anyhow::Result<()> {
        let (done, finished) = oneshot::channel();
        _ = self.tasks.send((task, done)).await;
        finished.await.context("the machine has stopped")
    }
}

async fn deliver(log: &Log, machine: &mut impl Machine, slots: Vec<Slot>) -> anyhow::Result<()> {
    let entries = log.load(&slots).await?;
    machine.expect(entries.iter().filter_map(|it| it.payload.clone()).collect());
    for (entry, slot) in entries.into_iter().zip(slots) {
        let position = entry.position;
        if let Some((payload, location)) = entry.payload.zip(slot.location) {
            let applied = machine
                .apply(Committed {
                    position,
                    payload,
                    location,
                })
                .await;
            applied.with_context(|| format!("cannot apply {position}"))?;
        }
        log.state.update(|log| log.delivered = Some(position));
    }
    Ok(())
}

async fn install(log: &Log, machine: &mut impl Machine, staged: Staged) -> anyhow::Result<()> {
    let position = staged.position;
    let installed = machine.install(position, &staged.folder).await;
    let checkpoint =
        installed.with_context(|| format!("cannot install the state at {position}"))?;
    ensure!(
        checkpoint.position == position,
        "the state at {position} was installed elsewhere"
    );
    log.state.update(|log| {
        log.checkpoint = Some(checkpoint);
        log.delivered = Some(position);
        log.committed = Some(position);
    });
    tracing::info!(%position, "installed a peer's checkpoint");
    Ok(())
}
