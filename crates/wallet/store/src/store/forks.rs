//! Lets a fork wait until no thread of the process is at work in a wallet's file.
//!
//! SQLite keeps its mutexes and each file's locks in the process's memory. A child has no thread
//! that would free those that were taken. These are atomics because it could inherit a mutex so too.

#![cfg_attr(
    target_family = "wasm",
    expect(dead_code, reason = "a browser does not fork")
)]

use std::{
    sync::atomic::{AtomicIsize, AtomicUsize, Ordering::SeqCst},
    thread::sleep,
    time::Duration,
};

const POLL: Duration = Duration::from_micros(200);
/// In polls. The fork may be waiting for a thread that waits for this one's wallet.
const LONGEST_YIELD: u32 = 5000;
const FORKING: isize = -1;

/// The connections that are open and not idle, or [`FORKING`].
static AT_WORK: AtomicIsize = AtomicIsize::new(0);
static FORKS_WAITING: AtomicUsize = AtomicUsize::new(0);

/// Keeps forks waiting while it lives.
pub(super) struct AtWork(());

impl AtWork {
    /// It passes a fork that waits, since this thread may have another connection open.
    pub fn begin() -> Self {
        enter();
        Self(())
    }

    /// `wait` must not use the connection, and no transaction may be open on it.
    pub fn idle<T>(&self, wait: impl FnOnce() -> T) -> T {
        AT_WORK.fetch_sub(1, SeqCst);
        let value = wait();
        // A busy wallet would otherwise never leave a fork its turn.
        for _ in (0..LONGEST_YIELD).take_while(|_| FORKS_WAITING.load(SeqCst) > 0) {
            sleep(POLL);
        }
        enter();
        value
    }
}

impl Drop for AtWork {
    fn drop(&mut self) {
        AT_WORK.fetch_sub(1, SeqCst);
    }
}

fn enter() {
    let one_more = |count| (count != FORKING).then_some(count + 1);
    while AT_WORK.fetch_update(SeqCst, SeqCst, one_more).is_err() {
        sleep(POLL);
    }
}

/// For `pthread_atfork`. The thread that forks must have no [`Book`](crate::Book) open.
pub extern "C" fn before_fork() {
    FORKS_WAITING.fetch_add(1, SeqCst);
    while (AT_WORK.compare_exchange(0, FORKING, SeqCst, SeqCst)).is_err() {
        sleep(POLL);
    }
    FORKS_WAITING.fetch_sub(1, SeqCst);
}

pub extern "C" fn after_fork_in_parent() {
    AT_WORK.store(0, SeqCst);
}

pub extern "C" fn after_fork_in_child() {
    FORKS_WAITING.store(0, SeqCst);
    AT_WORK.store(0, SeqCst);
}
