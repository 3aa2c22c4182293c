//! When the leader closes a block, and what the close says.

use std::{collections::BTreeMap, time::Duration};

use tally_protocol::{Close, FIRST_VERSION, LIFETIME_BLOCKS, Pace};
use tally_timing::{HICCUP, READING_LIFE, ZONE_ROUND_TRIP};

use super::{Outage, Timeline, timeline::binding};

/// A lifetime of blocks lasts this many times the pool's wait.
const MARGIN: f64 = 1.2;
/// A silent pool counts as a wait of this many times its silence so far, so that a dispatcher's
/// restart stretches nothing, and a real outage soon stretches blocks fully.
const WAIT_PER_SILENCE: u32 = 3;

/// A new leader's first block stays open for the batches that the last one never stored, which would
/// else wait a whole interval more. It waits this long for the first, and then for those that come
/// from another zone or through a follower.
const FIRST_BATCH_WAIT: Duration = HICCUP;
const OTHER_BATCHES_WAIT: Duration = ZONE_ROUND_TRIP.saturating_mul(2);

/// How long a payment waits for the pool, as the gateways report it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PoolWait {
    Quoted(Duration),
    Silent,
}

/// Closes the blocks of one unbroken time as leader, never sooner than any header has promised.
///
/// It counts from when the last leader's close was seen committed, and its own closes from their
/// proposal, so that the time a commit takes is not added to every block.
#[derive(Debug)]
pub struct Closer {
    /// As it stood at the election, but for news of an upgrade.
    timeline: Timeline,
    /// Of the last close.
    height: u64,
    closed_at: Duration,
    /// When each block that is not applied yet was closed.
    unapplied: BTreeMap<u64, Duration>,
    /// No close comes sooner.
    ready_at: Duration,
    /// The chain clock's advance up to `closed_at` that no close has carried yet.
    carried_ms: u64,
    promises: BTreeMap<u64, Duration>,
    /// Since when the pool has been silent or too slow for the shortest blocks. A promise binds 60
    /// blocks, so a wait is believed only once it has outlasted the leaving of a sick node.
    behind_since: Option<Duration>,
}

impl Closer {
    /// Every close that was ever proposed is in `timeline`, or will never commit. `None` if the
    /// chain clock needs the `outage`, and that is not known yet.
    pub fn new(now: Duration, timeline: &Timeline, outage: Option<Outage>) -> Option<Self> {
        let since_seen = (now.as_millis() - timeline.seen_at.as_millis()) as u64;
        let mut promises = timeline.promises.clone();
        let longest = timeline.genesis.longest_interval();
        if timeline.last.version != FIRST_VERSION {
            promises.extend(timeline.unknown_promises().map(|height| (height, longest)));
        }
        Some(Self {
            height: timeline.height(),
            closed_at: timeline.seen_at,
            unapplied: BTreeMap::new(),
            ready_at: now + FIRST_BATCH_WAIT,
            carried_ms: timeline.elapsed_ms(now, outage)? - since_seen,
            promises,
            behind_since: None,
            timeline: timeline.clone(),
        })
    }

    /// Call it as blocks are applied, to learn of an upgrade and to date this leader's own.
    pub fn handle_applied(&mut self, timeline: &mut Timeline) {
        if let Some(closed_at) = self.unapplied.remove(&timeline.height()) {
            timeline.handle_own_close(closed_at);
        }
        self.timeline.paced_from = timeline.paced_from;
    }

    pub fn handle_batch(&mut self, now: Duration) {
        self.ready_at = self.ready_at.min(now + OTHER_BATCHES_WAIT);
    }

    /// The height of the last close.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// The least time for which the open block stays open.
    pub fn interval(&self) -> Duration {
        let genesis = &self.timeline.genesis;
        match self.is_paced() {
            true => (self.promises.values().copied()).fold(genesis.shortest_interval(), Ord::max),
            false => genesis.reclaim_block(),
        }
    }

    pub fn due_at(&self) -> Duration {
        self.ready_at.max(self.closed_at + self.interval())
    }

    /// Closes the open block, which is dated `time_ms`.
    pub fn close(&mut self, now: Duration, time_ms: u64, pool: PoolWait) -> Close {
        // Whole milliseconds of the clock, not of the difference, so that no remainder is lost.
        let passed_ms = (now.as_millis() - self.closed_at.as_millis()) as u64;
        let elapsed_ms = passed_ms.saturating_add(std::mem::take(&mut self.carried_ms));
        let interval_ms = self.promise(now, pool).as_millis() as u32;
        // A block of version 1 has no pace.
        let pace = self.is_paced().then_some(Pace {
            elapsed_ms,
            interval_ms,
        });
        (self.height, self.closed_at) = (self.height + 1, now);
        self.unapplied.insert(self.height, now);
        let promised = Duration::from_millis(pace.map_or(0, |pace| pace.interval_ms.into()));
        self.promises.insert(self.height, promised);
        self.promises = self.promises.split_off(binding(self.height).start());
        Close { time_ms, pace }
    }

    fn promise(&mut self, now: Duration, pool: PoolWait) -> Duration {
        let (genesis, blocks) = (&self.timeline.genesis, LIFETIME_BLOCKS as u32);
        let shortest = genesis.shortest_interval();
        let quoted = match pool {
            PoolWait::Quoted(wait) => Some(wait.mul_f64(MARGIN) / blocks),
            PoolWait::Silent => None,
        };
        if quoted.is_some_and(|interval| interval <= shortest) {
            self.behind_since = None;
            return shortest;
        }
        let behind_for = now - *self.behind_since.get_or_insert(now);
        // The trouble may be older than this leader.
        let last = self.promises.get(&self.height).copied().unwrap_or_default();
        let wanted = match quoted {
            Some(interval) if behind_for >= 2 * READING_LIFE => interval,
            Some(interval) => interval.min(last),
            None => last.max(behind_for * WAIT_PER_SILENCE / blocks),
        };
        wanted.clamp(shortest, genesis.longest_interval())
    }

    fn is_paced(&self) -> bool {
        (self.timeline.paced_from).is_some_and(|from| self.height + 1 >= from)
    }
}
