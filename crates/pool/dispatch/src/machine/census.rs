use std::collections::VecDeque;

use super::Time;

const BUCKET_MS: u128 = 250;

/// How many people hold each place, coarsely, to answer "how many are ahead of me?".
#[derive(Default)]
pub(super) struct Census {
    first_bucket: u64,
    /// Starts with a non-zero count, unless it is empty.
    counts: VecDeque<u32>,
    total: u64,
}

fn bucket(place: Time) -> u64 {
    (place.as_millis() / BUCKET_MS) as u64
}

impl Census {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn add(&mut self, place: Time) {
        let bucket = bucket(place);
        if self.counts.is_empty() {
            self.first_bucket = bucket;
        }
        while bucket < self.first_bucket {
            self.counts.push_front(0);
            self.first_bucket -= 1;
        }
        let index = (bucket - self.first_bucket) as usize;
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        self.counts[index] += 1;
        self.total += 1;
    }

    /// `place` must have been added.
    pub fn remove(&mut self, place: Time) {
        self.counts[(bucket(place) - self.first_bucket) as usize] -= 1;
        self.total -= 1;
        while self.counts.pop_front_if(|count| *count == 0).is_some() {
            self.first_bucket += 1;
        }
    }

    /// Those whose place is no later than `place`, to within a bucket.
    pub fn ahead_of(&self, place: Time) -> u64 {
        let buckets = (bucket(place) + 1).saturating_sub(self.first_bucket) as usize;
        if buckets >= self.counts.len() {
            return self.total;
        }
        // Wrapping lets the sum be vectorized; the line of tickets is bounded far below 2^32.
        self.counts
            .range(..buckets)
            .fold(0u32, |sum, count| sum.wrapping_add(*count))
            .into()
    }
}
