//! What a wallet remembers of how its account's keys and policy have changed. The account's state shows
//! only the present, so all of this comes from reading its transactions.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{CheckedRecord, Recovery, SignerKey};
use tally_protocol::PublicKey;

use super::shutouts::Rotation;
use crate::{Action, Governance, Keys, Progress, Shutouts};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The chain clock of the block in which the policy was last set.
    policy_set_ms: u64,
    /// The keys that rotations have replaced. A stolen device may hold any of them.
    retired: BTreeSet<PublicKey>,
    /// The last heir who took the account, unless it has started another recovery since.
    heir: Option<SignerKey>,
    /// The recoveries that a governing key has ended, even in blocks that were lost.
    vetoed: Vec<Recovery>,
    /// A store keeps these apart, so that the rest has the form that it had in 0.6.0.
    #[borsh(skip)]
    pub shutouts: Shutouts,
}

pub(crate) static UNCHANGED: Succession = Succession {
    policy_set_ms: 0,
    retired: BTreeSet::new(),
    heir: None,
    vetoed: Vec::new(),
    shutouts: Shutouts::NONE,
};

impl Progress {
    /// The keys of the policy, or a plain account's one, as far as a phrase can give them.
    pub(crate) fn named_keys(&self) -> BTreeSet<PublicKey> {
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
        let recovery_in = |it: &Progress| it.rules.as_ref()?.counters.recovery;
        let heir_in = |it| Some(recovery_in(it)?.heir);
        let sets_policy = checked.is_some_and(|it| it.policy.is_some());
        let is_members = checked.is_some_and(|it| it.role.is_some());
        if is_members
            && recovery_in(after).is_none()
            && let Some(ended) = recovery_in(before).filter(|it| !self.has_vetoed(it))
        {
            self.vetoed.push(ended);
        }
        if sets_policy {
            self.policy_set_ms = clock_ms;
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

    /// What still holds when the wallet forgets the chain that it has read, up to `progress`.
    pub(crate) fn after_a_loss(&self, keys: &Keys, progress: &Progress) -> Self {
        let mut shutouts = self.shutouts.clone();
        let named = progress.named_keys();
        // The rotation of an earlier loss may be a later one, and not made again yet.
        if let Some(order) = named.iter().find_map(|it| keys.own_rotation_to(it))
            && (shutouts.rotation.as_ref()).is_none_or(|it| it.generation <= progress.generation)
        {
            shutouts.rotation = Some(Rotation {
                order: order.clone(),
                generation: progress.generation,
                retired: self.retired.clone(),
            });
        }
        Self {
            shutouts,
            vetoed: self.vetoed.clone(),
            ..Self::default()
        }
    }

    pub(crate) fn has_vetoed(&self, recovery: &Recovery) -> bool {
        self.vetoed.contains(recovery)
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
