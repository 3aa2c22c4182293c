//! Lets messages gather while the dispatcher is busy, so that each waking and each write serves
//! several jobs. A quiet dispatcher is not delayed.

use std::time::{Duration, Instant};

/// A busy dispatcher takes one turn at its sockets in this time.
const TURN: Duration = Duration::from_millis(1);

pub(super) struct Pace {
    last_turn_ended: Instant,
}

impl Pace {
    pub fn new() -> Self {
        Self {
            last_turn_ended: Instant::now(),
        }
    }

    /// Call it when the thread has nothing more to do.
    pub fn before_sleep(&mut self) {
        if let Some(rest) = TURN.checked_sub(self.last_turn_ended.elapsed()) {
            std::thread::sleep(rest);
        }
        self.last_turn_ended = Instant::now();
    }
}
