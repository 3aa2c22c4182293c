//! How much a gateway takes on. Past any of these it refuses at the door, before doing any work.

use std::{net::SocketAddr, num::NonZeroU32, sync::Arc};

use governor::{DefaultKeyedRateLimiter, Quota};
use tally_api::{Cause, MAX_CALLS_PER_SECOND, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const CALLS_PER_SECOND_PER_CONNECTION: NonZeroU32 = NonZeroU32::new(MAX_CALLS_PER_SECOND).unwrap();

/// Transactions count by size, in whole units of this.
const UNIT_BYTES: usize = 1024;
/// Proved transactions that a majority has not stored yet: about a block's worth at the highest rate.
const UNORDERED_UNITS: usize = 64 << 10;
/// Jobs with the pool: its longest queue at twice the peak, with their witnesses.
const PROVING_UNITS: usize = 512 << 10;
const READS: usize = 32 << 10;
/// One for each connection that a gateway accepts.
const LONG_POLLS: usize = 50_000;
/// Each may return megabytes.
const BLOCK_READS: usize = 32;

pub(crate) type Permit = OwnedSemaphorePermit;

pub(crate) struct Allowance {
    free: Arc<Semaphore>,
    size: usize,
    refusal: &'static str,
}

impl Allowance {
    fn new(size: usize, refusal: &'static str) -> Self {
        Self {
            free: Arc::new(Semaphore::new(size)),
            size,
            refusal,
        }
    }

    pub fn take_one(&self) -> Result<Permit, Refusal> {
        self.take_bytes(UNIT_BYTES)
    }

    pub fn take_bytes(&self, bytes: usize) -> Result<Permit, Refusal> {
        let units = bytes.div_ceil(UNIT_BYTES).max(1) as u32;
        let taken = self.free.clone().try_acquire_many_owned(units);
        taken.map_err(|_| Refusal::new(Cause::Overloaded, self.refusal))
    }

    fn is_unused(&self) -> bool {
        self.free.available_permits() == self.size
    }
}

pub(crate) struct Limits {
    pub unordered: Allowance,
    pub proving: Allowance,
    pub reads: Allowance,
    pub long_polls: Allowance,
    pub block_reads: Allowance,
    rates: DefaultKeyedRateLimiter<SocketAddr>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            unordered: Allowance::new(UNORDERED_UNITS, "the ledger is taking all that it can"),
            proving: Allowance::new(PROVING_UNITS, "too many jobs are with the pool"),
            reads: Allowance::new(READS, "too many reads are under way"),
            long_polls: Allowance::new(LONG_POLLS, "too many mailboxes are being watched"),
            block_reads: Allowance::new(BLOCK_READS, "too many block reads are under way"),
            rates: DefaultKeyedRateLimiter::keyed(Quota::per_second(
                CALLS_PER_SECOND_PER_CONNECTION,
            )),
        }
    }
}

impl Limits {
    pub fn count_call(&self, connection: SocketAddr) -> Result<(), Refusal> {
        self.rates.check_key(&connection).map_err(|_| {
            let why =
                format!("a connection may make {CALLS_PER_SECOND_PER_CONNECTION} calls a second");
            Refusal::new(Cause::RateLimited, why)
        })
    }

    pub fn forget_idle_clients(&self) {
        self.rates.retain_recent();
    }

    pub fn no_transaction_under_way(&self) -> bool {
        self.proving.is_unused() && self.unordered.is_unused()
    }
}
