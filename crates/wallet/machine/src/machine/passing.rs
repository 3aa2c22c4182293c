//! Passes on a payment that the account may have no room for: whole to its return address, or in part
//! to the account itself. The kernel counts that towards no cap, if the transaction does nothing else.

use std::sync::Arc;

use tally_kernel::{AccountState, Condition};

use super::{HeldNote, Wallet, build::Plan, chain::Goal, notes::Entry, work::Step};
use crate::{Key, Order, refunded_under};

/// Only a final one: if its sender took another back, the refund would be paid from the balance.
fn is_refunded_under(key: &Key, entry: &Entry) -> bool {
    let held = &entry.held;
    refunded_under(key).is_some_and(|it| held.commitment.0.starts_with(&it))
        && held.note.condition == Condition::Final
        && !entry.is_from_receipt
}

impl Wallet {
    /// The unclaimed payment that an order under `key` may send back whole. A till must claim it first.
    pub fn unclaimed_sale(&self, key: &Key) -> Option<&Arc<HeldNote>> {
        let mut incoming = self.core.notes.iter().filter(|it| it.incoming);
        let entry = incoming.find(|it| is_refunded_under(key, it))?;
        self.core.may_pay().then_some(&entry.held)
    }
}

impl Step<'_> {
    /// The position of the note that `order` passes on.
    pub fn passed_on_by(&self, order: &Order, state: AccountState) -> Option<u64> {
        let payment = (order.action.payment())
            .filter(|it| it.reclaim_after.is_none() && !it.return_address)?;
        let account = self.core.keys.account();
        let mut notes = self.core.notes.at_least(payment.amount);
        let entry = if refunded_under(&order.key).is_some() {
            let mut alike = notes.take_while(|it| it.amount() == payment.amount);
            alike.find(|it| is_refunded_under(&order.key, it))
        } else if payment.to.account == account {
            let budget = Some(self.budget(state)).filter(|it| it.has_cap())?;
            let needs_it = |it: &&Entry| it.is_safe(u64::MAX - 1) && !budget.fits(it);
            notes
                .find(needs_it)
                .filter(|it| budget.paying(payment.amount).fits(it))
        } else {
            None
        };
        let is_alone = (self.work.orders.get(&order.key)).is_some_and(|it| it.list.is_none());
        entry.filter(|_| is_alone).map(|it| it.held.position)
    }

    /// For the first waiting order. The inner `None` waits for the note's path.
    pub fn plan_passing(&mut self, state: AccountState, deadline_ms: u64) -> Option<Option<Plan>> {
        let order = &self.work.orders.waiting().next()?.order;
        let (position, order) = (self.passed_on_by(order, state)?, order.clone());
        Some(self.with_paths(vec![position]).map(|inputs| {
            let mut plan = Plan::new(Goal::Orders, Some(inputs), deadline_ms);
            plan.orders.push(order);
            plan
        }))
    }
}
