//! Fits the heights at which replaced attestation keys ended to the chain after a loss.
//!
//! Those heights are of the lost chain. The kept blocks may have needed the old keys for longer, or
//! may be so few that those keys would prove blocks which are yet to be made.

use anyhow::{Context, Result};
use tally_protocol::{Charter, Directive};
use tally_recovery::Holdings;

use crate::Operator;

impl Operator {
    /// Signs a charter in which replaced keys prove all that they did on the stopped `disks`, and
    /// nothing above `height`, the last kept block. The replicas get it with the decision, so the
    /// present keys prove every later block, and whoever hears of one hears of this charter.
    pub(super) fn end_old_keys_by<'a>(
        &self,
        height: u64,
        disks: impl Iterator<Item = &'a Holdings> + Clone,
    ) -> Result<()> {
        let in_force = self.keyring().keys();
        let mut next = Charter::clone(&in_force);
        for (place, set) in next.key_sets.iter_mut().enumerate() {
            let ends = disks
                .clone()
                .filter_map(|it| it.blocks.key_set_ends.get(place));
            let used_until = ends.copied().fold(height, u64::min);
            set.last_height = set.last_height.map(|last| last.max(used_until));
        }
        next.end_broken_sets(height);
        if next == *in_force {
            return Ok(());
        }
        next.serial = self.latest_serial()? + 1;
        self.key_record(|record| record.serial = record.serial.max(next.serial))?;
        let signed = self.sign(Directive::Charter(next.into()))?.to_charter();
        self.keyring().adopt(&signed.context("it is a charter")?)?;
        self.folder().save_charter()
    }
}
