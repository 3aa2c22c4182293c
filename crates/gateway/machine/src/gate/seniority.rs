//! Keeps a sender's proved transactions in order while they are refused, so that none starves.
//!
//! A proof names its reference block, so nothing is remembered of a call. The newer that block is than the
//! oldest of its sender's refused proofs, the less of a stage the call may fill. It may always fill half, so
//! the stage never idles for an order. An old block gains a sender nothing against another, but all
//! datagrams count as one sender. See `journal/bugs/limit-1-ledger-refuses-more-at-its-limit.md`.

use std::{collections::VecDeque, time::Instant};

use foldhash::HashMap;

use super::SHORTEST_PAUSE;
use crate::Client;

/// A proof that is so many blocks newer may fill only half.
const BLOCKS_TO_HALF: f64 = 6.0;
/// The weight of each job in the share.
const NEWEST: f64 = 1.0 / 256.0;

#[derive(Default)]
pub(super) struct Seniority {
    /// The references of refused proofs, and when they are due back. Both rise.
    refused: HashMap<Client, VecDeque<(u64, Instant)>>,
    /// Of the jobs that were lately let in. The others cannot be ordered, so their room does not count.
    proved_share: f64,
}

impl Seniority {
    /// Whether a proof must leave the room for older ones, with the stage so `full`. At 1 it is full.
    pub fn holds_back(&self, sender: Client, reference: u64, full: f64) -> bool {
        let oldest = self.refused.get(&sender.holder()).and_then(|it| it.front());
        oldest.is_some_and(|(oldest, _)| {
            let newer = reference.saturating_sub(*oldest) as f64 / BLOCKS_TO_HALF;
            full * self.proved_share > 1.0 - newer.min(1.0) / 2.0
        })
    }

    pub fn refused(&mut self, now: Instant, sender: Client, reference: u64) {
        let refused = self.refused.entry(sender.holder()).or_default();
        while refused.pop_back_if(|it| it.0 >= reference).is_some() {}
        refused.push_back((reference, now + SHORTEST_PAUSE));
    }

    pub fn let_in(&mut self, has_proof: bool) {
        self.proved_share += NEWEST * (f64::from(has_proof) - self.proved_share);
    }

    pub fn tick(&mut self, now: Instant) {
        self.refused.retain(|_, refused| {
            refused.retain(|it| it.1 > now);
            !refused.is_empty()
        });
    }
}
