//! Kubernetes' horizontal autoscaler, with its default behaviour, on the length of the queue.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tally_bench::workload::Ms;

pub const PERIOD_MS: Ms = 15_000;
const TOLERANCE: f64 = 0.1;
/// It shrinks to the highest wish of the last 300 s.
const REMEMBERED_WISHES: usize = 20;
/// It may always add this many, though that is more than doubling.
const LEAST_STEP: u32 = 4;

pub struct Kubernetes {
    target_per_node: f64,
    limits: RangeInclusive<u32>,
    wishes: VecDeque<u32>,
}

impl Kubernetes {
    pub fn new(target_per_node: f64, limits: RangeInclusive<u32>, nodes: u32) -> Self {
        Self {
            target_per_node,
            limits,
            wishes: VecDeque::from([nodes]),
        }
    }

    /// `jobs` counts the running ones too. Without them a busy pool with no queue would go to zero.
    pub fn resize(&mut self, nodes: u32, jobs: u64) -> u32 {
        let exact = jobs as f64 / self.target_per_node;
        let close = (exact - f64::from(nodes)).abs() <= TOLERANCE * f64::from(nodes);
        let wish = if close { nodes } else { exact.ceil() as u32 };
        self.wishes.truncate(REMEMBERED_WISHES - 1);
        self.wishes.push_front(wish);
        let highest = self.wishes.iter().copied().max().unwrap_or(wish);
        let size = if wish > nodes {
            wish.min(nodes + nodes.max(LEAST_STEP))
        } else {
            highest.min(nodes)
        };
        size.clamp(*self.limits.start(), *self.limits.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_tolerates_a_tenth_at_most_doubles_and_shrinks_after_five_minutes() {
        let mut scaler = Kubernetes::new(2.0, 1..=1000, 100);
        assert_eq!(scaler.resize(100, 218), 100);
        assert_eq!(scaler.resize(100, 900), 200);
        let sizes: Vec<_> = (0..20).map(|_| scaler.resize(200, 20)).collect();
        assert_eq!(sizes[18..], [200, 10]);
    }
}
