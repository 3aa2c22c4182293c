use std::{collections::BTreeMap, ops::Range};

use super::{ByClass, Class, Ticket, Time};

/// How many were turned away from a full queue and are expected back. The tickets alone hold their
/// places, so that those who never return cost nothing.
#[derive(Default)]
pub(super) struct TurnedAway {
    /// By the second of their time to come back.
    due: BTreeMap<u64, ByClass<u64>>,
    /// From the first payment that had too little time for the queue to the latest, with no long gap.
    pub overload: Option<Range<Time>>,
}

impl TurnedAway {
    pub fn expected(&self, class: Class) -> u64 {
        self.due.values().map(|due| due[class]).sum()
    }

    pub fn join(&mut self, ticket: &Ticket) {
        self.due.entry(ticket.come_back.as_secs()).or_default()[ticket.applicant.class] += 1;
    }

    pub fn leave(&mut self, ticket: &Ticket) {
        if let Some(due) = self.due.get_mut(&ticket.come_back.as_secs()) {
            let count = &mut due[ticket.applicant.class];
            *count = count.saturating_sub(1);
        }
    }

    /// Forgets those who are over a second late.
    pub fn forget_absent(&mut self, now: Time) {
        self.due.retain(|second, _| second + 1 >= now.as_secs());
    }
}
