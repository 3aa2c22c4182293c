//! "Accepted" is a promise that a job goes on without its phone, and without any one gateway. So it
//! is said only once a peer keeps a copy, and the peer takes the job up if this gateway fails.

use std::time::Duration;

use tally_api::{
    ReplyBody,
    pb::{self, Bulletin, Promised, outcome_response::Outcome},
};
use tally_protocol::Intent;
use tally_timing::PROOF;

use super::{
    Blocks, Ending, JobId, Jobs,
    job::{Account, Job, Lineage, Order, Promise, Waiter},
    look_up,
    table::Rivals,
};
use crate::{
    Caller,
    chain::Chain,
    limits::{ACCEPT_AFTER, LONGEST_JOB, TICK},
    offers::millis,
    outbox::{Asker, Outbox},
};

impl<C: Caller> Jobs<C> {
    /// Answers the callers who are not to wait for the receipt, as far as they can be.
    pub(super) fn accept(&mut self, chain: &Chain, out: &mut Outbox<C>, id: JobId) {
        let (now, Some(job)) = (out.now, self.table.get(id)) else {
            return;
        };
        let is_far_back = job.ready_at() > Some(now + ACCEPT_AFTER);
        // A sender that hears nothing tries a second gateway by itself.
        let may_be_cut_off = self.blocks == Blocks::MaybeCutOff;
        // A job that is only held up on its way, and may run out of time, is not worth a promise.
        let ends = (job.patience_ends)
            .min(now + chain.time_until(now, job.intent.deadline).min(LONGEST_JOB));
        let may_last = job.ready_at().is_some() || ends > now + ACCEPT_AFTER;
        let is_due = |it: &Waiter<C>| match (it.until, it.is_sender) {
            (None, _) => false,
            (Some(at), true) => !may_be_cut_off && may_last && (is_far_back || at <= now + TICK),
            (Some(at), false) => at <= now + TICK,
        };
        // The answer carries the tip, which is old when this gateway has just woken from a pause.
        if !job.waiters.iter().any(is_due) || !chain.is_newest_known(now) {
            return;
        }
        // The kernel's checks come first, so that a phone which leaves misses no refusal. So does
        // the fate of a claim that is about to take the nonce.
        let is_outrun = (self.table.at(&job.slot()))
            .any(|(rival, it)| rival != id && it.intent.is_claim() && it.order() != Order::NotYet);
        // After a gap in the feed it may have committed unseen, until its account has been read again.
        let is_open = matches!(job.account, Account::Extended | Account::Unopened)
            || chain.is_undecided(&job.intent);
        let is_checked = job.footing.lineage >= Lineage::Owners && !is_outrun && is_open;
        if is_checked {
            self.promise(id);
        }
        let job = &mut self.table[id];
        let (is_safe, will_be) = match job.promise {
            _ if !is_checked => (false, false),
            Promise::Copied(copy) if self.peers.will_do(copy) => {
                (self.peers.is_confirmed(copy), true)
            }
            _ => (self.peers.is_alone(), self.peers.any_takes_copies()),
        };
        for waiter in std::mem::take(&mut job.waiters) {
            if is_due(&waiter) && is_safe {
                tell_accepted(chain, out, job, waiter.asker);
            } else if is_due(&waiter) && !will_be && !waiter.is_sender {
                look_up(chain, out, waiter.asker, &job.intent);
            } else {
                job.waiters.push(waiter);
            }
        }
    }

    /// It cannot commit without its ancestors, so they are promised with it.
    fn promise(&mut self, id: JobId) {
        let mut next = Some(id);
        while let Some(id) = next.filter(|it| !self.table[*it].is_promised()) {
            self.table[id].promise = Promise::Uncopied;
            match self.peers.is_alone() {
                true => self.owed_copies.push_back(id),
                false => self.to_copy.push_back(id),
            }
            next = self.best_parent(id);
        }
    }

    /// A wallet that pays while its claim is queued takes the claim's notes along, under the same
    /// nonce. Were the claim to commit first, the wallet might not be there to build the payment again.
    pub(super) fn would_break_a_promise(&self, id: JobId) -> bool {
        let job = &self.table[id];
        let is_promised_payment = |it: &Job<C>| it.is_promised() && !it.intent.is_claim();
        job.intent.is_claim()
            && (self.table.at(&job.slot()))
                .any(|(_, it)| is_promised_payment(it) && it.queued_since > job.queued_since)
    }

    /// The same for a payment that a peer promises. Nothing is kept of that, so its claims end now.
    fn yield_to(&mut self, chain: &Chain, out: &mut Outbox<C>, payment: &Promised) {
        let Ok(account) = payment.account[..].try_into() else {
            return;
        };
        let (slot, now, network) = ((account, payment.nonce), out.now, self.genesis.network());
        let is_older = |since| millis(now - since) > payment.waited_ms;
        for (dormant, _) in self.peers.dormant() {
            dormant.end_at(now, &slot, |it| {
                let intent = Intent::decode(&network, it.copy.intent.clone());
                is_older(it.queued_since) && intent.is_ok_and(|it| it.is_claim())
            });
        }
        for id in Rivals::from_slice(self.table.rivals(&slot)) {
            let job = &self.table[id];
            if job.intent.is_claim() && is_older(job.queued_since) && !job.is_sent() {
                self.give_up(chain, out, id, Ending::Decided);
            }
        }
    }

    pub fn hear_peer(
        &mut self,
        chain: Option<&Chain>,
        out: &mut Outbox<C>,
        from: u32,
        mut word: Bulletin,
    ) {
        let promised = std::mem::take(&mut word.promised);
        let confirmed = self.peers.hear(out.now, from, word);
        if let Some(chain) = chain {
            promised.iter().for_each(|it| self.yield_to(chain, out, it));
            (confirmed.into_iter()).for_each(|id| self.accept(chain, out, id));
            self.advance(chain, out);
        }
    }
}

fn tell_accepted<C: Caller>(chain: &Chain, out: &mut Outbox<C>, job: &Job<C>, asker: Asker<C>) {
    if asker.min_height > chain.height() {
        return look_up(chain, out, asker, &job.intent);
    }
    let for_proof = (job.ready_at()).map_or(Duration::ZERO, |at| at.duration_since(out.now));
    let response = pb::OutcomeResponse {
        height: chain.height(),
        outcome: Some(Outcome::Accepted(pb::Accepted {
            expected_wait_ms: millis(for_proof.max(PROOF)),
        })),
        tip: chain.signed.clone(),
    };
    out.reply(asker.caller, ReplyBody::Outcome(response));
}
