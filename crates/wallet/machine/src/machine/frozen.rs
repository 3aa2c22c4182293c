//! Gets a veto into the ledger while the account is frozen, since a recovery's delay runs on.
//!
//! Such a veto shows the ledger what it is, so the wallet makes one only once it has heard of the freeze.

use tally_kernel::Actor;

use super::{
    build::Plan,
    chain::{Attempt, Goal},
    orders::{Pending, Stage},
    work::Step,
};
use crate::{Action, Governance};

impl Attempt {
    pub fn passes_a_freeze(&self) -> bool {
        (self.signed.witness.ruled.iter()).any(|it| matches!(it.actor, Actor::Vetoer { .. }))
    }
}

impl Step<'_> {
    /// Drops every attempt, once for each veto, and says whether it did.
    pub fn make_way_for_a_veto(&mut self) -> bool {
        // One that has expired stays among the orders, since its void waits for the thaw.
        let is_live = |it: &&Pending| matches!(it.stage, Stage::Waiting | Stage::Riding(_));
        let mut live = self.work.orders.all().filter(is_live);
        let veto = live.find(|it| it.order.action == Action::Govern(Governance::Veto));
        let veto = veto.map(|it| it.order.key.clone());
        drop(live);
        let governing = &mut self.work.account.governing;
        if veto.is_none() || governing.frozen_veto == veto {
            return false;
        }
        governing.frozen_veto = veto;
        if let Some(first) = self.work.chain.attempts.front() {
            self.drop_attempts(first.serial);
        }
        self.work.account.rulebook.doubt(self.core);
        true
    }

    /// It goes ahead of every other order.
    pub fn plan_frozen_veto(&self) -> Option<Plan> {
        let (key, progress) = (
            self.work.account.governing.frozen_veto.as_ref()?,
            &self.core.progress,
        );
        let is_pending = progress.rules.as_ref()?.counters.recovery.is_some();
        if !is_pending || !progress.is_past_release_5 || !self.work.chain.attempts.is_empty() {
            return None;
        }
        let veto = self.work.orders.waiting().find(|it| it.order.key == *key)?;
        let mut plan = Plan::new(Goal::Orders, None, self.deadline_of(veto));
        (plan.orders, plan.passes_a_freeze) = (vec![veto.order.clone()], true);
        Some(plan)
    }
}
