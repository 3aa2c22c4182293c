//! The one flow control: how many bytes each gateway may put into each block.
//!
//! Every stream gets the same share, so a busy gateway cannot crowd out a quiet one. The share
//! follows the time that full blocks take to get their proofs. That spans the log, the network and
//! a majority's ledgers, so whichever of them is slowest sets the pace, and no one disk does.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tally_timing::HICCUP;

/// Closed blocks that may await a proof: one on its way to the disks, one in the ledgers, and one
/// ready to follow it. Blocks then wait, so a stall makes no run of empty ones that ends lifetimes.
pub const MAX_UNPROVED_BLOCKS: usize = 3;
/// Shares are for a block of the shortest interval. The first carries 45,000 transactions a second.
const FIRST_SHARE: u64 = 2 << 20;
const LEAST_SHARE: u64 = 64 << 10;
/// For all busy streams together: about 180,000 transactions.
const MAX_BLOCK_BYTES: u64 = 64 << 20;

pub type StreamId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoCredit;

#[derive(Debug)]
pub struct Admission {
    shortest_interval: Duration,
    share: u64,
    streams: BTreeMap<StreamId, Stream>,
    /// The open block's share, and its interval.
    open: (u64, Duration),
    unproved: VecDeque<Closed>,
}

/// Totals since the stream opened.
#[derive(Debug, Default)]
struct Stream {
    received: u64,
    received_at_close: u64,
    credit: u64,
}

#[derive(Debug)]
struct Closed {
    height: u64,
    at: Duration,
    share: u64,
    interval: Duration,
    /// Only a block in which some stream used up its credit shows what the ledger can take.
    is_full: bool,
    busy_streams: u64,
}

impl Admission {
    pub fn new(shortest_interval: Duration, interval: Duration) -> Self {
        Self {
            shortest_interval,
            share: FIRST_SHARE,
            streams: BTreeMap::new(),
            open: (FIRST_SHARE, interval),
            unproved: VecDeque::new(),
        }
    }

    /// While closes wait, so does a new stream: else reconnecting would be a way to more credit.
    pub fn handle_opened(&mut self, id: StreamId) {
        let stream = Stream {
            credit: self.allowance() * u64::from(self.may_close()),
            ..Stream::default()
        };
        self.streams.insert(id, stream);
    }

    pub fn handle_ended(&mut self, id: StreamId) {
        self.streams.remove(&id);
    }

    /// An entry may begin while any credit is left, so that no entry is too long for a share.
    pub fn admit(&mut self, id: StreamId, bytes: usize) -> Result<(), NoCredit> {
        let stream = self.streams.get_mut(&id);
        let stream = stream
            .filter(|it| it.received < it.credit)
            .ok_or(NoCredit)?;
        stream.received += bytes as u64;
        Ok(())
    }

    pub fn credit(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(0, |stream| stream.credit)
    }

    pub fn may_close(&self) -> bool {
        self.unproved.len() < MAX_UNPROVED_BLOCKS
    }

    /// Renews every credit. The block after `height` will be open for `next_interval`.
    pub fn handle_closed(&mut self, now: Duration, height: u64, next_interval: Duration) {
        let (share, interval) = std::mem::replace(&mut self.open, (self.share, next_interval));
        let (mut is_full, mut busy_streams, allowance) = (false, 0, self.allowance());
        for stream in self.streams.values_mut() {
            is_full |= stream.received >= stream.credit.max(1);
            busy_streams += u64::from(stream.received > stream.received_at_close);
            stream.received_at_close = stream.received;
            // What a long entry took beyond its credit comes out of the next.
            let used = stream.received.min(stream.credit);
            stream.credit = stream.credit.max(used + allowance);
        }
        self.unproved.push_back(Closed {
            height,
            at: now,
            share,
            interval,
            is_full,
            busy_streams,
        });
    }

    /// A majority has signed every block up to `height`.
    pub fn handle_proved(&mut self, now: Duration, height: u64) {
        while let Some(block) = self.unproved.pop_front_if(|block| block.height <= height) {
            if block.is_full {
                // Just enough that closes wait for proofs, so that the slowest stage never idles.
                let wanted = block.interval * MAX_UNPROVED_BLOCKS as u32 + HICCUP / 2;
                let factor = wanted.div_duration_f64(now - block.at).clamp(0.25, 2.0);
                let most = MAX_BLOCK_BYTES / block.busy_streams.max(1);
                self.share = ((block.share as f64 * factor) as u64)
                    .min(most)
                    .max(LEAST_SHARE);
            }
        }
    }

    fn allowance(&self) -> u64 {
        let (share, interval) = self.open;
        let stretch = interval.div_duration_f64(self.shortest_interval);
        ((share as f64 * stretch) as u64).min(MAX_BLOCK_BYTES)
    }
}
