//! Has the ledger judge each closed block, and passes it on to be attested.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tally_consensus::{Checkpoint, Location, Position};
use tally_ledger::{Applied, Ledger, View};
use tally_node::metrics;
use tally_protocol::{Close, Directive, Entry, FIRST_VERSION, PublicKey};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
};
use tokio_util::sync::CancellationToken;

use crate::{attest::Attester, checkpoint::CheckpointStore, health::Health, rules::Timeline};

/// Applied blocks that may wait for attestations or for the archive. Each holds its entries, and
/// the tip must stay fresh behind them.
const MAX_UNPUBLISHED_BLOCKS: u64 = 8;

pub enum Step {
    Apply(ClosedBlock),
    /// Answered with the ledger's height.
    Report(oneshot::Sender<u64>),
    Install(PathBuf, oneshot::Sender<Result<Checkpoint>>),
}

pub struct ClosedBlock {
    pub entries: Vec<(Entry, Location)>,
    pub close: Close,
    pub position: Position,
    pub seen_at: Duration,
}

pub struct AppliedBlock {
    pub entries: Vec<Entry>,
    pub locations: Vec<Location>,
    pub applied: Applied,
    pub view: View,
    /// Of its close.
    pub position: Position,
    /// When this replica learned that the close was committed.
    pub seen_at: Duration,
}

impl AppliedBlock {
    /// The keys that this block revokes.
    pub fn revoked(&self) -> impl Iterator<Item = PublicKey> {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Directive(signed) => match signed.directive {
                Directive::Revoke(key) => Some(key),
                _ => None,
            },
            Entry::Batch(_) | Entry::Close(_) => None,
        })
    }
}

pub struct Applier {
    pub ledger: Ledger,
    pub checkpoints: Arc<CheckpointStore>,
    pub attester: Arc<Attester>,
    pub health: Arc<Health>,
    pub timeline: watch::Sender<Timeline>,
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
            self.checkpoints
                .offer_fresh(|fresh| self.ledger.adopt(fresh))?;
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

    fn apply(&mut self, block: ClosedBlock) -> Result<()> {
        let (entries, locations): (Vec<_>, _) = block.entries.into_iter().unzip();
        let applied = self.ledger.apply(&entries, &block.close)?;
        let view = self.ledger.view();
        self.attester.handle_applied(AppliedBlock {
            entries,
            locations,
            applied,
            view: view.clone(),
            position: block.position,
            seen_at: block.seen_at,
        });
        let is_live = self.health.caught_up_at.get().is_some();
        self.timeline.send_modify(|timeline| {
            timeline.handle_block(
                block.seen_at,
                view.header().clone(),
                paced_from(view),
                is_live,
            );
        });
        Ok(())
    }

    fn install(&mut self, staging: &Path) -> Result<Checkpoint> {
        let restored = (self.checkpoints).install(self.ledger.view().genesis(), staging)?;
        self.ledger = restored.ledger;
        let view = self.ledger.view();
        self.timeline
            .send_replace(timeline(self.health.now(), view));
        self.attester
            .handle_installed(restored.header, view.clone());
        restored.checkpoint.context("a checkpoint has a position")
    }
}

pub fn timeline(now: Duration, view: &View) -> Timeline {
    let (genesis, header) = (view.genesis().clone(), view.header().clone());
    Timeline::new(now, genesis, header, paced_from(view))
}

fn paced_from(view: &View) -> Option<u64> {
    match view.next_version() {
        FIRST_VERSION => view.planned_upgrade().map(|(height, _)| height),
        _ => Some(0),
    }
}
