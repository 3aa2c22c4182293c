//! The keys of one kind that the gateway wants watched, and for how long.

use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::Hash,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use smart_default::SmartDefault;

use crate::limits::{IDLE_WATCHES, WATCH_LINGER};

/// An idle watch outlives its time by at most this.
const REVIEW_PERIOD: Duration = WATCH_LINGER.checked_div(2).unwrap();
/// That is more than can start in a tick, and their drops fit one interest.
const ENDED_IN_TICK: usize = 32 << 10;

struct Watch {
    users: u32,
    /// With no user, it lasts until then.
    until: Instant,
    /// The serial of the interest that named it to this stream.
    added_by: Option<u64>,
    is_in_reviews: bool,
}

#[derive(SmartDefault)]
pub(crate) struct Keys<K> {
    all: HashMap<K, Watch>,
    /// Those that are yet to be named, oldest first, with some that have ended.
    unnamed: VecDeque<K>,
    /// Every watch with no user is here, in order of time.
    reviews: VecDeque<(Instant, K)>,
    /// How many have a user.
    used: usize,
}

impl<K: Copy + Ord + Hash> Keys<K> {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Watches the key until [`Self::release`].
    pub fn retain(&mut self, now: Instant, key: K) {
        let watch = self.start(now, key);
        watch.users += 1;
        self.used += usize::from(watch.users == 1);
    }

    fn start(&mut self, now: Instant, key: K) -> &mut Watch {
        self.all.entry(key).or_insert_with(|| {
            self.unnamed.push_back(key);
            Watch {
                users: 0,
                until: now,
                added_by: None,
                is_in_reviews: false,
            }
        })
    }

    pub fn release(&mut self, now: Instant, key: K) {
        let may_linger = self.has_room();
        let watch = self.all.get_mut(&key).expect("it has a user");
        watch.users -= 1;
        if watch.users == 0 {
            self.used -= 1;
            self.keep(now, key, WATCH_LINGER * u32::from(may_linger));
        }
    }

    /// Watches the key for at least `time`.
    pub fn keep(&mut self, now: Instant, key: K, time: Duration) {
        let watch = self.start(now, key);
        watch.until = watch.until.max(now + time);
        if watch.users == 0 && !std::mem::replace(&mut watch.is_in_reviews, true) {
            self.reviews.push_back((now + REVIEW_PERIOD, key));
        }
    }

    /// The same for a key that anyone may have made up. False if there is no room for it.
    pub fn try_keep(&mut self, now: Instant, key: K, time: Duration) -> bool {
        let has_room = self.has_room() || self.all.contains_key(&key);
        if has_room {
            self.keep(now, key, time);
        }
        has_room
    }

    fn has_room(&self) -> bool {
        self.all.len() - self.used < IDLE_WATCHES
    }

    /// Whether it is watched, and was named by interest `serial` or an earlier one.
    pub(super) fn is_in_force(&self, key: &K, serial: u64) -> bool {
        (self.all.get(key)).is_some_and(|it| it.added_by.is_some_and(|by| by <= serial))
    }

    pub(super) fn has_unnamed(&self) -> bool {
        !self.unnamed.is_empty()
    }

    /// Up to `most` keys for interest `serial`.
    pub(super) fn name(&mut self, serial: u64, most: usize) -> Vec<K> {
        let mut named = Vec::new();
        while named.len() < most
            && let Some(key) = self.unnamed.pop_front()
        {
            if let Some(watch) = self.all.get_mut(&key).filter(|it| it.added_by.is_none()) {
                watch.added_by = Some(serial);
                named.push(key);
            }
        }
        named
    }

    /// A new stream knows none of them.
    pub(super) fn unname_all(&mut self) {
        self.all.values_mut().for_each(|it| it.added_by = None);
        self.list_unnamed();
    }

    /// They are sorted, since the same inputs must give the same outputs.
    fn list_unnamed(&mut self) {
        let unnamed = self.all.iter().filter(|(_, it)| it.added_by.is_none());
        self.unnamed = unnamed.map(|(key, _)| *key).collect();
        self.unnamed.make_contiguous().sort_unstable();
    }

    /// Ends the watches whose time is over, and returns their keys. One that was named after interest
    /// `answered` waits for its answer, which could otherwise pass for that of a later add.
    pub(super) fn expire(&mut self, now: Instant, answered: u64) -> Vec<K> {
        let mut ended = Vec::new();
        while ended.len() < ENDED_IN_TICK
            && let Some((_, key)) = self.reviews.pop_front_if(|it| it.0 <= now)
        {
            let Entry::Occupied(mut watch) = self.all.entry(key) else {
                unreachable!("only its review ends a watch");
            };
            if watch.get().users > 0 {
                watch.get_mut().is_in_reviews = false;
            } else if now < watch.get().until || watch.get().added_by > Some(answered) {
                self.reviews.push_back((now + REVIEW_PERIOD, key));
            } else {
                ended.push(watch.remove_entry().0);
            }
        }
        // With no stream, nothing else would clear it.
        if self.unnamed.len() > 2 * self.all.len() {
            self.list_unnamed();
        }
        ended
    }
}
