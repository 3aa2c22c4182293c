//! "Accepted" is a promise that a job goes on without its phone, and without any gateway. So it is said
//! only once a block has reserved the job's nonce, and never of a job whose time may run out in the pool.

use std::time::{Duration, Instant};

use tally_api::{
    Cause, Refusal, ReplyBody,
    pb::{self, outcome_response::Outcome},
};
use tally_pool_link::{STALE_BLOCKS, TAKEN_ALONG, longest_promise};
use tally_protocol::{MAX_RESERVATIONS_OF_ACCOUNT, Reserve};
use tally_timing::RETRY_PAUSE;

use super::{
    Blocks, JobId, Jobs,
    job::{Account, Job, Lineage, Promise, Told, Waiter, lasts_until},
    look_up, refuse,
    rivals::is_held_back,
};
use crate::{
    Caller,
    chain::ChainView,
    fitness::PoolReach,
    limits::{ACCEPT_AFTER, SHORTEST_PROMISE, TICK},
    offers::millis,
    outbox::{Asker, Outbox},
};

/// What keeps a gateway from asking for any reservation. The first that applies is named.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("no blocks are coming")]
    NoBlocks,
    #[error("its proved transactions queue for the log")]
    LogQueue,
    #[error("the leader takes no reservations, as before `tally upgrade --finish`")]
    NoCredit,
    #[error("the rulebook has just changed")]
    NewRules,
    #[error("no majority of the replicas stores its jobs in time")]
    NotStored,
}

/// What can be said of a job that has not ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// Nothing, so its sender waits on. It is unchecked, or only held up on its way, and another gateway may do better.
    Unclear,
    /// It must wait, with no promise. Silence would have its sender copy it to gateways that can do no more.
    Queued,
    /// It lacks only its reservation.
    Reservable,
    Accepted,
}

impl<C: Caller> Jobs<C> {
    pub(super) fn obstacle(&self, chain: &ChainView, now: Instant) -> Option<Obstacle> {
        let obstacles = [
            (!chain.is_moving(now, &self.keyring), Obstacle::NoBlocks),
            (self.log_queue.stands(now), Obstacle::LogQueue),
            (!self.orders.has_credit(), Obstacle::NoCredit),
            (!is_by_the_rules(chain, chain.height()), Obstacle::NewRules),
            (!self.orders.has_room(), Obstacle::NotStored),
        ];
        (obstacles.into_iter()).find_map(|(applies, why)| applies.then_some(why))
    }

    /// With the time for which one or another has stood.
    pub fn lasting_obstacle(
        &self,
        chain: Option<&ChainView>,
        now: Instant,
    ) -> Option<(Obstacle, Duration)> {
        let obstacle = chain.map_or(Some(Obstacle::NoBlocks), |it| self.obstacle(it, now))?;
        Some((obstacle, now - self.could_promise_at))
    }

    /// Answers the callers who are not to wait for the receipt, as far as they can be.
    pub(super) fn accept(&mut self, chain: &ChainView, out: &mut Outbox<C>, id: JobId) {
        let (now, blocks, Some(job)) = (out.now, self.blocks, self.table.get(id)) else {
            return;
        };
        let is_far_back = is_held_back(chain, job) || job.ready_at() > Some(now + ACCEPT_AFTER);
        let is_due = |it: &Waiter<C>| match it.is_sender() {
            // One that hears nothing tries a second gateway by itself.
            true if blocks == Blocks::MaybeCutOff => false,
            true => it.has_waited(now) || (is_far_back && it.until.is_some()),
            false => it.has_waited(now) || it.is_owed,
        };
        let is_wanted = job.waiters.iter().any(is_due) || job.promise == Promise::Inherited;
        // The answer carries the tip, which is old when this gateway has just woken from a pause.
        if !is_wanted || !chain.is_newest_known(now) {
            return;
        }
        let (standing, wait) = (self.standing(chain, now, id), job.wait_for_proof(now));
        // With no row it may have committed unseen. In an outage its sender still hears that it is queued.
        let rows_are_late = out.watches.are_late(now);
        let is_open =
            is_undecided(chain, job) || (job.account == Account::Awaited && rows_are_late);
        let is_stalled = self.pool_reach == PoolReach::LostByAll
            || (blocks == Blocks::Outage && job.ancestry.lineage >= Lineage::Owners);
        let may_yet_be_accepted = self.is_fit(chain, now, id);
        // The receipt of one that is in a batch comes before any grant would.
        if standing == Standing::Reservable && !job.is_sent() {
            self.reserve(chain, now, id);
        }
        let job = &mut self.table[id];
        for waiter in std::mem::take(&mut job.waiters) {
            let proves_sooner = waiter.own_proof.is_some_and(|own| own < wait);
            let must_stay = match standing {
                Standing::Unclear => is_stalled,
                Standing::Queued => true,
                // Behind a slow link of its own, a second call would only delay the receipt.
                Standing::Reservable => is_stalled || (waiter.has_waited(now) && !rows_are_late),
                Standing::Accepted => false,
            };
            if !is_due(&waiter) {
                job.waiters.push(waiter);
            } else if waiter.is_sender() && is_open && (must_stay || proves_sooner) {
                job.told = match may_yet_be_accepted && !proves_sooner {
                    true => Told::OnlyQueued,
                    false => Told::Nothing,
                };
                refuse(chain, out, waiter.asker, still_queued(wait));
            } else if standing == Standing::Accepted {
                job.told = Told::Nothing;
                tell_accepted(chain, out, job, waiter.asker);
            } else if !waiter.is_sender() && waiter.has_waited(now) {
                look_up(chain, out, waiter.asker, &job.intent);
            } else {
                job.waiters.push(waiter);
            }
        }
    }

    fn standing(&self, chain: &ChainView, now: Instant, id: JobId) -> Standing {
        let (job, obstacle) = (&self.table[id], self.obstacle(chain, now));
        let unpromised = match job.ready_at().is_some() || obstacle == Some(Obstacle::LogQueue) {
            true => Standing::Queued,
            false => Standing::Unclear,
        };
        if is_held_back(chain, job) {
            return Standing::Queued;
        }
        if self.has_reserved_rival(chain, job) {
            return unpromised;
        }
        // The kernel's checks come first, so that a phone which leaves misses no refusal.
        if job.ancestry.lineage < Lineage::Owners {
            return Standing::Unclear;
        }
        if is_lone_claim(chain, now, job) {
            return unpromised;
        }
        if !is_undecided(chain, job) || !job.ancestry.is_sure || self.is_contested(chain, job) {
            return Standing::Unclear;
        }
        match obstacle {
            Some(Obstacle::NoBlocks) => Standing::Unclear,
            _ if !self.is_fit(chain, now, id) => unpromised,
            _ if is_reserved(chain, now, job) => Standing::Accepted,
            None if self.may_reserve(chain, now, id) => Standing::Reservable,
            _ => unpromised,
        }
    }

    /// Whether it should commit if it keeps its nonce. The kernel does not check the era that an approval names.
    fn is_fit(&self, chain: &ChainView, now: Instant, id: JobId) -> bool {
        let job = &self.table[id];
        (job.is_promised() || !job.may_be_quoted_soon(now))
            && job.ancestry.is_in_time
            && self.is_in_time(chain, now, id)
            && job.intent.newest_era <= Some(self.keyring.era_of(chain.tip().next_position()))
            && !is_lone_claim(chain, now, job)
    }

    /// Whether its own proof and its ancestors' should come well within its time.
    pub(super) fn is_in_time(&self, chain: &ChainView, now: Instant, id: JobId) -> bool {
        let job = &self.table[id];
        let most = longest_promise((job.time_left(chain, now)).saturating_sub(self.margin.extra()));
        let fits = |it: &Job<C>| it.is_proved_within(now, most);
        match job.account {
            Account::Extended => fits(job),
            // The pool takes only a few along. Any below those were judged for the last of them.
            _ => (self.line(id).take(TAKEN_ALONG + 2)).all(|it| fits(&self.table[it])),
        }
    }

    /// The job, and then its ancestors in the table.
    fn line(&self, id: JobId) -> impl Iterator<Item = JobId> {
        std::iter::successors(Some(id), |id| {
            let parents = self.table.parents(&self.table[*id].intent);
            let with_witness = parents.filter(|(_, it)| it.witness().is_some());
            let best = with_witness.max_by_key(|(_, it)| it.is_owners());
            best.map(|(id, _)| id)
        })
    }

    /// Whether its reservation would be of use, and the ledger has no standing reason to refuse it.
    fn may_reserve(&self, chain: &ChainView, now: Instant, id: JobId) -> bool {
        let (account, nonce) = self.table[id].slot();
        let depth = (chain.accounts.get(&account)).map_or(u64::MAX, |it| nonce - it.nonce);
        chain.time_until(now, self.table[id].intent.deadline) > SHORTEST_PROMISE
            && depth <= MAX_RESERVATIONS_OF_ACCOUNT as u64
            && !chain.accounts.is_contested(&account)
            && (self.line(id).map(|it| &self.table[it])).all(|it| {
                is_by_the_rules(chain, it.came_at) || chain.accounts.reserves(&it.intent).is_some()
            })
    }

    /// It cannot commit without its ancestors, so they are reserved with it.
    fn reserve(&mut self, chain: &ChainView, now: Instant, id: JobId) {
        let line = self.line(id).filter(|it| {
            let job = &self.table[*it];
            job.is_owners() && !is_reserved(chain, now, job)
        });
        for id in Vec::from_iter(line).into_iter().rev() {
            let job = &mut self.table[id];
            if !job.orders_now(chain, now) {
                continue;
            }
            let (intent, witness) = (&job.intent, job.witness().expect("the line has no others"));
            let waited_ms = millis(now - job.queued_since).into();
            let reserve = Reserve {
                account: intent.account(),
                nonce: intent.nonce(),
                intent: intent.id(),
                old: Reserve::half(&intent.old_commitment),
                new: Reserve::half(&intent.new_commitment),
                until: job.ends_at(chain, now),
                order_by: 0,
                asked_at: chain.clock_ms(now).saturating_sub(waited_ms),
                checked_at: checked_at(job.came_at),
                keys: intent.keys,
            };
            let stored = pb::StoredJob {
                intent: intent.bytes().clone(),
                sealed_witness: witness.sealed.clone(),
                anchor_height: witness.anchor_height,
            };
            self.orders.reserve(reserve, stored);
            let waits = job.waiters.iter().filter(|it| it.is_sender());
            let ends = waits
                .filter_map(|it| it.until)
                .filter(|at| *at > now + TICK);
            (self.short_waits).extend(ends.map(|at| std::cmp::Reverse((at, id))));
        }
    }
}

fn is_undecided<C>(chain: &ChainView, job: &Job<C>) -> bool {
    job.account == Account::Extended || chain.is_undecided(&job.intent)
}

/// A claim may have to yield to a payment, so it is reserved only with one that is built on it.
fn is_lone_claim<C>(chain: &ChainView, now: Instant, job: &Job<C>) -> bool {
    job.intent.is_claim && !is_reserved(chain, now, job)
}

/// For as long as its callers want it, or all but a moment.
fn is_reserved<C>(chain: &ChainView, now: Instant, job: &Job<C>) -> bool {
    (chain.accounts.reserves(&job.intent))
        .is_some_and(|it| lasts_until(it.until, job.ends_at(chain, now)))
}

/// The oldest block by whose rules the pool may check a job that came at this height.
fn checked_at(came_at: u64) -> u64 {
    came_at.saturating_sub(STALE_BLOCKS)
}

fn is_by_the_rules(chain: &ChainView, came_at: u64) -> bool {
    let replaced = chain.requirements.former_rulebooks.last();
    replaced.is_none_or(|(_, at)| checked_at(came_at) >= *at)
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

fn tell_accepted<C: Caller>(chain: &ChainView, out: &mut Outbox<C>, job: &Job<C>, asker: Asker<C>) {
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
