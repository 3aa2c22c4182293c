//! Sheds an overload at the door, before a proof or a link is spent on it.
//!
//! Whatever is narrowest, this gateway's jobs pile up before it: on the way to the provers, for its own
//! threads, or for the credit, which follows the replicas' links and disks. Once such a queue stands, as
//! CoDel tells that from a burst, new jobs are let in at the rate at which jobs leave. The pool's own
//! queue is no such sign, as waiting there wastes nothing.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tally_api::{Cause, Refusal};

use crate::limits::{
    BACKLOG, BACKLOG_CORRECTION, BACKLOG_TICKS, LONGEST_SHED_PAUSE, SHED_PAUSE, SLOW_PROOF,
    SMALLEST_BACKLOG, SMALLEST_PROVING_BACKLOG, TICK,
};

/// With no queue, the rate that is let in grows by this in each tick, from so many a second.
const OPENING: f64 = 1.05;
const LEAST_RATE: f64 = 1000.0;
/// The best rate is halved in 7 s.
const FADING: f64 = 0.99;
/// A payment brings a few reads. Shedding payments would not cure a flood of more.
const CALLS_PER_TRANSACTION: usize = 8;

/// One tick.
#[derive(Clone, Copy)]
struct Span {
    began: Instant,
    sent: usize,
    /// The fewest jobs that waited at any moment.
    least_jobs: usize,
    /// At its end, those that the pool had neither proved nor said that it had queued.
    proving: usize,
    /// The shortest that any call waited for the machine, and how many came, and with a transaction.
    least_wait: Option<Duration>,
    calls: usize,
    transactions: usize,
}

/// What the door may know of an overload, so that it can refuse most of a flood more cheaply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Overload {
    pub jobs_per_second: u64,
    /// How long work queues.
    pub backlog: Duration,
    pause: Duration,
}

impl Overload {
    /// `draw` is random, so that those who were shed together do not return together.
    pub fn refusal(&self, draw: u8) -> Refusal {
        let pause = self.pause * (256 + u32::from(draw)) / 512;
        Refusal::new(Cause::Overloaded, "the network is full").with_retry_after(pause)
    }
}

struct Shedding {
    began: Instant,
    /// Jobs a second.
    rate: f64,
    tokens: f64,
    filled: Instant,
    backlog: Duration,
    last_refusal: Instant,
}

pub(crate) struct Admission {
    open: Span,
    past: VecDeque<Span>,
    shedding: Option<Shedding>,
    /// Jobs a second, now and at its recent best.
    leaving: f64,
    most_leaving: f64,
}

impl Span {
    fn new(began: Instant, jobs: usize) -> Self {
        Self {
            began,
            sent: 0,
            least_jobs: jobs,
            proving: 0,
            least_wait: None,
            calls: 0,
            transactions: 0,
        }
    }
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            open: Span::new(now, 0),
            past: VecDeque::new(),
            shedding: None,
            leaving: 0.0,
            most_leaving: 0.0,
        }
    }

    pub fn overload(&self) -> Option<Overload> {
        self.shedding.as_ref().map(|it| Overload {
            jobs_per_second: it.rate as u64,
            backlog: it.backlog.min(LONGEST_SHED_PAUSE),
            pause: (2 * SHED_PAUSE + 2 * (self.open.began - it.began)).min(LONGEST_SHED_PAUSE),
        })
    }

    pub fn calls_came(&mut self, waited: Duration, calls: usize, transactions: usize) {
        let open = &mut self.open;
        open.least_wait = Some(open.least_wait.map_or(waited, |it| it.min(waited)));
        (open.calls, open.transactions) = (open.calls + calls, open.transactions + transactions);
    }

    /// It is slow for the load that it carries, which would only swamp another gateway.
    pub fn is_at_full_stretch(&self) -> bool {
        let is_behind = self.past.iter().any(|it| it.least_wait > Some(BACKLOG / 4));
        (is_behind || self.shedding.is_some()) && self.leaving >= self.most_leaving / 2.0
    }

    /// After a batch. `waiting` jobs have a proof and are in none.
    pub fn sent(&mut self, jobs: usize, waiting: usize) {
        self.open.sent += jobs;
        self.open.least_jobs = self.open.least_jobs.min(waiting);
    }

    pub fn tick(&mut self, now: Instant, [proving, waiting]: [usize; 2], blocks_come: bool) {
        self.open.proving = proving;
        self.open.least_jobs = self.open.least_jobs.min(waiting);
        (self.past).push_front(std::mem::replace(&mut self.open, Span::new(now, waiting)));
        self.past.truncate(BACKLOG_TICKS);
        let Some(oldest) = self.past.get(BACKLOG_TICKS - 1) else {
            return;
        };
        let sent: usize = self.past.iter().map(|it| it.sent).sum();
        let leaving = sent.max(1) as f64 / (now - oldest.began).as_secs_f64();
        (self.leaving, self.most_leaving) = (leaving, leaving.max(self.most_leaving * FADING));
        // A ledger that has stalled takes nothing, and that shows no overload: the pool proves on.
        let is_moving =
            blocks_come && self.past.iter().take(3).any(|it| it.sent > 0) && oldest.sent > 0;
        let counts_credit = is_moving || self.shedding.is_some();
        let backlog_of = |span: &Span| {
            let jobs =
                span.least_jobs.saturating_sub(SMALLEST_BACKLOG) * usize::from(counts_credit);
            let proving = span.proving.saturating_sub(SMALLEST_PROVING_BACKLOG);
            let [for_credit, for_proof] =
                [jobs, proving].map(|it| Duration::from_secs_f64(it as f64 / leaving));
            let for_machine = (span.least_wait)
                .filter(|_| span.calls <= CALLS_PER_TRANSACTION * span.transactions);
            for_machine.unwrap_or_default() + for_credit + for_proof.saturating_sub(SLOW_PROOF)
        };
        let stands = blocks_come && self.past.iter().all(|it| backlog_of(it) > BACKLOG / 2);
        if self.shedding.is_none() && !stands {
            return;
        }
        let backlog = self
            .past
            .iter()
            .take(2)
            .map(backlog_of)
            .min()
            .unwrap_or_default();
        let it = self.shedding.get_or_insert(Shedding {
            began: now,
            rate: leaving,
            tokens: 0.0,
            filled: now,
            backlog,
            last_refusal: now,
        });
        let room =
            (BACKLOG.as_secs_f64() - backlog.as_secs_f64()) / BACKLOG_CORRECTION.as_secs_f64();
        let rate = leaving * (1.0 + room).max(0.0);
        // Not all that is let in leaves, so with no queue the door opens by itself.
        it.rate = match backlog < BACKLOG / 4 {
            true => rate
                .max(it.rate * OPENING)
                .clamp(LEAST_RATE, f64::from(u32::MAX)),
            false => rate,
        };
        it.backlog = backlog;
        // Opening it wide on a crowd that still waits would begin the overload again.
        if backlog <= BACKLOG / 2 && now > it.last_refusal + BACKLOG_CORRECTION {
            self.shedding = None;
        }
    }

    /// A client with many jobs under way leaves some room, so a flood keeps out no phone.
    pub fn admits(&mut self, now: Instant, is_heavy: impl FnOnce() -> bool) -> bool {
        let Some(it) = &mut self.shedding else {
            return true;
        };
        let most = it.rate * TICK.as_secs_f64() + 2.0;
        let passed = now - std::mem::replace(&mut it.filled, now);
        it.tokens = most.min(it.tokens + it.rate * passed.as_secs_f64());
        let has_room = it.tokens >= 1.0 && (it.tokens >= most / 4.0 || !is_heavy());
        it.tokens -= f64::from(u8::from(has_room));
        if !has_room {
            it.last_refusal = now;
        }
        has_room
    }
}
