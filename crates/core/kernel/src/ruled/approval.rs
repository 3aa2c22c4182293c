//! What further keys sign, so that one key may act for a role that needs several.
//!
//! It names no nonce, so it survives the account's other transactions. Its hash is a stamp: an extra
//! nullifier, by which the ledger lets it be used once.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, Hash, Namespace, NetworkId, Nullifier, Signature, Supply};

use crate::{Address, SignerKey};

/// Beside its subject, all that an approval is given for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Tells two equal subjects apart, and keeps an onlooker from guessing the stamp.
    pub id: [u8; 16],
    /// On the chain clock. The transaction's deadline may be no later.
    pub expiry: u64,
    /// Of the stamp. It is signed, since the same digest could be spent again in another.
    pub era: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub proposal: Proposal,
    /// Each with its key's place in the role, rising.
    pub signatures: Vec<(u8, Signature)>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub enum Subject<'a> {
    Transaction {
        /// The [term](crate::Rules::term) of the policy in force, so that a change of policy ends the approval.
        under: Hash,
        payments: Vec<Spending<'a>>,
        minted: u64,
        redeemed: u64,
        /// Its term.
        new_policy: Option<Hash>,
    },
    Recovery {
        heir: SignerKey,
    },
}

#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct Spending<'a> {
    pub to: Address,
    pub amount: u64,
    pub memo: &'a str,
}

impl<'a> Subject<'a> {
    pub fn transaction(
        under: Hash,
        payments: Vec<Spending<'a>>,
        supply: Supply,
        new_policy: Option<Hash>,
    ) -> Self {
        let (minted, redeemed) = match supply {
            Supply::Unchanged => (0, 0),
            Supply::Mint(amount) => (amount, 0),
            Supply::Redeem(amount) => (0, amount),
        };
        Self::Transaction {
            under,
            payments,
            minted,
            redeemed,
            new_policy,
        }
    }
}

impl Proposal {
    /// Its digest is what each approver signs.
    pub fn stamp(&self, network: &NetworkId, account: &AccountId, subject: &Subject) -> Nullifier {
        Nullifier {
            era: self.era,
            digest: Namespace::Approval.hash(&(network, account, self, subject)),
        }
    }
}
