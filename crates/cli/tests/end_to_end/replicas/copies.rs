//! Batches that a gateway sends straight to the followers.

use bytes::Bytes;
use futures::stream;
use tally_api::pb;
use tally_cluster::LocalCluster;
use tally_node::{Peer, Role};
use tally_protocol::{Intent, Outcome};

use super::{ALL, Paid, Replicas, final_outcome, offers::Offer};
use crate::harness::{Network, eventually};

async fn copies_used(cluster: &LocalCluster, replica: Peer) -> u64 {
    let used = async || cluster.status(replica).await.ok()?.details["copies_used"].as_u64();
    eventually("it answers", used).await
}

/// Sends the followers what `copy` makes of a new batch, and tells the leader that all have it.
async fn pay_copying(replicas: &Replicas, copy: impl Fn(Peer, &Bytes) -> Option<Bytes>) -> Paid {
    let intent: Intent = replicas.encode(&replicas.draft(2));
    loop {
        let [leader, followers @ ..] = replicas.roles().await;
        let batch = replicas.batch(&replicas.tip().await, std::slice::from_ref(&intent));
        for follower in followers {
            let copies = Vec::from_iter(copy(follower, &batch).map(|entry| pb::Copied { entry }));
            let taken = replicas.service(follower).copy(stream::iter(copies)).await;
            taken.unwrap().into_inner().message().await.unwrap();
        }
        let mut offer = Offer::open(replicas, leader).await;
        _ = offer.until(|grant| grant.credit_bytes > 0).await;
        _ = offer.offers.unbounded_send(pb::Offered {
            entries: vec![batch],
            copied_to: 0b111,
            ..pb::Offered::default()
        });
        if offer.until(|grant| grant.stored == 1).await.is_ok() {
            let Outcome::Committed(receipt) = final_outcome(&replicas.reader, &intent).await else {
                panic!("it was stored in time");
            };
            return (intent, *receipt);
        }
    }
}

#[tokio::test]
async fn a_follower_uses_its_copy_and_gets_the_batch_from_the_leader_if_that_is_missing_or_wrong() {
    let replicas = Replicas::start_with(toml::Table::new()).await;
    let mut paid = vec![pay_copying(&replicas, |_, batch| Some(batch.clone())).await];
    let mut used = 0;
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
        used += copies_used(&replicas, replica).await;
    }
    assert_eq!(used, 2);

    let changed = |_, batch: &Bytes| Some([&[!batch[0]], &batch[1..]].concat().into());
    paid.push(pay_copying(&replicas, changed).await);
    paid.push(pay_copying(&replicas, |to, batch| (to == ALL[1]).then(|| batch.clone())).await);
    paid.push(pay_copying(&replicas, |_, _| None).await);
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
    replicas.finish().await;
}

#[tokio::test]
async fn gateways_copy_only_under_load_and_go_on_when_the_leader_or_a_follower_dies() {
    let calm = Network::start().await;
    calm.pay(&mut calm.account(), &calm.account(), 1).await;
    for replica in ALL {
        assert_eq!(copies_used(&calm, replica).await, 0);
    }
    calm.finish().await;

    let always = (Role::Replica, toml::toml! { copy_bytes_per_second = 0 });
    let network = Network::start_with(|_, spec| spec.settings.push(always)).await;
    let (mut payer, payee) = (network.account(), network.account());
    for kills_leader in [true, false] {
        let leader = network.wait_for_leader().await.unwrap();
        let is_victim = |it: &Peer| (*it == leader) == kills_leader;
        let victim = ALL.into_iter().find(is_victim).unwrap();
        network.kill(victim);
        network.pay(&mut payer, &payee, 1).await;
        network.start(victim).unwrap();
        network.wait_ready(&ALL).await.unwrap();
        let mut payments = 0;
        while copies_used(&network, victim).await == 0 && network.leader().await != Some(victim) {
            network.pay(&mut payer, &payee, 1).await;
            payments += 1;
            assert!(payments < 200, "{victim} never uses a copy");
        }
    }
    network.finish().await;
}
