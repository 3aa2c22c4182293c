//! A set that forgets.

use std::time::Instant;

use foldhash::HashSet;

use crate::limits::{SHED_MEMORY, SHED_REMEMBERED};

/// Keeps a key for one or two `SHED_MEMORY`, or less in a flood.
#[derive(Default)]
pub(crate) struct Recent {
    newer: HashSet<u64>,
    older: HashSet<u64>,
    ages_at: Option<Instant>,
}

impl Recent {
    pub fn contains(&self, key: u64) -> bool {
        self.newer.contains(&key) || self.older.contains(&key)
    }

    pub fn insert(&mut self, key: u64) {
        self.newer.insert(key);
    }

    /// Time alone forgets no key for another `SHED_MEMORY`.
    pub fn renew(&mut self, now: Instant) {
        self.ages_at = Some(now + SHED_MEMORY);
    }

    pub fn tick(&mut self, now: Instant) {
        if self.ages_at <= Some(now) || self.newer.len() >= SHED_REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
            self.renew(now);
        }
    }
}
