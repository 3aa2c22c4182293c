//! Fits a plan to the account's policy and the operator's rulebook, or refuses its first order.

use std::time::Duration;

use tally_kernel::{AccountState, Forbidden, KernelError};

use super::Plan;
use crate::{
    Event, Failure,
    machine::{
        CallId,
        chain::Goal,
        governing::{Claims, OverCap},
        notes::Entry,
        work::Step,
    },
};

/// A claim that was forbidden is tried again this often, since the day or the rulebook may change.
const CLAIM_PAUSE: Duration = Duration::from_secs(60);

impl Step<'_> {
    /// Makes the plan smaller for as long as the kernel refuses to `draft` it.
    pub(super) fn fit<T>(
        &self,
        plan: &mut Plan,
        old: AccountState,
        mut draft: impl FnMut(&Plan) -> Result<T, KernelError>,
    ) -> Result<T, KernelError> {
        loop {
            let error = match self.keep_to_the_bond(plan).and_then(|()| draft(plan)) {
                Ok(drafted) => return Ok(drafted),
                Err(error) => error,
            };
            let goes_on = match error {
                KernelError::Seal(_) => false,
                KernelError::Forbidden(Forbidden::PlainAccount) => {
                    !std::mem::replace(&mut plan.takes_policy, true)
                }
                KernelError::Forbidden(_) => self.shrink(plan, old),
                // A fee can leave it short, and a note to the collector can be one output too many.
                // Mandates can also outgrow the record.
                _ => (self.is_ruled(plan) || plan.orders.len() > 1) && self.shrink(plan, old),
            };
            if !goes_on {
                return Err(error);
            }
        }
    }

    /// A reclaim leaves the notes that are too many for later transactions.
    fn keep_to_the_bond(&self, plan: &mut Plan) -> Result<(), KernelError> {
        let (progress, account) = (&self.core.progress, self.core.keys.account());
        let Some((bond, inputs)) = progress.rulebook().bond().zip(plan.inputs.as_mut()) else {
            return Ok(());
        };
        let mut early = 0;
        let mut fits = |position: &u64| {
            let held = &self
                .core
                .notes
                .get(*position)
                .expect("a plan names held notes")
                .held;
            let is_free = held.note.recipient == account
                || bond.is_served(
                    held.note.amount,
                    held.clock_ms.into(),
                    progress.seen_clock_ms.into(),
                );
            early += u16::from(!is_free);
            is_free || early <= bond.prompt_notes
        };
        if plan.orders.is_empty() {
            inputs.positions.retain(&mut fits);
        } else if !inputs.positions.iter().all(fits) {
            return Err(Forbidden::BulkReclaim.into());
        }
        Ok(())
    }

    /// Takes something out of a plan that the kernel has refused, and says whether there was anything.
    fn shrink(&self, plan: &mut Plan, old: AccountState) -> bool {
        if plan.orders.iter().any(|it| it.action.capture().is_some()) {
            let half = plan.orders.len() / 2;
            plan.orders.truncate(half.max(1));
            plan.inputs
                .iter_mut()
                .for_each(|it| it.positions.truncate(half.max(1)));
            plan.voids.clear();
            return half > 0;
        }
        if let ([order], Some(inputs)) = (&plan.orders[..], &plan.inputs)
            && self
                .passed_on_by(order, old)
                .is_some_and(|it| inputs.positions == [it])
        {
            return false;
        }
        let cost = plan
            .orders
            .iter()
            .map(|it| it.action.cost())
            .fold(0, u64::saturating_add);
        let needs_notes = cost > old.balance || old.is_unopened();
        let has_a_job = !plan.orders.is_empty() || plan.goal == Goal::Race;
        if has_a_job && !needs_notes && plan.inputs.take().is_some() {
            return true;
        }
        let list_of = |at: usize| {
            self.work
                .orders
                .get(&plan.orders[at].key)
                .and_then(|it| it.list)
        };
        let may_end = |at: &usize| list_of(*at).is_none() || list_of(*at) != list_of(at - 1);
        let half = plan.orders.len() / 2;
        if let Some(end) = (1..=half)
            .rev()
            .chain(half + 1..plan.orders.len())
            .find(may_end)
        {
            plan.orders.truncate(end);
            // They must not overtake an order that is left behind.
            plan.voids.clear();
            return true;
        }
        let Some(inputs) = &mut plan.inputs else {
            return false;
        };
        if !plan.orders.is_empty() {
            (plan.goal, plan.orders, plan.voids) = (Goal::Funds, Vec::new(), Vec::new());
            return true;
        }
        let positions = &mut inputs.positions;
        positions.sort_by_key(|at| {
            self.core
                .notes
                .get(*at)
                .map(|it| (!it.incoming, it.amount()))
        });
        positions.truncate(positions.len() / 2);
        positions.sort_unstable();
        !positions.is_empty()
    }

    /// No part of a plan with this goal is allowed. That counts only once the wallet has looked whether
    /// the policy, the rulebook or the day has changed.
    pub(super) fn forbid(&mut self, plan: &Plan, nonce: u64, why: Forbidden) {
        let (goal, orders) = (plan.goal, &self.work.orders);
        let first = plan
            .orders
            .first()
            .filter(|it| it.action.capture().is_some());
        let first = first.map_or(orders.waiting().next(), |it| orders.get(&it.key));
        let first = first.filter(|_| !goal.is_claim() && goal != Goal::Race);
        let since = match (first, self.work.account.governing.claims) {
            (Some(pending), _) => pending.since,
            (None, Claims::Doubted(since)) => since,
            (None, _) => {
                self.work.account.governing.claims = Claims::Doubted(self.core.next_call);
                self.core.next_call
            }
        };
        let key = first.map(|it| it.order.key.clone());
        if !self.knows_rules_as_of(since) {
            return;
        }
        if let Some(key) = key {
            self.work.refuse(self.core, &key, Failure::Forbidden(why));
        } else {
            self.forbid_claims(goal, nonce, why, self.work.account.currency.covers);
        }
    }

    /// Whether the account and the rulebook were read after the call `since`. If not, it reads them.
    pub fn knows_rules_as_of(&mut self, since: CallId) -> bool {
        let account = &mut self.work.account;
        if account.currency.covers < since {
            self.work.doubt_currency(self.core, self.now);
        } else if account.rulebook.checked < account.currency.from {
            account.rulebook.doubt(self.core);
        } else {
            return true;
        }
        false
    }

    /// With nothing left to build, makes sure of the due notes that are over the cap, and tells of them.
    pub fn put_aside_what_is_over_the_cap(&mut self, state: AccountState) {
        let budget = self.budget(state);
        if !budget.has_cap() {
            self.work.account.governing.over_cap = None;
            return;
        }
        let due = || self.core.notes.due(true, 0, u64::MAX);
        if !self.work.chain.attempts.is_empty() || due().any(|it| budget.fits(it)) {
            return;
        }
        let Some(least) = due().map(Entry::amount).min() else {
            return;
        };
        let (nonce, since) = (state.nonce, self.core.next_call);
        let stands = |it: &OverCap| {
            it.nonce == nonce && it.least <= least && it.sure_until.is_none_or(|at| self.now < at)
        };
        let known = self.work.account.governing.over_cap.filter(stands);
        let mut over_cap = known.unwrap_or(OverCap {
            nonce,
            least,
            since,
            sure_until: None,
        });
        if over_cap.sure_until.is_none() && self.knows_rules_as_of(over_cap.since) {
            over_cap.sure_until = Some(self.now + CLAIM_PAUSE);
            self.tell(Event::ClaimForbidden(Forbidden::BalanceCap));
        }
        if let Some(at) = over_cap.sure_until {
            self.has_reached(at);
        }
        self.work.account.governing.over_cap = Some(over_cap);
    }

    pub(super) fn forbid_claims(&mut self, goal: Goal, nonce: u64, why: Forbidden, as_of: CallId) {
        let (until, covers_voids) = (self.now + CLAIM_PAUSE, goal == Goal::Race);
        if covers_voids {
            self.work.refuse_unvoided(self.core, why);
        }
        self.work.account.governing.claims = Claims::Forbidden {
            nonce,
            until,
            why,
            covers_voids,
            as_of,
        };
        self.tell(Event::ClaimForbidden(why));
    }
}
