//! The archive's thread: stores each attested block, and makes it the tip.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use tally_archive::Archive;
use tally_node::{
    Tls,
    metrics::{self, Counter},
};
use tally_protocol::PublicKey;
use tally_recovery::Term;
use tokio::sync::mpsc::UnboundedSender;

use crate::{
    checkpoint::Schedule,
    driver::Driver,
    machine::{AttestedBlock, Tip},
    restore::NewTerm,
};

pub enum Event {
    Attested(Box<AttestedBlock>),
    /// The state jumped ahead to a peer's checkpoint.
    Installed(Arc<Tip>),
    Stop,
}

pub struct Publisher {
    archive: Arc<Archive>,
    driver: Arc<Driver>,
    schedule: Schedule,
    /// Shuts out the nodes whose keys are revoked.
    tls: Tls,
    new_terms: UnboundedSender<NewTerm>,
    committed: Counter,
    rejected: Counter,
}

impl Publisher {
    pub fn new(
        archive: Arc<Archive>,
        driver: Arc<Driver>,
        schedule: Schedule,
        tls: Tls,
        new_terms: UnboundedSender<NewTerm>,
    ) -> Self {
        refuse(&tls, driver.tip.borrow().view.revoked().copied());
        Self {
            archive,
            driver,
            schedule,
            tls,
            new_terms,
            committed: metrics::counter("transactions_committed", "Transactions accepted"),
            rejected: metrics::counter("transactions_rejected", "Ordered, but not accepted"),
        }
    }

    pub fn run(mut self, events: &mpsc::Receiver<Event>) -> Result<()> {
        for event in events {
            match event {
                Event::Attested(attested) => self.publish(*attested)?,
                Event::Installed(tip) => {
                    refuse(&self.tls, tip.view.revoked().copied());
                    self.set_tip(tip);
                }
                Event::Stop => break,
            }
        }
        Ok(())
    }

    fn publish(&mut self, attested: AttestedBlock) -> Result<()> {
        let (block, position) = (&attested.block, attested.block.closed.position);
        refuse(&self.tls, block.revoked());
        let ordered = block.applied.verdicts.iter().map(Vec::len).sum::<usize>() as u64;
        let tip = attested.archive(&self.archive, &self.driver.keyring)?;
        let last = self.driver.tip.borrow().clone();
        let previous = last.position.map_or(0, |it| it.term);
        if tip.header.height != last.header.height + 1 {
            // Blocks were passed over, so this is a jump like that to a peer's checkpoint.
            refuse(&self.tls, tip.view.revoked().copied());
        } else if previous != position.term {
            let term = Term::starting_with(position.term, tip.header.height, tip.header.hash().0);
            _ = self.new_terms.send((previous, term));
        }
        self.set_tip(tip.clone());

        let accepted = u64::from(tip.header.transaction_count);
        self.committed.inc_by(accepted);
        self.rejected.inc_by(ordered - accepted);
        self.schedule.handle_block(&tip.view, ordered);
        Ok(())
    }

    fn set_tip(&self, tip: Arc<Tip>) {
        let height = tip.header.height;
        let replaced = self.driver.tip.send_replace(tip);
        (self.driver).tell_progress(|machine, _| machine.handle_published(height));
        // Freeing a state takes a while, and nobody should wait for that.
        drop(replaced);
    }
}

pub fn refuse(tls: &Tls, keys: impl Iterator<Item = PublicKey>) {
    keys.for_each(|key| tls.refuse_key(key));
}
