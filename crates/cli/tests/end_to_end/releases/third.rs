//! The data of commit 71001ba, whose chain has charters and controls.

use tally_cluster::Operator;

use super::Release;
use crate::{
    getting_started::{Up, follow_first_advice},
    harness::{run, turn},
};

impl Release {
    async fn assert_all_of_the_third_carries_over(&self) {
        let up = Up::start(self.path("net").as_ref()).await;
        self.assert_controls_and_all_else_carry_over().await;
        up.ctrl_c().await;
    }

    pub async fn assert_controls_and_all_else_carry_over(&self) {
        let (network, ann) = (self.path("net"), self.path("ann.wallet"));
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
    }

    pub async fn drill_both_kinds_of_backup(&self) {
        for (name, store) in [
            ("saved", "backups"),
            ("stored", "net/replica-0/object-store"),
        ] {
            let [dir, network, store] = [name, "net", store].map(|it| self.path(it));
            let drill = [
                "drill",
                "--dir",
                &dir,
                "--network",
                &network,
                "--store",
                &store,
            ];
            run(drill).await.success();
            let up = Up::start(dir.as_ref()).await;
            let shown = run(["control", "show", "--json", "--dir", &dir]).await;
            assert_eq!(shown.json()["ceiling"], 10_000);
            run(["audit", "--dir", &dir]).await.success();
            up.ctrl_c().await;
        }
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
async fn up_names_the_step_that_begins_a_network_that_the_third_release_never_ran() {
    let (_turn, release) = (turn().await, Release::unpack_folders(3, "unstarted"));
    follow_first_advice(release.path("net").as_ref(), "backup resume").await;
}

#[tokio::test]
async fn a_drill_restores_both_kinds_of_backup_of_the_third_release() {
    let (_turn, release) = (turn().await, Release::unpack_folders(3, "network"));
    release.drill_both_kinds_of_backup().await;
}
