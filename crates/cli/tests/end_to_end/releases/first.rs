//! The data of release 0.1.0, whose chain is of version 1.

use serde_json::Value;
use tally_cluster::LocalCluster;
use tally_node::{Peer, Role};

use super::Release;
use crate::{
    getting_started::Up,
    harness::{TALLY, eventually, run, turn},
};

#[tokio::test]
async fn up_upgrades_a_released_network_and_everything_carries_over() {
    let (_turn, release) = (turn().await, Release::unpack(1).await);
    let (network, bo) = (release.path("net"), release.made("bo", "address"));
    let up = Up::start(network.as_ref()).await;
    let tip = run(["block", "--json", "--network", &network]).await.json();
    assert_eq!(
        (&tip["version"], &tip["interval_ms"]),
        (&2.into(), &125.into())
    );

    assert_eq!(release.money("ann").await, [477, 0, 3]);
    assert_eq!(release.money("bo").await[..2], [100, 423]);
    let repeated = release
        .wallet("ann", &["pay", &bo, "20", "--key", "open"])
        .await;
    assert_eq!(repeated["height"], 10);
    assert_eq!(release.verify_receipt().await, 20);
    release.assert_device_is_revoked().await;

    // The old note becomes reclaimable at block 411 of 250 ms, which is 37 s after the last one stored.
    release.wallet("ann", &["reclaim", "reclaimable"]).await;
    let tip = run(["block", "--json", "--network", &network]).await.json();
    assert!(tip["clock_ms"].as_u64().unwrap() >= 410 * 250);
    release
        .wallet("ann", &["pay", &bo, "5", "--key", "new"])
        .await;
    let claimed = async || {
        release.wallet("bo", &["claim"]).await;
        (release.money("bo").await == [525, 0, 0]).then_some(())
    };
    eventually("the notes of both versions are claimed", claimed).await;

    // A phrase finds the history of both versions, with the keys that it paid under.
    release.restore_ann().await;
    let repeated = release
        .wallet("again", &["pay", &bo, "400", "--key", "last"])
        .await;
    assert_eq!(repeated["height"], 262);
    assert_eq!(release.money("again").await, [475, 0, 0]);
    assert_eq!(release.audit().await["supply"], 10_000);
    up.ctrl_c().await;
}

#[tokio::test]
async fn a_released_backup_fits_an_upgraded_network_which_waits_for_every_replica() {
    let (_turn, release) = (turn().await, Release::unpack(1).await);
    let (network, store) = (release.path("net"), release.path("backups"));
    let cluster = LocalCluster::open(TALLY.as_ref(), network.as_ref()).unwrap();
    let (replicas, restored) = (cluster.nodes_of(Role::Replica), Peer::replica(2));
    replicas.iter().for_each(|it| cluster.start(*it).unwrap());
    cluster.wait_ready(&replicas).await.unwrap();
    let upgrade = async || run(["upgrade", "--dir", &network]).await;
    cluster.stop(restored).await.unwrap();
    upgrade().await.fails_with("replica-2 does not answer");
    cluster.start(restored).unwrap();
    cluster.wait_ready(&replicas).await.unwrap();
    upgrade().await.success();
    cluster.start(Peer::gateway(0)).unwrap();

    cluster.stop(restored).await.unwrap();
    cluster.wipe(restored).unwrap();
    run(["backup", "check", "--store", &store]).await.success();
    let folder = release.path("net/replica-2");
    run(["backup", "restore", "--dir", &folder, "--store", &store])
        .await
        .success();
    cluster.start(restored).unwrap();
    cluster.wait_ready(&replicas).await.unwrap();
    cluster.kill(Peer::replica(0));
    let audited = async || {
        run(["audit", "--dir", &network])
            .await
            .0
            .status
            .success()
            .then_some(())
    };
    eventually("the restored replica is half of a majority", audited).await;
    assert_eq!(release.audit().await["transactions"], 8);
}

impl Release {
    /// From the backup that release 0.1.0 saved.
    async fn restore_every_disk(&self) {
        let (network, store) = (self.path("net"), self.path("backups"));
        let cluster = LocalCluster::open(TALLY.as_ref(), network.as_ref()).unwrap();
        for replica in cluster.nodes_of(Role::Replica) {
            cluster.wipe(replica).unwrap();
            let folder = self.path(&format!("net/{replica}"));
            let restored = run(["backup", "restore", "--dir", &folder, "--store", &store]).await;
            restored.success();
            cluster.start(replica).unwrap();
        }
        run(["backup", "resume", "--dir", &network]).await.success();
        cluster.stop_all().await.unwrap();
        drop(cluster);
    }
}

#[tokio::test]
async fn a_restore_of_every_disk_from_before_the_upgrade_records_the_loss() {
    let (_turn, release) = (turn().await, Release::unpack(1).await);
    let (network, bo) = (release.path("net"), release.made("bo", "address"));
    let up = Up::start(network.as_ref()).await;
    release
        .wallet("ann", &["pay", &bo, "5", "--key", "lost"])
        .await;
    up.ctrl_c().await;

    release.restore_every_disk().await;
    let up = Up::start(network.as_ref()).await;
    let tip = run(["block", "--json", "--network", &network]).await.json();
    assert!(tip["version"] == 2 && tip["restored_ms"] != 0, "{tip}");
    assert_eq!(release.money("ann").await[0], 477);
    release
        .wallet("ann", &["pay", &bo, "7", "--key", "new"])
        .await;
    assert_eq!(release.audit().await["supply"], 10_000);
    up.ctrl_c().await;
}

#[tokio::test]
async fn watch_skips_no_payment_after_a_restore_from_before_the_upgrade() {
    let (_turn, release) = (turn().await, Release::unpack(1).await);
    let (network, bo) = (release.path("net"), release.made("bo", "address"));
    let watch = async |cursor: &Value| {
        let (file, cursor) = (release.path("bo.wallet"), cursor.to_string());
        run([
            "wallet", "-w", &file, "watch", "--once", "--cursor", &cursor,
        ])
        .await
    };
    let lines = |printed: String| -> Vec<Value> {
        let lines = printed.lines().map(serde_json::from_str);
        lines.map(Result::unwrap).collect()
    };
    let up = Up::start(network.as_ref()).await;
    release.wallet("ann", &["pay", &bo, "5"]).await;
    let before = lines(watch(&0.into()).await.success());
    up.ctrl_c().await;

    release.restore_every_disk().await;
    let up = Up::start(network.as_ref()).await;
    release.wallet("ann", &["balance"]).await;
    release.wallet("ann", &["pay", &bo, "7"]).await;
    // The new payment takes the lost one's place in the new claim.
    release.wallet("bo", &["claim"]).await;
    let (kept, lost) = (&before[0]["cursor"], &before.last().unwrap()["cursor"]);
    let refused = watch(lost).await;
    refused.fails_with(&format!("The last one before it is {kept}."));
    let since = lines(watch(kept).await.success());
    let mut amounts: Vec<_> = since.iter().map(|it| it["amount"].as_u64()).collect();
    amounts.sort_unstable();
    assert_eq!(amounts, [3, 7, 20, 400].map(Some));
    up.ctrl_c().await;
}
