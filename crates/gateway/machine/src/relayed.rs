//! The newest header that a replica has given a caller through this gateway. It can be ahead of the feed.

use bytes::Bytes;
use tally_api::ReplyBody;
use tally_protocol::{SignedHeader, decode};

#[derive(Default)]
pub(crate) struct RelayedTip {
    height: u64,
    signed: Bytes,
}

impl RelayedTip {
    /// Keeps the reply's header, if it is the newest of the history that began at `restored_ms`.
    pub fn note(&mut self, reply: &ReplyBody, restored_ms: u64) {
        if let ReplyBody::Header(reply) = reply
            && reply.height > self.height
            && let Ok(SignedHeader { header, .. }) = decode("header", &reply.header)
            && (header.height, header.restored_ms) == (reply.height, restored_ms)
        {
            // A slice would keep the whole of the link's buffer.
            (self.height, self.signed) = (header.height, Bytes::copy_from_slice(&reply.header));
        }
    }

    /// Empty if it is below `min_height`.
    pub fn at_least(&self, min_height: u64) -> Bytes {
        match self.height >= min_height {
            true => self.signed.clone(),
            false => Bytes::new(),
        }
    }
}
