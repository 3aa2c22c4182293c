//! The authority's orders to the ledger: each is sent until the chain shows that it holds.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tally_api::{
    BlockSummary, adopt_charter,
    pb::{FollowRequest, replica_client::ReplicaClient},
};
use tally_protocol::{CheckedHeader, Directive, Entry, PublicKey, SignedDirective, VERSION};
use tally_timing::{HICCUP, RESTART, SLOWEST_ANSWER};
use tokio::time::{Instant, timeout_at};
use tonic::transport::Channel;

use crate::{Operator, Orderer, retry};

/// Outlasts several elections.
pub(crate) const ORDER_TIMEOUT: Duration = RESTART.saturating_mul(3);
/// Outlasts an election and a replica's restart.
pub(crate) const READ_TIMEOUT: Duration = RESTART;
/// An upgrade counts only if it names a later block than its own.
const UPGRADE_LEAD_BLOCKS: u64 = 4;

/// The newest block, and every key revoked up to it.
pub(crate) struct ChainState {
    pub tip: CheckedHeader,
    pub revoked: BTreeSet<PublicKey>,
}

pub(crate) fn upgrade_after(height: u64) -> Directive {
    Directive::Upgrade {
        version: VERSION,
        height: height + UPGRADE_LEAD_BLOCKS,
    }
}

impl Operator {
    /// Moves the network to this program's rules. Returns a height from which they hold.
    pub async fn upgrade(&self) -> Result<u64> {
        self.found_notary_of_an_upgrade().await?;
        self.open_register().await?;
        let upgrade = |it: &ChainState| {
            Vec::from_iter((it.tip.version < VERSION).then(|| upgrade_after(it.tip.height)))
        };
        self.order_for_good("upgrade", upgrade).await
    }

    /// For what no later directive undoes. Returns the height of the tip that lacked nothing.
    pub(crate) async fn order_for_good(
        &self,
        what: &str,
        lacking: impl Fn(&ChainState) -> Vec<Directive>,
    ) -> Result<u64> {
        let height = Mutex::new(0);
        let needed = async || {
            let chain = self.read_chain().await?;
            *height.lock() = chain.tip.height;
            Ok(lacking(&chain))
        };
        self.order(what, ORDER_TIMEOUT, needed).await?;
        Ok(height.into_inner())
    }

    /// The newest height, and every key revoked up to it.
    pub async fn revoked(&self) -> Result<(u64, BTreeSet<PublicKey>)> {
        let ChainState { tip, revoked } = self.chain().await?;
        Ok((tip.height, revoked))
    }

    /// Signs and orders what `needed` asks for, until it asks for nothing.
    pub(crate) async fn order<D: IntoIterator<Item = Directive>>(
        &self,
        what: &str,
        limit: Duration,
        needed: impl AsyncFn() -> Result<D>,
    ) -> Result<()> {
        self.authority()?;
        let signed = async || {
            needed()
                .await?
                .into_iter()
                .map(|it| self.sign(it))
                .collect::<Result<Vec<_>>>()
        };
        self.order_signed(what, limit, signed).await
    }

    pub(crate) async fn order_signed<D: IntoIterator<Item = SignedDirective>>(
        &self,
        what: &str,
        limit: Duration,
        needed: impl AsyncFn() -> Result<D>,
    ) -> Result<()> {
        let orderer = Orderer::new(self.folder().replica_channels()?);
        let attempt = async || {
            let directives = Vec::from_iter(needed().await?);
            let is_done = directives.is_empty();
            for directive in directives {
                match orderer
                    .order(Entry::Directive(directive).to_bytes(), READ_TIMEOUT)
                    .await
                {
                    Err(refusal) if !refusal.cause().is_temporary() => return Ok(Err(refusal)),
                    stored => stored?,
                }
            }
            ensure!(is_done, "no block holds it yet");
            Ok(Ok(()))
        };
        let confirmed = self.keep_trying(limit, attempt).await;
        Ok(confirmed
            .with_context(|| format!("the {what} is not confirmed, and is safe to repeat"))??)
    }

    pub(crate) async fn chain(&self) -> Result<ChainState> {
        self.keep_trying(READ_TIMEOUT, async || self.read_chain().await)
            .await
    }

    pub(crate) async fn keep_trying<T>(
        &self,
        limit: Duration,
        attempt: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        retry(limit, self.pause_between_tries(), || attempt()).await
    }

    pub(crate) fn pause_between_tries(&self) -> Duration {
        self.genesis().shortest_interval() * UPGRADE_LEAD_BLOCKS as u32
    }

    pub(crate) async fn read_chain(&self) -> Result<ChainState> {
        let ask = async |channel| {
            let summary = self.newest_summary(channel).await?;
            let tip = summary.header.check(self.keyring())?;
            anyhow::Ok(ChainState {
                tip,
                revoked: summary.revoked.into_iter().collect(),
            })
        };
        self.ask_replicas(ask, |chain| chain.tip.height).await
    }

    /// Its header is not checked yet.
    pub(crate) async fn newest_summary(&self, replica: Channel) -> Result<BlockSummary> {
        let mut replica = tally_node::client!(ReplicaClient, replica);
        let request = FollowRequest {
            headers_only: true,
            ..FollowRequest::default()
        };
        let mut feed = replica.follow(request).await?.into_inner();
        let summary = feed.message().await?.context("the feed ended")?;
        adopt_charter(self.keyring(), &summary.charter)?;
        Ok(summary.try_into()?)
    }

    /// Takes the highest answer of a majority, since a replica that is cut off serves its last block
    /// for a moment longer. It does not wait long for that many, so the answer can still be old.
    pub(crate) async fn ask_replicas<T, H: Ord, F: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Channel) -> F,
        height: impl Fn(&T) -> H,
    ) -> Result<T> {
        let replicas = self.folder().replica_channels()?.into_iter();
        let mut asked: FuturesUnordered<_> = replicas.map(ask).collect();
        let (mut answers, mut failure) = (Vec::new(), anyhow!("the time ran out"));
        let mut deadline = Instant::now() + SLOWEST_ANSWER;
        while answers.len() < self.keyring().majority() {
            match timeout_at(deadline, asked.next()).await {
                Ok(Some(Ok(answer))) => {
                    answers.push(answer);
                    deadline = deadline.min(Instant::now() + 5 * HICCUP);
                }
                // A status prints as a dump of all its fields.
                Ok(Some(Err(error))) => match error.downcast::<tonic::Status>() {
                    // Until its log is open, a replica answers only the calls of a resume.
                    Ok(status) if status.code() == tonic::Code::Unimplemented => {
                        failure = anyhow!("they do not serve, and `tally status` says why");
                    }
                    Ok(status) => failure = anyhow!("{}: {}", status.code(), status.message()),
                    Err(error) => failure = error,
                },
                Ok(None) | Err(_) => break,
            }
        }
        let highest = answers.into_iter().max_by_key(height);
        highest.ok_or_else(|| failure.context("no replica answered"))
    }
}
