//! A mirror's two threads: one runs each block through the ledger, and one stores it and makes it the tip.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use tally_archive::Archive;
use tally_consensus::{BodyWriter, Position, Staged};
use tally_ledger::{Ledger, Source};
use tally_node::{Tls, fullness, metrics};
use tally_protocol::{CheckedHeader, Close, Entry, Header, JudgedEntry, Keyring};
use tokio::sync::mpsc;

use super::Driver;
use crate::{
    checkpoint::{CheckpointStore, Schedule},
    machine::{AttestedBlock, ClosedBlock, Tip},
    publish::{Event, refuse},
    serving::Serving,
};

/// A mirror has no log.
const NO_POSITION: Position = Position { term: 0, index: 0 };

#[derive(Debug, thiserror::Error)]
#[error("this mirror computed another header for block {0} than the replicas attested")]
pub struct Diverged(u64);

pub enum Step {
    Apply(CheckedHeader, Vec<JudgedEntry>),
    Install(Staged),
}

/// Judges the entries anew, which must give the very header that the replicas attested.
pub fn replay(
    ledger: &mut Ledger,
    keyring: &Keyring,
    header: &CheckedHeader,
    entries: Vec<JudgedEntry>,
) -> Result<AttestedBlock> {
    let closed = ClosedBlock {
        source: Source::of_block(&entries),
        entries: entries.into_iter().map(|it| it.entry).collect(),
        locations: Vec::new(),
        close: Close::of(keyring, ledger.view().header(), header),
        position: NO_POSITION,
        seen_at: Duration::ZERO,
    };
    let block = closed.apply(ledger, keyring)?;
    if block.view.header_hash() != header.hash() {
        bail!(Diverged(header.height));
    }
    Ok(AttestedBlock {
        block,
        signed: header.signed().clone(),
    })
}

pub struct Replayer {
    pub ledger: Ledger,
    pub serving: Arc<Serving>,
    pub checkpoints: Arc<CheckpointStore>,
}

impl Replayer {
    pub fn run(
        mut self,
        mut steps: mpsc::Receiver<Step>,
        events: &SyncSender<Event>,
    ) -> Result<()> {
        let apply_seconds = metrics::histogram("apply_seconds", "The ledger's time for a block");
        while let Some(step) = steps.blocking_recv() {
            let event = match step {
                Step::Apply(header, entries) => {
                    let start = Instant::now();
                    let block = fullness::judging(|| {
                        replay(&mut self.ledger, &self.serving.keyring, &header, entries)
                    })?;
                    apply_seconds.observe(start.elapsed().as_secs_f64());
                    Event::Attested(block.into())
                }
                Step::Install(staged) => {
                    let restored = self.checkpoints.install(
                        &self.serving,
                        &mut self.ledger,
                        &staged.folder,
                    )?;
                    let tip = restored.tip(&self.serving.keyring);
                    self.ledger = restored.ledger;
                    Event::Installed(tip)
                }
            };
            if events.send(event).is_err() {
                break;
            }
            (self.checkpoints).offer_fresh(|fresh| self.ledger.adopt(fresh))?;
        }
        Ok(())
    }
}

pub struct Publisher {
    pub(super) driver: Arc<Driver>,
    pub archive: Arc<Archive>,
    pub schedule: Schedule,
    /// Shuts out the nodes whose keys are revoked.
    pub tls: Tls,
}

impl Publisher {
    pub fn run(mut self, events: &Receiver<Event>) -> Result<()> {
        let (serving, mut bodies) = (
            self.driver.serving.clone(),
            self.archive.segment_folders()[0].writer(),
        );
        refuse(&self.tls, serving.tip.borrow().view.revoked().copied());
        for event in events {
            let tip = match event {
                Event::Attested(block) => self.store(*block, &mut bodies)?,
                Event::Installed(tip) => {
                    refuse(&self.tls, tip.view.revoked().copied());
                    tip
                }
                Event::Stop => break,
            };
            let header = Header::clone(&tip.header);
            // Under the machine's lock, so that no question names a lower tip than reads have.
            let _replaced = self.driver.tell(|machine, _| {
                machine.handle_tip(header);
                serving.tip.send_replace(tip)
            });
        }
        Ok(())
    }

    fn store(&mut self, mut attested: AttestedBlock, bodies: &mut BodyWriter) -> Result<Arc<Tip>> {
        refuse(&self.tls, attested.block.revoked());
        let closed = &mut attested.block.closed;
        closed.locations =
            bodies.write(&Vec::from_iter(closed.entries.iter().map(Entry::to_bytes)))?;
        let tip = attested.archive(&self.archive, &self.driver.serving.keyring)?;
        let transactions = tip.header.transaction_count.into();
        self.schedule.handle_block(&tip.view, transactions);
        Ok(tip)
    }
}
