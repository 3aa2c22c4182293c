//! Which queued jobs move to a dispatcher that begins to serve.
//!
//! It takes its share of the slots from queues that were quoted on all of them. So it takes its
//! accounts' jobs too, before it promises those slots to others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tally_timing::RETRY_PAUSE;

use crate::health::Dispatchers;
use crate::wire::{Backlog, Status};
use crate::{JobId, Time};

/// The provers that a dispatcher calls have come by then.
const SETTLING: Duration = RETRY_PAUSE;
/// A queue that is less than this much longer is left alone.
const WORTH_MOVING: Duration = RETRY_PAUSE;
/// So many jobs a tick cost little to move, whatever this gateway's share is.
const FEW: usize = 64;

#[derive(Default)]
pub(crate) struct Homecoming {
    /// Since when each dispatcher has served, and the most slots that it has had.
    serving: BTreeMap<u32, (Time, u32)>,
    /// Jobs that are yet to move, oldest first.
    pub jobs: VecDeque<JobId>,
}

impl Homecoming {
    /// Whether a dispatcher that has just begun to serve has gained slots beside a long queue.
    pub fn observe(&mut self, now: Time, dispatchers: &Dispatchers) -> bool {
        let serving = dispatchers.in_use().filter(|(_, it)| it.slots > 0);
        let before = std::mem::take(&mut self.serving);
        let mut has_gained = false;
        for (index, status) in serving {
            let (since, most) = before.get(&index).copied().unwrap_or((now, 0));
            self.serving.insert(index, (since, most.max(status.slots)));
            has_gained |= status.slots > most
                && now < since + SETTLING
                && (dispatchers.in_use()).any(|(from, _)| gains(dispatchers, from, index));
        }
        // An outage of the whole pool leaves equal queues.
        has_gained && !dispatchers.strain.is_from_an_outage()
    }

    pub fn backlog_for(&self, now: Time, dispatchers: &Dispatchers, index: u32) -> Backlog {
        let is_new = (self.serving.get(&index)).is_none_or(|(since, _)| now < *since + SETTLING);
        let is_long =
            |it: &Status| it.slots > 0 && Duration::from_micros(it.wait_us) > WORTH_MOVING;
        if !self.jobs.is_empty() {
            Backlog::Moves
        } else if is_new
            && dispatchers
                .in_use()
                .any(|(at, it)| at != index && is_long(it))
        {
            Backlog::MayMove
        } else {
            Backlog::Stays
        }
    }

    /// A job for each slot in a tick is faster than the pool proves, and floods no link.
    pub fn due(&mut self, dispatchers: &Dispatchers) -> Vec<JobId> {
        let most = FEW.max(dispatchers.share_of(|it| it.slots) as usize);
        self.jobs.drain(..most.min(self.jobs.len())).collect()
    }
}

fn gains(dispatchers: &Dispatchers, from: u32, to: u32) -> bool {
    let wait = |index| {
        let (_, status) = dispatchers.in_use().find(|(at, _)| *at == index)?;
        Some(Duration::from_micros(status.wait_us))
    };
    (wait(from).zip(wait(to))).is_some_and(|(from, to)| from > to + WORTH_MOVING)
}
