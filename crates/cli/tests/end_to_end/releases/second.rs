//! The data of commit 447d41e. Two of its replicas have their oldest blocks only in an object store.

use std::fs;

use tally_cluster::LocalCluster;
use tally_node::Role;

use super::Release;
use crate::{
    getting_started::Up,
    harness::{TALLY, eventually, run, turn},
};

impl Release {
    /// The running network has every payment that the data's maker made, and takes new ones.
    pub async fn assert_all_carries_over(&self) {
        let bo = self.made("bo", "address");
        assert_eq!(self.money("ann").await, [507, 0, 3]);
        assert_eq!(self.money("bo").await[..2], [70, 423]);
        let repeated = self
            .wallet("ann", &["pay", &bo, "20", "--key", "open"])
            .await;
        assert_eq!(repeated["height"], self.printed("open")["height"]);
        assert_eq!(self.verify_receipt().await, 20);
        self.assert_device_is_revoked().await;

        self.wallet("ann", &["reclaim", "reclaimable"]).await;
        self.wallet("ann", &["pay", &bo, "5", "--key", "new"]).await;
        let claimed = async || {
            self.wallet("bo", &["claim"]).await;
            (self.money("bo").await == [495, 0, 0]).then_some(())
        };
        eventually("the old notes and the new one are claimed", claimed).await;

        self.restore_ann().await;
        let repeated = self
            .wallet("again", &["pay", &bo, "400", "--key", "last"])
            .await;
        assert_eq!(repeated["height"], self.printed("last")["height"]);
        assert_eq!(self.money("again").await, [505, 0, 0]);
        assert_eq!(self.audit().await["supply"], 10_000);
    }

    /// Restores two replicas from their store and one from the saved backup, and resumes.
    pub async fn lose_every_disk(&self) {
        let (network, saved) = (self.path("net"), self.path("backups"));
        let folders = [0, 1, 2].map(|index| self.path(&format!("net/replica-{index}")));
        run(["backup", "check", "--store", &saved]).await.success();
        run(["backup", "check", "--dir", &folders[0]])
            .await
            .success();
        for (index, folder) in folders.iter().enumerate() {
            fs::remove_dir_all(format!("{folder}/data")).unwrap();
            let from = if index < 2 {
                &[][..]
            } else {
                &["--store", &saved]
            };
            run([&["backup", "restore", "--dir", folder], from].concat())
                .await
                .success();
        }

        let cluster = LocalCluster::open(TALLY.as_ref(), network.as_ref()).unwrap();
        let replicas = cluster.nodes_of(Role::Replica);
        replicas.iter().for_each(|it| cluster.start(*it).unwrap());
        run(["backup", "resume", "--dir", &network]).await.success();
        cluster.stop_all().await.unwrap();
    }
}

#[tokio::test]
async fn a_network_of_the_second_release_opens_pays_and_audits() {
    let (_turn, release) = (turn().await, Release::unpack(2).await);
    let up = Up::start(release.path("net").as_ref()).await;
    release.assert_all_carries_over().await;
    up.ctrl_c().await;
}

#[tokio::test]
async fn both_kinds_of_backup_of_the_second_release_bring_its_network_back() {
    let (_turn, release) = (turn().await, Release::unpack(2).await);
    release.lose_every_disk().await;
    let up = Up::start(release.path("net").as_ref()).await;
    release.assert_all_carries_over().await;
    up.ctrl_c().await;
}
