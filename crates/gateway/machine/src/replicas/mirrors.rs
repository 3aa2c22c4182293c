//! Which of this zone's mirrors answer reads.
//!
//! A mirror is a cache, and is used for as long as it serves: it stops by itself before its answers are
//! older than a replica's could be. Leaving one that lags would send a whole zone to the replicas at
//! the peak. Its word never makes the gateway's tip count as fresh, and never
//! shows that the ledger is up.

use std::{collections::BTreeMap, time::Instant};

use tally_api::Call;

use super::Replica;
use crate::limits::{LONGEST_SAMPLE, REPLICA_POLICY};

/// Where an output names a replica, this number and those above it stand for mirror 0 and so on.
pub const FIRST_MIRROR: usize = tally_protocol::MAX_REPLICAS;

#[derive(Default)]
pub(crate) struct Mirrors {
    pub(super) all: BTreeMap<usize, Replica>,
    usable: Vec<usize>,
    /// The usable ones at the even places of `all`, and those at the odd places.
    halves: [Vec<usize>; 2],
}

impl Mirrors {
    /// Those that may be asked this.
    pub fn for_call(&self, call: &Call) -> &[usize] {
        match call {
            // A payer waits for it, and a replica has each block sooner.
            Call::Outcome { .. } => &[],
            // A wallet checks the first with the second, so no mirror gives both.
            Call::Notes { .. } => &self.halves[0],
            Call::NotePositions { .. } => &self.halves[1],
            _ => &self.usable,
        }
    }

    pub(super) fn set(&mut self, now: Instant, servers: &[usize]) {
        assert!(servers.iter().all(|it| *it >= FIRST_MIRROR));
        self.all.retain(|it, _| servers.contains(it));
        for server in servers {
            self.all.entry(*server).or_insert_with(|| Replica::new(now));
        }
    }

    pub(super) fn judge(&mut self, now: Instant) {
        self.usable.clear();
        self.halves.iter_mut().for_each(Vec::clear);
        for (place, (server, mirror)) in self.all.iter_mut().enumerate() {
            if mirror.height().is_none() || mirror.delay_at(now) > LONGEST_SAMPLE / 2 {
                mirror.health.fail(now, &REPLICA_POLICY);
            } else if !mirror.health.is_resting(now) {
                self.usable.push(*server);
                self.halves[place % 2].push(*server);
            }
        }
    }
}
