//! Connections to the other replicas, whoever those are at the time.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use tally_consensus::ReplicaSet;
use tally_node::{NodeFolder, Peer};
use tally_timing::RETRY_PAUSE;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::{
    machine::PROBE_TIMEOUT,
    wire::{ProgressRequest, ProgressResponse, blocks_client::BlocksClient},
};

/// One connection to each peer, made when it is first needed. Clones share them.
#[derive(Clone)]
pub struct Links(Arc<(NodeFolder, Mutex<BTreeMap<u32, Channel>>)>);

/// A new connection. The charter names the address of a replica that `node.toml` does not list.
pub fn dial(folder: &NodeFolder, peer: u32) -> Result<Channel> {
    let address = folder.config.replicas.get(peer as usize);
    (folder.tls).channel(Peer::replica(peer), address.map_or("", String::as_str))
}

/// By the newest charter that this process knows of.
pub fn members(folder: &NodeFolder) -> ReplicaSet {
    (folder.genesis().replicas().iter().map(|it| it.index)).collect()
}

impl Links {
    pub fn new(folder: &NodeFolder) -> Self {
        Self(Arc::new((folder.clone(), Mutex::default())))
    }

    pub fn peers(&self) -> ReplicaSet {
        let (folder, _) = &*self.0;
        members(folder).without(folder.config.index)
    }

    /// For connections that are first needed when a leader has gone, and have no time for a handshake.
    pub async fn keep_open(self) -> Result<()> {
        loop {
            join_all(self.peers().iter().map(|peer| self.progress(peer))).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// `None` if the peer does not answer soon.
    pub async fn progress(&self, peer: u32) -> Option<ProgressResponse> {
        let mut client = BlocksClient::new(self.to(peer).ok()?);
        let progress = timeout(PROBE_TIMEOUT, client.progress(ProgressRequest {})).await;
        Some(progress.ok()?.ok()?.into_inner())
    }

    pub fn to(&self, peer: u32) -> Result<Channel> {
        let (folder, known) = &*self.0;
        if let Some(channel) = known.lock().get(&peer) {
            return Ok(channel.clone());
        }
        let channel = dial(folder, peer)?;
        Ok(known.lock().entry(peer).or_insert(channel).clone())
    }
}
