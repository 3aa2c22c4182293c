//! "Accepted" is a promise that a job goes on without its phone, and without any one gateway. So it
//! is said only once a peer keeps a copy, and the peer takes the job up if this gateway fails.

use std::time::{Duration, Instant};

use tally_api::{
    ReplyBody,
    pb::{self, Bulletin, outcome_response::Outcome},
};
use tally_timing::PROOF;

use super::{
    Blocks, JobId, Jobs,
    job::{Account, Job, Lineage, Promise, Waiter},
    look_up,
};
use crate::{
    Caller,
    chain::Chain,
    limits::{ACCEPT_AFTER, TICK},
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
        let may_last = job.ready_at().is_some() || job.time_left(chain, now) > ACCEPT_AFTER;
        let is_due = |it: &Waiter<C>| match (it.until, it.is_sender) {
            (None, _) => false,
            (Some(at), true) => !may_be_cut_off && may_last && (is_far_back || at <= now + TICK),
            (Some(at), false) => at <= now + TICK,
        };
        // The answer carries the tip, which is old when this gateway has just woken from a pause.
        if !job.waiters.iter().any(is_due) || !chain.is_newest_known(now) {
            return;
        }
        // After a gap in the feed it may have committed unseen, until its account has been read again.
        let is_open = matches!(job.account, Account::Extended | Account::Unopened)
            || chain.is_undecided(&job.intent);
        // The kernel's checks come first, so that a phone which leaves misses no refusal.
        let is_checked = job.footing.lineage >= Lineage::Owners && job.footing.is_sure && is_open;
        if is_checked {
            self.promise(chain, now, id);
        }
        let job = &mut self.table[id];
        let (is_safe, will_be) = match job.promise {
            _ if !is_checked => (false, false),
            Promise::Copied(copy) if self.peers.will_do(copy) => {
                let is_heeded = job.hold.is_none_or(|it| it.get() <= self.peers.heeded());
                (is_heeded && self.peers.is_confirmed(copy), true)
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
    fn promise(&mut self, chain: &Chain, now: Instant, id: JobId) {
        if !self.table[id].intent.is_claim {
            self.hold_line(chain, now, id);
        }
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

    pub fn hear_peer(
        &mut self,
        chain: Option<&Chain>,
        out: &mut Outbox<C>,
        from: u32,
        mut word: Bulletin,
    ) {
        let promised = std::mem::take(&mut word.promised);
        let mut confirmed = self.peers.hear(out.now, from, word, &promised);
        let Some(chain) = chain else {
            return;
        };
        promised.iter().for_each(|it| self.heed(chain, out.now, it));
        self.advance(chain, out);
        if self.peers.take_missed(out.now) {
            self.hold_all_again(chain, out.now);
        }
        confirmed.extend(self.take_heeded());
        (confirmed.into_iter()).for_each(|id| self.accept(chain, out, id));
        self.advance(chain, out);
    }

    pub(super) fn take_heeded(&mut self) -> Vec<JobId> {
        let heeded = self.peers.heeded();
        let count = self
            .unheeded
            .partition_point(|(number, _)| *number <= heeded);
        self.unheeded.drain(..count).map(|(_, id)| id).collect()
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
