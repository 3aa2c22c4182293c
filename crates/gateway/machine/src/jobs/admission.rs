//! Sheds an overload at the door, before a proof or a link is spent on it.
//!
//! Whatever is narrowest, this gateway's jobs queue before it: for its own threads, on the way to the
//! provers, for the credit, or on the way into the log. Once such a queue stands, as CoDel tells that
//! from a burst, only a window of jobs may be on their way to being stored. Each that is lets the next
//! in, and the window follows the queue's length, as LEDBAT's does. The pool's own queue is no such
//! sign, as waiting there wastes nothing. See `journal/shedding.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tally_api::{Call, Cause, Refusal};
use tally_timing::{PROOF, backoff};

use crate::{
    Decoded,
    limits::{
        ACCEPT_AFTER, BACKLOG, BACKLOG_TICKS, LONG_WAY, LONGEST_SHED_PAUSE, SESSION_BACKLOG,
        SHED_PAUSE, SMALLEST_BACKLOG, SMALLEST_WINDOW, SUBMIT_BACKLOG, TICK,
    },
    placed::Placed,
};

/// The part of a queue's excess by which the window changes in a tick. The queue lags the door by
/// about four ticks, so with twice this it would swing.
const GAIN: f64 = 0.15;
/// With no queue the window grows by this in a tick, up to what the best rate needed.
const REOPENING: f64 = 1.15;
/// The best rate is halved in 7 s.
const FADING: f64 = 0.99;
/// A payment brings a few reads. Shedding payments would not cure a flood of more.
const CALLS_PER_TRANSACTION: usize = 8;
/// One small claim in so many goes as a payment, and others in each second, so that none starves.
const CLAIMS_TURN: u8 = 8;

/// One tick.
#[derive(Clone, Copy)]
struct Span {
    began: Instant,
    stored: usize,
    /// Phones' payments that were let in beyond the window.
    spared: usize,
    /// The fewest jobs that waited for a batch at any moment.
    least_jobs: usize,
    /// At its end, those in the window, and how long the ways to the provers and the log took.
    inside: usize,
    way: Duration,
    /// The shortest that any call waited for the machine, and how many came, and with a transaction.
    least_wait: Option<Duration>,
    calls: usize,
    transactions: usize,
    /// The furthest that any session was behind.
    behind: Duration,
}

/// The door at one moment of an overload. Other threads can refuse most of a flood by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Overload {
    /// How long work queues.
    pub backlog: Duration,
    window: usize,
    inside: usize,
    lasted: Duration,
}

impl Overload {
    /// Whether to let in a back end's call, after `ahead` more jobs. Sessions are read last, so a
    /// gateway that is short of cores has its queue in their sockets. The longer that one has been
    /// `behind`, the less of the window it may use, which harms no other.
    pub fn passes(&self, ahead: usize, behind: Duration, call: &Decoded) -> bool {
        let lost = behind
            .saturating_sub(BACKLOG / 2)
            .div_duration_f64(SESSION_BACKLOG);
        let needs_proof = matches!(call.request.call, Call::Prove { .. });
        let ahead = ahead + (self.window as f64 * lost) as usize * usize::from(needs_proof);
        let patience = match call.request.call {
            Call::Prove {
                patience_ms: ms @ 1..,
                ..
            } => Duration::from_millis(ms.into()),
            _ => Duration::MAX,
        };
        let intent = call.intent.as_ref().filter(|_| call.is_transaction());
        intent.is_none_or(|it| self.admits(ahead, it, patience, true))
    }

    /// Small claims can wait, so they give way first. A client with many jobs under way leaves some
    /// room, so a flood keeps out no phone.
    pub(super) fn admits(
        &self,
        ahead: usize,
        intent: &Placed,
        patience: Duration,
        is_heavy: bool,
    ) -> bool {
        let turn = intent.id().0[1].wrapping_add(self.lasted.as_secs() as u8);
        let can_wait = intent.is_small_claim && !turn.is_multiple_of(CLAIMS_TURN);
        let eighths = match is_heavy {
            // One that is about to be given up would only take the place of one that can commit.
            _ if can_wait || patience < ACCEPT_AFTER => 6,
            true => 8,
            false => 9,
        };
        self.inside + ahead < self.window * eighths / 8
    }

    /// `draw` is random, so that those who were shed together do not return together.
    pub fn refusal(&self, draw: u8) -> Refusal {
        let longest = (SHED_PAUSE + self.lasted).min(LONGEST_SHED_PAUSE);
        let pause = backoff(longest, longest, 1, u32::from(draw) << 24);
        Refusal::new(Cause::Overloaded, "the network is full").with_retry_after(pause)
    }
}

struct Shedding {
    began: Instant,
    window: f64,
    backlog: Duration,
}

pub(crate) struct Admission {
    open: Span,
    past: VecDeque<Span>,
    shedding: Option<Shedding>,
    /// Jobs a second, now and at its recent best.
    leaving: f64,
    most_leaving: f64,
    /// The part of the recent jobs that came with a proof.
    proved_share: f64,
    /// How much longer a round trip to the provers takes than one to a replica.
    pub pool_delay: Duration,
    /// How long the newest stored batch took to be stored.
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
            spared: 0,
            least_jobs: jobs,
            inside: 0,
            way: Duration::ZERO,
            least_wait: None,
            calls: 0,
            transactions: 0,
            behind: Duration::ZERO,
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
            proved_share: 0.0,
            pool_delay: Duration::ZERO,
            log_delay: Duration::ZERO,
            distance: Duration::ZERO,
            unstored: VecDeque::new(),
            unstored_jobs: 0,
        }
    }

    pub fn is_shedding(&self) -> bool {
        self.shedding.is_some()
    }

    /// With so many jobs on their way to a batch.
    pub fn overload(&self, unsent: usize) -> Option<Overload> {
        self.shedding.as_ref().map(|it| Overload {
            backlog: it.backlog.min(LONGEST_SHED_PAUSE),
            window: it.window as usize,
            inside: unsent + self.unstored_jobs,
            lasted: self.open.began - it.began,
        })
    }

    /// Whether to let in a job that the window has no room for. A queue in the pool feeds the window
    /// past the door, and would keep it shut for as long as that lasts. So phones' payments always
    /// get one place for every two jobs that leave.
    pub fn spares(&mut self, intent: &Placed, is_heavy: bool) -> bool {
        let left = (self.leaving * TICK.as_secs_f64()) as usize;
        let is_spared = !is_heavy && !intent.is_small_claim && self.open.spared < left / 2;
        self.open.spared += usize::from(is_spared);
        is_spared
    }

    pub fn calls_came(&mut self, waited: Duration, calls: usize, transactions: usize) {
        let open = &mut self.open;
        open.least_wait = Some(open.least_wait.map_or(waited, |it| it.min(waited)));
        (open.calls, open.transactions) = (open.calls + calls, open.transactions + transactions);
    }

    pub fn job_came(&mut self, has_proof: bool) {
        self.proved_share += (f64::from(has_proof) - self.proved_share) / SMALLEST_WINDOW as f64;
    }

    pub fn session_is_behind(&mut self, behind: Duration) {
        self.open.behind = self.open.behind.max(behind);
    }

    /// It is slow for the load that it carries, which would only swamp another gateway.
    pub fn is_at_full_stretch(&self) -> bool {
        let is_behind = |it: &Span| it.least_wait > Some(BACKLOG / 2) || it.behind > BACKLOG;
        (self.is_shedding() || self.past.iter().any(is_behind))
            && self.leaving >= self.most_leaving / 2.0
    }

    /// After a batch of so many `jobs`, or none. `waiting` jobs have a proof and are in no batch.
    pub fn sent(&mut self, now: Instant, jobs: usize, waiting: usize) {
        self.unstored.extend((jobs > 0).then_some((now, jobs)));
        self.unstored_jobs += jobs;
        self.open.least_jobs = self.open.least_jobs.min(waiting);
    }

    /// All but the newest `batches` have been stored.
    pub fn stored_all_but(&mut self, now: Instant, batches: usize) {
        for (made, jobs) in self.unstored.drain(..self.unstored.len() - batches) {
            self.unstored_jobs -= jobs;
            self.open.stored += jobs;
            self.log_delay = now - made;
        }
    }

    pub fn tick(&mut self, now: Instant, [proving, waiting]: [usize; 2], blocks_come: bool) {
        let (open, inside) = (&mut self.open, proving + waiting + self.unstored_jobs);
        (open.inside, open.least_jobs) = (inside, open.least_jobs.min(waiting));
        open.way = self.pool_delay + self.log_delay;
        (self.past).push_front(std::mem::replace(open, Span::new(now, waiting)));
        self.past.truncate(BACKLOG_TICKS);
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
        if self.shedding.is_none() && !stands && self.past[0].behind < SESSION_BACKLOG {
            return;
        }
        let backlog = backlogs[0].min(backlogs[1]);
        let step = BACKLOG.as_secs_f64();
        let excess = (backlog.as_secs_f64() - target.as_secs_f64()).clamp(-step, 2.0 * step);
        // What fills the provers, the ways and the queue that is wanted. A job that came proved needs
        // no prover. Too small a window costs a moment, and too large a one feeds the repeats inside.
        let wanted = (leaving * PROOF.as_secs_f64()).min(proving as f64);
        let wanted = wanted + leaving * (self.distance + target).as_secs_f64();
        let it = self.shedding.get_or_insert(Shedding {
            began: now,
            window: if stands {
                wanted
            } else {
                wanted.max(inside as f64)
            },
            backlog,
        });
        it.backlog = backlog;
        // While it drains what came before the window, the queue says nothing of the window.
        if excess < 0.0 || (inside as f64) < it.window * 1.25 {
            let rate = self.most_leaving.max(SMALLEST_WINDOW as f64);
            it.window -= GAIN * excess * rate;
        }
        if backlog < BACKLOG / 4 {
            let carried = self.most_leaving * (PROOF + self.distance).as_secs_f64();
            it.window = it.window.max(carried.min(it.window * REOPENING));
        }
        let most_inside = most_inside as f64;
        let is_roomy = it.window > 2.0 * most_inside;
        it.window = (it.window.min(2.5 * most_inside)).max(SMALLEST_WINDOW as f64);
        if excess < 0.0 && is_roomy && self.past.iter().all(|it| it.behind < BACKLOG / 2) {
            self.shedding = None;
        }
    }

    /// How long work queued in each tick, newest first.
    fn backlogs(&self, blocks_come: bool) -> [Duration; BACKLOG_TICKS] {
        // A ledger that has stalled takes nothing, and that shows no overload: the pool proves on.
        let has_stored = |it: &Span| it.stored > 0;
        let is_moving = blocks_come
            && self.past.iter().take(3).any(has_stored)
            && self.past.back().is_some_and(has_stored);
        let (counts_ledger, excused) = (is_moving || self.is_shedding(), self.excused_delay());
        std::array::from_fn(|age| {
            let span = &self.past[age];
            let jobs =
                span.least_jobs.saturating_sub(SMALLEST_BACKLOG) * usize::from(counts_ledger);
            let for_machine = (span.least_wait)
                .filter(|_| span.calls <= CALLS_PER_TRANSACTION * span.transactions);
            for_machine.unwrap_or_default()
                + span.way.saturating_sub(excused) * u32::from(counts_ledger)
                + Duration::from_secs_f64(jobs as f64 / self.leaving)
        })
    }

    /// The part of the ways that is taken for no queue. With the door open, an overload's would grow.
    fn excused_delay(&self) -> Duration {
        let [newest, recent, oldest] = [0, 2, BACKLOG_TICKS - 1].map(|age| self.past[age].way);
        let grows = newest > recent + BACKLOG / 10 && newest > oldest + BACKLOG / 2;
        match grows || self.is_shedding() {
            true => self.distance,
            false => self.distance.max(LONG_WAY),
        }
    }
}
