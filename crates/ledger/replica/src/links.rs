//! Connections to the other replicas, whoever those are at the time.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use tally_consensus::ReplicaSet;
use tally_node::{ChainLabel, NodeFolder, Peer, Role};
use tally_timing::RETRY_PAUSE;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::{
    machine::PROBE_TIMEOUT,
    wire::{ProgressRequest, ProgressResponse, blocks_client::BlocksClient},
};

/// One connection to each peer, made when it is first needed. Clones share them.
#[derive(Clone)]
pub struct Links(Arc<Shared>);

struct Shared {
    folder: NodeFolder,
    chain: Option<ChainLabel>,
    known: Mutex<BTreeMap<u32, Channel>>,
}

/// By the newest charter that this process knows of.
pub fn members(folder: &NodeFolder) -> ReplicaSet {
    (folder.keyring().replicas().iter().map(|it| it.index)).collect()
}

impl Links {
    /// Only the replicas of `chain` answer on them.
    pub fn new(folder: &NodeFolder, chain: ChainLabel) -> Self {
        Self::naming(folder, Some(chain))
    }

    /// For finding out which chain the peers are on.
    pub fn to_any_chain(folder: &NodeFolder) -> Self {
        Self::naming(folder, None)
    }

    fn naming(folder: &NodeFolder, chain: Option<ChainLabel>) -> Self {
        Self(Arc::new(Shared {
            folder: folder.clone(),
            chain,
            known: Mutex::default(),
        }))
    }

    pub fn peers(&self) -> ReplicaSet {
        let folder = &self.0.folder;
        match folder.config.role {
            Role::Replica => members(folder).without(folder.config.index),
            _ => members(folder),
        }
    }

    /// For connections that are first needed when a leader has gone, and have no time for a handshake.
    pub async fn keep_open(self) -> Result<()> {
        loop {
            join_all(
                self.peers()
                    .iter()
                    .map(|peer| self.progress(peer, ProgressRequest::default())),
            )
            .await;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// `None` if the peer does not answer soon.
    pub async fn progress(&self, peer: u32, request: ProgressRequest) -> Option<ProgressResponse> {
        let mut client = tally_node::client!(BlocksClient, self.to(peer).ok()?);
        let progress = timeout(PROBE_TIMEOUT, client.progress(request)).await;
        Some(progress.ok()?.ok()?.into_inner())
    }

    pub fn to(&self, peer: u32) -> Result<Channel> {
        let known = &self.0.known;
        if let Some(channel) = known.lock().get(&peer) {
            return Ok(channel.clone());
        }
        let channel = self.dial(peer)?;
        Ok(known.lock().entry(peer).or_insert(channel).clone())
    }

    /// A new connection. The charter names the address of a replica that `node.toml` does not list.
    pub fn dial(&self, peer: u32) -> Result<Channel> {
        let Shared { folder, chain, .. } = &*self.0;
        let address = folder.config.replicas.get(peer as usize);
        let endpoint =
            (folder.tls).endpoint(Peer::replica(peer), address.map_or("", String::as_str))?;
        let endpoint = match chain {
            Some(chain) => chain.label(endpoint)?,
            None => endpoint,
        };
        Ok(endpoint.connect_lazy())
    }
}
