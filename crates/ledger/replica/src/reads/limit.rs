//! What a read may cost, counted in bytes that are read or hashed.

use std::time::{Duration, Instant};

use tally_timing::STALL;

use super::Failure;

/// Finding a block and searching its index touches about this many bytes of pages.
pub const BLOCK: usize = 32 << 10;
pub const NOTE: usize = 8 << 10;
pub const RESIDENT_NULLIFIER: usize = 2 << 10;
pub const NULLIFIER_ON_DISK: usize = 24 << 10;

/// A few hundred microseconds, which is enough for nearly all that a wallet asks while it pays.
const QUICK: usize = 512 << 10;
/// A few tens of milliseconds. A page of history ends here, and no other read needs more.
const FULL: usize = 64 << 20;

/// A page of history that comes from the store also ends after this long, well before its caller gives up.
const STORE_TIME: Duration = STALL;

pub struct ReadLimit {
    left: usize,
    is_quick: bool,
    /// Only for a read that may wait for the store.
    ends: Option<Instant>,
}

impl ReadLimit {
    pub fn quick() -> Self {
        Self {
            left: QUICK,
            is_quick: true,
            ends: None,
        }
    }

    pub fn full() -> Self {
        Self {
            left: FULL,
            is_quick: false,
            ends: None,
        }
    }

    pub fn remote() -> Self {
        Self {
            ends: Some(Instant::now() + STORE_TIME),
            ..Self::full()
        }
    }

    pub fn is_remote(&self) -> bool {
        self.ends.is_some()
    }

    /// Call it before the work. A quick read that runs out is given up, to be done again in full.
    pub fn spend(&mut self, cost: usize) -> Result<(), Failure> {
        self.left = self.left.saturating_sub(cost);
        match self.is_quick && self.is_spent() {
            true => Err(Failure::Costly),
            false => Ok(()),
        }
    }

    pub fn is_spent(&self) -> bool {
        self.left == 0 || self.ends.is_some_and(|at| Instant::now() >= at)
    }
}
