//! Going on after a restore that lost blocks, and the record of revocations that makes that safe.

mod beginning;
mod disks;
mod key_sets;
mod lost_charters;

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tally_api::{
    charter_bytes,
    pb::{Disk, Loss},
};
use tally_node::{
    Peer,
    disks::{Disks, disks_to_replace, named_by},
};
use tally_protocol::{Directive, FIRST_VERSION, PublicKey};
use tally_timing::{HICCUP, RESTART};

pub use self::disks::running_chain;
use crate::{Operator, directives::upgrade_after, retry};

const RECORD: &str = "directives.json";
/// Outlasts the loading of a large checkpoint, the replay of the log after it, and an election.
const START_TIMEOUT: std::time::Duration = RESTART.saturating_mul(30);

/// What a chain must show, whichever of its blocks are lost.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    revoked: BTreeSet<PublicKey>,
    /// Those of them that this folder was told to revoke, and has not seen revoked.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unconfirmed: BTreeSet<PublicKey>,
    restored_ms: u64,
    /// A resume has let the replicas go on, and has steps left that need them to serve.
    #[serde(default)]
    is_resuming: bool,
}

pub struct Resumed {
    pub revoked: BTreeSet<PublicKey>,
    /// Those whose disks were of another history, and are rebuilt from the others.
    pub replaced: Vec<Peer>,
}

impl Operator {
    /// Adds what a chain shows to the folder's own record of revoked keys.
    pub(crate) fn record_revoked(&self, keys: impl IntoIterator<Item = PublicKey>) -> Result<()> {
        self.amend(|record| {
            for key in keys {
                record.revoked.insert(key);
                record.unconfirmed.remove(&key);
            }
        })
        .map(drop)
    }

    /// The same for keys that are yet to be revoked.
    pub(crate) fn record_revoking(&self, keys: &[PublicKey]) -> Result<()> {
        self.amend(|record| {
            let new = keys.iter().filter(|key| record.revoked.insert(**key));
            record.unconfirmed.extend(new);
        })
        .map(drop)
    }

    /// Whether this folder was told to revoke `key`, and has not seen it revoked.
    pub(crate) fn is_revoking(&self, key: &PublicKey) -> Result<bool> {
        Ok(self.read_file::<Record>(RECORD)?.unconfirmed.contains(key))
    }

    /// A replica whose folder went back to before its new keys runs, and yet cannot be asked.
    async fn ask_every_replica(&self) -> Result<Disks> {
        let asked = disks::ask_every_member(self.folder()).await;
        if asked.is_err() {
            self.finish_folder_of_cut_off_move()?;
            let (reports, retirements) = (self.reports().await, self.retirements());
            let is_member = |node| {
                (retirements.charter.replicas.iter()).any(|it| Peer::replica(it.index) == node)
            };
            let mut shut_out = reports.iter().filter(|it| retirements.shut_out(it));
            if let Some(replica) = shut_out.find_map(|it| is_member(it.node).then_some(it.node)) {
                bail!(
                    "{replica} runs with a retired certificate: leave its data as it is, give it \
                     its newest keys and certificate, and run this again"
                );
            }
        }
        asked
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
        if !is_unnoticed {
            self.let_replicas_judge().await;
        }
        let disks = self.ask_every_replica().await?;
        if let Some((replica, _)) = disks.answers().find(|(_, disk)| disk.chain.is_none()) {
            bail!("replica-{replica} runs an older program: restart it with this one first");
        }
        if !is_unnoticed && !disks.need_resume() {
            ensure!(
                self.has_unfinished_resume()?,
                "no replica is waiting after a loss of blocks, so nothing was done. If blocks are \
                 lost all the same, give --unnoticed"
            );
            for key in others {
                self.revoke(*key).await?;
            }
            return self.finish_resume(0).await;
        }
        // Disks that do not fit together are refused before any replica is stopped.
        disks_to_replace(&disks::holdings(folder, &disks, Vec::new()).await?)?;
        self.learn_from_gateways().await?;

        self.spend_first_start()?;
        // A log may have brought a newer list of members.
        let disks = self.ask_every_replica().await?;
        let disks = disks::stop(folder, self.next_loss(&disks, others)?).await?;
        let heights = Vec::from_iter(self.height_of_controls()?);
        let holdings = disks::holdings(folder, &disks, heights).await?;
        let replaced = disks_to_replace(&holdings).context("the replicas have stopped")?;
        let kept = || holdings.iter().filter(|it| replaced & 1 << it.replica == 0);
        let is_diverged = !self.keeps_block_of_controls(kept().flat_map(|it| &it.blocks.found))?;
        let mut unconfirmed = self.read_file::<Record>(RECORD)?.unconfirmed;
        let mut ledger = None;
        if is_diverged || !unconfirmed.is_empty() {
            let replicas: Vec<_> = kept().map(|it| it.replica).collect();
            let seen = self.key_record(|it| it.controls.seen_if_it_may_be_lifted())?;
            ledger = disks::ledger(folder, &replicas, seen.filter(|_| is_diverged)).await?;
        }
        if let Some(ledger) = &ledger {
            unconfirmed.retain(|key| !ledger.revoked.as_chunks().0.contains(&key.0));
            self.key_record(|it| it.revoked_here.extend(unconfirmed))?;
        }
        let controls = self.controls_after_loss(is_diverged.then(|| ledger.unwrap_or_default()))?;

        self.keep_blocks_proved(kept())?;
        let loss = Loss {
            replaced,
            ..self.next_loss(&disks, others)?
        };
        self.amend(|record| record.is_resuming = true)?;
        disks::announce(folder, &loss).await?;

        let (time_ms, revoked) = (loss.time_ms, self.recorded_as_revoked()?);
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
                    self.keyring()
                        .charter()
                        .map(|it| it.to_directive().directive),
                )
                .chain(controls.iter().cloned());
            Ok(all.chain([Directive::Restored { time_ms }]).collect())
        };
        self.order("loss", START_TIMEOUT, needed).await?;
        self.finish_resume(replaced).await
    }

    /// Replicas that were rolled back find that out at their first new block, which may be waiting
    /// for this machine's date.
    async fn let_replicas_judge(&self) {
        let has_judged = async || {
            self.tell_date(self.layout().nodes()).await;
            if !disks::ask_members(self.folder()).await.need_resume() {
                self.read_chain().await?;
            }
            anyhow::Ok(())
        };
        _ = retry(RESTART, HICCUP, has_judged).await;
    }

    /// Until it is finished, keys that were replaced in lost blocks may prove new ones.
    pub fn has_unfinished_resume(&self) -> Result<bool> {
        Ok(self.read_file::<Record>(RECORD)?.is_resuming)
    }

    async fn finish_resume(&self, replaced: u32) -> Result<Resumed> {
        self.share_charter()?;
        self.write_client_file()?;
        // The record of the controls is then of a block that the new chain has.
        _ = self.read_rules(&[]).await;
        (self.end_old_keys_at_the_tip().await)
            .context("the replicas serve, but replaced keys may prove blocks: run this again")?;
        let revoked = self.amend(|record| record.is_resuming = false)?.revoked;
        let replaced = named_by(replaced).map(Peer::replica).collect();
        Ok(Resumed { revoked, replaced })
    }

    /// Later than any that the disks or this folder know of.
    fn next_loss(&self, disks: &Disks, others: &[PublicKey]) -> Result<Loss> {
        let last = self.read_file::<Record>(RECORD)?.restored_ms;
        ensure!(
            last < u64::MAX / 2,
            "{RECORD} is damaged: {last} is no date"
        );
        self.record_revoking(others)?;
        let record = self.amend(|record| {
            let earliest = disks.next_loss_ms().max(record.restored_ms + 1);
            record.restored_ms = tally_timing::unix_ms().max(earliest);
        })?;
        Ok(Loss {
            time_ms: record.restored_ms,
            revoked: record.revoked.iter().flat_map(|key| key.0).collect(),
            members: disks.0.keys().map(|replica| 1 << replica).sum(),
            charter: charter_bytes(self.keyring()),
            ..Loss::default()
        })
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
