//! Tells a resume of every block on this disk. A killed replica's last ones are only in its log.

use anyhow::{Context, Result};
use tally_api::pb::HeldBlocks;
use tally_consensus::Position;
use tally_files::is_damage;
use tally_ledger::Ledger;
use tally_proof::Verifier;
use tally_protocol::Header;

use super::Restore;
use crate::{LoggedBlocks, machine::Tip};

impl Restore {
    /// Blocks on the disk. It is exact only while the replica waits, with its log closed.
    pub(super) fn held_blocks(&self, heights: &[u64]) -> Result<HeldBlocks> {
        let running = self.driver.get().map(|it| it.tip.borrow().clone());
        let tip = running.clone().or_else(|| self.first_tip.upgrade());
        let tip = tip.context("it is starting: run this again")?;
        let (mut logged, last, is_damaged) = match self.replay_after(&tip) {
            Ok((logged, last)) => (logged, last, false),
            // The log may have been purged meanwhile.
            Err(_) if running.is_some() => (Vec::new(), None, false),
            Err(error) if self.disk().is_damaged || error.downcast_ref().is_some_and(is_damage) => {
                (Vec::new(), None, true)
            }
            Err(error) => return Err(error.context("its log cannot be read")),
        };
        if is_damaged || self.disk().is_damaged {
            // No replay shows its last blocks, but the last one that it served stands for them.
            let end = logged
                .last()
                .map_or(0, |it| it.height)
                .max(self.blocks.height());
            let served = self.last_block.header().map(|it| it.header);
            logged.extend(served.filter(|it| it.restored_ms == self.chain().0 && it.height > end));
        }
        let blocks = self.blocks.clone().with_logged(logged);
        let held = blocks.held(heights);
        Ok(HeldBlocks {
            last_term: last.max(tip.position).map_or(0, |it| it.term),
            is_damaged,
            ..held.context("its newest block cannot be read")?
        })
    }

    /// The blocks that the log makes, and where it ends.
    fn replay_after(&self, tip: &Tip) -> Result<(Vec<Header>, Option<Position>)> {
        let (data, bodies) = (self.folder.data_dir(), &self.bodies);
        let logged = LoggedBlocks::after(&data, bodies, tip.header.height, tip.position)?;
        if logged.height <= self.blocks.height() {
            return Ok((Vec::new(), logged.last));
        }
        let verifier = Verifier::new(self.folder.genesis().clone());
        let made = logged.replay(bodies, Ledger::from_view(tip.view.clone()), &verifier)?;
        let headers = made.into_iter().map(|(_, header)| header);
        Ok((headers.collect(), logged.last))
    }
}
