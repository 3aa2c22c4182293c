//! What a gateway needs of each block to answer those who wait for it.

use bytes::Bytes;
use tally_protocol::{DecodeError, Hash, IntentId, PublicKey, Rejection, SignedHeader, decode};

use crate::{pb, request::to_bytes};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockSummary {
    pub header: SignedHeader,
    /// The leaves of the transaction tree.
    pub accepted: Vec<Hash>,
    pub rejected: Vec<(IntentId, Rejection)>,
    pub revoked: Vec<PublicKey>,
    pub leader: Option<u32>,
}

/// The wire form is cheap to clone, so a replica makes it once for all subscribers.
impl From<BlockSummary> for pb::BlockSummary {
    fn from(summary: BlockSummary) -> Self {
        Self {
            header: to_bytes(&summary.header),
            accepted: Bytes::copy_from_slice(bytemuck::cast_slice(&summary.accepted)),
            rejected: to_bytes(&summary.rejected),
            revoked: Bytes::copy_from_slice(bytemuck::cast_slice(&summary.revoked)),
            leader: summary.leader,
        }
    }
}

impl TryFrom<pb::BlockSummary> for BlockSummary {
    type Error = DecodeError;

    fn try_from(summary: pb::BlockSummary) -> Result<Self, DecodeError> {
        let malformed = |error| DecodeError::malformed("block summary", error);
        Ok(Self {
            header: decode("header", &summary.header)?,
            accepted: bytemuck::try_cast_slice(&summary.accepted)
                .map_err(malformed)?
                .to_vec(),
            rejected: decode("rejections", &summary.rejected)?,
            revoked: bytemuck::try_cast_slice(&summary.revoked)
                .map_err(malformed)?
                .to_vec(),
            leader: summary.leader,
        })
    }
}
