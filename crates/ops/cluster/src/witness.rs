//! The operator's folder as a witness. It outlives the replicas' snapshots, so it remembers a block,
//! and stops a network that serves a chain without it.

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tally_api::{
    BlockPage, Call, adopt_charter,
    pb::{ReportLossRequest, restore_client::RestoreClient},
};
use tally_node::FirstStart;
use tally_protocol::{CheckedHeader, Hash};
use tally_timing::{SLOWEST_ANSWER, STALL};
use tokio::time::{sleep, timeout};

use crate::Operator;

const RECORD: &str = FirstStart::SEEN_BLOCK;
/// Every tip that is served holds the blocks that were served this long before.
const STALEST_TIP: std::time::Duration = STALL.saturating_mul(2);

/// The newest block that this folder has seen served.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Seen {
    chain: u64,
    height: u64,
    hash: Hash,
}

impl Seen {
    fn of(tip: &CheckedHeader) -> Self {
        Self {
            chain: tip.restored_ms,
            height: tip.height,
            hash: tip.hash(),
        }
    }

    fn place(self) -> (u64, u64) {
        (self.chain, self.height)
    }
}

/// What the replicas have shown to fit this folder.
#[derive(PartialEq)]
pub(crate) enum Shown {
    Nothing,
    /// It is none before the folder's, but the block could not be read, as when their store is down.
    Chain,
    Block,
}

impl Operator {
    /// Fails if the replicas serve a chain that has lost the block that this folder saw last, and
    /// tells them so unless that block may be a drill's. Otherwise it remembers their tip. It does
    /// nothing while they cannot show which.
    pub async fn check_for_loss(&self) -> Result<()> {
        self.rules_out_loss().await.map(drop)
    }

    /// The same, and says how much they could show.
    pub(crate) async fn rules_out_loss(&self) -> Result<Shown> {
        let seen: Option<Seen> = self.read_file(RECORD)?;
        let Some((mut tip, mut is_proved)) = self.served_tip().await else {
            return Ok(Shown::Nothing);
        };
        // `--never-ran` may have been a mistake.
        _ = self.spend_first_start();
        if seen.is_some_and(|seen| tip.place() < seen.place()) {
            sleep(STALEST_TIP).await;
            let Some(later) = self.served_tip().await else {
                return Ok(Shown::Nothing);
            };
            (tip, is_proved) = later;
        }
        if let Some(seen) = seen {
            ensure!(
                tip.chain >= seen.chain,
                "this folder has seen chain {}, and the replicas serve the earlier chain {}. If it \
                 took part in a drill, use the network's own folder. If not, they were rolled back \
                 and still serve: run `tally backup resume --unnoticed` at once",
                seen.chain,
                tip.chain
            );
            match self.holds(tip, seen).await {
                Some(true) => {}
                Some(false) => return self.report_loss(seen).await.map(|()| Shown::Chain),
                None => return Ok(Shown::Chain),
            }
        }
        let remember = |seen: &mut Option<Seen>| {
            if is_proved && seen.is_none_or(|seen| seen.place() < tip.place()) {
                *seen = Some(tip);
            }
        };
        // A folder that cannot be written goes on witnessing what it has.
        _ = self.amend_file(RECORD, remember);
        Ok(Shown::Block)
    }

    pub(crate) fn has_seen_a_block(&self) -> Result<bool> {
        Ok(self.read_file::<Option<Seen>>(RECORD)?.is_some())
    }

    /// Also says whether this folder's charter proves it. Replicas that have lost a change of keys go
    /// on with the old ones, so a tip that only their own charter proves is taken if there is no other.
    async fn served_tip(&self) -> Option<(Seen, bool)> {
        let ask = async |replica| {
            let summary = self.newest_summary(replica).await?;
            if let Ok(tip) = summary.header.clone().check(self.keyring()) {
                return Ok((Seen::of(&tip), true));
            }
            let theirs = self.keyring().afresh();
            adopt_charter(&theirs, &summary.charter)?;
            Ok((Seen::of(&summary.header.check(&theirs)?), false))
        };
        let rank = |(tip, is_proved): &(Seen, bool)| (*is_proved, tip.height);
        self.ask_replicas(ask, rank).await.ok()
    }

    /// Whether the chain of `tip` holds that block, or has recorded a loss since.
    async fn holds(&self, tip: Seen, seen: Seen) -> Option<bool> {
        if tip.chain != seen.chain || tip.height < seen.height {
            return Some(tip.chain > seen.chain);
        }
        Some(self.block_hash(seen.height).await.ok()? == seen.hash)
    }

    pub(crate) async fn block_hash(&self, height: u64) -> Result<Hash> {
        let folder = self.folder();
        let replicas = folder.tls.replica_client(&folder.config.replicas)?;
        let call = Call::Block {
            block: height,
            from_entry: 0,
        };
        let page = timeout(SLOWEST_ANSWER, replicas.ask::<BlockPage>(call.at_least(0))).await;
        Ok(page??.header.header.hash())
    }

    async fn report_loss(&self, Seen { chain, height, .. }: Seen) -> Result<()> {
        let tell = async |channel| {
            let mut replica = RestoreClient::new(channel);
            timeout(
                SLOWEST_ANSWER,
                replica.report_loss(ReportLossRequest { chain }),
            )
            .await
        };
        // One that hears it tells the others.
        join_all(self.folder().replica_channels()?.into_iter().map(tell)).await;
        bail!(
            "the replicas have lost block {height}, which this folder has seen, so they were rolled \
             back and must serve nobody: restore a backup if a newer one exists, and run \
             `tally backup resume`"
        )
    }
}
