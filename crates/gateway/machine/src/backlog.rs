//! Tells wallets to put off their claims and voids while an outage's backlog is cleared.
//!
//! Each payment that an outage has held brings a claim or a void within seconds of its end. Those would
//! be shed and come again, just when payers need their answers. See `journal/deferred-claims.md`.

use std::time::{Duration, Instant};

use tally_api::{MAX_DEFER, ReplyBody};
use tally_protocol::Header;
use tally_timing::STALL;

use crate::{
    limits::{DEFER_FOR_A_CALL, DEFER_IS_TOLD_FOR},
    offers::millis,
};

#[derive(Default)]
pub(crate) struct Backlog {
    defer: Duration,
    told_until: Option<Instant>,
}

impl Backlog {
    /// So many calls were `waiting` when the block `next` came.
    pub fn block_came(&mut self, now: Instant, tip: &Header, next: &Header, waiting: usize) {
        let due_ms = tip.clock_ms.saturating_add(tip.interval_ms.into());
        let outage = Duration::from_millis(next.clock_ms.saturating_sub(due_ms));
        // Over twice the outage's length, its claims add half to their usual rate.
        let defer = (2 * outage).min(DEFER_FOR_A_CALL * waiting as u32);
        if outage.min(defer) >= STALL {
            (self.defer, self.told_until) = (defer.min(MAX_DEFER), Some(now + DEFER_IS_TOLD_FOR));
        }
    }

    /// A mailbox's page leads to a claim, and an account's proof to a void.
    pub fn mark(&self, now: Instant, reply: &mut ReplyBody) {
        match reply {
            _ if self.told_until < Some(now) => {}
            ReplyBody::Notes(page) => page.defer_ms = millis(self.defer),
            ReplyBody::Account(proof) => proof.defer_ms = millis(self.defer),
            _ => {}
        }
    }
}
