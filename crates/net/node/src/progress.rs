//! The long jobs of this process, and how far each has come. A server shows them in its status and
//! its log, and a command on its standard error.

use std::{
    collections::BTreeMap,
    fmt,
    io::{IsTerminal, Write, stderr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A shorter job is not worth a line.
const SHOWN_AFTER: Duration = Duration::from_secs(1);
/// Between the lines of a log.
pub(crate) const LOGGED_EVERY: Duration = Duration::from_secs(10);

static JOBS: Mutex<BTreeMap<u64, Arc<Running>>> = Mutex::new(BTreeMap::new());
/// A job's line is under the cursor, and must go before the command prints its own.
static IS_ON_TERMINAL: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Bytes,
    Blocks,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Such as `fetching a checkpoint`.
    pub doing: String,
    pub unit: Unit,
    pub done: u64,
    /// 0 if it is not known.
    pub total: u64,
    pub seconds: u64,
}

struct Running {
    doing: &'static str,
    unit: Unit,
    began: Instant,
    total: AtomicU64,
    added: AtomicU64,
    counted: Box<dyn Fn() -> u64 + Send + Sync>,
}

/// It is shown until it is dropped.
pub struct Job(u64, Arc<Running>);

impl Job {
    pub fn begin(doing: &'static str, unit: Unit, total: u64) -> Self {
        Self::counted_by(doing, unit, total, || 0)
    }

    /// What `counter` gains from now on is done too.
    pub fn counted_by(doing: &'static str, unit: Unit, total: u64, counter: fn() -> u64) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let (number, before) = (NEXT.fetch_add(1, Relaxed), counter());
        let running = Arc::new(Running {
            doing,
            unit,
            began: Instant::now(),
            total: total.into(),
            added: 0.into(),
            counted: Box::new(move || counter() - before),
        });
        JOBS.lock().insert(number, running.clone());
        Self(number, running)
    }

    pub fn add(&self, done: u64) {
        self.1.added.fetch_add(done, Relaxed);
    }

    pub fn set_total(&self, total: u64) {
        self.1.total.store(total, Relaxed);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        JOBS.lock().remove(&self.0);
        if IS_ON_TERMINAL.swap(false, Relaxed) {
            _ = write!(stderr(), "\x1b[K");
        }
    }
}

/// Oldest first.
pub fn current() -> Vec<Progress> {
    let jobs = JOBS.lock();
    let shown = jobs.values().filter(|it| it.began.elapsed() >= SHOWN_AFTER);
    let describe = |it: &Arc<Running>| Progress {
        doing: it.doing.to_owned(),
        unit: it.unit,
        done: it.added.load(Relaxed) + (it.counted)(),
        total: it.total.load(Relaxed),
        seconds: it.began.elapsed().as_secs(),
    };
    shown.map(describe).collect()
}

/// For a command: shows its newest job until the process ends. A terminal gets one line that is
/// written over, and a file a new line now and then.
pub fn show_on_stderr() {
    let is_terminal = stderr().is_terminal();
    let pause = match is_terminal {
        true => SHOWN_AFTER / 4,
        false => LOGGED_EVERY,
    };
    thread::spawn(move || {
        loop {
            thread::sleep(pause);
            _ = match current().pop() {
                Some(job) if is_terminal => {
                    IS_ON_TERMINAL.store(true, Relaxed);
                    write!(stderr(), "\x1b[K{job}\r")
                }
                Some(job) => writeln!(stderr(), "{job}"),
                None => Ok(()),
            };
        }
    });
}

impl fmt::Display for Progress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (per, unit) = match self.unit {
            Unit::Bytes => (1_000_000, "MB"),
            Unit::Blocks => (1, "blocks"),
        };
        let (doing, total) = (&self.doing, self.total);
        if total == 0 {
            return write!(out, "{doing}: {} {unit}", self.done / per);
        }
        let done = self.done.min(total);
        write!(out, "{doing}: {} of {} {unit}", done / per, total / per)?;
        match u128::from(self.seconds) * u128::from(total - done) / u128::from(done.max(1)) {
            _ if done == 0 || done == total => Ok(()),
            left @ ..120 => write!(out, ", about {} s to go", left + 1),
            left => write!(out, ", about {} minutes to go", left / 60),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_says_how_much_is_done_and_how_long_the_rest_takes_at_that_rate() {
        let line = |unit, done, total| {
            let (doing, seconds) = ("reading".to_owned(), 10);
            let progress = Progress {
                doing,
                unit,
                done,
                total,
                seconds,
            };
            progress.to_string()
        };
        assert_eq!(
            [
                line(Unit::Bytes, 4_000_000, 16_000_000),
                line(Unit::Blocks, 1, 61),
                line(Unit::Blocks, 0, 61),
                line(Unit::Blocks, 70, 61),
                line(Unit::Bytes, 4_000_000, 0),
            ],
            [
                "reading: 4 of 16 MB, about 31 s to go",
                "reading: 1 of 61 blocks, about 10 minutes to go",
                "reading: 0 of 61 blocks",
                "reading: 61 of 61 blocks",
                "reading: 4 MB",
            ]
        );
    }
}
