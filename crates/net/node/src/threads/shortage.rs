//! Whether the process is short of cores, from how long a thread waits for one.

use std::time::{Duration, Instant};

/// Cores are short once the thread spends this share of all time waiting for one.
const SHORT_AT: f64 = 0.4;
/// While they are, work that can wait rests for this many times as long as it took.
const REST_PER_WORK: f64 = 12.0;
/// Past this, the thread has been stopped rather than slowed.
const MOST_SLOWDOWN: f64 = 20.0;
/// The weight of each sample in the averages.
const NEWEST: f64 = 0.3;

/// The calling thread's time on a core so far, and its time in the queue for one. Only Linux tells.
pub(super) fn thread_times() -> Option<[Duration; 2]> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut times = text
        .split(' ')
        .map(|it| it.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

#[derive(Default)]
pub(super) struct Shortage {
    last: Option<(Instant, [Duration; 2])>,
    /// The recent shares of time that it ran, and that it waited.
    shares: [f64; 2],
}

impl Shortage {
    /// Returns how long work that can wait is to rest, as a multiple of its time on a core.
    pub fn sample(&mut self, now: Instant, times: [Duration; 2]) -> u32 {
        if let Some((then, before)) = self.last.replace((now, times)) {
            for ((share, time), before) in self.shares.iter_mut().zip(times).zip(before) {
                *share +=
                    NEWEST * (time.saturating_sub(before).div_duration_f64(now - then) - *share);
            }
        }
        let [ran, waited] = self.shares;
        match waited >= SHORT_AT {
            true => (REST_PER_WORK * (1.0 + waited / ran).min(MOST_SLOWDOWN)).round() as u32,
            false => 0,
        }
    }
}

#[test]
fn work_rests_only_while_cores_are_short_and_longer_the_shorter_they_are() {
    use super::load::SAMPLE;

    let (mut shortage, mut now, mut times) =
        (Shortage::default(), Instant::now(), [Duration::ZERO; 2]);
    let mut rest_after_a_second = |[ran, waited]: [f64; 2]| {
        (0..20).fold(0, |_, _| {
            now += SAMPLE;
            times = [
                times[0] + SAMPLE.mul_f64(ran),
                times[1] + SAMPLE.mul_f64(waited),
            ];
            shortage.sample(now, times)
        })
    };
    let loads = [
        [0.0, 0.0],
        [0.9, 0.1],
        [0.5, 0.5],
        [0.1, 0.9],
        [0.0, 1.0],
        [0.3, 0.1],
    ];
    assert_eq!(loads.map(&mut rest_after_a_second), [0, 0, 24, 120, 240, 0]);
}
