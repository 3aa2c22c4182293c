//! Counts of waits, by the millisecond.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct WaitCounts(Vec<u64>);

impl WaitCounts {
    pub fn record(&mut self, wait: Duration) {
        *grown_to(&mut self.0, wait.as_millis() as usize) += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        for (ms, count) in other.0.iter().enumerate() {
            *grown_to(&mut self.0, ms) += count;
        }
    }

    /// By nearest rank. 0 if there are no waits.
    pub fn quantile_ms(&self, quantile: f64) -> usize {
        let rank = (self.0.iter().sum::<u64>() as f64 * quantile).ceil() as u64;
        let mut below = 0;
        let reaches_rank = |count: &u64| {
            below += count;
            below >= rank
        };
        self.0.iter().position(reaches_rank).unwrap_or(0)
    }
}

pub(crate) fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_of_both_halves_once_merged() {
        let [mut all, slow] = [1..=50, 51..=100].map(|waits| {
            let mut counts = WaitCounts::default();
            waits.for_each(|ms| counts.record(Duration::from_millis(ms)));
            counts
        });
        all.merge(&slow);
        assert_eq!(
            [0.5, 0.99, 1.0].map(|it| all.quantile_ms(it)),
            [50, 99, 100]
        );
    }
}
