//! How many jobs the stages behind the table can take.
//!
//! Whichever is narrowest, this gateway's jobs queue before it: on the way to the provers, for a
//! verifier, for the credit, or on the way into the log. Once such a queue stands, as CoDel tells that
//! from a burst, only a window of jobs may be on their way to being stored. Each that is lets the next
//! out of its lane, and the window follows the queue's length, as LEDBAT's does. The pool's own queue is
//! no such sign, as waiting there wastes nothing. See `journal/shedding.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tally_timing::PROOF;

use crate::limits::{
    BACKLOG, BACKLOG_TICKS, LONG_WAY, LONGEST_SHED_PAUSE, SILENCE, SMALLEST_BACKLOG,
    SMALLEST_WINDOW, SUBMIT_BACKLOG, TICK,
};

/// The part of a queue's excess by which the window changes in a tick. The queue lags the door by
/// about four ticks, so with twice this it would swing.
const GAIN: f64 = 0.15;
/// With no queue the window grows by this in a tick, up to what the best rate needed.
const REOPENING: f64 = 1.15;
/// The best rate is halved in 7 s.
const FADING: f64 = 0.99;
/// A queue in the pool, or an outage's backlog, keeps the window full by itself for as long as it lasts.
/// So one job gets in for every so many that leave.
const LEAVING_PER_ENTRY: f64 = 4.0;

/// One tick.
#[derive(Clone, Copy)]
struct Span {
    began: Instant,
    stored: usize,
    entered: usize,
    /// The fewest jobs that waited for a batch at any moment.
    least_jobs: usize,
    /// At its end, those in the window, and how long the ways to the provers and the log took.
    inside: usize,
    way: Duration,
}

struct Window {
    jobs: f64,
    backlog: Duration,
}

pub(crate) struct Admission {
    open: Span,
    past: VecDeque<Span>,
    /// Absent while no queue stands.
    window: Option<Window>,
    /// The last tick in which no block was overdue.
    blocks_came: Instant,
    /// Jobs a second, now and at its recent best.
    leaving: f64,
    most_leaving: f64,
    /// The part of the recent jobs that came with a proof.
    proved_share: f64,
    /// How much longer a round trip to the provers takes than one to a replica.
    pub pool_delay: Duration,
    pub distance_to_log: Duration,
    /// How long the newest stored batch took to be stored, beyond the replicas' distances.
    log_delay: Duration,
    /// The part of those two that has been shown to be no queue.
    distance: Duration,
    /// When each batch that is not stored yet was made and how many jobs it has, and their sum.
    unstored: VecDeque<(Instant, usize)>,
    unstored_jobs: usize,
}

impl Span {
    fn new(began: Instant, jobs: usize) -> Self {
        Self {
            began,
            stored: 0,
            entered: 0,
            least_jobs: jobs,
            inside: 0,
            way: Duration::ZERO,
        }
    }
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            open: Span::new(now, 0),
            past: VecDeque::new(),
            window: None,
            blocks_came: now,
            leaving: 0.0,
            most_leaving: 0.0,
            proved_share: 0.0,
            pool_delay: Duration::ZERO,
            log_delay: Duration::ZERO,
            distance: Duration::ZERO,
            distance_to_log: Duration::ZERO,
            unstored: VecDeque::new(),
            unstored_jobs: 0,
        }
    }

    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    /// How long jobs queue behind the table.
    pub fn backlog(&self) -> Duration {
        (self.window.as_ref()).map_or(Duration::ZERO, |it| it.backlog.min(LONGEST_SHED_PAUSE))
    }

    /// With so many jobs on their way to a batch.
    pub fn has_room(&self, unsent: usize) -> bool {
        self.window.as_ref().is_none_or(|window| {
            let least = self.leaving * TICK.as_secs_f64() / LEAVING_PER_ENTRY;
            unsent + self.unstored_jobs < window.jobs as usize || self.open.entered < least as usize
        })
    }

    pub fn job_came(&mut self, has_proof: bool) {
        self.open.entered += 1;
        self.proved_share += (f64::from(has_proof) - self.proved_share) / SMALLEST_WINDOW as f64;
    }

    /// Jobs leave at about the best recent rate, so a queue shows a load and no fault.
    pub fn keeps_its_rate(&self) -> bool {
        self.leaving >= self.most_leaving / 2.0
    }

    /// After a batch of so many `jobs`, or none. `waiting` jobs have a proof and are in no batch.
    pub fn sent(&mut self, now: Instant, jobs: usize, waiting: usize) {
        self.unstored.extend((jobs > 0).then_some((now, jobs)));
        self.unstored_jobs += jobs;
        self.open.least_jobs = self.open.least_jobs.min(waiting);
    }

    /// All but the newest `batches` have been stored, over a way of that `distance`.
    pub fn stored_all_but(&mut self, now: Instant, batches: usize, distance: Duration) {
        self.distance_to_log = distance;
        for (made, jobs) in self.unstored.drain(..self.unstored.len() - batches) {
            self.unstored_jobs -= jobs;
            self.open.stored += jobs;
            self.log_delay = (now - made).saturating_sub(distance);
        }
    }

    pub fn tick(&mut self, now: Instant, [proving, waiting]: [usize; 2], blocks_come: bool) {
        let (open, inside) = (&mut self.open, proving + waiting + self.unstored_jobs);
        (open.inside, open.least_jobs) = (inside, open.least_jobs.min(waiting));
        open.way = self.pool_delay + self.log_delay;
        (self.past).push_front(std::mem::replace(open, Span::new(now, waiting)));
        self.past.truncate(BACKLOG_TICKS);
        if blocks_come {
            self.blocks_came = now;
        } else if now >= self.blocks_came + SILENCE {
            // An overload can stall blocks for a moment. This is an outage, in which the pool proves on.
            self.window = None;
        }
        let Some(oldest) = self.past.get(BACKLOG_TICKS - 1) else {
            return;
        };
        let stored: usize = self.past.iter().map(|it| it.stored).sum();
        let leaving = stored.max(1) as f64 / (now - oldest.began).as_secs_f64();
        (self.leaving, self.most_leaving) = (leaving, leaving.max(self.most_leaving * FADING));
        let most_inside = self.past.iter().map(|it| it.inside).max().unwrap_or(0);
        // A long way looks like a queue, and shrinks the window until so few jobs cannot be the cause.
        self.distance = match most_inside <= SMALLEST_WINDOW * 5 / 4 {
            true => self.past[0].way,
            false => self.past[0].way.min(self.distance),
        };

        let backlogs = self.backlogs(blocks_come);
        let target = BACKLOG.max(SUBMIT_BACKLOG.mul_f64(self.proved_share));
        let stands = blocks_come && backlogs.iter().all(|it| *it > target);
        if self.window.is_none() && !stands {
            return;
        }
        let backlog = backlogs[0].min(backlogs[1]);
        let step = BACKLOG.as_secs_f64();
        let excess = (backlog.as_secs_f64() - target.as_secs_f64()).clamp(-step, 2.0 * step);
        // What fills the provers, the ways and the queue that is wanted. A job that came proved needs
        // no prover. Too small a window costs a moment, and too large a one feeds the repeats inside.
        let wanted = (leaving * PROOF.as_secs_f64()).min(proving as f64);
        let wanted = wanted + leaving * (self.distance + target).as_secs_f64();
        let it = self.window.get_or_insert(Window {
            jobs: wanted,
            backlog,
        });
        it.backlog = backlog;
        // While it drains what came before the window, the queue says nothing of the window.
        if excess < 0.0 || (inside as f64) < it.jobs * 1.25 {
            let rate = self.most_leaving.max(SMALLEST_WINDOW as f64);
            it.jobs -= GAIN * excess * rate;
        }
        if backlog < BACKLOG / 4 {
            let carried = self.most_leaving * (PROOF + self.distance).as_secs_f64();
            it.jobs = it.jobs.max(carried.min(it.jobs * REOPENING));
        }
        let most_inside = most_inside as f64;
        let is_roomy = it.jobs > 2.0 * most_inside;
        it.jobs = (it.jobs.min(2.5 * most_inside)).max(SMALLEST_WINDOW as f64);
        if excess < 0.0 && is_roomy {
            self.window = None;
        }
    }

    /// How long work queued in each tick, newest first.
    fn backlogs(&self, blocks_come: bool) -> [Duration; BACKLOG_TICKS] {
        // A ledger that has stalled takes nothing, and that shows no overload: the pool proves on.
        let has_stored = |it: &Span| it.stored > 0;
        let is_moving = blocks_come
            && self.past.iter().take(3).any(has_stored)
            && self.past.back().is_some_and(has_stored);
        let (counts_ledger, excused) = (is_moving || self.has_window(), self.excused_delay());
        std::array::from_fn(|age| {
            let span = &self.past[age];
            let jobs =
                span.least_jobs.saturating_sub(SMALLEST_BACKLOG) * usize::from(counts_ledger);
            span.way.saturating_sub(excused) * u32::from(counts_ledger)
                + Duration::from_secs_f64(jobs as f64 / self.leaving)
        })
    }

    /// The part of the ways that is taken for no queue. With the door open, an overload's would grow.
    fn excused_delay(&self) -> Duration {
        let [newest, recent, oldest] = [0, 2, BACKLOG_TICKS - 1].map(|age| self.past[age].way);
        let grows = newest > recent + BACKLOG / 10 && newest > oldest + BACKLOG / 2;
        match grows || self.has_window() {
            true => self.distance,
            false => self.distance.max(LONG_WAY),
        }
    }
}
