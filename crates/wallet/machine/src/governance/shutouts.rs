//! The steps by which a device has shut others out of its account, kept through a loss of blocks.
//!
//! A device may have seen only some of the lost transactions, and a thief may have made them. So it
//! keeps only its own steps, and keeps them as changes to whatever policy is in force. Such changes
//! give nobody any power, and those of several devices add up in any order.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Policy, Power, Role, SignerKey};
use tally_protocol::{Hash, PublicKey};

use crate::{Generation, Key, PolicyTerms};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shutouts {
    /// Each key that this device has taken out of the policy, with the chain clock of that block.
    removed: Vec<(SignerKey, u64)>,
    /// The chain clock of the last policy that they were compared with.
    followed_ms: u64,
    /// The last order that removes them again, and the only policy that it may replace.
    pub(crate) removal: Option<(Key, Hash)>,
    /// The rotation that had brought in this device's key before the last loss.
    pub(crate) rotation: Option<Rotation>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rotation {
    pub order: Key,
    pub generation: Generation,
    pub retired: BTreeSet<PublicKey>,
}

fn keys_of(policy: &Policy) -> impl Iterator<Item = &SignerKey> {
    policy.roles.iter().flat_map(|it| &it.keys)
}

fn names(policy: &Policy, key: &SignerKey) -> bool {
    keys_of(policy).any(|it| it == key)
}

impl Shutouts {
    pub(crate) const NONE: Self = Self {
        removed: Vec::new(),
        followed_ms: 0,
        removal: None,
        rotation: None,
    };

    /// A block with that clock has replaced the policy, by an order of this device if it `is_own`.
    pub(crate) fn follow(&mut self, before: &Policy, after: &Policy, is_own: bool, clock_ms: u64) {
        let is_let_in = |key: &SignerKey| names(after, key) && !names(before, key);
        let is_put_out = |key: &&SignerKey| is_own && !names(after, key);
        (self.removed).retain(|(key, at_ms)| clock_ms < *at_ms || !is_let_in(key));
        for key in keys_of(before).filter(is_put_out) {
            self.removed.retain(|it| it.0 != *key);
            self.removed.push((*key, clock_ms));
        }
        if !self.removed.is_empty() {
            self.followed_ms = clock_ms;
        }
    }

    /// Release 0.6.0 may have used the file, and read the policy of `set_ms` without following it.
    pub(crate) fn catch_up(&mut self, present: &Policy, set_ms: u64) {
        if set_ms > self.followed_ms {
            (self.removed).retain(|(key, at_ms)| set_ms < *at_ms || !names(present, key));
        }
    }

    /// `present` without the removed keys that are back in it, if one of the `own` keys can set that alone.
    pub(crate) fn without_removed(
        &self,
        present: &Policy,
        own: &[SignerKey],
    ) -> Option<PolicyTerms> {
        let is_back =
            |key: &SignerKey| !own.contains(key) && self.removed.iter().any(|it| it.0 == *key);
        let is_own = |it: &Role| {
            it.power == Power::Govern
                && it.threshold == 1
                && it.keys.iter().any(|it| own.contains(it))
        };
        if !keys_of(present).any(is_back) || !present.roles.iter().any(is_own) {
            return None;
        }
        let mut terms = PolicyTerms::of(present);
        (terms.roles.iter_mut()).for_each(|role| role.keys.retain(|it| !is_back(it)));
        (terms.roles).retain(|it| it.keys.len() >= it.threshold.into());
        Some(terms)
    }
}
