//! The owner's signature is inside the sealed witness, so until a prover has opened that, a gateway
//! cannot tell the owner's job from a stranger's. A pass tells it at once.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{AccountId, Intent, Namespace, NetworkId, PublicKey, Signature, SigningKey};

/// It only keeps a job's place among its rivals, and authorizes nothing.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    first_owner: PublicKey,
    signature: Signature,
}

impl Pass {
    /// It takes the key that the account's id derives from, as no gateway knows a later one.
    pub fn new(first_owner: &SigningKey, intent: &Intent) -> Self {
        Self {
            first_owner: first_owner.public(),
            signature: first_owner.sign(&Namespace::Pass.hash(&intent.id())),
        }
    }

    pub fn is_for(&self, network: &NetworkId, intent: &Intent) -> bool {
        AccountId::derive(network, &self.first_owner) == intent.account()
            && (self.first_owner).signed(&Namespace::Pass.hash(&intent.id()), &self.signature)
    }
}
