//! Notices a replica that is behind and getting no nearer.

use std::{collections::VecDeque, mem, time::Duration};

/// Longer than the slowest working link takes for one message, and than an ordinary restart.
pub const STALLED_AFTER: Duration = tally_timing::RESTART.saturating_mul(3);
const KEPT_LOOKS: u32 = 30;
/// Any disk reads a checkpoint faster than this.
const READ_BYTES_PER_MS: u128 = 4000;

/// Watches one job of catching up.
#[derive(Debug, Default)]
pub struct Stall {
    /// Oldest first. Only the first is older than [`STALLED_AFTER`].
    looks: VecDeque<(Duration, Behind)>,
    /// When it was last told how much had been read, and that amount.
    read: (Duration, u64),
}

#[derive(Clone, Copy, Debug)]
pub struct Behind {
    /// What is left to do. It may grow meanwhile.
    pub blocks: u64,
    pub height: u64,
    /// Of checkpoints. A file that is fetched again counts only beyond where it broke off.
    pub fetched_bytes: u64,
}

impl Stall {
    /// Checking and loading a large checkpoint can take minutes, which do not count. `bytes` is all
    /// that the process has read of checkpoints.
    pub fn handle_read(&mut self, now: Duration, bytes: u64) {
        let (then, before) = mem::replace(&mut self.read, (now, bytes));
        let spent = now.saturating_sub(then);
        if u128::from(bytes.saturating_sub(before)) > spent.as_millis() * READ_BYTES_PER_MS {
            self.looks.iter_mut().for_each(|(at, _)| *at += spent);
        }
    }

    /// Takes a look at the job, which is `None` if there is nothing to do. True if it has stalled.
    pub fn handle_look(&mut self, now: Duration, behind: Option<Behind>) -> bool {
        let Some(behind) = behind else {
            self.looks.clear();
            return false;
        };
        if (self.looks.back()).is_none_or(|(at, _)| now >= *at + STALLED_AFTER / KEPT_LOOKS) {
            self.looks.push_back((now, behind));
        }
        let is_old = |(at, _): &(Duration, Behind)| now >= *at + STALLED_AFTER;
        while self.looks.get(1).is_some_and(is_old) {
            self.looks.pop_front();
        }
        // The gap jumps about, and is unknown at first, so it is held against its worst of a while ago.
        let mut earlier = self.looks.iter().take(self.looks.len() / 2);
        let is_nearer = earlier.any(|(_, was)| behind.blocks < was.blocks);
        // One checkpoint after another, each out of date when it comes, is no progress.
        let (_, first) = self.looks[0];
        let is_fetching =
            behind.fetched_bytes > first.fetched_bytes && behind.height == first.height;
        is_old(&self.looks[0]) && !is_nearer && !is_fetching
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_in_which_a_checkpoint_is_read_does_not_count() {
        let mut stall = Stall::default();
        let is_stalled = |second: &u64| {
            let now = Duration::from_secs(*second);
            stall.handle_read(now, 100.min(*second) * 50_000_000 + second * 1000);
            let behind = Behind {
                blocks: second * 8,
                height: 0,
                fetched_bytes: 0,
            };
            stall.handle_look(now, Some(behind))
        };
        assert_eq!(
            (0..200).find(is_stalled),
            Some(100 + STALLED_AFTER.as_secs())
        );
    }

    /// The seconds, of 100, in which the job counts as stalled. The chain makes 8 blocks in each.
    fn stalled(height_and_bytes: impl Fn(u64) -> Option<(u64, u64)>) -> Vec<u64> {
        let mut stall = Stall::default();
        let look = |second: &u64| {
            let behind = height_and_bytes(*second).map(|(height, fetched_bytes)| Behind {
                blocks: if *second < 2 {
                    0
                } else {
                    1000 + 8 * second - height
                },
                height,
                fetched_bytes,
            });
            stall.handle_look(Duration::from_secs(*second), behind)
        };
        (0..100).filter(look).collect()
    }

    #[test]
    fn slow_progress_is_no_stall() {
        assert_eq!(stalled(|second| Some((0, second / 20))), [0; 0]);
        assert_eq!(stalled(|second| Some((second / 5 * 60, 0))), [0; 0]);
    }

    #[test]
    fn standing_still_is_a_stall_until_it_ends() {
        let until_50 = |second| (second < 50).then_some((0, 7));
        assert_eq!(stalled(until_50), Vec::from_iter(30..50));
    }

    #[test]
    fn steps_that_do_not_keep_up_with_the_chain_are_a_stall() {
        let by_entries = |second| Some((second / 5 * 20, 0));
        assert_eq!(stalled(by_entries), Vec::from_iter(30..100));
        let by_checkpoints = |second| Some((second / 10 * 20, second));
        assert_eq!(stalled(by_checkpoints), Vec::from_iter(30..100));
    }
}
