//! Notices a replica that is behind and getting no nearer.

use std::time::Duration;

/// Longer than the slowest working link takes for one message, and than an ordinary restart.
pub const STALLED_AFTER: Duration = Duration::from_secs(30);

/// Watches one job of catching up. Times are on any one monotonic clock.
#[derive(Debug, Default)]
pub struct Stall {
    /// The last look, and when a look last showed progress.
    last: Option<(Behind, Duration)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Behind {
    /// What is left to do. It may grow meanwhile.
    pub blocks: u64,
    /// Work towards it that no block shows yet.
    pub bytes_done: u64,
}

impl Stall {
    /// Takes a look at the job, which is `None` if there is nothing to do. True if it has stalled.
    pub fn handle_look(&mut self, now: Duration, behind: Option<Behind>) -> bool {
        self.last = behind.map(|behind| match self.last {
            Some((was, since))
                if behind.blocks >= was.blocks && behind.bytes_done <= was.bytes_done =>
            {
                (behind, since)
            }
            _ => (behind, now),
        });
        (self.last).is_some_and(|(_, since)| now >= since + STALLED_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, of 100, in which the job counts as stalled.
    fn stalled(job: impl Fn(u64) -> Option<(u64, u64)>) -> Vec<u64> {
        let mut stall = Stall::default();
        let look = |second: &u64| {
            let behind = job(*second).map(|(blocks, bytes_done)| Behind { blocks, bytes_done });
            stall.handle_look(Duration::from_secs(*second), behind)
        };
        (0..100).filter(look).collect()
    }

    #[test]
    fn slow_progress_is_no_stall() {
        assert_eq!(stalled(|second| Some((8 * second, second / 20))), [0; 0]);
        assert_eq!(stalled(|second| Some((9 - second / 20, 0))), [0; 0]);
    }

    #[test]
    fn standing_still_or_falling_back_is_a_stall_until_it_ends() {
        let until_50 = |second| (second < 50).then_some((8 * second, 7));
        assert_eq!(stalled(until_50), Vec::from_iter(30..50));
        assert_eq!(stalled(|_| Some((0, 0))), Vec::from_iter(30..100));
    }
}
