//! Virtual time: a list of events for each coming millisecond.

use std::collections::VecDeque;

use tally_bench::workload::{Ms, WalletId};
use tally_dispatch::machine::{LinkId, Time};
use tally_scaler::machine::NodeId;

use crate::wallets::Attempt;

/// Second 0 on the state machines' clock. It leaves room for a history before it.
pub const EPOCH: Time = Time::from_secs(30 * 24 * 3600);

pub fn time(now: Ms) -> Time {
    EPOCH + Time::from_millis(now.into())
}

pub enum Event {
    Tap(WalletId),
    ClaimDue(WalletId),
    /// A server has had all of one block's notes.
    Gathered(WalletId),
    /// It reaches a gateway, unless the wallet has dropped it.
    Arrives(Attempt),
    ProofDone {
        prover: LinkId,
        attempt: Attempt,
    },
    Closed {
        attempt: Attempt,
        from_pool: Option<Ms>,
    },
    Joins(NodeId),
    Fault(usize),
}

pub struct Agenda {
    pub now: Ms,
    end: Ms,
    /// Starts with the next millisecond.
    coming: VecDeque<Vec<Event>>,
    spare: Vec<Vec<Event>>,
}

impl Agenda {
    pub fn new(end: Ms) -> Self {
        Self {
            now: 0,
            end,
            coming: VecDeque::new(),
            spare: Vec::new(),
        }
    }

    /// Nothing happens in less than a millisecond, or after the end.
    pub fn after(&mut self, delay: Ms, event: Event) {
        if delay > self.end - self.now {
            return;
        }
        let index = delay.saturating_sub(1) as usize;
        if index >= self.coming.len() {
            self.coming.resize_with(index + 1, Vec::new);
        }
        let events = &mut self.coming[index];
        if events.capacity() == 0 {
            *events = self.spare.pop().unwrap_or_default();
        }
        events.push(event);
    }

    /// Moves on a millisecond and swaps its events into `events`, which must be empty.
    pub fn advance(&mut self, events: &mut Vec<Event>) -> bool {
        if self.now == self.end {
            return false;
        }
        self.now += 1;
        if let Some(due) = self.coming.pop_front().filter(|due| !due.is_empty()) {
            self.spare.push(std::mem::replace(events, due));
        }
        true
    }
}
