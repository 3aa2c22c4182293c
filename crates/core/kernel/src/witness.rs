use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{BlockPath, Genesis, Header, IntentId, NotePath, Signature, decode, encode};

use crate::{AccountState, Note, SealError, SealingSecret, seal::seal};

const SEALED_WITNESS: &[u8] = b"tally1 sealed witness\n";

/// What the kernel needs beside the intent. It gives no power to spend: the owner has signed
/// the id, which fixes everything.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    pub old: AccountState,
    pub new: AccountState,
    pub reference: Header,
    /// The blocks that hold the consumed notes, in rising order, each with its path to `reference`.
    pub blocks: Vec<BlockPath>,
    pub inputs: Vec<InputNote>,
    pub outputs: Vec<Note>,
    /// By `old.owner`, over the transaction id.
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InputNote {
    pub note: Note,
    pub path: NotePath,
}

impl Witness {
    /// Seals the witness to the pool, for this one job.
    pub fn seal(&self, genesis: &Genesis, id: IntentId) -> Result<Bytes, SealError> {
        seal(
            &genesis.parameters().pool,
            SEALED_WITNESS,
            &id.0,
            &encode(self),
        )
        .map(Bytes::from)
    }

    pub fn open(
        pool_secret: &SealingSecret,
        id: IntentId,
        sealed: &[u8],
    ) -> Result<Self, SealError> {
        let plain = pool_secret.open(SEALED_WITNESS, &id.0, sealed)?;
        decode("witness", &plain).map_err(|_| SealError::Unreadable)
    }
}
