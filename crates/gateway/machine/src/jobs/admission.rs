//! How many jobs may be under way behind the table: on the way to the provers, or to the ledger and back.
//!
//! Whichever stage is narrowest, this gateway's jobs queue before it. The gate closes once they have been
//! late for a while. It then keeps a window, which holds what completes in a given time at the recent
//! rate. Each job that completes makes room for another, so while the window is full the narrow stage has
//! that much work before it, however many gateways share it. The window of claims holds little more than the
//! usual way, and that of payments holds `QUEUE` more. The pool's own queue is not counted, as waiting there
//! wastes nothing. See `journal/a-window-of-jobs.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tally_timing::{HICCUP, PROOF, STALL};

use crate::{gate::Room, limits::SILENCE};

/// What the usual way takes beyond a proof, a block's interval, and the replicas' distances.
const SLACK: Duration = HICCUP.saturating_add(HICCUP.checked_div(2).unwrap());
/// The gate closes when jobs have been so much later than that, for as long. A log that has stored nothing
/// for so long has stalled, and shows no overload.
const LATE: Duration = HICCUP.saturating_mul(3);
/// Payments may queue for so long, and so may any job that comes with its proof. Unless they come in a
/// flood, payments have a `STALL` more at first.
const QUEUE: Duration = SILENCE;
/// A rate is measured over at least this long, and the best one fades by half in so long.
const RATE_SPAN: Duration = HICCUP.saturating_mul(10);
const HALF_LIFE: Duration = STALL.saturating_mul(3);
/// Jobs count as no older than this, and a long way is measured anew so often.
const REMEMBERED: Duration = STALL.saturating_mul(5);
/// The excused jobs are worked off with one in so many of the jobs that complete.
const DRAINING_PART: usize = 10;

/// Jobs are counted by their weight.
pub(super) struct Load {
    pub under_way: usize,
    /// Those that wait in the pool's queue, or for a parent.
    pub parked: usize,
    pub block_interval: Duration,
    /// For so long the log has stored nothing, or given no credit.
    pub stuck_for: Duration,
    /// So many are no queue.
    pub few: usize,
}

/// A total, at some of its recent times.
struct Total(VecDeque<(Instant, usize)>);

impl Total {
    fn last(&self) -> (Instant, usize) {
        *self.0.back().expect("the last is kept")
    }

    /// It keeps one time from before the last `span`.
    fn add(&mut self, now: Instant, count: usize, span: Duration) {
        self.0.push_back((now, self.last().1 + count));
        while now >= self.0[1].0 + span {
            self.0.pop_front();
        }
    }

    /// A second, over the last `RATE_SPAN` or a little more.
    fn rate(&self, now: Instant) -> f64 {
        let place = self.0.partition_point(|it| it.0 + RATE_SPAN <= now);
        let (since, before) = self.0[place.saturating_sub(1)];
        (self.last().1 - before) as f64 / (now - since).max(RATE_SPAN).as_secs_f64()
    }

    /// Since when the last `count` have been added.
    fn since(&self, count: usize) -> Instant {
        let earlier = self.last().1.saturating_sub(count);
        let place = self.0.partition_point(|it| it.1 <= earlier);
        let (from, before) = self.0[place.saturating_sub(1)];
        let Some(&(until, after)) = self.0.get(place).filter(|it| it.1 > before) else {
            return from;
        };
        from + (until - from)
            .mul_f64(earlier.saturating_sub(before) as f64 / (after - before) as f64)
    }
}

pub(crate) struct Admission {
    came: Total,
    /// Since the last [`Self::measure`]. A job that expires or is rejected shows no rate.
    pub just_came: usize,
    pub just_committed: usize,
    completed: Total,
    /// Jobs a second: those that complete now, and at the recent best.
    leaving: f64,
    most_leaving: f64,
    pub distance_to_log: Duration,
    /// How much longer than the usual way the jobs under way took to come, and for how long that was `LATE`.
    lateness: Duration,
    late_for: Duration,
    /// Further room for payments, which an overload uses up: a stall's work, or what an outage has left.
    excused: usize,
    /// The part of the lateness that stayed though claims were held back, and so is only a long way.
    distance: (Duration, Instant),
    /// What may turn out to be such a part. Each comes with the time at which it was seen.
    steady: Option<(Duration, Instant)>,
    pub sheds_payments: bool,
    /// The gate has refused nothing for a while, or has not closed.
    pub is_open: bool,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            came: Total([(now, 0)].into()),
            just_came: 0,
            just_committed: 0,
            completed: Total([(now, 0)].into()),
            leaving: 0.0,
            most_leaving: 0.0,
            distance_to_log: Duration::ZERO,
            lateness: Duration::ZERO,
            late_for: Duration::ZERO,
            excused: 0,
            distance: (Duration::ZERO, now),
            steady: None,
            sheds_payments: false,
            is_open: true,
        }
    }

    /// How long jobs queue behind the table.
    pub fn backlog(&self) -> Duration {
        self.lateness * u32::from(!self.is_open || !self.late_for.is_zero())
    }

    /// Jobs leave at about the best recent rate, so a queue shows a load and no fault.
    pub fn keeps_its_rate(&self) -> bool {
        self.leaving >= self.most_leaving / 2.0
            && self.came.last().0 < self.completed.last().0 + SILENCE
    }

    /// At each tick and each block. Returns the window, unless the gate is to be open.
    pub(super) fn measure(&mut self, now: Instant, load: &Load) -> Option<Room> {
        let (under_way, lasted) = (load.under_way, now - self.came.last().0);
        (self.came).add(now, std::mem::take(&mut self.just_came), REMEMBERED);
        let usual = PROOF + load.block_interval + self.distance_to_log + SLACK;
        let lateness_of = |nth| (now - self.came.since(nth)).saturating_sub(usual);
        let quickest = lateness_of(under_way + 1);
        self.lateness = (under_way.checked_sub(load.few)).map_or(Duration::ZERO, lateness_of);
        if self.just_committed > 0 {
            self.count_completed(now);
            let is_crowded =
                under_way as f64 > self.leaving * (usual + self.distance.0).as_secs_f64();
            self.learn_distance(now, quickest, is_crowded);
        } else if under_way == 0 {
            self.completed.add(now, 0, RATE_SPAN);
        }

        // The pool proves on through an outage, and a refusal would only bring its caller back.
        let silence = now - self.completed.last().0;
        let is_outage = silence.min(load.stuck_for) >= STALL || silence >= 2 * STALL;
        self.is_open |= is_outage;
        let is_flood = self.came.rate(now) > 2.0 * self.most_leaving;
        if is_outage {
            self.excused = under_way;
        } else if self.lateness < LATE {
            self.excused =
                (self.most_leaving * STALL.as_secs_f64()) as usize * usize::from(!is_flood);
        }
        // A ledger that cannot judge all that it stores falls silent too, but only in a flood.
        let has_stalled = is_outage
            || (silence >= LATE + load.block_interval && (load.stuck_for >= LATE || !is_flood));
        self.late_for = match self.lateness > self.distance.0 + LATE {
            true => self.late_for + lasted * u32::from(!has_stalled),
            false => Duration::ZERO,
        };
        self.is_open &= has_stalled || self.late_for < LATE;

        let way = usual + self.distance.0;
        let window =
            |rate: f64, queue: Duration| load.few + (rate * (way + queue).as_secs_f64()) as usize;
        (!self.is_open).then(|| Room {
            under_way,
            parked: load.parked,
            for_claims: window(self.leaving, Duration::ZERO),
            for_retries: window(self.most_leaving, SLACK),
            for_proved: window(self.most_leaving, QUEUE),
            for_payments: window(self.most_leaving, QUEUE) + self.excused,
            rate: self.most_leaving,
            is_late: !self.late_for.is_zero(),
        })
    }

    /// Holding claims back shortens a queue, and payments that do not fit are soon refused. So if a block's
    /// quickest job stays late without either, the way is long, and that must not keep claims out for good.
    /// While payments alone leave them no room, the way is given longer to recover.
    fn learn_distance(&mut self, now: Instant, lateness: Duration, is_crowded: bool) {
        let (distance, learnt_at) = self.distance;
        let may_be_queue = now >= learnt_at + REMEMBERED && lateness + SLACK >= distance;
        if self.is_open {
            self.distance = (distance.min(lateness + LATE), now);
        } else if self.sheds_payments || may_be_queue {
            self.distance.0 = Duration::ZERO;
        }
        let stays = |it: &(Duration, Instant)| lateness.abs_diff(it.0) < SLACK;
        let (first, since) = self.steady.filter(stays).unwrap_or((lateness, now));
        let is_steady = lateness > distance && !(self.is_open || self.sheds_payments);
        self.steady = is_steady.then_some((first, since));
        if is_steady && now >= since + if is_crowded { REMEMBERED } else { RATE_SPAN } {
            let longer = lateness + (4 * (lateness - distance)).min(LATE);
            (self.distance, self.steady) = ((longer.min(QUEUE), now), None);
        }
    }

    fn count_completed(&mut self, now: Instant) {
        let weight = std::mem::take(&mut self.just_committed);
        // A stall says nothing of the rate.
        let lasted = (now - self.completed.last().0).min(LATE);
        self.completed.add(now, weight, RATE_SPAN);
        self.leaving = self.completed.rate(now);
        let faded = self.most_leaving * 0.5_f64.powf(lasted.div_duration_f64(HALF_LIFE));
        self.most_leaving = self.leaving.max(faded);
        self.excused = self.excused.saturating_sub(weight.div_ceil(DRAINING_PART));
    }
}
