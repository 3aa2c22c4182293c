//! Going on after a restore that lost blocks, and the record of revocations that makes that safe.

use std::{
    collections::BTreeSet,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tally_api::pb::{GetDiskRequest, Loss, restore_client::RestoreClient};
use tally_node::files;
use tally_protocol::{Directive, Entry, PublicKey};
use tally_timing::{HICCUP, RESTART};
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;

use crate::{Operator, Orderer};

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
        let replicas = self.folder().replica_channels()?;
        let disks = each_replica(&replicas, async |mut it| {
            it.get_disk(GetDiskRequest {}).await
        })
        .await?;
        let lost = disks.iter().filter(|disk| disk.is_lost).count();
        ensure!(
            disks.iter().any(|disk| disk.is_held)
                || lost >= self.genesis().majority() && disks.iter().any(|disk| disk.has_history),
            "no replica is waiting after a loss of blocks, so nothing was done"
        );
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let Record {
            revoked,
            restored_ms: time_ms,
        } = self.amend(|record| {
            record.revoked.extend(others);
            record.restored_ms = now_ms.max(record.restored_ms + 1);
        })?;
        let loss = Loss {
            time_ms,
            revoked: revoked.iter().flat_map(|key| key.0).collect(),
        };
        each_replica(&replicas, async |mut it| it.announce(loss.clone()).await).await?;

        let unconfirmed = "the loss is not recorded yet, and the command is safe to repeat";
        let orderer = Orderer::new(replicas.clone());
        let revocations = revoked.iter().copied().map(Directive::Revoke);
        for directive in revocations.chain([Directive::Restored { time_ms }]) {
            let entry = Entry::Directive(self.sign(directive)?).to_bytes();
            orderer
                .order(entry, START_TIMEOUT)
                .await
                .context(unconfirmed)?;
        }
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = self.revoked().await {
            ensure!(Instant::now() < deadline, error.context(unconfirmed));
        }
        Ok(revoked)
    }

    fn amend(&self, change: impl FnOnce(&mut Record)) -> Result<Record> {
        let (_lock, path) = (self.lock()?, self.folder().path().join(RECORD));
        let before: Record = match path.try_exists()? {
            true => files::read_json(&path)?,
            false => Record::default(),
        };
        let mut record = before.clone();
        change(&mut record);
        if record != before {
            files::write_json(&path, &record)?;
        }
        Ok(record)
    }
}

/// Allows each replica a little time to start.
async fn each_replica<T>(
    replicas: &[Channel],
    call: impl AsyncFn(RestoreClient<Channel>) -> tonic::Result<tonic::Response<T>>,
) -> Result<Vec<T>> {
    let ask = async |(index, channel): (usize, &Channel)| {
        let keep_asking = async {
            loop {
                match call(RestoreClient::new(channel.clone())).await {
                    Ok(answer) => return answer.into_inner(),
                    Err(_) => sleep(HICCUP).await,
                }
            }
        };
        let silent = |_| {
            anyhow!(
                "replica-{index} does not answer: start every replica, with an empty disk if need be, and run this again"
            )
        };
        timeout(RESTART, keep_asking).await.map_err(silent)
    };
    try_join_all(replicas.iter().enumerate().map(ask)).await
}
