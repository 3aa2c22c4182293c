//! A command that finds a key which an earlier one left.

use std::fs;

use tally_cluster::Operator;
use tally_node::{NodeFolder, Peer, Role};

use super::Cutter;
use crate::harness::{Network, copy_of_operator, eventually, free_ports, run, text};

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_of_the_issuer_that_is_repeated_keeps_the_key_of_its_first_try() {
    let network = Network::start().await;
    let (cutter, replace) = (
        Cutter::new(&network).await,
        ["credential", "replace", "issuer"],
    );
    let key = |name| fs::read(network.dir().join("operator/secrets").join(name)).unwrap();
    assert!(cutter.kill(&replace, "operator/secrets", 1).await);
    let named = key("issuer.key.new");
    network.tally(&replace).await.success();
    assert_eq!(key("issuer.key"), named);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_of_the_issuer_that_is_repeated_names_the_first_issuer() {
    let network = Network::start().await;
    let (cutter, replace) = (
        Cutter::new(&network).await,
        ["credential", "replace", "issuer"],
    );
    let issuer = || {
        Operator::open(network.dir())
            .unwrap()
            .keyring()
            .issuer_account()
    };
    let first = issuer();
    for step in 1.. {
        assert!(cutter.kill(&replace, "operator/secrets", step).await);
        if issuer() != first {
            break;
        }
        fs::remove_file(network.dir().join("operator/secrets/issuer.key.new")).unwrap();
    }
    let said = network.tally(&replace).await.success();
    assert!(said.contains(&format!("freeze {first}")), "{said}");
    assert!(!said.contains(&format!("freeze {}", issuer())), "{said}");
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_does_not_keep_a_key_that_no_charter_names() {
    let (network, node) = (Network::start().await, Peer::replica(1));
    let cutter = Cutter::new(&network).await;
    network.kill(node);
    let replace = ["credential", "replace", "replica-1"];
    assert!(cutter.kill(&replace, "replica-1/secrets", 1).await);
    let port = free_ports().to_string();
    let moved = [
        "replicas",
        "move",
        "replica-1",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    network.tally(&moved).await.success();

    let folder = NodeFolder::inspect(network.folder_path(node)).unwrap();
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    let held = charter.key_number(&folder.signing_key().unwrap().public());
    assert_eq!(held, Some(charter.member(1).unwrap().key));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_new_key_was_never_ordered_goes_on_with_its_old_one() {
    let (network, node) = (Network::start().await, Peer::replica(1));
    let cutter = Cutter::new(&network).await;
    let signing_key = || {
        network
            .folder(node)
            .unwrap()
            .signing_key()
            .unwrap()
            .public()
    };
    let (old, replace) = (signing_key(), ["credential", "replace", "replica-1"]);
    network.kill(node);
    for step in 1.. {
        assert!(cutter.kill(&replace, "replica-1/secrets", step).await);
        if signing_key() != old {
            break;
        }
    }
    network.start(node).unwrap();
    network.wait_ready(&[node]).await.unwrap();
    network.tally(&replace).await.success();
    assert!(!network.folder(node).unwrap().former_key_path().exists());
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_took_hold_unconfirmed_names_the_way_out_and_shuts_out_no_new_folder() {
    let network = Network::start().await;
    let node = network.wait_for_leader().await.unwrap();
    let (name, port) = (node.to_string(), free_ports().to_string());
    let moved = [
        "replicas",
        "move",
        &name,
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    // The command then fails just after its charter has taken hold.
    let client_file = network.dir().join("client.json");
    fs::remove_file(&client_file).unwrap();
    fs::create_dir(&client_file).unwrap();
    (network.tally(&moved).await).fails_with(&format!("the old {node} is shut out already"));
    fs::remove_dir(&client_file).unwrap();

    let certificate = || network.folder(node).unwrap().tls.certificate().serial;
    let first = certificate();
    network.tally(&moved).await.success();
    assert_eq!(certificate(), first);
    assert!(client_file.is_file());
    // As the command says to. It shares the new folder, and so may lead where nobody dials it.
    network.kill(node);
    // A move that begins after the last has ended is a new one.
    network.tally(&moved).await.success();
    assert!(certificate() > first);
}

/// Kills `issue` at each of its steps below `under` in turn.
async fn kill_until_its_folder_is_whole(cutter: &Cutter<'_>, issue: &[&str], under: &str) {
    // The last of its keys.
    let credential = cutter
        .0
        .dir()
        .join(format!("{}-2/credential.json", issue[2]));
    for step in 1.. {
        assert!(cutter.kill(issue, under, step).await);
        if credential.exists() {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issue_that_is_killed_at_each_step_and_repeated_adds_one_gateway() {
    let network = Network::start().await;
    let (cutter, port) = (Cutter::new(&network).await, free_ports().to_string());
    let issue = [
        "credential",
        "issue",
        "gateway",
        "--host",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    let operator = || Operator::open(network.dir()).unwrap();
    let gateways = || operator().layout().of(Role::Gateway).count();
    let before = gateways();
    kill_until_its_folder_is_whole(&cutter, &issue, "").await;
    // A repeat has fewer steps, so the count begins again.
    let mut step = 1;
    while cutter.kill(&issue, "", step).await {
        assert!(gateways() <= before + 1, "step {step}");
        step += 1;
    }
    assert!(step > 3);
    assert_eq!(gateways(), before + 1);
    let folder = NodeFolder::inspect(operator().folder_of(Peer::gateway(before as u32))).unwrap();
    let key = folder.datagram_secret().unwrap().public();
    let listed = operator().keyring().keys().added_gateways.clone();
    assert_eq!(
        Vec::from_iter(listed.iter().map(|it| it.datagram_key)),
        [Some(key)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_monitors_folder_is_whole_or_absent_wherever_its_issue_is_killed() {
    let network = Network::start().await;
    let (cutter, out) = (Cutter::new(&network).await, network.dir().join("monitor"));
    let issue = ["credential", "issue", "monitor", "--out", text(&out)];
    let mut steps = 1..;
    while !out.exists() {
        cutter.kill(&issue, "", steps.next().unwrap()).await;
    }
    run(["status", "--wait", "60", "--dir", text(&out)])
        .await
        .success();
    assert!(steps.start > 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issue_does_not_go_on_with_a_cut_off_one_that_was_revoked() {
    let network = Network::start().await;
    let cutter = Cutter::new(&network).await;
    let port = free_ports().to_string();
    let issue = [
        "credential",
        "issue",
        "prover",
        "--host",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    kill_until_its_folder_is_whole(&cutter, &issue, "").await;
    let register = network.operator().known_register().unwrap();
    let cut_off = register.keys().last().unwrap().name.clone();
    (network.tally(&["credential", "revoke", &cut_off]).await).success();
    let said = network.tally(&issue).await.success();
    assert!(!said.contains(&cut_off), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_from_two_copies_of_the_folder_are_retired_as_the_commands_say() {
    let (network, node) = (Network::start().await, Peer::new(Role::Dispatcher, 0));
    let (cutter, second) = (Cutter::new(&network).await, copy_of_operator(network.dir()));
    let from_second = async |command: &str| {
        run([
            "credential",
            command,
            "dispatcher-0",
            "--dir",
            text(second.path()),
        ])
        .await
        .success()
    };
    let serial = || network.folder(node).unwrap().tls.certificate().serial;
    let has_taken_it_up = async || {
        network
            .status(node)
            .await
            .ok()
            .filter(|it| it.certificate == serial())
    };
    // It spends a serial, which the renewed certificate then carries.
    assert!(
        cutter
            .kill(
                &["credential", "replace", "dispatcher-1"],
                "dispatcher-1",
                1
            )
            .await
    );
    (network
        .tally(&["credential", "renew", "dispatcher-0"])
        .await)
        .success();
    eventually("it runs on that certificate", has_taken_it_up).await;

    from_second("replace").await;
    let charter = Operator::open(second.path()).unwrap().keyring().keys();
    assert!(charter.has_retired("dispatcher-0", serial()));
    // This folder has not seen that charter.
    (network
        .tally(&["credential", "renew", "dispatcher-0"])
        .await)
        .success();
    assert!(!charter.has_retired("dispatcher-0", serial()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_key_is_not_ended_after_a_first_step_that_was_cut_off() {
    let network = Network::start().await;
    let cutter = Cutter::new(&network).await;
    for what in ["prover-0", "pool", "tls-authority"] {
        let replace = ["credential", "replace", what];
        // No listed node shows the key, as under `tally up` or a scaler.
        let unlisted = ["--finish", "--without", "prover-0", "--without", "prover-1"];
        let finish = [&replace[..], &unlisted].concat();
        assert!(cutter.kill(&replace, "prover-0/secrets", 1).await);
        network.tally(&finish).await.fails_with("was cut off");
        network.tally(&replace).await.success();
        network.tally(&finish).await.success();
    }
}
