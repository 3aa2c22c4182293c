//! Gets an entry into the log, whichever replica leads.

use std::time::Duration;

use bytes::Bytes;
use tally_api::{
    Cause, Refusal,
    pb::{OrderRequest, replica_client::ReplicaClient},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tonic::transport::Channel;

/// How often replicas are asked in turn while none leads.
const LEADER_SEARCH: Duration = Duration::from_millis(15);

pub struct Orderer {
    replicas: Vec<ReplicaClient<Channel>>,
    leader: watch::Sender<usize>,
}

impl Orderer {
    pub fn new(replicas: Vec<Channel>) -> Self {
        Self {
            replicas: replicas.into_iter().map(ReplicaClient::new).collect(),
            leader: watch::Sender::new(0),
        }
    }

    /// Entries that still wait for another replica's answer are sent to this one at once, which is
    /// how a leader that went silent is left behind.
    pub fn leader_is(&self, replica: usize) {
        self.leader.send_if_modified(|leader| {
            replica < self.replicas.len() && std::mem::replace(leader, replica) != replica
        });
    }

    /// Returns once a majority has stored the entry. It may be stored twice, which is harmless.
    pub async fn order(&self, entry: Bytes, patience: Duration) -> Result<(), Refusal> {
        let no_leader = |_| Refusal::new(Cause::Unavailable, "no leader stored the entry in time");
        timeout(patience, self.keep_trying(entry))
            .await
            .map_err(no_leader)?
    }

    async fn keep_trying(&self, entry: Bytes) -> Result<(), Refusal> {
        let mut leader = self.leader.subscribe();
        loop {
            let target = *leader.borrow_and_update();
            let mut replica = self.replicas[target].clone();
            let refusal: Refusal = tokio::select! {
                biased;
                reply = replica.order(OrderRequest { entry: entry.clone() }) => match reply {
                    Ok(_) => return Ok(()),
                    Err(status) => status.into(),
                },
                _ = leader.changed() => continue,
            };
            if !refusal.cause().is_temporary() {
                return Err(refusal);
            }
            if !refusal.cause().is_local_to_server() {
                sleep(refusal.retry_after()).await;
                continue;
            }
            // The pause comes first, so that a hint at a dead leader cannot start a tight loop.
            if timeout(LEADER_SEARCH, leader.changed()).await.is_err() {
                let hint = refusal
                    .leader
                    .map(|hint| hint as usize)
                    .filter(|hint| *hint != target);
                self.leader_is(hint.unwrap_or((target + 1) % self.replicas.len()));
            }
        }
    }
}
