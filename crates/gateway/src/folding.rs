//! Gathers proved transactions for a few milliseconds, verifies them together and folds them into
//! one batch.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use tally_api::{Cause, Refusal};
use tally_node::{NodeFolder, metrics};
use tally_proof::{Folder, Proved, Verifier};
use tally_protocol::{Batch, LIFETIME_BLOCKS, MAX_BATCH_BYTES, Rejection, Statement};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc},
};

use crate::{
    Gateway,
    limits::Permit,
    settling::{Caller, IfPending},
    waiting::Arrival,
};

/// Every payment waits half of this on average, and a longer one makes each signature cheaper.
const GATHER: Duration = Duration::from_millis(2);
/// Verifying gains little from more.
const MOST_PER_BATCH: usize = 1024;

pub(crate) struct Submission {
    statement: Bytes,
    proof: Bytes,
    caller: Caller,
    since: Instant,
    /// Held until a majority has stored the batch, which is how a slow ledger closes the door.
    permit: Permit,
}

impl Submission {
    pub fn new(statement: Bytes, proof: Bytes, caller: Caller, permit: Permit) -> Self {
        Self {
            statement,
            proof,
            caller,
            since: Instant::now(),
            permit,
        }
    }

    fn bytes_in_batch(&self) -> usize {
        self.statement.len() + Batch::BYTES_PER_STATEMENT
    }
}

impl Gateway {
    pub(crate) fn fold(&self, submission: Submission) {
        _ = self.submissions.send(submission);
    }
}

pub(crate) struct Stage {
    gateway: Arc<Gateway>,
    verifier: Verifier,
    folder: Folder,
    runtime: Handle,
}

impl Stage {
    pub fn new(gateway: Arc<Gateway>, folder: &NodeFolder) -> Result<Self> {
        Ok(Self {
            verifier: Verifier::new(gateway.genesis.clone()),
            folder: Folder::new(
                &gateway.genesis,
                folder.signing_key()?,
                folder.credential()?,
            ),
            runtime: Handle::current(),
            gateway,
        })
    }

    pub async fn run(self, mut submissions: mpsc::UnboundedReceiver<Submission>) {
        let stage = Arc::new(self);
        // While every core is verifying, the next batch keeps growing.
        let cores = Arc::new(Semaphore::new(rayon::current_num_threads()));
        let mut gathered = Vec::new();
        while !gathered.is_empty() || submissions.recv_many(&mut gathered, MOST_PER_BATCH).await > 0
        {
            if gathered.len() + submissions.len() < MOST_PER_BATCH {
                tokio::time::sleep_until((gathered[0].since + GATHER).into()).await;
            }
            let core = cores.clone().acquire_owned().await;
            let room = MOST_PER_BATCH - gathered.len();
            gathered.extend(std::iter::from_fn(|| submissions.try_recv().ok()).take(room));
            let rest = gathered.split_off(fitting_one_batch(&gathered));
            let (stage, batch) = (stage.clone(), std::mem::replace(&mut gathered, rest));
            tokio::task::spawn_blocking(move || {
                stage.verify_and_order(batch);
                drop(core);
            });
        }
    }

    fn verify_and_order(self: Arc<Self>, submissions: Vec<Submission>) {
        let gateway = &self.gateway;
        let (mut fresh, mut permits, mut seen_before) = (Vec::new(), Vec::new(), Vec::new());
        let verified = self.verify(submissions);
        let now = Instant::now();
        let mut waiting = gateway.waiting.lock();
        for (proved, Submission { caller, permit, .. }) in verified {
            match waiting.arrive(now, proved.statement(), *proved.prover(), caller) {
                Arrival::First => {
                    fresh.push(proved);
                    permits.push(permit);
                }
                Arrival::Joined => {}
                Arrival::SeenBefore(caller) => seen_before.push((proved, caller, permit)),
            }
        }
        drop(waiting);
        self.order(&fresh, permits);
        for (proved, caller, permit) in seen_before {
            self.clone().order_again_if_pending(proved, caller, permit);
        }
    }

    /// Answers those that fail or cannot commit, and returns the rest.
    fn verify(&self, submissions: Vec<Submission>) -> Vec<(Proved, Submission)> {
        let gateway = &self.gateway;
        let (mut statements, mut well_formed) = (Vec::new(), Vec::new());
        for submission in submissions {
            match Statement::decode(&gateway.genesis.network(), submission.statement.clone()) {
                Ok(statement) => {
                    statements.push(statement);
                    well_formed.push(submission);
                }
                Err(error) => gateway.refuse(submission.caller.responder, error),
            }
        }
        let proofs = well_formed.iter().map(|submission| &submission.proof[..]);
        let verdicts = self.verifier.verify_all(statements.into_iter().zip(proofs));
        if let Some(middle) = well_formed.get(well_formed.len() / 2) {
            metrics::Stage::Batch.observe(middle.since.elapsed());
        }

        let height = gateway.chain.height();
        let mut verified = Vec::with_capacity(verdicts.len());
        for (verdict, submission) in verdicts.into_iter().zip(well_formed) {
            match verdict {
                Err(error) => gateway.refuse(submission.caller.responder, error),
                // Either may have committed earlier, and is then owed its receipt.
                Ok(proved) if gateway.chain.is_revoked(proved.prover()) => {
                    let revoked = IfPending::Refuse(Refusal::new(
                        Cause::RevokedKey,
                        Rejection::RevokedProver,
                    ));
                    gateway.ask_replicas(submission.statement, submission.caller, height, revoked);
                }
                Ok(proved) if proved.statement().expiry() <= height => {
                    gateway.ask_replicas(
                        submission.statement,
                        submission.caller,
                        height,
                        IfPending::Report,
                    );
                }
                Ok(proved) => verified.push((proved, submission)),
            }
        }
        verified
    }

    /// Keeps replays of a decided transaction out of the log.
    fn order_again_if_pending(self: Arc<Self>, proved: Proved, caller: Caller, permit: Permit) {
        let (gateway, statement) = (self.gateway.clone(), proved.statement().bytes().clone());
        let order = IfPending::Then(Box::new(move |caller| {
            let mut waiting = self.gateway.waiting.lock();
            let arrival =
                waiting.arrive_again(Instant::now(), proved.statement(), *proved.prover(), caller);
            drop(waiting);
            match arrival {
                Arrival::First => self.order(&[proved], vec![permit]),
                Arrival::Joined => {}
                Arrival::SeenBefore(caller) => {
                    let why = "too many copies of this transaction are waiting";
                    self.gateway
                        .refuse(caller.responder, Refusal::new(Cause::Overloaded, why));
                }
            }
        }));
        gateway.ask_replicas(statement, caller, gateway.chain.height(), order);
    }

    fn order(&self, proved: &[Proved], permits: Vec<Permit>) {
        if proved.is_empty() {
            return;
        }
        let batch = self
            .folder
            .fold(proved)
            .expect("only what fits one batch was gathered");
        let gateway = self.gateway.clone();
        gateway.metrics.folded.inc_by(proved.len() as u64);
        self.runtime.spawn(async move {
            let lifetime = gateway.genesis.block_interval() * LIFETIME_BLOCKS as u32;
            if let Err(refusal) = gateway.orderer.order(batch, lifetime).await {
                tracing::warn!(%refusal, "a batch was not ordered");
            }
            drop(permits);
        });
    }
}

/// At least one: a statement too large for any batch fails to decode.
fn fitting_one_batch(submissions: &[Submission]) -> usize {
    let mut bytes = Batch::FIXED_BYTES;
    let fits = |submission: &&Submission| {
        bytes += submission.bytes_in_batch();
        bytes <= MAX_BATCH_BYTES
    };
    submissions.iter().take_while(fits).count().max(1)
}
