//! The ways in which a caller stops an order, and whether each voids its key.

use super::{
    Limit, Wallet,
    expiry::VoidTime,
    orders::{Orders, Pending, Stage, Voiding},
};
use crate::{Failure, Key, PaymentRequest};

impl Wallet {
    /// Promises that no other device is given this one's keys. An order then fails with no
    /// transaction, even while the pool is down.
    ///
    /// It is off because a broken promise lets another device pay what this one has called failed.
    /// Turn it on in an app that draws its own keys and shows them to nobody. See
    /// `journal/wallet-void-keys.md`.
    pub fn set_alone(&mut self) {
        self.core.is_alone = true;
        for key in Vec::from_iter(self.unfinished().map(|it| it.key.clone())) {
            self.change(&key, |it| it.voiding = Voiding::Needless);
        }
    }

    pub fn is_alone(&self) -> bool {
        self.core.is_alone
    }

    /// Lets an unfinished order fail without voiding its key, unless it is cancelled, and until the
    /// wallet is loaded again. It is for a key that no other device knows, or whose failure the
    /// caller does not call final.
    pub fn keep_local(&mut self, key: &Key) {
        self.change(key, |it| {
            if !it.was_stopped() {
                it.voiding = Voiding::Needless;
            }
        });
    }

    /// Stops an unfinished order or [`void`](Self::void), and says whether there is one. A
    /// transaction that is built from now on voids its key, and races any attempt with it for the
    /// nonce. The order ends as `Committed` if such an attempt wins.
    pub fn cancel(&mut self, key: &Key) -> bool {
        self.core.forget_cancels_of(key);
        self.ask_signer_again();
        self.resume_cancel(key)
    }

    /// Goes on with a [`cancel`](Self::cancel) that the store has, whose void may be at large already.
    pub fn resume_cancel(&mut self, key: &Key) -> bool {
        self.core.cancel_tries(key);
        let (Some(work), voiding) = (&mut self.work, self.core.voiding()) else {
            return false;
        };

        let known = work.orders.update(key, |it| {
            // The caller may not take a failure for final that was kept local.
            if matches!(it.stage, Stage::Doomed(_))
                && it.voiding == Voiding::Needless
                && !it.was_stopped()
            {
                it.stage = Stage::Doomed(Failure::Cancelled);
            }
            // A withdrawal has no new tries, so any device's void will do.
            (it.voiding, it.awaits_own_void) = (voiding, !PaymentRequest::is_withdrawal_key(key));
            it.void_time = VoidTime::AtOnce;
        });
        work.orders.stop(key, Limit::Cancelled);
        work.doom(&mut self.core, key, Failure::Cancelled);
        known.is_some()
    }

    /// Like [`cancel`](Self::cancel), but on this device alone. The key stays good, unless it is
    /// being voided already.
    pub fn withdraw(&mut self, key: &Key) -> bool {
        let work = self.work.as_mut();
        work.is_some_and(|it| it.withdraw(&mut self.core, key))
    }

    /// Voids a key that has failed before, unless it is unfinished. That ends in a `Failed` event, or
    /// in `Committed` if a new try has paid it. Nothing is saved of it but its transaction.
    pub fn void(&mut self, key: &Key, failure: Failure) {
        self.line_up_void(key, failure, Orders::push);
    }

    /// Like [`void`](Self::void), but no void that is built from now on commits before this one,
    /// unless it too was given here.
    pub fn void_first(&mut self, key: &Key, failure: Failure) {
        self.line_up_void(key, failure, Orders::push_to_front);
    }

    fn line_up_void(&mut self, key: &Key, failure: Failure, push: fn(&mut Orders, Pending)) {
        let work = self.work.get_or_insert_default();
        if work.orders.get(key).is_none() && !key.is_made_up() {
            let bare = Pending::bare(key.clone(), self.core.next_call);
            push(&mut work.orders, bare);
            self.core.let_tries_pass(key);
            work.doom(&mut self.core, key, failure);
        }
    }

    /// Why an order or a void that has yet to end will fail, unless an earlier attempt commits.
    pub fn stopped_by(&self, key: &Key) -> Option<Failure> {
        match self.work.as_ref()?.orders.get(key)?.stage {
            Stage::Doomed(cause) => Some(cause),
            _ => None,
        }
    }

    pub(super) fn change(&mut self, key: &Key, change: impl FnOnce(&mut Pending)) {
        if let Some(work) = &mut self.work {
            work.orders.update(key, change);
        }
    }
}
