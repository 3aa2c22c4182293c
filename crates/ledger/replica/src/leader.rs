//! What only the leader does: it proposes entries in the order they came, and seals blocks.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tally_api::{Cause, Refusal};
use tally_consensus::{Consensus, Proposal, ProposeError};
use tally_node::metrics::{self, Counter, Histogram};
use tally_protocol::Entry;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Admission, Overload, Sealer,
    attest::Attester,
    clocks::Clocks,
    intake::{Checker, Checking},
    line::{Line, Place},
};

/// Entries that are admitted and not yet checked. Their bytes are bounded by the [`Line`].
const MAX_UNCHECKED_ENTRIES: usize = 8192;
/// Only a full or stalled line refuses, and room comes back a block at a time.
const RETRY_OVERLOADED: Duration = Duration::from_millis(250);
const RETRY_SEAL: Duration = Duration::from_millis(5);
/// The async timer is a millisecond or two late, which would add up to a block a minute. The end
/// of each wait is therefore slept by the thread itself.
const EXACT_WAIT: Duration = Duration::from_millis(5);

type Proposed = Result<Proposal, Refusal>;

pub struct Arrival {
    term: u64,
    bytes: Bytes,
    checking: Checking,
    place: Place,
    proposed: oneshot::Sender<Proposed>,
}

pub struct Leader {
    consensus: Consensus,
    checker: Checker,
    attester: Arc<Attester>,
    clocks: Arc<Clocks>,
    interval: Duration,
    epoch: Instant,
    /// The term that this replica leads, and what it has admitted in it.
    reign: Mutex<Option<(u64, Admission)>>,
    line: Line,
    arrivals: mpsc::Sender<Arrival>,
    overloaded: Counter,
    seal_seconds: Histogram,
}

impl Leader {
    pub fn new(
        consensus: Consensus,
        checker: Checker,
        attester: Arc<Attester>,
        clocks: Arc<Clocks>,
        interval: Duration,
    ) -> (Self, mpsc::Receiver<Arrival>) {
        let (arrivals, arrived) = mpsc::channel(MAX_UNCHECKED_ENTRIES);
        let leader = Self {
            consensus,
            checker,
            attester,
            clocks,
            interval,
            epoch: Instant::now(),
            reign: Mutex::new(None),
            line: Line::new(),
            arrivals,
            overloaded: metrics::counter("orders_refused", "Entries refused for overload"),
            seal_seconds: metrics::histogram("seal_commit_seconds", "A seal's time to commit"),
        };
        (leader, arrived)
    }

    /// Returns once a majority has stored the entry.
    pub async fn order(&self, bytes: Bytes) -> Result<(), Refusal> {
        if Entry::is_seal(&bytes) {
            return Err(Refusal::new(Cause::Malformed, "only the leader seals"));
        }
        let (term, proposal) = self.enter(bytes).await.map_err(|e| self.refusal(e))?;
        let stopped = |_| self.refusal(ProposeError::NotLeader);
        let proposal = proposal.await.map_err(stopped)??;
        (self.commit(term, proposal).await).map_err(|error| self.refusal(error))
    }

    /// Waits in line for admission, and then starts the entry's check.
    async fn enter(
        &self,
        bytes: Bytes,
    ) -> Result<(u64, oneshot::Receiver<Proposed>), ProposeError> {
        let place = self.line.join(bytes.len())?;
        let (proposed, proposal) = oneshot::channel();
        let admit = || {
            let slot = self.arrivals.try_reserve();
            Ok((
                slot.map_err(|_| ProposeError::Busy)?,
                self.admit(bytes.len())?,
            ))
        };
        let ((slot, term), _head) = self.line.in_turn(&place, admit).await?;
        slot.send(Arrival {
            term,
            checking: self.checker.check(bytes.clone()),
            bytes,
            place,
            proposed,
        });
        Ok((term, proposal))
    }

    /// Checks run side by side, but one account's consecutive transactions must not swap places.
    pub async fn propose_in_order(&self, mut arrived: mpsc::Receiver<Arrival>) -> Result<()> {
        while let Some(arrival) = arrived.recv().await {
            let proposal = match arrival.checking.await? {
                Ok(_) => {
                    let propose = || self.consensus.propose(arrival.term, arrival.bytes.clone());
                    let proposal = arrival.place.retry_while_busy(propose).await;
                    proposal.map_err(|error| self.refusal(error))
                }
                Err(error) => Err(error.into()),
            };
            _ = arrival.proposed.send(proposal);
        }
        Ok(())
    }

    /// Seals blocks in every term that this replica leads. It blocks its thread until `stop`.
    pub fn seal_blocks(
        &self,
        last_seal_seen: &watch::Receiver<Instant>,
        runtime: &Handle,
        stop: &CancellationToken,
    ) {
        let (mut sealer, mut status) = (Sealer::new(self.interval), self.consensus.status());
        runtime.block_on(stop.run_until_cancelled(async {
            while let Ok(term) = status.wait_for(|now| now.leading).await.map(|now| now.term) {
                let open_height = *self.attester.applied().borrow() + 1;
                *self.reign.lock() = Some((term, Admission::new(self.interval, open_height)));
                sealer.handle_elected(last_seal_seen.borrow().duration_since(self.epoch));
                tokio::select! {
                    () = self.seal_in_term(term, &mut sealer) => {}
                    () = self.deposed(term) => {}
                }
                sealer.handle_deposed();
                *self.reign.lock() = None;
                tokio::time::sleep(RETRY_SEAL).await;
            }
        }));
    }

    async fn seal_in_term(&self, term: u64, sealer: &mut Sealer) {
        while let Some(due) = sealer.due_at() {
            tokio::time::sleep(due.saturating_sub(self.now() + EXACT_WAIT)).await;
            thread::sleep(due.saturating_sub(self.now()));
            let time_ms = self.clocks.agreed_ms();
            let seal = Entry::Seal { time_ms }.to_bytes();
            let proposal = match self.consensus.propose(term, seal) {
                Ok(proposal) => proposal,
                Err(_) => {
                    tokio::time::sleep(RETRY_SEAL).await;
                    continue;
                }
            };
            let proposed_at = self.now();
            sealer.handle_proposed(proposed_at);
            if let Some((_, admission)) = &mut *self.reign.lock() {
                admission.handle_sealed();
            }
            if proposal.await.is_ok() {
                sealer.handle_committed();
                (self.seal_seconds).observe((self.now() - proposed_at).as_secs_f64());
            }
        }
    }

    fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// Returns the term in which to propose.
    fn admit(&self, bytes: usize) -> Result<u64, ProposeError> {
        let attested = self.attester.attested();
        let mut reign = self.reign.lock();
        let (term, admission) = reign.as_mut().ok_or(ProposeError::NotLeader)?;
        admission.handle_attested(attested);
        let admitted = admission.admit(self.now(), bytes);
        admitted.map_err(|Overload| ProposeError::Busy)?;
        Ok(*term)
    }

    /// A proposal alone would wait for as long as its leader is cut off.
    async fn commit(&self, term: u64, proposal: Proposal) -> Result<(), ProposeError> {
        tokio::select! {
            biased;
            committed = proposal => committed.map(drop),
            () = self.deposed(term) => Err(ProposeError::Unknown),
        }
    }

    async fn deposed(&self, term: u64) {
        let mut status = self.consensus.status();
        _ = status
            .wait_for(|now| !now.leading || now.term != term)
            .await;
    }

    fn refusal(&self, error: ProposeError) -> Refusal {
        match error {
            ProposeError::NotLeader | ProposeError::Unknown => Refusal {
                leader: self.consensus.status().borrow().leader,
                ..Refusal::new(Cause::NotLeader, error)
            },
            ProposeError::Busy => {
                self.overloaded.inc();
                let why = "the ledger is behind with what it has already taken";
                Refusal::new(Cause::Overloaded, why).with_retry_after(RETRY_OVERLOADED)
            }
            ProposeError::TooLarge => Refusal::new(Cause::TooLarge, error),
        }
    }
}
