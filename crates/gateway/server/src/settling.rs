//! Gives each caller its transaction's outcome.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rayon::prelude::*;
use tally_api::{
    Call, Cause, Refusal, ReplyBody,
    pb::{OutcomeResponse, outcome_response::Outcome},
    serve::Responder,
};
use tally_node::metrics::Stage;
use tally_protocol::{CheckedHeader, IntentId, ListTree, Rejection, encode};

use crate::{Gateway, reads::Lane, waiting::Sent};

/// A transaction that no block has mentioned after this long, plus a block, is looked up instead.
const OVERDUE: Duration = Duration::from_secs(3);
/// Below this, sharing receipts out among threads costs more than it saves.
const RECEIPTS_PER_THREAD: usize = 4096;

pub(crate) struct Caller {
    pub responder: Responder,
    pub min_height: u64,
    pub arrived: Instant,
}

/// What to do when the replicas say that a transaction is undecided.
pub(crate) enum IfPending {
    Report,
    Refuse(Refusal),
    Then(Box<dyn FnOnce(Caller) + Send>),
}

impl Gateway {
    pub(crate) fn settle(
        self: &Arc<Self>,
        header: &CheckedHeader,
        transactions: &ListTree,
        rejected: &[(IntentId, Rejection)],
    ) {
        let mut waiting = self.waiting.lock();
        // Accepted first: one block can accept a transaction and reject its copy.
        let accepted = waiting.take_accepted(header.height, transactions.leaves());
        let rejected: Vec<_> = rejected
            .iter()
            .filter_map(|(id, why)| Some((waiting.take(*id)?, *why)))
            .collect();
        drop(waiting);

        for (sent, why) in rejected {
            let refusal = self.refusal_for(&sent, why);
            self.look_up(sent, header.height, refusal);
        }
        let now = Instant::now();
        for (_, sent) in &accepted {
            Stage::Commit.observe(now - sent.since);
            self.metrics
                .receipt_seconds
                .observe((now - sent.first_waiter().arrived).as_secs_f64());
        }
        let signed = encode(header.signed());
        accepted
            .into_par_iter()
            .with_min_len(RECEIPTS_PER_THREAD)
            .for_each(|(index, sent)| {
                let receipt = tally_protocol::Receipt::encode_with(
                    &signed,
                    index,
                    &transactions.path(index as usize),
                );
                self.hand_out(sent, header.height, receipt.into());
            });
    }

    fn hand_out(self: &Arc<Self>, sent: Sent<Caller>, height: u64, receipt: Bytes) {
        let intent = sent.intent.clone();
        for caller in sent.into_waiters() {
            if caller.min_height > height {
                // The receipt is right, but this gateway is behind the caller.
                self.ask_replicas(intent.clone(), caller, height, IfPending::Report);
            } else {
                let outcome = Some(Outcome::Committed(receipt.clone()));
                caller
                    .responder
                    .reply(ReplyBody::Outcome(OutcomeResponse { height, outcome }));
            }
        }
    }

    /// What to say of a rejected transaction that turns out to be undecided, if not just that.
    fn refusal_for(&self, sent: &Sent<Caller>, why: Rejection) -> Option<Refusal> {
        let cause = match why {
            Rejection::RevokedProver if self.chain.is_revoked(&sent.prover) => Cause::RevokedKey,
            Rejection::RevokedGateway => Cause::Unavailable,
            Rejection::UnknownEra | Rejection::Supply => Cause::Malformed,
            _ => return None,
        };
        Some(Refusal::new(cause, why))
    }

    /// When no blocks come, callers are let go at once, so that they can try another gateway.
    pub(crate) fn release_overdue(self: &Arc<Self>) {
        let patience = if self.chain.is_stalled() {
            Duration::ZERO
        } else {
            OVERDUE + self.genesis.block_interval()
        };
        let Some(cutoff) = Instant::now().checked_sub(patience) else {
            return;
        };
        let overdue = self.waiting.lock().take_sent_before(cutoff);
        for sent in overdue {
            self.look_up(sent, self.chain.height(), None);
        }
    }

    fn look_up(self: &Arc<Self>, sent: Sent<Caller>, height: u64, if_pending: Option<Refusal>) {
        let intent = sent.intent.clone();
        for caller in sent.into_waiters() {
            let if_pending = if_pending
                .clone()
                .map_or(IfPending::Report, IfPending::Refuse);
            self.ask_replicas(intent.clone(), caller, height, if_pending);
        }
    }

    /// Only a replica says "never", since only it can look in the transaction's 60 blocks.
    pub(crate) fn ask_replicas(
        self: &Arc<Self>,
        intent: Bytes,
        caller: Caller,
        height: u64,
        if_pending: IfPending,
    ) {
        let call = Call::Outcome { intent }.at_least(height.max(caller.min_height));
        let gateway = self.clone();
        self.read(Lane::Payments, call.into(), move |reply| {
            let pending = matches!(
                reply,
                ReplyBody::Outcome(OutcomeResponse {
                    outcome: Some(Outcome::Pending(_)),
                    ..
                })
            );
            match if_pending {
                IfPending::Refuse(refusal) if pending => gateway.refuse(caller.responder, refusal),
                IfPending::Then(next) if pending => next(caller),
                _ => caller.responder.reply(reply),
            }
        });
    }
}
