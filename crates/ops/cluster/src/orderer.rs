//! Gets one directive into the log, whichever replica leads.

use std::time::Duration;

use bytes::Bytes;
use tally_api::{
    Cause, Refusal,
    pb::{OrderRequest, replica_client::ReplicaClient},
};
use tally_timing::{HICCUP, SLOWEST_ANSWER};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::date::tell_date;

pub struct Orderer(Vec<Channel>);

impl Orderer {
    pub fn new(replicas: Vec<Channel>) -> Self {
        Self(replicas)
    }

    /// Returns once a majority has stored the entry. It may be stored twice, which is harmless.
    pub async fn order(&self, entry: Bytes, patience: Duration) -> Result<(), Refusal> {
        let no_leader = |_| Refusal::new(Cause::Unavailable, "no leader stored the entry in time");
        let ordered = timeout(patience, self.ask_in_turn(entry)).await;
        ordered.map_err(no_leader)?
    }

    async fn ask_in_turn(&self, entry: Bytes) -> Result<(), Refusal> {
        loop {
            for channel in &self.0 {
                let (mut replica, entry) = (ReplicaClient::new(channel.clone()), entry.clone());
                let answer = timeout(SLOWEST_ANSWER, replica.order(OrderRequest { entry })).await;
                match answer.map(|answer| answer.map_err(Refusal::from)) {
                    Ok(Ok(_)) => return Ok(()),
                    Ok(Err(refusal)) if !refusal.cause().is_temporary() => return Err(refusal),
                    _ => {}
                }
            }
            // The leader may be waiting for it.
            tokio::join!(tell_date(self.0.clone()), sleep(HICCUP));
        }
    }
}
