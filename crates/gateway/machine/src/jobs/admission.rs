//! Sheds an overload at the door, before a proof or a link is spent on it.
//!
//! Whatever is narrowest, this gateway's jobs pile up before it: on the way to the provers, for its own
//! cores, or for the credit, which follows the replicas' links and disks. Once such a queue stands, as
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

/// One tick.
#[derive(Clone, Copy)]
struct Span {
    began: Instant,
    sent: usize,
    /// The fewest jobs that waited at any moment.
    least_jobs: usize,
    /// At its end, those that the pool had neither proved nor said that it had queued.
    proving: usize,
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
    pub fn refusal(&self) -> Refusal {
        Refusal::new(Cause::Overloaded, "the network is full").with_retry_after(self.pause)
    }
}

struct Shedding {
    began: Instant,
    /// Jobs a second.
    rate: f64,
    tokens: f64,
    filled: Instant,
    backlog: Duration,
    last_backlog: Instant,
}

pub(crate) struct Admission {
    open: Span,
    past: VecDeque<Span>,
    shedding: Option<Shedding>,
}

impl Span {
    fn new(began: Instant, jobs: usize) -> Self {
        Self {
            began,
            sent: 0,
            least_jobs: jobs,
            proving: 0,
        }
    }
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            open: Span::new(now, 0),
            past: VecDeque::new(),
            shedding: None,
        }
    }

    pub fn overload(&self) -> Option<Overload> {
        self.shedding.as_ref().map(|it| Overload {
            jobs_per_second: it.rate as u64,
            backlog: it.backlog,
            pause: (SHED_PAUSE + 2 * (self.open.began - it.began)).min(LONGEST_SHED_PAUSE),
        })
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
        // In an outage the queue says nothing of what the ledger can take, and the pool proves on.
        if !blocks_come {
            self.past.clear();
        }
        let Some(oldest) = self.past.get(BACKLOG_TICKS - 1) else {
            self.shedding = None;
            return;
        };
        let sent: usize = self.past.iter().map(|it| it.sent).sum();
        let rate = sent.max(1) as f64 / (now - oldest.began).as_secs_f64();
        let backlog_of = |span: &Span| {
            let jobs = span.least_jobs.saturating_sub(SMALLEST_BACKLOG);
            let proving = span.proving.saturating_sub(SMALLEST_PROVING_BACKLOG);
            let [for_credit, for_proof] =
                [jobs, proving].map(|it| Duration::from_secs_f64(it as f64 / rate));
            for_credit + for_proof.saturating_sub(SLOW_PROOF)
        };
        let stands = self.past.iter().all(|it| backlog_of(it) > BACKLOG / 2);
        // A ledger that has just stalled sends nothing, and one that is full does.
        let moves = self.past.iter().filter(|it| it.sent > 0).count() > 1 && self.past[0].sent > 0;
        let backlog = self
            .past
            .iter()
            .take(2)
            .map(backlog_of)
            .min()
            .unwrap_or_default();
        if self.shedding.is_none() && !(stands && moves) {
            return;
        }
        let shedding = self.shedding.get_or_insert(Shedding {
            began: now,
            rate,
            tokens: 0.0,
            filled: now,
            backlog,
            last_backlog: now,
        });
        let room =
            (BACKLOG.as_secs_f64() - backlog.as_secs_f64()) / BACKLOG_CORRECTION.as_secs_f64();
        (shedding.rate, shedding.backlog) = (rate * (1.0 + room).max(0.0), backlog);
        if backlog > BACKLOG / 10 {
            shedding.last_backlog = now;
        } else if now > shedding.last_backlog + 2 * BACKLOG_CORRECTION {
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
        has_room
    }
}
