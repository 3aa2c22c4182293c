//! A change of keys reaches every role, and the connections that are already open.

use std::path::Path;

use futures::FutureExt;
use tally_api::{Call, ReplyBody};
use tally_cluster::Operator;
use tally_dispatch::{PoolAdmin, dial::Dialer, frames::exchange};
use tally_node::{ClientFile, InternalServer, NodeFolder, Peer, Role};
use tally_pool_link::wire::{FromProver, ToProver};
use tally_timing::RESTART;
use tokio::{
    net::TcpStream,
    sync::{
        mpsc::{UnboundedReceiver, unbounded_channel},
        oneshot,
    },
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    getting_started::Up,
    harness::{Network, PATIENCE, copy_of_operator, eventually, run, text, turn},
};

/// A copy of the node's folder that no command writes to.
fn on_its_machine(from: &Path) -> (NodeFolder, tempfile::TempDir) {
    let to = tempfile::tempdir().unwrap();
    copy_over(from, to.path());
    (NodeFolder::inspect(&to).unwrap(), to)
}

pub fn copy_over(from: &Path, to: &Path) {
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-rT").args([from, to]).status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_to_a_dispatcher_ends_when_its_key_is_replaced() {
    let (network, dispatcher) = (Network::start().await, Peer::dispatcher(0));
    let (stolen, _dir) = on_its_machine(&network.folder_path(dispatcher));
    let prover = network.folder(Peer::prover(0)).unwrap();
    // The thief's program keeps every link open.
    let mut server = InternalServer::new(&stolen.tls);
    let mut callers = server.divert(&[Role::Prover]);
    let listener = tally_node::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let _server = AbortOnDropHandle::new(tokio::spawn(server.serve(listener, Default::default())));
    let _thief = AbortOnDropHandle::new(tokio::spawn(async move {
        let (_open, mut outbox) = unbounded_channel::<ToProver>();
        let caller = callers.recv().await.unwrap();
        exchange(caller, &mut outbox, |_: &mut Vec<FromProver>| Ok(())).await
    }));
    let link = Dialer::new(&prover.tls).unwrap().dial(0, &address).await;
    let (_open, mut outbox) = unbounded_channel::<FromProver>();
    let link = exchange(link.unwrap(), &mut outbox, |_: &mut Vec<ToProver>| Ok(()));

    let replace = async {
        let replace = ["credential", "replace", "dispatcher-0"];
        network.tally(&replace).await.success();
        let newest = Operator::open(network.dir()).unwrap().keyring().charter();
        prover.keyring().adopt(&newest.unwrap()).unwrap();
    };
    let (ended, ()) = tokio::join!(timeout(PATIENCE, link), replace);
    let why = format!("{:#}", ended.expect("the link stays open").unwrap_err());
    assert!(why.contains("no longer trusted"), "{why}");
    network.finish().await;
}

/// A thief's program takes the dispatcher's address and the prover's link, and keeps every link open.
/// Gives the task that holds the address, and word of the prover's next calls there.
async fn steal(
    network: &Network,
    dispatcher: Peer,
) -> (AbortOnDropHandle<()>, UnboundedReceiver<()>) {
    let (stolen, _dir) = on_its_machine(&network.folder_path(dispatcher));
    network.kill(dispatcher);
    let mut server = InternalServer::new(&stolen.tls);
    let mut callers = server.divert(&[Role::Prover]);
    let listener = tally_node::bind(stolen.config.listen.unwrap()).unwrap();
    let server = server.serve(listener, Default::default());
    let server = AbortOnDropHandle::new(tokio::spawn(server.map(Result::unwrap)));
    let (tell, mut calls) = unbounded_channel();
    tokio::spawn(async move {
        while let Some(caller) = callers.recv().await {
            _ = tell.send(());
            tokio::spawn(async move {
                let (_open, mut outbox) = unbounded_channel::<ToProver>();
                exchange(caller, &mut outbox, |_: &mut Vec<FromProver>| Ok(())).await
            });
        }
    });
    calls.recv().await.unwrap();
    (server, calls)
}

/// Replaces the only dispatcher once it is stolen, and tells the only prover's folder nothing.
async fn replace_under_a_thief() -> (Network, AbortOnDropHandle<()>, UnboundedReceiver<()>) {
    let network = Network::start_with(|shape, _| (shape.dispatchers, shape.provers) = (1, 1)).await;
    let (dispatcher, copy) = (Peer::dispatcher(0), copy_of_operator(network.dir()));
    let (server, calls) = steal(&network, dispatcher).await;
    let replace = ["credential", "replace", "dispatcher-0", "--dir"];
    (run([&replace[..], &[text(copy.path())]].concat()).await).success();
    copy_over(
        &copy.path().join("dispatcher-0"),
        &network.folder_path(dispatcher),
    );
    (network, server, calls)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prover_leaves_the_thief_of_its_only_dispatcher_for_the_new_one() {
    let ((network, server, _calls), dispatcher) =
        (replace_under_a_thief().await, Peer::dispatcher(0));
    drop(server);
    let address = network.folder(dispatcher).unwrap().config.listen.unwrap();
    let is_free = async || TcpStream::connect(address).await.err();
    eventually("the thief has lost the address", is_free).await;
    network.start(dispatcher).unwrap();
    eventually("the prover serves the new one", async || {
        let status = network.status(dispatcher).await.ok()?;
        (status.details["provers_serving"] == 1).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prover_leaves_a_thief_who_keeps_the_address_of_its_only_dispatcher() {
    let (network, _server, _calls) = replace_under_a_thief().await;
    eventually("it asks another than the thief", async || {
        let charter = network.folder(Peer::prover(0)).ok()?.keyring().keys();
        charter.has_retired("dispatcher-0", 0).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_upgrade_names_the_gateways_in_a_provers_folder() {
    let (network, prover) = (Network::start().await, Peer::prover(0));
    let mut folder = network.folder(prover).unwrap();
    folder.config.gateways.clear();
    folder.save_config().unwrap();
    assert!(
        network
            .tally(&["upgrade"])
            .await
            .success()
            .contains("prover-0")
    );
    let listed = network.folder(prover).unwrap().config.gateways;
    assert_eq!(listed, network.client_file().gateways);
}

#[tokio::test(flavor = "multi_thread")]
async fn timed_a_prover_leaves_a_thief_who_holds_its_links_to_all_of_several_dispatchers() {
    // A stall of the machine can break a link, and so free the prover once by chance.
    let round = async |_| {
        let network =
            Network::start_with(|shape, _| (shape.dispatchers, shape.provers) = (2, 1)).await;
        let (dispatchers, copy) = (
            [0, 1].map(Peer::dispatcher),
            copy_of_operator(network.dir()),
        );
        let mut thieves = Vec::new();
        for dispatcher in dispatchers {
            thieves.push(steal(&network, dispatcher).await);
        }
        for name in dispatchers.map(|it| it.to_string()) {
            let replace = ["credential", "replace", &name, "--dir", text(copy.path())];
            run(replace).await.success();
        }
        drop(thieves);
        for dispatcher in dispatchers {
            let replaced = copy.path().join(dispatcher.to_string());
            copy_over(&replaced, &network.folder_path(dispatcher));
            let address = network.folder(dispatcher).unwrap().config.listen.unwrap();
            let is_free = async || TcpStream::connect(address).await.err();
            eventually("the thief has lost the address", is_free).await;
            network.start(dispatcher).unwrap();
        }
        let learns = eventually("the prover has the charter", async || {
            let status = network.status(Peer::prover(0)).await.ok()?;
            (status.charter > 0).then_some(())
        });
        let has_left = timeout(RESTART * 3 / 2, learns).await.is_ok();
        assert!(has_left, "it stays with the thief");
    };
    futures::future::join_all((0..5).map(round)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_has_a_replicas_charter_before_it_passes_on_the_reply() {
    let network = Network::start().await;
    let (folder, _dir) = on_its_machine(network.folder(Peer::gateway(0)).unwrap().path());
    let link = (folder.tls.replica_link(0, &folder.replica_places()[0])).unwrap();
    link.wait_until_up().await;
    let replace = ["credential", "replace", "monitor"];
    network.tally(&replace).await.success();
    eventually("the replica has a charter", async || {
        let told = link.call_raw(Call::Genesis.at_least(0).into()).await;
        matches!(told, ReplyBody::Genesis(it) if !it.charter.is_empty()).then_some(())
    })
    .await;
    let named = eventually("it serves a header", async || {
        let ((sender, passed_on), keyring) = (oneshot::channel(), folder.keyring().clone());
        link.relay(Call::TIP.at_least(0).into(), move |reply| {
            let is_header = matches!(reply, ReplyBody::Header(_));
            _ = sender.send(is_header.then(|| keyring.charter_serial()));
        });
        passed_on.await.unwrap()
    })
    .await;
    assert!(named > 0, "the reply would have named no charter");
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_reads_the_pools_figures_learns_each_charter() {
    let network = Network::start().await;
    let (folder, _dir) = on_its_machine(network.operator().folder().path());
    let admin = PoolAdmin::connect(&folder).unwrap();
    assert_eq!(admin.figures().await.iter().flatten().count(), 2);
    let replace = ["credential", "replace", "monitor"];
    network.tally(&replace).await.success();
    eventually("it learns the charter on its open links", async || {
        admin.figures().await;
        folder
            .keyring()
            .keys()
            .has_retired("monitor-0", 0)
            .then_some(())
    })
    .await;
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_keys_leaves_the_public_host_in_the_client_file() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let up = Up::start_with(dir.path(), &["--public-host", "localhost"]).await;
    let gateways = || ClientFile::read(dir.path()).unwrap().gateways;
    let before = gateways();
    assert!(before[0].starts_with("localhost:"), "{before:?}");
    let replace = [
        "credential",
        "replace",
        "monitor",
        "--dir",
        text(dir.path()),
    ];
    run(replace).await.success();
    assert_eq!(gateways(), before);
    up.ctrl_c().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_issued_after_a_revocation_can_accept_payments() {
    let (network, revoked) = (Network::start().await, Peer::gateway(0));
    let place = network.operator().layout().place(revoked).unwrap();
    let revoke = ["credential", "revoke", "gateway-0"];
    network.tally(&revoke).await.success();
    network.stop(revoked).await.unwrap();
    let issue = ["credential", "issue", "gateway", "--host", "127.0.0.1"];
    network.tally(&issue).await.success();
    let added = Peer::gateway(2);
    let mut folder = network.folder(added).unwrap();
    assert_eq!(folder.config.gateways[0], "");

    // It takes the revoked one's ports. The second list is as 71001ba wrote it.
    let (own, other) = (place.address().unwrap(), folder.config.gateways[1].clone());
    folder.config.listen = Some(own.parse().unwrap());
    folder.config.metrics = Some(place.metrics_address().parse().unwrap());
    let list = [String::new(), other, own];
    for list in [&list[..], &list[1..]] {
        folder.config.gateways = list.to_vec();
        folder.save_config().unwrap();
        network.start(added).unwrap();
        eventually("it can reserve", async || {
            let status = network.status(revoked).await.ok()?;
            (status.ready && status.details["not_accepting_because"].is_null()).then_some(())
        })
        .await;
        network.kill(added);
    }
    network.finish().await;
}
