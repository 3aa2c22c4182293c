//! What a wallet knows and offers because its account has a policy.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{
    AccountState, CheckedRecord, Forbidden, Policy, Power, Recovery, Refund, Rules, Sale, SignerKey,
};
use tally_protocol::{Header, NetworkId, Nullifier};

use super::{CallId, Change, Core, Event, Settled, Wallet, chain::Goal, work::Step};
use crate::{
    Action, Approvals, DocumentError, Generation, Governance, Key, Kit, PROPOSAL_LIFE_MS,
    PolicyTerms, Progress, Proposed, RecoveryRequest, Succession, Time, governance::UNCHANGED,
};

/// What the kernel must be shown before this device's role may carry out an order.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    Approvals(Approvals),
    /// With the header that its proof is under.
    Refund(Box<(Refund, Header)>),
    /// What the order gives back, for a key that may pay. No refund of it has published its stamp yet.
    Sale(Box<Sale>),
}

impl Evidence {
    pub(super) fn sale(&self) -> Option<Sale> {
        match self {
            Self::Approvals(_) => None,
            Self::Refund(it) => Some(Sale {
                note: it.0.note.clone(),
                position: it.0.position,
            }),
            Self::Sale(it) => Some(Sale::clone(it)),
        }
    }
}

/// How it stands with transactions that carry no order: claims, and voids.
#[derive(Clone, Copy, Default)]
pub(super) enum Claims {
    #[default]
    Allowed,
    /// The kernel refused one, perhaps by rules that calls from this one on will show to have changed.
    Doubted(CallId),
    /// No claim is planned on the state with this nonce before that time.
    Forbidden {
        nonce: u64,
        until: Time,
        why: Forbidden,
        /// A void was refused. A refused claim, as under a balance cap, must not hold up a cancel.
        covers_voids: bool,
        /// The refusal holds for orders that were given up to this call.
        as_of: CallId,
    },
}

/// On the state with this nonce, payments of this amount and more do not fit under the balance cap.
#[derive(Clone, Copy)]
pub(super) struct OverCap {
    pub nonce: u64,
    pub least: u64,
    /// Calls from this one on show whether that is so.
    pub since: CallId,
    /// They have, and the wallet looks again at this time.
    pub sure_until: Option<Time>,
}

#[derive(Clone, Default)]
pub(super) struct Governing {
    /// By the key of an unfinished order.
    pub evidence: BTreeMap<Key, Evidence>,
    pub claims: Claims,
    pub over_cap: Option<OverCap>,
    told_of: Option<Recovery>,
    /// The last veto that was waiting when the ledger called the account frozen.
    pub frozen_veto: Option<Key>,
}

/// A void is over the cap only for want of a note that fits, to open the account with. One may come.
fn bars_claims(why: Forbidden, was_void: bool) -> bool {
    !(was_void && why == Forbidden::BalanceCap)
}

impl Core {
    pub fn may_pay(&self) -> bool {
        self.progress.rules.as_ref().is_none_or(|rules| {
            let (own, roles) = (self.own_keys(), rules.policy.roles.iter());
            let paying = roles.filter(|it| matches!(it.power, Power::Pay | Power::Govern));
            paying.flat_map(|it| &it.keys).any(|it| own.contains(it))
        })
    }

    /// Those that the device's phrase gives.
    pub fn held_keys(&self) -> Vec<SignerKey> {
        let held = self.keys.own_keys(self.progress.generation);
        held.into_iter().map(SignerKey::from).collect()
    }

    pub fn own_keys(&self) -> Vec<SignerKey> {
        let outside = self.keys.outside_key();
        outside.into_iter().chain(self.held_keys()).collect()
    }

    pub fn succession(&self) -> &Succession {
        self.succession.as_deref().unwrap_or(&UNCHANGED)
    }

    pub fn set_succession(&mut self, succession: Succession) {
        self.succession = (succession != UNCHANGED).then(|| succession.into());
    }

    /// An heir takes the account by a rotation, or by a policy alone if the account has used them all.
    pub fn last_step_of_recovery(&self, policy: &Policy, heir: SignerKey) -> Action {
        match self.keys.newest() < Generation::MAX {
            true => Action::Rotate,
            false => Action::Govern(Governance::SetPolicy(
                PolicyTerms::of(policy).inherited_by(heir).into(),
            )),
        }
    }

    /// A rotation has replaced it. A signer's key was in no wallet's file, so it can always return.
    pub fn is_retired(&self, key: &SignerKey) -> bool {
        self.keys.outside_key() != Some(*key) && self.succession().would_return(key, &self.progress)
    }
}

impl Wallet {
    /// As of the last transaction that the wallet has read. `None` for a plain account.
    pub fn rules(&self) -> Option<&Arc<Rules>> {
        self.core.progress.rules.as_ref()
    }

    /// The keys that this device can sign with and no rotation has replaced. The account may name none.
    pub fn own_keys(&self) -> Vec<SignerKey> {
        let own = self.core.own_keys().into_iter();
        own.filter(|it| !self.core.is_retired(it)).collect()
    }

    /// Refuses a request whose heir is not the first key of this device's phrase, or has been replaced by a rotation.
    pub fn check_is_heir(&self, request: &RecoveryRequest) -> Result<(), DocumentError> {
        let heir = request.heir.into();
        if self.account() != request.account || self.core.held_keys().first() != Some(&heir) {
            Err(DocumentError::Foreign("wallet file"))
        } else if self.core.is_retired(&heir) {
            Err(DocumentError::ReplacedHeir)
        } else {
            Ok(())
        }
    }

    /// The order by which this device takes the account, if it is the heir of the pending recovery.
    pub fn last_step_of_recovery(&self) -> Option<Action> {
        let rules = self.rules()?;
        let heir = rules.counters.recovery?.heir;
        (self.own_keys().contains(&heir))
            .then(|| self.core.last_step_of_recovery(&rules.policy, heir))
    }

    /// Whether this device's key has taken the account by its last recovery, and governs it still.
    pub fn has_inherited(&self) -> bool {
        (self.core.succession().heir().zip(self.rules())).is_some_and(|(heir, rules)| {
            let own = self.core.own_keys();
            own.contains(&heir) && own.iter().any(|it| rules.policy.is_governed_by(it))
        })
    }

    /// Whether a loss of blocks has brought back a recovery that this device saw vetoed, and can veto.
    pub fn has_lost_a_veto(&self) -> bool {
        let own = self.own_keys();
        self.rules().is_some_and(|rules| {
            let is_back = |it| self.core.succession().has_vetoed(&it) && !own.contains(&it.heir);
            rules.counters.recovery.is_some_and(is_back)
                && own.iter().any(|it| rules.policy.is_governed_by(it))
        })
    }

    /// Refuses a device of a ruled account that has at most a till's power.
    pub fn check_may_pay(&self) -> Result<(), Forbidden> {
        self.core.may_pay().then_some(()).ok_or(Forbidden::NoPower)
    }

    /// Why some of the notes that are due cannot be claimed now, if they cannot.
    pub fn claims_are_forbidden(&self) -> Option<Forbidden> {
        self.refusal_of_claim(u64::MAX)
    }

    /// The same for the note at `position`.
    pub fn claim_is_forbidden(&self, position: u64) -> Option<Forbidden> {
        let entry = self.core.notes.get(position)?;
        self.refusal_of_claim(
            entry.amount() * u64::from(entry.is_free() && entry.is_income_of(&self.account())),
        )
    }

    /// Forgets that the signer has declined a claim or a void, since a caller now asks for one.
    pub fn ask_signer_again(&mut self) {
        if let Some(work) = &mut self.work
            && let claims = &mut work.account.governing.claims
            && let Claims::Forbidden {
                why: Forbidden::Declined,
                ..
            } = claims
        {
            *claims = Claims::Allowed;
        }
    }

    /// The keys of the stopped orders whose void the policy or the tier does not allow now, and why not.
    pub fn forbidden_voids(&self) -> Option<(Vec<Key>, Forbidden)> {
        let work = self.work.as_ref()?;
        match work.account.governing.claims {
            Claims::Forbidden {
                nonce,
                why,
                covers_voids: true,
                ..
            } if nonce == self.core.nonce() && bars_claims(why, true) => {
                let stopped = work.orders.to_void().filter(|it| it.was_stopped());
                Some((stopped.map(|it| it.order.key.clone()).collect(), why))
            }
            _ => None,
        }
    }

    fn refusal_of_claim(&self, income: u64) -> Option<Forbidden> {
        let governing = &self.work.as_ref()?.account.governing;
        let bars_it = |it: &OverCap| {
            it.nonce == self.core.nonce() && it.sure_until.is_some() && income >= it.least
        };
        match governing.claims {
            Claims::Forbidden {
                nonce,
                why,
                covers_voids,
                ..
            } if nonce == self.core.nonce() && bars_claims(why, covers_voids) => Some(why),
            _ => governing
                .over_cap
                .filter(bars_it)
                .and(Some(Forbidden::BalanceCap)),
        }
    }

    /// Call it as the order under `key` is given, with no poll in between. A sale is not saved, so
    /// show it again after a restart.
    pub fn show(&mut self, key: Key, evidence: Evidence) {
        let work = self.work.get_or_insert_default();
        (work.account.governing.evidence).retain(|key, _| work.orders.get(key).is_some());
        if !matches!(evidence, Evidence::Sale(_)) {
            work.saves
                .push_back(Change::Evidence(key.clone(), evidence.clone()));
        }
        work.account.governing.evidence.insert(key, evidence);
    }

    /// Takes back a [`Change::Evidence`] after a restart, unless its order has ended.
    pub fn show_saved(&mut self, key: Key, evidence: Evidence) {
        if let Some(work) = &mut self.work
            && work.orders.get(&key).is_some()
        {
            work.account.governing.evidence.insert(key, evidence);
        }
    }

    /// `None` for a plain account.
    pub fn kit(&self, network: NetworkId) -> Option<Kit> {
        self.rules().map(|_| Kit::new(&self.core.keys, network))
    }

    /// `expiry` is [`PROPOSAL_LIFE_MS`] ahead on the chain clock, and `era` is any that the ledger has reached.
    pub fn propose(
        &self,
        order: (Key, Action),
        expiry: u64,
        era: u32,
    ) -> Result<Proposed, DocumentError> {
        let rules = self.rules().ok_or(DocumentError::NotProposable)?;
        Ok(Proposed::new(&self.core.keys, rules, order, expiry, era))
    }

    /// Whether a role that this device cannot complete could carry `proposed` out, on some day.
    pub fn others_could_carry(&self, proposed: &Proposed) -> bool {
        let (own, action) = (self.core.own_keys(), &proposed.action);
        let roles = self.rules().into_iter().flat_map(|it| &it.policy.roles);
        let mut able = roles.filter(|it| {
            let has_power =
                it.power == Power::Govern || (it.power == Power::Pay && action.payment().is_some());
            has_power && it.daily_amount.is_none_or(|most| action.cost() <= most)
        });
        able.any(|role| {
            let signed = proposed.approvals.within(role, None).signatures.len();
            signed < role.threshold.into() || !role.keys.iter().any(|it| own.contains(it))
        })
    }

    /// Signs with each key that the device holds and the policy names, and gives the proposal's stamp.
    pub fn approve(
        &self,
        network: &NetworkId,
        proposed: &mut Proposed,
    ) -> Result<Nullifier, DocumentError> {
        let Core { keys, progress, .. } = &self.core;
        let rules = self.rules().ok_or(DocumentError::NotProposable)?;
        let (policy, stamp) = (&rules.policy, proposed.stamp(network, keys, rules)?);
        // In version 1 an equal policy has an equal term, so only its age shows that a proposal was ended.
        let made_ms = (proposed.approvals.proposal.expiry).saturating_sub(PROPOSAL_LIFE_MS);
        if rules.additions.is_none() && made_ms < self.core.succession().policy_set_ms() {
            return Err(DocumentError::Outdated);
        }
        let held = keys.own_keys(progress.generation).into_iter();
        let named = held.filter(|key| {
            policy
                .roles
                .iter()
                .any(|it| it.keys.contains(&(*key).into()))
        });
        for signer in named.filter_map(|key| keys.signer(progress.generation, &key)) {
            let signature = signer.sign(&stamp.digest);
            proposed
                .approvals
                .add(&stamp.digest, signer.public().into(), signature)?;
        }
        Ok(stamp)
    }
}

impl Step<'_> {
    /// A transaction has just brought the account from `before` to its present state.
    pub fn follow_succession(
        &mut self,
        mut before: Progress,
        checked: Option<&CheckedRecord>,
        clock_ms: u64,
    ) {
        let first = AccountState::funded(self.core.keys.first_owner(), 0);
        before.state.get_or_insert(first);
        let mut succession = self.core.succession().clone();
        succession.follow((&before, &self.core.progress), checked, clock_ms);
        if let Some((old, new)) = before
            .rules
            .as_ref()
            .zip(checked.and_then(|it| it.policy.as_ref()))
        {
            let set = Action::Govern(Governance::SetPolicy(PolicyTerms::of(new).into()));
            let is_own = self.work.orders.any(|it| it.action == set);
            (succession.shutouts).follow(&old.policy, new, is_own, clock_ms);
        }
        self.keep_succession(succession);
    }

    pub fn keep_succession(&mut self, succession: Succession) {
        if succession != *self.core.succession() {
            self.core.set_succession(succession.clone());
            self.save(Change::Succession(succession));
        }
    }

    /// The ledger takes a sale's stamp once, so its other refunds go without. If another device has
    /// published it, they are withdrawn, since nothing may be left to refund.
    pub fn forget_stamped_sales(&mut self, settled: &Settled) {
        let (genesis, mut stamped) = (self.genesis(), Vec::new());
        self.work.account.governing.evidence.retain(|key, shown| {
            let stamp = (shown.sale()).map(|it| it.note.refund_stamp(genesis, it.position));
            let is_stamped = stamp.is_some_and(|it| settled.intent.nullifiers().any(|n| n == it));
            stamped.extend(is_stamped.then(|| key.clone()));
            !is_stamped
        });
        for key in stamped {
            if !settled.own && self.work.orders.get(&key).is_some() {
                self.work.withdraw(self.core, &key);
            }
        }
    }

    /// The wallet has read every transaction.
    pub fn tell_of_recovery(&mut self) {
        let pending = self
            .core
            .progress
            .rules
            .as_ref()
            .and_then(|it| it.counters.recovery);
        if std::mem::replace(&mut self.work.account.governing.told_of, pending) != pending
            && let Some(recovery) = pending.filter(|it| !self.core.own_keys().contains(&it.heir))
        {
            self.tell(Event::RecoveryPending(recovery));
        }
    }

    /// Why claims on the state with this nonce are refused, for an order that was given at the call
    /// `since`. An older refusal is lifted, so that the claim is tried again.
    pub fn refusal_of_claims_as_of(&mut self, nonce: u64, since: CallId) -> Option<Forbidden> {
        if let Claims::Forbidden {
            nonce: on,
            why,
            covers_voids,
            as_of,
            ..
        } = self.work.account.governing.claims
            && on == nonce
            && bars_claims(why, covers_voids)
            && self.knows_rules_as_of(since)
        {
            if as_of >= since {
                return Some(why);
            }
            self.work.account.governing.claims = Claims::Allowed;
        }
        None
    }

    /// False while a refusal of such a transaction stands.
    pub fn may_try(&mut self, goal: Goal, nonce: u64) -> bool {
        if let Claims::Forbidden {
            nonce: on,
            until,
            covers_voids,
            why,
            ..
        } = self.work.account.governing.claims
            && ((goal.is_claim() && bars_claims(why, covers_voids))
                || (goal == Goal::Race && covers_voids && self.work.unvoided().next().is_none()))
        {
            if on == nonce && !self.has_reached(until) {
                return false;
            }
            self.work.account.governing.claims = Claims::Allowed;
        }
        true
    }
}
