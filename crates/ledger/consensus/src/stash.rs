//! Payloads that reach the followers from outside the log, so that the leader need only name them.
//!
//! All of it is in memory, and nothing depends on it but time.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use smart_default::SmartDefault;
use tally_timing::RESTART;
use tokio::time::Instant;

use crate::watched::Watched;
use crate::{ReplicaIndex, ReplicaSet};

/// Three seconds of the highest rate. A follower that lags by more gets whole entries.
const MAX_BYTES: usize = 512 << 20;
/// What the tables take for each payload, generously.
const OVERHEAD_BYTES: usize = 256;
/// No entry waits this long for its append.
const KEPT_FOR: Duration = RESTART;

/// Always computed by the replica that holds the bytes, so no sender can pass one payload off as
/// another.
pub type Digest = blake3::Hash;
/// Tells payloads apart without hashing them. If two share one, a follower waits in vain.
type Tail = [u8; 32];

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct Stash {
    /// With how many appends may name each. A gateway offers a batch again to a new leader.
    copies: Arc<Watched<Newest<Digest, (Bytes, u32)>>>,
    taken: Arc<AtomicU64>,
    /// On the leader: the followers that were sent a copy, and have not been sent its name.
    copied_to: Arc<Mutex<Newest<Tail, ReplicaSet>>>,
}

impl Stash {
    /// On a follower: keeps a copy for the append that will name it.
    pub fn put(&self, payload: &[u8]) {
        // A part of a message would keep all of the message's buffer alive, uncounted.
        let payload = Bytes::copy_from_slice(payload);
        let (digest, bytes) = (blake3::hash(&payload), payload.len());
        self.copies.update(|copies| {
            let before = copies.values.get(&digest).map_or(0, |((_, uses), _)| *uses);
            copies.insert(digest, (payload, before.saturating_add(1)), bytes);
        });
    }

    /// How many entries this follower has had from copies.
    pub fn taken(&self) -> u64 {
        self.taken.load(Relaxed)
    }

    /// On the leader, before it proposes `payload`.
    pub fn note_copies(&self, payload: &[u8], followers: ReplicaSet) {
        if let Some(tail) = payload.last_chunk() {
            self.copied_to
                .lock()
                .insert(*tail, followers, payload.len());
        }
    }

    /// A payload is named to a follower only once, so whatever must be sent again goes whole.
    pub(crate) fn name_for(&self, follower: ReplicaIndex, payload: &[u8]) -> Option<Digest> {
        let had_copy = {
            let mut copied_to = self.copied_to.lock();
            let (followers, _) = copied_to.values.get_mut(payload.last_chunk::<32>()?)?;
            std::mem::replace(followers, followers.without(follower)).contains(follower)
        };
        had_copy.then(|| blake3::hash(payload))
    }

    pub(crate) async fn take(&self, digest: &Digest) -> Bytes {
        let find = |copies: &Newest<_, (Bytes, _)>| Some(copies.values.get(digest)?.0.0.clone());
        let payload = self.copies.wait_for(find).await;
        self.copies.update_if(|copies| {
            match copies.values.get_mut(digest) {
                Some(((_, uses @ 2..), _)) => *uses -= 1,
                _ => copies.remove(digest),
            }
            false
        });
        self.taken.fetch_add(1, Relaxed);
        payload
    }

    pub(crate) fn forget_old(&self) {
        self.copied_to.lock().trim();
        self.copies.update_if(|copies| {
            copies.trim();
            false
        });
    }
}

/// A table that forgets its oldest values, by their age and their bytes.
#[derive(SmartDefault)]
struct Newest<K, V> {
    values: HashMap<K, (V, usize)>,
    oldest_first: VecDeque<(Instant, K)>,
    bytes: usize,
}

impl<K: Copy + Eq + Hash, V> Newest<K, V> {
    fn insert(&mut self, key: K, value: V, bytes: usize) {
        self.remove(&key);
        self.values.insert(key, (value, bytes));
        self.oldest_first.push_back((Instant::now(), key));
        self.bytes += bytes + OVERHEAD_BYTES;
        self.trim();
    }

    fn remove(&mut self, key: &K) {
        self.bytes -= self.values.remove(key).map_or(0, |(_, bytes)| bytes);
    }

    fn trim(&mut self) {
        while let Some(&(at, key)) = self.oldest_first.front()
            && (self.bytes > MAX_BYTES || at.elapsed() > KEPT_FOR)
        {
            self.oldest_first.pop_front();
            self.bytes -= OVERHEAD_BYTES;
            self.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stash_forgets_what_is_taken_what_is_old_and_what_does_not_fit() {
        let stash = Stash::default();
        let take = |payload: &Bytes| stash.take(&blake3::hash(payload)).now_or_never();
        let [taken, old, crowded_out] = [1, 2, 3].map(|byte| Bytes::from(vec![byte; 1000]));
        stash.put(&taken);
        stash.put(&taken);
        let thrice = [take(&taken), take(&taken), take(&taken)];
        assert_eq!(thrice, [Some(taken.clone()), Some(taken), None]);

        stash.put(&old);
        tokio::time::advance(2 * KEPT_FOR).await;
        stash.forget_old();
        assert_eq!((take(&old), stash.copies.get().bytes), (None, 0));

        stash.put(&crowded_out);
        let large = MAX_BYTES - OVERHEAD_BYTES;
        (stash.copies).update(|it| it.insert(blake3::hash(&old), (old.clone(), 1), large));
        assert_eq!([take(&crowded_out), take(&old)], [None, Some(old.clone())]);
    }
}
