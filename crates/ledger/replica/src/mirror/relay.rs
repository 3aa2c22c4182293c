//! Passes a replica's feed on as it comes, so that no receipt waits for the mirror's ledger.

use tally_api::pb::{BlockSummary, FollowRequest};
use tally_protocol::{Header, RELEASE};

use crate::Feed;

#[derive(Default)]
pub struct Relay {
    newest: Option<Header>,
}

impl Relay {
    /// Opens the next stream from a replica.
    pub fn request(&self) -> FollowRequest {
        FollowRequest {
            release: RELEASE.into(),
            from_height: self.newest.as_ref().map(|it| it.height + 1),
            changes: true,
            notes: true,
            ..FollowRequest::default()
        }
    }

    /// The caller has checked the proof of `header`. The gateways check the rest against it.
    pub fn pass_on(&mut self, feed: &Feed, header: Header, summary: BlockSummary) {
        match &self.newest {
            Some(newest) if header.parent == newest.hash() => {}
            // A replica that lacks the block asked for begins at its own newest.
            Some(newest)
                if header.height <= newest.height && header.clock_ms <= newest.clock_ms =>
            {
                return;
            }
            _ => feed.interrupt(),
        }
        feed.relay(header.height, summary);
        self.newest = Some(header);
    }
}
