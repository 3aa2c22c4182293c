//! Keeps asking a majority how far the chain is.
//!
//! That a block has just arrived does not show that it is new: after a pause or a cut, old ones are
//! still in the sockets. But any block that a client has seen was signed by a majority, so by one
//! of any majority. Holding all that a majority had signed when it was asked lately does show it.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tonic::transport::Channel;

use crate::{
    attest::Attester,
    health::{Health, MAX_BLOCK_DELAY},
    peers,
    wire::ProgressResponse,
};

const ASK_EVERY: Duration = Duration::from_millis(100);

pub async fn keep_confirming(
    health: Arc<Health>,
    attester: Arc<Attester>,
    peers: Vec<(usize, Channel)>,
) -> Result<()> {
    let (mut rounds, mut ticks) = (FuturesUnordered::new(), interval(ASK_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // Rounds overlap: one after another, a slow one would be twice as old before it was replaced.
    loop {
        tokio::select! {
            _ = ticks.tick() => rounds.push(timeout(MAX_BLOCK_DELAY, confirm(&health, &attester, &peers))),
            Some(_) = rounds.next() => {}
        }
    }
}

async fn confirm(health: &Health, attester: &Attester, peers: &[(usize, Channel)]) -> Option<()> {
    let (asked, own) = (Instant::now(), attester.highest_signed()?);
    let asking = FuturesUnordered::new();
    for (_, channel) in peers {
        asking.push(async move {
            let progress = peers::progress(channel).await?;
            health.note_peers_tip(progress.attested);
            Some(progress)
        });
    }
    let height = highest_signed(own, asking, peers.len().div_ceil(2)).await?;
    let mut tip = health.tip.subscribe();
    (tip.wait_for(|tip| height <= tip.header.height).await).ok()?;
    health.confirm(asked);
    Some(())
}

/// By this replica and the first `wanted` peers that know.
async fn highest_signed(
    own: u64,
    answers: impl Stream<Item = Option<ProgressResponse>>,
    wanted: usize,
) -> Option<u64> {
    let known = answers.filter_map(|answer| ready(answer.and_then(|it| it.signed)));
    let heights: Vec<u64> = known.take(wanted).collect().await;
    (heights.len() == wanted).then(|| heights.into_iter().fold(own, u64::max))
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    fn answer(attested: u64, signed: Option<u64>) -> Option<ProgressResponse> {
        Some(ProgressResponse {
            attested,
            signed,
            ..ProgressResponse::default()
        })
    }

    #[tokio::test]
    async fn a_peer_that_is_still_replaying_confirms_nothing() {
        let (replaying, current) = (answer(1200, None), answer(1401, Some(1401)));
        let both = stream::iter([replaying, current]);
        assert_eq!(highest_signed(1396, both, 1).await, Some(1401));
        let alone = stream::iter([replaying, None]);
        assert_eq!(highest_signed(1396, alone, 1).await, None);
    }

    #[tokio::test]
    async fn a_signed_block_counts_before_its_signer_holds_the_proof() {
        let ahead = stream::iter([answer(7, Some(7)), answer(7, Some(9))]);
        assert_eq!(highest_signed(7, ahead, 2).await, Some(9));
        let behind = stream::iter([answer(7, Some(7))]);
        assert_eq!(highest_signed(8, behind, 1).await, Some(8));
    }
}
