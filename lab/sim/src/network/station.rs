//! One thing that work must wait for: a machine's way in, its way out, or its cores.
//!
//! Work waits in lines, as in the sockets of separate connections. Each line keeps its order, and the
//! lines that have work get equal shares of the time, a slice after a slice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::setting::Time;

pub struct Job<T> {
    pub takes: Duration,
    /// Its room in a buffer.
    pub bytes: usize,
    pub item: T,
}

struct Line<T> {
    jobs: VecDeque<Job<T>>,
    bytes: usize,
    /// The time that it has had, on a clock that all lines share.
    had: Duration,
    /// When it was last empty.
    filled_at: Time,
    /// It has no turn meanwhile.
    is_held: bool,
}

pub struct Station<L, T> {
    slice: Duration,
    /// So much work is let into one queue ahead of its time, where nothing can overtake it.
    pub buffer: Duration,
    free_at: Time,
    lines: BTreeMap<L, Line<T>>,
    /// The lines that have jobs, by what they have had.
    turns: BTreeSet<(Duration, L)>,
    /// What the line that was served last had had. An idle line saves nothing up.
    level: Duration,
    /// All the time that it has worked.
    pub busy: Duration,
}

impl<L: Copy + Ord, T> Station<L, T> {
    pub fn new(slice: Duration, buffer: Duration) -> Self {
        Self {
            slice,
            buffer,
            free_at: Time::ZERO,
            lines: BTreeMap::new(),
            turns: BTreeSet::new(),
            level: Duration::ZERO,
            busy: Duration::ZERO,
        }
    }

    pub fn bytes_in(&self, line: L) -> usize {
        self.lines.get(&line).map_or(0, |it| it.bytes)
    }

    /// For how long the line has not been empty.
    pub fn behind(&self, now: Time, line: L) -> Duration {
        let line = self.lines.get(&line).filter(|it| !it.jobs.is_empty());
        line.map_or(Duration::ZERO, |it| now - it.filled_at)
    }

    /// The job that has just left that line has turned out to take so much longer.
    pub fn spend(&mut self, now: Time, name: L, more: Duration) {
        (self.free_at, self.busy) = (self.free_at.max(now) + more, self.busy + more);
        if let Some(line) = self.lines.get_mut(&name) {
            let has_turn = self.turns.remove(&(line.had, name));
            line.had += more;
            self.turns.extend(has_turn.then_some((line.had, name)));
        }
    }

    pub fn hold(&mut self, name: L, is_held: bool) {
        if let Some(line) = self.lines.get_mut(&name) {
            self.turns.remove(&(line.had, name));
            (line.is_held, line.had) = (is_held, line.had.max(self.level));
            self.turns
                .extend((!is_held && !line.jobs.is_empty()).then_some((line.had, name)));
        }
    }

    /// The job at the head of each line.
    pub fn heads(&self) -> impl Iterator<Item = &T> {
        (self.turns.iter()).map(|(_, name)| &self.lines[name].jobs[0].item)
    }

    pub fn push(&mut self, now: Time, name: L, job: Job<T>) {
        let line = self.lines.entry(name).or_insert_with(|| Line {
            jobs: VecDeque::new(),
            bytes: 0,
            had: Duration::ZERO,
            filled_at: now,
            is_held: false,
        });
        if line.jobs.is_empty() {
            (line.had, line.filled_at) = (line.had.max(self.level), now);
            self.turns
                .extend((!line.is_held).then_some((line.had, name)));
        }
        line.bytes += job.bytes;
        line.jobs.push_back(job);
    }

    /// The next job whose last slice can begin by `now`, and when it ends. One that is no longer wanted
    /// takes no more time.
    pub fn serve(&mut self, now: Time, is_wanted: impl Fn(&T) -> bool) -> Option<(Time, T)> {
        while self.free_at <= now + self.buffer {
            let (had, name) = self.turns.pop_first()?;
            let line = self.lines.get_mut(&name).expect("lines are kept");
            let (job, is_wanted) = (&mut line.jobs[0], &is_wanted);
            let is_wanted = is_wanted(&job.item);
            let slice = job.takes.min(self.slice) * u32::from(is_wanted);
            job.takes -= slice;
            (self.level, line.had) = (had, had + slice);
            self.free_at = self.free_at.max(now) + slice;
            self.busy += slice;
            let ended = (line.jobs).pop_front_if(|it| it.takes.is_zero() || !is_wanted);
            line.bytes -= ended.as_ref().map_or(0, |it| it.bytes);
            if !line.jobs.is_empty() {
                self.turns.insert((line.had, name));
            }
            if let Some(job) = ended.filter(|_| is_wanted) {
                return Some((self.free_at, job.item));
            }
        }
        None
    }

    /// When to serve again, once `serve` has given nothing.
    pub fn next_turn(&self) -> Option<Time> {
        (!self.turns.is_empty()).then(|| self.free_at.saturating_sub(self.buffer))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn job(ms: u32, item: usize) -> Job<usize> {
        let (takes, bytes) = (ms * MS, 1);
        Job { takes, bytes, item }
    }

    /// Serves from `now` until `end`.
    fn play(station: &mut Station<u8, usize>, now: Time, end: Time) -> Vec<(Time, usize)> {
        let (mut ended, mut next) = (Vec::new(), Some(now));
        while let Some(now) = next.filter(|it| *it <= end) {
            ended.extend(std::iter::from_fn(|| station.serve(now, |_| true)));
            next = station.next_turn();
        }
        ended
    }

    #[test]
    fn every_job_ends_in_its_lines_order_and_no_time_is_lost_or_made_up() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut station = Station::new(MS, rng.random_range(0..20) * MS);
            let jobs =
                Vec::from_iter((0..50).map(|_| (rng.random_range(0..5), rng.random_range(0..9))));
            for (index, (line, ms)) in jobs.iter().enumerate() {
                station.push(Time::ZERO, *line, job(*ms, index));
            }
            let ended = play(&mut station, Time::ZERO, Time::MAX / 2);
            let work = jobs.iter().map(|it| it.1).sum::<u32>() * MS;
            assert_eq!((ended.len(), ended[49].0, station.busy), (50, work, work));
            for line in 0..5 {
                let order = ended.iter().map(|it| it.1).filter(|it| jobs[*it].0 == line);
                assert!(order.is_sorted() && station.bytes_in(line) == 0);
            }
        }
    }

    #[test]
    fn a_small_job_passes_another_lines_backlog_but_not_the_buffer() {
        let mut station = Station::new(MS, 20 * MS);
        station.push(Time::ZERO, 0, job(1000, 0));
        assert_eq!(play(&mut station, Time::ZERO, 500 * MS), []);
        station.push(500 * MS, 1, job(1, 1));
        assert_eq!(play(&mut station, 500 * MS, 600 * MS), [(522 * MS, 1)]);
    }

    #[test]
    fn a_line_that_was_idle_gets_half_of_the_time_and_no_more() {
        let mut station = Station::new(MS, Duration::ZERO);
        station.push(Time::ZERO, 0, job(1000, 0));
        play(&mut station, Time::ZERO, 500 * MS);
        station.push(500 * MS, 1, job(100, 1));
        assert_eq!(play(&mut station, 500 * MS, 900 * MS), [(700 * MS, 1)]);
    }
}
