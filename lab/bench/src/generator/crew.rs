//! The threads that run the bulk's shards.
//!
//! A shard has a runtime of its own and no thread. Each thread gives turns to some of the shards, and to
//! any other whose turn is overdue. So a thread that stalls holds up at most the one that it is running.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::hpke::shortcuts::{self, Shortcuts};
use tokio::{
    runtime::{Builder, Runtime},
    task::yield_now,
};

use crate::{cores::Cores, workload::Ms};

/// A shard waits this long for its own thread, whose caches hold its data.
const GRACE_US: u64 = 10_000;
/// So many tasks run between two looks at the sockets, which is all that a calm turn has.
const TASKS_A_ROUND: u32 = 4096;

thread_local! {
    static WANTS_ANOTHER_TURN: Cell<bool> = const { Cell::new(false) };
}

/// For the job that is running: whether it has work left, which should not wait for the next beat.
pub(super) fn ask_for_another_turn(wants: bool) {
    WANTS_ANOTHER_TURN.set(wants);
}

pub(super) struct Job {
    runtime: Runtime,
    shortcuts: Option<Box<dyn Shortcuts>>,
}

impl Job {
    pub fn new(
        shortcuts: Option<Box<dyn Shortcuts>>,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Self> {
        let mut builder = Builder::new_current_thread();
        let runtime = builder.enable_all().event_interval(TASKS_A_ROUND).build()?;
        runtime.spawn(work);
        Ok(Self { runtime, shortcuts })
    }

    /// Each yield runs the tasks that are ready, and then looks at the sockets and timers without waiting.
    fn take_turn(&mut self) {
        let turn = async {
            yield_now().await;
            yield_now().await;
        };
        shortcuts::taking(&mut self.shortcuts, || self.runtime.block_on(turn));
    }
}

struct Rota {
    /// Each with when its next turn is due, in µs from `start`.
    jobs: Vec<(AtomicU64, Mutex<Job>)>,
    threads: usize,
    pace_us: u64,
    start: Instant,
}

impl Rota {
    fn new(jobs: Vec<Job>, threads: usize, pace_ms: Ms) -> Self {
        Self {
            jobs: Vec::from_iter(jobs.into_iter().map(|job| (0.into(), job.into()))),
            threads,
            pace_us: 1000 * u64::from(pace_ms.max(1)),
            start: Instant::now(),
        }
    }

    fn now(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Gives one turn to the job that has waited longest, or says how long to rest.
    fn step(&self, thread: usize) -> Option<Duration> {
        let free = self.jobs.iter().enumerate();
        let free = free.filter(|(_, (_, job))| !job.is_locked());
        let due = free.map(|(index, (due, _))| {
            let is_anothers = index % self.threads != thread;
            (due.load(Relaxed) + GRACE_US * u64::from(is_anothers), index)
        });
        let now = self.now();
        match due.min() {
            Some((at, index)) if at <= now => {
                let (due, job) = &self.jobs[index];
                let mut job = job.try_lock()?;
                // On a common beat, so that a thread wakes once for all of its own.
                due.store((now + 1).next_multiple_of(self.pace_us), Relaxed);
                job.take_turn();
                if WANTS_ANOTHER_TURN.take() {
                    due.store(self.now(), Relaxed);
                }
                None
            }
            next => {
                let wait = next.map_or(self.pace_us, |(at, _)| at - now);
                Some(Duration::from_micros(wait))
            }
        }
    }
}

/// Dropping it ends the threads, and the jobs with them.
pub(super) struct Crew(Arc<AtomicBool>);

impl Crew {
    /// Each job gets a turn every `pace_ms`. The threads keep to `cores`, if there are any.
    pub fn start(
        jobs: Vec<Job>,
        threads: usize,
        pace_ms: Ms,
        cores: Option<&Cores>,
    ) -> Result<Self> {
        let (rota, crew) = (
            Arc::new(Rota::new(jobs, threads, pace_ms)),
            Self(Arc::default()),
        );
        let spawn = || {
            for thread in 0..threads {
                let (rota, has_ended) = (rota.clone(), crew.0.clone());
                let work = move || {
                    while !has_ended.load(Relaxed) {
                        rota.step(thread).into_iter().for_each(thread::sleep);
                    }
                };
                (thread::Builder::new().name(format!("bulk-{thread}"))).spawn(work)?;
            }
            Ok(())
        };
        match cores {
            Some(cores) => cores.confine(spawn)?,
            None => spawn()?,
        }
        Ok(crew)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    #[test]
    fn a_stalled_thread_holds_up_only_the_job_that_it_is_running() {
        let ((report, reports), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let (has_stalled, tell) = (Arc::new(AtomicBool::new(false)), report.clone());
        let flag = has_stalled.clone();
        let mut jobs = vec![Job::new(None, async move {
            flag.store(true, Relaxed);
            _ = released.recv();
            tell.send(0).unwrap();
        })];
        jobs.extend((1..6).map(|number| {
            let (has_stalled, report) = (has_stalled.clone(), report.clone());
            Job::new(None, async move {
                while !has_stalled.load(Relaxed) {
                    yield_now().await;
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
                report.send(number).unwrap();
            })
        }));
        let jobs = jobs.into_iter().collect::<Result<_>>().unwrap();
        let _crew = Crew::start(jobs, 2, 2, None).unwrap();
        let mut done = [(); 5].map(|()| reports.recv_timeout(PATIENCE).unwrap());
        done.sort_unstable();
        assert_eq!(done, [1, 2, 3, 4, 5]);
        drop(release);
        assert_eq!(reports.recv_timeout(PATIENCE), Ok(0));
    }
}
