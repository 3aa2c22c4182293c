//! Where every public call comes in.

use std::{net::SocketAddr, sync::Arc, time::Instant};

use tally_api::{
    Answer, Call, CallBody, Cause, Refusal, Request, Response,
    serve::{Handler, Responder},
};

use crate::{
    Gateway, folding::Submission, limits::Permit, proving::Job, reads::Lane, settling::Caller,
};

/// What the gateway has agreed to do for a call.
enum Admitted {
    Answer(Box<Response>),
    Forward(Lane, CallBody, Permit),
    Submit {
        intent: bytes::Bytes,
        proof: bytes::Bytes,
        min_height: u64,
        permit: Permit,
    },
    Prove(Job, u64),
}

impl Handler for Gateway {
    fn handle(self: &Arc<Self>, client: Option<SocketAddr>, call: CallBody, responder: Responder) {
        let caller = |responder, min_height| Caller {
            responder,
            min_height,
            arrived: Instant::now(),
        };
        match self.admit(client, call) {
            Err(refusal) => self.refuse(responder, refusal),
            Ok(Admitted::Answer(response)) => responder.respond(Ok(*response)),
            Ok(Admitted::Forward(lane, call, permit)) => self.read(lane, call, move |reply| {
                drop(permit);
                responder.reply(reply);
            }),
            Ok(Admitted::Submit {
                intent,
                proof,
                min_height,
                permit,
            }) => {
                self.fold(Submission::new(
                    intent,
                    proof,
                    caller(responder, min_height),
                    permit,
                ));
            }
            Ok(Admitted::Prove(job, min_height)) => {
                tokio::spawn(self.clone().prove(job, caller(responder, min_height)));
            }
        }
    }

    fn client(request: &tonic::Extensions) -> Option<SocketAddr> {
        request
            .get::<tally_node::Caller>()
            .map(|caller| caller.address)
    }
}

impl Gateway {
    fn admit(&self, client: Option<SocketAddr>, body: CallBody) -> Result<Admitted, Refusal> {
        client.map_or(Ok(()), |connection| self.limits.count_call(connection))?;
        if self.draining.is_cancelled() {
            return Err(Refusal::new(Cause::Unavailable, "this gateway is stopping"));
        }
        let Request { min_height, call } = body.try_into()?;
        let limits = &self.limits;
        let (lane, allowance) = match call {
            Call::Submit { intent, proof } => {
                self.require_fit_to_order()?;
                let permit = limits.unordered.take_bytes(intent.len())?;
                return Ok(Admitted::Submit {
                    intent,
                    proof,
                    min_height,
                    permit,
                });
            }
            Call::Prove {
                intent,
                sealed_witness,
                ticket,
                own_proof_ms,
            } => {
                self.require_fit_to_order()?;
                // A proof that the ledger has no room for would be wasted.
                drop(limits.unordered.take_one()?);
                let permit = limits
                    .proving
                    .take_bytes(intent.len() + sealed_witness.len())?;
                return Ok(Admitted::Prove(
                    Job {
                        intent,
                        sealed_witness,
                        ticket,
                        own_proof_ms,
                        permit,
                    },
                    min_height,
                ));
            }
            Call::Genesis | Call::TIP
                if let Some(response) = self.answer_here(&call, min_height) =>
            {
                return Ok(Admitted::Answer(Box::new(response)));
            }
            Call::Block { .. } => (Lane::Blocks, &limits.block_reads),
            Call::Notes { wait_ms: 1.., .. } => (Lane::Reads, &limits.long_polls),
            _ => (Lane::Reads, &limits.reads),
        };
        let size = if let Call::Outcome { intent } = &call {
            intent.len()
        } else {
            0
        };
        Ok(Admitted::Forward(
            lane,
            call.at_least(min_height).into(),
            allowance.take_bytes(size)?,
        ))
    }

    fn answer_here(&self, call: &Call, min_height: u64) -> Option<Response> {
        let tip = self
            .chain
            .fresh_tip()
            .filter(|tip| tip.height >= min_height)?;
        let answer = match call {
            Call::Genesis => Answer::Genesis(self.genesis.clone()),
            _ => Answer::Header(tip.signed().clone()),
        };
        Some(Response {
            height: tip.height,
            answer,
        })
    }

    fn require_fit_to_order(&self) -> Result<(), Refusal> {
        self.unfit_to_order()
            .map_or(Ok(()), |why| Err(Refusal::new(Cause::Unavailable, why)))
    }

    pub(crate) fn refuse(&self, responder: Responder, refusal: impl Into<Refusal>) {
        let refusal = refusal.into();
        self.metrics.count(&refusal);
        responder.refuse(refusal);
    }
}
