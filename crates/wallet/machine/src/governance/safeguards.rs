//! What kept thieves out of an account before a loss of blocks, and how much of it the chain now lacks.
//!
//! A device may have seen only some of the lost transactions, and a thief may have made them. So nothing
//! that is done again gives anyone a power that they lack on the restored chain.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Policy, Power, Recovery, Role, SignerKey};
use tally_protocol::PublicKey;

use crate::{Generation, Key, PolicyTerms};

/// As the wallet last saw the account.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Safeguards {
    pub clock_ms: u64,
    pub policy: Option<Arc<Policy>>,
    pub policy_set_ms: u64,
    pub recovery: Option<Recovery>,
    /// The order that brought in the device's key, and the account's generation.
    pub rotation: Option<(Key, Generation)>,
    pub retired: BTreeSet<PublicKey>,
}

impl Safeguards {
    /// `present` without the keys and the higher limits that the lost policy had taken away, if it has any.
    /// `None` too unless one of the device's `own` keys governed by the lost one, and does so alone now.
    pub fn narrowed(&self, present: &Policy, own: &[SignerKey]) -> Option<PolicyTerms> {
        let lost = self.policy.as_ref()?;
        let is_own =
            |it: &Role| it.power == Power::Govern && it.keys.iter().any(|it| own.contains(it));
        if !lost.roles.iter().any(is_own)
            || !present
                .roles
                .iter()
                .any(|it| is_own(it) && it.threshold == 1)
        {
            return None;
        }
        let mut terms = PolicyTerms::of(present);
        for role in &mut terms.roles {
            let peers = || {
                lost.roles
                    .iter()
                    .filter(|it| includes(it.power, role.power))
            };
            let stays =
                |key: &&SignerKey| own.contains(key) || peers().any(|it| it.keys.contains(key));
            let keys = role.keys.iter().filter(stays).copied().collect();
            if let Some(same) = peers().find(|it| it.name == role.name) {
                role.daily_amount = lower(role.daily_amount, same.daily_amount);
                role.daily_transactions = lower(role.daily_transactions, same.daily_transactions);
            }
            role.keys = keys;
        }
        terms
            .roles
            .retain(|it| it.keys.len() >= it.threshold.into());
        (terms.roles != present.roles).then_some(terms)
    }
}

fn includes(power: Power, other: Power) -> bool {
    use Power::{Govern, Pay, Till};
    power == other || matches!((power, other), (Govern, Pay | Till) | (Pay, Till))
}

fn lower<T: Ord>(limit: Option<T>, other: Option<T>) -> Option<T> {
    limit.into_iter().chain(other).min()
}
