//! The app's objects that the library's threads call. Python aborts the process if such a thread
//! enters an interpreter that is shutting down, so its package stops them first.

use std::{
    mem::ManuallyDrop,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread::sleep,
    time::{Duration, Instant},
};

/// A signer may be waiting for a user who has left.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

// No lock, which a fork could leave taken.
static ARE_STOPPED: AtomicBool = AtomicBool::new(false);
static UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

struct Entered;

impl Entered {
    fn unless_stopped() -> Option<Self> {
        UNDER_WAY.fetch_add(1, SeqCst);
        (!ARE_STOPPED.load(SeqCst)).then_some(Self)
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        // It is 0 already in the child of a callback that has forked.
        _ = UNDER_WAY.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1));
    }
}

pub struct Foreign<T: ?Sized>(ManuallyDrop<Option<Arc<T>>>);

impl<T: ?Sized> Foreign<T> {
    pub fn new(object: Arc<T>) -> Self {
        Self(ManuallyDrop::new(Some(object)))
    }

    /// `None` once the app is exiting.
    pub fn call<R>(&self, call: impl FnOnce(&T) -> R) -> Option<R> {
        let _entered = Entered::unless_stopped()?;
        self.0.as_deref().map(call)
    }
}

impl<T: ?Sized> Drop for Foreign<T> {
    /// That calls the app too.
    fn drop(&mut self) {
        if let Some(_entered) = Entered::unless_stopped() {
            self.0.take();
        }
    }
}

/// A forked child has none of its parent's threads.
pub fn forget_parents_callbacks() {
    UNDER_WAY.store(0, SeqCst);
}

/// Starts no more calls of any listener or signer, and waits for those under way. The Python package
/// calls this as the process exits.
#[uniffi::export]
fn stop_callbacks() {
    ARE_STOPPED.store(true, SeqCst);
    let began = Instant::now();
    while UNDER_WAY.load(SeqCst) > 0 && began.elapsed() < LONGEST_WAIT {
        sleep(Duration::from_millis(1));
    }
}
