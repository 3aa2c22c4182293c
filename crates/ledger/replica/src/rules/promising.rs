//! The leader's part in reservations: which orders go to the log, and whose reservations are orphans.
//!
//! Nothing here bears on a promise that has been made. Orders that are dropped are sent again, and
//! a keeper that is wrongly taken for gone costs only a second proof.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use tally_api::pb::{Grant, Offered};
use tally_ledger::{MAX_RESERVATIONS, View};
use tally_protocol::{Entry, Orders, Run};
use tally_timing::READING_LIFE;

use super::StreamId;

/// Each takes a replica's disk 1.5 kB and its ledger a few microseconds. Past this, phones stay and wait.
pub const PROMISES_PER_SECOND: u32 = 30_000;
/// Credit builds up for this long. Grants may be a stretched block apart.
const SAVED_FOR: Duration = Duration::from_secs(1);
/// Of every kind. The longest block needs 39,000 for its promises.
const MAX_ORDERS_PER_BLOCK: usize = 1 << 16;
pub const ORPHANED_AFTER: Duration = READING_LIFE.saturating_mul(2);
/// The operator renews it until its rulebook is ordered.
pub const PAUSE_LASTS: Duration = Duration::from_secs(5);

/// The reservations after the last block that the ledger has applied.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    pub are_allowed: bool,
    pub count: usize,
    pub keepers: Vec<Run>,
}

impl Standing {
    pub fn of(view: &View) -> Self {
        Self {
            are_allowed: view.register().allows_reservations(),
            count: view.reservations().len(),
            keepers: view.reservations().keepers().collect(),
        }
    }
}

/// One unbroken time as leader.
#[derive(Debug, Default)]
pub struct Promising {
    began: Duration,
    /// The credit that is saved will be whole again so long after `began`.
    spent: Duration,
    paused_until: Duration,
    /// They go to the log with the next batches, or with the close.
    waiting: Vec<Bytes>,
    /// The open block last.
    unapplied: VecDeque<Ordered>,
    reports: BTreeMap<StreamId, Report>,
    /// When each run last said that it can finish its jobs.
    able_at: BTreeMap<Run, Duration>,
}

#[derive(Debug, Default)]
struct Ordered {
    height: u64,
    orders: usize,
    promises: usize,
}

#[derive(Debug)]
struct Report {
    at: Duration,
    run: Run,
    reaches_pool: bool,
}

impl Promising {
    /// `closed` is the height of the last close.
    pub fn new(now: Duration, closed: u64) -> Self {
        // The open block may hold orders that an earlier leader took.
        let open = Ordered {
            height: closed + 1,
            orders: 0,
            promises: 1,
        };
        Self {
            began: now,
            unapplied: [open].into(),
            ..Self::default()
        }
    }

    pub fn handle_hint(&mut self, now: Duration, id: StreamId, offered: &Offered) {
        let report = Report {
            at: now,
            run: offered.run,
            reaches_pool: offered.pool_wait_ms != u32::MAX,
        };
        self.reports.insert(id, report);
        if !offered.cannot_finish {
            self.able_at.insert(offered.run, now);
        }
    }

    pub fn handle_ended(&mut self, id: StreamId) {
        self.reports.remove(&id);
    }

    /// Takes checked orders, or drops them all and returns false. Gateways spend their credits at the
    /// same time, so together they may run ahead of the rate, by as much as can be saved.
    pub fn handle_orders(&mut self, now: Duration, standing: &Standing, orders: Orders) -> bool {
        let (promises, since) = (orders.promises(), now - self.began);
        let may_promise = now >= self.paused_until && self.spent < since + 2 * SAVED_FOR;
        let open = self.unapplied.back_mut().expect("a block is always open");
        let is_taken = standing.are_allowed
            && (promises == 0 || may_promise)
            && !orders.orders.is_empty()
            && open.orders + orders.orders.len() <= MAX_ORDERS_PER_BLOCK;
        if is_taken {
            open.orders += orders.orders.len();
            open.promises += promises;
            let cost = Duration::from_secs(promises as u64) / PROMISES_PER_SECOND;
            self.spent = self.spent.max(since) + cost;
            self.waiting.push(Entry::Orders(orders).to_bytes());
        }
        is_taken
    }

    /// The entries that go before a group of the sequencer's, after which the last close is `closed`.
    pub fn take_waiting(&mut self, closed: u64) -> Vec<Bytes> {
        if self.unapplied.back().is_some_and(|it| it.height <= closed) {
            self.unapplied.push_back(Ordered {
                height: closed + 1,
                ..Ordered::default()
            });
        }
        mem::take(&mut self.waiting)
    }

    pub fn handle_applied(&mut self, now: Duration, height: u64) {
        while self.unapplied.len() > 1 && self.unapplied[0].height <= height {
            self.unapplied.pop_front();
        }
        self.able_at.retain(|_, at| now < *at + ORPHANED_AFTER);
    }

    /// Returns how many reservations stand or may yet be granted.
    pub fn pause(&mut self, now: Duration, standing: &Standing) -> usize {
        self.paused_until = now + PAUSE_LASTS;
        self.count(standing)
    }

    /// Adds its part to a grant. While the ledger `is_behind`, batches get all of its time.
    pub fn complete(
        &self,
        now: Duration,
        (id, grant): (StreamId, &mut Grant),
        standing: &Standing,
        is_behind: bool,
    ) {
        let is_fresh = |it: &Report| now < it.at + READING_LIFE;
        let mut others = self.reports.iter().filter(|(other, _)| **other != id);
        grant.others_reach_pool = others.any(|(_, it)| it.reaches_pool && is_fresh(it));
        if standing.are_allowed && now >= self.paused_until && !is_behind {
            let saved = (now - self.began + SAVED_FOR).saturating_sub(self.spent);
            let by_rate = (saved.min(SAVED_FOR) * PROMISES_PER_SECOND).as_secs() as usize;
            let room = by_rate.min(MAX_RESERVATIONS.saturating_sub(self.count(standing)));
            // What idle gateways leave is shared again at the next grant.
            grant.promise_credit = room.div_ceil(self.reports.len().max(1)) as u32;
        }
        let own = self.reports.get(&id).map(|it| it.run);
        let is_orphan = |run: &&Run| {
            let able_at = self.able_at.get(run).unwrap_or(&self.began);
            now >= *able_at + ORPHANED_AFTER && Some(**run) != own
        };
        let orphans = Vec::from_iter(standing.keepers.iter().filter(is_orphan));
        // Gateways begin at different ones, and move on with each block.
        let turn = id + self.unapplied.back().map_or(0, |it| it.height);
        let place = turn.checked_rem(orphans.len() as u64);
        grant.orphan = place.map_or(0, |it| *orphans[it as usize]);
    }

    fn count(&self, standing: &Standing) -> usize {
        standing.count + self.unapplied.iter().map(|it| it.promises).sum::<usize>()
    }
}
