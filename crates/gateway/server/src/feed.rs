//! Follows every replica at once and takes each block from whichever sends it first, so that losing
//! a replica costs no time.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tally_api::{
    BlockSummary,
    pb::{self, FollowRequest, replica_client::ReplicaClient},
};
use tally_protocol::{CheckedHeader, HeaderChecker, ListTree, PublicKey, decode};
use tokio::{sync::mpsc, task::JoinSet};
use tonic::transport::Channel;

use crate::Gateway;

const RECONNECT: Duration = Duration::from_millis(50);
/// The ids of about four million transactions.
const MAX_SUMMARY_BYTES: usize = 128 << 20;
const QUEUED_SUMMARIES: usize = 16;

pub(crate) async fn follow(gateway: Arc<Gateway>, replicas: Vec<Channel>) {
    let (summaries, mut received) = mpsc::channel(QUEUED_SUMMARIES);
    let mut feeds = JoinSet::new();
    for (replica, channel) in replicas.into_iter().enumerate() {
        feeds.spawn(keep_following(
            gateway.clone(),
            replica,
            channel,
            summaries.clone(),
        ));
    }
    let headers = Arc::new(HeaderChecker::new(gateway.genesis.clone()));
    while let Some((replica, summary)) = received.recv().await {
        let (gateway, headers) = (gateway.clone(), headers.clone());
        let taken =
            tokio::task::spawn_blocking(move || gateway.take_block(&headers, replica, summary));
        if let Ok(Err(error)) = taken.await {
            tracing::error!(replica, %error, "a replica sent a block that does not check");
        }
    }
}

async fn keep_following(
    gateway: Arc<Gateway>,
    replica: usize,
    channel: Channel,
    summaries: mpsc::Sender<(usize, pb::BlockSummary)>,
) {
    let mut client = ReplicaClient::new(channel).max_decoding_message_size(MAX_SUMMARY_BYTES);
    loop {
        if let Ok(response) = client.follow(FollowRequest {}).await {
            let mut stream = response.into_inner();
            while let Ok(Some(summary)) = stream.message().await {
                _ = summaries.send((replica, summary)).await;
            }
        }
        gateway.chain.set_replica_height(replica, None);
        tokio::time::sleep(RECONNECT).await;
    }
}

impl Gateway {
    fn take_block(
        self: &Arc<Self>,
        headers: &HeaderChecker,
        replica: usize,
        wire: pb::BlockSummary,
    ) -> Result<()> {
        let header: CheckedHeader = headers.check(decode("header", &wire.header)?)?;
        self.chain.set_replica_height(replica, Some(header.height));
        // A stream's first summary lists every revoked key, even if its block is known.
        for key in wire.revoked.as_chunks().0 {
            self.chain.revoke(PublicKey(*key));
        }
        if self
            .chain
            .tip()
            .is_some_and(|tip| tip.height >= header.height)
        {
            return Ok(());
        }
        let BlockSummary {
            accepted,
            rejected,
            leader,
            ..
        } = wire.try_into()?;
        let transactions = ListTree::new(accepted);
        ensure!(
            transactions.root() == header.transaction_root,
            "its ids do not match its header"
        );
        self.chain.advance(&header);
        if let Some(leader) = leader {
            self.orderer.leader_is(leader as usize);
        }
        self.settle(&header, &transactions, &rejected);
        Ok(())
    }
}
