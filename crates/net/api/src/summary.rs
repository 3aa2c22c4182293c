//! What a gateway needs of each block to answer those who wait for it.

use bytes::Bytes;
use tally_protocol::{
    AccountId, DecodeError, Hash, IntentId, Keyring, Output, PublicKey, Rejection, Requirements,
    SignedHeader, decode,
};

use crate::{field::to_bytes, pb};

/// Enough of an account's state to tell whether an intent extends it. Half a hash is as hard to
/// match as a signature is to forge, and the ledger checks all of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct AccountRow {
    pub account: [u8; 16],
    nonce: [u8; 8],
    pub commitment: [u8; 16],
}

impl AccountRow {
    pub fn new(account: &AccountId, nonce: u64, commitment: &Hash) -> Self {
        let half = |bytes: &[u8; 32]| *bytes.first_chunk().expect("16 is below 32");
        Self {
            account: half(&account.0),
            nonce: nonce.to_le_bytes(),
            commitment: half(&commitment.0),
        }
    }

    /// Says that no open account has this prefix.
    pub fn unopened(account: [u8; 16]) -> Self {
        Self {
            account,
            ..Self::new(&AccountId([0; 32]), 0, &tally_protocol::EMPTY_COMMITMENT)
        }
    }

    pub fn nonce(&self) -> u64 {
        u64::from_le_bytes(self.nonce)
    }

    pub fn unpack(rows: &[u8]) -> Result<&[Self], DecodeError> {
        bytemuck::try_cast_slice(rows)
            .map_err(|error| DecodeError::malformed("account rows", error))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockSummary {
    pub header: SignedHeader,
    /// The leaves of the transaction tree.
    pub committed: Vec<Hash>,
    pub rejected: Vec<(IntentId, Rejection)>,
    pub revoked: Vec<PublicKey>,
    pub leader: Option<u32>,
    /// One for each of `accepted`, if they were asked for.
    pub changes: Vec<AccountRow>,
    /// The block's outputs, back to back, if they were asked for.
    pub notes: Bytes,
    /// The newest charter, for a follower that has yet to get it. See [`adopt_charter`].
    pub charter: Bytes,
    /// In a stream's first summary, and whenever they may have changed.
    pub requirements: Option<Requirements>,
    /// The register's, beside `requirements`.
    pub gateways: Vec<u32>,
}

impl BlockSummary {
    /// It ends after an output that does not decode.
    pub fn outputs(&self) -> impl Iterator<Item = Result<Output<&[u8]>, DecodeError>> {
        let mut rest = &self.notes[..];
        std::iter::from_fn(move || {
            let output = (!rest.is_empty()).then(|| Output::decode(rest))?;
            let length = output
                .as_ref()
                .map(|it| Output::HEAD_BYTES + it.sealed.len());
            rest = &rest[length.unwrap_or(rest.len())..];
            Some(output)
        })
    }
}

/// The wire form is cheap to clone, so a replica makes it once for all subscribers.
impl From<BlockSummary> for pb::BlockSummary {
    fn from(summary: BlockSummary) -> Self {
        Self {
            header: to_bytes(&summary.header),
            accepted: Bytes::copy_from_slice(bytemuck::cast_slice(&summary.committed)),
            rejected: to_bytes(&summary.rejected),
            revoked: Bytes::copy_from_slice(bytemuck::cast_slice(&summary.revoked)),
            leader: summary.leader,
            changes: Bytes::copy_from_slice(bytemuck::cast_slice(&summary.changes)),
            notes: summary.notes,
            charter: summary.charter,
            requirements: (summary.requirements.as_ref().map(to_bytes)).unwrap_or_default(),
            gateways: summary.gateways,
        }
    }
}

/// Takes a charter as the API carries it, where no bytes mean none.
pub fn adopt_charter(keyring: &Keyring, charter: &[u8]) -> Result<bool, DecodeError> {
    if charter.is_empty() {
        return Ok(false);
    }
    let adopted = keyring.adopt(&decode("charter", charter)?);
    adopted.map_err(|error| DecodeError::malformed("charter", error))
}

/// The newest charter, as the API carries it.
pub fn charter_bytes(keyring: &Keyring) -> Bytes {
    keyring.charter().as_ref().map(to_bytes).unwrap_or_default()
}

impl TryFrom<pb::BlockSummary> for BlockSummary {
    type Error = DecodeError;

    fn try_from(summary: pb::BlockSummary) -> Result<Self, DecodeError> {
        let malformed = |error| DecodeError::malformed("block summary", error);
        Ok(Self {
            header: decode("header", &summary.header)?,
            committed: bytemuck::try_cast_slice(&summary.accepted)
                .map_err(malformed)?
                .to_vec(),
            rejected: decode("rejections", &summary.rejected)?,
            revoked: bytemuck::try_cast_slice(&summary.revoked)
                .map_err(malformed)?
                .to_vec(),
            leader: summary.leader,
            changes: AccountRow::unpack(&summary.changes)?.to_vec(),
            notes: summary.notes,
            charter: summary.charter,
            requirements: (!summary.requirements.is_empty())
                .then(|| decode("requirements", &summary.requirements))
                .transpose()?,
            gateways: summary.gateways,
        })
    }
}
