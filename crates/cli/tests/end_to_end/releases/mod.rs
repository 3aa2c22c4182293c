//! What earlier releases stored, under this program. `tests/release-*/make` say what the data holds.

mod fifth;
mod first;
mod second;
mod third;

use std::{fs, path::Path};

use serde_json::Value;
use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape};
use tempfile::TempDir;

use crate::{
    getting_started::shell,
    harness::{Ran, TALLY, run, text},
};

struct Release {
    dir: TempDir,
    /// Never started. The old network borrows its ports.
    _ports: LocalCluster,
}

impl Release {
    async fn unpack(number: u32) -> Self {
        let release = Self::unpack_folders(number, "network");
        for name in ["issuer", "ann", "bo"] {
            let network = release.path("net/client.json");
            release.wallet(name, &["network", &network]).await;
        }
        release
    }

    fn unpack_folders(number: u32, name: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let root = env!("CARGO_MANIFEST_DIR");
        let data = format!("{root}/../../tests/release-{number}/{name}.tar.gz");
        let mut tar = std::process::Command::new("tar");
        assert!(
            tar.args(["-xzf", &data, "-C", text(dir.path())])
                .status()
                .unwrap()
                .success()
        );
        let shape = Shape {
            provers: 1,
            scaler: true,
            ..Shape::default()
        };
        let spec = NetworkSpec {
            work_rounds: Some(1),
            ..NetworkSpec::default()
        };
        let ports =
            LocalCluster::create(TALLY.as_ref(), &dir.path().join("ports"), shape, spec).unwrap();
        move_to_ports_of(ports.operator(), &dir.path().join("net"));
        Self { dir, _ports: ports }
    }

    fn path(&self, name: &str) -> String {
        text(&self.dir.path().join(name)).to_owned()
    }

    async fn try_wallet(&self, name: &str, args: &[&str]) -> Ran {
        let file = self.path(&format!("{name}.wallet"));
        run([&["wallet", "--json", "--wallet", &file], args].concat()).await
    }

    async fn wallet(&self, name: &str, args: &[&str]) -> Value {
        self.try_wallet(name, args).await.json()
    }

    async fn money(&self, name: &str) -> [u64; 3] {
        let balance = self.wallet(name, &["balance"]).await;
        ["balance", "unclaimed", "reclaimable"].map(|part| balance[part].as_u64().unwrap())
    }

    /// What the release printed when the data was made.
    fn printed(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.path(&format!("{name}.json"))).unwrap()).unwrap()
    }

    fn made(&self, name: &str, field: &str) -> String {
        self.printed(name)[field].as_str().unwrap().to_owned()
    }

    /// The amount that the saved receipt proves.
    async fn verify_receipt(&self) -> Value {
        let (file, network) = (self.path("receipt.json"), self.path("net"));
        let verified = run(["receipt", "verify", &file, "--network", &network, "--json"]).await;
        verified.json()["amount"].take()
    }

    async fn assert_device_is_revoked(&self) {
        let list = run(["credential", "list", "--dir", &self.path("net")]).await;
        let is_revoked = |it: &str| it.starts_with("device-0") && it.contains("revoked");
        assert!(list.success().lines().any(is_revoked));
    }

    /// Makes the wallet "again" from Ann's phrase.
    async fn restore_ann(&self) {
        let (file, network) = (self.path("again.wallet"), self.path("net"));
        let phrase = self.made("ann", "phrase");
        let restore = format!("'{TALLY}' wallet -w '{file}' restore --network '{network}'");
        shell(&format!("echo {phrase} | {restore}")).await;
    }

    async fn audit(&self) -> Value {
        run(["audit", "--json", "--dir", &self.path("net")])
            .await
            .json()
    }
}

/// Rewrites each port where the old files name it, and nothing else in them.
fn move_to_ports_of(new: &Operator, dir: &Path) {
    let old = Operator::open(dir).unwrap();
    let mut moves = Vec::new();
    for from in &old.layout().0 {
        let to = new.layout().place(from.node).unwrap();
        moves.extend(from.port.zip(to.port));
        moves.push((from.metrics_port, to.metrics_port));
    }
    let moved = |word: &str| {
        let found = moves.iter().find(|(from, _)| {
            word.strip_prefix(&from.to_string())
                .is_some_and(|rest| !rest.starts_with(|c: char| c.is_ascii_alphanumeric()))
        });
        found.map_or(word.to_owned(), |(from, to)| {
            word.replacen(&from.to_string(), &to.to_string(), 1)
        })
    };
    let folders = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let configs = folders
        .map(|folder| folder.join("node.toml"))
        .filter(|it| it.exists());
    for file in configs.chain([dir.join("client.json"), dir.join("operator/nodes.json")]) {
        let contents = fs::read_to_string(&file).unwrap();
        fs::write(
            file,
            contents
                .split_inclusive([':', ' '])
                .map(moved)
                .collect::<String>(),
        )
        .unwrap();
    }
}
