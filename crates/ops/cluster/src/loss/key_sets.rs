//! Fits the heights at which replaced attestation keys ended to the chain after a loss.
//!
//! Those heights are of the lost chain. The new one may have needed the old keys for longer, or may
//! be so much shorter that they would prove blocks which are yet to be made.

use anyhow::{Context, Result};
use tally_protocol::{Charter, Directive, LIFETIME_BLOCKS};
use tally_recovery::Holdings;

use crate::Operator;

impl Operator {
    /// The disks may hold blocks that were made with keys which the newest charter ends earlier. If
    /// so, this signs another, which the resume then orders.
    pub(super) fn keep_blocks_proved<'a>(
        &self,
        disks: impl Iterator<Item = &'a Holdings> + Clone,
    ) -> Result<()> {
        // A few more may have been on their way to the disks.
        let newest = disks.clone().map(Holdings::height).max().unwrap_or(0) + LIFETIME_BLOCKS;
        let in_force = self.keyring().keys();
        let mut next = Charter::clone(&in_force);
        for (place, set) in next.key_sets.iter_mut().enumerate() {
            let ends = disks
                .clone()
                .filter_map(|it| it.blocks.key_set_ends.get(place));
            let used_until = ends.copied().fold(newest, u64::min);
            set.last_height = set.last_height.map(|last| last.max(used_until));
        }
        if next == *in_force {
            return Ok(());
        }
        next.serial = self.latest_serial()? + 1;
        self.key_record(|record| record.serial = record.serial.max(next.serial))?;
        let signed = self.sign(Directive::Charter(next.into()))?.to_charter();
        self.keyring().adopt(&signed.context("it is a charter")?)?;
        self.folder().save_charter()
    }

    /// Call it once the new chain holds the newest charter.
    pub(super) async fn end_old_keys_at_the_tip(&self) -> Result<()> {
        let charter = self.keyring().keys();
        let Some(last) = charter
            .key_sets
            .iter()
            .filter_map(|it| it.last_height)
            .max()
        else {
            return Ok(());
        };
        if last > self.rules(&[]).await?.height {
            self.amend_charter(|_| Ok(())).await?;
        }
        Ok(())
    }
}
