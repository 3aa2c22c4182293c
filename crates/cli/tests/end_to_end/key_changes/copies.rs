//! Commands from a copy of the operator's folder that has missed a change of keys.

use std::{fs, path::Path};

use tally_cluster::Operator;
use tally_node::{FirstStart, Peer, Role};
use tally_protocol::Directive;
use tempfile::TempDir;

use crate::harness::{
    Network, Ran, copy_folder, copy_of_operator, eventually, free_ports, run, text,
};

pub async fn credential(folder: &Path, command: &str) -> Ran {
    let words = ["credential", "--dir", text(folder)].into_iter();
    run(words.chain(command.split(' '))).await
}

/// The copy is from before `commands`.
pub async fn copy_that_missed(commands: &[&str]) -> (Network, TempDir) {
    let network = Network::start().await;
    let copy = copy_of_operator(network.dir());
    for command in commands {
        credential(network.dir(), command).await.success();
    }
    every_replica_has_it(&network).await;
    (network, copy)
}

/// A command reads from the first majority that answers.
pub async fn every_replica_has_it(network: &Network) {
    let heights = async || {
        let mut reports = network.operator().reports().await;
        reports.retain(|it| it.node.role == Role::Replica && network.pid(it.node).is_some());
        Vec::from_iter(reports.iter().map(|it| it.status.height))
    };
    let newest = heights().await.into_iter().max().flatten();
    let have_passed = async || heights().await.iter().all(|it| *it > newest).then_some(());
    eventually("every replica has the change", have_passed).await;
}

pub fn issue(role: &str) -> String {
    let port = free_ports();
    format!("issue {role} --host 127.0.0.1 --first-port {port}")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_lacks_the_pools_key_writes_no_other_over_it() {
    let (network, copy) = copy_that_missed(&["replace pool", "replace pool --finish"]).await;
    for command in ["replace pool", &issue("prover")] {
        (credential(copy.path(), command).await).fails_with("lacks a key of the pool");
    }
    let key = "operator/secrets/pool-1.key";
    fs::copy(network.dir().join(key), copy.path().join(key)).unwrap();
    credential(copy.path(), "replace pool").await.success();
    let written = fs::read(copy.path().join("prover-0/secrets/pool-1.key")).unwrap();
    assert_eq!(written, fs::read(network.dir().join(key)).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_lacks_the_pools_next_key_issues_no_prover() {
    let (network, copy) = copy_that_missed(&[]).await;
    let key =
        async || Some(network.status(Peer::prover(0)).await.ok()?.details["pool_key"].clone());
    let first = eventually("it shows its key", key).await;
    credential(network.dir(), "replace pool").await.success();
    eventually("it has the next", async || {
        key().await.filter(|it| *it != first)
    })
    .await;
    (credential(copy.path(), &issue("prover")).await).fails_with("lacks a key of the pool");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_pool_key_is_replaced_though_a_prover_starts_before_the_finish() {
    let (network, copy) = copy_that_missed(&["replace pool", "replace pool --finish"]).await;
    (network.nodes_of(Role::Prover).into_iter()).for_each(|it| network.kill(it));
    for dispatcher in network.nodes_of(Role::Dispatcher) {
        let has_none = async || {
            let status = network.status(dispatcher).await.ok()?;
            (status.details["provers_serving"] == 0).then_some(())
        };
        eventually("no prover serves", has_none).await;
    }
    credential(copy.path(), "replace pool").await.success();
    let (prover, key) = (Peer::prover(0), "prover-0/secrets/pool-1.key");
    fs::copy(copy.path().join(key), network.dir().join(key)).unwrap();
    network.start(prover).unwrap();
    let shows_key = async || {
        let status = network.status(prover).await.ok()?;
        status.details["pool_key"].as_str().map(str::to_owned)
    };
    let shown = eventually("it shows its key", shows_key).await;

    // Its port refuses, as it would under `--no-metrics` or behind a firewall.
    (credential(copy.path(), "replace pool --finish").await).fails_with("prover-1 does not answer");
    (credential(copy.path(), "replace pool --finish --without prover-1").await).success();
    let charter = Operator::open(copy.path()).unwrap().keyring().keys();
    assert_eq!(charter.pool.to_string(), shown);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_tls_authority_was_lost_with_its_block_writes_no_certificate() {
    let (network, _) = copy_that_missed(&["replace tls-authority"]).await;
    // As a copy that never knew of that authority orders after a loss.
    let operator = Operator::open(network.dir()).unwrap();
    let mut leap = operator.genesis().first_charter();
    leap.serial = 99;
    let leap = operator.sign(Directive::Charter(leap.into())).unwrap();
    assert!(
        operator
            .keyring()
            .adopt(&leap.to_charter().unwrap())
            .unwrap()
    );
    operator.folder().save_charter().unwrap();
    (credential(network.dir(), "renew").await).fails_with("lacks the newest TLS authority");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_lacks_the_newest_tls_authority_writes_no_certificate() {
    let (_network, copy) = copy_that_missed(&["replace tls-authority"]).await;
    for command in ["renew", "replace replica-1", &issue("dispatcher")] {
        (credential(copy.path(), command).await).fails_with("lacks the newest TLS authority");
    }
    assert!(!copy.path().join("replica-1").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prover_that_a_resume_has_revoked_can_be_revoked_by_name() {
    let network = Network::start().await;
    let credential_of = |it| network.folder(it).unwrap().credential().unwrap();
    let key = credential_of(Peer::prover(1)).key.to_string();
    let resume = ["backup", "resume", "--unnoticed", "--also-revoke", &key];
    network.tally(&resume).await.success();
    let revoked = credential(network.dir(), "revoke prover-1").await;
    assert!(
        revoked.0.status.success(),
        "it takes its own revocation for another copy's"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_hands_out_no_folder_with_a_key_that_has_been_replaced() {
    let network = Network::start().await;
    let copy = copy_of_operator(network.dir());
    for node in ["replica-0", "dispatcher-0", "prover-0"] {
        let secrets = |dir: &Path| dir.join(node).join("secrets");
        fs::create_dir(copy.path().join(node)).unwrap();
        copy_folder(&secrets(network.dir()), &secrets(copy.path()));
    }
    for what in ["ticket", "prover-0", "replica-0"] {
        (credential(network.dir(), &format!("replace {what}")).await).success();
    }
    every_replica_has_it(&network).await;
    for (command, why) in [
        ("renew replica-0", "signing.key is not the key in force"),
        (
            "replace tls-authority",
            "signing.key is not the key in force",
        ),
        ("renew dispatcher-0", "ticket.key is not the key in force"),
        (&issue("dispatcher"), "lacks the newest ticket key"),
        ("renew prover-0", "signing.key is not the key in force"),
        ("replace pool", "signing.key is not the key in force"),
    ] {
        credential(copy.path(), command).await.fails_with(why);
    }
    credential(copy.path(), "renew replica-1").await.success();
    credential(network.dir(), "renew").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_ticket_key_reaches_a_dispatcher_that_another_copy_issued() {
    let (_network, copy) = copy_that_missed(&[&issue("dispatcher")]).await;
    credential(copy.path(), "replace ticket").await.success();
    let key = |of: &str| fs::read(copy.path().join(of).join("secrets/ticket.key")).ok();
    assert_eq!(key("dispatcher-2"), key("operator"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prover_is_dropped_when_the_key_that_it_took_up_while_it_ran_is_revoked() {
    let network = Network::start_with(|shape, _| (shape.dispatchers, shape.provers) = (1, 1)).await;
    let serving = async |count: u32| {
        let status = network.status(Peer::dispatcher(0)).await.ok()?;
        (status.details["provers_serving"] == count).then_some(())
    };
    eventually("it serves", async || serving(1).await).await;
    credential(network.dir(), "replace prover-0")
        .await
        .success();
    let new = network.folder(Peer::prover(0)).unwrap().credential();
    let revoke = format!("revoke {}", new.unwrap().key);
    credential(network.dir(), &revoke).await.success();
    eventually("it is dropped", async || serving(0).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_give_no_two_gateways_one_name() {
    let (network, copy) = copy_that_missed(&[]).await;
    for (folder, index) in [(network.dir(), 2), (copy.path(), 3), (network.dir(), 4)] {
        let said = credential(folder, &issue("gateway")).await.success();
        assert!(said.contains(&format!("Issued gateway-{index}.")), "{said}");
        every_replica_has_it(&network).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_two_dispatchers() {
    let (network, copy) = copy_that_missed(&[]).await;
    for (folder, index) in [(network.dir(), 2), (copy.path(), 3), (network.dir(), 4)] {
        let said = credential(folder, &issue("dispatcher")).await.success();
        let issued = format!("Issued dispatcher-{index}.");
        assert!(said.contains(&issued), "{said}");
        every_replica_has_it(&network).await;
    }
    let listed = |folder: &Path| Operator::open(folder).unwrap().layout().clone();
    let [all, first_four] =
        [network.dir(), copy.path()].map(|it| listed(it).addresses(Role::Dispatcher));
    assert_eq!(all[..4], first_four);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_sees_a_block_keeps_no_leave_to_begin_the_network() {
    let (_network, copy) = copy_that_missed(&[]).await;
    let operator = Operator::open(copy.path()).unwrap();
    let (leave, replica) = (FirstStart::of(operator.folder()), Peer::replica(0));
    // As `--never-ran` does by mistake.
    leave.grant(replica).unwrap();
    let is_spent = async || {
        run(["status", "--dir", text(copy.path())]).await;
        (!leave.is_granted(replica)).then_some(())
    };
    eventually("the leave is spent", is_spent).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_numbers_are_damaged_is_refused() {
    let network = Network::start().await;
    let nodes = fs::read_to_string(network.dir().join("operator/nodes.json")).unwrap();
    let nodes = nodes.replace("gateway-1", "gateway-4000000000");
    let loss = format!(r#"{{"revoked": [], "restored_ms": {}}}"#, u64::MAX);
    for (file, damaged, command) in [
        ("nodes.json", &*nodes, "status"),
        ("keys.json", r#"{"serial": 4000000000}"#, "credential renew"),
        ("amendments", "damaged", "control ceiling 5"),
        ("directives.json", &loss, "backup resume --unnoticed"),
    ] {
        let copy = copy_of_operator(network.dir());
        fs::write(copy.path().join("operator").join(file), damaged).unwrap();
        let refused = run(command.split(' ').chain(["--dir", text(copy.path())])).await;
        refused.fails_with(file);
    }
    network.finish().await;
}
