//! "Accepted" is a promise that a job goes on without its phone, and without any gateway.

use std::time::{Duration, Instant};

use tally_api::{
    Cause, Refusal, ReplyBody,
    pb::{self, outcome_response::Outcome},
};
use tally_pool_link::{Command, TAKEN_ALONG, longest_promise};
use tally_timing::{HICCUP, RETRY_PAUSE};

use super::{
    JobId, Jobs,
    job::{Account, Job},
    look_up, pool_id, refuse,
    rules::{less_margin, time_for_pool},
    table::Rivals,
};
use crate::{
    Caller,
    chain::Chain,
    limits::TICK,
    offers::millis,
    outbox::{Asker, Outbox},
};

/// What keeps a gateway from saying "accepted" of any job. The first that applies is named.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("no blocks are coming")]
    NoBlocks,
    #[error("its proved transactions queue for the log")]
    LogQueue,
    #[error("the leader takes no reservations")]
    NoCredit,
}

impl<C: Caller> Jobs<C> {
    pub(super) fn obstacle(&self, chain: &Chain, now: Instant) -> Option<Obstacle> {
        let obstacles = [
            (!chain.is_moving(now, &self.keyring), Obstacle::NoBlocks),
            (self.log_queue.stands(now), Obstacle::LogQueue),
            (true, Obstacle::NoCredit),
        ];
        (obstacles.into_iter()).find_map(|(applies, why)| applies.then_some(why))
    }

    /// With the time for which one or another has stood.
    pub fn lasting_obstacle(
        &self,
        chain: Option<&Chain>,
        now: Instant,
    ) -> Option<(Obstacle, Duration)> {
        let obstacle = chain.map_or(Some(Obstacle::NoBlocks), |it| self.obstacle(it, now))?;
        Some((obstacle, now - self.could_promise_at))
    }

    /// Answers the callers who are not to wait for the receipt, as far as they can be.
    pub(super) fn accept(&mut self, chain: &Chain, out: &mut Outbox<C>, id: JobId) {
        let (now, Some(job)) = (out.now, self.table.get_mut(id)) else {
            return;
        };
        for waiter in std::mem::take(&mut job.waiters) {
            let is_due = waiter.until.is_some_and(|at| at <= now + TICK);
            if is_due && !waiter.is_sender {
                look_up(chain, out, waiter.asker, &job.intent);
            } else if is_due && job.ready_at().is_some() {
                refuse(
                    chain,
                    out,
                    waiter.asker,
                    still_queued(job.wait_for_proof(now)),
                );
            } else {
                job.waiters.push(waiter);
            }
        }
    }

    /// Only one job of a nonce commits. One that is still being checked may be the owner's too.
    pub(super) fn is_contested(&self, job: &Job<C>) -> bool {
        self.table.at(&job.slot()).any(|(_, it)| {
            it.intent.id() != job.intent.id()
                && (it.is_owners || !it.is_waiting())
                && !it.may_yield()
        })
    }

    pub(super) fn mark_rivals(&mut self, id: JobId) {
        let rivals = self.table.rivals(&self.table[id].slot());
        self.marked.extend(rivals.iter().filter(|it| **it != id));
    }

    /// The job, and then its ancestors in the table.
    pub(super) fn line(&self, id: JobId) -> impl Iterator<Item = JobId> {
        std::iter::successors(Some(id), |id| self.best_parent(*id))
    }

    fn best_parent(&self, id: JobId) -> Option<JobId> {
        let parents = self.table.parents(&self.table[id].intent);
        let with_witness = parents.filter(|(_, it)| it.witness().is_some());
        let best = with_witness.max_by_key(|(_, it)| it.is_owners);
        best.map(|(id, _)| id)
    }

    /// Whether its own proof and its ancestors' should come well within its time.
    pub(super) fn is_in_time(&self, chain: &Chain, now: Instant, id: JobId) -> bool {
        let job = &self.table[id];
        let most = longest_promise((job.time_left(chain, now)).saturating_sub(self.margin.extra()));
        let fits =
            |it: &Job<C>| it.wait_for_proof(now) <= most && it.ready_by() <= Some(now + most);
        match job.account {
            Account::Extended => fits(job),
            // The pool takes only a few along. Any below those were judged for the last of them.
            _ => (self.line(id).take(TAKEN_ALONG + 2)).all(|it| fits(&self.table[it])),
        }
    }

    pub(super) fn tell_of_promise(&self, chain: &Chain, out: &mut Outbox<C>, id: JobId) {
        let (job, margin) = (&self.table[id], self.margin.extra());
        let needed_in = job.needed_by(chain).map(|it| chain.time_until(out.now, it));
        out.commands.push(Command::Promise {
            job: pool_id(id),
            time_left: time_for_pool(chain, out.now, job, margin),
            needed_in: needed_in.map(|it| less_margin(it, margin)),
        });
    }

    /// A promised job needs its ancestors' proofs in its own time. No copy or journal says so, and a
    /// dispatcher sees it only in a chain that came to it whole and was checked in order.
    pub(super) fn hurry_parents(&mut self, chain: &Chain, out: &mut Outbox<C>, id: JobId) {
        let (now, job) = (out.now, &self.table[id]);
        let own = job.is_promised().then(|| end_of(chain, now, job));
        let Some(need) = own.into_iter().chain(job.needed_by(chain)).min() else {
            return;
        };
        let parents = self.table.parents(&job.intent);
        let later = parents.filter(|(_, it)| it.needed_by(chain).is_none_or(|it| need < it));
        for parent in Rivals::from_iter(later.map(|it| it.0)) {
            let job = &mut self.table[parent];
            job.needed_by = Some(need);
            if need < end_of(chain, now, job) {
                self.marked.push_back(parent);
                if job.is_promised() && job.is_pooled() {
                    self.tell_of_promise(chain, out, parent);
                }
            }
        }
    }
}

/// When its time is over, on the chain clock. It is rounded down, so that a chain of jobs with about
/// the same end is not gone through again for each.
fn end_of<C>(chain: &Chain, now: Instant, job: &Job<C>) -> u64 {
    let beyond_patience = chain.time_until(now, job.intent.deadline) - job.time_left(chain, now);
    let end = job.intent.deadline - beyond_patience.as_millis() as u64;
    end - end % HICCUP.as_millis() as u64
}

/// The job keeps its place, since the pool may grow. Its caller learns the wait, and stays or proves.
fn still_queued(wait: Duration) -> Refusal {
    let why = "it is queued, but this gateway cannot promise that it will commit";
    Refusal {
        is_queued: true,
        expected_wait_ms: millis(wait),
        ..Refusal::new(Cause::PoolFull, why).with_retry_after(wait.min(RETRY_PAUSE))
    }
}

fn tell_accepted<C: Caller>(chain: &Chain, out: &mut Outbox<C>, job: &Job<C>, asker: Asker<C>) {
    if asker.min_height > chain.height() {
        return look_up(chain, out, asker, &job.intent);
    }
    let response = pb::OutcomeResponse {
        height: chain.height(),
        outcome: Some(Outcome::Accepted(pb::Accepted {
            expected_wait_ms: millis(job.wait_for_proof(out.now)),
        })),
        tip: chain.signed.clone(),
        ..Default::default()
    };
    out.reply(asker.caller, ReplyBody::Outcome(response));
}
