//! A made-up week, with a lunch hour and an evening peak, and no two days alike.

use rand::RngExt;
use tally_bench::draws::{Purpose, stream};
use tally_bench::workload::{Curve, Ms, Workload, ms};

const DAY_S: f64 = 24.0 * 3600.0;
const DAYS: usize = 7;
/// Hours of a usual day, and their share of the peak. The evening's load doubles in half an hour.
const DAY: [(f64, f64); 13] = [
    (0.0, 0.12),
    (3.0, 0.04),
    (6.0, 0.08),
    (8.0, 0.35),
    (11.5, 0.38),
    (12.25, 0.62),
    (13.5, 0.58),
    (14.5, 0.38),
    (17.5, 0.45),
    (18.0, 0.95),
    (19.5, 1.0),
    (21.5, 0.4),
    (24.0, 0.12),
];
/// From Monday.
const DAY_LEVELS: [f64; DAYS] = [0.85, 0.88, 0.9, 0.93, 1.0, 0.8, 0.6];
/// A day's peaks come up to this many hours early or late.
const SHIFT_HOURS: f64 = 0.25;
/// Each minute's rate is off by up to this share, on top of the Poisson noise.
const WOBBLE: f64 = 0.03;
/// A part of the week starts this much early, to forget its arbitrary start.
const WARM_UP_S: f64 = 900.0;
/// Transactions for each payment, with headroom, over the proofs that a node makes a second.
const NODES_PER_PAYMENT: f64 = 1.6 * 1.25 / 20.0;

/// Tallyway's wallets and pool.
pub const KEYS: &str = "
wallets = 3000000
rate = [[0, 9500], [1, 9500]]
payee_skew = [[0, 20, 0.2]]
claim = [[0.7, 0, 3]]
rtt_ms = [50, 200]
give_up_s = 120
provers = [10, 10, 1000]
slots_per_prover = 4
join_delay_s = [120, 180]
";

/// The week peaks at the last rate of `keys`. This cuts it into `count` runs that can go in parallel, each with its warm-up. A part's
/// history is the curve of the days before it, which is what the scaler would have recorded.
pub fn parts(keys: &Workload, count: u32) -> Vec<(Workload, Ms)> {
    let week = curve(keys.seed, keys.rate.at(keys.rate.last_s()));
    let boundary =
        |part: u32| (week.last_s() * f64::from(part) / f64::from(count) / 60.0).round() * 60.0;
    let part = |index: u32| {
        let (start, end) = ((boundary(index) - WARM_UP_S).max(0.0), boundary(index + 1));
        let slice = |origin: f64, from: f64, to: f64| {
            let points = week
                .0
                .iter()
                .filter(|(time, _)| (origin + from..=origin + to).contains(time));
            Curve(points.map(|&(time, rate)| (time - origin, rate)).collect())
        };
        let mut workload = keys.clone();
        workload.seed = keys.seed.wrapping_add(index.into());
        workload.rate = slice(start, 0.0, end - start);
        // Together these are the whole week up to the start.
        workload.history = (1..=DAYS)
            .rev()
            .map(|days| slice(start - days as f64 * DAY_S, 0.0, DAY_S))
            .collect();
        let pool = &mut workload.provers;
        pool.start = ((week.at(start) * NODES_PER_PAYMENT).ceil() as u32).clamp(pool.min, pool.max);
        (workload, ms(boundary(index) - start))
    };
    (0..count).map(part).collect()
}

fn curve(seed: i64, peak: f64) -> Curve {
    let (usual, mut rng) = (Curve(DAY.to_vec()), stream(seed, Purpose::Burst, 0));
    let mut points = Vec::new();
    for (day, level) in DAY_LEVELS.into_iter().enumerate() {
        let shift = rng.random_range(-SHIFT_HOURS..=SHIFT_HOURS);
        for minute in 0..24 * 60 + u32::from(day + 1 == DAYS) {
            let hour = f64::from(minute) / 60.0;
            // The level is reached over the first hours, so that midnight is no step.
            let earlier = DAY_LEVELS[day.saturating_sub(1)];
            let level = earlier + (level - earlier) * (hour / 3.0).min(1.0);
            let share = usual.at((hour + shift).rem_euclid(24.0))
                * level
                * (1.0 + rng.random_range(-WOBBLE..=WOBBLE));
            points.push((day as f64 * DAY_S + f64::from(minute) * 60.0, share * peak));
        }
    }
    Curve(points)
}
