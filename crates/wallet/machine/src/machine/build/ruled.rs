//! Builds a ruled account's transactions.
//!
//! The wallet repeats none of the policy's rules. It offers the kernel each role that it has a key of.

use std::sync::Arc;

use rand::{SeedableRng, rngs::StdRng};
use tally_kernel::{
    Actor, Draft, Forbidden, KernelError, Policy, Power, Recovery, Ruled, Rules, Sale, SignerKey,
    UnsignedIntent, Upgrade,
};
use tally_protocol::ChainTime;

use super::{FIRST_ATTEMPT, Plan};
use crate::{
    Action, Evidence, Failure, Governance, Key, Kit, Order, PolicyTerms,
    machine::{chain::Goal, clock::to_ms, orders::Stage, work::Step},
    record::{Envelope, Record},
};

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
        KernelError::Forbidden(Forbidden::NoRefund | Forbidden::EarlierSale) => 1,
        KernelError::Forbidden(Forbidden::RoleAmount | Forbidden::RoleTransactions) => 2,
        KernelError::Forbidden(Forbidden::NeedsApproval) => 3,
        _ => 4,
    }
}

impl Step<'_> {
    /// Those of the state at the chain's end.
    pub(in crate::machine) fn rules_to_build_on(&self) -> Option<&Arc<Rules>> {
        match self.work.chain.attempts.back() {
            Some(last) => last.signed.witness.ruled.as_ref()?.after.as_ref(),
            None => self.core.progress.rules.as_ref(),
        }
    }

    pub(super) fn is_ruled(&self, plan: &Plan) -> bool {
        self.rules_to_build_on().is_some() || plan.governance().is_some() || plan.takes_policy
    }

    /// Version 2 stops the account's devices of 0.5.0. So a first policy has it only if its owner has written
    /// that policy, or the account has never been used. Every prover must be sure to know it, too.
    fn upgrades(&self, plan: &Plan) -> bool {
        let is_unused = self.core.nonce() == 0 && self.work.chain.attempts.is_empty();
        let is_wanted = is_unused || matches!(plan.governance(), Some(Governance::SetPolicy(_)));
        plan.governance() == Some(&Governance::Upgrade)
            || (is_wanted
                && self.rules_to_build_on().is_none()
                && self.core.progress.is_past_release_5)
    }

    /// Why the order under `key` would be refused with any money. The kernel judges the policy first.
    pub fn refusal_by_policy(&self, key: &Key) -> Option<Forbidden> {
        let (pending, _) = self.work.orders.get(key).zip(self.rules_to_build_on())?;
        if let Stage::Doomed(Failure::Forbidden(why)) = pending.stage {
            return Some(why);
        }
        let last = self.work.chain.attempts.back();
        let state = (last.map(|it| it.signed.witness.new)).or(self.core.progress.state)?;
        let mut plan = Plan::new(Goal::Orders, None, self.deadline_of(pending));
        plan.orders.push(pending.order.clone());
        // The draft is thrown away.
        match self.sign(state, &plan, &mut StdRng::seed_from_u64(0)) {
            Err(KernelError::Forbidden(why)) => Some(why),
            _ => None,
        }
    }

    /// Before an order gives the account a first policy of version 1, the wallet looks whether it must.
    /// It also looks whose certificates count, since the kernel takes the present one unchecked.
    pub(super) fn waits_to_choose_a_version(&mut self, plan: &Plan) -> bool {
        let is_first = plan.governance().is_some() && self.rules_to_build_on().is_none();
        let pending = plan
            .only_order()
            .and_then(|it| self.work.orders.get(&it.key));
        let since = pending.map(|it| it.since);
        let adds_tier = matches!(plan.governance(), Some(Governance::AddTier(_)));
        (adds_tier || (is_first && !self.core.progress.is_past_release_5))
            && since.is_some_and(|it| !self.knows_rules_as_of(it))
    }

    /// Those that the plan's orders give back, each once.
    fn sales_of(&self, plan: &Plan) -> Vec<Sale> {
        let shown = &self.work.account.governing.evidence;
        let mut sales = Vec::from_iter(
            plan.orders
                .iter()
                .filter_map(|it| shown.get(&it.key)?.sale()),
        );
        sales.sort_by_key(|it| it.position);
        sales.dedup_by_key(|it| it.position);
        sales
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
        envelope: &Envelope,
        record: &Record,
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
            Some(Evidence::Sale(_)) | None => {}
        }
        self.check_removal_is_current(&plan.orders, self.rules_to_build_on().map(|it| &**it))?;
        if plan.governance() == Some(&Governance::Upgrade) && self.rules_to_build_on().is_none() {
            return Err(Forbidden::NothingToUpgrade.into());
        }
        if self.upgrades(plan) && !self.core.progress.is_past_release_5 {
            return Err(Forbidden::NetworkNotUpgraded.into());
        }
        if let Some(Governance::SetPolicy(terms)) = plan.governance()
            && (terms.roles.iter().flat_map(|it| &it.keys)).any(|it| self.core.is_retired(it))
        {
            return Err(Forbidden::RetiredKey.into());
        }
        if plan.governance() == Some(&Governance::StartRecovery) {
            let delay_ms = self
                .rules_to_build_on()
                .map_or(0, |it| it.policy.recovery_delay_ms);
            let life_ms = delay_ms.max(to_ms(FIRST_ATTEMPT + 2 * self.proof_wait()));
            // The delay counts from the deadline, so a short one gets a near deadline.
            draft.deadline = draft.deadline.min(self.chain_now().saturating_add(life_ms));
        }
        draft.owed_bound = self.core.progress.rulebook().owed_bound();
        let (sealed, mut refusal) = (envelope.seal(record), Forbidden::NoPower.into());
        for (actor, key) in self.actors(plan, &draft)? {
            let mut ruled = self.acting(actor, key, plan, draft.deadline);
            if ruled.leaves_version_2() {
                // One that misses the day's end is built again for the next day.
                draft.deadline =
                    (draft.deadline).min(ruled.keep_to_the_day(self.chain_now().into()));
            }
            if let Some(Governance::AddTier(_)) = plan.governance() {
                let terms = ruled.policy.as_ref().zip(draft.tiers.as_ref());
                let in_force = terms.and_then(|(policy, tiers)| {
                    policy.certificate_on(self.genesis(), tiers, &draft.account, ruled.day)
                });
                in_force.ok_or(Forbidden::BadCertificate)?;
            }
            let key_box = (ruled.policy.as_ref()).map(|it| self.key_box(plan, it, envelope));
            draft.ruled = Some(ruled);
            let annex = [&sealed[..], &key_box.unwrap_or_default()].concat();
            match draft.clone().prepare(self.genesis(), annex) {
                Ok(unsigned) => return Ok(unsigned),
                Err(error) => refusal = std::cmp::max_by_key(refusal, error, helpfulness),
            }
        }
        Err(refusal)
    }

    /// Empty unless the transaction can change the account's keys or its members.
    fn key_box(&self, plan: &Plan, policy: &Policy, envelope: &Envelope) -> Vec<u8> {
        let mut keys = self.core.keys.clone();
        let generation = match plan.governance() {
            Some(Governance::SetPolicy(_)) => self.core.progress.generation,
            None if plan.goal == Goal::Rotation => keys.take_up(&plan.orders[0].key),
            _ => return Vec::new(),
        };
        let kit = Kit::new(&keys, self.genesis().network());
        kit.pack((&keys, generation), policy, &envelope.box_secret())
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
                heir: *self.core.held_keys().first().ok_or(Forbidden::NoPower)?,
                ready_ms: (ChainTime::from(draft.deadline).measured_ms())
                    .saturating_add(rules.policy.recovery_delay_ms),
            };
            let claimant = |(role, _)| (Actor::Claimant { role, recovery }, recovery.heir);
            return (!is_waiting)
                .then(|| roles.map(claimant).collect())
                .ok_or(Forbidden::RecoveryPending);
        }
        let inherits = |it: &Recovery| {
            let last_step = self.core.last_step_of_recovery(&rules.policy, it.heir);
            own.contains(&it.heir) && plan.only_order().is_some_and(|it| it.action == last_step)
        };
        if let Some(recovery) = pending.filter(inherits) {
            let heir = vec![(Actor::Heir, recovery.heir)];
            return (!is_waiting)
                .then_some(heir)
                .ok_or(Forbidden::RecoveryTooSoon);
        }
        let must_govern = plan.governance().is_some();
        let mut members = Vec::new();
        for (role, it) in roles.filter(|(_, it)| it.power == Power::Govern || !must_govern) {
            let held = (0..).zip(&it.keys).find(|(_, key)| own.contains(key));
            let actor = |key| match plan.passes_a_freeze {
                true => Actor::Vetoer { role, key },
                false => Actor::Member { role, key },
            };
            members.extend(held.map(|(key, signer)| (actor(key), *signer)));
        }
        Ok(members)
    }

    fn acting(&self, actor: Actor, key: SignerKey, plan: &Plan, deadline_ms: u64) -> Ruled {
        let (rules, seen_ms) = (self.rules_to_build_on(), self.core.progress.seen_clock_ms);
        let mut ruled = Ruled::new(rules.cloned(), actor, seen_ms.into(), deadline_ms.into());
        let (role, signer) = match actor {
            Actor::Member { role, key } | Actor::Vetoer { role, key } => (Some(role), Some(key)),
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
            Some(Evidence::Sale(_)) | None => {}
        }
        if rules.is_some_and(|it| it.additions.is_some()) {
            ruled.refunded = self.sales_of(plan);
        }
        ruled.upgrade = self.upgrades(plan).then_some(Upgrade {
            unstamped_until: self.core.progress.seen.height,
        });

        let keys = &self.core.keys;
        let present = rules.map_or_else(
            || Policy::of_one_key(&keys.address_of(self.core.progress.generation), key).into(),
            |it| it.policy.clone(),
        );
        let policy = match plan.governance() {
            Some(governance) => governance.policy_after(&present),
            None if plan.goal == Goal::Rotation => {
                let (rotation, terms) = (&plan.orders[0].key, PolicyTerms::of(&present));
                let terms = match actor {
                    Actor::Heir => terms.inherited_by(key),
                    _ => terms.replacing(
                        &self.core.held_keys(),
                        keys.owner_after(rotation).expect("it was learned").into(),
                    ),
                };
                Some(Policy {
                    sealing_key: keys
                        .address_after(rotation)
                        .expect("it was drawn")
                        .sealing_key,
                    ..terms.in_place_of(&present)
                })
            }
            None => rules.is_none().then(|| Policy::clone(&present)),
        };
        Ruled {
            policy: policy.map(Arc::new),
            ..ruled
        }
    }
}
