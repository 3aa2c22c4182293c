//! A network's first start, which empty disks cannot tell from a loss of every disk.

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tally_api::pb::{BeginRequest, MeetRequest};
use tally_node::{FirstStart, Peer};
use tally_recovery::Problem;
use tally_timing::{HICCUP, RESTART, unix_ms};

use super::disks;
use crate::{Operator, retry};

/// Later, empty disks beside an empty notary are more likely to be volumes that are not mounted.
const YOUNG_MS: u64 = 24 * 60 * 60 * 1000;

impl Operator {
    /// Begins the chain if this folder still has the [`FirstStart`], every replica answers, and neither
    /// a disk nor the notary shows that the network has run. Returns whether it did. A network
    /// that is not young begins only if the operator `insists` that it has never run.
    pub async fn begin_if_new(&self, insists: bool) -> Result<bool> {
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
        if has_run {
            return self.spend_first_start().map(|()| false);
        }
        ensure!(
            insists || unix_ms().abs_diff(self.genesis().parameters().time_ms) < YOUNG_MS,
            "every disk and the notary are empty, but the network was made over a day ago. If it has \
             run, mount its disks and its store, or restore a backup. If it has never run, add --begin"
        );
        let meet = async |replica| {
            disks::call(folder, replica, async |mut it| {
                it.meet(MeetRequest {}).await
            })
            .await
        };
        // Each finds all the marks once all have left theirs.
        join_all(disks.0.keys().copied().map(&meet)).await;
        let met = try_join_all(disks.0.keys().copied().map(&meet)).await;
        met.context("the chain has not begun")?;
        self.spend_first_start()?;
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
