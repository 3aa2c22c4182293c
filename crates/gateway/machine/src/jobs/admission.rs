//! How many jobs a second the stages behind the table can take.
//!
//! Whichever is narrowest, this gateway's jobs queue before it: on the way to the provers, for a verifier,
//! for the credit, or between their batch and its block. All of that is one queue, in seconds of what is
//! completing. The gate closes when it stands and grows, and then lets in what completes, less what drains
//! the queue. A way that only gets slower under load, as the ledger's does, has `USUAL_WAY` and `QUEUE` to
//! grow in. The pool's own queue is no sign, as waiting there wastes nothing. See `journal/gate.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tally_timing::{HICCUP, PROOF, STALL};

use super::JobId;
use crate::{
    gate::weight_of_jobs,
    limits::{PROVED_QUEUE, SILENCE},
};

/// What the way to the provers may take and hold no queue. A batch's way to its receipts may take twice
/// that, beyond a block's interval and the replicas' distances.
const USUAL_WAY: Duration = Duration::from_millis(50);
/// The queue that is kept while payments are refused. A payment then still takes under a second.
const QUEUE: Duration = HICCUP.saturating_mul(4);
/// The part of that which is kept while only other jobs are.
const QUIET_QUEUE_PART: f64 = 0.1;
/// The gate closes when the queue has been longer in so many ticks running.
const STANDING_TICKS: usize = 4;
/// So many jobs are no queue, however slowly they leave.
const FEW: usize = 16;
/// A queue's excess is worked off in about this many seconds, at no less than so much of the capacity.
const DRAINS_IN: f64 = 1.5;
const DEEPEST_CUT: f64 = 0.05;
/// The weight of each tick in the estimate of the capacity.
const NEWEST: f64 = 0.15;
/// While there is room, the rate grows by this for each tick that there has been, in each tick.
const REOPENING: f64 = 0.002;
const STEEPEST_REOPENING: f64 = 0.1;
/// The best rate is halved in 7 s.
const FADING: f64 = 0.99;
/// A rate is measured over at least this long.
const RATE_SPAN: Duration = HICCUP.saturating_mul(5);
/// A stage that has done nothing for this long has stalled, and shows no overload.
const STALLED: Duration = HICCUP.saturating_mul(3);

struct Batch {
    sent: Instant,
    weight: usize,
    /// It has left the ledger when this job has, or a later batch's.
    last: JobId,
}

/// What the table holds at a tick.
pub(crate) struct Load {
    pub proving: usize,
    /// Jobs that have a proof and are in no batch.
    pub waiting: usize,
    pub block_interval: Duration,
}

pub(crate) struct Admission {
    /// Oldest first. The newest `unstored` of them are not stored yet.
    batches: VecDeque<Batch>,
    unstored: usize,
    /// When the log last stored a batch, or had none to store.
    stored_at: Instant,
    /// The last times at which jobs completed, with the weight of all that had by then.
    completed: VecDeque<(Instant, usize)>,
    /// Jobs a second: those that came in the last tick, and that complete now and at the recent best.
    coming: f64,
    leaving: f64,
    most_leaving: f64,
    /// The same for the narrowest stage, while it has work.
    capacity: f64,
    /// In this tick: when it began, the jobs that came, and the fewest that waited for a batch.
    began: Instant,
    came: usize,
    least_waiting: usize,
    /// The part of the recent jobs that came with a proof.
    proved_share: f64,
    /// How much longer a round trip to the provers takes than one to a replica.
    pub pool_delay: Duration,
    pub distance_to_log: Duration,
    queue: Duration,
    /// The queue in each tick for which it has stood, newest first.
    standing: VecDeque<Duration>,
    /// The part of the queue that stayed when less was let in, and so is only a long way.
    distance: Duration,
    /// Since when the queue has been too long, and of about this length.
    steady: Option<(Instant, Duration)>,
    /// Ticks in a row with next to no queue, or a short one that does not grow.
    idle_ticks: u32,
    /// The gate is refusing new payments.
    pub sheds_payments: bool,
    /// What to let in, and whether the queue is too long.
    pub rate: Option<(f64, bool)>,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            batches: VecDeque::new(),
            unstored: 0,
            stored_at: now,
            completed: [(now, 0)].into(),
            coming: 0.0,
            leaving: 0.0,
            most_leaving: 0.0,
            capacity: 0.0,
            began: now,
            came: 0,
            least_waiting: 0,
            proved_share: 0.0,
            pool_delay: Duration::ZERO,
            distance_to_log: Duration::ZERO,
            queue: Duration::ZERO,
            standing: VecDeque::new(),
            distance: Duration::ZERO,
            steady: None,
            idle_ticks: 0,
            sheds_payments: false,
            rate: None,
        }
    }

    /// How long jobs queue behind the table, while the gate meters them.
    pub fn backlog(&self) -> Duration {
        self.rate
            .map_or(Duration::ZERO, |_| self.queue.min(5 * STALL))
    }

    pub fn job_came(&mut self, has_proof: bool) {
        self.came += 1;
        self.proved_share += (f64::from(has_proof) - self.proved_share) / 256.0;
    }

    /// Jobs leave at about the best recent rate, so a queue shows a load and no fault.
    pub fn keeps_its_rate(&self) -> bool {
        self.leaving >= self.most_leaving / 2.0 && self.began < self.last_completed().0 + SILENCE
    }

    /// After a batch of these `jobs` and `bytes`, or none. `waiting` jobs have a proof and are in no batch.
    pub fn sent(&mut self, now: Instant, jobs: &[JobId], bytes: usize, waiting: usize) {
        self.least_waiting = self.least_waiting.min(waiting);
        if let Some(&last) = jobs.last() {
            if self.unstored == 0 {
                self.stored_at = now;
            }
            self.unstored += 1;
            self.batches.push_back(Batch {
                sent: now,
                weight: weight_of_jobs(jobs.len(), bytes),
                last,
            });
        }
    }

    /// All but the newest `batches` have been stored, over a way of that `distance`.
    pub fn stored_all_but(&mut self, now: Instant, batches: usize, distance: Duration) {
        self.distance_to_log = distance;
        if batches < self.unstored {
            (self.unstored, self.stored_at) = (batches, now);
        }
    }

    pub fn tick(&mut self, now: Instant, load: Load, is_sent: impl Fn(JobId) -> bool) {
        let lasted = now - std::mem::replace(&mut self.began, now);
        self.coming = std::mem::take(&mut self.came) as f64 / lasted.max(HICCUP).as_secs_f64();
        self.count_completed(now, is_sent);
        let (jobs, at_ledger) = self.measure_queue(now, &load);
        let pinged = self.pool_delay.saturating_sub(USUAL_WAY);
        let jobs = jobs + load.proving * usize::from(!pinged.is_zero());
        // A ping shows the queue as it was a whole wait ago. The jobs under way show it as it is.
        let in_pool = Duration::from_secs_f64(load.proving as f64 / self.capacity.max(1.0));
        let to_pool = match self.rate {
            Some(_) => in_pool.saturating_sub(PROOF + USUAL_WAY).min(2 * pinged),
            None => pinged,
        };
        let (queue, way) = (at_ledger + to_pool, at_ledger + pinged);
        let before = std::mem::replace(&mut self.queue, queue.saturating_sub(self.distance));
        self.distance = self.distance.min(way);
        let allowed = QUEUE.max(PROVED_QUEUE.mul_f64(self.proved_share));
        let silence = now - self.last_completed().0;

        // A ledger that cannot judge all that it stores falls silent too, but only under a rise.
        let is_moving = now < self.stored_at + STALLED
            && (silence < STALLED + load.block_interval || self.coming > 2.0 * self.most_leaving);
        match is_moving && jobs > FEW && self.queue > allowed {
            true => self.standing.push_front(self.queue),
            false => self.standing.clear(),
        }
        self.standing.truncate(STANDING_TICKS);
        let grows = (self.standing.get(STANDING_TICKS - 1)).is_some_and(|it| self.queue > *it);
        if self.rate.is_none() && !grows {
            return;
        }

        // The pool proves on through an outage, and a refusal would only bring its caller back.
        if (self.unstored > 0 && now >= self.stored_at + SILENCE) || silence >= 2 * STALL {
            self.queue = Duration::ZERO;
        }
        // Only payments are worth a queue. What can wait must not keep one up, and so slow them.
        let wanted = match self.sheds_payments {
            true => allowed,
            false => allowed.mul_f64(QUIET_QUEUE_PART),
        };
        let factor = 1.0 + (wanted.as_secs_f64() - self.queue.as_secs_f64()) / DRAINS_IN;
        let mut rate = self.capacity * factor.max(DEEPEST_CUT);
        let has_room =
            self.queue < QUEUE / 8 || (self.queue < wanted && self.queue <= before + USUAL_WAY / 5);
        self.idle_ticks = (self.idle_ticks + 1) * u32::from(has_room);
        if let Some((before, _)) = self.rate.filter(|_| self.idle_ticks > 0) {
            let rise = (REOPENING * f64::from(self.idle_ticks)).min(STEEPEST_REOPENING);
            let is_used = self.coming > before / 2.0;
            rate = rate.max(before * (1.0 + rise * f64::from(is_used)));
        }
        self.rate = Some((rate, self.queue > allowed));

        // Less gets in than leaves. A queue would shrink, so what stays the same is a long way.
        let is_same = |it: &(Instant, Duration)| it.1.abs_diff(self.queue) < USUAL_WAY;
        let steady = self.steady.filter(is_same).unwrap_or((now, self.queue));
        self.steady = (self.queue > wanted + USUAL_WAY).then_some(steady);
        if now > steady.0 + STALL {
            (self.distance, self.capacity) = (way, self.most_leaving);
        }
    }

    fn last_completed(&self) -> (Instant, usize) {
        *self.completed.back().expect("the last is kept")
    }

    fn count_completed(&mut self, now: Instant, is_sent: impl Fn(JobId) -> bool) {
        let mut stored = self.batches.range(..self.batches.len() - self.unstored);
        if let Some(newest) = stored.rposition(|it| !is_sent(it.last)) {
            let weight: usize = self.batches.drain(..=newest).map(|it| it.weight).sum();
            let total = self.last_completed().1 + weight;
            self.completed.push_back((now, total));
            while now >= self.completed[1].0 + RATE_SPAN {
                self.completed.pop_front();
            }
            let (since, before) = self.completed[0];
            self.leaving = (total - before) as f64 / (now - since).max(RATE_SPAN).as_secs_f64();
        }
        self.most_leaving = self.leaving.max(self.most_leaving * FADING);
        // Only a stage that has a queue shows all that it can do.
        if self.queue >= QUEUE / 8 || self.leaving > self.capacity || self.rate.is_none() {
            self.capacity += NEWEST * (self.leaving - self.capacity);
        }
    }

    /// The jobs that are late for the ledger, and how long they will take.
    fn measure_queue(&mut self, now: Instant, load: &Load) -> (usize, Duration) {
        let waiting = std::mem::replace(&mut self.least_waiting, load.waiting).min(load.waiting);
        let usual = 2 * USUAL_WAY + load.block_interval + self.distance_to_log;
        let late = self.batches.iter().take_while(|it| now > it.sent + usual);
        let jobs = waiting + late.map(|it| it.weight).sum::<usize>();
        let oldest = self.batches.front().map_or(now, |it| it.sent);
        let at_ledger = Duration::from_secs_f64(jobs as f64 / self.leaving.max(FEW as f64))
            .max((now - oldest).saturating_sub(usual));
        (jobs, at_ledger)
    }
}
