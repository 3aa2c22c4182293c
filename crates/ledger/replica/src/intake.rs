//! Takes committed entries from one log, and checks them while their block is still open.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tally_consensus::{Checkpoint, Committed, Machine, Position};
use tally_proof::Verifier;
use tokio::sync::oneshot;

use crate::{
    apply::Step,
    driver::Driver,
    lanes::{HEAD, Lane, Logged},
    logs::{Logs, Saved},
    machine::Replica,
};

/// The last entry of a log that has been taken.
pub type Delivered = Arc<Mutex<Option<Position>>>;

pub struct Intake {
    pub lane: Lane,
    pub delivered: Delivered,
    pub verifier: Arc<Verifier>,
    pub driver: Arc<Driver>,
    pub logs: Arc<Logs>,
}

impl Machine for Intake {
    async fn apply(&mut self, committed: Committed) -> Result<()> {
        let (driver, lane, payload) = (&self.driver, self.lane, committed.payload);
        driver.wait_until(|machine| machine.has_room(lane)).await;
        let logged = match driver.tell(|machine, _| machine.take_checked(lane, &payload)) {
            Some(checked) => Ok(checked),
            None => Logged::check(&self.verifier, payload),
        };
        let place = (committed.position, committed.location);
        // It may be what another log was waiting for.
        driver.tell_progress(|machine, now| machine.handle_committed(now, lane, place, logged));
        *self.delivered.lock() = Some(committed.position);
        // A long backlog must leave room for heartbeats.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    async fn settle(&mut self) -> Result<()> {
        if self.lane == HEAD {
            self.driver.wait_until(Replica::is_settled).await;
        }
        Ok(())
    }

    async fn install(&mut self, position: Position, staging: &Path) -> Result<Checkpoint> {
        let _turn = self.logs.installing.lock().await;
        let covers = |saved: &Saved| saved.resume.position_in(self.lane) >= Some(position);
        let saved = match self.logs.saved().filter(covers) {
            Some(own) => own,
            None => {
                self.driver.tell(|machine, _| machine.handle_installing());
                let (done, installed) = oneshot::channel();
                _ = (self.driver.steps).send(Step::Install(staging.to_owned(), done));
                let saved = installed.await.context("the ledger has stopped")??;
                ensure!(covers(&saved), "the checkpoint does not reach that far");
                self.logs.checkpointed(saved.clone());
                saved
            }
        };
        *self.delivered.lock() = Some(position);
        let files = saved.files;
        Ok(Checkpoint { position, files })
    }
}
