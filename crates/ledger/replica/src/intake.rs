//! Takes committed entries from the log, and checks them while their block is still open.

use std::{mem, path::Path, sync::Arc, time::Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use tally_consensus::{Checkpoint, Committed, Location, Machine, Position};
use tally_proof::{CheckedEntry, Verifier, VerifyError};
use tally_protocol::{Entry, NetworkId};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    apply::{SealedBlock, Step},
    health::Health,
    workers::Workers,
};

/// Decoding and hashing take about half a core at 1,000,000 transactions a second.
const CHECKING_THREADS: usize = 4;

pub type Checking = oneshot::Receiver<Result<CheckedEntry, VerifyError>>;

/// Decodes entries and checks their proofs, several at once.
#[derive(Clone)]
pub struct Checker {
    verifier: Arc<Verifier>,
    workers: Workers,
}

impl Checker {
    pub fn new(verifier: Arc<Verifier>) -> Result<Self> {
        let workers = Workers::new("check", CHECKING_THREADS)?;
        Ok(Self { verifier, workers })
    }

    pub fn check(&self, entry: Bytes) -> Checking {
        let verifier = self.verifier.clone();
        (self.workers).compute(move || verifier.verify_entry_bytes(entry))
    }
}

pub struct Intake {
    pub network: NetworkId,
    pub checker: Checker,
    pub health: Arc<Health>,
    pub steps: mpsc::Sender<Step>,
    pub last_seal_seen: watch::Sender<Instant>,
    pub open_block: Vec<(Checking, Location)>,
}

impl Intake {
    async fn ask<T>(&mut self, step: impl FnOnce(oneshot::Sender<T>) -> Step) -> Result<T> {
        let (done, answer) = oneshot::channel();
        _ = self.steps.send(step(done)).await;
        answer.await.context("the ledger has stopped")
    }
}

impl Machine for Intake {
    async fn apply(&mut self, entry: Committed) -> Result<()> {
        let seal = Entry::is_seal(&entry.payload)
            .then(|| Entry::decode(&self.network, entry.payload.clone()));
        let Some(Ok(Entry::Seal { time_ms })) = seal else {
            let checking = self.checker.check(entry.payload);
            self.open_block.push((checking, entry.location));
            return Ok(());
        };
        let seen_at = Instant::now();
        self.last_seal_seen.send_replace(seen_at);
        let block = SealedBlock {
            entries: mem::take(&mut self.open_block),
            time_ms,
            position: entry.position,
            seen_at,
        };
        let sent = self.steps.send(Step::Apply(block)).await;
        sent.ok().context("the ledger has stopped")
    }

    async fn settle(&mut self) -> Result<()> {
        let height = self.ask(Step::Report).await?;
        _ = self.health.caught_up_at.set(height);
        Ok(())
    }

    async fn install(&mut self, _: Position, staging: &Path) -> Result<Checkpoint> {
        self.open_block.clear();
        self.last_seal_seen.send_replace(Instant::now());
        self.ask(|done| Step::Install(staging.to_owned(), done))
            .await?
    }
}
