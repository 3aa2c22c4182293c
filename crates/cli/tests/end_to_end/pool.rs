use std::{path::Path, process::Stdio};

use futures::future::join_all;
use tally_dispatch::{PoolAdmin, machine::Counters};
use tally_node::{Peer, Role};
use tally_prover::Host;

use crate::harness::{Network, TALLY, eventually, never, settle};

/// A network with one dispatcher, whose only provers are those that the test starts.
async fn hosted() -> (Network, Host, PoolAdmin) {
    let network = Network::start_with(|shape, _| (shape.dispatchers, shape.provers) = (1, 1)).await;
    network.stop(Peer::prover(0)).await.unwrap();
    let folder = network.folder_path(Peer::prover(0));
    let host = Host::spawn(Path::new(TALLY), &folder, Stdio::inherit()).unwrap();
    let admin = PoolAdmin::connect(network.operator().folder()).unwrap();
    (network, host, admin)
}

async fn counters(admin: &PoolAdmin) -> Counters {
    let report = async || admin.figures().await.remove(0);
    eventually("the dispatcher answers", report)
        .await
        .figures
        .counters
}

async fn until_serving(admin: &PoolAdmin, provers: u32) {
    let serving = async || {
        admin
            .figures()
            .await
            .remove(0)
            .filter(|r| r.figures.provers_serving == provers)
    };
    eventually("the provers serve", serving).await;
}

/// The host confirms no command, but obeys them in order: once a later node has joined, the pause
/// has taken effect.
async fn start_paused(host: &Host, admin: &PoolAdmin, name: &str) {
    host.start(name).unwrap();
    until_serving(admin, 1).await;
    host.pause(name).unwrap();
    host.start("later").unwrap();
    until_serving(admin, 2).await;
    host.kill("later").unwrap();
    until_serving(admin, 1).await;
}

#[tokio::test]
async fn a_prover_that_wakes_after_its_lease_causes_no_second_commit() {
    let (network, host, admin) = hosted().await;
    start_paused(&host, &admin, "sleeper").await;
    let (mut alice, bob) = (network.account(), network.account());
    tokio::join!(network.pay(&mut alice, &bob, 5), async {
        until_serving(&admin, 0).await;
        host.start("other").unwrap();
    });

    host.resume("sleeper").unwrap();
    let woke = async || (counters(&admin).await.proofs_wasted > 0).then_some(());
    eventually("the late proof arrives", woke).await;
    let later = network
        .wait_for_height(network.tip().await.height + 4)
        .await;
    assert_eq!(
        later.first_position + u64::from(later.note_count),
        1,
        "one note was ever made"
    );
    network.finish().await;
}

#[tokio::test]
async fn a_job_that_cannot_commit_takes_no_slot() {
    let (network, host, admin) = hosted().await;
    host.start("node").unwrap();
    let (alice, bob, tip) = (network.account(), network.account(), network.tip().await);
    let (winner, loser) = (alice.payment(&tip, &bob, 1), alice.payment(&tip, &bob, 2));
    let height = network.commit(&winner).await.height();
    let before = counters(&admin).await;

    let call = network.prove(&loser).at_least(height);
    let answered = async || network.reader.client().ask(call.clone()).await.ok();
    assert!(never(&eventually("it is answered", answered).await).is_some());
    assert_eq!(counters(&admin).await.offered, before.offered);
    network.finish().await;
}

#[tokio::test]
async fn a_proof_goes_on_to_the_ledger_after_the_phone_has_gone() {
    let (network, host, admin) = hosted().await;
    start_paused(&host, &admin, "node").await;
    let (alice, bob) = (network.account(), network.account());
    let payment = alice.payment(&network.tip().await, &bob, 1);
    let phone = network.gateway(0);
    tokio::select! {
        outcome = settle(&phone, network.prove(&payment)) => panic!("too early: {outcome:?}"),
        () = until_serving(&admin, 0) => {}
    }
    drop(phone);

    host.resume("node").unwrap();
    let call = crate::harness::outcome_of(&payment.intent);
    let outcome = settle(network.reader.client(), call).await;
    network.receipt(&payment.intent, outcome.unwrap());
    network.finish().await;
}

#[tokio::test]
async fn payments_go_on_while_each_dispatcher_in_turn_is_frozen() {
    let network = Network::start().await;
    let payee = network.account();
    for dispatcher in network.nodes_of(Role::Dispatcher) {
        network.pause(dispatcher).unwrap();
        join_all((0..12).map(async |_| network.pay(&mut network.account(), &payee, 1).await)).await;
        network.resume(dispatcher).unwrap();
    }
    network.finish().await;
}

#[tokio::test]
async fn a_dispatcher_that_is_added_to_a_running_network_can_carry_all_of_it() {
    let network = Network::start_with(|shape, _| shape.dispatchers = 1).await;
    let port = tally_node::testing::loopback_listener()
        .0
        .local_addr()
        .unwrap()
        .port()
        .to_string();
    let issue = [
        "credential",
        "issue",
        "dispatcher",
        "--host",
        "127.0.0.1",
        "--first-port",
        &port,
    ];
    network.tally(&issue).await.success();
    let mut folder = network.folder(Peer::dispatcher(1)).unwrap();
    folder.config.metrics = None;
    folder.save_config().unwrap();
    network.start(Peer::dispatcher(1)).unwrap();

    // This was made before, and knows only the first.
    let admin = PoolAdmin::connect(network.operator().folder()).unwrap();
    let has_provers = async || {
        let added = admin.figures().await.into_iter().nth(1).flatten()?;
        (added.figures.provers_serving > 0).then_some(())
    };
    eventually("gateways use it and provers follow", has_provers).await;
    network.kill(Peer::dispatcher(0));
    network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
    network.finish().await;
}
