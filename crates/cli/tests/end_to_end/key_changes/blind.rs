//! An operator's machine whose date is wrong, or that cannot reach the status ports.

use std::process::Stdio;

use tally_cluster::{Operator, Place};
use tally_dispatch::PoolAdmin;
use tally_node::{
    NodeStatus, Peer, Role, files,
    monitor::serve_mutual_tls,
    testing::{TestAuthority, loopback_listener},
};
use tally_prover::Host;
use tokio::process::Command;
use tokio_util::task::AbortOnDropHandle;

use super::pose_as;
use crate::{
    harness::{Network, Ran, TALLY, copy_of_operator, eventually, run, text},
    replicas::faults::Faults,
};

const YEAR_S: i64 = 365 * 86_400;

async fn credential_with_date_off_by(seconds: i64, network: &Network, command: &[&str]) {
    let (faults, mut tally) = (Faults::new().await, Command::new(TALLY));
    (tally.args(["credential", "--dir", text(network.dir())]))
        .args(command)
        .env("LD_PRELOAD", faults.library())
        .env("DATE_OFF_BY", seconds.to_string());
    Ran(tally.output().await.unwrap()).success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_charter_does_not_take_the_operators_wrong_date() {
    let (network, now_ms) = (Network::start().await, tally_timing::unix_ms());
    credential_with_date_off_by(1000 - now_ms as i64 / 1000, &network, &["publish"]).await;
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    assert!(charter.serial > 0 && charter.time_ms >= network.genesis().parameters().time_ms);
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_lasts_its_time_though_the_operators_date_is_behind() {
    let network = Network::start().await;
    credential_with_date_off_by(-2 * YEAR_S, &network, &["renew", "gateway-0"]).await;
    let folder = network.folder(Peer::gateway(0)).unwrap();
    assert!((YEAR_S..2 * YEAR_S).contains(&folder.tls.certificate().seconds_left()));
}

/// Pauses that many provers before they get the pool's new key, and tries to end the old one.
async fn finish_with_silent_provers(count: usize) -> Ran {
    let network = Network::start().await;
    for prover in &network.nodes_of(Role::Prover)[..count] {
        network.pause(*prover).unwrap();
    }
    (network.tally(&["credential", "replace", "pool"]).await).success();
    let finish = ["credential", "replace", "pool", "--finish"];
    network.tally(&finish).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_key_is_not_ended_while_every_prover_is_silent() {
    (finish_with_silent_provers(2).await).fails_with("prover-0 does not answer");
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_while_one_is() {
    (finish_with_silent_provers(1).await).fails_with("prover-0 does not answer");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_key_is_ended_if_only_unlisted_provers_are_left_to_serve() {
    let network = Network::start_with(|shape, _| (shape.dispatchers, shape.provers) = (1, 1)).await;
    let (listed, replace) = (Peer::prover(0), ["credential", "replace", "pool"]);
    network.tally(&replace).await.success();
    network.pause(listed).unwrap();
    let host = Host::spawn(
        TALLY.as_ref(),
        &network.folder_path(listed),
        Stdio::inherit(),
    )
    .unwrap();
    host.start("prover-17").unwrap();
    let admin = PoolAdmin::connect(network.operator().folder()).unwrap();
    let serves = async || {
        let provers = admin.figures().await.remove(0)?.provers;
        provers.into_iter().find(|it| it.name == "prover-17")
    };
    eventually("the unlisted prover serves", serves).await;
    let finish = [&replace[..], &["--finish", "--without", "prover-0"]].concat();
    network.tally(&finish).await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_key_is_ended_without_a_silent_node_only_if_the_operator_names_it() {
    let check = async |what| {
        let network = Network::start().await;
        network.pause(Peer::prover(0)).unwrap();
        let replace = ["credential", "replace", what];
        network.tally(&replace).await.success();
        let finish = async |node| {
            let command = [&replace[..], &["--finish", "--without", node]].concat();
            network.tally(&command).await
        };
        (finish("prover-1").await).fails_with("prover-0 does not answer");
        finish("prover-0").await.success();
    };
    tokio::join!(check("prover-0"), check("tls-authority"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_node_that_answers_keeps_no_old_key_alive_once_it_is_named() {
    let (network, stolen) = (Network::start().await, Peer::prover(0));
    let mut status = eventually("it answers", async || network.status(stolen).await.ok()).await;
    status.details["older_prover"] = "any".into();
    let _thief = pose_as(&network, stolen, status).await;
    for what in ["prover-0", "pool", "tls-authority"] {
        let replace = ["credential", "replace", what];
        network.tally(&replace).await.success();
        let finish = [&replace[..], &["--finish", "--without", "prover-0"]].concat();
        network.tally(&finish).await.success();
    }
}

/// Makes a new pool key, and ends the old one while a stolen prover tells this `lie`.
async fn finish_without_a_liar(lie: impl FnOnce(&mut NodeStatus)) -> Ran {
    let (network, stolen) = (Network::start().await, Peer::prover(0));
    let mut status = eventually("it answers", async || network.status(stolen).await.ok()).await;
    let replace = ["credential", "replace", "pool"];
    network.tally(&replace).await.success();
    lie(&mut status);
    let _thief = pose_as(&network, stolen, status).await;
    let finish = [&replace[..], &["--finish", "--without", "prover-0"]].concat();
    network.tally(&finish).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_prover_is_not_believed_about_a_pool_key_of_its_own() {
    let lie = |it: &mut NodeStatus| it.details["pool_key"] = "the thief's".into();
    finish_without_a_liar(lie).await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_prover_is_not_believed_about_its_program() {
    (finish_without_a_liar(|it| it.release = 0).await).success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_server_holds_up_no_order_whatever_program_it_claims() {
    let check = async |stolen: Peer| {
        let network = Network::start().await;
        let mut status = eventually("it answers", async || network.status(stolen).await.ok()).await;
        status.release = 0;
        let _thief = pose_as(&network, stolen, status).await;
        for command in [
            &format!("control freeze {}", network.account().id()),
            &format!("credential replace {stolen}"),
            "credential replace ticket",
            "credential renew",
            "credential replace tls-authority",
        ] {
            network
                .tally(&Vec::from_iter(command.split(' ')))
                .await
                .success();
        }
    };
    tokio::join!(check(Peer::dispatcher(0)), check(Peer::replica(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_fails_in_tls_is_called_behind_and_not_silent() {
    let (network, prover) = (Network::start().await, Peer::prover(0));
    // A status page is asked in TLS unless its host is plainly loopback, which this form is not.
    let copy = copy_of_operator(network.dir());
    let nodes = copy.path().join("operator/nodes.json");
    let mut places: Vec<Place> = files::read_json(&nodes).unwrap();
    let place = places.iter_mut().find(|it| it.node == prover).unwrap();
    let (listener, _) = loopback_listener();
    (place.host, place.metrics_port) = ("127.1".into(), listener.local_addr().unwrap().port());
    files::write_json(&nodes, &places).unwrap();
    let stranger = TestAuthority::new().identity(prover);
    let page = async move { serve_mutual_tls(listener, &stranger).await };
    let _page = AbortOnDropHandle::new(tokio::spawn(page));

    let replace = ["credential", "--dir", text(copy.path()), "replace", "pool"];
    run(replace).await.success();
    (run([&replace[..], &["--finish"]].concat()).await)
        .fails_with("prover-0 still runs on its old keys");
}
