//! Spaces the writes of a busy session, so that each carries more.
//!
//! A write costs both ends a system call and a wake-up, which is more than its calls do. A quiet
//! session still writes at once.

use std::{
    cell::Cell,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep_until};

use crate::frames::FULL_MESSAGE_BYTES;

/// Tokio's timers round it up to between one and two of these.
const PAUSE: Duration = Duration::from_millis(1);
/// This many writes in quick succession make a session busy.
const BUSY_WRITES: u32 = 4;

thread_local! {
    static WORKS_IN_TURNS: Cell<bool> = const { Cell::new(false) };
}

/// For a thread whose own naps gather the writes. A pause there would last a whole further turn.
pub fn never_pause_on_this_thread() {
    WORKS_IN_TURNS.set(true);
}

#[derive(Default)]
pub struct Gatherer {
    last_write: Option<Instant>,
    /// In a row, each soon after the one before.
    quick_writes: u32,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Gatherer {
    /// While this is pending, the writer should not ask to be woken for new items.
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
        }
        self.pause = None;
        Poll::Ready(())
    }

    pub fn wrote(&mut self, items: usize, bytes: usize) {
        let now = Instant::now();
        let is_quick = self
            .last_write
            .replace(now)
            .is_some_and(|last| now - last < 3 * PAUSE);
        self.quick_writes = if is_quick {
            self.quick_writes.saturating_add(1)
        } else {
            0
        };
        if self.quick_writes >= BUSY_WRITES && bytes < FULL_MESSAGE_BYTES && !WORKS_IN_TURNS.get() {
            self.pause = Some(Box::pin(sleep_until(now + PAUSE)));
            // If the last pause gathered nothing, the next must be earned anew.
            self.quick_writes = if items > 1 { BUSY_WRITES } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, task::Waker};

    use super::*;

    /// Whether each write was followed by a pause.
    async fn pauses(gap: Duration, items: usize, bytes: usize) -> Vec<bool> {
        let (mut gatherer, mut pauses) = (Gatherer::default(), Vec::new());
        for _ in 0..20 {
            gatherer.wrote(items, bytes);
            let ready = gatherer.poll_ready(&mut Context::from_waker(Waker::noop()));
            pauses.push(ready.is_pending());
            poll_fn(|context| gatherer.poll_ready(context)).await;
            tokio::time::advance(gap).await;
        }
        pauses
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_session_that_keeps_gathering_small_messages_keeps_pausing() {
        let count = |pauses: Vec<bool>| pauses.into_iter().filter(|&paused| paused).count();
        assert_eq!(count(pauses(Duration::ZERO, 3, 100).await), 16);
        assert_eq!(count(pauses(Duration::ZERO, 1, 100).await), 4);
        assert_eq!(count(pauses(5 * PAUSE, 3, 100).await), 0);
        assert_eq!(
            count(pauses(Duration::ZERO, 3, FULL_MESSAGE_BYTES).await),
            0
        );
    }
}
