//! How busy a thread is, and so how long it naps and whether it needs help.

use std::time::{Duration, Instant};

use tally_timing::HICCUP;

pub(super) const SAMPLE: Duration = HICCUP.checked_div(2).unwrap();
/// From this share of its time at work, a turn has its full length. Below, it is shorter in step.
const FULL_TURNS_AT: f64 = 0.2;
/// A shorter turn would gather next to nothing, so a quiet thread never naps.
const SHORTEST_TURN: Duration = Duration::from_micros(500);
/// It is crowded from a sample in which it all but never rested, until all the work would fit.
pub(super) const CROWDED_AT: f64 = 0.97;
const ROOMY_AT: f64 = 0.85;
/// Work takes about twice as long away, where it is not gathered into turns and each piece wakes a
/// thread. Counted in full, it would keep a thread crowded that could do all of it in half its time.
const COST_AT_HOME: f64 = 0.5;
/// The weight of each sample in the averages.
const NEWEST: f64 = 0.2;

/// Shares of a thread's time.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// In the last sample.
    pub busy: f64,
    /// The recent average, with the work of the tasks that left.
    pub work: f64,
    pub is_crowded: bool,
}

pub(super) struct Load {
    longest_turn: Duration,
    turn_began: Instant,
    turn_ended: Instant,
    sampled: Instant,
    /// Since the last sample.
    rested: Duration,
    /// The share of its time that the recent work would take, with that of the tasks that left.
    work: f64,
    is_crowded: bool,
}

impl Load {
    pub fn new(now: Instant, longest_turn: Duration) -> Self {
        Self {
            longest_turn,
            turn_began: now,
            turn_ended: now,
            sampled: now,
            rested: Duration::ZERO,
            work: 0.0,
            is_crowded: false,
        }
    }

    pub fn begin_turn(&mut self, now: Instant) {
        self.rested += now - self.turn_ended;
        self.turn_began = now;
    }

    fn is_in_turn(&self) -> bool {
        self.turn_began >= self.turn_ended
    }

    /// Returns how long to nap before looking for more work.
    pub fn end_turn(&mut self, now: Instant) -> Duration {
        self.turn_ended = now;
        match (self.longest_turn).mul_f64((self.work / FULL_TURNS_AT).min(1.0)) {
            turn if turn < SHORTEST_TURN => Duration::ZERO,
            turn => (self.turn_began + turn).duration_since(now),
        }
    }

    /// `away` is the time that its tasks took on other threads.
    pub fn sample(&mut self, now: Instant, away: Duration) -> Reading {
        if !self.is_in_turn() {
            self.rested += now - std::mem::replace(&mut self.turn_ended, now);
        }
        let period = now - std::mem::replace(&mut self.sampled, now);
        let busy = 1.0 - std::mem::take(&mut self.rested).div_duration_f64(period);
        let away = COST_AT_HOME * away.div_duration_f64(period);
        self.work += NEWEST * (busy.max(0.0) + away - self.work);
        self.is_crowded = busy > CROWDED_AT || (self.is_crowded && self.work > ROOMY_AT);
        Reading {
            busy,
            work: self.work,
            is_crowded: self.is_crowded,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_millis(4);

    /// Works for `busy` of each sample for a second. Returns the next nap, and whether it is crowded.
    fn run(load: &mut Load, busy: f64, away: f64) -> (Duration, bool) {
        for _ in 0..20 {
            let began = load.sampled;
            load.end_turn(began + SAMPLE.mul_f64(busy));
            load.begin_turn(began + SAMPLE);
            load.sample(began + SAMPLE, SAMPLE.mul_f64(away));
        }
        (load.end_turn(load.sampled + TURN / 4), load.is_crowded)
    }

    #[test]
    fn only_a_busy_thread_naps_and_only_for_the_rest_of_its_turn() {
        let mut load = Load::new(Instant::now(), TURN);
        assert_eq!(run(&mut load, 0.02, 0.0), (Duration::ZERO, false));
        assert_eq!(run(&mut load, 0.5, 0.0), (TURN * 3 / 4, false));
        assert_eq!(load.end_turn(load.sampled + 2 * TURN), Duration::ZERO);
        assert_eq!(run(&mut load, 0.01, 0.0), (Duration::ZERO, false));
    }

    #[test]
    fn tasks_leave_a_full_thread_and_return_only_when_their_work_would_fit() {
        let mut load = Load::new(Instant::now(), TURN);
        assert!(!run(&mut load, 0.9, 0.0).1);
        assert!(run(&mut load, 1.0, 0.0).1);
        assert!(run(&mut load, 0.4, 1.0).1);
        assert!(!run(&mut load, 0.3, 0.3).1);
    }

    #[test]
    fn tasks_return_after_a_burst_although_they_cost_more_while_away() {
        let mut load = Load::new(Instant::now(), TURN);
        assert!(!run(&mut load, 0.7, 0.0).1);
        assert!(run(&mut load, 1.0, 0.0).1);
        assert!(!run(&mut load, 0.5, 0.55).1);
    }
}
