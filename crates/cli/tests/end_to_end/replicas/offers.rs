//! What a gateway calls: `Offer`, `Follow` and `Accounts`.

use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, channel::mpsc};
use tally_api::pb::{replica_client::ReplicaClient, roster_client::RosterClient};
use tally_api::{AccountRow, BlockSummary, Cause, Refusal, pb};
use tally_node::Peer;
use tally_protocol::{Hash, Intent, IntentFields, Outcome};
use tokio::time::timeout;
use tonic::{Streaming, transport::Channel};

use super::{ALL, INTERVAL_MS, Replicas, final_outcome};
use crate::harness::{PATIENCE, eventually};

pub struct Offer {
    pub offers: mpsc::UnboundedSender<pb::Offered>,
    grants: Streaming<pb::Grant>,
}

impl Offer {
    pub async fn open(replicas: &Replicas, through: Peer) -> Self {
        Self::open_with(replicas.service(through)).await
    }

    pub async fn open_with(replica: ReplicaClient<Channel>) -> Self {
        let open = async || {
            let (offers, offered) = mpsc::unbounded();
            let grants = replica.clone().offer(offered).await.ok()?;
            let grants = grants.into_inner();
            Some(Self { offers, grants })
        };
        eventually("the stream opens", open).await
    }

    fn send(&self, entries: Vec<Bytes>, pool_wait_ms: u32) {
        _ = self.offers.unbounded_send(pb::Offered {
            entries,
            pool_wait_ms,
            ..pb::Offered::default()
        });
    }

    pub async fn until(
        &mut self,
        wanted: impl Fn(&pb::Grant) -> bool,
    ) -> Result<pb::Grant, Refusal> {
        let grant = async {
            loop {
                let grant = self
                    .grants
                    .message()
                    .await?
                    .expect("it ends with a refusal");
                if wanted(&grant) {
                    return Ok(grant);
                }
            }
        };
        timeout(PATIENCE, grant).await.unwrap()
    }
}

pub fn chain(replicas: &Replicas, length: usize) -> Vec<Intent> {
    let next = |last: &IntentFields| IntentFields {
        nonce: last.nonce + 1,
        old_commitment: last.new_commitment,
        new_commitment: Hash(rand::random()),
        ..last.clone()
    };
    let all = std::iter::successors(Some(replicas.draft(2)), |last| Some(next(last)));
    all.take(length).map(|it| replicas.encode(&it)).collect()
}

pub fn row(intent: &Intent) -> AccountRow {
    AccountRow::new(&intent.account(), intent.nonce(), &intent.new_commitment())
}

#[tokio::test]
async fn a_stream_through_any_replica_keeps_its_order_and_ends_when_the_leader_changes() {
    let replicas = Replicas::start().await;
    let [leader, ..] = replicas.roles().await;
    let mut streams = Vec::new();
    for through in ALL {
        let mut offer = Offer::open(&replicas, through).await;
        let first = offer.until(|_| true).await.unwrap();
        assert_eq!((first.stored, first.leader), (0, leader.index));
        // A stream that opens while closes wait for proofs has no credit until the next close.
        if first.credit_bytes == 0 {
            let credited = offer.until(|grant| grant.credit_bytes > 0).await.unwrap();
            assert_eq!((credited.stored, credited.leader), (0, leader.index));
        }
        let (intents, tip) = (chain(&replicas, 50), replicas.tip().await);
        for one in intents.chunks(1) {
            offer.send(vec![replicas.batch(&tip, one)], 0);
        }
        offer.until(|grant| grant.stored == 50).await.unwrap();
        let last = final_outcome(&replicas.reader, &intents[49]).await;
        assert!(matches!(last, Outcome::Committed(_)), "{last:?}");
        streams.push(offer);
    }
    replicas.restart(leader).await.unwrap();
    for mut offer in streams {
        let ended = offer.until(|_| false).await.unwrap_err();
        assert!(ended.cause().is_local_to_server(), "{ended}");
    }
    replicas.finish().await;
}

#[tokio::test]
async fn timed_a_batch_that_comes_after_its_gateways_lease_has_lapsed_is_refused() {
    let replicas = Replicas::start().await;
    let [leader, follower, _] = replicas.roles().await;
    for through in [leader, follower] {
        let gateway = replicas.folder(Peer::gateway(0)).unwrap();
        let channel = gateway
            .replica_channels()
            .unwrap()
            .swap_remove(through.index as usize);
        let (mut roster, replica) = (
            RosterClient::new(channel.clone()),
            ReplicaClient::new(channel),
        );
        let mut call = async || roster.exchange(pb::RosterEntry::default()).await.unwrap();
        call().await;
        let mut stale = Offer::open_with(replica.clone()).await;
        stale.until(|_| true).await.unwrap();
        call().await;
        tokio::time::sleep(tally_timing::GATEWAY_LEASE + tally_timing::HICCUP).await;
        call().await;
        let (late, tip) = (chain(&replicas, 1), replicas.tip().await);
        stale.send(vec![replicas.batch(&tip, &late)], 0);
        let ended = stale.until(|grant| grant.stored > 0).await.unwrap_err();
        assert!(ended.cause().is_local_to_server(), "{ended}");

        let mut fresh = Offer::open_with(replica).await;
        fresh.until(|_| true).await.unwrap();
        call().await;
        fresh.send(vec![replicas.batch(&tip, &chain(&replicas, 1))], 0);
        fresh.until(|grant| grant.stored == 1).await.unwrap();
    }
    replicas.finish().await;
}

#[tokio::test]
async fn a_stream_ends_at_a_forged_entry_or_beyond_its_credit() {
    let replicas = Replicas::start().await;
    let (tip, [_, follower, _]) = (replicas.tip().await, replicas.roles().await);
    let drafts = [(); 8].map(|()| replicas.encode(&replicas.draft(1000)));
    let megabyte = replicas.batch(&tip, &drafts);
    let mut forged = megabyte.to_vec();
    forged[200] ^= 1;
    let cases = [
        (vec![forged.into()], Cause::BadProof),
        (vec![megabyte; 4], Cause::Overloaded),
    ];
    for (entries, cause) in cases {
        let mut offer = Offer::open(&replicas, follower).await;
        offer.send(entries, 0);
        assert_eq!(offer.until(|_| false).await.unwrap_err().cause(), cause);
    }
    replicas.finish().await;
}

#[tokio::test]
async fn blocks_stretch_for_the_pool_and_keep_that_promise_through_a_restart_of_every_replica() {
    let replicas = Replicas::start().await;
    let offer = Offer::open(&replicas, ALL[0]).await;
    let stretched = async || {
        offer.send(Vec::new(), 6000);
        Some(replicas.tip().await).filter(|tip| tip.interval_ms > INTERVAL_MS)
    };
    let promise = eventually("a header promises more", stretched).await;
    assert_eq!(promise.interval_ms, 120);
    drop(offer);
    replicas.pass_blocks(10).await;
    replicas.kill_all();
    tokio::time::sleep(Duration::from_secs(2)).await;
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    replicas.wait_ready(&ALL).await.unwrap();
    replicas.pass_blocks(60).await;

    let mut headers = Vec::new();
    for height in promise.height..=promise.height + 60 {
        let read = async || replicas.reader.block(height).await.ok();
        headers.push(eventually("it has the block", read).await.signed.header);
    }
    assert!(headers.is_sorted_by(|a, b| a.clock_ms + 120 <= b.clock_ms));
    let (first, last) = (&headers[0], &headers[60]);
    let (by_clock, by_date) = (last.clock_ms - first.clock_ms, last.time_ms - first.time_ms);
    assert!(by_clock.abs_diff(by_date) < 1000, "{by_clock} {by_date}");
    assert_eq!(last.interval_ms, INTERVAL_MS);
    replicas.finish().await;
}

#[tokio::test]
async fn a_gateway_of_release_6_can_come_back_for_what_it_missed_and_copy_the_accounts() {
    let at_release_6 = |it: &_| crate::key_changes::least_release::open_at_release(it, 6, &[]);
    let replicas = Replicas::start_after(toml::Table::new(), at_release_6).await;
    let intents = chain(&replicas, 3);
    let paid = replicas
        .commit(intents.iter().map(Intent::to_fields).collect())
        .await;
    let other = replicas.pay(0).await;
    replicas
        .assert_keeps(ALL[1], std::slice::from_ref(&other))
        .await;
    let (height, mut service) = (paid[0].1.height(), replicas.service(ALL[1]));
    let mut first = async |wanted| {
        let mut feed = service.follow(wanted).await.unwrap().into_inner();
        BlockSummary::try_from(feed.message().await.unwrap().unwrap()).unwrap()
    };
    let wanted = pb::FollowRequest {
        from_height: Some(height),
        changes: true,
        notes: true,
        ..Default::default()
    };
    let whole = first(wanted.clone()).await;
    assert_eq!(whole.changes, intents.iter().map(row).collect::<Vec<_>>());
    let outputs = intents.iter().flat_map(Intent::outputs);
    assert!(whole.outputs().map(Result::unwrap).eq(outputs));
    let bare = pb::FollowRequest {
        from_height: Some(height),
        headers_only: true,
        ..Default::default()
    };
    let bare = first(bare).await;
    assert_eq!(bare.header, whole.header);
    assert!(bare.committed.is_empty() && bare.changes.is_empty() && bare.notes.is_empty());
    let ahead = pb::FollowRequest {
        from_height: Some(u64::MAX),
        ..wanted
    };
    assert!(first(ahead).await.header.header.height >= other.1.height());

    let pages = service
        .accounts(pb::AccountsRequest::default())
        .await
        .unwrap();
    let pages: Vec<_> = pages.into_inner().try_collect().await.unwrap();
    let mut expected = [row(&intents[2]), row(&other.0)];
    expected.sort_by_key(|row| row.account);
    assert_eq!(AccountRow::unpack(&pages[0].rows).unwrap(), expected);
    assert!(pages.len() == 1 && pages[0].height >= other.1.height());
    replicas.finish().await;
}
