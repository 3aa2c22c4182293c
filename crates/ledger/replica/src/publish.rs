//! Archives each attested block, and makes it the tip.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use tally_archive::{Archive, NewBlock};
use tally_ledger::View;
use tally_node::{
    Tls,
    metrics::{self, Counter},
};
use tally_protocol::{CheckedHeader, JudgedEntry, PublicKey, SignedHeader};

use crate::{
    apply::AppliedBlock,
    checkpoint::Schedule,
    health::{Health, Tip},
};

pub enum Event {
    Attested(Box<SignedHeader>, Box<AppliedBlock>),
    /// The state jumped ahead to a peer's checkpoint.
    Installed(CheckedHeader, View),
    Stop,
}

pub struct Publisher {
    archive: Arc<Archive>,
    health: Arc<Health>,
    schedule: Schedule,
    /// Shuts out the nodes whose keys are revoked.
    tls: Tls,
    committed: Counter,
    rejected: Counter,
}

impl Publisher {
    pub fn new(archive: Arc<Archive>, health: Arc<Health>, schedule: Schedule, tls: Tls) -> Self {
        refuse(&tls, health.tip.borrow().view.revoked().copied());
        Self {
            archive,
            health,
            schedule,
            tls,
            committed: metrics::counter("transactions_committed", "Transactions accepted"),
            rejected: metrics::counter("transactions_rejected", "Ordered, but not accepted"),
        }
    }

    pub fn run(mut self, events: &mpsc::Receiver<Event>) -> Result<()> {
        for event in events {
            match event {
                Event::Attested(signed, block) => self.publish(*signed, *block)?,
                Event::Installed(header, view) => {
                    refuse(&self.tls, view.revoked().copied());
                    self.health.tip.send_replace(Tip::new(header, view));
                }
                Event::Stop => break,
            }
        }
        Ok(())
    }

    fn publish(&mut self, signed: SignedHeader, block: AppliedBlock) -> Result<()> {
        let header = signed.check(block.view.genesis())?;
        refuse(&self.tls, block.revoked());
        let verdicts = &block.applied.verdicts;
        let ordered = verdicts.iter().map(Vec::len).sum::<usize>() as u64;
        let entries: Vec<_> = (block.entries.into_iter().zip(verdicts))
            .map(|(entry, verdicts)| JudgedEntry::new(entry, verdicts.iter().map(Result::is_ok)))
            .collect();
        self.archive.append(NewBlock {
            header: header.clone(),
            entries: entries.iter().cloned().zip(block.locations).collect(),
            transactions: block.applied.transactions,
            notes: block.applied.notes,
            links: block.applied.links,
        })?;
        let tip = Tip::new(header.clone(), block.view);
        self.health.tip.send_replace(tip.clone());

        self.committed.inc_by(header.transaction_count.into());
        (self.rejected).inc_by(ordered - u64::from(header.transaction_count));
        self.schedule.handle_block(tip, block.position, ordered);
        Ok(())
    }
}

fn refuse(tls: &Tls, keys: impl Iterator<Item = PublicKey>) {
    keys.for_each(|key| tls.refuse_key(key));
}
