//! Takes committed entries from the log, and checks them while their block is still open.

use std::{collections::VecDeque, mem, path::Path, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tally_consensus::{Checkpoint, Committed, Location, Machine, Position};
use tally_proof::Verifier;
use tally_protocol::Entry;
use tokio::sync::{mpsc, oneshot};

use crate::{
    apply::{ClosedBlock, Step},
    health::Health,
};

/// The entries that this replica has checked as leader and not seen committed, in the log's order.
#[derive(Default)]
pub struct Proposed(pub Mutex<VecDeque<Entry>>);

impl Proposed {
    fn take(&self, bytes: &Bytes) -> Option<Entry> {
        let is_same = |own: Bytes| std::ptr::eq(&*own, &**bytes) || own == bytes;
        self.0.lock().pop_front_if(|next| is_same(next.to_bytes()))
    }
}

pub struct Intake {
    pub verifier: Arc<Verifier>,
    pub proposed: Arc<Proposed>,
    pub health: Arc<Health>,
    pub steps: mpsc::Sender<Step>,
    pub open_block: Vec<(Entry, Location)>,
}

impl Intake {
    async fn ask<T>(&mut self, step: impl FnOnce(oneshot::Sender<T>) -> Step) -> Result<T> {
        let (done, answer) = oneshot::channel();
        _ = self.steps.send(step(done)).await;
        answer.await.context("the ledger has stopped")
    }
}

impl Machine for Intake {
    async fn apply(&mut self, committed: Committed) -> Result<()> {
        let (position, payload) = (committed.position, committed.payload);
        let entry = match self.proposed.take(&payload) {
            Some(checked) => Ok(checked),
            None => (self.verifier.verify_entry_bytes(payload)).map(|it| it.into_inner()),
        };
        match entry {
            Ok(Entry::Close(close)) => {
                let block = ClosedBlock {
                    entries: mem::take(&mut self.open_block),
                    close,
                    position,
                    seen_at: self.health.now(),
                };
                let sent = self.steps.send(Step::Apply(block)).await;
                sent.ok().context("the ledger has stopped")?;
            }
            Ok(entry) => self.open_block.push((entry, committed.location)),
            // Every replica leaves out the same entry, so blocks go on.
            Err(error) => self.health.raise_alarm(format!(
                "a leader ordered a bad entry as {position}, which is left out: {error}"
            )),
        }
        // A long backlog must leave room for heartbeats.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    async fn settle(&mut self) -> Result<()> {
        let height = self.ask(Step::Report).await?;
        _ = self.health.caught_up_at.set(height);
        Ok(())
    }

    async fn install(&mut self, _: Position, staging: &Path) -> Result<Checkpoint> {
        self.open_block.clear();
        self.ask(|done| Step::Install(staging.to_owned(), done))
            .await?
    }
}
