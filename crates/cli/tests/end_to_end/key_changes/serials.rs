//! Serials that were given out where the operator's folder cannot see them.

use rustix::process::Signal;
use tally_cluster::Operator;
use tally_node::{Peer, Role};
use tally_protocol::Directive;

use super::Cutter;
use crate::harness::{Network, copy_of_operator, eventually, run, text};

/// Makes a certificate for `node` with a serial that no charter has, and that no node shows. Then a
/// second copy of the folder runs `command`.
async fn assert_retires_an_unseen_certificate(node: Peer, command: &[&str]) {
    let network = Network::start().await;
    let (cutter, second) = (Cutter::new(&network).await, copy_of_operator(network.dir()));
    let spend = ["credential", "replace", "dispatcher-1"];
    assert!(cutter.kill(&spend, "dispatcher-1", 1).await);
    let first = Operator::open(network.dir()).unwrap();
    let serial = first.identity(node).unwrap().certificate().serial;
    assert!(serial > first.keyring().charter_serial());

    (run([command, &["--dir", text(second.path())]].concat()).await).success();
    let charter = Operator::open(second.path()).unwrap().keyring().keys();
    assert!(charter.has_retired(&node.to_string(), serial));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_retires_a_monitor_that_another_folder_issued_on_a_spent_serial() {
    let replace = ["credential", "replace", "monitor"];
    assert_retires_an_unseen_certificate(Peer::new(Role::Monitor, 0), &replace).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_retires_such_a_certificate_of_a_gateway() {
    let revoke = ["credential", "revoke", "gateway-1"];
    assert_retires_an_unseen_certificate(Peer::gateway(1), &revoke).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_whose_serial_another_copy_has_taken_stands_back_and_then_holds() {
    let network = Network::start().await;
    let (cutter, second) = (Cutter::new(&network).await, copy_of_operator(network.dir()));
    let replace = ["credential", "replace", "dispatcher-1"];
    let first = cutter.spawn(&replace, Signal::STOP, "dispatcher-1", 1);
    let has_chosen = async || first.is_stopped().then_some(());
    eventually("it has chosen its serial", has_chosen).await;
    (run(["credential", "publish", "--dir", text(second.path())]).await).success();

    let errors = first.errors.clone();
    first.go_on().await;
    let said = std::fs::read_to_string(errors).unwrap();
    assert!(
        said.contains("Another command's change came first"),
        "{said}"
    );
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    assert!(charter.has_retired("dispatcher-1", 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_that_holds_a_lost_charter_takes_the_next_one() {
    let network = Network::start().await;
    // No node has it, as if its block was lost with every machine.
    let wallet = network.keyring().afresh();
    let mut lost = wallet.first_charter();
    lost.serial = 9;
    let lost = network.operator().sign(Directive::Charter(lost.into()));
    assert!(wallet.adopt(&lost.unwrap().to_charter().unwrap()).unwrap());
    (network.tally(&["backup", "resume", "--unnoticed"]).await).success();

    (network
        .tally(&["credential", "replace", "dispatcher-0"])
        .await)
        .success();
    let newest = Operator::open(network.dir()).unwrap().keyring().charter();
    assert!(wallet.adopt(&newest.unwrap()).unwrap());
    super::is_well(&network).await;
    network
        .pay(&mut network.account(), &network.issuer(), 1)
        .await;
    network.finish().await;
}
