//! A set of fixed size that forgets: a key lasts for `MEMORY`, or until newer ones have taken all of its places.

use std::time::Duration;

/// It outlasts a wallet's default deadline.
const MEMORY: Duration = Duration::from_secs(150);
/// 8 MiB, of which only the pages in use take memory. A key may be in any place of one cache line.
const PLACES: usize = 1 << 21;
const WAYS: usize = 16;
/// A place holds so many bits of its second, under 20 bits of its key.
const SECOND_MASK: u32 = (1 << 12) - 1;

#[derive(Default)]
pub(super) struct Memory {
    /// Empty while nothing is remembered, so a calm gateway looks nothing up.
    places: Vec<u32>,
    clock: Duration,
    added_at: Duration,
}

impl Memory {
    pub fn has(&self, key: u64) -> bool {
        let (stamp, places) = (self.stamp(key), self.places.get(places_of(key)));
        let is_live = |it: &u32| is_same_key(*it, stamp) && age(*it, stamp) < MEMORY.as_secs();
        places.is_some_and(|it| it.iter().any(is_live))
    }

    pub fn add(&mut self, key: u64) {
        if self.places.is_empty() {
            self.places = vec![0; PLACES];
        }
        let (stamp, places) = (self.stamp(key), self.places[places_of(key)].iter_mut());
        let place = places.max_by_key(|it| (is_same_key(**it, stamp), **it == 0, age(**it, stamp)));
        (*place.expect("there are several"), self.added_at) = (stamp, self.clock);
    }

    pub fn age(&mut self, by: Duration) {
        self.clock += by;
        if self.clock > self.added_at + MEMORY {
            self.places = Vec::new();
        }
    }

    fn stamp(&self, key: u64) -> u32 {
        let print = (key >> 32) as u32 | 1 << 31;
        print & !SECOND_MASK | self.clock.as_secs() as u32 & SECOND_MASK
    }
}

fn places_of(key: u64) -> std::ops::Range<usize> {
    let first = key as usize % PLACES / WAYS * WAYS;
    first..first + WAYS
}

fn is_same_key(stamp: u32, other: u32) -> bool {
    (stamp ^ other) & !SECOND_MASK == 0
}

fn age(stamp: u32, newer: u32) -> u64 {
    (newer.wrapping_sub(stamp) & SECOND_MASK).into()
}
