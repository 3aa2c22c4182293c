//! Fits the heights at which replaced attestation keys ended to the chain after a loss.
//!
//! Those heights are of the lost chain. The new one may have needed the old keys for longer, or may
//! be so much shorter that they would prove blocks which are yet to be made.

use anyhow::{Context, Result};
use tally_node::disks::Holdings;
use tally_protocol::{Charter, Directive, LIFETIME_BLOCKS};

use crate::Operator;

impl Operator {
    /// The first block that each ended set of keys no longer proves.
    pub(super) fn heights_past_old_keys(&self) -> Vec<u64> {
        let charter = self.genesis().keys();
        let ends = charter.key_sets.iter().filter_map(|set| set.last_height);
        ends.map(|last| last + 1).collect()
    }

    /// Rolled-back replicas make blocks with the keys that they had then, until they hear of the
    /// newest charter. If that voids any, this signs another, which the resume then orders.
    pub(super) fn keep_blocks_proved(&self, disks: &[Holdings]) -> Result<()> {
        let in_force = self.genesis().keys();
        let newest = disks.iter().map(Holdings::height).max().unwrap_or(0);
        let is_void = |height| disks.iter().any(|it| it.blocks.unproved.contains(&height));
        let mut next = Charter::clone(&in_force);
        for last in last_heights(&mut next).filter(|last| is_void(**last + 1)) {
            // A few more may have been on their way to the disks.
            *last = newest + LIFETIME_BLOCKS;
        }
        if next == *in_force {
            return Ok(());
        }
        next.serial = self.latest_serial()? + 1;
        self.key_record(|record| record.serial = record.serial.max(next.serial))?;
        let signed = self.sign(Directive::Charter(next.into()))?.to_charter();
        self.genesis().adopt(&signed.context("it is a charter")?)?;
        self.folder().save_charter()
    }

    /// Call it once the new chain holds the newest charter.
    pub(super) async fn end_old_keys_at_the_tip(&self) -> Result<()> {
        if self.heights_past_old_keys().is_empty() {
            return Ok(());
        }
        let tip = self.rules(&[]).await?.height;
        if self.heights_past_old_keys().iter().any(|it| *it > tip + 1) {
            self.amend_charter(|_| Ok(())).await?;
        }
        Ok(())
    }
}

fn last_heights(charter: &mut Charter) -> impl Iterator<Item = &mut u64> {
    (charter.key_sets.iter_mut()).filter_map(|set| set.last_height.as_mut())
}
