//! What a move of a replica leaves behind.

use tally_cluster::Operator;
use tally_node::Peer;

use super::Cutter;
use crate::harness::{Network, copy_of_operator, eventually, free_ports};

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
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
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
    let listed = operator.keyring().keys().member(1).unwrap().address.clone();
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
        let charter = open(second.path()).keyring().keys();
        charter.has_retired("replica-1", 0).then_some(())
    };
    eventually("it has read the charter", learns).await;
    let place = |dir| open(dir).layout().place(node).unwrap().clone();
    assert_eq!(place(second.path()), place(network.dir()));
}

/// The ledger may hold another charter under the next serial, which would let the old process back in.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_the_ledger_cannot_order_gives_nobody_a_charter() {
    let (network, port) = (Network::start().await, free_ports().to_string());
    let waiting = [0, 1].map(Peer::replica);
    (0..3).for_each(|it| network.kill(Peer::replica(it)));
    waiting.iter().for_each(|it| network.start(*it).unwrap());
    for node in waiting {
        let waits = async || (network.status(node).await.ok()).filter(|it| it.waiting_for == [2]);
        eventually("it waits at the gate", waits).await;
    }
    let moved = network.tally(&move_to("replica-2", &port)).await;
    for node in waiting {
        assert_eq!(network.status(node).await.unwrap().charter, 0);
    }
    assert!(!moved.0.status.success());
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
