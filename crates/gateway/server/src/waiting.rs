//! The transactions that this gateway has sent to be ordered, and who waits for each. A plain state
//! machine: `W` is whatever stands for a caller.

use std::{collections::hash_map::Entry, time::Instant};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use tally_protocol::{Hash, Intent, IntentId, LIFETIME_BLOCKS, PublicKey};

/// Callers past this many for one transaction are not kept waiting, but asked to come back.
const MOST_WAITERS: usize = 16;

pub struct Waiting<W> {
    by_id: HashMap<IntentId, Sent<W>>,
    /// Fingerprints of what was sent in this lifetime of blocks, and in the one before. A false
    /// match costs one question to a replica.
    seen: [HashSet<u64>; 2],
    epoch: u64,
}

/// One transaction on its way.
pub struct Sent<W> {
    pub intent: Bytes,
    /// The key of the last copy that was sent.
    pub prover: PublicKey,
    pub since: Instant,
    first: W,
    others: Vec<W>,
}

impl<W> Sent<W> {
    pub fn first_waiter(&self) -> &W {
        &self.first
    }

    pub fn into_waiters(self) -> impl Iterator<Item = W> {
        std::iter::once(self.first).chain(self.others)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<W> {
    /// Order it.
    First,
    /// A copy with the same key's proof is on its way, and will answer this caller too.
    Joined,
    /// It may be decided already. Ask, and call `arrive_again` if it is still pending.
    SeenBefore(W),
}

impl<W> Default for Waiting<W> {
    fn default() -> Self {
        Self {
            by_id: HashMap::default(),
            seen: Default::default(),
            epoch: 0,
        }
    }
}

impl<W> Waiting<W> {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Takes a transaction whose proof by `prover` has been verified.
    pub fn arrive(
        &mut self,
        now: Instant,
        intent: &Intent,
        prover: PublicKey,
        waiter: W,
    ) -> Arrival<W> {
        let id = intent.id();
        let fingerprint = u64::from_le_bytes(*id.0.first_chunk().expect("an id is 32 bytes"));
        let [current, previous] = &mut self.seen;
        let is_new = current.insert(fingerprint) && !previous.contains(&fingerprint);
        if is_new || self.by_id.contains_key(&id) {
            self.arrive_again(now, intent, prover, waiter)
        } else {
            Arrival::SeenBefore(waiter)
        }
    }

    /// Like `arrive`, for a transaction that is known to be undecided.
    pub fn arrive_again(
        &mut self,
        now: Instant,
        intent: &Intent,
        prover: PublicKey,
        waiter: W,
    ) -> Arrival<W> {
        match self.by_id.entry(intent.id()) {
            Entry::Vacant(slot) => {
                let intent = intent.bytes().clone();
                slot.insert(Sent {
                    intent,
                    prover,
                    since: now,
                    first: waiter,
                    others: Vec::new(),
                });
                Arrival::First
            }
            Entry::Occupied(sent) if sent.get().others.len() >= MOST_WAITERS => {
                Arrival::SeenBefore(waiter)
            }
            Entry::Occupied(sent) => {
                let sent = sent.into_mut();
                sent.others.push(waiter);
                // The other copy's key may be about to be revoked, and must not shadow this one.
                if std::mem::replace(&mut sent.prover, prover) == prover {
                    Arrival::Joined
                } else {
                    Arrival::First
                }
            }
        }
    }

    /// Waits for a copy that is already on its way, or gives the waiter back.
    pub fn join(&mut self, id: IntentId, waiter: W) -> Result<(), W> {
        match self.by_id.get_mut(&id) {
            Some(sent) if sent.others.len() < MOST_WAITERS => {
                sent.others.push(waiter);
                Ok(())
            }
            _ => Err(waiter),
        }
    }

    /// Removes the transactions that a block accepted, each with its index there.
    pub fn take_accepted(&mut self, height: u64, ids: &[Hash]) -> Vec<(u32, Sent<W>)> {
        if std::mem::replace(&mut self.epoch, height / LIFETIME_BLOCKS) != self.epoch {
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
        (0..)
            .zip(ids)
            .filter_map(|(index, id)| Some((index, self.by_id.remove(&IntentId(id.0))?)))
            .collect()
    }

    pub fn take(&mut self, id: IntentId) -> Option<Sent<W>> {
        self.by_id.remove(&id)
    }

    pub fn take_sent_before(&mut self, time: Instant) -> Vec<Sent<W>> {
        self.by_id
            .extract_if(|_, sent| sent.since < time)
            .map(|(_, sent)| sent)
            .collect()
    }
}
