//! Has the ledger judge each sealed block, and passes it on to be attested.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result};
use tally_consensus::{Checkpoint, Location, Position};
use tally_ledger::{Applied, Ledger, View};
use tally_node::metrics;
use tally_protocol::{Directive, Entry, PublicKey};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
};
use tokio_util::sync::CancellationToken;

use crate::{attest::Attester, checkpoint::CheckpointStore, health::Health, intake::Checking};

/// Applied blocks that may wait for attestations or for the archive. Each holds its entries.
const MAX_UNPUBLISHED_BLOCKS: u64 = 16;

pub enum Step {
    Apply(SealedBlock),
    /// Answered with the ledger's height.
    Report(oneshot::Sender<u64>),
    Install(PathBuf, oneshot::Sender<Result<Checkpoint>>),
}

pub struct SealedBlock {
    pub entries: Vec<(Checking, Location)>,
    pub time_ms: u64,
    pub position: Position,
    pub seen_at: Instant,
}

pub struct AppliedBlock {
    pub entries: Vec<Entry>,
    pub locations: Vec<Location>,
    pub applied: Applied,
    pub view: View,
    /// Of its seal.
    pub position: Position,
    /// When this replica learned that the seal was committed.
    pub seen_at: Instant,
}

impl AppliedBlock {
    /// The keys that this block revokes.
    pub fn revoked(&self) -> impl Iterator<Item = PublicKey> {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Directive(signed) => match signed.directive {
                Directive::Revoke(key) => Some(key),
                Directive::Upgrade { .. } => None,
            },
            Entry::Batch(_) | Entry::Seal { .. } => None,
        })
    }
}

pub struct Applier {
    pub ledger: Ledger,
    pub shelf: Arc<CheckpointStore>,
    pub attester: Arc<Attester>,
    pub health: Arc<Health>,
    pub runtime: Handle,
    pub stop: CancellationToken,
}

impl Applier {
    pub fn run(mut self, mut steps: mpsc::Receiver<Step>) -> Result<()> {
        let apply_seconds = metrics::histogram("apply_seconds", "The ledger's time for a block");
        while let Some(step) = steps.blocking_recv() {
            match step {
                Step::Apply(_) if !self.wait_for_room() => break,
                Step::Apply(block) => {
                    let start = Instant::now();
                    self.apply(block)?;
                    apply_seconds.observe(start.elapsed().as_secs_f64());
                }
                Step::Report(done) => _ = done.send(self.ledger.view().height()),
                Step::Install(staging, done) => _ = done.send(self.install(&staging)),
            }
            self.shelf.offer_fresh(|fresh| self.ledger.adopt(fresh))?;
        }
        Ok(())
    }

    /// False if the replica is stopping.
    fn wait_for_room(&self) -> bool {
        let (applied, mut tip) = (self.ledger.view().height(), self.health.tip.subscribe());
        let room = tip.wait_for(|tip| applied < tip.header.height + MAX_UNPUBLISHED_BLOCKS);
        let room = self.stop.run_until_cancelled(room);
        self.runtime.block_on(room).is_some()
    }

    fn apply(&mut self, block: SealedBlock) -> Result<()> {
        let (mut entries, mut locations) = (Vec::new(), Vec::new());
        for (checking, location) in block.entries {
            match checking.blocking_recv().context("a check panicked")? {
                Ok(entry) => {
                    entries.push(entry.into_inner());
                    locations.push(location);
                }
                // Every replica leaves out the same entry, so blocks go on.
                Err(error) => self.health.raise_alarm(format!(
                    "a leader ordered a bad entry before {}, which is left out: {error}",
                    block.position
                )),
            }
        }
        let applied = self.ledger.apply(&entries, block.time_ms)?;
        self.attester.handle_applied(AppliedBlock {
            entries,
            locations,
            applied,
            view: self.ledger.view().clone(),
            position: block.position,
            seen_at: block.seen_at,
        });
        Ok(())
    }

    fn install(&mut self, staging: &Path) -> Result<Checkpoint> {
        let restored = self.shelf.install(self.ledger.view().genesis(), staging)?;
        self.ledger = restored.ledger;
        (self.attester).handle_installed(restored.header, self.ledger.view().clone());
        restored.checkpoint.context("a checkpoint has a position")
    }
}
