//! Takes committed entries from the log, and checks them while their block is still open.

use std::{collections::VecDeque, path::Path, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use tally_consensus::{Checkpoint, Committed, Machine, Position};
use tally_ledger::StorageError;
use tally_proof::{CheckedEntry, Verifier, VerifyError};
use tally_protocol::Entry;
use tokio::sync::oneshot;

use crate::{apply::Step, driver::Driver, machine::Replica, storage::reading};

/// Entries are checked together up to this size, which takes about a millisecond.
const CHECKED_BYTES: usize = 256 << 10;

pub struct Intake {
    verifier: Arc<Verifier>,
    driver: Arc<Driver>,
    /// The entries that are about to come. The first few may have been checked.
    expected: VecDeque<Bytes>,
    checked: VecDeque<Result<CheckedEntry, VerifyError>>,
}

impl Intake {
    pub fn new(verifier: Arc<Verifier>, driver: Arc<Driver>) -> Self {
        Self {
            verifier,
            driver,
            expected: VecDeque::new(),
            checked: VecDeque::new(),
        }
    }

    /// The last batches of all gateways come with the close, so their signatures hold up the block.
    fn check_next(&mut self, payload: Bytes) -> Result<Entry, VerifyError> {
        let was_expected = self.expected.pop_front();
        assert!(was_expected.is_some_and(|it| std::ptr::eq(&*it, &*payload)));
        let early = self.checked.pop_front();
        if let Some(own) = self
            .driver
            .tell(|machine, _| machine.take_checked(&payload))
        {
            return Ok(own);
        }
        let checked = early.unwrap_or_else(|| {
            let mut bytes = payload.len();
            let later = self.expected.iter().cloned().take_while(|it| {
                bytes += it.len();
                bytes <= CHECKED_BYTES
            });
            let all = [payload].into_iter().chain(later);
            self.checked = self.verifier.verify_entries_bytes(all).into();
            self.checked.pop_front().expect("it was the first")
        });
        checked.map(CheckedEntry::into_inner)
    }
}

impl Machine for Intake {
    fn expect(&mut self, payloads: Vec<Bytes>) {
        (self.expected, self.checked) = (payloads.into(), VecDeque::new());
    }

    async fn apply(&mut self, committed: Committed) -> Result<()> {
        self.driver.wait_until(Replica::has_room).await;
        let (entry, driver) = (self.check_next(committed.payload), &self.driver);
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
