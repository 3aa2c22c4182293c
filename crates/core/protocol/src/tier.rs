//! The caps and the fee that the operator sets for an account.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Hash, Namespace, NetworkId, PublicKey, SealingKey, Signature, SigningKey, Tag,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tier {
    pub name: String,
    /// A transaction that takes in others' money must end within this.
    pub balance_cap: Option<u64>,
    /// On what all of an account's roles send together.
    pub daily_cap: Option<u64>,
    pub fee: Option<Fee>,
}

/// A share of each payment that an account takes in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fee {
    pub basis_points: u16,
    /// Fees gather in the account until they reach this, so that few transactions make an extra note.
    pub sweep_at: u64,
    /// The parts of the address that they then go to.
    pub collector: (AccountId, SealingKey, Tag),
}

impl Fee {
    pub const WHOLE: u16 = 10_000;
    pub const USUAL_SWEEP_AT: u64 = 1000;

    /// Rounded up, so that splitting a payment saves nothing.
    pub fn on(&self, amount: u64) -> u64 {
        let share = u128::from(amount) * u128::from(self.basis_points.min(Self::WHOLE));
        share.div_ceil(Self::WHOLE.into()) as u64
    }
}

/// What a rulebook says of tiers.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tiers {
    /// That of every account without a certificate in force.
    pub base: Tier,
    /// Their certificates count, beside the authority's.
    pub officers: Vec<PublicKey>,
    /// A plain account keeps no count of a day and owes no fee. So past this nonce it must become ruled
    /// to move money.
    pub plain_last_nonce: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TierGrant {
    pub account: AccountId,
    pub tier: Tier,
    /// A date. Of two grants, an account cannot go back to the earlier.
    pub issued_ms: u64,
    /// The last day that it holds for, as ruled accounts count days.
    pub last_day: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TierCertificate {
    pub grant: TierGrant,
    pub signer: PublicKey,
    pub signature: Signature,
}

impl TierGrant {
    fn digest(&self, network: &NetworkId) -> Hash {
        Namespace::Tier.hash(&(network, self))
    }

    pub fn sign(self, network: &NetworkId, key: &SigningKey) -> TierCertificate {
        TierCertificate {
            signer: key.public(),
            signature: key.sign(&self.digest(network)),
            grant: self,
        }
    }
}

impl TierCertificate {
    /// Whether its signer has given it to `account`.
    pub fn is_signed_for(&self, network: &NetworkId, account: &AccountId) -> bool {
        self.grant.account == *account
            && (self.signer).signed(&self.grant.digest(network), &self.signature)
    }
}
