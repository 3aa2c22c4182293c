//! Learns from the replicas which keys are revoked. A gateway's word would not do: a stolen one
//! could then shut out every prover.

use std::time::Duration;

use parking_lot::Mutex;
use tally_api::pb::{BlockSummary, FollowRequest, replica_client::ReplicaClient};
use tally_node::Tls;
use tally_protocol::PublicKey;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use super::hub::Hub;

/// The ledger refuses a revoked key's proofs at once, so a delay here only wastes some.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The ids of about four million transactions.
const MAX_SUMMARY_BYTES: usize = 128 << 20;

/// Asks each replica in turn, for ever.
pub(super) async fn follow(replicas: &[Channel], tls: &Tls, hub: &Mutex<Hub>) {
    for replica in replicas.iter().cycle() {
        if let Ok(Some(summary)) = timeout(POLL_INTERVAL, first_summary(replica.clone())).await {
            for key in summary.revoked.as_chunks().0 {
                tls.refuse_key(PublicKey(*key));
                hub.lock().revoke(PublicKey(*key));
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    std::future::pending().await
}

/// It lists every revoked key. Staying on the stream would cost the replica every block's ids.
async fn first_summary(replica: Channel) -> Option<BlockSummary> {
    let mut client = ReplicaClient::new(replica).max_decoding_message_size(MAX_SUMMARY_BYTES);
    let mut summaries = client.follow(FollowRequest {}).await.ok()?.into_inner();
    summaries.message().await.ok()?
}
