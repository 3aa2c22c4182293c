//! The data of commit 71001ba, whose chain has charters and controls.

use tally_cluster::{LocalCluster, Operator};
use tally_node::Peer;

use super::Release;
use crate::{
    getting_started::{Up, follow_first_advice},
    harness::{TALLY, eventually, run, turn},
};

impl Release {
    async fn assert_all_of_the_third_carries_over(&self) {
        let (network, ann) = (self.path("net"), self.path("ann.wallet"));
        let up = Up::start(network.as_ref()).await;
        let shown = run(["control", "show", "--json", "--dir", &network])
            .await
            .json();
        assert_eq!(shown["ceiling"], 10_000);
        assert_eq!(shown["frozen"].as_array().unwrap().len(), 1);
        let charter = Operator::open(network.as_ref()).unwrap().keyring().keys();
        assert!(charter.has_retired("replica-1", 0));

        let bo = self.made("bo", "address");
        let failed = run([
            "wallet", "-w", &ann, "pay", &bo, "9999", "--key", "too-much",
        ]);
        assert_eq!(failed.await.0.status.code(), Some(4));
        self.assert_all_carries_over().await;
        up.ctrl_c().await;
    }
}

#[tokio::test]
async fn a_network_of_the_third_release_opens_pays_and_audits() {
    let (_turn, release) = (turn().await, Release::unpack(3).await);
    release.assert_all_of_the_third_carries_over().await;
}

#[tokio::test]
async fn both_kinds_of_backup_of_the_third_release_bring_its_network_back() {
    let (_turn, release) = (turn().await, Release::unpack(3).await);
    release.lose_every_disk().await;
    release.assert_all_of_the_third_carries_over().await;
}

#[tokio::test]
async fn a_network_that_the_third_release_made_and_never_ran_begins_with_no_loss() {
    let (_turn, release) = (turn().await, Release::unpack_folders(3, "unstarted"));
    let dir = release.path("net");
    let cluster = LocalCluster::open(TALLY.as_ref(), dir.as_ref()).unwrap();
    (cluster.nodes().into_iter()).for_each(|node| cluster.start(node).unwrap());
    let alarm = async || cluster.status(Peer::replica(0)).await.ok()?.alarm;
    let advice = async || alarm().await.filter(|it| it.contains("`--never-ran`"));
    eventually("the alarm names the step", advice).await;

    let begin = ["status", "--dir", &dir, "--wait", "120", "--never-ran"];
    run(begin).await.success();
    let tip = async || cluster.operator().reader().ok()?.tip().await.ok();
    assert_eq!(eventually("it is served", tip).await.restored_ms, 0);
    let refusal = async || Some(run(begin).await).filter(|it| !it.0.status.success());
    (eventually("the folder has seen a block", refusal).await)
        .fails_with("has seen the network run");
}

#[tokio::test]
async fn up_names_the_step_that_begins_a_network_that_the_third_release_never_ran() {
    let (_turn, release) = (turn().await, Release::unpack_folders(3, "unstarted"));
    follow_first_advice(release.path("net").as_ref(), "--never-ran").await;
}
