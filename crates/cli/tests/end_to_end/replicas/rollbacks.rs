//! Ways to take replicas back in time.

use std::{fs, path::PathBuf};

use tally_cluster::{LocalCluster, Operator};
use tally_protocol::Header;
use tempfile::TempDir;

use super::{ALL, Replicas};
use crate::harness::{copy_folder, eventually, run, text};

/// Of the first three replicas' folders, and of the notary if that is in the network's folder.
pub struct Snapshot {
    network: PathBuf,
    copies: TempDir,
}

impl Snapshot {
    /// Kills every node first.
    pub fn of(cluster: &LocalCluster) -> Self {
        cluster.kill_all();
        let (network, copies) = (cluster.dir().to_owned(), tempfile::tempdir().unwrap());
        fs::create_dir_all(network.join("notary")).unwrap();
        for name in ["replica-0", "replica-1", "replica-2", "notary"] {
            copy_folder(&network.join(name), &copies.path().join(name));
        }
        Self { network, copies }
    }

    /// Puts back `part` of each replica's folder, which is all of it if that is empty.
    pub fn roll_back(&self, part: &str) {
        (ALL.iter()).for_each(|it| self.put_back(format!("{it}/{part}").trim_end_matches('/')));
    }

    /// With the notary, so that nothing shows it.
    pub fn roll_back_unnoticed(&self) {
        self.roll_back("");
        self.put_back("notary");
    }

    pub fn put_back(&self, path: &str) {
        copy_folder(&self.copies.path().join(path), &self.network.join(path));
    }
}

pub async fn wait_until_notarized(cluster: &LocalCluster, block: &Header) {
    let operator = Operator::open(cluster.dir()).unwrap();
    let has_it = async || {
        let tip = operator.notary_head().await.ok()??.tip;
        tip.filter(|it| (it.chain, it.height) >= (block.restored_ms, block.height))
    };
    eventually("the notary has the block", has_it).await;
}

impl Replicas {
    pub async fn notarize_the_tip(&self) {
        wait_until_notarized(self, &*self.tip().await).await;
    }

    pub async fn force_resume(&self) {
        let resumed = run([
            "backup",
            "resume",
            "--give-up-backups",
            "--force",
            "--dir",
            text(self.dir()),
        ]);
        resumed.await.success();
    }
}
