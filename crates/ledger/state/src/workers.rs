//! The threads that the ledger computes on.

use std::num::NonZero;
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// More threads shorten a block very little, and their spinning takes time from the other roles.
const MAX_WORKERS: usize = 12;

/// About a millisecond of work.
const KEYS_WORTH_SHARING: usize = 200;

/// Past this many values waiting to be freed, whoever drops the next one frees it.
const MAX_UNSWEPT: usize = 16;

/// Runs `work`, and the parallel steps inside it, on the ledger's own pool.
pub(crate) fn run<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
        pool(
            thread::available_parallelism()
                .map_or(1, NonZero::get)
                .min(MAX_WORKERS),
        )
    });
    POOL.install(work)
}

/// Like `run`, for work on this many keys. Little work gets one thread, which spares waking the rest.
pub(crate) fn run_for<T: Send>(keys: usize, work: impl FnOnce() -> T + Send) -> T {
    static ALONE: LazyLock<ThreadPool> = LazyLock::new(|| pool(1));
    if keys < KEYS_WORTH_SHARING {
        ALONE.install(work)
    } else {
        run(work)
    }
}

fn pool(threads: usize) -> ThreadPool {
    let builder = ThreadPoolBuilder::new().num_threads(threads);
    let builder = builder.thread_name(|index| format!("ledger-{index}"));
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
