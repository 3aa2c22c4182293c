//! A machine that checks each entry against the one history that all replicas must share.

use std::path::Path;

use anyhow::ensure;
use bytes::Bytes;

use super::runtime::{draw, sleep_ms};
use super::world::Process;
use crate::{Checkpoint, Committed, Machine, Position};

/// Every entry that any machine has applied, in order.
pub type History = Vec<(Position, Bytes)>;

/// Its state is how much of the history it has applied. An error halts its replica, which the
/// world reports.
pub struct Checker {
    process: Process,
    applied: usize,
}

impl Checker {
    pub fn new(process: Process, checkpoint: Option<Position>) -> Self {
        let mut checker = Self {
            process,
            applied: 0,
        };
        checker.resume(checkpoint);
        checker
    }

    fn resume(&mut self, checkpoint: Option<Position>) {
        let history = self.process.world.history.lock();
        self.applied = history.partition_point(|(position, _)| Some(*position) <= checkpoint);
    }
}

impl Machine for Checker {
    async fn apply(&mut self, entry: Committed) -> anyhow::Result<()> {
        let Committed {
            position,
            payload,
            location,
        } = entry;
        let durable = self
            .process
            .write(|image| image.log.entries.contains(&(position, Some(location))))?;
        ensure!(durable, "{position} was applied before it was durable here");
        let world = &self.process.world;
        let index = self.process.index;
        (world
            .machines_paused
            .wait_until(|paused| !paused.contains(index)))
        .await;

        let mut history = world.history.lock();
        match history.get(self.applied) {
            Some(known) => ensure!(
                *known == (position, payload),
                "{position} replaces {}",
                known.0
            ),
            None => history.push((position, payload)),
        }
        self.applied += 1;
        Ok(())
    }

    async fn settle(&mut self) -> anyhow::Result<()> {
        Ok(())
    }

    async fn install(&mut self, position: Position, _: &Path) -> anyhow::Result<Checkpoint> {
        let install_ms = *self.process.world.install_ms.lock();
        sleep_ms(draw(1..50) + install_ms).await;
        self.process
            .write(|image| image.checkpoint = Some(position))?;
        self.process.world.count("checkpoints installed");
        self.resume(Some(position));
        sleep_ms(draw(1..50)).await;
        Ok(Checkpoint {
            position,
            files: Vec::new(),
        })
    }
}
