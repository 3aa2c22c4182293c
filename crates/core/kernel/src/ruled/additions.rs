//! What version 2 adds to a ruled account, and the move to it.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, Hash, Namespace, SealingKey, Tag};

use super::{Forbidden, Policy, Rules, Transition, require};
use crate::Note;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Additions {
    /// How many have been set since the move. Approvals name it, so none outlives its policy.
    pub policies: u64,
    /// That of the [`Upgrade`].
    pub unstamped_until: u64,
    pub debt: Option<Debt>,
}

/// Fees that have left the balance, and whom they were charged for.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Debt {
    pub amount: u64,
    pub collector: (AccountId, SealingKey, Tag),
}

/// Takes an account to version 2, in a transaction that sets a policy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upgrade {
    /// A sale that was claimed up to this block may have been refunded with no stamp, so no till refunds it.
    pub unstamped_until: u64,
}

/// A payment that the account has received.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sale {
    pub note: Note,
    pub position: u64,
}

impl Policy {
    /// What an approval calls it. `count` is that of [`Additions::policies`] while it is in force.
    fn term(&self, count: Option<u64>) -> Hash {
        count.map_or_else(|| self.hash(), |it| Namespace::Policy.hash(&(self, it)))
    }
}

impl Rules {
    /// Names the policy in force, and in version 2 no other time that the same one was.
    pub fn term(&self) -> Hash {
        self.policy.term(self.additions.map(|it| it.policies))
    }

    /// The term of `policy`, if it is the next to be set.
    pub fn next_term(&self, policy: &Policy, upgrades: bool) -> Hash {
        let next = self.additions.map(|it| it.policies.wrapping_add(1));
        policy.term(next.or(upgrades.then_some(0)))
    }
}

impl Transition<'_> {
    /// After the transaction, but for its fees. `None` if it leaves the account in version 1.
    pub(super) fn additions(&self) -> Result<Option<Additions>, Forbidden> {
        let sets_policy = self.ruled.policy.is_some();
        let before = self.ruled.rules.as_ref().and_then(|it| it.additions);
        let Some(Upgrade { unstamped_until }) = self.ruled.upgrade else {
            return Ok(before.map(|it| Additions {
                policies: it.policies.wrapping_add(sets_policy.into()),
                ..it
            }));
        };
        require(before.is_none(), Forbidden::Upgraded)?;
        // Or else a stolen till could shut out the owner's older wallet.
        require(sets_policy, Forbidden::NoPower)?;
        Ok(Some(Additions {
            unstamped_until,
            ..Additions::default()
        }))
    }
}
