//! Gathers proved transactions for a few milliseconds, verifies them together and folds them into
//! one batch.

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use tally_api::{Cause, Refusal};
use tally_node::{NodeFolder, metrics};
use tally_proof::{Batcher, Proved, Verifier};
use tally_protocol::{Intent, IntentId, LIFETIME_BLOCKS, PublicKey, Rejection};
use tokio::sync::mpsc;

use crate::{
    Gateway,
    gathering::{Gatherer, Queued},
    limits::Permit,
    settling::{Caller, IfPending},
    waiting::Arrival,
};

/// Without a limit, a slow leader is sent ever more small batches, which keep it slow. Full ones
/// hold more than a block at the highest rate, so it costs no throughput.
const MOST_UNORDERED_BATCHES: usize = 128;

/// A verified transaction, on its way to the leader.
type Verified = Queued<(Proved, Permit)>;

pub(crate) struct Submission {
    intent: Bytes,
    proof: Bytes,
    caller: Caller,
    /// Held until a majority has stored the batch, which is how a slow ledger closes the door.
    permit: Permit,
}

impl Submission {
    pub fn new(intent: Bytes, proof: Bytes, caller: Caller, permit: Permit) -> Self {
        Self {
            intent,
            proof,
            caller,
            permit,
        }
    }
}

impl Gateway {
    pub(crate) fn fold(&self, submission: Submission) {
        _ = self.submissions.send([Queued {
            intent_bytes: submission.intent.len(),
            since: Instant::now().into(),
            item: submission,
        }]);
    }
}

pub(crate) struct Stage {
    gateway: Arc<Gateway>,
    verifier: Verifier,
    folder: Batcher,
    verified: mpsc::UnboundedSender<Vec<Verified>>,
    /// Queued or with the leader. A caller who has lost patience and sends one again only waits.
    unordered: Mutex<HashSet<(IntentId, PublicKey)>>,
}

impl Stage {
    /// Returns the work of both halves: verifying, and then ordering.
    pub fn start(
        gateway: Arc<Gateway>,
        folder: &NodeFolder,
        submissions: mpsc::UnboundedReceiver<[Queued<Submission>; 1]>,
    ) -> Result<(
        impl Future<Output = ()> + use<>,
        impl Future<Output = ()> + use<>,
    )> {
        let (verified, to_order) = mpsc::unbounded_channel();
        let stage = Arc::new(Self {
            verifier: Verifier::new(gateway.genesis.clone()),
            folder: Batcher::new(
                &gateway.genesis,
                folder.signing_key()?,
                folder.credential()?,
            ),
            verified,
            unordered: Mutex::default(),
            gateway,
        });
        let to_verify = Gatherer::new(submissions, rayon::current_num_threads());
        let to_order = Gatherer::new(to_order, MOST_UNORDERED_BATCHES);
        Ok((
            stage.clone().verify_all(to_verify),
            stage.order_all(to_order),
        ))
    }

    async fn verify_all(self: Arc<Self>, mut batches: Gatherer<[Queued<Submission>; 1]>) {
        while let Some((batch, core)) = batches.next().await {
            let stage = self.clone();
            tokio::task::spawn_blocking(move || {
                stage.verify_and_queue(batch);
                drop(core);
            });
        }
    }

    async fn order_all(self: Arc<Self>, mut batches: Gatherer<Vec<Verified>>) {
        while let Some((batch, turn)) = batches.next().await {
            let stage = self.clone();
            tokio::spawn(async move {
                stage.order(batch).await;
                drop(turn);
            });
        }
    }

    fn verify_and_queue(self: Arc<Self>, batch: Vec<Queued<Submission>>) {
        let gateway = &self.gateway;
        let (oldest, middle) = (batch[0].since, batch[batch.len() / 2].since);
        let verified = self.verify(batch.into_iter().map(|queued| queued.item));
        metrics::Stage::Batch.observe(middle.elapsed());
        let (mut fresh, mut seen_before, now) = (Vec::new(), Vec::new(), Instant::now());
        let mut waiting = gateway.waiting.lock();
        for (proved, Submission { caller, permit, .. }) in verified {
            match waiting.arrive(now, proved.intent(), *proved.prover(), caller) {
                Arrival::First => fresh.push((proved, permit)),
                Arrival::Joined => {}
                Arrival::SeenBefore(caller) => seen_before.push((proved, caller, permit)),
            }
        }
        drop(waiting);
        self.queue(fresh, oldest.into());
        for (proved, caller, permit) in seen_before {
            self.clone().order_again_if_pending(proved, caller, permit);
        }
    }

    /// Answers those that fail or cannot commit, and returns the rest.
    fn verify(&self, submissions: impl Iterator<Item = Submission>) -> Vec<(Proved, Submission)> {
        let gateway = &self.gateway;
        let (mut intents, mut well_formed) = (Vec::new(), Vec::new());
        for submission in submissions {
            match Intent::decode(&gateway.genesis.network(), submission.intent.clone()) {
                Ok(intent) => {
                    intents.push(intent);
                    well_formed.push(submission);
                }
                Err(error) => gateway.refuse(submission.caller.responder, error),
            }
        }
        let proofs = well_formed.iter().map(|submission| &submission.proof[..]);
        let verdicts = self.verifier.verify_all(intents.into_iter().zip(proofs));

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
                    gateway.ask_replicas(submission.intent, submission.caller, height, revoked);
                }
                Ok(proved) if proved.intent().expiry() <= height => {
                    gateway.ask_replicas(
                        submission.intent,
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
        let (gateway, intent) = (self.gateway.clone(), proved.intent().bytes().clone());
        let order = IfPending::Then(Box::new(move |caller| {
            let mut waiting = self.gateway.waiting.lock();
            let arrival =
                waiting.arrive_again(Instant::now(), proved.intent(), *proved.prover(), caller);
            drop(waiting);
            match arrival {
                Arrival::First => self.queue(vec![(proved, permit)], Instant::now()),
                Arrival::Joined => {}
                Arrival::SeenBefore(caller) => {
                    let why = "too many copies of this transaction are waiting";
                    self.gateway
                        .refuse(caller.responder, Refusal::new(Cause::Overloaded, why));
                }
            }
        }));
        gateway.ask_replicas(intent, caller, gateway.chain.height(), order);
    }

    fn queue(&self, mut verified: Vec<(Proved, Permit)>, since: Instant) {
        let mut unordered = self.unordered.lock();
        verified.retain(|(proved, _)| unordered.insert(copy_of(proved)));
        drop(unordered);
        let queued = verified.into_iter().map(|item| Queued {
            intent_bytes: item.0.intent().bytes().len(),
            since: since.into(),
            item,
        });
        _ = self.verified.send(queued.collect());
    }

    async fn order(&self, batch: Vec<Verified>) {
        let gateway = &self.gateway;
        let (mut proved, _permits): (Vec<_>, Vec<_>) = batch.into_iter().map(|it| it.item).unzip();
        let (copies, height): (Vec<_>, _) =
            (proved.iter().map(copy_of).collect(), gateway.chain.height());
        proved.retain(|it| it.intent().expiry() > height);
        if !proved.is_empty() {
            let entry = (self.folder.fold(&proved)).expect("only what fits one batch was gathered");
            gateway.metrics.folded.inc_by(proved.len() as u64);
            drop(proved);
            let lifetime = gateway.genesis.block_interval() * LIFETIME_BLOCKS as u32;
            if let Err(refusal) = gateway.orderer.order(entry, lifetime).await {
                tracing::warn!(%refusal, "a batch was not ordered");
            }
        }
        let mut unordered = self.unordered.lock();
        copies.iter().for_each(|copy| _ = unordered.remove(copy));
    }
}

/// A copy with another key's proof is ordered too, since either key may be about to be revoked.
fn copy_of(proved: &Proved) -> (IntentId, PublicKey) {
    (proved.intent().id(), *proved.prover())
}
