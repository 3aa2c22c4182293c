//! Asks the other replicas about their disks.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tally_api::{
    charter_bytes,
    pb::{Disk, GetDiskRequest, restore_client::RestoreClient},
};
use tally_consensus::ReplicaSet;
use tally_node::disks::Disks;
use tally_timing::SLOWEST_ANSWER;
use tokio::time::{sleep, timeout};

use super::{Restore, WHAT_TO_DO};
use crate::links::Links;

const WATCH_EVERY: Duration = Duration::from_secs(1);

impl Restore {
    /// Keeps the alarm about other chains current, and takes up a loss that a peer has found.
    /// Its calls also bring the newest charter to a
    /// replica that waits and knows nobody's address. It never ends by itself.
    pub async fn watch_peers(self: Arc<Self>) -> Result<()> {
        let links = Links::to_any_chain(&self.folder);
        loop {
            let disks = self.ask_peers(&links, SLOWEST_ANSWER).await;
            let waits = disks.doubt(self.folder.config.index) && !self.disk().is_held;
            let what_to_do = || waits.then(|| WHAT_TO_DO.to_owned());
            *self.alarm.lock() = self.name_strangers(&disks).or_else(what_to_do);
            self.hear_verdicts(&disks)?;
            sleep(WATCH_EVERY).await;
        }
    }

    /// The disks of the members, as far as this replica now knows who those are, and its own.
    pub(super) async fn ask_peers(&self, links: &Links, patience: Duration) -> Disks {
        let me = self.folder.config.index;
        let (own, members) = {
            let (disk, loss) = &*self.disk.borrow();
            (*disk, ReplicaSet::from_bits(loss.members))
        };
        let peers = match own.is_leaving {
            true => members.without(me),
            false => links.peers(),
        };
        let ask = async |peer| (peer, self.ask(links, peer, patience).await);
        let answers = join_all(peers.iter().map(ask)).await;
        Disks(answers.into_iter().chain([(me, Some(own))]).collect())
    }

    async fn ask(&self, links: &Links, peer: u32, patience: Duration) -> Option<Disk> {
        let mut client = RestoreClient::new(links.to(peer).ok()?);
        let charter = charter_bytes(self.folder.genesis());
        let answer = timeout(patience, client.get_disk(GetDiskRequest { charter })).await;
        Some(answer.ok()?.ok()?.into_inner())
    }

    pub(super) fn name_strangers(&self, disks: &Disks) -> Option<String> {
        let strangers = disks.strangers_to(self.folder.config.index).into_iter();
        let name = |(index, chain)| format!("replica-{index} on chain {chain}");
        let strangers: Vec<_> = strangers.map(name).collect();
        (!strangers.is_empty()).then(|| {
            format!(
                "this replica is on chain {}, and exchanges no blocks with {}. A disk from before \
                 a loss of blocks, or a drill's, can never join: restore a backup of the network's \
                 chain on it, or empty its data folder",
                self.chain(),
                strangers.join(" or ")
            )
        })
    }
}
