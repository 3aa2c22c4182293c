//! Keeps asking a majority how far the chain is.
//!
//! That a block has just arrived does not show that it is new: after a pause or a cut, old ones are
//! still in the sockets. Holding all that a majority had when it was asked lately does.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::{
    health::{Health, MAX_BLOCK_DELAY},
    peers,
};

const ASK_EVERY: Duration = Duration::from_millis(100);

pub async fn keep_confirming(health: Arc<Health>, peers: Vec<(usize, Channel)>) -> Result<()> {
    let (rest_of_majority, mut tip) = (peers.len().div_ceil(2), health.tip.subscribe());
    let height_of = async |channel: Channel| {
        let progress = peers::progress(&channel).await?;
        health.note_peers_tip(progress.attested);
        Some(progress.attested)
    };
    loop {
        let asked = Instant::now();
        let asking = FuturesUnordered::new();
        for (_, channel) in &peers {
            asking.push(height_of(channel.clone()));
        }
        let answers = asking.filter_map(ready).take(rest_of_majority);
        let heights: Vec<u64> = answers.collect().await;
        if heights.len() == rest_of_majority {
            let reached = tip.wait_for(|tip| heights.iter().all(|it| *it <= tip.header.height));
            if timeout(MAX_BLOCK_DELAY, reached).await.is_ok() {
                health.confirm(asked);
            }
        }
        sleep(ASK_EVERY).await;
    }
}
