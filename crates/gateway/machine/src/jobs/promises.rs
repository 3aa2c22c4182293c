//! "Accepted" is a promise that a job goes on without its phone, and without any one gateway. So it
//! is said only once a peer keeps a copy, and the peer takes the job up if this gateway fails.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tally_api::{
    ReplyBody,
    pb::{self, Bulletin, JobCopy, Promised, outcome_response::Outcome},
};
use tally_protocol::{Hash, Intent, Reference};
use tally_timing::PROOF;

use super::{
    Blocks, Ending, JobId, Jobs,
    job::{Account, Job, Lineage, Order, Promise, Source, Stage, Waiter, Witness},
    look_up,
    table::Rivals,
};
use crate::{
    Caller, Client,
    chain::Chain,
    limits::{ACCEPT_AFTER, LONGEST_JOB, TAKE_UP_PERIOD, TAKEN_UP_AT_ONCE, TICK},
    offers::millis,
    outbox::{Asker, Outbox},
    peers::{Peers, Sleeper},
};

/// The client of jobs that were taken up from other gateways.
const PEERS: Client = Client::Connection(u64::MAX - 1);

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
        let job = &mut self.table[id];
        if is_checked && job.promise == Promise::None {
            job.promise = Promise::Uncopied;
            self.to_copy.push_back(id);
        }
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

    /// Gives peers the copies that they have room for, each after those of its ancestors.
    pub fn send_copies(&mut self, chain: &Chain, now: Instant) {
        if self.peers.take_voided() {
            for id in self.table.ids() {
                let promise = &mut self.table[id].promise;
                if matches!(*promise, Promise::Copied(copy) if !self.peers.counts(copy)) {
                    *promise = Promise::Uncopied;
                    self.to_copy.push_back(id);
                }
            }
        }
        while let Some(&id) = self.to_copy.front() {
            if (self.table.get(id)).is_some_and(|job| job.promise == Promise::Uncopied) {
                let parents = (self.best_parent(id)).and_then(|it| self.kept_at(it));
                let Some(peer) = self.peers.choose(&self.table[id].slot().0, parents) else {
                    return;
                };
                let line = std::iter::successors(Some(id), |id| self.best_parent(*id));
                let missing: Vec<_> = line
                    .take_while(|it| self.kept_at(*it) != Some(peer))
                    .collect();
                for id in missing.into_iter().rev() {
                    let job = &mut self.table[id];
                    let copy = copy_of(chain, now, job);
                    if !job.intent.is_claim() {
                        let payment = Promised {
                            account: job.slot().0.to_vec().into(),
                            nonce: job.slot().1,
                            waited_ms: copy.waited_ms,
                        };
                        self.peers.announce(now, &payment);
                    }
                    job.promise = Promise::Copied(self.peers.send(peer, id, copy));
                }
            }
            self.to_copy.pop_front();
        }
    }

    fn best_parent(&self, id: JobId) -> Option<JobId> {
        let parents = self.table.parents(&self.table[id].intent);
        // A witness outlives a proof.
        let best = parents.max_by_key(|(_, it)| (it.is_owners, it.witness().is_some()));
        best.map(|(id, _)| id)
    }

    fn kept_at(&self, id: JobId) -> Option<u32> {
        match self.table[id].promise {
            Promise::Copied(copy) => Some(copy.peer),
            _ => None,
        }
    }

    /// Takes up some of the jobs of peers that have failed, and leaves those of any that is back.
    /// Returns when to go on, if there may be more.
    pub fn stand_in(&mut self, out: &mut Outbox<C>) -> Option<Instant> {
        let (mut peers, mut left) = (
            std::mem::replace(&mut self.peers, Peers::new(0)),
            TAKEN_UP_AT_ONCE,
        );
        let can_take_up = peers.can_take_up();
        for (dormant, is_absent) in peers.dormant() {
            while left > 0
                && !is_absent
                && let Some(sleeper) = dormant.put_back()
            {
                left -= 1;
                sleeper.job.take().inspect(|id| self.put_back(out, *id));
            }
            while left > 0
                && can_take_up
                && let Some(sleeper) = dormant.wake(is_absent)
            {
                left -= 1;
                sleeper.job = self.take_up(out, sleeper);
            }
        }
        self.peers = peers;
        (left == 0).then_some(out.now + TAKE_UP_PERIOD)
    }

    fn take_up(&mut self, out: &mut Outbox<C>, sleeper: &Sleeper) -> Option<JobId> {
        let copy = &sleeper.copy;
        let intent = Intent::decode(&self.genesis.network(), copy.intent.clone()).ok()?;
        let (source, unverified) = if copy.proof.is_empty() {
            let witness = Witness {
                sealed: copy.sealed_witness.clone(),
                anchor_height: copy.anchor_height,
                ticket: Bytes::new(),
                own_proof_ms: 0,
            };
            (Source::Witness(Box::new(witness)), None)
        } else {
            let reference = Reference {
                height: copy.reference_height,
                hash: Hash(copy.reference_hash[..].try_into().ok()?),
            };
            let unverified = super::unverified(intent.clone(), reference, copy.proof.clone());
            (
                Source::Proof(reference, copy.proof.clone()),
                Some(unverified),
            )
        };
        let job = Job {
            stage: Stage::waiting(unverified, None),
            promise: Promise::Uncopied,
            is_owners: true,
            queued_since: sleeper.queued_since,
            ..Job::new(intent.into(), source, PEERS, [out.now, sleeper.ends])
        };
        let known = self.table.at(&job.slot()).find(|(_, it)| it.covers(&job));
        let Some((id, _)) = known else {
            self.totals.taken += 1;
            self.totals.taken_up += 1;
            return Some(self.insert(out.now, job));
        };
        // Its phone has sent it again, to the back of the queue.
        let known = &mut self.table[id];
        known.patience_ends = known.patience_ends.max(job.patience_ends);
        if known.promise == Promise::None {
            known.promise = Promise::Uncopied;
            self.to_copy.push_back(id);
        }
        if known.ready_at() > Some(out.now + ACCEPT_AFTER)
            && job.queued_since + ACCEPT_AFTER < known.queued_since
        {
            known.queued_since = job.queued_since;
            self.start_again(out, id, None);
        }
        None
    }

    /// Spares a second proof, unless somebody here has come to rely on the job.
    fn put_back(&mut self, out: &mut Outbox<C>, id: JobId) {
        let is_spare = |job: &Job<C>| {
            job.proof().is_none()
                && job.waiters.is_empty()
                && self.table.children(&job.intent).next().is_none()
        };
        if self.table.get(id).is_some_and(is_spare) {
            self.remove(out, id);
        }
    }
}

fn copy_of<C>(chain: &Chain, now: Instant, job: &Job<C>) -> JobCopy {
    // The chain clock is known only roughly.
    let to_deadline = (chain.time_until(now, job.intent.deadline)).saturating_add(ACCEPT_AFTER);
    let mut copy = JobCopy {
        intent: job.intent.bytes().clone(),
        waited_ms: millis(now - job.queued_since),
        time_left_ms: millis(to_deadline.min(job.patience_ends - now)),
        ..JobCopy::default()
    };
    match &job.source {
        Source::Witness(it) => {
            (copy.sealed_witness, copy.anchor_height) = (it.sealed.clone(), it.anchor_height);
        }
        Source::Proof(reference, proof) => {
            (copy.proof, copy.reference_height) = (proof.clone(), reference.height);
            copy.reference_hash = reference.hash.0.to_vec().into();
        }
    }
    copy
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
