//! Whether the leader takes another entry.

use std::{collections::VecDeque, time::Duration};

/// A block is full once it holds this much for each second of its interval: 700,000 transactions.
const MAX_BYTES_PER_SECOND: f64 = 320e6;
/// The bytes of this many full blocks may await a proof: one filling while another is applied. If
/// one block could take them all, the next would be empty, and the ledger would idle through it.
const MAX_UNATTESTED_BLOCKS: usize = 2;
/// On slow machines that many bytes would outlive their transactions, so age is limited too.
const MAX_UNATTESTED_AGE: Duration = Duration::from_secs(2);

/// Bounds the work between admission and a block proof, in one term. That spans the log, the
/// network and a majority's ledgers, so whichever of them is slowest sets the pace.
#[derive(Debug)]
pub struct Admission {
    block_interval: Duration,
    open_height: u64,
    /// The unattested blocks that hold any entry, oldest first.
    blocks: VecDeque<Load>,
}

#[derive(Debug)]
struct Load {
    height: u64,
    bytes: usize,
    since: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overload;

impl Admission {
    pub fn new(block_interval: Duration, open_height: u64) -> Self {
        Self {
            block_interval,
            open_height,
            blocks: VecDeque::new(),
        }
    }

    pub fn admit(&mut self, now: Duration, bytes: usize) -> Result<(), Overload> {
        let unattested: usize = self.blocks.iter().map(|load| load.bytes).sum();
        let full_block = (MAX_BYTES_PER_SECOND * self.block_interval.as_secs_f64()) as usize;
        let patience = self.block_interval + MAX_UNATTESTED_AGE;
        let is_overdue = |oldest: &Load| now > oldest.since + patience;
        if unattested >= MAX_UNATTESTED_BLOCKS * full_block
            || self.blocks.front().is_some_and(is_overdue)
        {
            return Err(Overload);
        }
        match self.blocks.back_mut() {
            Some(open) if open.height == self.open_height && open.bytes >= full_block => {
                return Err(Overload);
            }
            Some(open) if open.height == self.open_height => open.bytes += bytes,
            _ => self.blocks.push_back(Load {
                height: self.open_height,
                bytes,
                since: now,
            }),
        }
        Ok(())
    }

    pub fn handle_sealed(&mut self) {
        self.open_height += 1;
    }

    pub fn handle_attested(&mut self, height: u64) {
        self.blocks.retain(|load| load.height > height);
    }
}
