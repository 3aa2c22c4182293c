//! An intent with the reference block that its prover chose.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Header, Intent, LIFETIME_BLOCKS, Namespace, TxId};

/// The committed block against which a transaction was proved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reference {
    pub height: u64,
    pub hash: Hash,
}

impl Reference {
    pub const BYTES: usize = 40;

    pub fn of(header: &Header) -> Self {
        Self {
            height: header.height,
            hash: header.hash(),
        }
    }

    pub(crate) fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let [a, b, c, d, e, f, g, h, hash @ ..] = *bytes;
        Self {
            height: u64::from_le_bytes([a, b, c, d, e, f, g, h]),
            hash: Hash(hash),
        }
    }

    /// The last block that may hold a transaction with this reference.
    pub fn expiry(&self) -> u64 {
        self.height.saturating_add(LIFETIME_BLOCKS)
    }
}

/// One intent can give many transactions. They share its nonce, so at most one commits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transaction {
    pub intent: Intent,
    pub reference: Reference,
}

impl Transaction {
    pub fn id(&self) -> TxId {
        TxId(
            Namespace::Transaction
                .hash(&(self.intent.id(), self.reference))
                .0,
        )
    }
}
