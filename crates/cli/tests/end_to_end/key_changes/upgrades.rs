//! A network of release 0.4.0, whose keys and nodes are only in the copies of its operator's folder.

use std::path::Path;

use serde_json::{Value, json};
use tally_cluster::{Operator, Orderer};
use tally_dispatch::{dial::Dialer, frames::exchange};
use tally_node::{CertifiedKey, Peer, files};
use tally_pool_link::wire::{FromProver, Hello, ToProver, from_prover::Message, to_prover};
use tally_protocol::{
    Control, Controls, Credential, Directive, Entry, Grant, RELEASE, Register, encode,
};
use tokio::sync::mpsc::unbounded_channel;
use tokio_util::task::AbortOnDropHandle;

use super::{
    copies::{credential, issue},
    pose_as,
    register::{lose, proves, tally},
};
use crate::harness::{Network, PATIENCE, copy_of_operator, eventually, free_ports};

/// Writes a key into this copy's own list, as release 0.4.0 did.
fn issue_unregistered(folder: &Path, name: &str, grant: Grant) -> CertifiedKey {
    let key = Operator::open(folder).unwrap().certify(grant).unwrap();
    let path = folder.join("operator/issued.json");
    let mut lines: Vec<Value> = files::read_json(&path).unwrap();
    lines.push(json!({ "name": name, "grant": grant, "key": key.credential.key }));
    files::write_json(&path, &lines).unwrap();
    key
}

/// Orders a directive outside any amendment, and has the folder remember it, as release 0.4.0 did.
async fn order_as_release_4(
    network: &Network,
    directive: Directive,
    file: &str,
    list: &str,
    line: Value,
) {
    let operator = network.operator();
    let entry = Entry::Directive(operator.sign(directive).unwrap()).to_bytes();
    let orderer = Orderer::new(operator.folder().replica_channels().unwrap());
    orderer.order(entry, PATIENCE).await.unwrap();
    let path = operator.folder().path().join(file);
    let mut record = files::read_json(&path).unwrap_or(json!({ "restored_ms": 0 }));
    let earlier = record[list].as_array().cloned().unwrap_or_default();
    record[list] = [earlier, vec![line]].concat().into();
    files::write_json(&path, &record).unwrap();
}

pub(super) async fn control_as_release_4(network: &Network, control: Control) {
    let shown = async || network.operator().rules(&[]).await.unwrap().serial;
    let serial = Controls::serial_at(tally_timing::unix_ms()).max(shown().await + 1);
    let directive = Directive::Control { serial, control };
    order_as_release_4(
        network,
        directive,
        "keys.json",
        "controls",
        json!((serial, control)),
    )
    .await;
    eventually("it holds", async || (shown().await == serial).then_some(())).await;
}

async fn revoke_as_release_4(network: &Network, name: &str) {
    let operator = network.operator();
    let key = (operator.known_register().unwrap().keys_of(name).next())
        .unwrap()
        .key;
    order_as_release_4(
        network,
        Directive::Revoke(key),
        "directives.json",
        "revoked",
        json!(key),
    )
    .await;
    let holds = async || {
        operator
            .revoked()
            .await
            .ok()?
            .1
            .contains(&key)
            .then_some(())
    };
    eventually("it holds", holds).await;
    let path = operator.folder().path().join("nodes.json");
    let mut nodes: Vec<Value> = files::read_json(&path).unwrap();
    nodes.retain(|it| it["node"] != name);
    files::write_json(&path, &nodes).unwrap();
}

/// Joins the first dispatcher, if it is welcome. The task ends with the link.
pub(super) async fn join(
    network: &Network,
    credential: Credential,
    release: u16,
) -> Option<AbortOnDropHandle<()>> {
    let folder = network.folder(Peer::prover(0)).unwrap();
    let dialer = Dialer::new(&folder.tls).unwrap();
    let link = dialer.dial(0, &folder.config.dispatchers[0]).await.unwrap();
    let hello = Hello {
        name: "unlisted".to_owned(),
        slots: 1,
        credential: encode(&credential).into(),
        release: release.into(),
    };
    let (greet, mut greeted) = unbounded_channel();
    let link = AbortOnDropHandle::new(tokio::spawn(async move {
        let (sender, mut outbox) = unbounded_channel::<FromProver>();
        sender.send(Message::Hello(hello).into()).unwrap();
        _ = exchange(link, &mut outbox, |messages: &mut Vec<ToProver>| {
            let is_echo = |it: &ToProver| matches!(it.message, Some(to_prover::Message::Echo(_)));
            if messages.iter().any(is_echo) {
                _ = greet.send(());
            }
            Ok(())
        })
        .await;
    }));
    greeted.recv().await.map(|()| link)
}

fn is_gone(register: &Register, name: &str) -> bool {
    let keys = Vec::from_iter(
        register
            .keys_of(name)
            .map(|it| register.is_revoked(&it.key)),
    );
    keys == [true] && !register.nodes().contains_key(name)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_revokes_no_key_and_brings_back_no_node() {
    let network = Network::start_unopened().await;
    let [spare, second] = [(); 2].map(|()| copy_of_operator(network.dir()));
    let [_, live] =
        [network.dir(), second.path()].map(|it| issue_unregistered(it, "prover-2", Grant::Prover));
    for name in ["prover-2", "gateway-1"] {
        revoke_as_release_4(&network, name).await;
    }
    network.kill(Peer::gateway(1));
    for folder in [spare.path(), network.dir(), second.path()] {
        tally(folder, "upgrade").await.success();
        assert_eq!(
            Operator::open(folder).unwrap().client_file().gateways.len(),
            1
        );
    }
    tally(network.dir(), "upgrade --finish").await.success();
    assert!(proves(&network, &live).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_from_before_the_first_start_takes_no_name_that_has_been_given_since() {
    let network = Network::start().await;
    let early = copy_of_operator(network.dir());
    let key = issue_unregistered(early.path(), "prover-2", Grant::Prover)
        .credential
        .key;
    credential(network.dir(), &issue("prover")).await.success();
    (credential(early.path(), "publish").await).fails_with(&key.to_string());
    credential(early.path(), &format!("revoke {key}"))
        .await
        .success();
    credential(early.path(), "publish").await.success();
    let register = Operator::open(early.path())
        .unwrap()
        .known_register()
        .unwrap();
    assert!(
        register
            .keys_of("prover-2")
            .any(|it| register.admits(&it.key))
    );
}

async fn is_open(network: &Network) -> bool {
    network
        .operator()
        .snapshot()
        .await
        .unwrap()
        .register
        .is_open()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_copy_is_imported_and_a_name_then_covers_the_keys_of_all() {
    let network = Network::start_unopened().await;
    let [second, late] = [(); 2].map(|()| copy_of_operator(network.dir()));
    let folders = [network.dir(), second.path(), late.path()];
    let twins = folders.map(|it| issue_unregistered(it, "prover-2", Grant::Prover));
    let forgotten = issue_unregistered(late.path(), "prover-3", Grant::Prover);
    for folder in &folders[..2] {
        issue_unregistered(folder, "device-0", Grant::Device(network.account().id()));
    }

    tally(network.dir(), "upgrade").await.success();
    assert!(proves(&network, &twins[1]).await, "nothing is enforced yet");
    let serving = join(&network, twins[1].credential, RELEASE).await.unwrap();
    tally(network.dir(), "upgrade --finish")
        .await
        .fails_with("which is not registered");
    tally(second.path(), "upgrade").await.success();
    tally(network.dir(), "upgrade --finish").await.success();
    assert!(proves(&network, &twins[1]).await);
    assert!(!proves(&network, &forgotten).await);
    drop(serving);
    assert!(
        join(&network, forgotten.credential, RELEASE)
            .await
            .is_none()
    );

    credential(network.dir(), "revoke device-0")
        .await
        .fails_with("several accounts");
    let register = Operator::open(network.dir())
        .unwrap()
        .known_register()
        .unwrap();
    let first = register.keys_of("device-0").next().unwrap().key;
    credential(network.dir(), &format!("revoke {first}"))
        .await
        .success();
    (credential(network.dir(), "revoke device-0").await).fails_with("several accounts");
    credential(network.dir(), "revoke prover-2").await.success();
    (tally(late.path(), "upgrade").await).fails_with(&twins[2].credential.key.to_string());
    assert!(!proves(&network, &twins[2]).await);
    credential(late.path(), "revoke prover-2").await.success();
    tally(late.path(), "upgrade").await.success();
    assert!(proves(&network, &forgotten).await);
    for key in &twins {
        assert!(!proves(&network, key).await);
    }
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn while_a_replica_may_be_older_every_order_is_refused_and_names_the_step() {
    let (network, replica) = (Network::start_unopened().await, Peer::replica(2));
    let account = network.account().id();
    control_as_release_4(&network, Control::Freeze(account)).await;
    revoke_as_release_4(&network, "prover-0").await;
    let mut status = network.status(replica).await.unwrap();
    status.release = 0;
    let older = pose_as(&network, replica, status).await;
    for (command, step) in [
        (
            &*format!("control unfreeze {account}"),
            "run `tally upgrade`",
        ),
        ("credential revoke gateway-0", "run `tally upgrade`"),
        ("credential replace monitor", "run `tally upgrade`"),
        (
            &format!("credential {}", issue("gateway")),
            "restart every server",
        ),
        (
            "status",
            "Upgrade to that release first, or stop every node",
        ),
    ] {
        tally(network.dir(), command).await.fails_with(step);
    }
    for command in ["upgrade", "upgrade --without replica-2"] {
        tally(network.dir(), command)
            .await
            .fails_with("replica-2 runs an older program");
    }
    drop(older);
    eventually("it is gone", async || network.status(replica).await.err()).await;
    tally(network.dir(), "upgrade")
        .await
        .fails_with("replica-2 does not answer");
    assert!(!is_open(&network).await);

    tally(network.dir(), "upgrade --without replica-2")
        .await
        .success();
    let register = network.operator().snapshot().await.unwrap().register;
    assert!(is_gone(&register, "prover-0") && register.nodes().contains_key("gateway-0"));
    assert!(register.controls().frozen.contains(&account));
    assert!(!register.nodes().contains_key("gateway-2") && register.charter().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn most_replicas_must_be_seen_to_run_this_program_whoever_is_named() {
    let network = Network::start_unopened().await;
    // The ledger serves, but this copy looks for two replicas' statuses where nothing answers.
    let copy = copy_of_operator(network.dir());
    let mut places = network.operator().layout().0.clone();
    for place in &mut places {
        if [1, 2].map(Peer::replica).contains(&place.node) {
            place.metrics_port = free_ports();
        }
    }
    files::write_json(&copy.path().join("operator/nodes.json"), &places).unwrap();
    tally(
        copy.path(),
        "upgrade --without replica-1 --without replica-2",
    )
    .await
    .fails_with("name fewer by --without");
    assert!(!is_open(&network).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_prover_holds_up_the_upgrade_and_is_turned_away_after_it() {
    let network = Network::start_unopened().await;
    let credential = network
        .folder(Peer::prover(0))
        .unwrap()
        .credential()
        .unwrap();
    let older = join(&network, credential, 6).await.unwrap();
    tally(network.dir(), "upgrade")
        .await
        .fails_with("at dispatcher-0 runs an older program");
    drop(older);
    let upgrade = async || {
        tally(network.dir(), "upgrade")
            .await
            .0
            .status
            .success()
            .then_some(())
    };
    eventually("it is gone", upgrade).await;
    let is_refused = async || join(&network, credential, 6).await.is_none().then_some(());
    eventually("the dispatcher has heard", is_refused).await;
    assert!(join(&network, credential, RELEASE).await.is_some());

    let gateway = network.folder(Peer::gateway(0)).unwrap();
    let mut replica = tally_api::pb::replica_client::ReplicaClient::new(
        gateway.replica_channels().unwrap().remove(0),
    );
    let refusal = replica
        .follow(tally_api::pb::FollowRequest::default())
        .await
        .unwrap_err();
    assert!(
        refusal.message().contains("needs release 0.7.0"),
        "{refusal}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_from_before_the_upgrade_keeps_what_was_ordered_on_both_sides_of_it() {
    let network = Network::start_unopened().await;
    let old = copy_of_operator(network.dir());
    let orders = async || {
        revoke_as_release_4(&network, "prover-0").await;
        control_as_release_4(&network, Control::Ceiling(Some(5))).await;
        for command in ["upgrade --finish", "control permits on"] {
            tally(network.dir(), command).await.success();
        }
    };
    lose(&network, orders).await;
    tally(old.path(), "backup resume").await.success();
    let shown = tally(old.path(), "control show --json").await.json();
    assert_eq!(
        (&shown["ceiling"], &shown["requires_permits"]),
        (&5.into(), &true.into())
    );
    let list = credential(old.path(), "list").await.success();
    assert!(
        list.lines()
            .any(|it| it.starts_with("prover-0") && it.contains("revoked")),
        "{list}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn before_the_upgrade_a_resume_orders_again_what_its_own_folder_has_ordered() {
    let network = Network::start_unopened().await;
    let orders = async || {
        revoke_as_release_4(&network, "prover-0").await;
        control_as_release_4(&network, Control::Ceiling(Some(5))).await;
    };
    lose(&network, orders).await;
    tally(network.dir(), "backup resume").await.success();
    let register = network.operator().snapshot().await.unwrap().register;
    assert_eq!(register.controls().ceiling, Some(5));
    assert!(is_gone(&register, "prover-0"));
}
