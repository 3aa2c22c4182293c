//! What gateways of release 0.6.0 need of a replica, until the upgrade from it is finished.
//!
//! They find each other by the roster, and say there how old their newest block is. Each call renews the
//! caller's lease. The others promise past one whose lease has lapsed, so its late batches are refused.

use std::sync::Arc;

use futures::{Stream, StreamExt};
use tally_api::{
    Cause, Refusal,
    pb::{BlockAge, Offered},
};
use tally_node::{Peer, Role, roster::Roster};
use tonic::Status;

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
pub fn while_leased(
    roster: Arc<Roster>,
    by: Peer,
    offers: impl Stream<Item = Result<Offered, Status>>,
) -> impl Stream<Item = Result<Offered, Status>> {
    let lapses = move || (by.role == Role::Gateway).then(|| roster.lapses(by.index));
    let at_first = lapses();
    offers.map(move |offered| match offered {
        Ok(it) if !it.entries.is_empty() && lapses() != at_first => {
            let why = "this gateway was silent for too long, so its batches may be out of date";
            Err(Refusal::new(Cause::Unavailable, why).into())
        }
        other => other,
    })
}
