//! A call that was let in: whether it is sent away, and which part of the gateway takes it.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal, ReplyBody, pb};
use tally_protocol::VERSION;

use super::{Gateway, intake::Arrival};
use crate::{
    Caller, Decoded,
    limits::BLOCKS_AHEAD,
    listeners::Listener,
    outbox::{Asker, Purpose},
};

impl<C: Caller> Gateway<C> {
    pub(super) fn serve(&mut self, arrival: Arrival<C>) {
        self.out.backlog.reads_wait(self.out.reads.len());
        if let Some(refusal) = self.refusal_for(&arrival.call) {
            return self.out.refuse(arrival.caller, arrival.client, refusal);
        }
        let (
            now,
            Arrival {
                client,
                call,
                caller,
            },
        ) = (self.out.now, arrival);
        let Decoded {
            request,
            intent,
            unverified,
            ..
        } = call;
        let (min_height, out) = (request.min_height, &mut self.out);
        let asker = Asker {
            caller,
            client,
            min_height,
        };
        let wait = |wait_ms: u32| Duration::from_millis(wait_ms.into());
        match (request.call, intent, &self.chain) {
            (call @ (Call::Prove { .. } | Call::Submit { .. }), Some(intent), Some(chain)) => {
                self.jobs
                    .take(chain, out, asker, intent, unverified, (call, request.pass));
                self.jobs.advance(chain, out);
            }
            (Call::Outcome { wait_ms, .. }, Some(intent), Some(chain)) => {
                self.jobs
                    .await_outcome(chain, out, asker, &intent, wait(wait_ms));
            }
            (
                Call::Notes {
                    tag,
                    from_position: from,
                    limit,
                    wait_ms,
                },
                _,
                chain,
            ) => {
                // Only an answer's header shows the caller that its position may be from lost blocks.
                let is_outdated = request.restored_ms.is_some_and(|it| it < self.restored_ms);
                let wait_ms = if is_outdated { 0 } else { wait_ms };
                let listener = Listener {
                    asker,
                    tag,
                    from,
                    limit,
                    until: now + wait(wait_ms),
                };
                self.listeners.serve(chain.as_ref(), out, listener);
            }
            (Call::TIP, _, Some(chain)) if chain.can_answer(now, min_height) => {
                let (height, header) = (chain.height(), chain.signed.clone());
                out.reply(
                    asker.caller,
                    ReplyBody::Header(pb::GetHeaderResponse { height, header }),
                );
            }
            (Call::Genesis, _, Some(chain)) if chain.can_answer(now, min_height) => {
                let mut reply = self.genesis_reply.clone();
                if let ReplyBody::Genesis(response) = &mut reply {
                    response.height = chain.height();
                    response.charter = tally_api::charter_bytes(&self.keyring);
                    response.least_release = chain.requirements.least_release.into();
                    if let Some(rulebook) = &chain.requirements.rulebook {
                        response.rulebook = tally_protocol::encode(rulebook).into();
                    }
                }
                out.reply(asker.caller, reply);
            }
            (call @ Call::Header { .. }, ..) if request.skips_store => {
                let mut request = call.at_least(min_height);
                request.skips_store = true;
                out.forward(asker.caller, client, request);
            }
            (call, ..) if self.intake.gate.is_payers_read(&call) => {
                let purpose = Purpose::RelayToPayer(asker.caller, client);
                out.ask(client, call.at_least(min_height), purpose);
            }
            (call, ..) => out.forward(asker.caller, client, call.at_least(min_height)),
        }
    }

    fn refusal_for(&self, call: &Decoded) -> Option<Refusal> {
        let (is_transaction, block) = match &call.request.call {
            Call::Prove { anchor_height, .. } => (true, *anchor_height),
            Call::Submit { reference, .. } => (true, Some(reference.height)),
            _ => (false, None),
        };
        let draw = call.intent.as_ref().map_or(u8::MAX, |it| it.slot.0[0]);
        if let Some(unfit) = (self.fitness.sends_away(self.out.now, draw))
            .filter(|it| is_transaction || it.affects_reads())
        {
            return Some(unfit.refusal());
        }
        let chain = self.chain.as_ref().filter(|_| is_transaction)?;
        let highest = chain.height().max(self.replicas.highest().unwrap_or(0));
        let needed = call.request.min_height.max(block.unwrap_or(0));
        let (cause, why) = match chain.tip().version {
            ..VERSION => (
                Cause::Unavailable,
                "the network has not been upgraded to version 2 yet".to_owned(),
            ),
            _ if needed <= highest + BLOCKS_AHEAD => return None,
            // It cannot tell where the chain is, and the caller should leave it.
            _ if self.replicas.reachable() == 0 => (
                Cause::Unavailable,
                "this gateway reaches no replica".to_owned(),
            ),
            _ => (
                Cause::Behind,
                format!("the chain is at block {highest}, and the call needs {needed}"),
            ),
        };
        Some(Refusal::new(cause, why))
    }
}
