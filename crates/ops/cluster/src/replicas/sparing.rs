//! Whether the ledger can do without the replicas that a change takes away.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tally_node::Peer;
use tally_protocol::Charter;
use tally_timing::{HICCUP, RESTART};

use crate::{NodeReport, Operator, charters::Retirements, retry};

/// A change of the replicas, and what they said of themselves before it.
pub(super) struct Serving {
    going: Vec<Peer>,
    coming: Vec<Peer>,
    reports: Vec<NodeReport>,
    authority_serial: u32,
}

impl Serving {
    /// Payments would stop unless those that serve and stay are a majority of the replicas after the
    /// change. Every draft is checked, since another command's change may have come first.
    pub fn check(&self, before: &Charter) -> Result<()> {
        let retirements = Retirements {
            charter: Arc::new(before.clone()),
            authority_serial: self.authority_serial,
        };
        let is_member = |it: &Peer| before.member(it.index).is_some();
        let stays = |it: &Peer| is_member(it) && !self.going.contains(it);
        let count = before.replicas.len() - self.going.iter().filter(|it| is_member(it)).count()
            + self.coming.iter().filter(|it| !stays(it)).count();
        // One that has just been shut out calls itself ready until it misses its leader.
        let serves = |it: &&NodeReport| it.status.ready && !retirements.shut_out(it);
        let staying = || self.reports.iter().filter(|it| stays(&it.node));
        let serving = staying().filter(serves).count();
        if serving > count / 2 {
            return Ok(());
        }
        let mut known = self.reports.iter().filter(serves);
        let voters = known.find_map(|it| it.status.details["voters"].as_array());
        let is_new = |it: &Peer| voters.is_some_and(|all| !all.contains(&it.index.into()));
        let newcomers = staying().map(|it| it.node).filter(is_new);
        let way_out = match Vec::from_iter(newcomers.map(|it| it.to_string())).join(",") {
            none if none.is_empty() => none,
            some => format!(
                ". Start the added replicas first. If they wait for one that is dead, run `tally \
                 replicas remove {some}`, move the dead one, and add them again"
            ),
        };
        bail!(
            "only {serving} of the {count} replicas would serve after that change, so payments would stop{way_out}"
        )
    }
}

impl Operator {
    /// A replica that is moved, or gets new keys, is both `going` and `coming`.
    pub(super) async fn check_enough(&self, going: &[Peer], coming: &[Peer]) -> Result<Serving> {
        let look = async || {
            let serving = Serving {
                going: self
                    .members()
                    .into_iter()
                    .filter(|it| going.contains(it))
                    .collect(),
                coming: coming.to_vec(),
                reports: self.reports_of_members().await,
                authority_serial: self.retirements().authority_serial,
            };
            serving.check(&self.keyring().keys()).map(|()| serving)
        };
        // A sound replica is not ready during an election, or while it lags for a moment.
        retry(RESTART, HICCUP, look).await
    }

    /// A replica serves before it has the old blocks, and gets them only from another.
    pub(super) async fn check_old_blocks_stay(&self, going: &[Peer]) -> Result<()> {
        let look = async || {
            let reports = self.reports_of_members().await.into_iter();
            let (going, staying): (Vec<_>, Vec<_>) =
                reports.partition(|it| going.contains(&it.node));
            let is_whole = |it: &&NodeReport| it.status.details["blocks_missing"] == 0;
            let whole = staying.iter().filter(is_whole).count();
            for report in going.iter().filter(|it| !self.leaves_out(it.node)) {
                // A dead one is no spare as it is, but its disk may be the last that has them.
                let too_few = if report.has_answered() {
                    staying.len() / 2
                } else {
                    0
                };
                ensure!(
                    whole > too_few,
                    "only {whole} of the {} replicas that stay have all the old blocks: wait until \
                     they have fetched them. If the data of {node} is lost, give --without {node}",
                    staying.len(),
                    node = report.node
                );
            }
            Ok(())
        };
        retry(RESTART, HICCUP, look).await
    }

    fn members(&self) -> Vec<Peer> {
        let members = self.keyring().replicas().into_iter();
        members.map(|it| Peer::replica(it.index)).collect()
    }

    async fn reports_of_members(&self) -> Vec<NodeReport> {
        let ask = async |node| NodeReport::new(node, self.status(node).await);
        futures::future::join_all(self.members().into_iter().map(ask)).await
    }
}
