//! Ends timer proofs on time: never early, and a fraction of a millisecond late.
//!
//! Tokio's timers are over a millisecond late on average. So the last stretch is slept on the
//! thread itself, in short naps between which the sockets are served. Under load those naps are the
//! thread's only sleep, and each waking serves several jobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::timeout_at;

/// How late one of Tokio's timers can be.
const COARSE: Duration = Duration::from_millis(2);
const SHORTEST_NAP: Duration = Duration::from_micros(500);
const LONGEST_NAP: Duration = Duration::from_millis(1);

type Action = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct Timer {
    /// By time and number.
    pending: Mutex<BTreeMap<(Instant, u64), Action>>,
    next_number: AtomicU64,
    has_new_first: Notify,
}

impl Timer {
    pub fn at(&self, due: Instant, action: impl FnOnce() + Send + 'static) {
        let pending = &mut *self.pending.lock();
        if pending
            .first_key_value()
            .is_none_or(|((first, _), _)| due < *first)
        {
            self.has_new_first.notify_one();
        }
        let number = self.next_number.fetch_add(1, Relaxed);
        pending.insert((due, number), Box::new(action));
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let first = self.pending.lock().first_key_value().map(|(key, _)| key.0);
            let Some(first) = first else {
                self.has_new_first.notified().await;
                continue;
            };
            let left = first.saturating_duration_since(Instant::now());
            if left > COARSE {
                _ = timeout_at((first - COARSE).into(), self.has_new_first.notified()).await;
                continue;
            }
            if !left.is_zero() {
                std::thread::sleep(left.clamp(SHORTEST_NAP, LONGEST_NAP));
            }
            let now = Instant::now();
            while let Some(action) = self.pop_due(now) {
                action();
            }
            yield_now().await;
        }
    }

    fn pop_due(&self, now: Instant) -> Option<Action> {
        let pending = &mut *self.pending.lock();
        let first = pending.first_entry().filter(|first| first.key().0 <= now)?;
        Some(first.remove())
    }
}
