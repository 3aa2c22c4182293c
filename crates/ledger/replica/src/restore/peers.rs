//! Asks the other replicas about their disks.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tally_api::{
    charter_bytes,
    pb::{Disk, GetDiskRequest, restore_client::RestoreClient},
};
use tally_consensus::ReplicaSet;
use tally_node::{disks::Disks, last_block};
use tally_protocol::SignedHeader;
use tally_timing::SLOWEST_ANSWER;
use tokio::time::{sleep, timeout};

use super::{Restore, WHAT_TO_DO};
use crate::{
    links::{self, Links},
    machine::Replica,
};

const WATCH_EVERY: Duration = Duration::from_secs(1);

impl Restore {
    /// Keeps the alarm about other chains current, and takes up a loss that a peer has found.
    /// Its calls also bring the newest charter to a
    /// replica that waits and knows nobody's address. It never ends by itself.
    pub async fn watch_peers(self: Arc<Self>) -> Result<()> {
        let links = Links::to_any_chain(&self.folder);
        loop {
            let disks = self.ask_peers(&links).await;
            let is_lost = disks.doubt(self.folder.config.index) || disks.await_the_removed();
            let waits = is_lost && !self.disk().is_held;
            let what_to_do = || waits.then(|| WHAT_TO_DO.to_owned());
            *self.alarm.lock() = self.name_strangers(&disks).or_else(what_to_do);
            self.hear_verdicts(&disks)?;
            sleep(WATCH_EVERY).await;
        }
    }

    /// Whether the gate may count `peer`. One that was rolled back has gone on under a newer term, and
    /// would overwrite what this disk holds. One that has passed its own gate only since this start
    /// has all of that.
    pub async fn may_rejoin(self: Arc<Self>, links: Links, peer: u32) -> bool {
        if self.disk().is_doubted {
            return false;
        }
        let me = self.folder.config.index;
        // It is asked even if it is cleared here, since that clears this replica there.
        let Some(disk) = self.ask(&links, peer, true).await else {
            return false;
        };
        if !Disks([(me, Some(self.disk())), (peer, Some(disk))].into()).doubt(me) {
            self.clear(peer);
        }
        self.cleared.lock().contains(peer) && !self.is_unknown_to(&disk)
    }

    /// Whether that log is from before this replica's vote was committed. If it only lags, it soon
    /// hears of that. If it was rolled back, it goes on without having polled this one, unless it
    /// waits for replicas that are gone.
    fn is_unknown_to(&self, peer: &Disk) -> bool {
        let (me, voters) = (self.folder.config.index, ReplicaSet::from_bits(peer.voters));
        !voters.is_empty()
            && !voters.contains(me)
            && !peer.names_the_removed
            && !self.disk().is_lost
            && links::members(&self.folder).contains(me)
            && self
                .driver
                .get()
                .is_some_and(|it| it.ask(Replica::is_voter))
    }

    pub(super) fn clear(&self, peer: u32) {
        let mut cleared = self.cleared.lock();
        *cleared = *cleared | ReplicaSet::only(peer);
    }

    /// The disks of the members, as far as this replica now knows who those are, and its own.
    pub(super) async fn ask_peers(&self, links: &Links) -> Disks {
        let me = self.folder.config.index;
        let (own, members) = {
            let (disk, loss) = &*self.disk.borrow();
            (self.with_voters(*disk), ReplicaSet::from_bits(loss.members))
        };
        let peers = match own.is_leaving {
            true => members.without(me),
            false => links.peers(),
        };
        let ask = async |peer| (peer, self.ask(links, peer, false).await);
        let answers = join_all(peers.iter().map(ask)).await;
        Disks(answers.into_iter().chain([(me, Some(own))]).collect())
    }

    /// None of a held replica, whose newest blocks nobody was served.
    fn newest_to_show(&self) -> Option<SignedHeader> {
        let disk = self.disk();
        let known = self
            .last_block
            .header()
            .into_iter()
            .chain(self.archived.clone());
        known
            .filter(|it| !disk.is_held && it.header.restored_ms == disk.chain())
            .max_by_key(|it| it.header.height)
    }

    async fn ask(&self, links: &Links, peer: u32, is_rejoining: bool) -> Option<Disk> {
        let mut client = RestoreClient::new(links.to(peer).ok()?);
        let charter = charter_bytes(self.folder.keyring());
        let request = last_block::show(
            self.newest_to_show().as_ref(),
            GetDiskRequest {
                charter,
                is_rejoining,
            },
        );
        let answer = timeout(SLOWEST_ANSWER, client.get_disk(request)).await;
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
