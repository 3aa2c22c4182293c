//! Keeps a resume from giving up payments that a backup in the replicas' stores still holds.

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tally_api::pb::{GetBackupsRequest, StoredBackup};
use tally_node::{NodeFolder, Peer};
use tally_recovery::{Holdings, Plan, Reports};

use super::disks;
use crate::Operator;

pub struct Backups {
    /// Each with a replica whose store has it.
    stored: Vec<(u32, StoredBackup)>,
    /// A replica, and the store that the operator's folder gives it but that it does not use.
    unread: Option<(u32, String)>,
}

impl Backups {
    /// Ask before the disks are compared, since those of a running network get ahead of their backups.
    /// If the resume `is_forced`, a store may be down along with the notary, which it usually holds.
    pub async fn of(operator: &Operator, disks: &Reports, is_forced: bool) -> Result<Self> {
        let least_chain = disks.answers().map(|(_, it)| it.chain).max().unwrap_or(0);
        let ask = async |replica| {
            let request = GetBackupsRequest { least_chain };
            let get = disks::call(operator.folder(), replica, async |mut it| {
                it.get_backups(request).await
            });
            (replica, get.await)
        };
        let (mut backups, mut unread) = (Vec::new(), None);
        let answers = join_all(disks.0.keys().copied().map(ask)).await;
        let is_excused = is_forced
            && answers.iter().any(|it| it.1.is_err())
            && operator.read_founded_notary().await.is_err();
        for (replica, answer) in answers {
            if answer.is_err() && is_excused {
                continue;
            }
            let stored = answer.context(
                "a store may hold a backup that is newer than the disks, so nothing was done. Bring \
                 it back, or add --give-up-backups",
            )?;
            let other =
                store_of(operator, replica).filter(|it| Some(it) != stored.location.as_ref());
            unread = unread.or(other.map(|it| (replica, it)));
            backups.extend(stored.backups.into_iter().map(|it| (replica, it)));
        }
        Ok(Self {
            stored: backups,
            unread,
        })
    }

    /// Every transaction raises a nonce, so a later backup with the same accounts has only empty blocks.
    pub fn check_none_is_lost(&self, plan: Plan, disks: &[Holdings]) -> Result<()> {
        let kept = disks
            .iter()
            .filter(|it| plan.replaced & 1 << it.replica == 0);
        let kept = kept.max_by_key(|it| (it.chain, it.height()));
        let holds_more = |backup: &StoredBackup| {
            kept.is_none_or(|kept| {
                (backup.chain, backup.height) > (kept.chain, kept.height())
                    && backup.account_root != kept.blocks.account_root
            })
        };
        let lost = self.stored.iter().filter(|it| holds_more(&it.1));
        if let Some((replica, backup)) = lost.max_by_key(|it| (it.1.chain, it.1.height)) {
            let StoredBackup { chain, height, .. } = backup;
            bail!(
                "backup {height} of chain {chain} holds payments that the disks lack, so nothing was \
                 done. Stop replica-{replica}, move its data away, run `tally backup restore --chain \
                 {chain}` on its folder, start it, and run this again. To lose those payments for good, \
                 add --give-up-backups"
            );
        }
        if let Some((replica, store)) = &self.unread {
            bail!(
                "replica-{replica}'s node.toml names another store than {store}, which may hold a newer \
                 backup, so nothing was done. If this copy of the operator's folder is the outdated one, \
                 use the newest. Otherwise give each replica its newest node.toml, or add --give-up-backups"
            );
        }
        Ok(())
    }
}

/// A replica that was rolled back may name the store from before a move.
fn store_of(operator: &Operator, replica: u32) -> Option<String> {
    let folder = NodeFolder::inspect(operator.folder_of(Peer::replica(replica))).ok()?;
    let location = folder.config.settings.get("store")?.get("location")?;
    location.as_str().map(str::to_owned)
}
