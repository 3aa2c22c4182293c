//! Sends long entries from the leader to its followers over several connections.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use tally_api::{
    LEAST_STASHED_BYTES,
    pb::{OrderRequest, replica_client::ReplicaClient},
};
use tally_node::NodeFolder;
use tokio::{sync::Semaphore, time::timeout};
use tonic::transport::Channel;

use crate::peers;

/// What one slow connection can make the leader hold.
const MAX_BYTES_UNDER_WAY: usize = 64 << 20;
/// By then the follower has asked the leader instead.
const PATIENCE: Duration = Duration::from_secs(2);

const CONNECTIONS: usize = 4;

pub struct Spreader {
    /// Each set has one connection to each follower.
    sets: Vec<Vec<(ReplicaClient<Channel>, Arc<Semaphore>)>>,
    turn: AtomicUsize,
}

impl Spreader {
    pub fn new(folder: &NodeFolder) -> anyhow::Result<Self> {
        let room = || Arc::new(Semaphore::new(MAX_BYTES_UNDER_WAY));
        let link = |(_, channel)| (ReplicaClient::new(channel), room());
        let set = |_| Ok(peers::channels(folder)?.into_iter().map(link).collect());
        Ok(Self {
            sets: (0..CONNECTIONS).map(set).collect::<anyhow::Result<_>>()?,
            turn: AtomicUsize::new(0),
        })
    }

    /// Waits for nothing and never retries: a follower that misses an entry gets it in an append.
    pub fn spread(&self, entry: &Bytes) {
        if entry.len() < LEAST_STASHED_BYTES {
            return;
        }
        let bytes = u32::try_from(entry.len()).unwrap_or(u32::MAX);
        for (follower, room) in &self.sets[self.turn.fetch_add(1, Relaxed) % CONNECTIONS] {
            let Ok(under_way) = room.clone().try_acquire_many_owned(bytes) else {
                continue;
            };
            let (mut follower, entry) = (follower.clone(), entry.clone());
            tokio::spawn(async move {
                _ = timeout(PATIENCE, follower.stash(OrderRequest { entry })).await;
                drop(under_way);
            });
        }
    }
}
