//! A network's first start, which empty disks cannot tell from a loss of every disk.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tally_api::pb::BeginRequest;
use tally_node::{FirstStart, Peer};
use tally_recovery::Problem;
use tally_timing::{HICCUP, RESTART};

use super::disks;
use crate::{Operator, retry};

impl Operator {
    /// Begins the chain if this folder still has the [`FirstStart`], every replica answers, and neither
    /// a disk nor the notary shows that the network has run. Returns whether it did.
    pub async fn begin_if_new(&self) -> Result<bool> {
        self.found_notary_of_an_upgrade().await?;
        let (folder, leave) = (self.folder(), FirstStart::of(self.folder()));
        if !self.first_replicas().any(|it| leave.is_granted(it)) {
            return Ok(false);
        }
        let disks = disks::ask_members(folder).await;
        let mut has_run = disks.have_run() || self.keyring().charter().is_some();
        if !has_run {
            if !disks.all(|_| true) {
                return Ok(false);
            }
            let Ok(notary) = self.read_notary().await else {
                return Ok(false);
            };
            ensure!(!notary.is_makeshift, "{}", Problem::NoNotary);
            has_run = notary.head.is_some_and(|it| it.shows_a_run());
        }
        self.spend_first_start()?;
        if has_run {
            return Ok(false);
        }
        // The word is not stored, so a replica that restarts before it has begun is told again.
        let tell = async |replica| {
            let begin = disks::call(folder, replica, async |mut it| {
                it.begin(BeginRequest {}).await
            });
            ensure!(!begin.await?.is_lost, "replica-{replica} has not begun");
            Ok(())
        };
        let tell_all = || async {
            let told = join_all(disks.0.keys().copied().map(&tell)).await;
            told.into_iter().collect::<Result<()>>()
        };
        let told = retry(RESTART, HICCUP, tell_all).await;
        told.context(
            "the chain has not begun: start every replica, and run `tally backup resume`",
        )?;
        Ok(true)
    }

    pub(crate) fn spend_first_start(&self) -> Result<()> {
        let leave = FirstStart::of(self.folder());
        self.first_replicas().try_for_each(|it| leave.spend(it))
    }

    fn first_replicas(&self) -> impl Iterator<Item = Peer> {
        (0..self.genesis().parameters().replicas.len() as u32).map(Peer::replica)
    }
}
