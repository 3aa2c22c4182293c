use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{
    AccountId, EMPTY_COMMITMENT, FundedAccount, Hash, Namespace, NetworkId, PublicKey,
};

use crate::Salt;

/// An account's private state.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
// Leaves out the balance and the salt, so that no log can hold them.
#[debug("AccountState {{ nonce: {nonce}, .. }}")]
pub struct AccountState {
    pub owner: PublicKey,
    pub nonce: u64,
    pub balance: u64,
    pub salt: Salt,
    /// Whether `owner` stands for rules of version 2. Such a state has a kind of commitment that no
    /// earlier kernel made, so nobody can have made its rules up. Whatever holds the rules says which it is.
    #[borsh(skip)]
    pub has_written_rules: bool,
}

impl AccountState {
    /// The state of an account that the ledger does not hold yet.
    pub fn unopened(first_owner: PublicKey) -> Self {
        Self::funded(first_owner, 0)
    }

    /// The state of an account that genesis lists. Its balance is public, so it has no salt.
    pub fn funded(first_owner: PublicKey, opening_balance: u64) -> Self {
        Self {
            owner: first_owner,
            nonce: 0,
            balance: opening_balance,
            salt: Salt::default(),
            has_written_rules: false,
        }
    }

    pub fn genesis_row(
        network: &NetworkId,
        first_owner: PublicKey,
        opening_balance: u64,
    ) -> FundedAccount {
        let account = AccountId::derive(network, &first_owner);
        FundedAccount {
            account,
            commitment: Self::funded(first_owner, opening_balance).commitment(&account),
        }
    }

    pub fn is_unopened(&self) -> bool {
        self.nonce == 0 && self.balance == 0
    }

    pub fn commitment(&self, account: &AccountId) -> Hash {
        if self.is_unopened() {
            EMPTY_COMMITMENT
        } else if self.has_written_rules {
            Namespace::RuledState.hash(&(account, self))
        } else {
            Namespace::AccountState.hash(&(account, self))
        }
    }
}
