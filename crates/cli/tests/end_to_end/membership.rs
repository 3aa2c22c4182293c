//! The operator changes the replicas while payments go on, and none of those fails.

mod disks;

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use futures::future::join_all;
use tally_node::{ClientFile, NodeFolder, NodeStatus, Peer, Role};
use tally_protocol::{Attestation, SignedHeader};

use crate::harness::{Network, eventually, free_ports};

const PAYERS: usize = 6;

/// A network on which several accounts pay without a pause.
struct Busy<'a> {
    network: &'a Network,
    paid: AtomicU64,
}

async fn while_paying(network: &Network, changes: impl AsyncFnOnce(&Busy)) {
    let (paid, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    let (busy, merchant) = (Busy { network, paid }, network.account());
    let first = network.pay(&mut network.account(), &merchant, 1).await;
    let pay = async |_| {
        let mut payer = network.account();
        while !is_done.load(Relaxed) {
            network.pay(&mut payer, &merchant, 1).await;
            busy.paid.fetch_add(1, Relaxed);
        }
    };
    let change = async {
        changes(&busy).await;
        busy.sees_payments().await;
        is_done.store(true, Relaxed);
    };
    tokio::join!(join_all((0..PAYERS).map(pay)), change);
    let headers = network.reader.headers();
    first.receipt.check(headers, first.intent.id()).unwrap();
}

impl Busy<'_> {
    async fn sees_payments(&self) {
        let goal = self.paid.load(Relaxed) + 3 * PAYERS as u64;
        let reached = async || (self.paid.load(Relaxed) >= goal).then_some(());
        eventually("payments go on", reached).await;
    }

    async fn run(&self, args: &[&str]) {
        self.network.tally(args).await.success();
    }

    fn start(&self, replicas: &[u32]) {
        (replicas.iter()).for_each(|it| self.network.start(Peer::replica(*it)).unwrap());
    }

    fn kill(&self, replicas: &[u32]) {
        (replicas.iter()).for_each(|it| self.network.kill(Peer::replica(*it)));
    }

    async fn settles_on(&self, replicas: &[u32]) {
        settles_on(self.network, replicas).await;
        self.sees_payments().await;
    }
}

/// Runs a command that gives replicas new ports.
async fn run_with_ports(network: &Network, args: &[&str]) {
    let first = free_ports().to_string();
    let args = [args, &["--first-port", &first]].concat();
    network.tally(&args).await.success();
}

/// Each of them serves, and has just these as its logs' members.
async fn settles_on(network: &Network, replicas: &[u32]) {
    let wanted = serde_json::json!(replicas);
    let agree = async || {
        let operator = tally_cluster::Operator::open(network.dir()).unwrap();
        let mut reports = operator.reports().await.into_iter();
        let agrees = |report: tally_cluster::NodeReport| {
            let details = &report.status.details;
            let has_them = details["voters"] == wanted && details["members"] == wanted;
            report.node.role != Role::Replica || (report.status.ready && has_them)
        };
        reports.all(agrees).then_some(())
    };
    eventually("the replicas have settled", agree).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_lags_for_a_moment_does_not_have_a_change_refused() {
    let (network, lagging) = (Network::start().await, Peer::replica(2));
    network.stop(lagging).await.unwrap();
    let looks = Arc::new(AtomicU64::new(0));
    let answer = axum::routing::get(async move || {
        axum::Json(NodeStatus {
            // The command's first two looks are only for a newer charter.
            ready: looks.fetch_add(1, Relaxed) >= 3,
            ..NodeStatus::default()
        })
    });
    let place = network.operator().layout().place(lagging).unwrap();
    let listener = tally_node::bind(place.listen_on(place.metrics_port)).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().route("/status", answer)).into_future());

    // Only its status is there, so the command is stopped at its next check.
    std::fs::create_dir_all(network.folder_path(Peer::replica(3)).join("data")).unwrap();
    (network.tally(&["replicas", "add", "127.0.0.1"]).await).fails_with("is an earlier replica's");
}

#[tokio::test]
async fn three_replicas_become_five_and_then_another_three() {
    let network = Network::start().await;
    while_paying(&network, async |busy| {
        (run_with_ports(&network, &["replicas", "add", "127.0.0.1,127.0.0.1"])).await;
        busy.sees_payments().await;
        busy.start(&[3, 4]);
        busy.settles_on(&[0, 1, 2, 3, 4]).await;

        // Only the newcomers' votes and keys make a majority now.
        busy.kill(&[0, 1]);
        busy.sees_payments().await;
        busy.start(&[0, 1]);
        busy.settles_on(&[0, 1, 2, 3, 4]).await;

        busy.run(&["replicas", "remove", "replica-0,replica-1"])
            .await;
        busy.kill(&[0, 1]);
        busy.settles_on(&[2, 3, 4]).await;

        // Most of the replicas that its genesis names are gone.
        busy.kill(&[2]);
        network.wipe(Peer::replica(2)).unwrap();
        busy.start(&[2]);
        busy.settles_on(&[2, 3, 4]).await;
        busy.kill(&[3]);
        busy.sees_payments().await;
        busy.start(&[3]);
        busy.settles_on(&[2, 3, 4]).await;
    })
    .await;
    network.finish().await;
}

#[tokio::test]
async fn once_five_replicas_are_published_two_of_the_first_three_prove_nothing() {
    let (network, publish) = (Network::start().await, ["credential", "publish"]);
    while_paying(&network, async |busy| {
        (run_with_ports(&network, &["replicas", "add", "127.0.0.1,127.0.0.1"])).await;
        (network.tally(&publish).await).fails_with("replica-3 does not vote yet");
        busy.start(&[3, 4]);
        busy.settles_on(&[0, 1, 2, 3, 4]).await;
        busy.run(&publish).await;
    })
    .await;

    let header = network.tip().await.signed().header.clone();
    let attest = |replica: u8| {
        let folder = NodeFolder::inspect(network.folder_path(Peer::replica(replica.into())));
        let signature = folder.unwrap().signing_key().unwrap().sign(&header.hash());
        Attestation { replica, signature }
    };
    let file = ClientFile::read(&network.dir().join(ClientFile::FILE_NAME)).unwrap();
    let is_proved_by = |count| {
        let (header, attestations) = (header.clone(), (0..count).map(attest).collect());
        (SignedHeader {
            header,
            attestations,
        })
        .check(&file.keyring)
        .is_ok()
    };
    assert_eq!([2, 3].map(is_proved_by), [false, true]);
    network.finish().await;
}

#[tokio::test]
async fn an_add_that_is_refused_lists_no_replica() {
    let network = Network::start().await;
    let replicas = || {
        let operator = tally_cluster::Operator::open(network.dir()).unwrap();
        operator.layout().clone()
    };
    let before = replicas();
    // No folder can be made for it.
    std::fs::write(network.folder_path(Peer::replica(3)), "").unwrap();
    let port = free_ports().to_string();
    let add = ["replicas", "add", "127.0.0.1", "--first-port", &port];
    network.tally(&add).await.fails_with("replica-3");
    assert_eq!(replicas(), before);
}

/// As after a `replicas add` that was cut off once its charter had taken hold.
#[tokio::test]
async fn a_newcomer_whose_folder_lacks_its_charter_learns_it_and_joins() {
    let (network, added) = (Network::start().await, Peer::replica(3));
    run_with_ports(&network, &["replicas", "add", "127.0.0.1"]).await;
    std::fs::remove_file(network.folder_path(added).join("charter.json")).unwrap();
    network.start(added).unwrap();
    settles_on(&network, &[0, 1, 2, 3]).await;
}

#[tokio::test]
async fn the_leader_is_removed_and_a_dead_replica_is_replaced() {
    let network = Network::start().await;
    while_paying(&network, async |busy| {
        let leader = network.wait_for_leader().await.unwrap();
        let others = Vec::from_iter((0..3).filter(|it| *it != leader.index));
        for is_dead in [false, true] {
            if is_dead {
                busy.kill(&[leader.index]);
            }
            busy.run(&["replicas", "remove", &leader.to_string()]).await;
            busy.kill(&[leader.index]);
            busy.settles_on(&others).await;
            std::fs::remove_dir_all(network.folder_path(leader)).unwrap();
            run_with_ports(&network, &["replicas", "add", "127.0.0.1"]).await;
            busy.start(&[leader.index]);
            busy.settles_on(&[0, 1, 2]).await;
        }
        // The test's own list has that replica at its old ports.
        busy.kill(&[leader.index]);
    })
    .await;
    network.finish().await;
}

#[tokio::test]
async fn a_replica_gets_new_keys_and_another_moves() {
    let network = Network::start().await;
    while_paying(&network, async |busy| {
        busy.run(&["credential", "replace", "replica-0"]).await;
        busy.settles_on(&[0, 1, 2]).await;
        (run_with_ports(&network, &["replicas", "move", "replica-1", "127.0.0.1"])).await;
        busy.kill(&[1]);
        network.wipe(Peer::replica(1)).unwrap();
        busy.start(&[1]);
        busy.settles_on(&[0, 1, 2]).await;

        // The new key and the new address are both needed now.
        busy.kill(&[2]);
        busy.sees_payments().await;
        busy.start(&[2]);
        busy.settles_on(&[0, 1, 2]).await;
        busy.kill(&[1]);
    })
    .await;
    network.finish().await;
}
