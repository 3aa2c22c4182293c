//! What every replica notes of the blocks that it applies, so that it can go on from them if it is
//! elected. Monotonic clocks are never compared between replicas.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tally_protocol::{ChainTime, FIRST_VERSION, Genesis, Header, LIFETIME_BLOCKS};

use super::Outage;
use crate::wire::Reckoning;

/// Taken off the reckoned chain clock with each block, so that a fast crystal does not add up.
const DRIFT_MS_PER_BLOCK: u64 = 1;

#[derive(Clone, Debug)]
pub struct Timeline {
    pub(super) genesis: Genesis,
    pub(super) last: Header,
    /// When the last block's close was seen committed, which is after it was made.
    pub(super) seen_at: Duration,
    /// The least that the chain clock read at `seen_at`. The last header alone would say less if
    /// its close was slow to arrive.
    reckoned_ms: u64,
    /// `reckoned_ms` rests on a close of this replica's own or on a peer's reckoning, with no leap
    /// since. A block alone will not do: its close may have lain in a log through a whole outage.
    is_live: bool,
    /// The intervals that the last `LIFETIME_BLOCKS` headers promised, as far as they are known.
    pub(super) promises: BTreeMap<u64, Duration>,
    /// The first height known to follow version 2.
    pub(super) paced_from: Option<u64>,
}

impl Timeline {
    /// Starts at a header from a checkpoint, or at genesis.
    pub fn new(now: Duration, genesis: Genesis, header: Header, paced_from: Option<u64>) -> Self {
        let mut timeline = Self {
            genesis,
            last: header.clone(),
            seen_at: now,
            reckoned_ms: 0,
            is_live: false,
            promises: BTreeMap::new(),
            paced_from,
        };
        timeline.handle_block(now, header, paced_from);
        timeline
    }

    /// Takes the next block.
    pub fn handle_block(&mut self, seen_at: Duration, header: Header, paced_from: Option<u64>) {
        let reckoned_ms = match header.version {
            FIRST_VERSION => 0,
            _ if self.counts_from_its_start() => 0,
            _ => self.reckon(seen_at).saturating_sub(DRIFT_MS_PER_BLOCK),
        };
        self.reckoned_ms = reckoned_ms.max(self.genesis.clock_at(&header));
        // What it has measured from before a leap says nothing of how old the block after it is.
        self.is_live &= header.clock().leaps() == self.last.clock().leaps();
        self.handle_promise(&header);
        (self.last, self.seen_at) = (header, seen_at);
        self.paced_from = paced_from;
        self.promises = self.promises.split_off(binding(self.last.height).start());
    }

    /// The last block is this replica's own.
    pub fn handle_own_close(&mut self, closed_at: Duration) {
        let waited = self.seen_at.saturating_sub(closed_at).as_millis() as u64;
        self.go_live(self.last.clock_ms + waited);
    }

    /// A peer has just said what the chain clock reads.
    pub fn handle_reckoning(&mut self, now: Duration, reckoning: Reckoning) {
        if let Outage::Measured(age) = Outage::since(self.last.clock(), [reckoning]) {
            if self.counts_from_its_start() {
                self.seen_at = self.seen_at.max(now.saturating_sub(age));
            }
            let age_when_seen = age.saturating_sub(now.saturating_sub(self.seen_at));
            self.go_live(self.last.clock_ms + age_when_seen.as_millis() as u64);
        }
    }

    /// Only once, or replicas would pass the gain of the fastest crystal round for ever.
    fn go_live(&mut self, when_seen_ms: u64) {
        if !self.is_live && self.last.version != FIRST_VERSION {
            (self.is_live, self.reckoned_ms) = (true, self.reckoned_ms.max(when_seen_ms));
        }
    }

    pub fn last(&self) -> &Header {
        &self.last
    }

    pub fn height(&self) -> u64 {
        self.last.height
    }

    /// The last block's date.
    pub fn date_ms(&self) -> u64 {
        self.last.time_ms
    }

    /// Blocks from before the start whose promises still bind. Each that is not handed to
    /// [`handle_promise`](Self::handle_promise) counts as having promised the longest interval.
    pub fn unknown_promises(&self) -> impl Iterator<Item = u64> {
        binding(self.last.height).filter(|height| !self.promises.contains_key(height))
    }

    pub fn handle_promise(&mut self, header: &Header) {
        let interval = Duration::from_millis(header.interval_ms.into());
        self.promises.insert(header.height, interval);
    }

    /// `None` until this process has followed a chain clock that keeps time.
    pub fn reckoning(&self, now: Duration) -> Option<Reckoning> {
        (self.is_live && self.last.version != FIRST_VERSION).then(|| Reckoning {
            since_ms: self.reckoned_ms,
            now_ms: self.reckon(now),
        })
    }

    /// How far the chain clock has moved since the last block. Only across a restart does that take
    /// the `outage`, which is what the replicas' uptimes say. `None` if it is needed and absent.
    pub(super) fn elapsed_ms(&self, now: Duration, outage: Option<Outage>) -> Option<u64> {
        let (last_ms, reckoned_ms) = (self.genesis.clock_at(&self.last), self.reckon(now));
        let now_ms = match outage {
            _ if !self.needs_outage() => reckoned_ms,
            None => return None,
            Some(Outage::Measured(length)) => reckoned_ms.max(last_ms + length.as_millis() as u64),
            Some(Outage::Unmeasured) => ChainTime::from(reckoned_ms).after_a_leap().into(),
        };
        Some(now_ms - last_ms)
    }

    /// No deadline or window is older than the first block, and version 1 counts both in blocks.
    pub fn needs_outage(&self) -> bool {
        !self.is_live && self.last.height > 0 && self.last.version != FIRST_VERSION
    }

    /// Only the first leader's start sets the chain clock going. This replica's may be long before it.
    fn counts_from_its_start(&self) -> bool {
        !self.is_live && self.last.height == 0
    }

    fn reckon(&self, now: Duration) -> u64 {
        let passed = now.as_millis().saturating_sub(self.seen_at.as_millis());
        self.reckoned_ms.saturating_add(passed as u64)
    }
}

/// The blocks whose promises bind the one after `height`.
pub(super) fn binding(height: u64) -> RangeInclusive<u64> {
    (height + 1).saturating_sub(LIFETIME_BLOCKS)..=height
}
