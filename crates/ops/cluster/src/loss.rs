//! Going on after a restore that lost blocks, and the record of revocations that makes that safe.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tally_api::pb::{Disk, GetDiskRequest, Loss, restore_client::RestoreClient};
use tally_node::NodeFolder;
use tally_protocol::{Directive, FIRST_VERSION, PublicKey};
use tally_timing::{HICCUP, RESTART, SLOWEST_ANSWER};
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::{Operator, directives::upgrade_after, retry};

const RECORD: &str = "directives.json";
/// Outlasts the loading of a large checkpoint, the replay of the log after it, and an election.
const START_TIMEOUT: std::time::Duration = RESTART.saturating_mul(30);

/// What a chain must show, whichever of its blocks are lost.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    revoked: BTreeSet<PublicKey>,
    restored_ms: u64,
}

impl Operator {
    /// Adds to the folder's own record of revoked keys.
    pub(crate) fn record_revoked(&self, keys: impl IntoIterator<Item = PublicKey>) -> Result<()> {
        self.amend(|record| record.revoked.extend(keys)).map(drop)
    }

    /// Has replicas that wait after a restore record the loss, and revoke again every key that this
    /// folder knows to be revoked, and `others`. Returns the keys, once the replicas serve.
    pub async fn resume_after_loss(&self, others: &[PublicKey]) -> Result<BTreeSet<PublicKey>> {
        let replicas = self.folder().replica_channels()?.into_iter().enumerate();
        let is_there = |(index, _): &(usize, _)| !self.folder().config.replicas[*index].is_empty();
        let replicas: Vec<_> = replicas.filter(is_there).collect();
        let ask = async |mut it: RestoreClient<_>| it.get_disk(GetDiskRequest {}).await;
        let disks = each_replica(&replicas, ask).await?;
        let lost = disks.iter().filter(|disk| disk.is_lost).count();
        ensure!(
            disks.iter().any(|disk| disk.is_held)
                || lost >= self.genesis().majority() && disks.iter().any(|disk| disk.has_history),
            "no replica is waiting after a loss of blocks, so nothing was done"
        );

        let Record {
            revoked,
            restored_ms: time_ms,
        } = self.amend(|record| {
            record.revoked.extend(others);
            record.restored_ms = tally_timing::unix_ms().max(record.restored_ms + 1);
        })?;
        let loss = Loss {
            time_ms,
            revoked: revoked.iter().flat_map(|key| key.0).collect(),
        };
        each_replica(&replicas, async |mut it| it.announce(loss.clone()).await).await?;

        let needed = async || {
            let shown = self.read_chain().await;
            if shown
                .is_ok_and(|it| it.tip.restored_ms >= time_ms && it.revoked.is_superset(&revoked))
            {
                return Ok(Vec::new());
            }
            // A header of version 1 has no place for the loss.
            let disks = each_replica(&replicas, ask).await?.into_iter();
            let newest = disks.max_by_key(|disk| disk.height);
            let is_first = |disk: &Disk| disk.version == u32::from(FIRST_VERSION);
            let upgrade = newest.filter(is_first).map(|it| upgrade_after(it.height));
            let revocations = revoked.iter().copied().map(Directive::Revoke);
            let all = upgrade
                .into_iter()
                .chain(revocations)
                .chain(self.standing_orders()?);
            Ok(all.chain([Directive::Restored { time_ms }]).collect())
        };
        self.order("loss", START_TIMEOUT, needed).await?;
        Ok(revoked)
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

/// Allows each replica a little time to start.
async fn each_replica<T>(
    replicas: &[(usize, Channel)],
    call: impl AsyncFn(RestoreClient<Channel>) -> tonic::Result<tonic::Response<T>>,
) -> Result<Vec<T>> {
    let ask = async |(index, channel): &(usize, Channel)| {
        let answer = retry(RESTART, HICCUP, || {
            call(RestoreClient::new(channel.clone()))
        });
        let answer = timeout(RESTART, answer).await.ok().and_then(Result::ok);
        answer.map(tonic::Response::into_inner).with_context(|| {
format!("replica-{index} does not answer: start every replica, with an empty disk if need be, and run this again")
})
    };
    try_join_all(replicas.iter().map(ask)).await
}

/// The time of the last loss of blocks in the chain that a replica's peers are on, or 0. `None` if
/// none of them runs on a disk of its own.
pub async fn running_chain(replica: &NodeFolder) -> Result<Option<u64>> {
    let ask = async |channel| {
        let mut peer = RestoreClient::new(channel);
        let disk = timeout(SLOWEST_ANSWER, peer.get_disk(GetDiskRequest {})).await;
        let disk = disk.ok()?.ok()?.into_inner();
        (disk.has_history && !disk.is_lost && !disk.is_held).then_some(disk.restored_ms)
    };
    let answers = join_all(replica.replica_channels()?.into_iter().map(ask)).await;
    Ok(answers.into_iter().flatten().max())
}
