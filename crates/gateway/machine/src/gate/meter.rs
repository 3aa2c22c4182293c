//! Shares a stage's rate among kinds and senders, and makes nobody wait.
//!
//! It keeps the books of a fair queue that holds no calls. Work that is let in raises its kind's level, and
//! the levels drain at the rate, by the kinds' shares. A call finds room while its level is low.
//!
//! - Over any time, no more gets in than the rate allows, beside one burst and one call of each kind.
//! - A kind that wants more gets at least its share, and the rate is used while any kind wants more.
//! - A sender may take as much of a burst as it leaves free, so one that asks for little is not refused
//!   for one that floods.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::Kind;
use crate::Client;

/// In seconds of the whole rate, as levels are. It is over a tick, so that one sender can use all of that.
const BURST: f64 = 0.15;

#[derive(Default)]
struct Bucket {
    level: f64,
    /// What each sender has brought in this tick.
    brought: HashMap<Client, f64>,
}

pub(super) struct Meter {
    /// Work a second.
    pub rate: f64,
    /// When it last held anything back, or else when it began.
    pub bound_at: Instant,
    buckets: [Bucket; Kind::COUNT],
    drained_at: Instant,
}

impl Meter {
    pub fn new(now: Instant, rate: f64) -> Self {
        Self {
            rate,
            bound_at: now,
            buckets: Default::default(),
            drained_at: now,
        }
    }

    pub fn has_room(&mut self, now: Instant, kind: Kind, sender: Option<Client>) -> bool {
        self.drain(now);
        let bucket = &self.buckets[kind as usize];
        let brought = sender.and_then(|it| bucket.brought.get(&it));
        let has_room = bucket.level + brought.unwrap_or(&0.0) < BURST;
        if !has_room {
            self.bound_at = now;
        }
        has_room
    }

    pub fn charge(&mut self, kind: Kind, sender: Client, work: f64) {
        let bucket = &mut self.buckets[kind as usize];
        bucket.level += work / self.rate;
        *bucket.brought.entry(sender).or_default() += work / self.rate;
    }

    /// For work that is put off rather than refused. One that would wait over `longest` is not charged.
    pub fn reserve(&mut self, now: Instant, kind: Kind, work: f64, longest: Duration) -> Duration {
        let has_room = self.has_room(now, kind, None);
        let slowdown = self.busy_shares().max(kind.share()) / kind.share();
        let level = &mut self.buckets[kind as usize].level;
        let wait = Duration::from_secs_f64((*level - BURST).max(0.0) * slowdown);
        if has_room || wait < longest {
            *level += work / self.rate;
        }
        wait.min(longest)
    }

    pub fn tick(&mut self) {
        self.buckets.iter_mut().for_each(|it| it.brought.clear());
    }

    fn busy_shares(&self) -> f64 {
        let all = Kind::ALL.into_iter().zip(&self.buckets);
        let busy = all.filter(|(_, bucket)| bucket.level > 0.0);
        busy.map(|(kind, _)| kind.share()).sum()
    }

    fn drain(&mut self, now: Instant) {
        // Threads bring their times out of order.
        let mut time = now.duration_since(self.drained_at).as_secs_f64();
        self.drained_at = self.drained_at.max(now);
        while time > 0.0 {
            let step = time / self.busy_shares();
            time = 0.0;
            for (kind, bucket) in Kind::ALL.into_iter().zip(&mut self.buckets) {
                if bucket.level > 0.0 {
                    let left = bucket.level - step * kind.share();
                    (bucket.level, time) = (left.max(0.0), time - left.min(0.0));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::SliceRandom};

    use super::*;

    const SECONDS: f64 = 20.0;
    const STEPS_A_TICK: u32 = 20;
    const STEP: Duration = Duration::from_millis(5);

    struct Flow {
        kind: Kind,
        /// With none, each call has a sender of its own.
        sender: Option<u64>,
        /// Calls a second, and what each weighs.
        calls: f64,
        work: f64,
    }

    /// The work a second that each flow brings, and that it gets in.
    fn play(rng: &mut impl RngExt, rate: f64, flows: &[Flow]) -> [Vec<f64>; 2] {
        let mut wanted = vec![0.0; flows.len()];
        let start = Instant::now();
        let (mut meter, mut let_in) = (Meter::new(start, rate), vec![0.0; flows.len()]);
        for step in 0..(SECONDS / STEP.as_secs_f64()) as u32 {
            if step % STEPS_A_TICK == 0 {
                meter.tick();
            }
            let mut calls = Vec::new();
            for (index, flow) in flows.iter().enumerate() {
                let count = flow.calls * STEP.as_secs_f64() + rng.random::<f64>();
                calls.extend(std::iter::repeat_n(index, count as usize));
            }
            calls.shuffle(rng);
            for index in calls {
                let flow = &flows[index];
                wanted[index] += flow.work / SECONDS;
                let sender = Client::Connection(flow.sender.unwrap_or_else(|| rng.random()));
                if meter.has_room(start + STEP * step, flow.kind, Some(sender)) {
                    meter.charge(flow.kind, sender, flow.work);
                    let_in[index] += flow.work / SECONDS;
                }
            }
        }
        [wanted, let_in]
    }

    #[test]
    fn the_rate_is_kept_and_used_and_each_kind_gets_its_share_or_all_that_it_wants() {
        for seed in 0..40 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let rate = rng.random_range(1000.0..4000.0);
            let flows = Kind::ALL.map(|kind| {
                let work = f64::from(rng.random_range(1..8));
                let wanted = rate * [0.0, 0.01, 0.1, 0.5, 3.0][rng.random_range(0..5)];
                Flow {
                    kind,
                    sender: rng.random::<bool>().then_some(kind as u64),
                    calls: wanted / work,
                    work,
                }
            });
            let [wanted, let_in] = play(&mut rng, rate, &flows);
            let (all_in, all_wanted) = (let_in.iter().sum::<f64>(), wanted.iter().sum::<f64>());
            let bursts = Kind::COUNT as f64 * (BURST * rate + 8.0) / SECONDS;
            assert!(all_in <= rate + bursts, "seed {seed}");
            assert!(all_in >= 0.95 * rate.min(all_wanted), "seed {seed}");
            for (kind, (let_in, wanted)) in Kind::ALL.iter().zip(let_in.iter().zip(wanted)) {
                let due = wanted.min(rate * kind.share() / 100.0);
                assert!(*let_in >= 0.9 * due, "seed {seed}: {kind:?}");
            }
        }
    }

    #[test]
    fn however_hard_some_senders_hammer_they_get_no_more_and_a_modest_one_gets_in() {
        for seed in 0..20 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let flow = |sender, calls| Flow {
                kind: Kind::Payments,
                sender,
                calls,
                work: 1.0,
            };
            let mut flows = vec![flow(None, 100.0), flow(Some(0), 100.0)];
            let flooders = 1..=rng.random_range(1..8);
            flows.extend(flooders.map(|it| flow(Some(it), rng.random_range(4e3..2e4))));
            let [_, let_in] = play(&mut rng, 4000.0, &flows);
            assert!(let_in[..2].iter().all(|it| *it > 93.0), "{let_in:?}");
            let even = 3800.0 / (flows.len() - 2) as f64;
            assert!(let_in[2..].iter().all(|it| *it < 1.3 * even), "{let_in:?}");
        }
    }
}
