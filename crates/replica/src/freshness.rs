//! Keeps asking a majority how far the chain is.
//!
//! That a block has just arrived does not show that it is new: after a pause or a cut, old ones are
//! still in the sockets. An answer to a question that was asked lately does.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;
use tonic::transport::Channel;

use crate::{health::Health, peers};

const ASK_EVERY: Duration = Duration::from_millis(100);

pub async fn keep_confirming(health: Arc<Health>, peers: Vec<(usize, Channel)>) -> Result<()> {
    let rest_of_majority = peers.len().div_ceil(2);
    loop {
        let asked = Instant::now();
        let asking = peers.iter().map(|(_, channel)| peers::progress(channel));
        let answers = asking.collect::<FuturesUnordered<_>>().filter_map(ready);
        let noted = answers.map(|progress| health.note_peers_tip(progress.attested));
        if noted.take(rest_of_majority).count().await == rest_of_majority {
            health.confirm(asked);
        }
        sleep(ASK_EVERY).await;
    }
}
