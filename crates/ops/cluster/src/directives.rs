//! The authority's orders to the ledger: each is sent until the chain shows that it holds.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::select_ok;
use tally_api::{
    BlockSummary, MAX_MESSAGE_BYTES,
    pb::{FollowRequest, replica_client::ReplicaClient},
};
use tally_node::Role;
use tally_protocol::{CheckedHeader, Directive, Entry, PublicKey, VERSION};
use tally_timing::{RESTART, SLOWEST_ANSWER};
use tokio::time::{sleep, timeout};

use crate::{NodeReport, Operator, Orderer};

/// Outlasts several elections.
const ORDER_TIMEOUT: Duration = RESTART.saturating_mul(3);
/// Outlasts an election and a replica's restart.
const READ_TIMEOUT: Duration = RESTART;
/// An upgrade counts only if it names a later block than its own.
const UPGRADE_LEAD_BLOCKS: u64 = 4;

/// The newest block, and every key revoked up to it.
struct Standing {
    tip: CheckedHeader,
    revoked: BTreeSet<PublicKey>,
}

impl Operator {
    /// Orders the revocation through the ledger. Returns a height from which it holds.
    pub async fn revoke(&self, key: PublicKey) -> Result<u64> {
        self.record_revoked([key])?;
        let needed =
            |now: &Standing| (!now.revoked.contains(&key)).then_some(Directive::Revoke(key));
        self.direct("revocation", needed).await
    }

    /// Moves the network to this program's rules. Returns a height from which they hold.
    pub async fn upgrade(&self) -> Result<u64> {
        if self.standing().await?.tip.version < VERSION {
            check_upgradable(&self.reports().await)?;
        }
        let needed = |now: &Standing| {
            let height = now.tip.height + UPGRADE_LEAD_BLOCKS;
            (now.tip.version < VERSION).then_some(Directive::Upgrade {
                version: VERSION,
                height,
            })
        };
        self.direct("upgrade", needed).await
    }

    /// The newest height, and every key revoked up to it.
    pub async fn revoked(&self) -> Result<(u64, BTreeSet<PublicKey>)> {
        let Standing { tip, revoked } = self.standing().await?;
        Ok((tip.height, revoked))
    }

    /// Orders what `needed` asks for, until it asks for nothing.
    async fn direct(
        &self,
        what: &str,
        needed: impl Fn(&Standing) -> Option<Directive>,
    ) -> Result<u64> {
        let orderer = Orderer::new(self.folder().replica_channels()?);
        let deadline = Instant::now() + ORDER_TIMEOUT;
        loop {
            let trouble = match self.read_standing().await {
                Ok(now) => {
                    let Some(directive) = needed(&now) else {
                        return Ok(now.tip.height);
                    };
                    let entry = Entry::Directive(self.sign(directive)?).to_bytes();
                    let ordered = orderer.order(entry, READ_TIMEOUT).await;
                    ordered.map_or_else(Into::into, |()| anyhow!("no block holds it yet"))
                }
                Err(error) => error,
            };
            if Instant::now() > deadline {
                bail!("the {what} is not confirmed, and is safe to repeat: {trouble:#}");
            }
            sleep(self.genesis().shortest_interval() * UPGRADE_LEAD_BLOCKS as u32).await;
        }
    }

    async fn standing(&self) -> Result<Standing> {
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            match self.read_standing().await {
                Err(_) if Instant::now() < deadline => {
                    sleep(self.genesis().shortest_interval()).await
                }
                answer => return answer,
            }
        }
    }

    async fn read_standing(&self) -> Result<Standing> {
        let ask = |channel| {
            Box::pin(async move {
                let mut replica =
                    ReplicaClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
                let request = FollowRequest {
                    headers_only: true,
                    ..FollowRequest::default()
                };
                let mut feed = replica.follow(request).await?.into_inner();
                let summary =
                    BlockSummary::try_from(feed.message().await?.context("the feed ended")?)?;
                let tip = summary.header.check(self.genesis())?;
                anyhow::Ok(Standing {
                    tip,
                    revoked: summary.revoked.into_iter().collect(),
                })
            })
        };
        let replicas = self.folder().replica_channels()?;
        let answer = timeout(SLOWEST_ANSWER, select_ok(replicas.into_iter().map(ask))).await;
        let (standing, _) = answer
            .context("no replica answered")?
            .context("no replica answered")?;
        // An earlier release, or another copy of this folder, may have revoked some.
        self.record_revoked(standing.revoked.iter().copied())?;
        Ok(standing)
    }
}

/// An old replica would stop at the upgrade, and old nodes of any other role can serve nobody after it.
fn check_upgradable(reports: &[NodeReport]) -> Result<()> {
    let is_new = |report: &NodeReport| report.status.protocol >= VERSION;
    let of = |role| {
        reports
            .iter()
            .filter(move |report| report.node.role == role)
    };
    if let Some(old) = of(Role::Replica).find(|report| !is_new(report)) {
        bail!(
            "{} does not answer as a version {VERSION} program: restart every replica with it first",
            old.node
        );
    }
    for role in [Role::Gateway, Role::Dispatcher, Role::Prover] {
        ensure!(
            of(role).next().is_none() || of(role).any(is_new),
            "no {role} answers as a version {VERSION} program, so payments would stop: restart one with it first"
        );
    }
    Ok(())
}
