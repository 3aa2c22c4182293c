//! A set of fixed size that forgets: a key lasts for `MEMORY`, or until another takes its place.

use std::time::Duration;

/// It outlasts a wallet's default deadline.
const MEMORY: Duration = Duration::from_secs(150);
/// 4 MiB, of which only the pages in use take memory.
const PLACES: usize = 1 << 20;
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
        self.places.get(key as usize % PLACES).is_some_and(|it| {
            let age = self.stamp(key).wrapping_sub(*it) & SECOND_MASK;
            (it ^ self.stamp(key)) & !SECOND_MASK == 0 && u64::from(age) < MEMORY.as_secs()
        })
    }

    pub fn add(&mut self, key: u64) {
        if self.places.is_empty() {
            self.places = vec![0; PLACES];
        }
        (self.places[key as usize % PLACES], self.added_at) = (self.stamp(key), self.clock);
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
