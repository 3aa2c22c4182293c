//! All that a mirror decides: whom it follows, when it serves, and when its copy is of a lost chain.
//!
//! It does no I/O and reads no clock. A mirror never judges freshness by itself. It borrows what is
//! left of a serving replica's lease on one header, so its answers are no older than a replica's.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tally_protocol::{Hash, Header};
use tally_timing::{Distance, HICCUP, RETRY_PAUSE, ZONE_ROUND_TRIP};

use crate::{machine::Permit, rules::FRESH_FOR};

pub const ASK_EVERY: Duration = HICCUP;
/// A source that lacks more blocks than this is left. One block is only a race.
const SOURCE_LAG: u64 = 1;
/// An answer about an older block is passed over.
const REMEMBERED_HASHES: usize = 64;

/// The replicas serve a history that lacks the mirror's tip.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("this mirror holds blocks that the ledger has lost")]
pub struct LeftBehind;

/// A serving replica's tip, whose proof the caller has checked.
#[derive(Clone)]
pub struct Lease {
    pub tip: Header,
    /// How much longer the replica itself could serve it.
    pub time_left: Duration,
    pub is_leaders: bool,
}

/// When a lease was asked for, and the mirror's height then.
#[derive(Clone, Copy)]
pub struct Question {
    at: Duration,
    height: u64,
}

pub struct Mirror {
    /// Among the mirrors, which spreads them over the replicas.
    index: u32,
    tip: Header,
    /// Of the tip and the blocks before it, newest first.
    hashes: VecDeque<Hash>,
    /// Leases on blocks that the tip has not reached.
    awaited: Vec<Awaited>,
    fresh_until: Duration,
    replicas: BTreeMap<u32, Replica>,
    source: Option<u32>,
    is_left_behind: bool,
}

struct Awaited {
    height: u64,
    hash: Hash,
    until: Duration,
}

#[derive(Default)]
struct Replica {
    distance: Distance,
    /// `None` unless it served at its last answer.
    height: Option<u64>,
    heard_at: Duration,
    leads: bool,
    rests_until: Duration,
}

impl Mirror {
    pub fn new(index: u32, tip: Header) -> Self {
        Self {
            index,
            hashes: [tip.hash()].into(),
            tip,
            awaited: Vec::new(),
            fresh_until: Duration::ZERO,
            replicas: BTreeMap::new(),
            source: None,
            is_left_behind: false,
        }
    }

    pub fn leader(&self) -> Option<u32> {
        let leads = |(_, it): &(_, &Replica)| it.leads && it.height.is_some();
        self.replicas.iter().find(leads).map(|(index, _)| *index)
    }

    /// Call it before the question leaves.
    pub fn ask(&self, now: Duration) -> Question {
        let height = self.tip.height;
        Question { at: now, height }
    }

    /// `lease` is `None` if the replica refused, or did not answer.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        replica: u32,
        asked: Question,
        lease: Option<Lease>,
    ) {
        // One that a resume has left behind may serve for a few seconds more.
        let lease = lease.filter(|it| it.tip.restored_ms >= self.tip.restored_ms);
        let known = self.replicas.entry(replica).or_default();
        known.height = lease.as_ref().map(|it| it.tip.height);
        let Some(Lease {
            tip,
            time_left,
            is_leaders,
        }) = lease
        else {
            return;
        };
        known.distance.observe(now - asked.at);
        (known.heard_at, known.leads) = (now, is_leaders);

        let is_later = (tip.restored_ms, tip.clock_ms) > (self.tip.restored_ms, self.tip.clock_ms);
        self.is_left_behind |= is_later && tip.height <= self.tip.height;
        // A lease on an ancestor says nothing of the blocks after it, which a rollback may have lost.
        if tip.height >= asked.height {
            self.awaited.retain(|it| it.until > now);
            self.awaited.push(Awaited {
                height: tip.height,
                hash: tip.hash(),
                until: asked.at + time_left.min(FRESH_FOR),
            });
            self.confirm();
        }
    }

    /// Reads are now answered from `tip`, which descends from the last.
    pub fn handle_tip(&mut self, tip: Header) {
        assert!(tip.height > self.tip.height, "a mirror's tip only rises");
        if tip.height > self.tip.height + 1 {
            self.hashes.clear();
        }
        self.hashes.push_front(tip.hash());
        self.hashes.truncate(REMEMBERED_HASHES);
        self.tip = tip;
        self.confirm();
    }

    /// A stream from `replica` has ended, or brought what does not check.
    pub fn handle_failure(&mut self, now: Duration, replica: u32) {
        self.replicas.entry(replica).or_default().rests_until = now + RETRY_PAUSE;
    }

    /// The replica to take blocks and the feed from: a near one that is well, and if possible not the
    /// leader, whose link is the busiest.
    pub fn poll_source(&mut self, now: Duration) -> Result<Option<u32>, LeftBehind> {
        if self.is_left_behind {
            return Err(LeftBehind);
        }
        let highest = self.highest();
        let is_well = |it: &Replica| {
            it.height
                .is_some_and(|height| height + SOURCE_LAG >= highest)
                && now <= it.heard_at + ASK_EVERY + HICCUP + it.distance.round_trip()
        };
        let well = || self.replicas.iter().filter(|(_, it)| is_well(it));
        let nearest = well().map(|(_, it)| it.distance.round_trip()).min();
        let rank = |&(&replica, it): &(&u32, &Replica)| {
            let is_source = self.source == Some(replica);
            let slack = ZONE_ROUND_TRIP * (1 + u32::from(is_source));
            let is_far = it.distance.round_trip() > nearest.unwrap_or_default() + slack;
            let turn = (replica + self.index) as usize % self.replicas.len();
            (now < it.rests_until, is_far, it.leads, !is_source, turn)
        };
        self.source = well().min_by_key(rank).map(|it| *it.0).or(self.source);
        Ok(self.source)
    }

    pub fn permit(&self) -> Permit {
        let until = Some(self.fresh_until).filter(|_| !self.is_left_behind);
        Permit::until(until.unwrap_or_default(), self.tip.height, self.highest())
    }

    pub fn source(&self) -> Option<u32> {
        self.source
    }

    pub fn blocks_behind(&self) -> u64 {
        self.highest().saturating_sub(self.tip.height)
    }

    /// The highest block that a replica serves.
    pub fn highest(&self) -> u64 {
        let heights = self.replicas.values().filter_map(|it| it.height);
        heights.max().unwrap_or(0)
    }

    fn confirm(&mut self) {
        let height = self.tip.height;
        for reached in self.awaited.extract_if(.., |it| it.height <= height) {
            match self.hashes.get((height - reached.height) as usize) {
                Some(own) if *own == reached.hash => {
                    self.fresh_until = self.fresh_until.max(reached.until)
                }
                Some(_) => self.is_left_behind = true,
                None => {}
            }
        }
    }
}
