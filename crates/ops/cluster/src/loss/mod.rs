//! Going on after a restore that lost blocks, and the record of revocations that makes that safe.

mod beginning;
mod disks;
mod key_sets;

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tally_api::{
    charter_bytes,
    pb::{Disk, Loss, restore_client::RestoreClient},
};
use tally_node::{
    Peer,
    disks::{disks_to_replace, named_by},
};
use tally_protocol::{Directive, FIRST_VERSION, PublicKey};
use tally_timing::RESTART;

pub use self::disks::running_chain;
use crate::{Operator, directives::upgrade_after};

const RECORD: &str = "directives.json";
/// Outlasts the loading of a large checkpoint, the replay of the log after it, and an election.
const START_TIMEOUT: std::time::Duration = RESTART.saturating_mul(30);

/// What a chain must show, whichever of its blocks are lost.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    revoked: BTreeSet<PublicKey>,
    restored_ms: u64,
}

pub struct Resumed {
    pub revoked: BTreeSet<PublicKey>,
    /// Those whose disks were of another history, and are rebuilt from the others.
    pub replaced: Vec<Peer>,
}

impl Operator {
    /// Adds to the folder's own record of revoked keys.
    pub(crate) fn record_revoked(&self, keys: impl IntoIterator<Item = PublicKey>) -> Result<()> {
        self.amend(|record| record.revoked.extend(keys)).map(drop)
    }

    /// Has the replicas go on to a new chain, which records the loss and revokes again every key that
    /// this folder knows to be revoked, and `others`. Returns once they serve. Unless the loss
    /// `is_unnoticed`, they must be waiting for this.
    pub async fn resume_after_loss(
        &self,
        others: &[PublicKey],
        is_unnoticed: bool,
    ) -> Result<Resumed> {
        let folder = self.folder();
        let disks = disks::ask_every_member(folder).await?;
        if let Some((replica, _)) = disks.answers().find(|(_, disk)| disk.chain.is_none()) {
            bail!("replica-{replica} runs an older program: restart it with this one first");
        }
        ensure!(
            is_unnoticed || disks.need_resume(),
            "no replica is waiting after a loss of blocks, so nothing was done. If blocks are \
             lost all the same, give --unnoticed"
        );
        let mut heights = self.heights_past_old_keys();
        heights.extend(self.height_of_controls()?);
        let holdings = disks::holdings(folder, &disks, heights).await?;
        let replaced = disks_to_replace(&holdings)?;
        let kept = holdings.iter().filter(|it| replaced & 1 << it.replica == 0);
        let controls = self.controls_after_loss(kept.flat_map(|it| &it.blocks.found))?;

        self.keep_blocks_proved(&holdings)?;
        self.spend_first_start()?;
        let Record {
            revoked,
            restored_ms: time_ms,
        } = self.amend(|record| {
            record.revoked.extend(others);
            let earliest = disks.next_loss_ms().max(record.restored_ms + 1);
            record.restored_ms = tally_timing::unix_ms().max(earliest);
        })?;
        let members = || disks.0.keys().copied();
        let loss = Loss {
            time_ms,
            revoked: revoked.iter().flat_map(|key| key.0).collect(),
            members: members().map(|replica| 1 << replica).sum(),
            replaced,
            charter: charter_bytes(self.genesis()),
            was_doubted: false,
        };
        let announce = async |mut it: RestoreClient<_>| it.announce(loss.clone()).await;
        try_join_all(members().map(|it| disks::call(folder, it, &announce))).await?;

        let needed = async || {
            let shown = self.read_chain().await;
            if shown
                .is_ok_and(|it| it.tip.restored_ms >= time_ms && it.revoked.is_superset(&revoked))
            {
                return Ok(Vec::new());
            }
            // A header of version 1 has no place for the loss.
            let disks = disks::ask_members(folder).await;
            let newest = (disks.answers().map(|(_, disk)| disk)).max_by_key(|disk| disk.height);
            let is_first = |disk: &&Disk| disk.version == u32::from(FIRST_VERSION);
            let upgrade = newest.filter(is_first).map(|it| upgrade_after(it.height));
            let revocations = revoked.iter().copied().map(Directive::Revoke);
            let all = upgrade
                .into_iter()
                .chain(revocations)
                .chain(
                    self.genesis()
                        .charter()
                        .map(|it| it.to_directive().directive),
                )
                .chain(controls.iter().cloned());
            Ok(all.chain([Directive::Restored { time_ms }]).collect())
        };
        self.order("loss", START_TIMEOUT, needed).await?;
        self.share_charter()?;
        self.write_client_file()?;
        // The record of the controls is then of a block that the new chain has.
        _ = self.read_rules(&[]).await;
        (self.end_old_keys_at_the_tip().await)
            .context("the replicas serve, but replaced keys may prove blocks: run this again with --unnoticed")?;
        let replaced = named_by(replaced).map(Peer::replica).collect();
        Ok(Resumed { revoked, replaced })
    }

    pub(crate) fn recorded_as_revoked(&self) -> Result<BTreeSet<PublicKey>> {
        Ok(self.read_file::<Record>(RECORD)?.revoked)
    }

    fn amend(&self, change: impl FnOnce(&mut Record)) -> Result<Record> {
        self.amend_file(RECORD, |record: &mut Record| {
            change(record);
            record.clone()
        })
    }
}
