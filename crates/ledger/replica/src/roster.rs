//! What gateways of release 0.6.0 need of a replica, until the upgrade from it is finished.
//!
//! They find each other by the roster, and say there how old their newest block is. Each call renews the
//! caller's lease. The others promise past one whose lease has lapsed, so its late batches are refused.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use futures::{Stream, StreamExt};
use tally_api::{
    Cause, Refusal,
    pb::{BlockAge, Offered},
};
use tally_node::{Peer, Role, roster::Roster};
use tonic::{Status, Streaming};

use crate::driver::Driver;

pub fn new(driver: &Arc<Driver>) -> Arc<Roster> {
    let driver = Arc::downgrade(driver);
    Arc::new(Roster::new(move |gateway, block| {
        let block = block.map(|it| BlockAge {
            clock_ms: it.clock_ms,
            age_ms: it.age_ms,
        });
        if let Some(driver) = driver.upgrade() {
            driver.tell(|machine, now| machine.handle_call(now, Peer::gateway(gateway), block));
        }
    }))
}

/// Fails at the first batch that comes after its gateway's lease has lapsed. The gateway then offers
/// again those that it still stands by. One that never calls the roster has no lease to lose.
pub struct Leased {
    offers: Streaming<Offered>,
    roster: Arc<Roster>,
    /// The gateway, and how often its lease had lapsed when the stream was opened.
    lease: Option<(u32, u64)>,
}

impl Leased {
    pub fn new(roster: Arc<Roster>, by: Peer, offers: Streaming<Offered>) -> Self {
        Self {
            lease: (by.role == Role::Gateway).then(|| (by.index, roster.lapses(by.index))),
            offers,
            roster,
        }
    }
}

impl Stream for Leased {
    type Item = Result<Offered, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let next = self.offers.poll_next_unpin(context);
        if let (Poll::Ready(Some(Ok(offered))), Some((gateway, lapses))) = (&next, self.lease)
            && !offered.entries.is_empty()
            && self.roster.lapses(gateway) != lapses
        {
            let why = "this gateway was silent for too long, so its batches may be out of date";
            return Poll::Ready(Some(Err(Refusal::new(Cause::Unavailable, why).into())));
        }
        next
    }
}
