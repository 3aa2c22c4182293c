//! Bounded [`Turns`] that threads can wait on.

use std::collections::BTreeMap;

use parking_lot::{Condvar, Mutex};
use tally_turns::{LastTurn, Turns};

pub struct FairQueue<Sender, Job> {
    state: Mutex<State<Sender, Job>>,
    filled: Condvar,
    most_each: usize,
    most_in_all: usize,
}

struct State<Sender, Job> {
    jobs: Turns<(Sender, Job)>,
    /// Each that has jobs, with their number.
    senders: BTreeMap<Sender, (LastTurn, usize)>,
    is_closed: bool,
}

impl<Sender: Ord + Copy, Job> FairQueue<Sender, Job> {
    pub fn new(most_each: usize, most_in_all: usize) -> Self {
        let state = State {
            jobs: Turns::default(),
            senders: BTreeMap::new(),
            is_closed: false,
        };
        Self {
            state: Mutex::new(state),
            filled: Condvar::new(),
            most_each,
            most_in_all,
        }
    }

    /// Wakes one thread for them all. Returns the jobs for which there is no room.
    pub fn push(&self, new: impl IntoIterator<Item = (Sender, Job)>) -> Vec<Job> {
        let (mut state, mut refused) = (self.state.lock(), Vec::new());
        let State { jobs, senders, .. } = &mut *state;
        for (sender, job) in new {
            let waiting = senders.get(&sender).map_or(0, |(_, waiting)| *waiting);
            if waiting >= self.most_each || jobs.len() >= self.most_in_all {
                refused.push(job);
                continue;
            }
            let (turn, waiting) = senders.entry(sender).or_default();
            *waiting += 1;
            jobs.push(turn, 1, (sender, job));
        }
        drop(state);
        self.filled.notify_one();
        refused
    }

    /// Waits for a job. `None` once the queue is closed.
    pub fn pop(&self) -> Option<Job> {
        /// With more than this left behind, a thread calls another to help.
        const SHARED_BACKLOG: usize = 96;
        let mut state = self.state.lock();
        let is_idle = |state: &mut State<_, _>| state.jobs.is_empty() && !state.is_closed;
        self.filled.wait_while(&mut state, is_idle);
        let (sender, job) = state.jobs.pop()?;
        let (_, waiting) = state.senders.get_mut(&sender)?;
        *waiting -= 1;
        if *waiting == 0 {
            state.senders.remove(&sender);
        }
        if state.jobs.len() > SHARED_BACKLOG {
            self.filled.notify_one();
        }
        Some(job)
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.filled.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_delays_another_sender_by_one_job_and_cannot_fill_the_queue() {
        let queue = FairQueue::new(100, 1000);
        assert_eq!(queue.push((0..5000).map(|job| ('a', job))).len(), 4900);
        assert!(queue.push([('b', -1)]).is_empty());
        queue.close();
        let served: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        assert_eq!(served, [vec![0, -1], (1..100).collect()].concat());
    }
}
