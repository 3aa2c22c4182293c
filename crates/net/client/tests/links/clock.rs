//! A clock that stands still whenever the test's thread does.
//!
//! These tests count packets, and a repeat is due soon after a round trip. By the machine's clock,
//! a thread that is kept off its core for that long would look like a lost packet.

use std::{cell::RefCell, thread, time::Duration};

use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
    time::{advance, pause},
};

const TICK: Duration = Duration::from_millis(1);

thread_local! {
    static TICKER: RefCell<Option<JoinHandle<()>>> = const { RefCell::new(None) };
}

/// From now on, the runtime's time moves by one tick for each time that it has polled its sockets,
/// and never faster than real time. Calling it again does nothing.
pub fn run_in_step() {
    if TICKER.with_borrow(|it| it.as_ref().is_some_and(|it| !it.is_finished())) {
        return;
    }
    pause();
    let (tick, mut ticks) = mpsc::channel(1);
    // While a blocking task runs, Tokio does not skip ahead to its next timer.
    spawn_blocking(move || {
        while tick.blocking_send(()).is_ok() {
            thread::sleep(TICK);
        }
    });
    TICKER.set(Some(tokio::spawn(async move {
        while ticks.recv().await.is_some() {
            advance(TICK).await;
        }
    })));
}
