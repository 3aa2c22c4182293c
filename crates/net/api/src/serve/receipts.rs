//! What lets a payment by datagram do with one receipt and no probe. Its phone is told when to
//! expect the receipt, and can ask for a second copy if that time passes.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    time::Duration,
};

use tally_timing::{PROOF, SLOWEST_ANSWER};

/// A phone asks within a second and a round trip, and may have to ask twice.
const KEPT_FOR: Duration = SLOWEST_ANSWER;
/// About 10 MB. A phone whose copy has gone seals its call again.
const MOST_KEPT: usize = 1 << 13;

/// What nearly all of a door's recent payments have taken.
pub(super) struct PaymentTime(Duration);

impl Default for PaymentTime {
    fn default() -> Self {
        Self(2 * PROOF)
    }
}

impl PaymentTime {
    /// It rises fast and falls slowly, and so stays near the top of what it sees.
    pub fn observe(&mut self, took: Duration) {
        match took.min(SLOWEST_ANSWER) {
            took if took > self.0 => self.0 += (took - self.0) / 4,
            took => self.0 -= (self.0 - took) / 256,
        }
    }

    pub fn nearly_all(&self) -> Duration {
        self.0
    }
}

/// The packets that their request has paid for, and that its address alone may still be sent, once.
pub(super) struct SecondCopies<K> {
    packets: HashMap<K, Vec<Vec<u8>>>,
    /// Oldest first.
    kept_at: VecDeque<(Duration, K)>,
}

impl<K> Default for SecondCopies<K> {
    fn default() -> Self {
        Self {
            packets: HashMap::new(),
            kept_at: VecDeque::new(),
        }
    }
}

impl<K: Copy + Eq + Hash> SecondCopies<K> {
    pub fn keep(&mut self, now: Duration, call: K, packets: Vec<Vec<u8>>) {
        self.packets.insert(call, packets);
        self.kept_at.push_back((now, call));
        self.expire(now);
    }

    pub fn take(&mut self, call: &K) -> Option<Vec<Vec<u8>>> {
        self.packets.remove(call)
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some(&(at, call)) = self.kept_at.front()
            && (now >= at + KEPT_FOR || self.kept_at.len() > MOST_KEPT)
        {
            self.kept_at.pop_front();
            self.packets.remove(&call);
        }
    }
}
