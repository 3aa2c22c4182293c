//! What became of a transaction.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CheckedHeader, Hash, HeaderChecker, HeaderError, IntentId, Nullifier, SignedHeader, list_tree,
};

/// Proves, offline, that a transaction is committed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub block: SignedHeader,
    /// Among the block's accepted transactions.
    pub index: u32,
    pub path: Vec<Hash>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("the receipt is not for this transaction")]
    OtherTransaction,
}

impl Receipt {
    /// A receipt's bytes, given those of its signed header, which a whole block's receipts share.
    pub fn encode_with(signed_header: &[u8], index: u32, path: &[Hash]) -> Vec<u8> {
        let (index, length) = (index.to_le_bytes(), (path.len() as u32).to_le_bytes());
        [signed_header, &index, &length, bytemuck::cast_slice(path)].concat()
    }

    pub fn height(&self) -> u64 {
        self.block.header.height
    }

    pub fn check(
        self,
        headers: &HeaderChecker,
        id: IntentId,
    ) -> Result<CheckedReceipt, ReceiptError> {
        let Self { block, index, path } = self;
        let header = headers.check(block)?;
        let count = header.transaction_count.into();
        if !list_tree::includes(
            &header.transaction_root,
            count,
            index.into(),
            &id.into(),
            &path,
        ) {
            return Err(ReceiptError::OtherTransaction);
        }
        Ok(CheckedReceipt {
            id,
            header,
            index,
            path,
        })
    }
}

/// A receipt that has been checked for one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckedReceipt {
    id: IntentId,
    header: CheckedHeader,
    index: u32,
    path: Vec<Hash>,
}

impl CheckedReceipt {
    pub fn header(&self) -> &CheckedHeader {
        &self.header
    }

    /// The receipt to keep: its attestations are ones that were really checked.
    pub fn to_receipt(&self) -> Receipt {
        Receipt {
            block: self.header.signed().clone(),
            index: self.index,
            path: self.path.clone(),
        }
    }
}

/// What has become of an intent. Each `tip` is the newest header that the answer holds at.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    Committed(Box<Receipt>),
    /// It is in no block up to `tip`, and no later block can hold it.
    Never {
        reason: NeverReason,
        tip: Box<SignedHeader>,
    },
    /// It is in no block up to `tip`, it still could be in a later one, and the server that answers
    /// is not working on it.
    Pending {
        tip: Box<SignedHeader>,
    },
    /// Its nonce is reserved for it, and the gateways go on without the caller.
    Accepted {
        expected_wait_ms: u32,
        tip: Box<SignedHeader>,
    },
}

impl Outcome {
    /// A receipt has none: its header may be of any age.
    pub fn tip(&self) -> Option<&SignedHeader> {
        match self {
            Self::Committed(_) => None,
            Self::Never { tip, .. } | Self::Pending { tip } | Self::Accepted { tip, .. } => {
                Some(tip)
            }
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NeverReason {
    #[error("the chain has passed its deadline")]
    Expired,
    #[error("another transaction took its nonce")]
    NonceTaken,
    #[error("another transaction spent its note {0}")]
    NoteSpent(Nullifier),
    #[error("it builds on a state that the account does not have")]
    WrongState,
    /// Only of a version 1 intent, which fixes its reference.
    #[error("its reference block is not in this chain")]
    UnknownReference,
}

/// Why one block passed over one copy of a transaction. It is not an outcome: a second copy of a
/// committed transaction is rejected too, and a copy with another proof may yet be accepted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    #[error("its reference block is not in this chain")]
    UnknownReference,
    #[error("its reference block is too old")]
    Expired,
    #[error("the key that proved it is revoked, or is not registered")]
    RevokedProver,
    #[error("the gateway that folded it is revoked")]
    RevokedGateway,
    #[error("its nonce or old commitment is not the account's current one")]
    StaleAccount,
    #[error("a note that it consumes is spent")]
    NoteSpent,
    #[error("a nullifier names an era that has not begun")]
    UnknownEra,
    #[error("only the issuer mints and redeems, and the supply must stay within 0 to 2^64 - 1")]
    Supply,
    #[error("its deadline has passed")]
    PastDeadline,
    #[error("its version is not the block's")]
    WrongVersion,
    #[error("the operator has frozen this account")]
    Frozen,
    #[error("it would take the supply above the ceiling that the operator has set")]
    OverCeiling,
    #[error("this account needs a permit from the operator before it can open")]
    NoPermit,
    #[error("its nonce is reserved for another payment, which was accepted")]
    Reserved,
}
