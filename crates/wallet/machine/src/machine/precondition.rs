//! An order is built only on the history that it was checked against.
//!
//! A key is paid once, but the same debt can be given under two keys. The caller looks for that in
//! the history before it gives an order. The wallet withdraws the order once that look is out of
//! date: when it reads a transaction from elsewhere about one of the order's subjects, and when the
//! chain has lost blocks. Whoever loses a nonce reads the winner before it builds, so no race gets by.

use std::collections::HashSet;

use tally_protocol::AccountId;

use super::{
    Done, Event, Settled, Wallet, cancels::Cancels, orders::Voiding, tries::Tries, work::Step,
};
use crate::{Key, Order, Subject, folded, may_be_cut, payout_of, request_of};

/// What the caller has found in the history. Every order also rests on its key being neither paid
/// nor void, and a refund on what is left of its payment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Precondition {
    /// No other key has paid the one-time request that it pays.
    pub request_is_unpaid: bool,
    /// No key that is spelt a little differently has carried out the same action.
    pub has_no_near_miss: bool,
    /// It is an unpaid row of a payout that [`Wallet::watch_payout`] has named.
    pub is_row: bool,
}

impl Precondition {
    /// A file does not say what was checked, so an order from an earlier run rests on all of this.
    pub(super) const RESUMED: Self = Self {
        request_is_unpaid: true,
        has_no_near_miss: true,
        is_row: false,
    };

    pub(super) fn and(self, other: Self) -> Self {
        Self {
            request_is_unpaid: self.request_is_unpaid || other.request_is_unpaid,
            has_no_near_miss: self.has_no_near_miss || other.has_no_near_miss,
            is_row: self.is_row || other.is_row,
        }
    }

    /// A row also has those of its whole payout.
    pub(super) fn subjects(self, Order { key, action, .. }: &Order) -> Vec<Subject> {
        let mut subjects = Vec::from_iter(Subject::refund(key));
        if self.request_is_unpaid {
            subjects.extend(request_of(action).map(Subject::Request));
            subjects.extend(Subject::unnamed_request(action).filter(|_| may_be_cut(action)));
        }
        if self.has_no_near_miss {
            subjects.push(Subject::spelling(key, action));
        }
        subjects
    }
}

/// Counts the changes to the history that matter to the payouts which the wallet watches.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CheckedHistory {
    /// Transactions from elsewhere with rows under the same name or for the same people.
    pub rivals: u64,
    /// Those that voided a key under that name, whose row may have moved.
    pub voids: u64,
    pub losses: u64,
}

/// The checks whose orders have yet to be given, and the voids that are awaited.
#[derive(Clone, Default)]
pub(super) struct Watched {
    payouts: HashSet<Subject>,
    history: CheckedHistory,
    pub tries: Tries,
    pub cancels: Cancels,
}

impl Wallet {
    /// Call it before a payout's rows are checked. They may be given for as long as
    /// [`checked_history`](Self::checked_history) equals the result.
    pub fn watch_payout(
        &mut self,
        name: &str,
        payees: impl IntoIterator<Item = AccountId>,
    ) -> CheckedHistory {
        let watched = self.core.watched.get_or_insert_default();
        watched.payouts.insert(Subject::Payout(folded(name)));
        watched
            .payouts
            .extend(payees.into_iter().map(Subject::Payee));
        watched.history
    }

    pub fn checked_history(&self) -> CheckedHistory {
        let watched = self.core.watched.as_ref();
        watched.map(|it| it.history).unwrap_or_default()
    }

    /// Says which of the orders that the wallet was loaded with are a payout's rows.
    pub fn resume_payout(&mut self, name: &str) {
        let rows = self
            .unfinished()
            .filter(|it| payout_of(&it.key) == Some(name));
        let rows = rows.filter_map(|it| Some((it.key.clone(), it.action.payment()?.to.account)));
        let (keys, payees): (Vec<_>, Vec<_>) = rows.unzip();
        self.watch_payout(name, payees);
        let Some(work) = &mut self.work else { return };
        for key in keys {
            work.orders.update(&key, |it| {
                (it.precondition.is_row, it.precondition.has_no_near_miss) = (true, false);
                if !it.was_stopped() {
                    it.voiding = Voiding::Needless;
                }
            });
        }
    }

    /// The unfinished orders whose precondition is about `subject`, oldest first.
    pub fn unfinished_about(&self, subject: &Subject) -> impl Iterator<Item = &Order> {
        self.work.iter().flat_map(|it| it.orders.about(subject))
    }
}

impl Step<'_> {
    /// The orders whose precondition `settled` may have broken. Ask before its own orders are ended.
    pub fn outdated_by(&mut self, settled: &Settled) -> Vec<Key> {
        let mut keys = Vec::new();
        if settled.own {
            return keys;
        }
        let orders = &self.work.orders;
        if let Some(watched) = &mut self.core.watched
            && watched.count(settled)
        {
            let rows = orders.all().filter(|it| it.precondition.is_row);
            keys.extend(rows.map(|it| it.order.key.clone()));
        }
        for Done { key, action, .. } in settled.orders.iter().filter(|_| orders.have_subjects()) {
            let mut subjects = Vec::from_iter(Subject::refund(key));
            match request_of(action) {
                Some(request) => subjects.push(Subject::Request(request)),
                // Payments in old blocks name their request only by their key, or not at all.
                None => {
                    subjects.push(Subject::Request(key.clone()));
                    subjects.extend(Subject::unnamed_request(action));
                }
            }
            // Two spellings that were both given here were meant to differ.
            if orders.get(key).is_none() {
                subjects.push(Subject::spelling(key, action));
            }
            let outdated = subjects.iter().flat_map(|it| orders.about(it));
            keys.extend(outdated.map(|it| it.key.clone()));
        }
        keys
    }

    /// The lost blocks may have held a void of any key, which this device has never seen.
    pub fn withdraw_after_loss(&mut self) {
        if let Some(watched) = &mut self.core.watched {
            watched.history.losses += 1;
        }
        let live = self.work.orders.all().filter(|it| !it.was_stopped());
        let keys = Vec::from_iter(live.map(|it| it.order.key.clone()));
        for key in &keys {
            self.work.withdraw(self.core, key);
        }
        if !keys.is_empty() {
            self.tell(Event::WithdrawnByLoss { keys });
        }
    }
}

impl Watched {
    /// Whether a transaction from elsewhere matters to a payout.
    fn count(&mut self, settled: &Settled) -> bool {
        let has = |subject: Option<Subject>| subject.is_some_and(|it| self.payouts.contains(&it));
        let is_rival =
            |it: &Done| has(Subject::payout(&it.key)) || has(Subject::payee(&it.key, &it.action));
        if settled.orders.iter().any(is_rival) {
            self.history.rivals += 1;
        } else if settled.voided.iter().any(|it| has(Subject::payout(it))) {
            self.history.voids += 1;
        } else {
            return false;
        }
        true
    }
}
