//! Whether the ledger can do without the replicas that a change takes away.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use tally_node::Peer;
use tally_protocol::{Charter, PublicKey};
use tally_timing::{HICCUP, RESTART};

use crate::{NodeReport, Operator, charters::Retirements, retry};

/// A change of the replicas, and what they said of themselves before it.
pub(super) struct Serving {
    going: Vec<Peer>,
    coming: Vec<Peer>,
    reports: Vec<NodeReport>,
    authority_serial: u32,
    /// The attestation key that a moved replica takes along.
    kept_key: Option<PublicKey>,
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
        let sound = Vec::from_iter(staying().filter(serves).map(|it| it.node.index));
        if voters.is_some_and(|it| self.goes_on_without_newcomers(before, it, &sound)) {
            return Ok(());
        }
        let is_new = |it: &Peer| voters.is_some_and(|all| !all.contains(&it.index.into()));
        let newcomers = staying().map(|it| it.node).filter(is_new);
        let way_out = match Vec::from_iter(newcomers.map(|it| it.to_string())).join(",") {
            none if none.is_empty() => none,
            some => format!(
                ". Start the added replicas first. If they wait for one that is dead, move that \
                 one, with its folder beside the operator's. If that folder is lost, first run \
                 `tally replicas remove {some}`, and add them again afterwards"
            ),
        };
        bail!(
            "only {serving} of the {count} replicas would serve after that change, so payments would stop{way_out}"
        )
    }

    /// A move that keeps its key changes neither the log's voters nor any set of keys. So the
    /// majority that commits and proves blocks before newcomers vote goes on doing so.
    fn goes_on_without_newcomers(&self, before: &Charter, voters: &[Value], sound: &[u32]) -> bool {
        let key_of = |index: u32| before.member(index).map(|it| it.key);
        let kept = self.kept_key.and_then(|it| before.key_number(&it));
        let keeps_key = kept.is_some() && self.going.iter().all(|it| key_of(it.index) == kept);
        let voting = sound.iter().filter(|it| voters.contains(&(**it).into()));
        let keys = Vec::from_iter(sound.iter().filter_map(|it| key_of(*it)));
        keeps_key && voting.count() > voters.len() / 2 && before.is_enough_to_prove(&keys)
    }
}

impl Operator {
    /// The ledger orders every change, and may be waiting for just the replica that is to go.
    pub(super) async fn prepare_to_change_replicas(&self) -> Result<()> {
        let Err(error) = self.prepare_to_amend().await else {
            return Ok(());
        };
        let reports = self.reports_of_members().await;
        Err(match NodeReport::way_out_of_wait(&reports, self.layout()) {
            Some(step) => error.context(format!("{step}, and run this again")),
            None => error,
        })
    }

    /// A replica that is moved, or gets new keys, is both `going` and `coming`.
    pub(super) async fn check_enough(
        &self,
        going: &[Peer],
        coming: &[Peer],
        kept_key: Option<PublicKey>,
    ) -> Result<Serving> {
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
                kept_key,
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
