//! What the clock says about jobs: patience, orphans, expired references and callers' waits.

use std::{cmp::Reverse, time::Instant};

use tally_api::{Cause, Refusal};

use super::{
    Ending, JobId, Jobs,
    job::{Job, Told},
    rivals::is_held_back,
    rules::spoiled,
};
use crate::{
    Caller,
    chain::ChainView,
    limits::{ORPHAN_WAIT, QUEUED_REVIEW_PERIOD, REVIEW_PERIOD, TICK},
    outbox::Outbox,
};

/// What is known of the ledger while jobs wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Blocks {
    Coming,
    Stopped,
    /// The same, and most dispatchers have none either.
    Outage,
    /// No blocks come, and this may be the small side of a partition.
    MaybeCutOff,
}

impl<C: Caller> Jobs<C> {
    pub fn tick(&mut self, chain: &ChainView, out: &mut Outbox<C>, blocks: Blocks) {
        let now = out.now;
        self.blocks = blocks;
        self.marked.extend(self.next_tick.drain(..));
        self.log_queue.tick(now, self.to_send.bytes());
        if self.obstacle(chain, now).is_none() {
            self.could_promise_at = now;
        }
        if blocks != Blocks::Coming {
            self.margin.blocks_have_stopped(now);
        }
        self.orders.tick(chain);
        self.review_debts(chain, out);
        self.review_inherited(now);
        self.junk.tick(now);
        self.suspects.tick(now);
        self.verifying.tick();
        // In an outage nothing else would clear these of jobs that have ended.
        self.early.retain(|id| self.table.get(*id).is_some());
        if self.to_send.len() > 2 * self.table.len() {
            self.to_send.retain(|id| self.table.get(id).is_some());
        }
        let is_owed = self.table.owned > 0 || !self.rowless.is_empty();
        self.fruitless_since = is_owed.then(|| self.fruitless_since.unwrap_or(now));
        while let Some(&Reverse((at, id))) = self.short_waits.peek()
            && at <= now + TICK
        {
            self.short_waits.pop();
            self.review(chain, out, id);
        }
        let is_due = |(at, _): &mut (Instant, JobId)| *at <= now;
        while let Some((_, id)) =
            (self.reviews.pop_front_if(is_due)).or_else(|| self.queued_reviews.pop_front_if(is_due))
        {
            self.review(chain, out, id);
            let later = now + QUEUED_REVIEW_PERIOD;
            match self.table.get(id) {
                Some(job) if is_queued_past(job, later) => {
                    self.queued_reviews.push_back((later, id))
                }
                Some(_) => self.reviews.push_back((now + REVIEW_PERIOD, id)),
                None => {}
            }
        }
    }

    fn review(&mut self, chain: &ChainView, out: &mut Outbox<C>, id: JobId) {
        let (now, Some(job)) = (out.now, self.table.get_mut(id)) else {
            return;
        };
        job.waiters.retain(|waiter| !waiter.asker.caller.is_gone());
        let job = &self.table[id];
        let waits = job.is_waiting() && !job.is_asking();
        // Without blocks, its parent may have committed unseen.
        let is_orphan = || match job.is_promised() {
            _ if is_held_back(chain, job) => false,
            true => self.blocks == Blocks::Coming && self.is_orphan(chain, now, job),
            false => self.blocks == Blocks::Coming || job.waiters.is_empty(),
        };
        if (!job.is_sent() && now >= job.patience_ends)
            || (waits && now >= job.arrived + ORPHAN_WAIT && is_orphan())
        {
            return self.end(chain, out, id, Ending::Decided);
        }
        // Nothing else shows that time alone has changed its chances.
        let is_unsure = job.is_owners()
            && (!job.ancestry.is_sure
                || job.ancestry.is_in_time != self.is_in_time(chain, now, id));
        if waits
            || is_unsure
            || job.intent.deadline <= chain.tip().clock_ms
            || spoiled(chain, job).is_some()
        {
            self.marked.push_back(id);
        }
        let job = &mut self.table[id];
        // A sender that hears nothing tries a second gateway by itself. The others are told to, once.
        if self.blocks == Blocks::MaybeCutOff && job.told != Told::TryElsewhere {
            for waiter in job.waiters.drain_filter(|waiter| !waiter.is_sender()) {
                let why = "this gateway reaches no majority of the replicas";
                out.refuse_now(waiter.asker.caller, Refusal::new(Cause::Unavailable, why));
                job.told = Told::TryElsewhere;
            }
        }
        self.accept(chain, out, id);
        self.have_checked(out, id);
    }
}

/// Nothing is expected of it before `time`. The pool keeps to its deadline and patience by itself.
fn is_queued_past<C>(job: &Job<C>, time: Instant) -> bool {
    job.is_owners()
        && job.ready_at() > Some(time)
        && job.waiters.iter().all(|waiter| waiter.until > Some(time))
}
