//! What dispatchers know of each other.
//!
//! Each tells the others its figures when they have changed by much, so a calm pool says nothing.
//! Whether one is well is for the gateways to say, since it may be frozen or behind a clogged link.
//! Its figures count only until they have left it.

use std::collections::BTreeMap;

use tally_pool_link::needs::{self, PromisedNeed};
use tally_pool_link::wire::{self, MAX_DISPATCHERS, Status};

use super::balance::LONG_QUEUE;
use super::{Dispatcher, LinkId, Time};

/// A change of less than this part is no news. It is half of what moves provers.
const NEWS: u64 = 64;

#[derive(Default)]
pub(super) struct Neighbours {
    /// Each one's last word, and the link that it came by.
    pub all: BTreeMap<u32, (Option<LinkId>, Status)>,
    told: Status,
}

impl Neighbours {
    pub fn handle_closed(&mut self, link: LinkId) {
        self.all.retain(|_, it| it.0 != Some(link));
    }
}

impl Dispatcher {
    pub fn handle_news(&mut self, link: LinkId, from: u32, status: Status) {
        if from < MAX_DISPATCHERS {
            self.neighbours.all.insert(from, (Some(link), status));
        }
    }

    /// Call it after each tick. Every other dispatcher is to hear what it returns, and a new link the last of that.
    pub fn poll_news(&mut self, now: Time) -> Option<Status> {
        let figures = |it: &Status| {
            let need = it.need.unwrap_or(0);
            [
                it.demand,
                it.slots.into(),
                it.wait_us.max(LONG_QUEUE.as_micros() as u64 / 2),
                (needs::ALL_SLOTS + need).into(),
                (need > needs::SHORT).into(),
            ]
        };
        let status = self.status(now);
        let mut pairs = figures(&self.neighbours.told)
            .into_iter()
            .zip(figures(&status));
        pairs
            .any(|(was, is)| was.abs_diff(is) > was / NEWS)
            .then(|| {
                self.neighbours.told = status;
                status
            })
    }

    /// The others that some gateway here uses, or of which none has an opinion.
    pub(super) fn others_in_use(&self, now: Time) -> impl Iterator<Item = (u32, Option<&Status>)> {
        let sets = self.fresh_pings(now).map(|it| (it.uses, it.reserves));
        let sets = sets.reduce(|all, it| (all.0 | it.0, all.1 & it.1));
        let set = sets.map_or(0, |(by_any, by_all)| by_any | by_all) & !wire::bit(self.index);
        let in_use = (0..MAX_DISPATCHERS).filter(move |it| set & wire::bit(*it) != 0);
        in_use.map(|it| (it, self.neighbours.all.get(&it).map(|(_, status)| status)))
    }

    pub(super) fn other_needs(&self, now: Time) -> Vec<PromisedNeed> {
        let queue = |(dispatcher, status): (u32, Option<&Status>)| {
            Some(PromisedNeed {
                dispatcher,
                slots: status?.slots,
                need: status?.need?,
            })
        };
        self.others_in_use(now).filter_map(queue).collect()
    }
}
