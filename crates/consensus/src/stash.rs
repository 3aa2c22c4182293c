//! Payloads that reached this replica from outside the log, so that an append need only name them.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;

use crate::watched::Watched;

/// Twice what may wait in a leader's line, so that a follower may also lag by as much.
const MAX_BYTES: usize = 512 << 20;
/// What the tables take for each payload, generously.
const OVERHEAD_BYTES: usize = 512;
const TAIL_BYTES: usize = 32;

/// Always computed by the replica that holds the bytes, so no sender can pass one payload off as
/// another.
pub type Digest = blake3::Hash;

/// Holds the newest payloads, in memory only. Nothing depends on what it holds but time.
pub struct Stash {
    held: Watched<Held>,
    taken: AtomicU64,
}

#[derive(Default)]
struct Held {
    free_bytes: usize,
    payloads: HashMap<Digest, Bytes>,
    /// Finds a payload's digest without hashing it again. Two payloads may share a tail.
    by_tail: HashMap<Bytes, Digest>,
    oldest_first: VecDeque<Digest>,
}

impl Default for Stash {
    fn default() -> Self {
        Self::with_room(MAX_BYTES)
    }
}

impl Stash {
    pub fn with_room(free_bytes: usize) -> Self {
        Self {
            taken: AtomicU64::new(0),
            held: Watched::new(Held {
                free_bytes,
                ..Held::default()
            }),
        }
    }

    pub fn put(&self, payload: Bytes) {
        let digest = blake3::hash(&payload);
        self.held.update(|held| held.insert(digest, payload));
    }

    /// `None` unless exactly these bytes are here.
    pub fn digest_of(&self, payload: &Bytes) -> Option<Digest> {
        let held = self.held.get();
        let digest = *held.by_tail.get(&tail(payload))?;
        let stashed = held.payloads.get(&digest)?.clone();
        drop(held);
        (std::ptr::eq(&*stashed, &**payload) || stashed == payload).then_some(digest)
    }

    pub async fn wait_for(&self, digest: &Digest) -> Bytes {
        let find = |held: &Held| held.payloads.get(digest).cloned();
        let payload = self.held.wait_for(find).await;
        self.taken.fetch_add(1, Relaxed);
        payload
    }

    pub fn taken(&self) -> u64 {
        self.taken.load(Relaxed)
    }
}

impl Held {
    fn insert(&mut self, digest: Digest, payload: Bytes) {
        if self.payloads.contains_key(&digest) {
            return;
        }
        while self.free_bytes < cost(&payload) {
            let Some(oldest) = self.oldest_first.pop_front() else {
                return;
            };
            if let Some(dropped) = self.payloads.remove(&oldest) {
                self.by_tail.remove(&tail(&dropped));
                self.free_bytes += cost(&dropped);
            }
        }
        self.free_bytes -= cost(&payload);
        self.by_tail.insert(tail(&payload), digest);
        self.payloads.insert(digest, payload);
        self.oldest_first.push_back(digest);
    }
}

fn cost(payload: &Bytes) -> usize {
    payload.len() + OVERHEAD_BYTES
}

fn tail(payload: &Bytes) -> Bytes {
    payload.slice(payload.len().saturating_sub(TAIL_BYTES)..)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_full_stash_drops_its_oldest_payloads() {
        let payloads = [1, 2, 3].map(|byte| Bytes::from(vec![byte; 1000]));
        let stash = Stash::with_room(2 * cost(&payloads[0]));
        for index in [0, 1, 1, 2] {
            stash.put(payloads[index].clone());
        }
        let found = |payload: &Bytes| stash.wait_for(&blake3::hash(payload)).now_or_never();
        assert_eq!(found(&payloads[0]), None);
        assert_eq!(stash.digest_of(&payloads[0]), None);
        for payload in &payloads[1..] {
            assert_eq!(found(payload).as_ref(), Some(payload));
        }
    }

    #[test]
    fn a_payload_is_not_taken_for_another_with_the_same_tail() {
        let ending_alike = |first| Bytes::from([vec![first], vec![7; 999]].concat());
        let stash = Stash::default();
        stash.put(ending_alike(1));
        assert_eq!(stash.digest_of(&ending_alike(2)), None);
        let digest = blake3::hash(&ending_alike(1));
        assert_eq!(stash.digest_of(&ending_alike(1)), Some(digest));
    }
}
