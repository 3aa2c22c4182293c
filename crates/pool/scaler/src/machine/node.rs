//! One node: how far it has come, and what the provider owes for it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Policy, Time};

/// How long a joining node may be absent from the provider's list before it is ordered again.
const LISTING_LAG: Duration = Duration::from_secs(15);
/// A node that is away for longer is not just restarting: stop it, which frees its place.
pub(super) const DEAD_AFTER: Duration = Duration::from_secs(60);
/// No witness outlives this, so a node that still has not drained holds nothing of value.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that is still there this long after its stop command returned is stopped again.
const STOP_RETRY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Stage {
    /// The start command has not returned.
    Ordering,
    Joining,
    Serving,
    /// It has served, and no dispatcher has it now.
    Missing,
    Draining,
    Stopping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verb {
    Start,
    Stop,
}

#[derive(Clone, Debug)]
pub(super) struct Node {
    pub stage: Stage,
    pub since: Time,
    /// The provider has shown it since it was last ordered.
    pub listed: bool,
    /// When the provider last showed it, or else when it was first ordered.
    listed_at: Time,
    /// For how long it has been out of the list, once an order has come to nothing.
    pub unseen_for: Duration,
    /// The command that waits for its turn.
    pub due: Option<Verb>,
    /// Only one runs at a time, so that a stop cannot overtake a slow start.
    pub running: Option<Verb>,
    /// When its last command returned.
    returned_at: Time,
    /// Why that command failed.
    pub error: Option<String>,
}

impl Node {
    pub fn new(now: Time, stage: Stage) -> Self {
        Self {
            stage,
            since: now,
            listed: false,
            listed_at: now,
            unseen_for: Duration::ZERO,
            due: None,
            running: None,
            returned_at: now,
            error: None,
        }
    }

    /// A command that was waiting is dropped, so that a slow provider gets only the latest word.
    pub fn enter(&mut self, now: Time, stage: Stage) {
        if stage != self.stage {
            (self.stage, self.since) = (stage, now);
        }
        self.due = match stage {
            Stage::Ordering => Some(Verb::Start),
            Stage::Stopping => Some(Verb::Stop),
            _ => None,
        };
    }

    pub fn handle_listed(&mut self, asked: Time) {
        (self.listed, self.listed_at, self.unseen_for) = (true, asked, Duration::ZERO);
    }

    /// A start that failed may have worked all the same, so only the list can tell.
    pub fn handle_returned(&mut self, now: Time, error: Option<String>) {
        (self.running, self.returned_at, self.error) = (None, now, error);
        if self.stage == Stage::Ordering {
            self.enter(now, Stage::Joining);
        }
    }

    /// Under the same name, so that there is only one even if it is the list that is wrong.
    pub fn order_again_if_unseen(&mut self, as_of: Time) {
        if self.stage == Stage::Joining && self.since.max(self.listed_at) + LISTING_LAG <= as_of {
            (self.listed, self.unseen_for) = (false, as_of - self.listed_at);
            self.enter(as_of, Stage::Ordering);
        } else if !self.unseen_for.is_zero() && self.stage == Stage::Joining {
            self.unseen_for = as_of.saturating_sub(self.listed_at);
        }
    }

    /// Whether to believe a list, asked for at `asked`, that leaves it out.
    pub fn may_be_gone(&self, asked: Time) -> bool {
        let was_stopped = self.due.or(self.running).is_none() && self.returned_at <= asked;
        match self.stage {
            _ if self.running == Some(Verb::Start) => false,
            Stage::Ordering | Stage::Joining | Stage::Serving => false,
            Stage::Missing | Stage::Draining => self.listed,
            Stage::Stopping => self.listed || was_stopped,
        }
    }

    /// It should have joined, come back, drained or gone by now, counting from `since`.
    pub fn is_overdue(&self, now: Time, since: Time, policy: &Policy) -> bool {
        now >= match self.stage {
            Stage::Ordering | Stage::Serving => return false,
            Stage::Joining => since + policy.longest_join(),
            Stage::Missing => since + DEAD_AFTER,
            Stage::Draining => since + DRAIN_TIMEOUT,
            Stage::Stopping if self.due.or(self.running).is_some() => return false,
            Stage::Stopping => self.returned_at + STOP_RETRY,
        }
    }

    /// It should be serving, and no dispatcher that answers has it.
    pub fn is_absent(&self) -> bool {
        matches!(self.stage, Stage::Missing | Stage::Joining)
    }
}
