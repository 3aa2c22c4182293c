//! The one flow control: how many bytes each gateway may put into each block.
//!
//! Every stream gets the same share, so a busy gateway cannot crowd out a quiet one. The share
//! follows the time that blocks take to get their proofs. That spans the log, the network and
//! a majority's ledgers, so whichever of them is slowest sets the pace, and no one disk does.
//!
//! Less load does not shorten the way to a slow or distant disk. So the ledgers' queue is timed from
//! when a block is stored, and the log's own queue has a wider bound. See `journal/credit-and-delay.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use tally_timing::{HICCUP, STALL};

/// Closed blocks that may await a proof: one on its way to the disks, one in the ledgers, and one
/// ready to follow it. Blocks then wait, so a stall makes no run of empty ones that ends lifetimes.
pub const MAX_UNPROVED_BLOCKS: usize = 3;
/// Shares are for a block of the shortest interval. The first carries 45,000 transactions a second.
const FIRST_SHARE: u64 = 2 << 20;
/// The first shares of all gateways together, which carry a spike of 170,000 twice over.
const FIRST_BLOCK_BYTES: u64 = 16 << 20;
const LEAST_SHARE: u64 = 64 << 10;
/// For all busy streams together: about 180,000 transactions.
const MAX_BLOCK_BYTES: u64 = 64 << 20;

pub type StreamId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoCredit;

#[derive(Debug)]
pub struct Admission {
    shortest_interval: Duration,
    /// The open block's.
    interval: Duration,
    /// What a new leader starts from, and what it comes back to after a hiccup.
    first_share: u64,
    share: u64,
    streams: BTreeMap<StreamId, Stream>,
    unproved: VecDeque<Closed>,
    /// In a simulation, each byte stands for so many.
    pub scale: u64,
}

/// Totals since the stream opened.
#[derive(Debug, Default)]
struct Stream {
    received: u64,
    received_at_close: u64,
    /// The open block's share counts from here.
    base: u64,
    credit: u64,
}

#[derive(Debug)]
struct Closed {
    height: u64,
    at: Duration,
    /// From then until a majority had stored it.
    in_log: Duration,
    interval: Duration,
    /// The most that one stream put into it, scaled to the shortest interval.
    used_share: f64,
    /// The mean of that over this block and those that it queued behind.
    queued_share: f64,
    busy_streams: u64,
}

impl Admission {
    pub fn new(shortest_interval: Duration, interval: Duration, gateways: usize) -> Self {
        let first_share = first_share(gateways);
        Self {
            shortest_interval,
            interval,
            first_share,
            share: first_share,
            streams: BTreeMap::new(),
            unproved: VecDeque::new(),
            scale: 1,
        }
    }

    /// While closes wait, so does a new stream: else reconnecting would be a way to more credit.
    pub fn handle_opened(&mut self, id: StreamId) {
        // There may be more streams than the register has gateways.
        let first_share = first_share(self.streams.len() + 1).min(self.first_share);
        if self.share == mem::replace(&mut self.first_share, first_share) {
            self.share = first_share;
        }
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
        stream.received += bytes as u64 * self.scale;
        Ok(())
    }

    pub fn credit(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(0, |it| it.credit / self.scale)
    }

    pub fn may_close(&self) -> bool {
        self.unproved.len() < MAX_UNPROVED_BLOCKS
    }

    /// Renews every credit. The block after `height` will be open for `next_interval`.
    pub fn handle_closed(&mut self, now: Duration, height: u64, next_interval: Duration) {
        let (mut most, mut busy_streams) = (0, 0);
        for stream in self.streams.values_mut() {
            let used =
                stream.received - mem::replace(&mut stream.received_at_close, stream.received);
            (most, busy_streams) = (most.max(used), busy_streams + u64::from(used > 0));
            // What a long entry took beyond its credit comes out of the next.
            stream.base = stream.received.min(stream.credit);
        }
        let used_share = most as f64 / self.stretch();
        let ahead: f64 = self.unproved.iter().map(|block| block.used_share).sum();
        self.unproved.push_back(Closed {
            height,
            at: now,
            in_log: Duration::ZERO,
            interval: self.interval,
            used_share,
            queued_share: (ahead + used_share) / (self.unproved.len() + 1) as f64,
            busy_streams,
        });
        self.interval = next_interval;
        self.raise_credits();
    }

    /// A majority has stored the close of the block at `height`.
    pub fn handle_stored(&mut self, now: Duration, height: u64) {
        if let Some(block) = self.unproved.iter_mut().find(|it| it.height == height) {
            block.in_log = now - block.at;
        }
    }

    /// A majority has signed every block up to `height`. True if that raises the credits.
    pub fn handle_proved(&mut self, now: Duration, height: u64) -> bool {
        let before = self.share;
        while let Some(block) = self.unproved.pop_front_if(|block| block.height <= height) {
            // Just enough that closes wait for proofs, so that the slowest stage never idles.
            let wanted = block.interval * MAX_UNPROVED_BLOCKS as u32 + HICCUP / 2;
            // A full log looks like a slow one, so only so much is excused that its queue is no stall.
            let excused = block.in_log.min(STALL / 2);
            let factor = (wanted + excused).div_duration_f64(now - block.at);
            let fitting = (block.used_share * factor.min(2.0)) as u64;
            let recovered = self.first_share.min((self.share as f64 * factor) as u64);
            let share = match factor {
                ..1.0 => self.share.min((block.queued_share * factor) as u64),
                // Far from any limit, so it forgets a hiccup even if nobody uses the share.
                2.0.. => self.share.max(fitting).max(recovered),
                _ => self.share.max(fitting),
            };
            let most = MAX_BLOCK_BYTES / block.busy_streams.max(1);
            self.share = share.min(most).max(LEAST_SHARE);
        }
        if self.share > before {
            self.raise_credits();
        }
        self.share > before
    }

    fn raise_credits(&mut self) {
        let allowance = self.allowance();
        for stream in self.streams.values_mut() {
            stream.credit = stream.credit.max(stream.base + allowance);
        }
    }

    fn allowance(&self) -> u64 {
        ((self.share as f64 * self.stretch()) as u64).min(MAX_BLOCK_BYTES)
    }

    fn stretch(&self) -> f64 {
        self.interval.div_duration_f64(self.shortest_interval)
    }
}

fn first_share(gateways: usize) -> u64 {
    (FIRST_BLOCK_BYTES / gateways.max(1) as u64).clamp(LEAST_SHARE, FIRST_SHARE)
}
