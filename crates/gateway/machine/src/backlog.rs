//! Has wallets put off what can wait: claims and voids while an outage's backlog is being cleared, and
//! voids while the pool is full.
//!
//! Each payment that an outage has held brings a claim or a void within seconds of its end. Those would
//! be shed and come again, just when payers need their answers. See `journal/deferred-claims.md` and
//! `journal/voids-wait.md`.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use tally_api::{MAX_DEFER, ReplyBody};
use tally_protocol::Header;
use tally_timing::{PROOF, SLOWEST_ANSWER, STALL};

use crate::{
    limits::{DEFER_FOR_A_CALL, LONGEST_CLEARING, SHORTEST_CLEARING},
    offers::millis,
};

/// A pool that needs this long for its queue is full. A shorter queue of voids keeps its slots busy.
const FULL_POOL: Duration = PROOF.saturating_mul(5);
/// Wallets ask again after so many times as long as the pool has had no slot to spare.
const PAUSE_FACTOR: u32 = 4;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The most reads that have waited at once since the last block.
    most_reads: usize,
    defer: Duration,
    clearing: Option<Range<Instant>>,
    /// Since when the pool has had more than a round of proofs queued.
    pool_busy_since: Option<Instant>,
    pool_is_full: bool,
}

impl Backlog {
    /// A replica that is back may answer them all before its first block comes.
    pub fn reads_wait(&mut self, count: usize) {
        self.most_reads = self.most_reads.max(count);
    }

    /// So many `jobs` were waiting when the block `next` came.
    pub fn block_came(&mut self, now: Instant, tip: &Header, next: &Header, jobs: usize) {
        let waiting = jobs + std::mem::take(&mut self.most_reads);
        let due_ms = tip.clock_ms.saturating_add(tip.interval_ms.into());
        let outage = Duration::from_millis(next.clock_ms.saturating_sub(due_ms));
        // Over twice the outage's length, its claims add half to their usual rate.
        let defer = (2 * outage).min(DEFER_FOR_A_CALL * waiting as u32);
        if outage.min(defer) >= STALL {
            self.defer = defer.min(MAX_DEFER);
            self.clearing = Some(now..now + SHORTEST_CLEARING);
        }
    }

    /// The pool needs so long for all that is `queued`.
    pub fn pool_has(&mut self, now: Instant, queued: Duration) {
        self.pool_busy_since = (queued > PROOF).then(|| self.pool_busy_since.unwrap_or(now));
        self.pool_is_full = queued >= FULL_POOL;
    }

    pub fn is_clearing(&self, now: Instant) -> bool {
        self.clearing.as_ref().is_some_and(|it| now < it.end)
    }

    /// Calls are still queueing or being shed, so some of the backlog's wallets have yet to be told.
    pub fn prolong(&mut self, now: Instant) {
        if let Some(it) = self.clearing.as_mut().filter(|it| now < it.end) {
            it.end = (now + STALL).clamp(it.end, it.start + LONGEST_CLEARING);
        }
    }

    /// A mailbox's page leads to a claim, and an account's proof to a void.
    pub fn mark(&self, now: Instant, reply: &mut ReplyBody) {
        match reply {
            _ if !self.is_clearing(now) => {}
            ReplyBody::Notes(page) => page.defer_ms = millis(self.defer),
            ReplyBody::Account(proof) => proof.defer_ms = millis(self.defer),
            _ => {}
        }
        if let (ReplyBody::Account(proof), Some(since)) = (reply, self.pool_busy_since)
            && self.pool_is_full
        {
            let pause = (PAUSE_FACTOR * (now - since)).clamp(SLOWEST_ANSWER, MAX_DEFER);
            (proof.pool_is_full, proof.defer_ms) = (true, proof.defer_ms.max(millis(pause)));
        }
    }
}
