//! How fast a replica may send what can wait, so that votes, slices and receipts never queue behind it.
//!
//! One rate holds every [`Purpose`], each of which has a token bucket of its own. The rate rises while it
//! holds something back, and falls while a queue stands on the way to the other replicas. So a link fills
//! only by as much as the rate has risen in a round trip. See `journal/replica-paces.md`.

use std::time::Duration;

use tally_api::Call;
use tally_timing::{HICCUP, ZONE_ROUND_TRIP};

/// The rate is judged this often, which is as often as the peers are probed.
const STEP: Duration = HICCUP;
/// In bytes a second: 200 small reads. Under it, what can wait is not what makes a link late.
const LEAST_RATE: f64 = 256e3;
/// Where an unused rate settles. From there it reaches 125 MB/s in 2 s.
const RESTING_RATE: f64 = 2e6;
/// The rise in a step, which sets how far the rate overshoots a link that it does not know. After a
/// cut it starts from nothing, and takes this many steps to come back.
const FASTEST_RISE: f64 = 0.25;
const CAUTIOUS_STEPS: u32 = 100;
/// A purpose may save up its rate for this long.
const BURST: Duration = HICCUP.checked_div(2).unwrap();
/// The rate does not rise while the replica is this late, and falls if it stays late by the second.
const LATE: Duration = ZONE_ROUND_TRIP.saturating_mul(2);
const QUEUED: Duration = ZONE_ROUND_TRIP.saturating_mul(3);
/// The share of the rate that is left by each cut in a row. Each is deeper, since the last was not enough.
const CUTS: [f64; 4] = [0.7, 0.5, 0.25, 0.06];
/// A cut shows in the probes by then.
const STEPS_PER_CUT: u32 = 3;
/// A lateness that has outlasted every cut has another cause.
const STEPS_TO_SHED: u32 = 20;
/// A read that has waited so long for its turn is refused, and can be asked elsewhere.
pub const LONGEST_READ_WAIT: Duration = HICCUP.saturating_mul(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum Purpose {
    /// What became of a payment, and the tip. They are counted, and never wait.
    Outcomes,
    Reads,
    /// Reads of which one may be megabytes.
    Pages,
    Checkpoints,
    /// Old blocks, for a peer that lacks them.
    Blocks,
    /// New blocks, for mirrors.
    Mirrors,
}

impl Purpose {
    pub const ALL: [Self; 6] = [
        Self::Outcomes,
        Self::Reads,
        Self::Pages,
        Self::Checkpoints,
        Self::Blocks,
        Self::Mirrors,
    ];

    pub fn of(call: &Call) -> Self {
        match call {
            Call::Outcome { .. } | Call::Header { block: None } | Call::Genesis => Self::Outcomes,
            Call::Account(_) | Call::Header { .. } | Call::BlockPath { .. } => Self::Reads,
            Call::Nullifiers(all) if all.len() <= 1 => Self::Reads,
            Call::NotePaths(all) if all.len() <= 1 => Self::Reads,
            _ => Self::Pages,
        }
    }

    /// Its multiple of the rate. A mirror that keeps up takes more reads away than its blocks cost.
    fn weight(self) -> f64 {
        match self {
            Self::Mirrors => 4.0,
            _ => 1.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    /// A message may leave unless this is below zero, and takes its whole size from it.
    bytes: f64,
    /// In this step.
    spent: f64,
    /// It was told to wait in this step, and in the last.
    held: [bool; 2],
}

#[derive(Debug)]
pub struct Pacer {
    /// Bytes a second, for a purpose of weight 1.
    rate: f64,
    buckets: [Bucket; Purpose::ALL.len()],
    filled_at: Duration,
    step_began: Duration,
    /// The least lateness in this step, and in the last. One late probe is no queue.
    least_late: [Duration; 2],
    /// The rate that the busiest purpose has lately used.
    used: f64,
    steps_since_cut: u32,
    /// Since the replica was last on time.
    queue: Queue,
}

#[derive(Debug, Default)]
struct Queue {
    steps: u32,
    cuts: usize,
    at_last_cut: Duration,
}

impl Pacer {
    pub fn new(now: Duration) -> Self {
        Self {
            rate: RESTING_RATE,
            buckets: Default::default(),
            filled_at: now,
            step_began: now,
            least_late: [Duration::ZERO; 2],
            used: 0.0,
            steps_since_cut: CAUTIOUS_STEPS,
            queue: Queue::default(),
        }
    }

    /// In bytes a second.
    pub fn rate(&self) -> u64 {
        self.rate as u64
    }

    /// Zero if a message may leave now. Otherwise ask again after that long.
    pub fn wait(&mut self, now: Duration, purpose: Purpose) -> Duration {
        self.fill(now);
        let bucket = &mut self.buckets[purpose as usize];
        if bucket.bytes >= 0.0 {
            return Duration::ZERO;
        }
        bucket.held[0] = true;
        let wait = Duration::from_secs_f64(-bucket.bytes / (self.rate * purpose.weight()));
        wait.clamp(Duration::from_millis(1), STEP / 4)
    }

    pub fn spend(&mut self, now: Duration, purpose: Purpose, bytes: usize) {
        if purpose != Purpose::Outcomes {
            self.fill(now);
            let bucket = &mut self.buckets[purpose as usize];
            bucket.bytes -= bytes as f64;
            bucket.spent += bytes as f64;
        }
    }

    /// Whether something has lately been told to wait, which a newcomer should not overtake.
    pub fn is_holding(&self, purpose: Purpose) -> bool {
        self.buckets[purpose as usize].held.contains(&true)
    }

    /// Whether sending less may yet mend the replica's lateness.
    pub fn can_shed(&self) -> bool {
        self.rate > LEAST_RATE && self.used > LEAST_RATE && self.queue.steps < STEPS_TO_SHED
    }

    /// How much longer than at best the replica now takes to hear from a majority, or to get its
    /// blocks. Call it several times in each [`HICCUP`].
    pub fn handle_lateness(&mut self, now: Duration, late: Duration) {
        self.fill(now);
        self.least_late[0] = late.min(self.least_late[0]);
        let Some(passed) = now.checked_sub(self.step_began).filter(|it| *it >= STEP) else {
            return;
        };
        let (mut busiest, mut is_held) = (0.0_f64, false);
        for (bucket, purpose) in self.buckets.iter_mut().zip(Purpose::ALL) {
            busiest = busiest.max(bucket.spent / purpose.weight() / passed.as_secs_f64());
            is_held |= bucket.held[0];
            (bucket.spent, bucket.held) = (0.0, [false, bucket.held[0]]);
        }
        self.used = self
            .used
            .midpoint(if is_held { self.rate } else { busiest });
        let [latest, before] = self.least_late;
        (self.step_began, self.least_late) = (now, [Duration::MAX, latest]);
        self.steps_since_cut = CAUTIOUS_STEPS.min(self.steps_since_cut + 1);
        if latest.min(before) > QUEUED {
            self.queue.steps += 1;
            let is_draining = latest < before.max(self.queue.at_last_cut.mul_f64(0.9));
            if self.queue.cuts == 0 || self.steps_since_cut >= STEPS_PER_CUT && !is_draining {
                self.cut(if is_held { self.rate } else { self.used }, latest);
            }
        } else if late <= LATE {
            self.queue = Queue::default();
            let rise = FASTEST_RISE * f64::from(self.steps_since_cut) / f64::from(CAUTIOUS_STEPS);
            // A rate that is not used says nothing of the link, so it fades.
            let wanted = RESTING_RATE.max(2.0 * self.used);
            self.rate = match is_held || self.rate < wanted {
                true => self.rate * (1.0 + rise),
                false => wanted.max(self.rate * 0.97),
            };
        }
    }

    fn cut(&mut self, used: f64, late: Duration) {
        if used > LEAST_RATE {
            let kept = CUTS[self.queue.cuts.min(CUTS.len() - 1)];
            self.rate = LEAST_RATE.max(kept * used.min(self.rate));
            (self.queue.cuts, self.queue.at_last_cut) = (self.queue.cuts + 1, late);
            self.steps_since_cut = 0;
        }
    }

    fn fill(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.filled_at).as_secs_f64();
        self.filled_at = self.filled_at.max(now);
        for (bucket, purpose) in self.buckets.iter_mut().zip(Purpose::ALL) {
            let rate = self.rate * purpose.weight();
            bucket.bytes = (bucket.bytes + rate * passed).min(rate * BURST.as_secs_f64());
        }
    }
}
