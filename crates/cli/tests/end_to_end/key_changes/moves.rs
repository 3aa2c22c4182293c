//! What a move of a replica leaves behind.

use std::fs;

use tally_cluster::{Operator, Orderer};
use tally_node::Peer;
use tally_protocol::{Directive, Entry, SignedCharter, decode};

use super::Cutter;
use crate::harness::{Network, PATIENCE, copy_of_operator, eventually, free_ports};

fn move_to<'a>(name: &'a str, port: &'a str) -> [&'a str; 6] {
    ["replicas", "move", name, "127.0.0.1", "--first-port", port]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moved_leader_that_runs_on_in_the_same_folder_stays_shut_out() {
    let network = Network::start().await;
    let node = network.wait_for_leader().await.unwrap();
    let (name, port) = (node.to_string(), free_ports().to_string());
    let as_it_runs = network.folder(node).unwrap();
    network.tally(&move_to(&name, &port)).await.success();

    _ = as_it_runs.reload_certificate();
    let charter = Operator::open(network.dir()).unwrap().genesis().keys();
    assert!(charter.has_retired(&name, as_it_runs.tls.certificate().serial));
    network
        .pay(&mut network.account(), &network.issuer(), 1)
        .await;
    network.tally(&move_to(&name, &port)).await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_move_leaves_no_address_that_the_charter_does_not_give() {
    let (network, node) = (Network::start().await, Peer::replica(1));
    let (cutter, port) = (Cutter::new(&network).await, free_ports().to_string());
    let own_address = || network.folder(node).unwrap().config.replicas[1].clone();
    let first = own_address();
    let moved = move_to("replica-1", &port);
    assert!(cutter.kill(&moved, "replica-1", 2).await);
    let operator = Operator::open(network.dir()).unwrap();
    operator.rules(&[]).await.unwrap();
    let listed = operator.genesis().keys().member(1).unwrap().address.clone();
    assert!([first, listed].contains(&own_address()));

    network.tally(&moved).await.success();
    assert_eq!(own_address(), format!("127.0.0.1:{port}"));
    network.kill(node);
    network.start(node).unwrap();
    super::is_well(&network).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_saw_no_move_end_finds_the_replica_where_the_charter_has_it() {
    let (network, node) = (Network::start().await, Peer::replica(1));
    let (second, port) = (copy_of_operator(network.dir()), free_ports().to_string());
    network.tally(&move_to("replica-1", &port)).await.success();
    let open = |dir| Operator::open(dir).unwrap();
    let learns = async || {
        open(second.path()).rules(&[]).await.ok()?;
        let charter = open(second.path()).genesis().keys();
        charter.has_retired("replica-1", 0).then_some(())
    };
    eventually("it has read the charter", learns).await;
    let place = |dir| open(dir).layout().place(node).unwrap().clone();
    assert_eq!(place(second.path()), place(network.dir()));
}

/// Replica 2's machine is gone, and the others have restarted.
async fn wait_for_the_third(network: &Network) {
    (0..3).for_each(|it| network.kill(Peer::replica(it)));
    (0..2).for_each(|it| network.start(Peer::replica(it)).unwrap());
    for node in [0, 1].map(Peer::replica) {
        let waits = async || (network.status(node).await.ok()).filter(|it| it.waiting_for == [2]);
        eventually("it waits at the gate", waits).await;
    }
}

async fn assert_the_ledger_has_the_third_at(network: &Network, port: &str) {
    let operator = Operator::open(network.dir()).unwrap();
    let ordered = operator.rules(&[]).await.unwrap().charter;
    let ordered: SignedCharter = decode("charter", &ordered).unwrap();
    assert_eq!(ordered.charter, operator.genesis().keys());
    assert_eq!(
        ordered.member(2).unwrap().address,
        format!("127.0.0.1:{port}")
    );
    assert!(ordered.has_retired("replica-2", 0));
    super::is_well(network).await;
    (network.pay(&mut network.account(), &network.issuer(), 1)).await;
    network.tally(&["audit"]).await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_is_moved_while_the_others_wait_for_it() {
    let (network, node) = (Network::start().await, Peer::replica(2));
    wait_for_the_third(&network).await;
    network.wipe(node).unwrap();
    let [mistaken, port] = [(); 2].map(|()| free_ports().to_string());
    for port in [&mistaken, &port] {
        (network.tally(&move_to("replica-2", port)).await).fails_with("is shut out already: start");
    }
    let certificate = || network.folder(node).unwrap().tls.certificate().serial;
    let first = certificate();
    network.start(node).unwrap();
    (network.wait_ready(&[0, 1].map(Peer::replica)).await).unwrap();
    network.tally(&move_to("replica-2", &port)).await.success();
    assert_eq!(certificate(), first);
    assert_the_ledger_has_the_third_at(&network, &port).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn such_a_move_makes_new_keys_if_need_be_and_any_later_change_orders_it() {
    let (network, node) = (Network::start().await, Peer::replica(2));
    wait_for_the_third(&network).await;
    fs::remove_dir_all(network.folder_path(node)).unwrap();
    let port = free_ports().to_string();
    (network.tally(&move_to("replica-2", &port)).await).fails_with("is shut out already: start");
    network.start(node).unwrap();
    (network.wait_ready(&[0, 1].map(Peer::replica)).await).unwrap();
    network.tally(&["credential", "publish"]).await.success();
    assert_the_ledger_has_the_third_at(&network, &port).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn such_a_move_undoes_no_charter_that_the_ledger_has_and_the_folder_lacks() {
    let (network, node) = (Network::start().await, Peer::replica(2));
    let (port, operator) = (free_ports().to_string(), network.operator());
    // As if it was ordered just before the power cut, and only the replicas' logs have it.
    let mut unseen = operator.genesis().first_charter();
    unseen.serial = 1;
    unseen.retire("monitor-0".to_owned());
    let unseen = operator.sign(Directive::Charter(unseen.into())).unwrap();
    wait_for_the_third(&network).await;
    let moved = move_to("replica-2", &port);
    (network.tally(&moved).await).fails_with("is shut out already: start");
    network.start(node).unwrap();
    (network.wait_ready(&[0, 1].map(Peer::replica)).await).unwrap();
    let operator = Operator::open(network.dir()).unwrap();
    let orderer = Orderer::new(operator.folder().replica_channels().unwrap());
    (orderer
        .order(Entry::Directive(unseen).to_bytes(), PATIENCE)
        .await)
        .unwrap();

    network.tally(&moved).await.success();
    network.kill(node);
    network.start(node).unwrap();
    assert_the_ledger_has_the_third_at(&network, &port).await;
    let charter = Operator::open(network.dir()).unwrap().genesis().keys();
    assert!(charter.has_retired("monitor-0", 0));
}

/// A known issue, storm-5: only the moved replica could say whether the restarted one has forgotten.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it waits for the moved replica")]
async fn a_replica_of_three_restarts_before_a_moved_one_runs_again() {
    let (network, port) = (Network::start().await, free_ports().to_string());
    let [moved, restarted] = [1, 2].map(Peer::replica);
    network.tally(&move_to("replica-1", &port)).await.success();
    network.kill(moved);
    network.kill(restarted);
    network.start(restarted).unwrap();
    let has_polled = async || {
        let status = network.status(restarted).await.ok()?;
        (status.ready || status.waiting_for == [1]).then_some(status)
    };
    let status = eventually("it has heard from the third", has_polled).await;
    assert!(status.ready, "it waits for the moved replica");
}
