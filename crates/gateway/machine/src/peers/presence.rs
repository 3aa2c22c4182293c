//! Whether the other gateways count on this one, and whether it can count on them.
//!
//! A gateway that vanishes or starts afresh leaves *strays*: transactions that it has sent, and that no
//! gateway can name. They may be anywhere on their way, and only the ledger's limit on the age of a
//! reference ends them. So each gateway keeps two rules:
//!
//! - After such an event it promises nothing until every stray is too old.
//! - While the others may take it for gone, it sends nothing that would outlast their wait.
//!
//! Both sides judge by a majority of the replicas, so some replica has told both the same.

use std::{collections::BTreeMap, time::Instant};

use tally_protocol::LIFETIME_BLOCKS;
use tally_timing::GATEWAY_LEASE;

use crate::{
    RosterAnswer,
    limits::{BLOCKS_AHEAD, FAR_AHEAD, ROSTER_MEMORY},
};

/// The highest block known, once a replica that was `asked` then had answered.
#[derive(Clone, Copy)]
pub(crate) struct Sounding {
    pub height: u64,
    pub asked: Instant,
}

/// By replica: a peer has not called it since then, as of its last answer.
pub(super) type LastCalls = BTreeMap<usize, Instant>;

/// This gateway's calls to the replicas' rosters.
#[derive(Default)]
pub(super) struct Calls {
    /// When the last that each replica has answered was made.
    answered: BTreeMap<usize, Instant>,
    /// A majority has answered calls that were made then or later.
    pub by_majority: Option<Instant>,
    /// Since when a majority has known, with no break, that this gateway runs.
    known_since: Option<Instant>,
    majority: usize,
    /// When a replica last started, and forgot who had called it.
    last_start: Option<Instant>,
}

impl Calls {
    pub fn answered(
        &mut self,
        now: Instant,
        answer: &RosterAnswer,
        started: Option<Instant>,
        majority: usize,
    ) {
        let last = self.answered.entry(answer.replica).or_insert(answer.asked);
        *last = answer.asked.max(*last);
        (self.majority, self.last_start) = (majority, self.last_start.max(started));
        let mut times = Vec::from_iter(self.answered.values().copied());
        times.sort();
        if self.known_until() < Some(now) {
            self.known_since = Some(now);
        }
        self.by_majority = times.into_iter().nth_back(majority - 1);
    }

    /// No majority has had a call from that peer since then, and without one it promises nothing.
    pub fn last_of(&self, now: Instant, peer: &LastCalls) -> Option<Instant> {
        let fresh = (self.answered.iter()).filter(|(_, asked)| now <= **asked + GATEWAY_LEASE);
        let mut times = Vec::from_iter(fresh.filter_map(|(replica, _)| peer.get(replica).copied()));
        times.sort();
        times.into_iter().nth(self.majority.checked_sub(1)?)
    }

    /// Until when a peer that is found gone now may rely on a call that its replica has forgotten.
    pub fn last_forgotten(&self, now: Instant) -> Instant {
        self.last_start
            .map_or(now, |at| now.max(at + ROSTER_MEMORY))
    }

    /// No gateway can learn from the rosters that this one is gone before then.
    pub fn known_until(&self) -> Option<Instant> {
        self.by_majority.map(|at| at + ROSTER_MEMORY)
    }

    /// What a majority has said of who runs may still be relied on.
    pub fn are_fresh(&self, now: Instant) -> bool {
        self.by_majority.is_some_and(|at| now <= at + GATEWAY_LEASE)
    }

    /// No gateway still relies on answers from before this one appeared.
    pub fn have_spread(&self, now: Instant) -> bool {
        self.known_since.is_some_and(|at| now > at + GATEWAY_LEASE)
    }
}

#[derive(Default)]
pub(super) struct Strays {
    /// When the last may have left, until the ledger's height after that is known.
    left_by: Option<Instant>,
    /// Every one is in this block or an earlier one, or will be in none.
    last_block: u64,
}

impl Strays {
    pub fn may_have_left(&mut self, by: Instant) {
        self.left_by = self.left_by.max(Some(by));
    }

    pub fn sound(&mut self, ledger: Sounding) {
        if self.left_by.take_if(|at| *at <= ledger.asked).is_some() {
            // Their gateway may have heard from a replica that was a little further.
            self.last_block = (self.last_block).max(ledger.height + BLOCKS_AHEAD + LIFETIME_BLOCKS);
        }
    }

    pub fn are_decided_at(&self, height: u64) -> bool {
        self.left_by.is_none() && height >= self.last_block
    }
}

/// A gateway is *in touch* while no other can take it for gone.
#[derive(Default)]
pub(crate) struct Touch {
    pub until: Option<Instant>,
    /// The ledger's height when it started or came back. The others have not gone on without it since.
    since_height: u64,
    /// The highest block that it knew of meanwhile. Absent if the others may have waited that out.
    height: Option<u64>,
    /// Since when it would be in touch again, but for learning how far the ledger has got.
    back_since: Option<Instant>,
    /// Blocks that the ledger has made since it lost touch.
    missed: u64,
}

impl Touch {
    /// The others count on this gateway `until` then. Returns whether they may have gone on without it,
    /// and promised nonces that its jobs would take.
    pub(super) fn renew(
        &mut self,
        now: Instant,
        until: Option<Instant>,
        ledger: Option<Sounding>,
    ) -> bool {
        let (highest, is_counted) = (ledger.map(|it| it.height), until > Some(now));
        self.back_since = is_counted.then(|| self.back_since.unwrap_or(now));
        let mut may_resume = is_counted;
        if let Some(height) = self.height.filter(|_| !self.holds(now)) {
            self.missed = highest.unwrap_or(0).saturating_sub(height);
            // All that it has sent is stale by now, and the others' wait is not quite over.
            if self.missed >= LIFETIME_BLOCKS + BLOCKS_AHEAD / 2 {
                self.height = None;
                return true;
            }
            may_resume &= ledger.map(|it| it.asked) >= self.back_since;
        }
        if may_resume {
            *self = Self {
                until,
                since_height: match self.height {
                    Some(_) => self.since_height,
                    None => highest.unwrap_or(0),
                },
                height: self.height.max(highest).or(Some(0)),
                ..Self::default()
            };
        }
        false
    }

    pub fn holds(&self, now: Instant) -> bool {
        self.until > Some(now)
    }

    /// If it is left out just now, it will find that later.
    pub fn has_held_since(&self, height: u64) -> bool {
        self.height.is_some() && self.since_height <= height
    }

    pub fn may_send(&self, now: Instant, reference_height: u64) -> bool {
        self.holds(now) || Some(reference_height) <= self.height
    }

    /// New jobs would only wait here.
    pub fn is_lost(&self) -> bool {
        self.height.is_none() || self.missed > FAR_AHEAD
    }
}
