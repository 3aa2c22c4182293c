//! Following the chain, and the jobs that wait for it.

use std::ops::RangeBounds;
use std::time::Duration;

use tally_protocol::{BlockPath, CheckedHeader, ProofError};

use super::chain::References;
use super::job::{Check, Stage};
use super::{Dispatcher, JobKey, Output, Time};

impl Dispatcher {
    /// The block that proofs are bound to.
    pub fn height(&self) -> Option<u64> {
        self.chain.tip().map(|tip| tip.height)
    }

    /// Any replica's header, in any order. `false` if it is news that does not follow the chain as
    /// it is known here: then call [`handle_start`](Self::handle_start) with it.
    #[must_use]
    pub fn handle_header(&mut self, now: Time, header: &CheckedHeader) -> bool {
        let known = self.chain.push(header);
        self.chain_moved(now);
        known
    }

    /// Takes up the chain at `header`. `before` is the block before it under the block `under`,
    /// which is no earlier than `header`; or block 0 itself, if that is the header.
    pub fn handle_start(
        &mut self,
        now: Time,
        header: &CheckedHeader,
        before: &BlockPath,
        under: &CheckedHeader,
    ) -> Result<(), ProofError> {
        if !self.chain.push(header) {
            self.chain = References::starting_at(header, before, under)?;
            self.proofs.clear();
        }
        self.chain_moved(now);
        Ok(())
    }

    /// What came of [`Output::FetchPath`]: the path and the block that it is under, or nothing.
    pub fn handle_path(
        &mut self,
        now: Time,
        block: u64,
        found: Option<(BlockPath, CheckedHeader)>,
    ) {
        // After a failure, the next tick asks again.
        if self.chain.learn_path(block, found) {
            self.unpark(now, block..=block);
        }
    }

    /// A proof waits up to this long for its block. Each header says so anew.
    pub fn handle_block_interval(&mut self, interval: Duration) {
        self.block_interval = interval;
    }

    fn chain_moved(&mut self, now: Time) {
        if let Some(tip) = self.chain.tip() {
            let height = tip.height;
            self.handle_block_interval(Duration::from_millis(tip.interval_ms.into()));
            self.unpark(now, height..=height);
        }
    }

    pub(super) fn park(&mut self, key: JobKey, is_held: bool) {
        let anchor = self.jobs[&key].job.anchor_height.unwrap_or(0);
        self.set_stage(key, Stage::Parked { anchor, is_held });
        self.fetch_path(anchor);
    }

    /// Lets the jobs with these anchors go on, if they can be bound now.
    pub(super) fn unpark(&mut self, now: Time, anchors: impl RangeBounds<u64>) {
        let anchors: Vec<_> = self.parked.range(anchors).map(|(it, _)| *it).collect();
        for anchor in anchors {
            let can_bind = |key: &&JobKey| self.chain.can_bind(self.jobs[*key].job.anchor_height);
            let waiting = self.parked[&anchor].values();
            for key in Vec::from_iter(waiting.filter(can_bind).copied()) {
                let entry = &self.jobs[&key];
                if entry.check == Check::Wanted {
                    self.unchecked.push_back(key);
                }
                match entry.stage {
                    Stage::Parked { is_held: true, .. } => self.set_stage(key, Stage::Held),
                    _ => self.start_or_queue(now, key),
                }
            }
            if self.parked.contains_key(&anchor) {
                self.fetch_path(anchor);
            }
        }
        self.send_checks(now);
    }

    fn fetch_path(&mut self, block: u64) {
        if self.chain.start_fetch(block) {
            self.outputs.push(Output::FetchPath { block });
        }
    }
}
