//! The threads that the ledger computes on.

use std::num::NonZero;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{LazyLock, OnceLock};
use std::thread;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// More threads shorten a block very little, and their spinning takes time from the other roles.
const MAX_WORKERS: usize = 12;

/// Work on fewer keys than this gets that many threads: about a millisecond of work for each.
const SMALL_POOLS: [(usize, usize); 2] = [(600, 1), (8000, 4)];

/// Each waits for the disk about half of the time.
const SAVERS: usize = 3;

/// Past this many values waiting to be freed, whoever drops the next one frees it.
const MAX_UNSWEPT: usize = 16;

/// Runs `work`, and the parallel steps inside it, on the ledger's own threads.
pub(crate) fn run<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    run_for(usize::MAX, work)
}

/// Like `run`, for work on this many keys. Every thread of a pool is woken for each parallel step,
/// so little work gets a small pool.
pub(crate) fn run_for<T: Send>(keys: usize, work: impl FnOnce() -> T + Send) -> T {
    static POOLS: [OnceLock<ThreadPool>; SMALL_POOLS.len() + 1] = [const { OnceLock::new() }; _];
    let size = SMALL_POOLS.partition_point(|(limit, _)| *limit <= keys);
    let threads = SMALL_POOLS
        .get(size)
        .map_or(MAX_WORKERS, |(_, threads)| *threads);
    POOLS[size]
        .get_or_init(|| pool("ledger", threads))
        .install(work)
}

/// Like `run`, for a checkpoint's work, which no block may have to wait behind.
pub(crate) fn run_aside<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| pool("checkpoint", SAVERS));
    POOL.install(work)
}

fn pool(name: &'static str, threads: usize) -> ThreadPool {
    let threads = threads.min(thread::available_parallelism().map_or(1, NonZero::get));
    let builder = ThreadPoolBuilder::new().num_threads(threads);
    let builder = builder.thread_name(move |index| format!("{name}-{index}"));
    builder.build().expect("the system has threads to spare")
}

/// Runs `free` on another thread. The nodes that one large block replaced take tens of
/// milliseconds to free, and the last to hold them may be a reader or the commit path.
pub(crate) fn sweep(free: impl FnOnce() + Send + 'static) {
    type Job = Box<dyn FnOnce() + Send>;
    static SWEEPER: LazyLock<SyncSender<Job>> = LazyLock::new(|| {
        let (sender, jobs) = sync_channel::<Job>(MAX_UNSWEPT);
        let sweeper = thread::Builder::new().name("ledger-sweep".into());
        _ = sweeper.spawn(move || jobs.into_iter().for_each(|free| free()));
        sender
    });
    // A job that is refused is dropped here, and with it the garbage that it holds.
    _ = SWEEPER.try_send(Box::new(free));
}
