//! Sends a batch to the replicas as a gateway does.

use bytes::Bytes;
use futures::{StreamExt, stream};
use tally_api::{
    Cause, Refusal,
    pb::{Offered, replica_client::ReplicaClient},
};
use tally_timing::SLOWEST_ANSWER;
use tokio::{sync::oneshot, time::timeout};
use tonic::transport::Channel;

use crate::harness::eventually;

/// Returns once a majority has stored the entry, which goes on a stream of its own.
pub async fn offer(mut replica: ReplicaClient<Channel>, entry: Bytes) -> Result<(), Refusal> {
    let (send, sent) = oneshot::channel();
    let offers = stream::once(sent).filter_map(async |sent| sent.ok());
    let mut grants = replica.offer(offers).await?.into_inner();
    let ended = || Refusal::new(Cause::Unavailable, "the stream has ended");
    while grants.message().await?.ok_or_else(ended)?.credit_bytes == 0 {}
    _ = send.send(Offered {
        entries: vec![entry],
        ..Offered::default()
    });
    while grants.message().await?.ok_or_else(ended)?.stored == 0 {}
    Ok(())
}

/// Tries each replica in turn. The batch may be stored twice, which is harmless.
pub async fn store(replicas: &[Channel], batch: Bytes) {
    let try_each = async || {
        for channel in replicas {
            let offered = offer(ReplicaClient::new(channel.clone()), batch.clone());
            match timeout(SLOWEST_ANSWER, offered).await {
                Ok(Ok(())) => return Some(()),
                Ok(Err(refusal)) => assert!(refusal.cause().is_temporary(), "{refusal}"),
                Err(_) => {}
            }
        }
        None
    };
    eventually("a leader stores the batch", try_each).await;
}
