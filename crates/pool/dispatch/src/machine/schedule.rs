//! Jobs that are to start by given times, and the rate that this takes.

use std::collections::BTreeMap;

use super::{JobKey, Time};

/// How many jobs are to start by each second. None is zero.
#[derive(Default)]
pub(super) struct Counts {
    by_second: BTreeMap<u64, usize>,
    total: usize,
}

impl Counts {
    pub fn add(&mut self, by: Time) {
        *self.by_second.entry(by.as_secs()).or_default() += 1;
        self.total += 1;
    }

    pub fn remove(&mut self, by: Time) {
        match self.by_second.get_mut(&by.as_secs()) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.by_second.remove(&by.as_secs()),
        }
        self.total -= 1;
    }

    /// Whether at this `rate` no job that is due at `due` or later would start late, with `more` due then.
    pub fn has_room(&self, now: Time, rate: f64, due: Time, more: usize) -> bool {
        let turns_until = |second| Time::from_secs(second).saturating_sub(now).as_secs_f64() * rate;
        let (all, due) = (self.total + more, due.as_secs());
        let mut count = more + self.by_second.range(..=due).map(|it| it.1).sum::<usize>();
        let later = self.by_second.range(due + 1..).map(|it| (*it.0, *it.1));
        let seconds = [(due, 0)].into_iter().chain(later);
        (seconds.take_while(|(second, _)| turns_until(*second) < all as f64)).all(
            |(second, jobs)| {
                count += jobs;
                count as f64 <= turns_until(second)
            },
        )
    }

    /// The fewest jobs a second that start each in time, from then on. Times are known only to the
    /// second, so no job counts as having less than one.
    pub fn least_rate(&self, from: Time) -> f64 {
        let mut count = 0;
        let rates = self.by_second.iter().map(|(second, jobs)| {
            count += jobs;
            let time = Time::from_secs(*second).saturating_sub(from);
            count as f64 / time.as_secs_f64().max(1.0)
        });
        rates.fold(0.0, f64::max)
    }
}

#[derive(Default)]
pub(super) struct Schedule {
    /// By their times, and by arrival.
    jobs: BTreeMap<(Time, u64), JobKey>,
    pub counts: Counts,
}

impl Schedule {
    pub fn insert(&mut self, by: Time, arrival: u64, key: JobKey) {
        self.jobs.insert((by, arrival), key);
        self.counts.add(by);
    }

    pub fn remove(&mut self, by: Time, arrival: u64) {
        self.jobs.remove(&(by, arrival));
        self.counts.remove(by);
    }

    pub fn first(&self) -> Option<JobKey> {
        self.jobs.values().next().copied()
    }
}
