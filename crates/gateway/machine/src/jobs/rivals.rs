//! Only one job of a nonce commits, and a reservation says which.
//!
//! Its rivals leave the pool and wait, in case it ends. The one exception is its own cancel, a change of keys
//! or a veto that came after the grant. The ledger tells "after" by the proof's reference, so no earlier one
//! may reach the log with a later proof. Only the sender's word tells those from other voids, which must wait.

use std::time::Instant;

use tally_api::{Cause, Refusal};
use tally_protocol::{Order as LedgerOrder, OrderKeys, Rejection, Reservation, Reserve};

use super::{
    Ending, JobId, Jobs,
    job::{Ancestry, Job, Lineage, Order, Stage, lasts_until},
};
use crate::{Caller, chain::ChainView, outbox::Outbox, placed::Placed};

/// Wallets up to 0.6.0 give a change of keys minutes, and give a void and a cancel alike an hour.
const LONGEST_CHANGE_OF_KEYS_MS: u64 = 30 * 60 * 1000;

impl<C: Caller> Jobs<C> {
    pub(super) fn has_reserved_rival(&self, chain: &ChainView, job: &Job<C>) -> bool {
        (chain.accounts.reservation(&job.slot())).is_some_and(|it| it.intent != job.intent.id())
    }

    /// Whether another intent may take its nonce. One that is still being checked may be the owner's too.
    pub(super) fn is_contested(&self, chain: &ChainView, job: &Job<C>) -> bool {
        let may_win = |it: &Job<C>| {
            it.intent.id() != job.intent.id()
                && (it.is_owners() || !it.is_waiting())
                && (!it.may_yield() || it.intent.may_pass_reservation())
                && !is_held_back(chain, it)
        };
        self.has_reserved_rival(chain, job) || self.table.at(&job.slot()).any(|it| may_win(it.1))
    }

    pub(super) fn mark_rivals(&mut self, id: JobId) {
        let rivals = self.table.rivals(&self.table[id].slot());
        self.marked.extend(rivals.iter().filter(|it| **it != id));
    }

    /// Nothing is spent on it but the kernel's check, by which an owner contests a stolen key's chain.
    pub(super) fn hold_back(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        id: JobId,
    ) -> Result<(), Ending> {
        let (now, job) = (out.now, &mut self.table[id]);
        let is_later = reserved_rival(chain, job).is_some_and(|it| job.came_after(it));
        let contests = is_later && !chain.accounts.is_contested(&job.slot().0);
        if contests && job.is_owners() && job.orders_now(chain, now) {
            let account = job.intent.account();
            self.orders.push(LedgerOrder::Contest { account });
        }
        let needs_check = contests && !job.is_owners();
        match job.stage {
            Stage::Waiting { .. } if needs_check => self.start(chain, out, id, true)?,
            // The pool would give it the reserved job's turn.
            Stage::Pooled { .. } if job.has_started() || !needs_check => {
                self.start_again(out, id, None);
                return Ok(());
            }
            _ if job.order() == Order::Queued => {
                self.table.set_unsent(id);
                self.mark_rivals(id);
            }
            _ => {}
        }
        self.set_ancestry(chain, now, id, Ancestry::NONE);
        self.accept(chain, out, id);
        Ok(())
    }
}

/// Only on arrival, so that waiting does not turn a void into a change of keys.
pub(super) fn guess_if_asked_for(chain: &ChainView, intent: &mut Placed) {
    let time_left_ms = intent.deadline.saturating_sub(chain.tip().clock_ms);
    if time_left_ms <= LONGEST_CHANGE_OF_KEYS_MS {
        intent.is_cancel.get_or_insert(true);
    }
}

/// Until then the gateway cannot tell whether its proof would pass a reservation that it came before.
pub(super) fn has_seen_its_reference<C>(chain: &ChainView, job: &Job<C>) -> bool {
    !job.intent.may_pass_reservation()
        || job.reference().map(|it| it.height) <= Some(chain.height())
}

/// Another intent's, which builds on the same state.
fn reserved_rival<'a, C>(chain: &'a ChainView, job: &Job<C>) -> Option<&'a Reservation> {
    chain.accounts.reservation(&job.slot()).filter(|it| {
        it.intent != job.intent.id() && it.old == Reserve::half(&job.intent.old_commitment)
    })
}

pub(super) fn is_held_back<C>(chain: &ChainView, job: &Job<C>) -> bool {
    reserved_rival(chain, job).is_some_and(|it| !(job.came_after(it) && may_end_it(chain, job)))
}

/// Whether it may end the first payment that is reserved from its nonce on, with the claims below that.
fn may_end_it<C>(chain: &ChainView, job: &Job<C>) -> bool {
    let (intent, (account, nonce)) = (&job.intent, job.slot());
    let reserved = chain.accounts.reservations(&account).iter();
    let mut payments = reserved.filter(|it| it.nonce >= nonce && it.keys != OrderKeys::NONE);
    let paid = payments.next().map_or(OrderKeys::NONE, |it| it.keys);
    match intent.is_cancel {
        _ if !intent.moves_nothing() => intent.is_veto(),
        Some(true) => intent.keys == OrderKeys::UNTOLD || intent.keys.may_share_one(paid),
        Some(false) => false,
        // Between wallets that tell nothing it may be the cancel, and races as it did under release 0.6.0.
        None => paid == OrderKeys::UNTOLD,
    }
}

/// Why a job that may pass a reservation needs a newer proof to do so, if it does.
pub(super) fn predates_reservation<C>(chain: &ChainView, job: &Job<C>) -> Option<Refusal> {
    let (reservation, reference) = reserved_rival(chain, job).zip(job.reference())?;
    (reference.height < reservation.granted_at && !job.is_sent() && !is_held_back(chain, job))
        .then(|| Refusal::new(Cause::StaleReference, Rejection::Reserved))
}

/// What a job stands on if its parent is reserved, whichever gateway has that.
pub(super) fn reserved_parent<C>(
    chain: &ChainView,
    now: Instant,
    job: &Job<C>,
) -> Option<Ancestry> {
    let (account, nonce) = job.slot();
    let parent = chain.accounts.reservation(&(account, nonce - 1))?;
    (parent.new == Reserve::half(&job.intent.old_commitment)).then_some(Ancestry {
        lineage: Lineage::Owners,
        is_moving: false,
        is_sure: true,
        // Its keeper has found only that it fits its own time.
        is_in_time: lasts_until(job.ends_at(chain, now), parent.until),
    })
}
