//! Callers: how their calls become jobs or join one, and when they are told to wait elsewhere.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use tally_api::{Call, Cause, Pass, Refusal};
use tally_protocol::ChainTime;

use super::{
    Ending, JobId, Jobs, Unverified,
    job::{Author, Job, Order, SealedWitness, Sent, Source, Stage, Told, Waiter},
    look_up, no_pool, refuse,
    rivals::guess_if_asked_for,
};
use crate::{
    Caller,
    chain::ChainView,
    limits::{
        ACCEPT_AFTER, CALLERS_OF_JOB, JUNK_COST, LONGEST_JOB, QUEUED_REVIEW_PERIOD, REVIEW_PERIOD,
        RIVALS, RIVALS_OF_CLIENT,
    },
    outbox::{Asker, Outbox},
    placed::Placed,
};

impl<C: Caller> Jobs<C> {
    /// `call` is a `Prove` or a `Submit` of `intent`.
    pub fn take(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        asker: Asker<C>,
        mut intent: Placed,
        unverified: Option<Box<Unverified>>,
        (call, pass): (Call, Option<Box<Pass>>),
    ) {
        let (now, client) = (out.now, asker.client);
        let (source, patience_ms) = match call {
            Call::Prove {
                sealed_witness: sealed,
                ticket,
                own_proof_ms,
                anchor_height,
                patience_ms,
                ..
            } => {
                let witness = SealedWitness {
                    sealed,
                    anchor_height,
                    ticket,
                    own_proof_ms,
                };
                (Source::SealedWitness(Box::new(witness)), patience_ms)
            }
            Call::Submit {
                reference, proof, ..
            } => (Source::Proof(reference, proof), 0),
            _ => unreachable!("only these two calls make jobs"),
        };
        let patience = match patience_ms {
            0 => LONGEST_JOB,
            ms => LONGEST_JOB.min(Duration::from_millis(ms.into())),
        };
        guess_if_asked_for(chain, &mut intent);
        let came_at = chain.height().max(asker.min_height);
        let mut job = Job::new(intent, source, client, [now, now + patience], came_at);
        let waiter = Waiter {
            asker,
            sent: Sent::TheSource,
            until: job.witness().map(|_| now + ACCEPT_AFTER),
            own_proof: job.witness().and_then(SealedWitness::own_proof),
            is_owed: false,
        };
        let slot = job.slot();

        let copy = (self.table.at(&slot)).find_map(|(id, held)| Some((id, held.covers(&job)?)));
        if let Some((id, sent)) = copy {
            let held = &mut self.table[id];
            held.patience_ends = held.patience_ends.max(job.patience_ends);
            self.marked.push_back(id);
            self.join(out, id, Waiter { sent, ..waiter });
            self.advance(chain, out);
            return self.accept(chain, out, id);
        }
        // A late copy is owed its receipt or its "never", whatever is short.
        if is_decided(chain, &job.intent) {
            return look_up(chain, out, waiter.asker, &job.intent);
        }
        if ChainTime::from(job.intent.deadline).is_only_a_drills(chain.tip().clock_ms.into()) {
            let refusal = Refusal::new(Cause::Malformed, "this was signed in a drill");
            return refuse(chain, out, waiter.asker, refusal);
        }
        if let Some(refusal) = self.refusal_for(now, &job) {
            return refuse(chain, out, waiter.asker, refusal);
        }
        if let Some(pass) = pass {
            // Sound or not, it costs this thread a signature's check.
            self.junk.budget.spend(now, client, JUNK_COST);
            if pass.is_for(&self.keyring.network(), &job.intent) {
                job.author = Author::HasPass;
            }
        }
        if let Some(evicted) = self.evicted_by(&job) {
            let refusal = Refusal::new(Cause::RateLimited, "newer rivals have taken its place");
            self.give_up(chain, out, evicted, Ending::Refuse(refusal));
        }
        job.stage = Stage::waiting(unverified, None);
        job.waiters.push(waiter);
        self.admission.just_came += job.weight();
        self.insert(out, job);
    }

    pub(super) fn insert(&mut self, out: &mut Outbox<C>, job: Job<C>) -> JobId {
        out.watches.accounts.retain(out.now, job.slot().0);
        let id = self.table.insert(job);
        self.reviews.push_back((out.now + REVIEW_PERIOD, id));
        self.marked.push_back(id);
        id
    }

    fn refusal_for(&self, now: Instant, job: &Job<C>) -> Option<Refusal> {
        let no_pool = (job.witness()).and_then(|it| no_pool(self.pool_reach, it.own_proof_ms));
        if let Some(refusal) = no_pool.or_else(|| self.junk.refusal(now, job.client)) {
            return Some(refusal);
        }
        let why = match job.witness() {
            Some(_) => "this connection or account has its share of jobs under way",
            None => "the ledger is taking all that it can",
        };
        (!self.table.has_room_for(job)).then(|| Refusal::new(Cause::Overloaded, why))
    }

    /// A newcomer always gets a place, since it may be the owner's cancel. It takes one of its own
    /// client's, or else that of the oldest job that may be a stranger's. Jobs that have not started
    /// go first, and the very first goes last: it had no rival, so nobody has had it checked yet.
    fn evicted_by(&self, job: &Job<C>) -> Option<JobId> {
        let rivals = self.table.at(&job.slot());
        let own = rivals
            .clone()
            .filter(|(_, it)| it.client == job.client)
            .count();
        if own < RIVALS_OF_CLIENT && rivals.clone().count() < RIVALS {
            return None;
        }
        let candidates = rivals.enumerate().filter(|(_, (_, it))| {
            it.order() == Order::NotYet && (own < RIVALS_OF_CLIENT || it.client == job.client)
        });
        let evicted = candidates.min_by_key(|(place, (_, it))| {
            (
                it.is_promised(),
                it.author != Author::Anyone,
                !it.is_waiting(),
                *place == 0,
            )
        });
        evicted.map(|(_, (id, _))| id)
    }

    /// Answers from the table if it holds the intent, and else has a replica do so.
    pub fn await_outcome(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        asker: Asker<C>,
        intent: &Placed,
        wait: Duration,
    ) {
        let Some(id) = self.holding(intent) else {
            return look_up(chain, out, asker, intent);
        };
        let is_owed = self.table[id].told == Told::OnlyQueued;
        let waiter = Waiter {
            asker,
            sent: Sent::Nothing,
            until: Some(out.now + wait),
            own_proof: None,
            is_owed,
        };
        self.join(out, id, waiter);
        if wait.is_zero() || is_owed {
            self.accept(chain, out, id);
        }
    }

    /// The job of this intent that has got furthest.
    pub fn holding(&self, intent: &Placed) -> Option<JobId> {
        let rivals = self.table.at(&intent.slot);
        let copies = rivals.filter(|(_, job)| job.intent.id() == intent.id());
        (copies.max_by_key(|(_, job)| (job.is_owners(), job.proof().is_some(), !job.is_waiting())))
            .map(|(id, _)| id)
    }

    pub(super) fn join(&mut self, out: &mut Outbox<C>, id: JobId, waiter: Waiter<C>) {
        let waiters = &mut self.table[id].waiters;
        waiters.retain(|it| !it.asker.caller.is_gone());
        let short = (waiter.until).filter(|at| *at < out.now + QUEUED_REVIEW_PERIOD);
        self.short_waits.extend(short.map(|at| Reverse((at, id))));
        waiters.push(waiter);
        if waiters.len() <= CALLERS_OF_JOB {
            return;
        }
        // Whoever sent the job stays ahead of onlookers, and no client crowds out another.
        let calls_of = |client| {
            waiters
                .iter()
                .filter(|it| it.asker.client == client)
                .count()
        };
        let places = waiters.iter().enumerate();
        let (last, _) = (places.max_by_key(|(_, it)| (!it.is_sender(), calls_of(it.asker.client))))
            .expect("there are many");
        let Asker { caller, client, .. } = waiters.remove(last).asker;
        let why = "too many callers wait for this transaction";
        out.refuse(caller, client, Refusal::new(Cause::Overloaded, why));
    }
}

/// Its deadline or its nonce has passed.
fn is_decided(chain: &ChainView, intent: &Placed) -> bool {
    let (account, nonce) = &intent.slot;
    intent.deadline <= chain.tip().clock_ms
        || (chain.accounts.get(account)).is_some_and(|state| *nonce <= state.nonce)
}
