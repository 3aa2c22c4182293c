//! Finds the rate at which a replica's link is just not full, from how late its probes come back.
//!
//! The rate rises while it holds something back, and is cut while a queue stands. Probes are also late for
//! reasons that no cut would mend, such as a busy host. That is noise, and must cost no read.
//! `journal/replica-paces.md` has the runs that chose each number.

use std::{mem, time::Duration};

use tally_timing::{HICCUP, ZONE_ROUND_TRIP};

/// The rate is judged this often, which is as often as the peers are probed.
pub const STEP: Duration = HICCUP;
/// In bytes a second: 200 small reads. Under it, what can wait is not what makes a link late.
const LEAST: f64 = 256e3;
/// Where an unused rate settles. From there it reaches 125 MB/s in 2 s.
const RESTING: f64 = 2e6;
/// The rise in a step, which sets how far the rate overshoots a link that it does not know. After a
/// cut it starts from nothing, and takes this many steps to come back.
const FASTEST_RISE: f64 = 0.25;
const CAUTIOUS_STEPS: u32 = 100;
/// Beyond the noise, the first stops the rise, and the second is a queue if it lasts for two steps.
const LATE: Duration = ZONE_ROUND_TRIP.saturating_mul(2);
const QUEUED: Duration = ZONE_ROUND_TRIP.saturating_mul(3);
/// The share of the rate that each cut in a row leaves. Each is deeper, since the last was not enough.
const CUTS: [f64; 4] = [0.7, 0.5, 0.25, 0.06];
/// A cut shows in the probes by then.
const STEPS_PER_CUT: u32 = 3;
/// A lateness that has outlasted every cut has another cause.
const STEPS_TO_SHED: u32 = 17;
/// The noise falls by one of these and rises by nine, so it settles above nine probes in ten.
const NOISE_STEP: Duration = Duration::from_micros(750);
const MOST_NOISE: Duration = HICCUP;

/// What one step has shown.
pub struct Step {
    pub length: Duration,
    /// The bytes a second of the busiest purpose, or `None` if the rate held something back.
    pub used: Option<f64>,
    /// The least lateness in the step, and that at its end.
    pub least_late: Duration,
    pub late: Duration,
}

#[derive(Debug)]
pub struct Rate {
    pub bytes_a_second: f64,
    /// Lately.
    used: f64,
    /// The least lateness in the last step.
    was_late: Duration,
    noise: Duration,
    /// For how long it has been late, by noise or not.
    late_steps: u32,
    steps_since_cut: u32,
    steps_since_rise: u32,
    /// From the first cut until the replica is on time again.
    queue: Option<Queue>,
    /// The rate in use when the last one began.
    full_at: f64,
}

#[derive(Debug)]
struct Queue {
    cuts: usize,
    at_last_cut: Duration,
    longest: Duration,
    /// The most of it that the cuts can have drained.
    drained: Duration,
    /// The rate and the steps since a cut, before the first.
    before: (f64, u32),
}

impl Queue {
    /// It has ended sooner than the cuts could have drained it, or has not fallen at all.
    fn was_noise(&self, late: Duration) -> bool {
        self.longest > late + self.drained || late >= self.longest.mul_f64(0.9)
    }
}

impl Default for Rate {
    fn default() -> Self {
        Self {
            bytes_a_second: RESTING,
            used: 0.0,
            was_late: Duration::ZERO,
            noise: Duration::ZERO,
            late_steps: 0,
            steps_since_cut: CAUTIOUS_STEPS,
            steps_since_rise: 0,
            queue: None,
            full_at: 0.0,
        }
    }
}

impl Rate {
    /// Whether sending less may yet mend the replica's lateness. A queue outlasts what made it.
    pub fn can_shed(&self) -> bool {
        let has_load = self.queue.is_some() || self.bytes_a_second.min(self.used) > LEAST;
        has_load && self.late_steps < STEPS_TO_SHED
    }

    pub fn handle_step(&mut self, step: &Step) {
        let (is_held, late) = (step.used.is_none(), step.least_late);
        let was_late = mem::replace(&mut self.was_late, late);
        let standing = late.min(was_late);
        self.used = self.used.midpoint(step.used.unwrap_or(self.bytes_a_second));
        self.late_steps = self.late_steps.saturating_add(1) * u32::from(standing > QUEUED);
        self.steps_since_cut = CAUTIOUS_STEPS.min(self.steps_since_cut + 1);
        self.steps_since_rise = self.steps_since_rise.saturating_add(1);
        // A rate that is feeling for the link's limit would take its own queues for noise.
        if (!is_held || self.steps_since_rise > STEPS_TO_SHED) && late < MOST_NOISE {
            self.learn_noise(late > self.noise, 1);
        }
        if let Some(queue) = &mut self.queue {
            queue.drained += (step.length).mul_f64(1.0 - self.bytes_a_second / self.full_at);
            queue.longest = queue.longest.max(step.late);
        }

        if standing > QUEUED + self.noise {
            let is_due = |queue: &Queue| {
                let is_draining = late < was_late.max(queue.at_last_cut.mul_f64(0.9));
                self.steps_since_cut >= STEPS_PER_CUT && !is_draining
            };
            if self.queue.as_ref().is_none_or(is_due) {
                self.cut(is_held, late);
            }
        } else if step.late <= LATE + self.noise {
            if let Some(queue) = self.queue.take().filter(|it| it.was_noise(step.late)) {
                (self.bytes_a_second, self.steps_since_cut) = queue.before;
            }
            self.rise(is_held);
        }
    }

    fn cut(&mut self, is_held: bool, late: Duration) {
        let used = match is_held {
            true => self.bytes_a_second,
            false => self.used.min(self.bytes_a_second),
        };
        if used <= LEAST {
            return;
        }
        if self.queue.is_none() {
            // A link is full at the same rate each time, and noise comes at any.
            let is_sooner = used < 0.75 * mem::replace(&mut self.full_at, used);
            self.learn_noise(is_sooner, 2);
        }
        let queue = self.queue.get_or_insert(Queue {
            cuts: 0,
            at_last_cut: late,
            longest: late,
            drained: Duration::ZERO,
            before: (self.bytes_a_second, self.steps_since_cut),
        });
        self.bytes_a_second = LEAST.max(used * CUTS[queue.cuts.min(CUTS.len() - 1)]);
        (queue.cuts, queue.at_last_cut, self.steps_since_cut) = (queue.cuts + 1, late, 0);
    }

    fn rise(&mut self, is_held: bool) {
        let rise = FASTEST_RISE * f64::from(self.steps_since_cut) / f64::from(CAUTIOUS_STEPS);
        // A rate that is not used says nothing of the link, so it fades.
        let wanted = RESTING.max(2.0 * self.used);
        self.bytes_a_second = match is_held || self.bytes_a_second < wanted {
            true => self.bytes_a_second * (1.0 + rise),
            false => wanted.max(self.bytes_a_second * 0.97),
        };
        self.steps_since_rise = 0;
    }

    fn learn_noise(&mut self, is_more: bool, weight: u32) {
        self.noise = match is_more {
            true => MOST_NOISE.min(self.noise + 9 * weight * NOISE_STEP),
            false => self.noise.saturating_sub(weight * NOISE_STEP),
        };
    }
}
