//! How often a connection on which nothing happens is pinged. Pings grow rarer for as long as they find
//! nothing, and much rarer while they are answered late, since they may then be the overload.
//! See `journal/rare-pings.md`.

use std::time::Duration;

use tally_timing::{HICCUP, IDLE_CONNECTION, RESTART};

/// So a fault is found within about an eighth of the time for which nothing has happened.
const PINGS_A_DOUBLING: u32 = 8;
const RAREST: Duration = RESTART;
/// Each of two connections is then pinged well inside the time for which routers remember one.
const RAREST_IN_AN_OVERLOAD: Duration = IDLE_CONNECTION.checked_div(5).unwrap();
/// A router that forgets both of a listener's connections makes so many late.
const LATE_BY_ONE_FAULT: u32 = 2;
/// What a radio may take to wake.
const WAKING: Duration = HICCUP.saturating_mul(4);
const MOST_LATE: u32 = LATE_BY_ONE_FAULT + 4;

#[derive(Default)]
pub(super) struct Pings {
    /// Since a call was last answered, or the user last acted.
    sent: u32,
    /// A listener's. Each that is answered in time takes one back.
    late: u32,
    quickest: Option<Duration>,
}

impl Pings {
    pub fn period(&self, shortest: Duration) -> Duration {
        let doubled = |period: Duration, times| period.saturating_mul(2u32.saturating_pow(times));
        let quiet = doubled(shortest, self.sent / PINGS_A_DOUBLING).min(RAREST.max(shortest));
        match self.late.saturating_sub(LATE_BY_ONE_FAULT) {
            0 => quiet,
            times => doubled(quiet, times).min(RAREST_IN_AN_OVERLOAD),
        }
    }

    /// A late answer is then no reason to dial.
    pub fn are_too_many(&self) -> bool {
        self.late > LATE_BY_ONE_FAULT
    }

    pub fn handle_sent(&mut self) {
        self.sent = self.sent.saturating_add(1);
    }

    pub fn handle_late(&mut self) {
        self.late = MOST_LATE.min(self.late + 1);
    }

    /// The phone soon takes a queue for part of its round trip, so this goes by the quickest answer.
    pub fn handle_pong(&mut self, took: Duration) {
        let quickest = *self
            .quickest
            .insert(self.quickest.unwrap_or(took).min(took));
        match took > 2 * quickest + WAKING {
            true => self.handle_late(),
            false => self.late = self.late.saturating_sub(1),
        }
    }

    pub fn handle_news(&mut self) {
        self.sent = 0;
    }
}
