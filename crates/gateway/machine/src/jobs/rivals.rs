//! Only one job of a nonce commits, so none is called accepted while another may win.
//!
//! A wallet that pays while its claim is queued takes the claim's notes along, under the same nonce.
//! So a promised payment, with the claims below it, *holds* its nonce at every gateway, and other
//! claims yield. Any other rival may be its owner's cancel, and races it. A claim with no
//! payment on it is never promised, since it may have to yield.

use std::time::Instant;

use tally_api::pb::Promised;

use super::{Ending, JobId, Jobs, job::Job, standby::time_to_keep, table::Rivals};
use crate::{
    Caller, Unfit,
    chain::Chain,
    limits::{PEER_SILENCE, TICK},
    offers::millis,
    outbox::Outbox,
    peers::{Grip, slot_of},
};

impl<C: Caller> Jobs<C> {
    /// Whether a peer's hold of the `least` grip, or one of the job's rivals here, `stands` in its way.
    fn has_rival(
        &self,
        now: Instant,
        job: &Job<C>,
        least: Grip,
        stands: impl Fn(&Job<C>) -> bool,
    ) -> bool {
        let (slot, id) = (job.slot(), job.intent.id());
        (self.table.at(&slot)).any(|(_, it)| it.intent.id() != id && stands(it))
            || self
                .peers
                .have_rival(now, &slot, job.intent.short_id(), least)
    }

    /// A job that is still being checked may be the owner's too.
    pub(super) fn is_contested(&self, now: Instant, job: &Job<C>) -> bool {
        let may_be_owners = |it: &Job<C>| it.is_owners || !it.is_waiting();
        self.has_rival(now, job, Grip::Unchecked, |it| {
            it.hold.is_some() || (may_be_owners(it) && !it.may_yield())
        })
    }

    pub(super) fn must_yield(&self, now: Instant, job: &Job<C>) -> bool {
        job.may_yield() && self.has_rival(now, job, Grip::Firm, |it| it.grip() == Some(Grip::Firm))
    }

    /// Peers stop waiting for a gateway that stands still, or is cut off from them and the ledger.
    /// When it is back, they get as long to tell it what it has missed.
    pub(super) fn note_tick(&mut self, now: Instant) {
        if self.has_stood_still(now) || !self.peers.touch.holds(now) {
            self.catching_up_until = now + PEER_SILENCE;
        }
        self.last_tick = now;
    }

    /// Peers may have promised the nonces of jobs that they could not ask about. They knew of the promised ones.
    pub fn end_unpromised(&mut self, chain: &Chain, out: &mut Outbox<C>) {
        for id in self.table.ids() {
            if !self.table[id].is_promised() {
                self.give_up(chain, out, id, Ending::Refuse(Unfit::OutOfTouch.refusal()));
            }
        }
    }

    fn has_stood_still(&self, now: Instant) -> bool {
        now + 2 * TICK >= self.last_tick + PEER_SILENCE
    }

    pub(super) fn must_hear_peers_first(&self, now: Instant, job: &Job<C>) -> bool {
        let may_come_back =
            || (self.peers).may_bring_rival(now, &job.slot(), job.intent.short_id());
        (job.may_yield() && (self.may_have_missed_holds(now) || may_come_back()))
            || (job.reference()).is_some_and(|it| !self.peers.touch.may_send(now, it.height))
    }

    fn may_have_missed_holds(&self, now: Instant) -> bool {
        (self.has_stood_still(now) || now < self.catching_up_until) && !self.peers.is_alone()
    }

    /// Has a payment and its ancestors hold their nonces.
    pub(super) fn hold_line(&mut self, chain: &Chain, now: Instant, id: JobId) {
        let line = (self.line(id)).take_while(|it| self.table[*it].grip() < Some(Grip::Firm));
        // A child's number then covers its ancestors'.
        for id in Vec::from_iter(line).into_iter().rev() {
            self.hold(chain, now, id, Grip::Firm);
        }
    }

    pub(super) fn hold(&mut self, chain: &Chain, now: Instant, id: JobId, grip: Grip) {
        let job = &self.table[id];
        // Peers keep one hold for an intent, which a stranger's copy must not weaken or shorten.
        let (mut told, mut time) = (grip, time_to_keep(Some(chain), now, job));
        for twin in self.holders_of(job) {
            told = twin.grip().map_or(told, |it| it.max(told));
            time = time.max(time_to_keep(Some(chain), now, twin));
        }
        let hold = Promised {
            time_left_ms: millis(time),
            may_yield: told < Grip::Firm,
            is_unchecked: told == Grip::Unchecked,
            ..name_of(job)
        };
        let number = self.peers.announce(now, &hold);
        let job = &mut self.table[id];
        job.hold = Some((number, grip));
        if !job.waiters.is_empty() {
            self.unheeded.push_back((number, id));
        }
        self.mark_rivals(id);
    }

    /// The jobs in the table that hold the nonce for this one's intent.
    fn holders_of<'a>(&'a self, job: &'a Job<C>) -> impl Iterator<Item = &'a Job<C>> {
        let rivals = self.table.rivals(&job.slot()).iter();
        (rivals.map(|id| &self.table[*id]))
            .filter(|it| it.hold.is_some() && it.intent.id() == job.intent.id())
    }

    /// The job has ended with no commit.
    pub(super) fn release_hold(&mut self, now: Instant, job: &Job<C>) {
        if job.hold.is_some() && self.holders_of(job).next().is_none() {
            let over = Promised {
                is_over: true,
                ..name_of(job)
            };
            self.peers.announce(now, &over);
        }
    }

    pub(super) fn mark_rivals(&mut self, id: JobId) {
        let rivals = self.table.rivals(&self.table[id].slot());
        self.marked.extend(rivals.iter().filter(|it| **it != id));
    }

    /// Claims here yield to a peer's firm hold. The peer is told of every rival that will not,
    /// even one that is still being checked, or waits for a parent that the peer may have. Two of those
    /// do not answer each other.
    pub(super) fn heed(&mut self, chain: &Chain, out: &mut Outbox<C>, hold: &Promised) {
        let rivals = slot_of(hold).map(|slot| Rivals::from_slice(self.table.rivals(&slot)));
        for id in rivals.unwrap_or_default() {
            let job = &self.table[id];
            let is_rival = !hold.is_over && job.intent.short_id() != hold.intent;
            let grip = match job.is_owners {
                true => Some(Grip::Firm),
                false => (!hold.is_unchecked).then_some(Grip::Unchecked),
            };
            if let Some(grip) = grip.filter(|_| is_rival && !job.may_yield() && job.grip() < grip) {
                self.hold(chain, out.now, id, grip);
                self.have_checked(out, id);
            }
            self.marked.push_back(id);
        }
    }

    pub(super) fn hold_all_again(&mut self, chain: &Chain, now: Instant) {
        let mut ids = self.table.ids();
        ids.retain(|id| self.table[*id].hold.is_some());
        ids.sort_by_cached_key(|id| self.table[*id].hold);
        ids.into_iter()
            .for_each(|id| self.hold_again(chain, now, id));
    }

    pub(super) fn hold_again(&mut self, chain: &Chain, now: Instant, id: JobId) {
        if let Some(grip) = self.table[id].grip() {
            self.hold(chain, now, id, grip);
        }
    }
}

fn name_of<C>(job: &Job<C>) -> Promised {
    let (account, nonce) = job.slot();
    Promised {
        account: account.to_vec().into(),
        nonce,
        intent: job.intent.short_id(),
        ..Promised::default()
    }
}
