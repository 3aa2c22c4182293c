//! Nodes and keys follow from the register and the charter, whichever copy of the folder asks.

use std::{collections::BTreeSet, fs, path::Path};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tally_cluster::Operator;
use tally_node::{NodeFolder, Peer, Role, Secret};
use tally_protocol::SealingKey;

use super::{
    Cutter,
    copies::{copy_that_missed, credential, every_replica_has_it, issue},
    pose_as,
    reach::copy_over,
    register::tally,
};
use crate::harness::{Network, copy_folder, copy_of_operator, eventually, free_ports, text};

fn listed(folder: &Path) -> BTreeSet<Peer> {
    Operator::open(folder).unwrap().layout().nodes().collect()
}

/// The nodes run from the network's own folder, which stands for their hosts.
async fn random_commands(seed: u64) {
    let network = Network::start_with(|shape, _| shape.replicas = 5).await;
    let (cutter, mut random) = (Cutter::new(&network).await, StdRng::seed_from_u64(seed));
    let copies = [(); 2].map(|()| copy_of_operator(network.dir()));
    let mut running = BTreeSet::from_iter(network.nodes());
    let mut steps = [
        "prover",
        "gateway",
        "dispatcher",
        "replica",
        "half pool",
        "half pool",
        "pool",
        "renew",
        "renew",
        "bad out",
    ];
    steps.shuffle(&mut random);
    for step in steps {
        let folder = copies[random.random_range(0..2)].path();
        let cut = random.random_range(1..12);
        println!("{step} in {}, cut at {cut}", folder.display());
        let twice = async |command: &str| {
            let words = Vec::from_iter(command.split(' '));
            if cutter.kill_in(folder, &words, "", cut).await {
                tally(folder, command).await.success();
            }
        };
        let hand_out = |nodes: &BTreeSet<Peer>| {
            for node in nodes
                .iter()
                .filter(|it| folder.join(it.to_string()).exists())
            {
                copy_over(&folder.join(node.to_string()), &network.folder_path(*node));
            }
        };
        // A copy that lacks a secret may refuse, but may do no harm.
        let is_done = async |command| {
            let ran = credential(folder, command).await;
            if !ran.0.status.success() {
                ran.fails_with("pool-*.key");
            }
            ran.0.status.success()
        };
        match step {
            "replica" => {
                twice("replicas remove replica-3").await;
                network.kill(running.take(&Peer::replica(3)).unwrap());
            }
            "half pool" => _ = is_done("replace pool").await,
            "pool" if is_done("replace pool").await => {
                let provers = running.iter().filter(|it| it.role == Role::Prover);
                hand_out(&provers.copied().collect());
                twice("credential replace pool --finish").await;
            }
            "renew" if is_done("renew").await => hand_out(&running),
            "pool" | "renew" => {}
            "bad out" => {
                let out = folder.join("operator/node.toml/dispatcher");
                let command = format!("{} --out {}", issue("dispatcher"), text(&out));
                credential(folder, &command).await.fails_with("cannot");
            }
            role => {
                if role == "prover" {
                    // As the refusal of a copy that lacks one of them says.
                    let keys = network.folder(Peer::prover(0)).unwrap().pool_secrets();
                    for (number, key) in keys.unwrap().iter().enumerate() {
                        let name = NodeFolder::pool_key_name(number);
                        NodeFolder::write_secret(&folder.join("operator"), &name, key).unwrap();
                    }
                }
                twice(&format!("credential {}", issue(role))).await;
                let [old, new] = [0, 2].map(|it| format!("{role}-{it}").parse().unwrap());
                hand_out(&[new].into());
                network.start(new).unwrap();
                running.insert(new);
                tally(folder, "status --wait 60").await.success();
                twice(&format!("credential revoke {old}")).await;
                network.kill(running.take(&old).unwrap());
            }
        }
        every_replica_has_it(&network).await;
        for copy in &copies {
            tally(copy.path(), "status --wait 60").await.success();
            assert_eq!(listed(copy.path()), running);
        }
        let operator = Operator::open(folder).unwrap();
        for &prover in running.iter().filter(|it| it.role == Role::Prover) {
            let keys = network.folder(prover).unwrap().pool_secrets().unwrap();
            let newest = SealingKey::from_secret(keys.last().unwrap()).to_string();
            eventually("the prover has read its files", async || {
                (operator.status(prover).await.ok()?.details["pool_key"] == newest).then_some(())
            })
            .await;
        }
        network.operator().rules(&[]).await.unwrap();
        (network.pay(&mut network.account(), &network.issuer(), 1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_commands_from_two_copies_leave_equal_lists_and_working_payments() {
    for seed in 0..3 {
        random_commands(seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_key_that_never_came_into_force_is_not_handed_out() {
    let (network, copy) = copy_that_missed(&[]).await;
    credential(copy.path(), "replace pool").await.success();
    for command in ["replace pool", "replace pool --finish"] {
        credential(network.dir(), command).await.success();
    }
    every_replica_has_it(&network).await;
    // The provers' folders beside it still have its own.
    let key = "operator/secrets/pool-1.key";
    fs::copy(network.dir().join(key), copy.path().join(key)).unwrap();
    for command in ["renew", "replace tls-authority", "replace prover-0"] {
        (credential(copy.path(), command).await).fails_with("the pool's key in force");
    }
    credential(copy.path(), "replace pool").await.success();
    credential(copy.path(), "renew").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prover_whose_pool_key_is_overwritten_proves_on_and_raises_an_alarm() {
    let (network, _) = copy_that_missed(&["replace pool", "replace pool --finish"]).await;
    for prover in network.nodes_of(Role::Prover) {
        let folder = network.folder_path(prover);
        NodeFolder::write_secret(&folder, "pool-1.key", &Secret::generate()).unwrap();
        let alarm = async || network.status(prover).await.ok()?.alarm;
        assert!(eventually("it has an alarm", alarm).await.contains("pool"));
    }
    network.operator().rules(&[]).await.unwrap();
    (network.pay(&mut network.account(), &network.issuer(), 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_zones_former_key_is_not_handed_out() {
    let (network, copy) = copy_that_missed(&[]).await;
    // This leaves folders that hold only certificates.
    credential(copy.path(), "renew").await.success();
    for folder in [copy.path(), network.dir()] {
        tally(folder, "balancers 127.0.0.1:7400").await.success();
    }
    let shown = async || network.status(Peer::gateway(1)).await.ok()?.zone_key;
    eventually("it shows its folder's key", shown).await;
    (credential(copy.path(), "renew gateway-0").await).fails_with("balancer.key is not the key");
    credential(network.dir(), "renew").await.success();

    credential(network.dir(), "revoke gateway-0")
        .await
        .success();
    every_replica_has_it(&network).await;
    let said = tally(copy.path(), "balancers 127.0.0.1:7400")
        .await
        .success();
    assert!(
        said.contains("gateway-1:") && !said.contains("gateway-0:"),
        "{said}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_has_begun_the_chain_gives_no_name_while_the_ledger_is_down() {
    let (network, copy) = (Network::start().await, tempfile::tempdir().unwrap());
    network.kill_all();
    // As when the replicas run on other hosts, and no command has read the register.
    copy_folder(network.dir(), copy.path());
    _ = fs::remove_file(
        copy.path()
            .join("operator")
            .join(tally_node::amendments::SEEN),
    );
    for replica in network.nodes_of(Role::Replica) {
        fs::remove_dir_all(copy.path().join(format!("{replica}/data"))).unwrap();
    }
    (credential(copy.path(), &issue("prover")).await).fails_with("nothing was issued");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_changes_at_once_do_not_shut_out_most_replicas() {
    let (network, copy) = copy_that_missed(&[]).await;
    let cutter = Cutter::new(&network).await;
    let port = free_ports().to_string();
    let command = [
        "replicas",
        "move",
        "replica-1",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    // It stops with its charter made, and not yet ordered.
    let mut slow = cutter.spawn_in(copy.path(), &command, super::Signal::STOP, "replica-1", 1);
    eventually("it stops", async || slow.is_stopped().then_some(())).await;
    let other = copy_of_operator(network.dir());
    credential(other.path(), "replace replica-2")
        .await
        .success();
    assert!(!slow.resume().await.success());
    assert!(slow.said().contains("only 1 of the 3"), "{}", slow.said());
    (network.pay(&mut network.account(), &network.issuer(), 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_stays_while_the_others_lack_its_old_blocks() {
    let network = Network::start().await;
    // This copy sees two replicas that lack blocks, at the status ports of the stopped provers.
    let (copy, mut pages) = (copy_of_operator(network.dir()), Vec::new());
    let mut layout = network.operator().layout().clone();
    for index in [0, 1] {
        let mut status = network.status(Peer::replica(index)).await.unwrap();
        (status.ready, status.details["blocks_missing"]) = (true, 17.into());
        pages.push(pose_as(&network, Peer::prover(index), status).await);
        layout.0[index as usize].metrics_port =
            layout.place(Peer::prover(index)).unwrap().metrics_port;
    }
    tally_node::files::write_json(&copy.path().join("operator/nodes.json"), &layout).unwrap();
    for command in [
        "replicas remove replica-2",
        "replicas move replica-2 127.0.0.1",
    ] {
        tally(copy.path(), command)
            .await
            .fails_with("all the old blocks");
    }
}
