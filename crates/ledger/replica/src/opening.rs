//! Orders a new network's first amendment, which `tally init` has signed into each replica's folder.

use std::future::pending;

use anyhow::Result;
use tally_protocol::{Entry, SignedAmendment};
use tally_timing::HICCUP;
use tokio::time::{sleep, timeout};

use crate::offers::Offers;

/// It never ends by itself.
pub async fn order(opening: SignedAmendment, offers: Offers) -> Result<()> {
    let entry = Entry::Directive(opening.to_directive()).to_bytes();
    let mut tip = offers.driver.tip.subscribe();
    while !tip.borrow().view.register().is_open() {
        // Only the leader's order is taken.
        if offers.order(entry.clone()).await.is_ok() {
            let opened = tip.wait_for(|tip| tip.view.register().is_open());
            _ = timeout(tally_timing::STALL, opened).await;
        }
        sleep(HICCUP).await;
    }
    pending().await
}
