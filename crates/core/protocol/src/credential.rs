//! The authority's word that a key may prove, fold or act as an officer.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Genesis, Hash, Namespace, NetworkId, PublicKey, Signature, SigningKey};

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Grant {
    /// Prove any account's transactions.
    Prover,
    /// Prove this one account's transactions.
    Device(AccountId),
    /// Fold proofs into batches.
    Gateway,
    /// Give permits and freeze accounts.
    Officer,
    /// Copy the ledger. The key signs nothing, and revoking it ends its certificate.
    Mirror,
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Credential {
    pub grant: Grant,
    pub key: PublicKey,
    pub signature: Signature,
}

impl Credential {
    pub fn issue(
        network: &NetworkId,
        authority: &SigningKey,
        grant: Grant,
        key: PublicKey,
    ) -> Self {
        Self {
            grant,
            key,
            signature: authority.sign(&digest(network, &grant, &key)),
        }
    }

    /// Says nothing of revocation, which only the ledger's order decides.
    pub fn is_issued_by(&self, genesis: &Genesis) -> bool {
        let digest = digest(&genesis.network(), &self.grant, &self.key);
        genesis.authority_signed(&digest, &self.signature)
    }
}

fn digest(network: &NetworkId, grant: &Grant, key: &PublicKey) -> Hash {
    Namespace::Credential.hash(&(network, grant, key))
}
