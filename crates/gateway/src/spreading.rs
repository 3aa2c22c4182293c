//! Sends long entries straight to the followers, which spares the leader's links.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tally_api::{
    LEAST_STASHED_BYTES,
    pb::{OrderRequest, replica_client::ReplicaClient},
};
use tokio::{sync::Semaphore, time::timeout};
use tonic::transport::Channel;

/// What one slow follower can make a gateway hold.
const MAX_BYTES_UNDER_WAY: usize = 64 << 20;
/// By then the follower has asked the leader instead.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Spreader {
    replicas: Vec<(ReplicaClient<Channel>, Arc<Semaphore>)>,
}

impl Spreader {
    pub fn new(replicas: &[ReplicaClient<Channel>]) -> Self {
        let room = || Arc::new(Semaphore::new(MAX_BYTES_UNDER_WAY));
        Self {
            replicas: replicas.iter().map(|one| (one.clone(), room())).collect(),
        }
    }

    /// Waits for nothing and never retries: a follower that misses an entry gets it from the leader.
    pub fn spread(&self, entry: &Bytes, leader: usize) {
        if entry.len() < LEAST_STASHED_BYTES {
            return;
        }
        let bytes = u32::try_from(entry.len()).unwrap_or(u32::MAX);
        let replicas = self.replicas.iter().enumerate();
        for (_, (follower, room)) in replicas.filter(|(index, _)| *index != leader) {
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
