//! The questions that await an answer, and when to ask them again.

use std::time::Duration;

use tally_api::Call;

use super::CallId;
use crate::Time;

/// A link notices a silent server within a second by itself. This is only for a reply that is lost
/// with no word.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The pool may hold a job for most of its life.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
/// So that an outage costs a payment little more than its own length.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
/// A server's hint is not taken beyond this.
pub(super) const LONGEST_HINT: Duration = Duration::from_secs(120);

/// Each lane has one question out at a time, and none waits for another's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Account,
    Mailbox,
    Nullifiers,
    /// A header, or paths to one, for the next attempt.
    Reference,
    Attempt,
}

#[derive(Clone)]
pub(super) struct Question {
    pub id: CallId,
    pub lane: Lane,
    pub call: Call,
    /// No answer from a lower height is taken.
    pub min_height: u64,
    pub failures: u32,
    pub ask_at: Time,
    /// When it was first sent since its last failure. No answer to that is any older.
    pub sent_at: Option<Time>,
}

impl Question {
    pub fn timeout(&self) -> Duration {
        match self.call {
            Call::Prove { .. } | Call::Submit { .. } => ATTEMPT_TIMEOUT,
            Call::Notes { wait_ms, .. } => READ_TIMEOUT + Duration::from_millis(wait_ms.into()),
            _ => READ_TIMEOUT,
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Calls(Vec<Question>);

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn on(&self, lane: Lane) -> Option<&Question> {
        self.0.iter().find(|question| question.lane == lane)
    }

    pub fn has(&self, id: CallId) -> bool {
        self.0.iter().any(|question| question.id == id)
    }

    /// Replaces whatever the lane held.
    pub fn put(&mut self, question: Question) {
        self.cancel(question.lane);
        self.0.push(question);
    }

    pub fn cancel(&mut self, lane: Lane) {
        self.0.retain(|question| question.lane != lane);
    }

    pub fn take(&mut self, id: CallId) -> Option<Question> {
        let index = self.0.iter().position(|question| question.id == id)?;
        Some(self.0.remove(index))
    }

    pub fn retry(&mut self, now: Time, mut question: Question, hint: Duration) {
        question.ask_at = now + pause(question.failures).max(hint.min(LONGEST_HINT));
        question.sent_at = None;
        question.failures = question.failures.saturating_add(1);
        self.put(question);
    }

    pub fn due(&mut self, now: Time) -> Option<&mut Question> {
        self.0.iter_mut().find(|question| question.ask_at <= now)
    }

    pub fn next_due(&self) -> Option<Time> {
        self.0.iter().map(|question| question.ask_at).min()
    }
}

pub(super) fn pause(failures: u32) -> Duration {
    (FIRST_PAUSE * (1 << failures.min(8))).min(LONGEST_PAUSE)
}
