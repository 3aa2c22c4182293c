//! The copies of promised jobs: sending this gateway's, and taking up those of a peer that has gone.
//!
//! A job is passed on only through the table. So a gateway takes up what may be a last copy even
//! when it cannot finish it, or is about to stop.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tally_api::pb::JobCopy;
use tally_pool_link::Command;
use tally_protocol::Intent;

use super::{
    JobId, Jobs,
    job::{Job, Promise, Source, Witness},
    pool_id,
};
use crate::{
    Caller, Client,
    chain::Chain,
    limits::{ACCEPT_AFTER, LONGEST_JOB, TAKE_UP_PERIOD, TAKEN_UP_AT_ONCE},
    offers::millis,
    outbox::Outbox,
    peers::{Duty, Peers, Sleeper},
};

/// The client of jobs that were taken up from other gateways.
const PEERS: Client = Client::Connection(u64::MAX - 1);

impl<C: Caller> Jobs<C> {
    /// Gives peers the copies that they have room for.
    pub fn send_copies(&mut self, chain: Option<&Chain>, now: Instant) {
        if self.peers.take_voided() {
            for id in self.table.ids() {
                let promise = &mut self.table[id].promise;
                if matches!(*promise, Promise::Copied(copy) if !self.peers.counts(copy)) {
                    *promise = Promise::Uncopied;
                    self.owed_copies.push_back(id);
                }
            }
        }
        // A standby's disk may bring a copy back, which peers expect only of this journal's jobs.
        while let Some(&id) = self.to_copy.front()
            && self.table.get(id).is_none_or(|it| self.journal.has(it))
            && self.send_copy(chain, now, id)
        {
            self.to_copy.pop_front();
        }
        while let Some(&id) = self.owed_copies.front()
            && self.send_copy(chain, now, id)
        {
            self.owed_copies.pop_front();
            if let Some(peer) = self.kept_at(id) {
                self.peers.owe(peer);
            }
        }
    }

    /// Sends it after those of its ancestors. False if it has to wait for a peer with room.
    fn send_copy(&mut self, chain: Option<&Chain>, now: Instant, id: JobId) -> bool {
        // With no blocks, nothing else shows that a deadline has passed.
        let is_overdue = |it: &Job<C>| {
            let deadline = it
                .intent
                .deadline
                .saturating_add(millis(ACCEPT_AFTER).into());
            chain.is_some_and(|chain| chain.time_until(now, deadline).is_zero())
        };
        let needs_copy = |it: &&Job<C>| {
            it.promise == Promise::Uncopied && now < it.patience_ends && !is_overdue(it)
        };
        let Some(job) = self.table.get(id).filter(needs_copy) else {
            return true;
        };
        let parents = (self.best_parent(id)).and_then(|it| self.kept_at(it));
        let Some(peer) = self.peers.choose(&job.slot().0, parents) else {
            return false;
        };
        let missing = self
            .line(id)
            .take_while(|it| self.kept_at(*it) != Some(peer));
        for id in Vec::from_iter(missing).into_iter().rev() {
            let job = &mut self.table[id];
            let copy = copy_of(chain, now, job);
            job.promise = Promise::Copied(self.peers.send(peer, id, copy));
        }
        true
    }

    /// The job, and then its ancestors in the table.
    pub(super) fn line(&self, id: JobId) -> impl Iterator<Item = JobId> {
        std::iter::successors(Some(id), |id| self.best_parent(*id))
    }

    pub(super) fn best_parent(&self, id: JobId) -> Option<JobId> {
        let parents = self.table.parents(&self.table[id].intent);
        let with_witness = parents.filter(|(_, it)| it.witness().is_some());
        let best = with_witness.max_by_key(|(_, it)| it.is_owners);
        best.map(|(id, _)| id)
    }

    fn kept_at(&self, id: JobId) -> Option<u32> {
        match self.table.get(id)?.promise {
            Promise::Copied(copy) => Some(copy.peer),
            _ => None,
        }
    }

    /// Takes up some of the jobs of peers that have failed, and leaves those of any that is back.
    /// Returns when to go on, if there may be more.
    pub fn stand_in(&mut self, chain: Option<&Chain>, out: &mut Outbox<C>) -> Option<Instant> {
        let has_more = self.resume(chain, out);
        let (mut peers, mut left) = (
            std::mem::replace(&mut self.peers, Peers::new(0)),
            TAKEN_UP_AT_ONCE,
        );
        let mut spare = Vec::new();
        let tip = chain.map(Chain::tip).filter(|it| it.clock().leaps() > 0);
        for (dormant, duty) in peers.dormant() {
            dormant.leapt_to = tip.map(|it| it.clock_ms);
            while left > 0
                && duty == Duty::PutBack
                && let Some(sleeper) = dormant.put_back()
            {
                left -= 1;
                spare.extend(sleeper.job.take());
            }
            while left > 0
                && let Some(sleeper) = dormant.wake(duty == Duty::TakeUp)
            {
                left -= 1;
                sleeper.job = self.take_up(out, sleeper, None);
            }
        }
        self.peers = peers;
        // Only now can the peers be told that these jobs' holds are over.
        spare.into_iter().for_each(|id| self.put_back(out, id));
        (has_more || left == 0).then_some(out.now + TAKE_UP_PERIOD)
    }

    pub(super) fn take_up(
        &mut self,
        out: &mut Outbox<C>,
        sleeper: &Sleeper,
        segment: Option<u64>,
    ) -> Option<JobId> {
        let copy = &sleeper.copy;
        let intent = Intent::decode(&self.keyring.network(), copy.intent.clone()).ok()?;
        let source = Source::Witness(Box::new(Witness {
            sealed: Some(copy.sealed_witness.clone()).filter(|it| !it.is_empty())?,
            anchor_height: copy.anchor_height,
            ticket: Bytes::new(),
            own_proof_ms: 0,
        }));
        let job = Job {
            promise: Promise::Uncopied,
            segment,
            is_owners: true,
            queued_since: sleeper.queued_since,
            ..Job::new(intent.into(), source, PEERS, [out.now, sleeper.ends])
        };
        let known = self.table.at(&job.slot()).find(|(_, it)| it.covers(&job));
        let Some((id, _)) = known else {
            self.totals.taken += 1;
            self.totals.taken_up += 1;
            return Some(self.insert(out, job));
        };
        // Its phone has sent it again, to the back of the queue, or another peer had it too.
        self.extend_patience(id, job.patience_ends);
        let known = &mut self.table[id];
        known.was_joined = true;
        if known.promise == Promise::None {
            known.promise = Promise::Uncopied;
            self.journal.record(id, known);
            self.owed_copies.push_back(id);
            // A copy is kept for a little longer than its job has.
            let slack = ACCEPT_AFTER + self.margin.extra();
            out.commands.push(Command::Promise {
                job: pool_id(id),
                time_left: (sleeper.ends - out.now).saturating_sub(slack),
                needed_in: None,
            });
            // Its children say anew how soon they need it, and it tells its parents.
            known.needed_by = None;
            let children = self.table.children(&self.table[id].intent);
            self.marked.extend(children.chain([id]));
        }
        let known = &mut self.table[id];
        if known.ready_at() > Some(out.now + ACCEPT_AFTER)
            && job.queued_since + ACCEPT_AFTER < known.queued_since
        {
            known.queued_since = job.queued_since;
            self.start_again(out, id, None);
        }
        None
    }

    pub(super) fn extend_patience(&mut self, id: JobId, ends: Instant) {
        let job = &mut self.table[id];
        job.patience_ends = job.patience_ends.max(ends);
        self.marked.extend(job.outlasts_its_word().then_some(id));
    }

    /// Peers would drop its copy and its hold too soon, if its patience has grown since they were told.
    pub(super) fn renew_word(&mut self, chain: &Chain, now: Instant, id: JobId) {
        let job = &mut self.table[id];
        if !job.outlasts_its_word() {
            return;
        }
        job.word_ends = job.patience_ends;
        if job.is_promised() {
            job.promise = Promise::Uncopied;
            self.journal.record(id, job);
            self.owed_copies.push_back(id);
        }
        self.hold_again(chain, now, id);
    }

    /// Spares a second proof, unless somebody here has come to rely on the job.
    fn put_back(&mut self, out: &mut Outbox<C>, id: JobId) {
        let is_spare = |job: &Job<C>| {
            job.proof().is_none()
                && !job.was_joined
                && self.table.children(&job.intent).next().is_none()
        };
        if self.table.get(id).is_some_and(is_spare)
            && let Some(job) = self.remove(out, id)
        {
            self.release_hold(out.now, &job);
        }
    }
}

/// How long a peer is to keep word of the job. The chain clock is known only roughly.
pub(super) fn time_to_keep<C>(chain: Option<&Chain>, now: Instant, job: &Job<C>) -> Duration {
    let to_deadline = chain.map_or(LONGEST_JOB, |it| it.time_until(now, job.intent.deadline));
    (to_deadline.saturating_add(ACCEPT_AFTER)).min(job.patience_ends - now)
}

pub(super) fn copy_of<C>(chain: Option<&Chain>, now: Instant, job: &Job<C>) -> JobCopy {
    let witness = job.witness().expect("no other job is promised");
    JobCopy {
        intent: job.intent.bytes().clone(),
        sealed_witness: witness.sealed.clone(),
        anchor_height: witness.anchor_height,
        waited_ms: millis(now - job.queued_since),
        time_left_ms: millis(time_to_keep(chain, now, job)),
    }
}
