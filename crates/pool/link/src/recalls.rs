//! Which jobs a gateway takes back from a dispatcher's queue.
//!
//! A job that moves crosses two more links, so only those move that can start elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_timing::READING_LIFE;

use crate::health::Dispatchers;
use crate::wire::Recall;
use crate::{TICK, Time};

/// Provers that return do not all reach their dispatchers in the same moment, and one that has none
/// calls some over. After this long it is taken to be out of their reach.
const WAIT_FOR_PROVERS: Duration = READING_LIFE;
/// So many jobs cost little to move, whatever this gateway's share is.
const FEW: u32 = 32;

#[derive(Default)]
struct Queue {
    /// It has been reported since the last recall.
    is_news: bool,
    /// Since when it has had no prover while another dispatcher had.
    left_out_since: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Recalls {
    queues: BTreeMap<u32, Queue>,
    /// Jobs that were asked for, and since when. Slots are still reported free while they travel.
    asked: (u32, Time),
}

impl Recalls {
    pub fn handle_status(&mut self, dispatcher: u32) {
        self.queues.entry(dispatcher).or_default().is_news = true;
    }

    /// A job that moves makes a round trip to each of two dispatchers.
    pub fn tick(&mut self, now: Time, round_trip: Duration) {
        if now + TICK / 2 >= self.asked.1 + 2 * round_trip {
            self.asked = (0, now);
        }
    }

    /// Every gateway sees the same free slots, so each asks for its share of them.
    pub fn due(&mut self, now: Time, dispatchers: &Dispatchers) -> Vec<(u32, Recall)> {
        let free: u32 = dispatchers.in_use().map(|it| it.1.free_slots).sum();
        let share = FEW.max(dispatchers.share_of(|it| it.free_slots) as u32);
        let slots: u64 = dispatchers.in_use().map(|it| u64::from(it.1.slots)).sum();
        let mut recalls = Vec::new();
        for (dispatcher, status) in dispatchers.in_use() {
            let queue = self.queues.entry(dispatcher).or_default();
            let is_left_out = status.slots == 0 && slots > 0;
            queue.left_out_since = is_left_out.then(|| queue.left_out_since.unwrap_or(now));
            let takes_all = (queue.left_out_since)
                .is_some_and(|since| status.queued <= slots || now >= since + WAIT_FOR_PROVERS);
            let limit = (!takes_all).then_some(free.min(share.saturating_sub(self.asked.0)));
            let may_have_some = status.queued > 0 && dispatchers.jobs_at(dispatcher) > 0;
            if queue.is_news && may_have_some && limit != Some(0) {
                queue.is_news = false;
                self.asked.0 += status.queued.min(limit.unwrap_or(0).into()) as u32;
                recalls.push((dispatcher, Recall { limit }));
            }
        }
        recalls
    }
}
