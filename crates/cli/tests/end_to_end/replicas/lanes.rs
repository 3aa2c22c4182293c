//! What only a network of several lanes has. The other tests here send to each lane in turn too.

use std::fs;

use tally_api::Cause;
use tally_node::Peer;

use super::{ALL, Paid, Replicas};
use crate::{
    harness::{eventually, run, text},
    offering,
};

async fn leaders(replicas: &Replicas, asked: Peer) -> Option<Vec<u64>> {
    let reports = replicas.operator().reports().await;
    let report = reports.iter().find(|it| it.node == asked)?;
    report.lane_leaders()?.into_iter().collect()
}

async fn pay_in_each_lane(replicas: &Replicas, paid: &mut Vec<Paid>) {
    for _ in 0..replicas.lanes {
        paid.push(replicas.pay(3).await);
    }
}

#[tokio::test]
async fn lanes_are_added_to_a_running_network_and_outlast_restarts_and_an_empty_disk() {
    let mut replicas = Replicas::start_with(toml::toml! {
        lanes = 0
        checkpoint_blocks = 3
        retained_log_bytes = 0
    })
    .await;
    replicas.lanes = 1;
    let mut paid = vec![replicas.pay(1).await];
    let batch = replicas.batch(
        &replicas.tip().await,
        &[replicas.encode(&replicas.draft(0))],
    );
    let refused = offering::offer_in(1, replicas.service(ALL[0]), batch).await;
    assert_eq!(refused.unwrap_err().cause(), Cause::Unavailable);

    let dir = replicas.dir().to_owned();
    let add_lanes = || run(["lanes", "--dir", text(&dir)]);
    replicas.kill(ALL[2]);
    add_lanes().await.fails_with("replica-2 does not answer");
    replicas.start(ALL[2]).unwrap();
    replicas.wait_ready(&ALL).await.unwrap();
    add_lanes().await.success();
    replicas.lanes = 4;
    pay_in_each_lane(&replicas, &mut paid).await;

    replicas.kill_all();
    replicas.wipe(ALL[1]).unwrap();
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    pay_in_each_lane(&replicas, &mut paid).await;
    replicas.assert_keeps(ALL[1], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn each_replica_comes_to_lead_one_lane_and_the_others_take_over_when_it_dies() {
    let replicas = Replicas::start().await;
    let shared_out = async || (leaders(&replicas, ALL[0]).await? == [0, 1, 2]).then_some(());
    eventually("the lanes are shared out", shared_out).await;
    let mut paid = Vec::new();
    replicas.kill(ALL[1]);
    pay_in_each_lane(&replicas, &mut paid).await;
    replicas.start(ALL[1]).unwrap();
    eventually("they are shared out again", shared_out).await;
    replicas.assert_keeps(ALL[1], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_replica_that_only_a_lane_has_left_behind_takes_the_checkpoint_from_that_lane() {
    // The head carries only closes, and keeps them all.
    let replicas = Replicas::start_with(toml::toml! {
        checkpoint_blocks = 3
        retained_log_bytes = 400_000
    })
    .await;
    let [_, _, away] = replicas.roles().await;
    replicas.kill(away);
    for _ in 0..8 {
        let intent = replicas.encode(&replicas.draft(300));
        let batch = replicas.batch(&replicas.tip().await, &[intent]);
        offering::store_in(1, &replicas.channels, batch).await;
    }
    replicas.pass_blocks(40).await;
    replicas.start(away).unwrap();
    let mut paid = Vec::new();
    pay_in_each_lane(&replicas, &mut paid).await;
    replicas.assert_keeps(away, &paid).await;
    let log = fs::read_to_string(replicas.log_path(away)).unwrap();
    assert_eq!(log.matches("installed a peer's checkpoint").count(), 1);
    replicas.kill(away);
    replicas.start(away).unwrap();
    replicas.assert_keeps(away, &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn after_a_loss_blocks_go_on_although_the_head_names_batches_that_no_lane_has() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await;
    let [survivor, first, second] = ALL;
    let mut paid = Vec::new();
    pay_in_each_lane(&replicas, &mut paid).await;
    replicas.assert_keeps(survivor, &paid).await;
    replicas.stop_all().await.unwrap();
    // As if it had stored every close, and been cut off from the other lanes' leaders.
    for lost in ["log/lanes", "archive"] {
        fs::remove_dir_all(replicas.data(survivor).join(lost)).unwrap();
    }
    for replica in [first, second] {
        replicas.wipe(replica).unwrap();
    }
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    replicas.forget_heights();
    let resumed = run(["backup", "resume", "--dir", text(replicas.dir())]).await;
    resumed.success();

    paid.clear();
    pay_in_each_lane(&replicas, &mut paid).await;
    assert!(replicas.tip().await.restored_ms > 0);
    replicas.assert_keeps(first, &paid).await;
    replicas.finish().await;
}
