//! Gets one directive into the log, whichever replica leads.

use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use parking_lot::Mutex;
use tally_api::{
    Cause, Refusal,
    pb::{OrderRequest, replica_client::ReplicaClient},
};
use tally_timing::HICCUP;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

pub struct Orderer(Vec<Channel>);

impl Orderer {
    pub fn new(replicas: Vec<Channel>) -> Self {
        Self(replicas)
    }

    /// Returns once a majority has stored the entry. It may be stored twice, which is harmless.
    ///
    /// Every replica is asked at once, since one that hangs looks like a leader that waits for its notary.
    pub async fn order(&self, entry: Bytes, patience: Duration) -> Result<(), Refusal> {
        let why = Mutex::new(Refusal::new(
            Cause::Unavailable,
            "no leader stored the entry in time",
        ));
        let keep_asking = async |channel: Channel| loop {
            let (mut replica, entry) = (
                tally_node::client!(ReplicaClient, channel.clone()),
                entry.clone(),
            );
            match replica
                .order(OrderRequest { entry })
                .await
                .map_err(Refusal::from)
            {
                Ok(_) => return Ok(()),
                Err(refusal) if !refusal.cause().is_temporary() => return Err(refusal),
                // Only the leader says that.
                Err(refusal) if refusal.cause() == Cause::Overloaded => *why.lock() = refusal,
                Err(_) => {}
            }
            sleep(HICCUP).await;
        };
        let asked = select_all(self.0.iter().cloned().map(&keep_asking).map(Box::pin));
        timeout(patience, asked)
            .await
            .map_err(|_| why.lock().clone())?
            .0
    }
}
