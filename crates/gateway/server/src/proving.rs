//! Takes a job to the pool, and its proof on to the ledger.

use std::sync::Arc;

use bytes::Bytes;
use tally_api::{
    Call, ReplyBody,
    pb::{OutcomeResponse, outcome_response::Outcome},
};
use tally_protocol::Intent;
use tokio::sync::oneshot;

use crate::{Gateway, folding::Submission, limits::Permit, reads::Lane, settling::Caller};

pub(crate) struct Job {
    pub intent: Bytes,
    pub sealed_witness: Bytes,
    pub ticket: Bytes,
    pub own_proof_ms: u32,
    pub permit: Permit,
}

impl Gateway {
    /// Runs to its end whether or not the caller is still there.
    pub(crate) async fn prove(self: Arc<Self>, job: Job, caller: Caller) {
        let intent = match Intent::decode(&self.genesis.network(), job.intent) {
            Ok(intent) => intent,
            Err(error) => return self.refuse(caller.responder, error),
        };
        let Err(caller) = self.waiting.lock().join(intent.id(), caller) else {
            return;
        };

        // A job that is already decided must not take a slot.
        let min_height = caller.min_height.max(intent.reference_height());
        let call = Call::Outcome {
            intent: intent.bytes().clone(),
        }
        .at_least(min_height);
        let (sender, reply) = oneshot::channel();
        self.read(Lane::Payments, call.into(), |reply| _ = sender.send(reply));
        let height = match reply.await {
            Ok(ReplyBody::Outcome(OutcomeResponse {
                height,
                outcome: Some(Outcome::Pending(_)),
            })) => height,
            Ok(decided_or_refused) => return caller.responder.reply(decided_or_refused),
            Err(_) => return,
        };

        let blocks_left = intent.expiry().saturating_sub(height) as u32;
        let time_left = self.genesis.block_interval() * blocks_left;
        match self
            .pool
            .prove(
                &intent,
                job.sealed_witness,
                job.ticket,
                job.own_proof_ms,
                time_left,
            )
            .await
        {
            Ok(proof) => self.fold(Submission::new(
                intent.bytes().clone(),
                proof,
                caller,
                job.permit,
            )),
            Err(refusal) => self.refuse(caller.responder, refusal),
        }
    }
}
