//! Builds a ruled account's transactions.
//!
//! The wallet repeats none of the policy's rules. It offers the kernel each role that it has a key of,
//! and makes a plan smaller for as long as all are refused.

use std::{sync::Arc, time::Duration};

use tally_kernel::{
    AccountState, Actor, Draft, Forbidden, KernelError, Power, Recovery, Ruled, Rules, SignerKey,
    UnsignedIntent,
};
use tally_protocol::ChainTime;

use super::{FIRST_ATTEMPT, Plan};
use crate::{
    Action, Event, Evidence, Failure, Governance, Order, PolicyTerms,
    machine::{chain::Goal, clock::to_ms, governing::Claims, work::Step},
};

/// A claim that was forbidden is tried again this often, since the day or the rulebook may change.
const CLAIM_PAUSE: Duration = Duration::from_secs(60);

impl Plan {
    fn only_order(&self) -> Option<&Order> {
        self.orders.first().filter(|_| self.orders.len() == 1)
    }

    fn governance(&self) -> Option<&Governance> {
        match &self.only_order()?.action {
            Action::Govern(governance) => Some(governance),
            _ => None,
        }
    }
}

/// Of several roles' refusals, the user hears the one that is easiest to act on.
fn helpfulness(error: &KernelError) -> u8 {
    match error {
        KernelError::Forbidden(Forbidden::NoPower) => 0,
        KernelError::Forbidden(Forbidden::NoRefund) => 1,
        KernelError::Forbidden(Forbidden::RoleAmount | Forbidden::RoleTransactions) => 2,
        KernelError::Forbidden(Forbidden::NeedsApproval) => 3,
        _ => 4,
    }
}

impl Step<'_> {
    /// Those of the state at the chain's end.
    fn rules_to_build_on(&self) -> Option<&Arc<Rules>> {
        match self.work.chain.attempts.back() {
            Some(last) => last.signed.witness.ruled.as_ref()?.after.as_ref(),
            None => self.core.progress.rules.as_ref(),
        }
    }

    pub(super) fn is_ruled(&self, plan: &Plan) -> bool {
        self.rules_to_build_on().is_some() || plan.governance().is_some()
    }

    fn evidence_for(&self, plan: &Plan) -> Option<&Evidence> {
        self.work
            .account
            .governing
            .evidence
            .get(&plan.only_order()?.key)
    }

    pub(super) fn prepare_ruled(
        &self,
        mut draft: Draft,
        plan: &Plan,
        annex: Vec<u8>,
    ) -> Result<UnsignedIntent, KernelError> {
        match self.evidence_for(plan) {
            Some(Evidence::Approvals(it))
                if it.proposal.expiry <= self.core.progress.seen_clock_ms =>
            {
                return Err(Forbidden::ApprovalExpired.into());
            }
            Some(Evidence::Approvals(it)) => {
                draft.deadline = draft.deadline.min(it.proposal.expiry)
            }
            // A witness has one anchor.
            Some(Evidence::Refund(_)) if !draft.inputs.is_empty() => {
                return Err(Forbidden::NoRefund.into());
            }
            Some(Evidence::Refund(it)) => draft.anchor = Some(it.1.clone()),
            None => {}
        }
        if plan.governance() == Some(&Governance::StartRecovery) {
            let delay_ms = self
                .rules_to_build_on()
                .map_or(0, |it| it.policy.recovery_delay_ms);
            let life_ms = delay_ms.max(to_ms(FIRST_ATTEMPT + 2 * self.work.chain.quoted_wait));
            // The delay counts from the deadline, so a short one gets a near deadline.
            draft.deadline = draft.deadline.min(self.chain_now().saturating_add(life_ms));
        }
        let mut refusal = Forbidden::NoPower.into();
        for (actor, key) in self.actors(plan, &draft)? {
            draft.ruled = Some(self.acting(actor, key, plan, draft.deadline));
            match draft.clone().prepare(self.genesis(), annex.clone()) {
                Ok(unsigned) => return Ok(unsigned),
                Err(error) => refusal = std::cmp::max_by_key(refusal, error, helpfulness),
            }
        }
        Err(refusal)
    }

    /// The ways in which this device might sign.
    fn actors(&self, plan: &Plan, draft: &Draft) -> Result<Vec<(Actor, SignerKey)>, Forbidden> {
        let own = self.core.own_keys();
        let Some(rules) = self.rules_to_build_on() else {
            let owner = Some(draft.old.owner.into()).filter(|it| own.contains(it));
            return Ok(Vec::from_iter(owner.map(|key| (Actor::Owner, key))));
        };
        // A draft is judged at its deadline, and the prover's reference will be earlier.
        let seen_ms = ChainTime::from(self.core.progress.seen_clock_ms).measured_ms();
        let pending = rules.counters.recovery;
        let is_waiting = pending.is_some_and(|it| it.ready_ms > seen_ms);
        let roles = (0..).zip(&rules.policy.roles);
        if plan.governance() == Some(&Governance::StartRecovery) {
            let recovery = Recovery {
                heir: *own.first().ok_or(Forbidden::NoPower)?,
                ready_ms: (ChainTime::from(draft.deadline).measured_ms())
                    .saturating_add(rules.policy.recovery_delay_ms),
            };
            let claimant = |(role, _)| (Actor::Claimant { role, recovery }, recovery.heir);
            return (!is_waiting)
                .then(|| roles.map(claimant).collect())
                .ok_or(Forbidden::RecoveryPending);
        }
        if let Some(recovery) =
            pending.filter(|it| plan.goal == Goal::Rotation && own.contains(&it.heir))
        {
            let heir = vec![(Actor::Heir, recovery.heir)];
            return (!is_waiting)
                .then_some(heir)
                .ok_or(Forbidden::RecoveryTooSoon);
        }
        let must_govern = plan.governance().is_some();
        let mut members = Vec::new();
        for (role, it) in roles.filter(|(_, it)| it.power == Power::Govern || !must_govern) {
            let held = (0..).zip(&it.keys).find(|(_, key)| own.contains(key));
            members.extend(held.map(|(key, signer)| (Actor::Member { role, key }, *signer)));
        }
        Ok(members)
    }

    fn acting(&self, actor: Actor, key: SignerKey, plan: &Plan, deadline_ms: u64) -> Ruled {
        let (rules, seen_ms) = (self.rules_to_build_on(), self.core.progress.seen_clock_ms);
        let mut ruled = Ruled::new(rules.cloned(), actor, seen_ms.into(), deadline_ms.into());
        let (role, signer) = match actor {
            Actor::Member { role, key } => (Some(role), Some(key)),
            Actor::Claimant { role, .. } => (Some(role), None),
            Actor::Owner | Actor::Heir => (None, None),
        };
        let role = rules
            .zip(role)
            .map(|(it, place)| &it.policy.roles[usize::from(place)]);
        match self.evidence_for(plan) {
            Some(Evidence::Approvals(it)) => {
                ruled.approval = role.map(|role| it.within(role, signer))
            }
            Some(Evidence::Refund(it)) => ruled.refunds.push(it.0.clone()),
            None => {}
        }

        let keys = &self.core.keys;
        let policy = match (plan.governance(), rules) {
            (Some(Governance::SetPolicy(terms)), _) => {
                Some(terms.at(&keys.address_of(self.core.progress.generation)))
            }
            (_, Some(rules)) if plan.goal == Goal::Rotation => {
                let (rotation, terms) = (&plan.orders[0].key, PolicyTerms::of(&rules.policy));
                let terms = match actor {
                    Actor::Heir => terms.inherited_by(key),
                    _ => terms.replacing(
                        key,
                        keys.owner_after(rotation).expect("it was learned").into(),
                    ),
                };
                Some(terms.at(&keys.address_after(rotation).expect("it was drawn")))
            }
            _ => None,
        };
        Ruled {
            policy: policy.map(Arc::new),
            ..ruled
        }
    }

    /// Takes something out of a plan that the kernel has refused, and says whether there was anything.
    pub(super) fn shrink(&self, plan: &mut Plan, old: AccountState) -> bool {
        if plan.orders.iter().any(|it| it.action.capture().is_some()) {
            let half = plan.orders.len() / 2;
            plan.orders.truncate(half);
            plan.inputs
                .iter_mut()
                .for_each(|it| it.positions.truncate(half));
            plan.voids.clear();
            return half > 0;
        }
        let cost = plan
            .orders
            .iter()
            .map(|it| it.action.cost())
            .fold(0, u64::saturating_add);
        let needs_notes = cost > old.balance || old.is_unopened();
        if !plan.orders.is_empty() && !needs_notes && plan.inputs.take().is_some() {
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
    /// the policy or the day has changed.
    pub(super) fn forbid(&mut self, goal: Goal, nonce: u64, why: Forbidden) {
        let first = self.work.orders.waiting().next();
        let first = first.filter(|_| !goal.is_claim() && goal != Goal::Race);
        let since = match (first, self.work.account.governing.claims) {
            (Some(pending), _) => pending.since,
            (None, Claims::Doubted(since)) => since,
            (None, _) => {
                self.work.account.governing.claims = Claims::Doubted(self.core.next_call);
                self.core.next_call
            }
        };
        if self.work.account.checked < since {
            self.work.mark_stale(self.core);
        } else if let Some(key) = first.map(|it| it.order.key.clone()) {
            self.work.refuse(self.core, &key, Failure::Forbidden(why));
        } else {
            let until = self.now + CLAIM_PAUSE;
            self.work.account.governing.claims = Claims::Forbidden { nonce, until, why };
            self.tell(Event::ClaimForbidden(why));
        }
    }
}
