//! What a move of a replica leaves behind.

use tally_cluster::Operator;
use tally_node::{Peer, Role};
use tempfile::TempDir;

use super::{Cutter, reach::copy_over, register::tally};
use crate::harness::{Network, copy_of_operator, eventually, free_ports, text};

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
    moved.fails_with("Start it at its present address");

    let gone = Peer::replica(2);
    network.wipe(gone).unwrap();
    network.start(gone).unwrap();
    super::is_well(&network).await;
    network.tally(&move_to("replica-2", &port)).await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_waits_for_a_replica_that_is_removed_and_added_in_place_of_a_move() {
    let network = Network::start().await;
    let [moved, restarted] = [1, 2].map(Peer::replica);
    tally(network.dir(), "replicas remove replica-1")
        .await
        .success();
    network.kill(moved);
    std::fs::remove_dir_all(network.folder_path(moved)).unwrap();
    let add = format!("replicas add 127.0.0.1 --first-port {}", free_ports());
    tally(network.dir(), &add).await.success();
    network.kill(restarted);
    network.start(restarted).unwrap();
    network.wait_ready(&[restarted]).await.unwrap();
    (network.pay(&mut network.account(), &network.issuer(), 1)).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_the_step_that_ends_the_wait_for_a_moved_replica() {
    let (network, port) = (Network::start().await, free_ports().to_string());
    let ([moved, restarted], mut payer) = ([1, 2].map(Peer::replica), network.account());
    network.pay(&mut payer, &network.issuer(), 1).await;
    network.tally(&move_to("replica-1", &port)).await.success();
    network.kill(moved);
    network.kill(restarted);
    network.start(restarted).unwrap();
    let waits = async || (network.status(restarted).await.ok()).filter(|it| it.waiting_for == [1]);
    eventually("it waits at the gate", waits).await;
    let step = format!("wait for replica-1 at 127.0.0.1:{port}. Start it at its present address");
    network.tally(&["status"]).await.fails_with(&step);

    network.wipe(moved).unwrap();
    network.start(moved).unwrap();
    super::is_well(&network).await;
    network.pay(&mut payer, &network.issuer(), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_dies_before_newcomers_vote_is_moved_while_payments_go_on() {
    let (network, dead) = (Network::start().await, Peer::replica(2));
    let add = format!(
        "replicas add 127.0.0.1,127.0.0.1 --first-port {}",
        free_ports()
    );
    tally(network.dir(), &add).await.success();
    network.kill(dead);
    for newcomer in [3, 4].map(Peer::replica) {
        network.start(newcomer).unwrap();
    }
    // With new keys for it, no set of keys would have a majority that runs.
    let (keyless, port) = (copy_of_operator(network.dir()), free_ports().to_string());
    let moved = move_to("replica-2", &port).join(" ");
    (tally(keyless.path(), &moved).await).fails_with("with its folder beside the operator's");

    tally(network.dir(), &moved).await.success();
    (network.pay(&mut network.account(), &network.issuer(), 1)).await;
    network.wipe(dead).unwrap();
    network.start(dead).unwrap();
    super::is_well(&network).await;
    [0, 1]
        .map(Peer::replica)
        .into_iter()
        .for_each(|it| network.kill(it));
    (network.pay(&mut network.account(), &network.issuer(), 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_from_a_copy_that_missed_a_move_hands_out_the_new_address() {
    let (network, node) = (Network::start().await, Peer::replica(1));
    let (older, port) = (copy_with_replicas(&network), free_ports().to_string());
    network.tally(&move_to("replica-1", &port)).await.success();
    network.kill(node);
    tally(older.path(), "credential renew").await.success();
    copy_over(&older.path().join("replica-1"), &network.folder_path(node));
    let listen = network.folder(node).unwrap().config.listen.unwrap();
    assert_eq!(listen.port().to_string(), port);
    network.start(node).unwrap();
    super::is_well(&network).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_missed_a_move_of_the_store_hands_out_no_replicas_folder() {
    let (network, store) = (Network::start().await, tempfile::tempdir().unwrap());
    let older = copy_with_replicas(&network);
    let set_store = format!("backup set-store {}", text(store.path()));
    tally(network.dir(), &set_store).await.success();
    for replica in network.nodes_of(Role::Replica) {
        network.stop(replica).await.unwrap();
        network.start(replica).unwrap();
        network.wait_ready(&[replica]).await.unwrap();
    }
    for command in [
        "credential renew",
        "credential replace replica-1",
        "credential replace tls-authority",
        "replicas add 127.0.0.1",
        "replicas move replica-1 127.0.0.1",
    ] {
        (tally(older.path(), command).await).fails_with(text(store.path()));
    }
    tally(older.path(), "credential renew gateway-0")
        .await
        .success();
    tally(older.path(), &set_store).await.success();
    tally(older.path(), "credential renew").await.success();
}

/// With the replicas' folders as they were before their first start.
pub fn copy_with_replicas(network: &Network) -> TempDir {
    let copy = copy_of_operator(network.dir());
    let mut cp = std::process::Command::new("sh");
    let script = "tar -c --exclude=data --exclude=store replica-? | tar -x -C \"$0\"";
    cp.current_dir(network.dir())
        .args(["-c", script, text(copy.path())]);
    assert!(cp.status().unwrap().success());
    copy
}
