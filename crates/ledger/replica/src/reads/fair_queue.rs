//! A queue in which each sender takes its turn, however much it has sent.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::{Condvar, Mutex};

pub struct FairQueue<Sender, Job> {
    state: Mutex<State<Sender, Job>>,
    filled: Condvar,
    most_each: usize,
    most_in_all: usize,
}

struct State<Sender, Job> {
    jobs: BTreeMap<Sender, VecDeque<Job>>,
    /// Each sender that has a job, the next to be served first.
    turns: VecDeque<Sender>,
    count: usize,
    is_closed: bool,
}

impl<Sender: Ord + Copy, Job> FairQueue<Sender, Job> {
    pub fn new(most_each: usize, most_in_all: usize) -> Self {
        let state = State {
            jobs: BTreeMap::new(),
            turns: VecDeque::new(),
            count: 0,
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
        for (sender, job) in new {
            let waiting = state.jobs.get(&sender).map_or(0, VecDeque::len);
            if waiting >= self.most_each || state.count >= self.most_in_all {
                refused.push(job);
                continue;
            }
            if waiting == 0 {
                state.turns.push_back(sender);
            }
            state.jobs.entry(sender).or_default().push_back(job);
            state.count += 1;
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
        let is_idle = |state: &mut State<_, _>| state.count == 0 && !state.is_closed;
        self.filled.wait_while(&mut state, is_idle);
        let sender = state.turns.pop_front()?;
        let jobs = state.jobs.get_mut(&sender)?;
        let job = jobs.pop_front();
        match jobs.is_empty() {
            true => drop(state.jobs.remove(&sender)),
            false => state.turns.push_back(sender),
        }
        state.count -= 1;
        if state.count > SHARED_BACKLOG {
            self.filled.notify_one();
        }
        job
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
