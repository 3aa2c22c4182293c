//! Asks each peer how it is doing, and acts on what [`Health`] makes of the answers.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tally_consensus::Consensus;
use tally_node::metrics;
use tally_timing::HICCUP;
use tokio::time::{sleep, sleep_until};
use tonic::transport::Channel;

use crate::{
    attest::Attester,
    feed::Feed,
    health::{Health, own_date_ms},
    peers,
    rules::{Delays, LOOK_EVERY, PeerReport},
    wire::ProgressResponse,
};

const ASK_EVERY: Duration = HICCUP;

/// This replica's answer to a probe.
pub fn answer(health: &Health, attester: &Attester) -> ProgressResponse {
    let own = health.peers.lock().slowness.own_report();
    ProgressResponse {
        serving_tip: health.serving_tip().ok().map(|tip| tip.header.height),
        attested: attester.attested(),
        signed: attester.highest_signed(),
        clock_ms: own_date_ms(),
        delays_us: own.delays.0.map(|delay| delay.as_micros() as u64).into(),
        resting: own.is_resting,
    }
}

pub async fn keep_asking(
    health: Arc<Health>,
    attester: Arc<Attester>,
    (peer, channel): (usize, Channel),
) -> Result<()> {
    let peer = peer as u32;
    loop {
        let (asked_at, own) = (health.now(), attester.highest_signed());
        health.peers.lock().slowness.handle_asked(asked_at, peer);
        if let Some(answer) = peers::progress(&channel).await {
            health.note_proved(answer.attested);
            let report = answer.delays_us.first_chunk().map(|delays| PeerReport {
                delays: Delays(delays.map(Duration::from_micros)),
                is_serving: answer.serving_tip.is_some(),
                is_resting: answer.resting,
            });
            let peers = &mut *health.peers.lock();
            let now = health.now();
            peers.slowness.handle_answer(now, peer, report);
            peers.clocks.handle_reading(peer, asked_at, answer.clock_ms);
            (peers.freshness).handle_answer(now, peer, asked_at, [own, answer.signed]);
            health.confirm(&mut peers.freshness);
        }
        sleep_until(health.instant(asked_at + ASK_EVERY).into()).await;
    }
}

/// Hands over the lead while this replica alone is slow, and ends the feeds when it stops serving.
pub async fn keep_looking(
    index: u32,
    health: Arc<Health>,
    feed: Arc<Feed>,
    consensus: Consensus,
) -> Result<()> {
    let hand_overs = metrics::counter("slow_hand_overs", "Leads given up for being slow");
    let slow = metrics::gauge("replica_slow", "1 while a majority does far better");
    let (status, mut was_serving) = (consensus.status(), false);
    loop {
        sleep(LOOK_EVERY).await;
        let (disk, leads) = (consensus.disk_delay(), status.borrow().leading);
        let (verdict, serves, successor) = {
            let peers = &mut *health.peers.lock();
            health.confirm(&mut peers.freshness);
            let (now, serves) = (health.now(), health.serving_tip().is_ok());
            (peers.slowness).handle_look(now, disk, peers.freshness.behind_for(now), serves);
            let verdict = peers.slowness.slow().find(|(slow, ..)| *slow == index);
            let successor = leads.then(|| peers.slowness.poll_successor(now));
            (verdict, serves, successor.flatten())
        };
        if std::mem::replace(&mut was_serving, serves) && !serves {
            feed.end_streams();
        }
        consensus.campaign_last(verdict.is_some());
        slow.set(verdict.is_some().into());
        if let Some(((_, delay, by), successor)) = verdict.zip(successor) {
            tracing::warn!(successor, ?by, "handing over the lead, since {delay}");
            hand_overs.inc();
            consensus.pass_lead(successor).await;
        }
    }
}
