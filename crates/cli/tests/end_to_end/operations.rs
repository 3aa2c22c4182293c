//! The procedures of the operator's manual, on a network that is in use.

use std::{cell::Cell, fs, fs::File};

use futures::future::join_all;
use tally_client::{CheckedReader, Client};
use tally_node::{Peer, Role};

use crate::harness::{Network, OPENING_BALANCE, Paid, Ran, TALLY, eventually, run, settle, text};

const PAYERS: usize = 4;

/// Runs `work` while several accounts pay without a pause. Each payment is built once, and fails
/// the test unless it commits.
async fn while_paying(network: &Network, work: impl Future<Output = ()>) -> Vec<Paid> {
    let done = Cell::new(false);
    let keep_paying = async |_| {
        let (mut payer, payee, mut paid) = (network.account(), network.account(), Vec::new());
        while !done.get() || paid.len() < 2 {
            paid.push(network.pay(&mut payer, &payee, 1).await);
        }
        paid
    };
    let work = async {
        work.await;
        done.set(true);
    };
    tokio::join!(join_all((0..PAYERS).map(keep_paying)), work)
        .0
        .into_iter()
        .flatten()
        .collect()
}

/// Asks one replica alone for the block of each payment.
async fn assert_holds(network: &Network, replica: Peer, payments: &[Paid]) {
    let operator = network.operator().folder();
    let address = &operator.config.replicas[replica.index as usize];
    let link = operator.tls.replica_link(replica.index, address).unwrap();
    let client = Client::over(vec![link]).unwrap();
    let reader = CheckedReader::new(client, network.keyring().clone());
    for paid in payments {
        let read = async || reader.block(paid.receipt.height()).await.ok();
        let block = eventually("the replica has the block", read).await;
        assert_eq!(block.signed.header, paid.receipt.block.header);
        assert!(
            block
                .transactions()
                .any(|intent| intent.id() == paid.intent.id())
        );
    }
}

#[tokio::test]
async fn a_rolling_restart_of_every_node_fails_no_payment() {
    let network = Network::start().await;
    let restarts = async {
        for node in network.nodes() {
            network.stop(node).await.unwrap();
            network.start(node).unwrap();
            network.tally(&["status", "--wait", "60"]).await.success();
        }
        // Whatever the order above, this one is a hand-over.
        network
            .restart(network.wait_for_leader().await.unwrap())
            .await
            .unwrap();
    };
    let paid = while_paying(&network, restarts).await;
    network
        .wait_for_height(network.tip().await.height + 4)
        .await;
    assert_eq!(
        network.tally(&["audit", "--json"]).await.json()["transactions"],
        paid.len()
    );
    network.finish().await;
}

#[tokio::test]
async fn a_lost_replica_is_replaced_by_an_empty_one_under_its_name() {
    let network = Network::start().await;
    let mut paid = while_paying(&network, async {}).await;
    let lost = network.wait_for_leader().await.unwrap();
    let replace = async {
        network.kill(lost);
        network.wipe(lost).unwrap();
        network.start(lost).unwrap();
        network.wait_ready(&[lost]).await.unwrap();
    };
    paid.extend(while_paying(&network, replace).await);

    // From here on there is no majority without the new one.
    network.kill(Peer::replica((lost.index + 1) % 3));
    paid.extend(while_paying(&network, async {}).await);
    assert_holds(&network, lost, &paid).await;
    network.finish().await;
}

async fn backup(network: &Network, replica: Peer, args: &[&str]) -> Ran {
    let (folder, store) = (network.folder_path(replica), network.dir().join("backups"));
    run([
        &["backup"],
        args,
        &["--dir", text(&folder), "--store", text(&store)],
    ]
    .concat())
    .await
}

#[tokio::test]
async fn a_replica_restored_from_an_old_backup_catches_up() {
    let (network, replica) = (Network::start().await, Peer::replica(1));
    let save_and_restore = async {
        backup(&network, replica, &["save"])
            .await
            .fails_with("stop the replica");
        backup(&network, replica, &["save", "--warm-up"])
            .await
            .success();
        network.stop(replica).await.unwrap();
        backup(&network, replica, &["save"]).await.success();
        network.start_all().await.unwrap();
        network
            .wait_for_height(network.tip().await.height + 8)
            .await;

        network.kill(replica);
        backup(&network, replica, &["restore"])
            .await
            .fails_with("not empty");
        network.wipe(replica).unwrap();
        backup(&network, replica, &["restore"]).await.success();
        network.start_all().await.unwrap();
    };
    let paid = while_paying(&network, save_and_restore).await;
    assert_holds(&network, replica, &paid).await;
    network.finish().await;
}

#[tokio::test]
async fn one_backup_brings_the_ledger_back_after_every_disk_is_lost() {
    let network = Network::start().await;
    let (mut payer, mut payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 70).await;
    let source = network.wait_for_leader().await.unwrap();
    network.stop_all().await.unwrap();
    backup(&network, source, &["save"]).await.success();
    for replica in network.nodes_of(Role::Replica) {
        fs::remove_dir_all(network.folder(replica).unwrap().data_dir()).unwrap();
        backup(&network, replica, &["restore"]).await.success();
        network.start(replica).unwrap();
    }
    network.tally(&["backup", "resume"]).await.success();
    network.start_all().await.unwrap();

    let outcome = settle(network.reader.client(), network.submit(&paid.intent))
        .await
        .unwrap();
    assert_eq!(
        network.receipt(&paid.intent, outcome).block.header,
        paid.receipt.block.header
    );
    let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
    network.commit(&claim).await;
    payee.state = claim.witness.new;
    network.pay(&mut payee, &payer, OPENING_BALANCE + 70).await;
    network.finish().await;
}

#[tokio::test]
async fn a_node_whose_log_is_on_a_full_disk_goes_on_serving() {
    let network = Network::start().await;
    let gateway = Peer::gateway(0);
    network.stop(gateway).await.unwrap();
    let mut muted = tokio::process::Command::new(TALLY)
        .args(["gateway", "--dir"])
        .arg(network.folder_path(gateway))
        .stderr(File::create("/dev/full").unwrap())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let reader = CheckedReader::new(network.gateway(0), network.keyring().clone());
    let serves = eventually("it serves", async || reader.tip().await.ok());
    tokio::select! {
        ended = muted.wait() => panic!("it ended: {ended:?}"),
        _ = serves => muted.kill().await.unwrap(),
    }
    network.start(gateway).unwrap();
    network.finish().await;
}
