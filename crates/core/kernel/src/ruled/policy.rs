//! Which keys may do what with an account.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, Hash, Namespace, NetworkId, SealingKey, Tag, TierCertificate};

use crate::{Address, SignerKey};

pub const MAX_ROLES: usize = 16;
/// In one role.
pub const MAX_KEYS: usize = 16;
const MAX_NAME_BYTES: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// With `tag`, the account's address. Its records are sealed to this key.
    pub sealing_key: SealingKey,
    pub tag: Tag,
    /// How long the governing keys have to veto a recovery.
    pub recovery_delay_ms: u64,
    pub roles: Vec<Role>,
    pub certificate: Option<Arc<TierCertificate>>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
#[debug("Role({name:?}, {power:?})")]
pub struct Role {
    pub name: String,
    pub power: Power,
    pub keys: Vec<SignerKey>,
    /// So many of the keys must agree to a payment, a new policy or a recovery. One is enough for a
    /// transaction that does none of those, such as a claim or a veto.
    pub threshold: u8,
    pub daily_amount: Option<u64>,
    /// Ends a stolen key's grip on the account's nonce.
    pub daily_transactions: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Power {
    /// Claims payments, and gives them back.
    Till,
    /// Also pays, and reclaims.
    Pay,
    /// Also changes the policy and the supply, and vetoes a recovery.
    Govern,
    /// Approves a recovery, and does nothing else.
    Recover,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    #[error("a policy has at most {MAX_ROLES} roles")]
    TooManyRoles,
    #[error("a policy needs a role with the power to govern")]
    NobodyGoverns,
    #[error("each role needs a name of its own, of 1 to {MAX_NAME_BYTES} bytes of plain text")]
    BadName,
    #[error("a role has 1 to {MAX_KEYS} keys, which are sound and differ")]
    BadKeys,
    #[error("a role's threshold is at least 1, and at most the number of its keys")]
    BadThreshold,
    #[error("a governing role has no daily count, since it must always be able to veto")]
    CountedGovernor,
    #[error("a policy with guardians needs a recovery delay")]
    NoDelay,
}

impl Role {
    /// One key, with no limits.
    pub fn of(name: &str, power: Power, key: SignerKey) -> Self {
        Self {
            name: name.to_owned(),
            power,
            keys: vec![key],
            threshold: 1,
            daily_amount: None,
            daily_transactions: None,
        }
    }

    fn check(&self) -> Result<(), PolicyError> {
        let Self { name, keys, .. } = self;
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
            Err(PolicyError::BadName)
        } else if !(1..=MAX_KEYS).contains(&keys.len())
            || !keys.iter().all(SignerKey::is_sound)
            || has_repeat(keys, |a, b| a == b)
        {
            Err(PolicyError::BadKeys)
        } else if !(1..=keys.len()).contains(&self.threshold.into()) {
            Err(PolicyError::BadThreshold)
        } else if self.power == Power::Govern && self.daily_transactions.is_some() {
            Err(PolicyError::CountedGovernor)
        } else {
            Ok(())
        }
    }
}

impl Policy {
    /// What a plain account has: one key that may do everything.
    pub fn of_one_key(address: &Address, key: SignerKey) -> Self {
        Self {
            sealing_key: address.sealing_key,
            tag: address.tag,
            recovery_delay_ms: 0,
            certificate: None,
            roles: vec![Role::of("owner", Power::Govern, key)],
        }
    }

    pub fn is_governed_by(&self, key: &SignerKey) -> bool {
        let mut roles = self.roles.iter();
        roles.any(|it| it.power == Power::Govern && it.keys.contains(key))
    }

    pub fn hash(&self) -> Hash {
        Namespace::Policy.hash(self)
    }

    pub fn address(&self, network: &NetworkId, account: AccountId) -> Address {
        Address {
            network: network.prefix(),
            account,
            sealing_key: self.sealing_key,
            tag: self.tag,
        }
    }

    pub fn check(&self) -> Result<(), PolicyError> {
        Self::check_roles(&self.roles, self.recovery_delay_ms)
    }

    pub fn check_roles(roles: &[Role], recovery_delay_ms: u64) -> Result<(), PolicyError> {
        let has = |power| roles.iter().any(|it| it.power == power);
        if roles.len() > MAX_ROLES {
            Err(PolicyError::TooManyRoles)
        } else if !has(Power::Govern) {
            Err(PolicyError::NobodyGoverns)
        } else if has(Power::Recover) && recovery_delay_ms == 0 {
            Err(PolicyError::NoDelay)
        } else if has_repeat(roles, |a, b| a.name == b.name) {
            Err(PolicyError::BadName)
        } else {
            roles.iter().try_for_each(Role::check)
        }
    }
}

fn has_repeat<T>(items: &[T], are_same: impl Fn(&T, &T) -> bool) -> bool {
    (0..items.len()).any(|at| items[..at].iter().any(|it| are_same(it, &items[at])))
}
