//! What release 0.1.0 stored, under this program. `tests/release-1/make` says what the data holds.

use std::{fs, path::Path};

use serde_json::Value;
use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape};
use tally_node::{Peer, Role};
use tempfile::TempDir;

use crate::{
    getting_started::Up,
    harness::{TALLY, eventually, run, text, turn},
};

const DATA: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/release-1/network.tar.gz"
);

struct Release {
    dir: TempDir,
    /// Never started. The old network borrows its ports.
    _ports: LocalCluster,
}

impl Release {
    async fn unpack() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut tar = std::process::Command::new("tar");
        assert!(
            tar.args(["-xzf", DATA, "-C", text(dir.path())])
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
        let release = Self { dir, _ports: ports };
        for name in ["issuer", "ann", "bo"] {
            let network = release.path("net/client.json");
            release.wallet(name, &["network", &network]).await;
        }
        release
    }

    fn path(&self, name: &str) -> String {
        text(&self.dir.path().join(name)).to_owned()
    }

    async fn wallet(&self, name: &str, args: &[&str]) -> Value {
        let file = self.path(&format!("{name}.wallet"));
        run([&["wallet", "--json", "--wallet", &file], args].concat())
            .await
            .json()
    }

    async fn money(&self, name: &str) -> [u64; 3] {
        let balance = self.wallet(name, &["balance"]).await;
        ["balance", "unclaimed", "reclaimable"].map(|part| balance[part].as_u64().unwrap())
    }

    fn made(&self, name: &str, field: &str) -> String {
        let made = fs::read(self.path(&format!("{name}.json"))).unwrap();
        let made: Value = serde_json::from_slice(&made).unwrap();
        made[field].as_str().unwrap().to_owned()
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

#[tokio::test]
async fn up_upgrades_a_released_network_and_everything_carries_over() {
    let (_turn, release) = (turn().await, Release::unpack().await);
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
    let receipt = release.path("receipt.json");
    let verified = run([
        "receipt",
        "verify",
        &receipt,
        "--network",
        &network,
        "--json",
    ])
    .await;
    assert_eq!(verified.json()["amount"], 20);
    let list = run(["credential", "list", "--dir", &network])
        .await
        .success();
    assert!(
        list.lines()
            .any(|it| it.starts_with("device-0") && it.contains("revoked"))
    );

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
    let (file, phrase) = (release.path("again.wallet"), release.made("ann", "phrase"));
    let restore =
        format!("echo {phrase} | '{TALLY}' wallet -w '{file}' restore --network '{network}'");
    crate::getting_started::shell(&restore).await;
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
    let (_turn, release) = (turn().await, Release::unpack().await);
    let (network, store) = (release.path("net"), release.path("backups"));
    let cluster = LocalCluster::open(TALLY.as_ref(), network.as_ref()).unwrap();
    let (replicas, restored) = (cluster.nodes_of(Role::Replica), Peer::replica(2));
    replicas.iter().for_each(|it| cluster.start(*it).unwrap());
    cluster.wait_ready(&replicas).await.unwrap();
    let upgrade = async || run(["upgrade", "--dir", &network]).await;
    upgrade().await.fails_with("no gateway answers");
    cluster.stop(restored).await.unwrap();
    upgrade().await.fails_with("replica-2 does not answer");

    for node in [restored, Peer::gateway(0), Peer::dispatcher(0)] {
        cluster.start(node).unwrap();
    }
    let upgraded = async || upgrade().await.0.status.success().then_some(());
    eventually("the upgrade is ordered", upgraded).await;
    assert!(upgrade().await.success().contains("Restart gateway-1"));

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
