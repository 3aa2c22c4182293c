//! Logs go to standard error: as JSON lines, or as text on a terminal.
//!
//! Standard error is often a pipe, and a write to a full one waits for good. So one thread writes
//! every line, and lines that it has no room for are dropped.

use std::{
    io::{self, IsTerminal, Write, stderr},
    sync::{
        Arc, LazyLock, OnceLock,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
};

use parking_lot::{Condvar, Mutex};
use tally_timing::SLOWEST_ANSWER;
use tracing_subscriber::EnvFilter;

use crate::metrics::{self, Counter};

/// A few megabytes.
const QUEUED_LINES: usize = 16_384;

static QUEUE: OnceLock<Queue> = OnceLock::new();
static DROPPED: LazyLock<Counter> = LazyLock::new(|| {
    metrics::counter(
        "log_lines_dropped",
        "Lines that standard error had no room for",
    )
});

struct Queue {
    lines: SyncSender<Vec<u8>>,
    /// How many lines are yet to be written.
    waiting: Arc<(Mutex<usize>, Condvar)>,
}

impl Queue {
    fn start() -> Self {
        let (lines, queued) = sync_channel::<Vec<u8>>(QUEUED_LINES);
        let waiting = Arc::<(Mutex<usize>, Condvar)>::default();
        let shared = waiting.clone();
        thread::spawn(move || {
            let (count, fell) = &*shared;
            for line in queued {
                _ = stderr().write_all(&line);
                *count.lock() -= 1;
                fell.notify_all();
            }
        });
        Self { lines, waiting }
    }
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut count = self.waiting.0.lock();
        match self.lines.try_send(line.to_vec()) {
            Ok(()) => *count += 1,
            Err(_) => _ = DROPPED.inc(),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// `eprintln!` for a process that must go on even if nobody reads its standard error.
pub fn say(line: impl std::fmt::Display) {
    _ = QUEUE
        .get_or_init(Queue::start)
        .write(format!("{line}\n").as_bytes());
}

/// Call it before the process ends. It gives standard error a little time to take what is queued.
pub fn flush() {
    if let Some((count, fell)) = QUEUE.get().map(|queue| &*queue.waiting) {
        fell.wait_while_for(&mut count.lock(), |count| *count > 0, SLOWEST_ANSWER);
    }
}

/// Starts logging at `default_filter`, which `TALLY_LOG` overrides. Later calls do nothing.
pub fn init(default_filter: &str) {
    let filter =
        EnvFilter::try_from_env("TALLY_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // It would write those to standard error itself.
        .log_internal_errors(false)
        .with_writer(|| QUEUE.get_or_init(Queue::start));
    let _ = if stderr().is_terminal() {
        logger.try_init()
    } else {
        logger
            .json()
            .flatten_event(true)
            .with_span_list(false)
            .try_init()
    };
}
