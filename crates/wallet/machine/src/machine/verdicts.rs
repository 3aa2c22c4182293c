//! Stops orders, and decides when one that is stopped can never commit.

use std::{collections::HashSet, mem, time::Duration};

use tally_kernel::Forbidden;

use super::{
    CallId, Change, Core, Event, Exposure, Limit,
    chain::{EARLIER_RUN, Serial},
    clock::to_ms,
    expiry::VoidTime,
    orders::{Pending, Stage, Voiding},
    work::{Step, Work},
};
use crate::{Action, Failure, Key, Order, Time};

/// A deadline that is no further off than this is waited for. It is about what a cancel takes on a
/// bad day, and more than a phone's clock drifts between two payments.
pub(super) const DEADLINE_SLACK: Duration = tally_timing::SLOWEST_ROUND_TRIP;

impl Work {
    /// The order gets no new attempt, and nor does the rest of its list.
    pub fn doom(&mut self, core: &mut Core, key: &Key, failure: Failure) {
        let live = self.orders.get(key);
        let live = live.filter(|it| !matches!(it.stage, Stage::Doomed(_)));
        match live.and_then(|it| it.list) {
            Some(list) => self.stop_list(core, list, key, failure),
            None => self.doom_alone(core, key, failure),
        }
    }

    /// One that is doomed already keeps its first cause, unless that is a withdrawal, which is no answer.
    pub fn doom_alone(&mut self, core: &mut Core, key: &Key, failure: Failure) {
        match self.orders.get(key).map(|it| it.stage) {
            Some(
                Stage::Waiting
                | Stage::Dormant
                | Stage::Doomed(Failure::Withdrawn | Failure::Forbidden(_)),
            ) => {}
            None | Some(Stage::Doomed(_)) => return,
            Some(Stage::Riding(serial)) => self.drop_attempts_from(core, serial),
        }
        self.orders.update(key, |pending| {
            (pending.stage, pending.since) = (Stage::Doomed(failure), core.next_call);
            if failure == Failure::GaveUp && !pending.is_bare {
                pending.void_time = VoidTime::AfterExpiry;
            }
        });
        self.account.read_by(Time::ZERO);
    }

    pub fn withdraw(&mut self, core: &mut Core, key: &Key) -> bool {
        self.mark_withdrawn(key);
        self.doom(core, key, Failure::Withdrawn);
        self.orders.get(key).is_some()
    }

    /// Like a withdrawal, of its whole list if it has one, but with a cause to tell the caller.
    pub fn refuse(&mut self, core: &mut Core, key: &Key, failure: Failure) {
        let Some(first) = self.orders.get(key) else {
            return;
        };
        let keys = match first.list {
            Some(list) => self.orders.members(list),
            None => self.refused_with(first, failure),
        };
        for key in keys {
            self.mark_withdrawn(&key);
            self.doom_alone(core, &key, failure);
        }
    }

    /// `first`, and the waiting payments that need not be tried after it: a payout stops at its first
    /// refused row, and only the balance cap can allow a payment because it is larger. A signer's choice
    /// says nothing of other payments.
    fn refused_with(&self, first: &Pending, failure: Failure) -> Vec<Key> {
        let covered = self.account.currency.covers;
        let amount = |it: &Pending| {
            let has_evidence = self.account.governing.evidence.contains_key(&it.order.key);
            let is_alike = it.list.is_none() && !has_evidence && it.since <= covered;
            Some(it.order.action.payment().filter(|_| is_alike)?.amount)
        };
        let least = amount(first).filter(|_| failure != Failure::Forbidden(Forbidden::BalanceCap));
        let Some(least) = least else {
            return vec![first.order.key.clone()];
        };
        let is_refused = |it: &&Pending| {
            let are_rows = first.precondition.is_row && it.precondition.is_row;
            let is_like_it = it.order.key == first.order.key
                || failure != Failure::Forbidden(Forbidden::Declined);
            amount(it).is_some_and(|amount| are_rows || (is_like_it && amount >= least))
        };
        let refused = self.orders.waiting().filter(is_refused);
        refused.map(|it| it.order.key.clone()).collect()
    }

    /// The orders that have no answer until their keys are voided. That leaves out a cancel, which nothing
    /// else can settle, and an expired payment, which a repeat would make if its key were left unused.
    pub fn unvoided(&self) -> impl Iterator<Item = &Pending> {
        self.orders.to_void().filter(|it| {
            let moves_money = !matches!(it.order.action, Action::Rotate | Action::Govern(_));
            let must_stay_expired = moves_money && it.stage == Stage::Doomed(Failure::GaveUp);
            !it.was_stopped() && !must_stay_expired
        })
    }

    /// This device may make no void, so those orders are refused instead of failed.
    pub fn refuse_unvoided(&mut self, core: &Core, why: Forbidden) {
        for key in Vec::from_iter(self.unvoided().map(|it| it.order.key.clone())) {
            self.orders.update(&key, |it| {
                it.stage = Stage::Doomed(Failure::Forbidden(why));
                (it.voiding, it.since) = (Voiding::Needless, core.next_call);
            });
            self.orders.stop(&key, Limit::Withdrawn);
            self.account.read_by(Time::ZERO);
        }
    }

    pub fn withdraw_alone(&mut self, core: &mut Core, key: &Key) {
        self.mark_withdrawn(key);
        self.doom_alone(core, key, Failure::Withdrawn);
    }

    fn mark_withdrawn(&mut self, key: &Key) {
        self.orders.update(key, |it| {
            if !matches!(it.stage, Stage::Doomed(_)) {
                it.voiding = Voiding::Needless;
            }
        });
        self.orders.stop(key, Limit::Withdrawn);
    }
}

impl Step<'_> {
    pub fn doom(&mut self, key: &Key, failure: Failure) {
        // A device that could not have carried the order out leaves its key good for one that can.
        if failure == Failure::Overdraft
            && let Some(why) = self.refusal_by_policy(key)
        {
            return self.work.refuse(self.core, key, Failure::Forbidden(why));
        }
        // A run that stops is run again, so it voids no key.
        let capture = self
            .work
            .orders
            .get(key)
            .and_then(|it| it.order.action.capture());
        if failure == Failure::GaveUp && capture.is_some_and(|it| it.is_row(key)) {
            return self.work.withdraw_alone(self.core, key);
        }
        self.work.doom(self.core, key, failure);
        if failure == Failure::GaveUp {
            self.work.spread.gave_up_at.get_or_insert(self.now);
        }
    }

    /// Saves new orders, and the deadline of each as soon as a header vouches for it.
    pub fn save_orders(&mut self) {
        let mut unsaved = mem::take(&mut self.work.orders.unsaved);
        if self.has_recent_tip() {
            for key in mem::take(&mut self.work.orders.unmeasured) {
                if let Some(pending) = self.work.orders.get(&key)
                    && pending.limit == Limit::Unmeasured
                {
                    let limit = Limit::Deadline(self.chain_ms(pending.order.give_up_at));
                    self.work.orders.update(&key, |it| it.limit = limit);
                    unsaved.push(key);
                }
            }
        }
        for mut open in self.work.orders.in_order(unsaved) {
            // Release 0.6.0 would set it over any newer policy. A later run of this one orders it anew.
            let removal = self.core.succession().shutouts.removal.as_ref();
            if removal.is_some_and(|it| it.0 == open.order.key) && !open.limit.ends_in_a_void() {
                open.limit = Limit::Withdrawn;
            }
            self.save(Change::Ordered(open));
        }
    }

    pub fn give_up(&mut self) {
        while let Some(order) = self.work.orders.next_give_up()
            && order.give_up_at <= self.now
        {
            self.doom(&order.key.clone(), Failure::GaveUp);
        }
    }

    /// Whether an attempt within these bounds, and no later than `sent_in`, could follow the
    /// transactions that the wallet has read.
    ///
    /// A commit of one of its own attempts ends all earlier ones: each is its ancestor, or lies on
    /// a branch that has lost. A commit of another's ends only those up to its nonce, as it may be
    /// an attempt from before a restart, whose children live on.
    pub fn is_at_large(&self, exposure: Exposure, sent_in: Serial) -> bool {
        exposure.nonce > self.core.nonce() && sent_in > self.work.chain.dead_through
    }

    /// The answer to `call` showed that the wallet had read every transaction up to a block with
    /// this clock. Every later block is later on the clock too.
    pub fn give_verdicts(&mut self, call: CallId, clock_ms: u64, asked_at: Time) {
        let (nonce, cannot_open) = (self.core.nonce(), self.has_lost_its_first_notes());
        let is_dead = |pending: &&Pending| {
            pending.since <= call
                && (!self.is_at_large(pending.exposure, pending.sent_in)
                    || pending.attempts_end_ms(nonce) <= clock_ms
                    || self.has_lost_its_hold(pending)
                    || cannot_open)
        };
        let dead = self.work.orders.doomed().filter(is_dead);
        let (mut failed, mut expired) = (Vec::new(), Vec::new());
        for pending in dead {
            if !pending.voiding.is_due() {
                failed.push(pending.order.key.clone());
            } else if pending.void_time == VoidTime::AfterExpiry {
                expired.push(pending.order.key.clone());
            }
        }
        failed.iter().for_each(|key| self.fail(key));
        self.expire(expired);
        if self.core.progress.exposure.deadline_ms <= clock_ms {
            self.core.progress.exposure = Exposure::default();
        }
        self.narrow_exposure();
        let waits_for_time = |it: &&Pending| it.since <= call && it.awaits_a_read();
        let doomed = self.work.orders.doomed().filter(waits_for_time);
        if let Some(deadline_ms) = doomed.map(|it| it.attempts_end_ms(nonce)).min() {
            let at = self.time_to_look_for(deadline_ms, asked_at);
            self.work.account.read_by(at);
        }
    }

    /// Only the issuer's account opens without a note, and the wallet lets go of a note only once it is spent.
    /// So if it has none, no attempt of this run can commit. An earlier run may have had a receipt's note.
    fn has_lost_its_first_notes(&self) -> bool {
        let progress = &self.core.progress;
        progress.state.is_some_and(|it| it.is_unopened())
            && !progress.rereading
            && self.core.notes.iter().next().is_none()
            && !self.is_at_large(self.work.chain.earlier_run, EARLIER_RUN)
            && self.core.keys.account() != self.headers.keyring().issuer_account()
    }

    /// Ends the order, if it is doomed.
    fn fail(&mut self, key: &Key) {
        let found = self.work.orders.get(key).map(|it| (it.stage, it.voiding));
        if let Some((Stage::Doomed(cause), voiding)) = found
            && let Some(ended) = self.work.orders.remove(key)
        {
            let failure = match voiding {
                // Its caller looks at the hold again, and says what has become of it.
                Voiding::Impossible
                    if cause == Failure::HoldEnded && !ended.limit.ends_in_a_void() =>
                {
                    Failure::Withdrawn
                }
                Voiding::Impossible => Failure::Unfunded,
                _ => cause,
            };
            if !ended.is_bare {
                self.save(Change::Failed(ended.order, failure));
            }
            let key = key.clone();
            self.tell(Event::Failed { key, failure });
        }
    }

    /// A committed transaction voids `key`. If this wallet built it, as the attempt `own`, no
    /// attempt with the key is left. Otherwise a later one, yet to be read, may have paid it on a
    /// new try.
    pub fn voided(&mut self, key: &Key, own: Option<Serial>, answers_cancel: bool) {
        let is_cancelled = self
            .work
            .orders
            .get(key)
            .is_some_and(|it| it.awaits_own_void);
        if is_cancelled && !answers_cancel {
            return;
        }
        if own.is_some() {
            self.fail(key);
        }
        (self.work.orders).update(key, |it| it.voiding = Voiding::Needless);
        // A restart would not read this transaction again.
        self.work.orders.stop(key, Limit::Voided);
        self.doom(key, Failure::Voided);
    }

    /// Whether a key is to be voided now, and has not turned out to be paid.
    pub fn wants_to_void(&self) -> bool {
        let first = self.work.orders.to_void_at(VoidTime::AtOnce).next();
        first.is_some_and(|it| it.since <= self.work.account.checked)
    }

    /// Whether a transaction of `orders` would leave behind a payment that may have been accepted, and
    /// waits to be built again. A void that took its nonce would let the user leave with it undone.
    pub fn overtakes_a_sent_order(&self, orders: &[Order]) -> bool {
        let taken = HashSet::<&Key>::from_iter(orders.iter().map(|it| &it.key));
        let mut behind = self.work.orders.near_the_front();
        behind.any(|it| it.sent_in > 0 && it.may_be_accepted() && !taken.contains(&it.order.key))
    }

    /// The account is not open, and the wallet holds no note to open it with. If the mailbox has
    /// none either, the account can make no transaction.
    pub fn give_up_voiding(&mut self) {
        let has_looked = |it: &&Pending| {
            matches!(
                it.stage,
                Stage::Doomed(Failure::Overdraft | Failure::NotOpen)
            ) || it.since <= self.work.mailbox.read
        };
        let keys = self.work.orders.to_void().filter(has_looked);
        for key in keys.map(|it| it.order.key.clone()).collect::<Vec<_>>() {
            self.work
                .orders
                .update(&key, |it| it.voiding = Voiding::Impossible);
            self.work.account.read_by(self.now);
        }
        self.work.mailbox.wants_page |= self.work.orders.to_void().next().is_some();
    }

    /// The account has been opened after all.
    pub fn resume_voiding(&mut self) {
        (self.work.orders).owe_voids(|it| it.voiding == Voiding::Impossible);
    }

    /// Keeps orders that a later run loads from waiting for attempts that are dead.
    pub fn narrow_exposure(&mut self) {
        let at_large = self.is_at_large(self.core.progress.exposure, self.work.chain.last_exposed);
        if !at_large || self.work.orders.is_empty() {
            self.core.progress.exposure = Exposure::default();
        }
    }

    /// If a doomed order could commit for long yet, and no attempt of the chain will soon rule that
    /// out, until when a new one would be of use.
    pub fn race_deadline(&self) -> Option<u64> {
        let attempts = self.work.chain.attempts.iter();
        let prompt = attempts.take_while(|it| !(it.goal.is_claim() && it.is_queued()));
        let newest = prompt.last().map_or(0, |it| it.serial);
        // A header that set the clock back may be the last before an outage.
        let soon_ms = self.chain_now().saturating_add(to_ms(DEADLINE_SLACK));
        let is_about_to_expire = |it: &Pending| {
            it.stage == Stage::Doomed(Failure::GaveUp)
                && it.exposure.deadline_ms <= soon_ms.saturating_add(self.core.tip_set_back_ms)
        };
        let is_open = |it: &&Pending| {
            it.since <= self.work.account.checked
                && it.sent_in > newest
                && !is_about_to_expire(it)
                && self.is_at_large(it.exposure, it.sent_in)
        };
        let open = self.work.orders.doomed().filter(is_open);
        let deadline_ms = open.map(|it| it.exposure.deadline_ms).max()?;
        (deadline_ms > soon_ms).then_some(deadline_ms)
    }
}
