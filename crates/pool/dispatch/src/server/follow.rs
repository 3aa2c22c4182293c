//! Headers, revoked keys and old blocks' paths, from the replicas.
//!
//! Every replica is followed at once and the first to send a header wins, so a slow or silent one
//! costs nothing and none has to be chosen.

use std::time::Instant;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tally_api::pb::{FollowRequest, replica_client::ReplicaClient};
use tally_api::{BlockPathAnswer, BlockSummary, Call, adopt_charter};
use tally_client::Client;
use tally_node::{LastHeader, Role, Tls};
use tally_protocol::{BlockPath, CheckedHeader, HeaderChecker, Keyring};
use tally_timing::SLOWEST_ANSWER;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tonic::transport::Channel;

use super::Shared;
use crate::dial::Redial;

/// More registered keys than this are decoded on another thread, so that no job waits for them.
const REQUIREMENTS_BYTES_IN_PLACE: usize = 1 << 20;

struct Follower<'a> {
    shared: &'a Shared,
    tls: &'a Tls,
    headers: HeaderChecker,
    last_header: LastHeader,
    reads: Client,
}

/// Returns only if the replicas' addresses cannot be used.
pub(super) async fn run(
    shared: &Shared,
    tls: &Tls,
    keyring: &Keyring,
    last_header: LastHeader,
    replicas: &[String],
    wanted_paths: UnboundedReceiver<u64>,
) -> Result<()> {
    let follower = Follower {
        shared,
        tls,
        headers: HeaderChecker::new(keyring.clone()),
        last_header,
        reads: tls.replica_client(replicas)?,
    };
    let channels = tls.channels(Role::Replica, replicas)?;
    let streams: Vec<_> = channels
        .into_iter()
        .map(|it| follower.keep_following(it))
        .collect();
    tokio::join!(join_all(streams), follower.fetch_paths(wanted_paths));
    Ok(())
}

impl Follower<'_> {
    async fn keep_following(&self, replica: Channel) {
        let mut redial = Redial::default();
        loop {
            if let Err(error) = self.follow(replica.clone()).await {
                tracing::debug!(error = format!("{error:#}"), "lost a replica's headers");
                (self.shared.0.lock().deafness).handle_failure(Instant::now(), &error);
            }
            // A replica that refuses this node has shown the charter that says why.
            self.shared.pass_on_charter(self.headers.keyring());
            redial.pause().await;
        }
    }

    async fn follow(&self, replica: Channel) -> Result<()> {
        let request = FollowRequest {
            release: tally_protocol::RELEASE.into(),
            from_height: self.shared.with(|machine, _| machine.height()),
            headers_only: true,
            ..Default::default()
        };
        let mut summaries = tally_node::client!(ReplicaClient, replica)
            .follow(self.last_header.shown_in(request, self.headers.keyring()))
            .await?
            .into_inner();
        while let Some(summary) = summaries.message().await? {
            if !summary.charter.is_empty() {
                let keyring = self.headers.keyring();
                adopt_charter(keyring, &summary.charter)?;
                self.shared.pass_on_charter(keyring);
            }
            let BlockSummary {
                header,
                revoked,
                requirements,
                ..
            } = match summary.requirements.len() {
                ..REQUIREMENTS_BYTES_IN_PLACE => summary.try_into()?,
                _ => spawn_blocking(|| summary.try_into()).await??,
            };
            let header = self.headers.check(header)?;
            self.last_header.note(&header);
            if let Some(requirements) = requirements {
                let (chain, rulebook) = (header.restored_ms, requirements.rulebook.clone());
                if (self.shared).with(|it, now| it.handle_requirements(now, chain, requirements))
                    && let Some(rulebook) = &rulebook
                {
                    self.shared.pass_on_rulebook(chain, rulebook);
                }
            }
            for key in revoked {
                self.tls.refuse_key(key);
                self.shared
                    .with(|machine, now| machine.handle_revoked(now, key));
            }
            if !self
                .shared
                .with(|machine, now| machine.handle_header(now, &header))
            {
                let before = self
                    .path(header.height.saturating_sub(1), header.height)
                    .await?;
                let (before, under) = &before;
                self.shared
                    .with(|machine, now| machine.handle_start(now, &header, before, under))?;
            }
            self.shared.0.lock().deafness.handle_header();
        }
        Ok(())
    }

    async fn fetch_paths(&self, mut wanted: UnboundedReceiver<u64>) {
        let mut fetches = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(block) = wanted.recv() => fetches.push(self.fetch_path(block)),
                Some(()) = fetches.next() => {}
                else => return,
            }
        }
    }

    async fn fetch_path(&self, block: u64) {
        let height = self
            .shared
            .with(|machine, _| machine.height())
            .unwrap_or(block);
        let found = self.path(block, height).await.ok();
        self.shared
            .with(|machine, now| machine.handle_path(now, block, found));
    }

    async fn path(&self, block: u64, min_height: u64) -> Result<(BlockPath, CheckedHeader)> {
        let asked = self
            .reads
            .ask(Call::BlockPath { block }.at_least(min_height));
        let answer = timeout(SLOWEST_ANSWER, asked)
            .await
            .context("no replica gave a block's path")?;
        let BlockPathAnswer { tip, path } = answer?;
        Ok((path, self.headers.check(tip)?))
    }
}
