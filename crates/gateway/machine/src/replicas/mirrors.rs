//! Which of this zone's mirrors are quick and current, judged against the replicas.
//!
//! A mirror only takes work off the replicas. Its word never makes the gateway's tip count as fresh,
//! and never shows that the ledger is up.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tally_api::Call;

use super::Replica;
use crate::limits::{REPLICA_MARGIN, REPLICA_POLICY};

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
    pub fn usable(&self) -> &[usize] {
        &self.usable
    }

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

    /// `replicas_delay` is that of the best one, if any serves.
    pub(super) fn judge(&mut self, now: Instant, replicas_delay: Option<Duration>) {
        let current = self.all.values().filter(|it| it.is_current());
        let best =
            replicas_delay.map(|first| current.map(|it| it.delay_at(now)).fold(first, Ord::min));
        self.usable.clear();
        self.halves.iter_mut().for_each(Vec::clear);
        for (place, (server, mirror)) in self.all.iter_mut().enumerate() {
            let is_quick = best.is_some_and(|it| mirror.delay_at(now) <= REPLICA_MARGIN.limit(it));
            if !is_quick || !mirror.is_current() {
                mirror.health.fail(now, &REPLICA_POLICY);
            } else if !mirror.health.is_resting(now) {
                self.usable.push(*server);
                self.halves[place % 2].push(*server);
            }
        }
    }
}
