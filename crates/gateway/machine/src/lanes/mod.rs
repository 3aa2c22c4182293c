//! Where calls wait for the table, and the one place where an overload is shed.
//!
//! Whatever is short, calls stay in their lanes: the gateway's cores give the table only so much work
//! a turn, and the stages behind it take only a window of jobs. Lanes take turns, and so do the
//! clients in a lane, so a flood delays only itself. A lane that has not been empty for a while sheds
//! the calls that have waited too long. See `journal/gateway-lanes.md`.

mod gate;
mod queue;
mod recent;

use std::time::{Duration, Instant};

use tally_api::{Cause, Refusal};
use tally_timing::backoff;

pub use self::gate::Gate;
use self::queue::Queue;
pub(crate) use self::recent::Recent;
use crate::{
    Client,
    limits::{LANE_WAIT, LONGEST_READ_WAIT, OUTCOMES_WHILE_CLEARING},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Calls that ask what became of a transaction, or send one again that needs no new job.
    Outcomes,
    Payments,
    /// Payments that were shed before. So a caller gains nothing by coming back early, and what an
    /// overload leaves behind keeps no new payment out.
    Retries,
    /// Transactions that nobody is waiting for.
    Claims,
    Reads,
}

impl Lane {
    pub const COUNT: usize = 5;
    pub const ALL: [Self; Self::COUNT] = [
        Self::Outcomes,
        Self::Payments,
        Self::Retries,
        Self::Claims,
        Self::Reads,
    ];

    pub(crate) fn makes_jobs(self) -> bool {
        matches!(self, Self::Payments | Self::Retries | Self::Claims)
    }

    /// How long its calls wait in an overload. One who is refused an outcome is soon back, and an answer
    /// would have cost little more and ended that. The same holds for the reads of a rush that will pass.
    fn longest_wait(self, is_clearing: bool) -> Duration {
        match self {
            Self::Outcomes => LONGEST_READ_WAIT,
            Self::Reads if is_clearing => LONGEST_READ_WAIT,
            _ => LANE_WAIT,
        }
    }

    /// What one of its calls costs the gateway from start to end, counted in small reads.
    pub(crate) fn work(self) -> usize {
        if self.makes_jobs() { 8 } else { 1 }
    }
}

#[derive(Clone, Copy)]
enum Turn {
    Of(Lane),
    /// The lanes that make jobs wait for the same window, so they keep their own count of turns.
    Job,
    /// For reads, unless jobs are being shed. The reads of the payers who are shed would otherwise take
    /// the place of the outcomes that those ask for.
    Spare,
}

/// The least shares. A lane with no call passes its turn on.
const ROUND: [Turn; 7] = {
    use {
        Lane::{Outcomes, Reads},
        Turn::{Job, Of, Spare},
    };
    [
        Job,
        Of(Outcomes),
        Spare,
        Job,
        Of(Outcomes),
        Spare,
        Of(Reads),
    ]
};
/// Whose turn a job is. New payments get those that are not used.
const JOB_ROUND: [Lane; 8] = {
    use Lane::{Claims, Payments, Retries};
    [
        Payments, Payments, Payments, Retries, Payments, Payments, Payments, Claims,
    ]
};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LaneFigures {
    pub waiting: usize,
    /// Totals.
    pub served: u64,
    pub shed: u64,
}

/// The pause differs with the refusal's `number`, so that those shed together do not return together.
pub(crate) fn shed_refusal(cause: Cause, longest_pause: Duration, number: u64) -> Refusal {
    // Multiples of the golden ratio fill a range evenly.
    let draw = (number as u32).wrapping_mul(0x9e37_79b9);
    let pause = backoff(longest_pause, longest_pause, 1, draw);
    Refusal::new(cause, "the network is full").with_retry_after(pause)
}

pub(crate) struct Lanes<T> {
    queues: [Queue<T>; Lane::COUNT],
    /// The next places in `ROUND` and `JOB_ROUND`.
    turn: usize,
    job_turn: usize,
    /// An outage's backlog is being cleared.
    pub is_clearing: bool,
    /// So many outcomes may go before the next turn.
    outcomes_owed: usize,
}

impl<T> Default for Lanes<T> {
    fn default() -> Self {
        Self {
            queues: Default::default(),
            turn: 0,
            job_turn: 0,
            is_clearing: false,
            outcomes_owed: 0,
        }
    }
}

impl<T> Lanes<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|it| it.len() == 0)
    }

    pub fn len(&self, lane: Lane) -> usize {
        self.queues[lane as usize].len()
    }

    /// How long the lane's oldest call has waited.
    pub fn wait(&self, now: Instant, lane: Lane) -> Duration {
        self.queues[lane as usize].wait(now)
    }

    /// Gives `call` back if its client has used up its share of the lane's memory.
    pub fn push(
        &mut self,
        now: Instant,
        lane: Lane,
        client: Client,
        bytes: usize,
        call: T,
    ) -> Option<T> {
        self.queues[lane as usize].push(now, client, bytes, call)
    }

    /// The call whose turn it is. Without `room_for_job`, payments and claims wait.
    pub fn pop(&mut self, room_for_job: bool, sheds_jobs: bool) -> Option<(Lane, T)> {
        let can_go = |it: Lane| self.len(it) > 0 && (room_for_job || !it.makes_jobs());
        if !Lane::ALL.into_iter().any(can_go) {
            return None;
        }
        if self.outcomes_owed > 0 && can_go(Lane::Outcomes) {
            self.outcomes_owed -= 1;
            return self.pop_from(Lane::Outcomes);
        }
        (0..ROUND.len() * JOB_ROUND.len()).find_map(|_| {
            let turn = ROUND[self.turn];
            self.turn = (self.turn + 1) % ROUND.len();
            match turn {
                Turn::Of(lane) => self.pop_from(lane),
                Turn::Job if room_for_job => self.pop_job(),
                Turn::Job => None,
                Turn::Spare if sheds_jobs => self.pop_from(Lane::Outcomes),
                Turn::Spare => self.pop_from(Lane::Reads),
            }
        })
    }

    /// A call that has waited too long.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<(Lane, T)> {
        let overdue = |lane: Lane| {
            Some((
                lane,
                self.queues[lane as usize].pop_overdue(now, lane.longest_wait(self.is_clearing))?,
            ))
        };
        Lane::ALL.into_iter().find_map(overdue)
    }

    fn pop_job(&mut self) -> Option<(Lane, T)> {
        let lane = JOB_ROUND[self.job_turn];
        self.job_turn = (self.job_turn + 1) % JOB_ROUND.len();
        let job = (self.pop_from(lane)).or_else(|| self.pop_from(Lane::Payments))?;
        self.outcomes_owed = OUTCOMES_WHILE_CLEARING * usize::from(self.is_clearing);
        Some(job)
    }

    fn pop_from(&mut self, lane: Lane) -> Option<(Lane, T)> {
        Some((lane, self.queues[lane as usize].pop()?))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::limits::{LANE_BURST, LANE_BYTES};

    #[test]
    fn full_lanes_get_their_shares_however_seldom_there_is_room_for_a_job() {
        for (room_every, expected) in [(1, [640, 240, 40, 40, 160]), (14, [832, 60, 10, 10, 208])] {
            let (now, mut lanes, mut served) = (Instant::now(), Lanes::default(), [0; Lane::COUNT]);
            for lane in (0..1000).flat_map(|_| Lane::ALL) {
                lanes.push(now, lane, Client::Connection(1), 1, ());
            }
            let mut room = 0;
            for step in 0..1120 {
                room += usize::from(step % room_every == 0);
                let (lane, ()) = lanes.pop(room > 0, true).unwrap();
                room -= usize::from(lane.makes_jobs());
                served[lane as usize] += 1;
            }
            assert_eq!(served, expected);
        }
    }

    #[test]
    fn every_call_leaves_once_in_its_clients_order_and_in_time() {
        const STEP: Duration = Duration::from_millis(10);
        for seed in 0..30 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (start, mut lanes) = (Instant::now(), Lanes::default());
            let (mut pushed, mut left) = ([[0; 8]; Lane::COUNT], [[0; 8]; Lane::COUNT]);
            lanes.is_clearing = seed >= 20;
            let capacity = rng.random_range(1..40);
            for step in 0..2000 {
                let now = start + STEP * step;
                for _ in 0..rng.random_range(0..40) * u32::from(step < 1000) {
                    let (lane, client) = (rng.random_range(0..Lane::COUNT), rng.random_range(0..8));
                    let bytes = rng.random_range(1..LANE_BYTES / 100);
                    let (call, from) = (
                        (client, pushed[lane][client], now),
                        Client::Connection(client as u64),
                    );
                    let refused = lanes.push(now, Lane::ALL[lane], from, bytes, call);
                    pushed[lane][client] += u32::from(refused.is_none());
                }
                let mut calls = Vec::from_iter(
                    (0..capacity).filter_map(|_| lanes.pop(rng.random(), step % 3 > 0)),
                );
                calls.extend(std::iter::from_fn(|| lanes.pop_overdue(now)));
                for (lane, (client, number, came)) in calls {
                    assert!(
                        now <= came + LANE_BURST.max(lane.longest_wait(lanes.is_clearing)),
                        "seed {seed}"
                    );
                    assert_eq!(number, left[lane as usize][client], "seed {seed}");
                    left[lane as usize][client] += 1;
                }
            }
            assert!(lanes.is_empty() && left == pushed, "seed {seed}");
        }
    }
}
