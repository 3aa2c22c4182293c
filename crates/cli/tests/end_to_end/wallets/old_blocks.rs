//! After a resume, a wallet cannot read the block in which it was last online.

use std::{fs, path::Path};

use tally_node::Role;

use super::{Person, Town};
use crate::harness::text;

impl Town {
    /// With its issuer, and a wallet that has just claimed 100.
    async fn with_store(location: &str) -> (Self, Person, Person) {
        let store = toml::toml! {
            location = location
            local_bytes = 20000
        };
        let settings = toml::toml! {
            checkpoint_blocks = 10
            retained_log_bytes = 2000
            recent_block_bytes = 0
            store = store
        };
        let (town, issuer) =
            Self::start_with(|_, spec| spec.settings.push((Role::Replica, settings))).await;
        let ann = town.person("ann").await;
        issuer.pay(&ann, 100, &[]).await;
        ann.json(&["claim"]).await;
        (town, issuer, ann)
    }

    fn archive_of(&self, replica: tally_node::Peer) -> std::path::PathBuf {
        self.network.folder_path(replica).join("data/archive")
    }

    async fn resume_after(&self, mishap: impl FnOnce(), options: &[&str]) {
        let network = &self.network;
        network.stop_all().await.unwrap();
        mishap();
        (network.nodes().into_iter()).for_each(|it| network.start(it).unwrap());
        let resume = [&["backup", "resume", "--force"], options].concat();
        network.tally(&resume).await.success();
    }
}

fn files_in(folder: &Path) -> impl Iterator<Item = std::path::PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path())
}

#[tokio::test]
async fn a_wallet_pays_on_from_a_state_whose_blocks_were_given_up() {
    let (town, issuer, ann) = Town::with_store("none").await;
    let network = &town.network;
    network
        .wait_for_height(network.tip().await.height + 40)
        .await;
    let delete_archives = || {
        for replica in network.nodes_of(Role::Replica) {
            fs::remove_dir_all(town.archive_of(replica)).unwrap();
        }
    };
    town.resume_after(delete_archives, &["--give-up-old-blocks"])
        .await;
    ann.pay(&issuer, 60, &[]).await;
    issuer.pay(&ann, 5, &[]).await;
    ann.json(&["claim"]).await;
    assert_eq!(ann.json(&["balance"]).await["balance"], 45);
}

#[tokio::test]
async fn a_wallet_pays_after_a_resume_while_the_store_that_has_its_last_block_is_down() {
    let volume = tempfile::tempdir().unwrap();
    let store = volume.path().join("store");
    fs::create_dir(&store).unwrap();
    let (town, issuer, ann) = Town::with_store(text(&store)).await;
    let (network, bo) = (&town.network, town.person("bo").await);
    // An index is written within 32 blocks.
    network
        .wait_for_height(network.tip().await.height + 40)
        .await;
    let replicas = network.nodes_of(Role::Replica).into_iter();
    let old =
        Vec::from_iter(replicas.flat_map(|it| files_in(&town.archive_of(it).join("indexes"))));
    while old.iter().any(|it| it.exists()) {
        issuer.pay(&bo, 1, &[]).await;
    }
    let unmount = || {
        fs::rename(&store, volume.path().join("away")).unwrap();
        fs::create_dir(&store).unwrap();
    };
    town.resume_after(unmount, &[]).await;
    ann.pay(&bo, 60, &[]).await;
}
