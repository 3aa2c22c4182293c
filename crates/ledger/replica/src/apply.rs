//! The ledger's thread: judges the open block as its entries commit, and signs it once it is closed.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Instant,
};

use anyhow::{Context, Result, anyhow};
use tally_consensus::Checkpoint;
use tally_ledger::Ledger;
use tally_node::{NodeFolder, Reloaded, Secret, fullness, metrics, reload};
use tally_protocol::{Entry, SigningKey};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{
    checkpoint::CheckpointStore, driver::Driver, feed::summarize, machine::ClosedBlock,
    publish::Event,
};

/// The summary of a larger block takes milliseconds, so the ledger goes on to the next meanwhile.
const SUMMARIZED_IN_PLACE: u32 = 8000;

pub enum Step {
    Prepare(Vec<Entry>),
    Apply(ClosedBlock),
    Install(PathBuf, oneshot::Sender<Result<Checkpoint>>),
    Stop,
}

/// An attestation key, after its number.
pub type Signer = (u8, SigningKey);

pub fn read_signer(folder: &NodeFolder) -> Result<Signer> {
    let (charter, mut key) = (folder.keyring().keys(), folder.signing_key()?);
    if charter.key_number(&key.public()).is_none() && folder.former_key_path().try_exists()? {
        key = Secret::read(&folder.former_key_path())?.signing_key();
    }
    let number = charter.key_number(&key.public());
    let path = folder.path().display();
    let unknown = || format!("the signing key in {path} is not that of a replica of this network");
    Ok((number.with_context(unknown)?, key))
}

/// Has the blocks that await their proofs signed again once the key is replaced. It never ends by
/// itself.
pub async fn follow_signer(signer: Reloaded<Signer>, driver: Arc<Driver>) -> Result<()> {
    loop {
        tokio::time::sleep(reload::PERIOD).await;
        let (number, key) = &*signer.get();
        driver.tell(|machine, now| machine.handle_signer(now, *number, key));
    }
}

pub struct Applier {
    pub ledger: Ledger,
    pub signer: Reloaded<Signer>,
    pub checkpoints: Arc<CheckpointStore>,
    pub driver: Arc<Driver>,
    pub stop: CancellationToken,
}

impl Applier {
    pub fn run(mut self, steps: mpsc::Receiver<Step>) -> Result<()> {
        let apply_seconds = metrics::histogram("apply_seconds", "The ledger's time for a block");
        let mut summarizing = None;
        while let Ok(mut step) = steps.recv() {
            // Any later step has those entries too, or makes them needless.
            while let Step::Prepare(_) = step
                && let Ok(later) = steps.try_recv()
            {
                step = later;
            }
            match step {
                Step::Prepare(entries) => {
                    fullness::judging(|| self.ledger.prepare(&entries))?;
                    // To adopt a checkpoint would undo it.
                    continue;
                }
                Step::Apply(block) if !self.stop.is_cancelled() => {
                    let start = Instant::now();
                    summarizing = fullness::judging(|| self.apply(block, summarizing))?;
                    apply_seconds.observe(start.elapsed().as_secs_f64());
                }
                Step::Install(staging, done) => {
                    finish(summarizing.take())?;
                    _ = done.send(self.install(&staging));
                }
                Step::Apply(_) | Step::Stop => break,
            }
            self.checkpoints
                .offer_fresh(|fresh| self.ledger.adopt(fresh))?;
        }
        finish(summarizing)
    }

    fn apply(&mut self, block: ClosedBlock, before: Summarizing) -> Result<Summarizing> {
        let block = block.apply(&mut self.ledger, &self.driver.keyring)?;
        metrics::counter("transactions_judged_early", "Before their block's close")
            .inc_by(block.applied.judged_early as u64);
        finish(before)?;
        let (number, key) = &*self.signer.get();
        let own = block.sign(*number, key);
        (self.driver).tell_progress(|machine, _| machine.handle_signed(&block, own));
        let is_small = block.applied.header.transaction_count <= SUMMARIZED_IN_PLACE;
        let driver = self.driver.clone();
        let pass_on = move || {
            let summary = summarize(&block);
            driver.tell_progress(|machine, now| machine.handle_applied(now, block, summary));
        };
        if is_small {
            pass_on();
            return Ok(None);
        }
        Ok(Some(
            thread::Builder::new()
                .name("summary".into())
                .spawn(pass_on)?,
        ))
    }

    fn install(&mut self, staging: &Path) -> Result<Checkpoint> {
        // The slicer lets go of the old state, whose memory the new one needs.
        self.driver.interrupt_feeds();
        let restored =
            (self.checkpoints).install(&self.driver.serving, &mut self.ledger, staging)?;
        let tip = restored.tip(&self.driver.keyring);
        self.ledger = restored.ledger;
        (self.driver).tell_progress(|machine, now| machine.handle_installed(now, &tip.view));
        // No block is attested until this thread has applied another, so these two keep their place.
        self.driver.interrupt_feeds();
        _ = self.driver.events.send(Event::Installed(tip));
        restored.checkpoint.context("a checkpoint has a position")
    }
}

type Summarizing = Option<JoinHandle<()>>;

fn finish(summarizing: Summarizing) -> Result<()> {
    let ended = summarizing.map_or(Ok(()), JoinHandle::join);
    ended.map_err(|_| anyhow!("a block's summary could not be made"))
}
