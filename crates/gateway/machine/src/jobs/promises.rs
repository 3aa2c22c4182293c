//! "Accepted" is a promise that a job goes on without its phone, and without any one gateway. So it
//! is said only once a peer keeps a copy, and the peer takes the job up if this gateway fails.
//! Nor is it said of a job whose time may run out in the pool's queue.

use std::time::{Duration, Instant};

use tally_api::{
    Cause, Refusal, ReplyBody,
    pb::{self, Bulletin, outcome_response::Outcome},
};
use tally_pool_link::{Command, TAKEN_ALONG, longest_promise};
use tally_timing::{HICCUP, RETRY_PAUSE};

use super::{
    Blocks, JobId, Jobs, Obstacle,
    job::{Account, Job, Lineage, Promise, Waiter},
    look_up, pool_id, refuse,
    rules::{less_margin, time_for_pool},
    table::Rivals,
};
use crate::{
    Caller,
    chain::Chain,
    fitness::PoolReach,
    limits::{ACCEPT_AFTER, HOLD_WATCH, TICK},
    offers::millis,
    outbox::{Asker, Outbox},
    peers::{Grip, slot_of},
};

impl<C: Caller> Jobs<C> {
    /// Answers the callers who are not to wait for the receipt, as far as they can be.
    pub(super) fn accept(&mut self, chain: &Chain, out: &mut Outbox<C>, id: JobId) {
        let (now, Some(job)) = (out.now, self.table.get(id)) else {
            return;
        };
        let is_far_back = job.ready_at() > Some(now + ACCEPT_AFTER);
        let wait = job.wait_for_proof(now);
        // A sender that hears nothing tries a second gateway by itself.
        let may_be_cut_off = self.blocks == Blocks::MaybeCutOff;
        let is_due = |it: &Waiter<C>| match (it.until, it.is_sender) {
            (None, _) => false,
            (Some(at), true) => !may_be_cut_off && (is_far_back || at <= now + TICK),
            (Some(at), false) => at <= now + TICK,
        };
        // The answer carries the tip, which is old when this gateway has just woken from a pause.
        if !job.waiters.iter().any(is_due) || !chain.is_newest_known(now) {
            return;
        }
        // With no row it may have committed unseen. In an outage its sender still hears that it is queued.
        let is_undecided = job.account == Account::Extended || chain.is_undecided(&job.intent);
        let is_open =
            is_undecided || (job.account == Account::Awaited && out.watches.are_late(now));
        // The kernel's checks come first, so that a phone which leaves misses no refusal.
        let is_owners = job.footing.lineage >= Lineage::Owners && is_open;
        let is_checked =
            is_owners && is_undecided && job.footing.is_sure && !self.is_contested(now, job);
        let is_wait_known = job.is_promised() || !job.may_be_quoted_soon(now);
        let is_in_time = is_wait_known && job.footing.is_in_time && self.is_in_time(chain, now, id);
        // One that is only held up on its way has no wait to tell of.
        let is_queued = job.ready_at().is_some();
        let is_too_late = is_queued && is_checked && !is_in_time;
        // A claim is promised only with a payment that is built on it.
        let is_lone_claim =
            job.intent.is_claim && !(job.is_promised() && job.grip() == Some(Grip::Firm));
        let is_queued_claim = is_queued && is_owners && is_lone_claim;
        // The kernel does not check the era that an approval names.
        let has_known_era =
            job.intent.newest_era <= Some(self.keyring.era_of(chain.tip().next_position()));
        // Its check, or an ancestor's, may have been of the old rules.
        let is_from_a_pause = self.paused_until.is_some_and(|until| {
            let line = self.line(id).map(|it| &self.table[it]);
            line.take_while(|it| !it.is_promised())
                .any(|it| it.arrived < until)
        });
        let obstacle = (self.obstacle(chain, now)).or(is_from_a_pause.then_some(Obstacle::Paused));
        let is_sure =
            is_checked && is_in_time && has_known_era && !is_lone_claim && obstacle.is_none();
        // Silence would have its sender copy it to gateways that can do no more.
        let waits_everywhere = self.pool_reach == PoolReach::LostByAll
            || (is_queued
                && is_checked
                && matches!(
                    obstacle,
                    Some(Obstacle::Strays | Obstacle::UnknownJournal | Obstacle::Paused)
                ))
            || (is_checked && obstacle == Some(Obstacle::LogQueue))
            || (self.blocks == Blocks::Stopped
                && is_owners
                && !is_sure
                && (self.peers.are_all_heard() || self.peers.is_alone()));
        if is_checked && !job.intent.is_claim {
            self.hold_line(chain, now, id);
        }
        // A promised job outlives cuts and restarts, so it must be one that every gateway knows.
        let is_heeded = (self.table[id].hold).is_some_and(|it| it.0 <= self.peers.heeded(now));
        if is_sure && is_heeded {
            self.promise(chain, out, id);
        }
        let is_durable = self.is_durable(id);
        let job = &mut self.table[id];
        let (is_safe, will_be) = match job.promise {
            _ if !is_sure => (false, false),
            Promise::Copied(copy) if self.peers.will_do(copy) => {
                (is_heeded && self.peers.is_confirmed(copy), true)
            }
            _ if self.peers.is_alone() => (true, true),
            _ => (false, self.peers.any_takes_copies()),
        };
        let must_stay = is_too_late || waits_everywhere || is_queued_claim;
        for waiter in std::mem::take(&mut job.waiters) {
            let proves_sooner = waiter.own_proof.is_some_and(|own| own < wait);
            if !is_due(&waiter) {
                job.waiters.push(waiter);
            } else if waiter.is_sender && is_open && (must_stay || proves_sooner) {
                refuse(chain, out, waiter.asker, still_queued(wait));
            } else if is_safe && is_durable {
                tell_accepted(chain, out, job, waiter.asker);
            } else if !will_be && !waiter.is_sender {
                look_up(chain, out, waiter.asker, &job.intent);
            } else {
                job.waiters.push(waiter);
            }
        }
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

    /// It cannot commit without its ancestors, so they are promised with it.
    fn promise(&mut self, chain: &Chain, out: &mut Outbox<C>, id: JobId) {
        let mut next = Some(id);
        while let Some(id) = next.filter(|it| !self.table[*it].is_promised()) {
            self.table[id].promise = Promise::Uncopied;
            self.journal.record(id, &mut self.table[id]);
            self.tell_of_promise(chain, out, id);
            self.hurry_parents(chain, out, id);
            match self.peers.is_alone() {
                true => self.owed_copies.push_back(id),
                false => self.to_copy.push_back(id),
            }
            next = self.best_parent(id);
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

    pub fn hear_peer(
        &mut self,
        chain: Option<&Chain>,
        out: &mut Outbox<C>,
        from: u32,
        mut word: Bulletin,
    ) {
        let promised = std::mem::take(&mut word.promised);
        for (account, _) in promised.iter().filter(|it| !it.is_over).filter_map(slot_of) {
            out.watches.accounts.keep(out.now, account, HOLD_WATCH);
        }
        let mut confirmed = self.peers.hear(out.now, from, word, &promised);
        let Some(chain) = chain else {
            return;
        };
        promised.iter().for_each(|it| self.heed(chain, out, it));
        self.advance(chain, out);
        if self.peers.take_missed(out.now) {
            self.hold_all_again(chain, out.now);
        }
        confirmed.extend(self.take_heeded(out.now));
        (confirmed.into_iter()).for_each(|id| self.accept(chain, out, id));
        self.advance(chain, out);
    }

    pub(super) fn take_heeded(&mut self, now: Instant) -> Vec<JobId> {
        let heeded = self.peers.heeded(now);
        let count = self
            .unheeded
            .partition_point(|(number, _)| *number <= heeded);
        self.unheeded.drain(..count).map(|(_, id)| id).collect()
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
