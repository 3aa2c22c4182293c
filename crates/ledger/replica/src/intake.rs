//! Takes committed entries from the log, and checks them while their block is still open.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use tally_consensus::{Checkpoint, Committed, Machine, Position};
use tally_ledger::StorageError;
use tally_proof::Verifier;
use tokio::sync::oneshot;

use crate::{apply::Step, driver::Driver, machine::Replica, storage::reading};

pub struct Intake {
    pub verifier: Arc<Verifier>,
    pub driver: Arc<Driver>,
}

impl Machine for Intake {
    async fn apply(&mut self, committed: Committed) -> Result<()> {
        let (driver, payload) = (&self.driver, committed.payload);
        driver.wait_until(Replica::has_room).await;
        let entry = match driver.tell(|machine, _| machine.take_checked(&payload)) {
            Some(checked) => Ok(checked),
            None => (self.verifier.verify_entry_bytes(payload)).map(|it| it.into_inner()),
        };
        let (position, location) = (committed.position, committed.location);
        driver.tell(|machine, now| machine.handle_committed(now, position, location, entry));
        // A long backlog must leave room for heartbeats.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    async fn settle(&mut self) -> Result<()> {
        self.driver.wait_until(Replica::is_settled).await;
        Ok(())
    }

    fn check(staging: &Path) -> Result<()> {
        check_checkpoint(staging)
    }

    async fn install(&mut self, _: Position, staging: &Path) -> Result<Checkpoint> {
        self.driver.tell(|machine, _| machine.handle_installing());
        let (done, installed) = oneshot::channel();
        _ = (self.driver.steps).send(Step::Install(staging.to_owned(), done));
        installed.await.context("the ledger has stopped")?
    }
}

pub fn check_checkpoint(staging: &Path) -> Result<()> {
    let verify = |checkpoint: tally_ledger::Checkpoint| {
        let _job = reading("checking a peer's checkpoint", checkpoint.bytes());
        checkpoint.verify()
    };
    match tally_ledger::Checkpoint::staged(staging).and_then(verify) {
        // The fault is this program's, which `install` then stops, saying so.
        Err(StorageError::UnknownVersion { .. }) => Ok(()),
        checked => Ok(checked?),
    }
}
