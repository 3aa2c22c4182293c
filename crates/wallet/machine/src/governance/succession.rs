//! What a wallet remembers of how its account's keys and policy have changed. The account's state shows
//! only the present, so all of this comes from reading its transactions.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{CheckedRecord, Recovery, SignerKey};
use tally_protocol::PublicKey;

use super::Safeguards;
use crate::{Action, Generation, Governance, Key, Keys, Progress};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The chain clock of the block in which the policy was last set.
    policy_set_ms: u64,
    /// The keys that rotations have replaced. A stolen device may hold any of them.
    retired: BTreeSet<PublicKey>,
    /// The last heir who took the account, unless it has started another recovery since.
    heir: Option<SignerKey>,
    /// The chain clock of the block in which the last recovery was started.
    recovery_began_ms: u64,
    before_loss: Option<Arc<Safeguards>>,
}

pub(crate) static UNCHANGED: Succession = Succession {
    policy_set_ms: 0,
    retired: BTreeSet::new(),
    heir: None,
    recovery_began_ms: 0,
    before_loss: None,
};

impl Progress {
    /// The keys of the policy, or a plain account's one, as far as a phrase can give them.
    fn named_keys(&self) -> BTreeSet<PublicKey> {
        let Some(rules) = &self.rules else {
            return self.state.iter().map(|it| it.owner).collect();
        };
        let keys = rules.policy.roles.iter().flat_map(|it| &it.keys);
        keys.filter_map(of_a_phrase).copied().collect()
    }
}

fn of_a_phrase(key: &SignerKey) -> Option<&PublicKey> {
    match key {
        SignerKey::Ed25519(key) => Some(key),
        SignerKey::P256(_) => None,
    }
}

impl Succession {
    /// As much as a device's own keys show, for a file that has recorded none.
    pub fn inferred(keys: &Keys, progress: &Progress) -> Self {
        let own = BTreeSet::from_iter(keys.own_keys(progress.generation));
        let named = progress.named_keys();
        let acting = own.intersection(&named).next();
        match acting.filter(|_| progress.generation > 0) {
            None => Self::default(),
            Some(acting) => Self {
                retired: own.difference(&named).copied().collect(),
                heir: Some((*acting).into()).filter(|heir| {
                    (progress.rules.as_ref()).is_some_and(|it| it.policy.is_governed_by(heir))
                }),
                ..Self::default()
            },
        }
    }

    /// Adds what an [`inferred`](Self::inferred) one lacks, from the account's committed `orders` and the
    /// chain clocks of their blocks, in any order.
    #[must_use]
    pub fn with_orders<'a>(self, orders: impl Iterator<Item = (&'a Action, u64)>) -> Self {
        let (mut policy_set_ms, mut rotated_ms, mut claimed_ms) = (0, 0, 0);
        for (action, clock_ms) in orders {
            let latest = match action {
                Action::Rotate => &mut rotated_ms,
                Action::Govern(Governance::StartRecovery) => &mut claimed_ms,
                Action::Govern(Governance::Veto) => continue,
                Action::Govern(_) => &mut policy_set_ms,
                _ => continue,
            };
            *latest = clock_ms.max(*latest);
        }
        Self {
            policy_set_ms: policy_set_ms.max(rotated_ms),
            // An heir takes the account by a rotation, after it has started the recovery.
            heir: self.heir.filter(|_| claimed_ms < rotated_ms),
            ..self
        }
    }

    /// Takes in the transaction that led from `before` to `after`, in a block with that clock.
    pub(crate) fn follow(
        &mut self,
        (before, after): (&Progress, &Progress),
        checked: Option<&CheckedRecord>,
        clock_ms: u64,
    ) {
        let heir_in = |it: &Progress| Some(it.rules.as_ref()?.counters.recovery?.heir);
        let sets_policy = checked.is_some_and(|it| it.policy.is_some());
        let is_members = checked.is_some_and(|it| it.role.is_some());
        if sets_policy {
            self.policy_set_ms = clock_ms;
        }
        if checked.is_some() && !sets_policy && !is_members {
            self.recovery_began_ms = clock_ms;
        }
        if let Some(heir) = heir_in(before).filter(|_| sets_policy && !is_members) {
            self.heir = Some(heir);
        } else if before.generation != after.generation {
            let named = after.named_keys();
            self.retired.extend(before.named_keys());
            self.retired.retain(|it| !named.contains(it));
        } else if self.heir == heir_in(after) {
            self.heir = None;
        }
    }

    /// What is left when the wallet forgets the chain that it had read up to `progress`.
    pub(crate) fn after_loss(&self, keys: &Keys, progress: &Progress) -> Self {
        let rotation = progress
            .named_keys()
            .into_iter()
            .find_map(|it| keys.own_rotation_to(&it));
        let safeguards = Safeguards {
            clock_ms: progress.seen_clock_ms,
            policy: progress.rules.as_ref().map(|it| it.policy.clone()),
            policy_set_ms: self.policy_set_ms,
            recovery: progress.rules.as_ref().and_then(|it| it.counters.recovery),
            rotation: rotation.map(|it| (it.clone(), progress.generation)),
            retired: self.retired.clone(),
        };
        let own = Vec::from_iter(
            keys.own_keys(progress.generation)
                .into_iter()
                .map(Into::into),
        );
        // An earlier loss may not be made good yet.
        let before_loss = match progress.rereading
            || !self.lost_safeguards(progress, &own).is_empty()
        {
            true => self.before_loss.clone(),
            false => (safeguards.policy.is_some() || rotation.is_some()).then(|| safeguards.into()),
        };
        Self {
            before_loss,
            ..Self::default()
        }
    }

    /// The orders by which a device with the keys `own` puts back what a loss has undone, in their order.
    pub(crate) fn lost_safeguards(&self, progress: &Progress, own: &[SignerKey]) -> Vec<Action> {
        let Some(lost) = self.before_loss.as_ref().filter(|_| !progress.rereading) else {
            return Vec::new();
        };
        let mut actions = Vec::new();
        if let Some(rules) = &progress.rules {
            let was_ended = |it: Recovery| {
                self.recovery_began_ms <= lost.clock_ms
                    && lost.recovery != Some(it)
                    && !own.contains(&it.heir)
            };
            if self.policy_set_ms < lost.policy_set_ms
                && let Some(terms) = lost.narrowed(&rules.policy, own)
            {
                actions.push(Action::Govern(Governance::SetPolicy(terms.into())));
            }
            if rules.counters.recovery.is_some_and(was_ended)
                && own.iter().any(|it| rules.policy.is_governed_by(it))
            {
                actions.push(Action::Govern(Governance::Veto));
            }
        }
        let is_back = |it: &PublicKey| lost.retired.contains(it) && own.contains(&(*it).into());
        let has_lost_rotation = self
            .lost_rotation()
            .is_some_and(|it| it.1 != progress.generation);
        if has_lost_rotation && progress.named_keys().iter().any(is_back) {
            actions.push(Action::Rotate);
        }
        actions
    }

    pub(crate) fn lost_rotation(&self) -> Option<&(Key, Generation)> {
        self.before_loss.as_ref()?.rotation.as_ref()
    }

    pub(crate) fn policy_set_ms(&self) -> u64 {
        self.policy_set_ms
    }

    /// Whether a policy that names `key` would give a replaced key its power back.
    pub(crate) fn would_return(&self, key: &SignerKey, progress: &Progress) -> bool {
        of_a_phrase(key)
            .is_some_and(|it| self.retired.contains(it) && !progress.named_keys().contains(it))
    }

    pub(crate) fn heir(&self) -> Option<SignerKey> {
        self.heir
    }
}
