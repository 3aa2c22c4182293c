//! How many of the doors' threads are awake. It does no I/O. See `journal/doors-that-wake.md`.

use std::time::Instant;

use tally_timing::READING_LIFE;

use super::load::{CROWDED_AT, Reading};

/// More threads wake once one is this busy, since calls then begin to wait for each other.
const WAKE_AT: f64 = 0.7;
/// Half of them go to sleep if the rest would then be no busier than this.
const SLEEP_AT: f64 = 0.55;

pub(super) struct Rota {
    threads: usize,
    /// With none, the doors are on the home thread.
    awake: usize,
    changed: Instant,
}

impl Rota {
    pub fn new(now: Instant, threads: usize) -> Self {
        Self {
            threads,
            awake: 0,
            changed: now,
        }
    }

    /// Returns how many are to be awake.
    pub fn sample(&mut self, now: Instant, home: Reading, doors: &[Reading]) -> usize {
        let hosts = match self.awake {
            0 => &[home],
            awake => &doors[..awake],
        };
        let (work, fewer) = (
            doors.iter().map(|it| it.work).sum::<f64>(),
            self.awake.next_power_of_two() / 2,
        );
        let work_of_fewer = match fewer {
            0 => work + home.work,
            _ => work / fewer as f64,
        };
        let wanted = if hosts.iter().any(|it| it.busy > CROWDED_AT) {
            // A thread that never rested cannot say how much more work there is.
            self.threads
        } else if hosts.iter().any(|it| it.busy.min(it.work) > WAKE_AT) {
            (2 * self.awake).clamp(1, self.threads)
        } else if work_of_fewer < SLEEP_AT && now >= self.changed + READING_LIFE / 2 {
            fewer
        } else {
            self.awake
        };
        if wanted != self.awake {
            (self.awake, self.changed) = (wanted, now);
        }
        self.awake
    }
}

#[cfg(test)]
mod tests {
    use super::{super::load::SAMPLE, *};

    const THREADS: usize = 6;

    /// The doors have `cores` of work, and the table a fifth of a core. Gives 5 s of decisions.
    fn run(rota: &mut Rota, now: &mut Instant, cores: f64) -> Vec<usize> {
        let reading = |work: f64| Reading {
            busy: work.min(1.0),
            work: work.min(1.0),
            is_crowded: false,
        };
        let sample = |_| {
            *now += SAMPLE;
            let mut doors = [reading(0.0); THREADS];
            doors[..rota.awake].fill(reading(cores / rota.awake as f64));
            let home = reading(0.2 + if rota.awake == 0 { cores } else { 0.0 });
            rota.sample(*now, home, &doors)
        };
        (0..100).map(sample).collect()
    }

    #[test]
    fn as_few_threads_are_awake_as_the_load_needs_and_they_settle() {
        let mut now = Instant::now();
        let mut rota = Rota::new(now, THREADS);
        let rise = [(0.3, 0), (0.6, 1), (0.9, 2), (2.0, 6), (9.0, 6)];
        for (cores, most) in rise.into_iter().chain([(1.0, 2), (0.4, 1), (0.2, 0)]) {
            let awake = run(&mut rota, &mut now, cores);
            let last = awake[99];
            assert!(awake[50..].iter().all(|&it| it == last), "{awake:?}");
            assert!(last <= most && last.max(1) as f64 >= cores.min(THREADS as f64));
        }
    }

    #[test]
    fn a_sudden_flood_wakes_them_all_at_the_first_sample() {
        let mut now = Instant::now();
        assert_eq!(run(&mut Rota::new(now, THREADS), &mut now, 5.0)[0], THREADS);
    }
}
