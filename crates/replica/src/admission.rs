//! Whether the leader takes another entry.

use std::{collections::VecDeque, time::Duration};

/// Room for one block filling while another is applied, at 500,000 transactions a second.
const MAX_UNATTESTED_BYTES: usize = 128 << 20;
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
        let patience = self.block_interval + MAX_UNATTESTED_AGE;
        let is_overdue = |oldest: &Load| now > oldest.since + patience;
        if unattested >= MAX_UNATTESTED_BYTES || self.blocks.front().is_some_and(is_overdue) {
            return Err(Overload);
        }
        match self.blocks.back_mut() {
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
