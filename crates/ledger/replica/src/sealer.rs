//! When the leader may seal a block.

use std::time::Duration;

/// Keeps seals at least one interval apart, whoever proposes them, so that a transaction's 60
/// blocks last 60 intervals or more. Times are on any one monotonic clock.
///
/// Clocks are never compared between replicas. A new leader counts from when it saw the last seal
/// committed, which is later than that seal was proposed. Its own seals it counts from their
/// proposal, so that the time a commit takes is not added to every block.
#[derive(Debug)]
pub struct Sealer {
    interval: Duration,
    /// The earliest time for the next seal.
    due: Duration,
    state: State,
}

#[derive(Debug, PartialEq, Eq)]
enum State {
    Following,
    Leading,
    /// A seal has been proposed, and is not known to be committed.
    Sealing,
}

impl Sealer {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            due: Duration::ZERO,
            state: State::Following,
        }
    }

    /// Every entry of earlier terms is committed, and the last seal among them was seen at
    /// `last_seal_seen` or before.
    pub fn handle_elected(&mut self, last_seal_seen: Duration) {
        self.due = self.due.max(last_seal_seen + self.interval);
        self.state = State::Leading;
    }

    pub fn handle_deposed(&mut self) {
        self.state = State::Following;
    }

    /// `now` is read after the seal was handed to the log.
    pub fn handle_proposed(&mut self, now: Duration) {
        self.due = now + self.interval;
        self.state = State::Sealing;
    }

    pub fn handle_committed(&mut self) {
        if self.state == State::Sealing {
            self.state = State::Leading;
        }
    }

    /// When to propose the next seal, if it is this replica's to propose.
    pub fn due_at(&self) -> Option<Duration> {
        (self.state == State::Leading).then_some(self.due)
    }
}
