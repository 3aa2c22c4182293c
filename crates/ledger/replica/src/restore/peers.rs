//! Asks the other replicas about their disks.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tally_api::{
    charter_bytes,
    pb::{GetDiskRequest, restore_client::RestoreClient},
};
use tally_recovery::{Phase, Report, Reports, named_by};
use tally_timing::SLOWEST_ANSWER;
use tokio::time::{sleep, timeout};

use super::{Restore, Shown};
use crate::{
    links::{self, Links},
    rules::LOOK_EVERY,
};

const WATCH_EVERY: Duration = Duration::from_secs(1);

impl Restore {
    /// Its calls also bring the newest charter to a replica that waits and knows nobody's address.
    /// It ends only with an error.
    pub(super) async fn watch_peers<T>(self: &Arc<Self>) -> Result<T> {
        let links = Links::to_any_chain(&self.folder);
        let is_well = |it: &Shown| it.report.phase == Phase::Running && it.problems.is_empty();
        loop {
            let members = links::members(&self.folder).bits();
            let peers = named_by(self.tell(move |it| it.peers(members)).await?);
            let ask = async |peer| (peer, self.report_of(&links, peer).await);
            let reports = Reports(join_all(peers.map(ask)).await.into_iter().collect());
            self.tell(|it| it.handle_peers(reports)).await?;
            let is_well = is_well(&self.shown.borrow());
            sleep(if is_well { WATCH_EVERY } else { LOOK_EVERY }).await;
        }
    }

    async fn report_of(&self, links: &Links, peer: u32) -> Option<Report> {
        let mut client = tally_node::client!(RestoreClient, links.to(peer).ok()?);
        let charter = charter_bytes(self.folder.keyring());
        let answer = timeout(SLOWEST_ANSWER, client.get_disk(GetDiskRequest { charter })).await;
        Some(answer.ok()?.ok()?.get_ref().into())
    }
}
