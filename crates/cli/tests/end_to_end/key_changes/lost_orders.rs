//! Orders that a resume without the notary has missed. Each is judged by its effect.

use std::{fs, path::Path};

use tally_api::Cause;
use tally_cluster::Operator;
use tally_node::{Peer, Role};
use tally_protocol::{Outcome, PublicKey};
use tempfile::TempDir;

use super::{
    copies::{credential, issue},
    register::{lose, lose_unobserved, tally},
};
use crate::harness::{Network, TALLY, copy_of_operator, eventually, text};

fn cut_off_the_notary(network: &Network) {
    fs::rename(network.dir().join("notary"), network.dir().join("aside")).unwrap();
}

fn bring_back_the_notary(network: &Network) {
    let notary = network.dir().join("notary");
    // A write that was under way may have made the folder again.
    _ = fs::remove_dir_all(&notary);
    fs::rename(network.dir().join("aside"), notary).unwrap();
}

/// Gives the `orders` from the network's own folder, and loses their blocks while the notary is down.
/// Returns a copy of the folder that has not seen them.
async fn lose_with_the_notary_down(
    network: &Network,
    orders: &[&str],
    restarts_observers: bool,
) -> TempDir {
    let old = copy_of_operator(network.dir());
    let give = async || {
        for order in orders {
            tally(network.dir(), order).await.success();
        }
        let is_notarized = async || {
            network
                .operator()
                .snapshot()
                .await
                .ok()
                .filter(|it| it.is_notarized())
        };
        eventually("the notary has them", is_notarized).await;
        cut_off_the_notary(network);
    };
    match restarts_observers {
        true => lose_unobserved(network, give).await,
        false => lose(network, give).await,
    }
    old
}

async fn wait_until_an_order_is_missed(network: &Network, is_missed: bool) {
    for replica in (0..3).map(Peer::replica) {
        let agrees = async || {
            let alarm = network.status(replica).await.ok()?.alarm;
            (alarm.is_some_and(|it| it.contains("credential publish")) == is_missed).then_some(())
        };
        eventually("the replica has compared the orders", agrees).await;
    }
}

/// Returns the copy of the folder that has resumed, once the alarm asks for `credential publish`.
async fn lose_a_change_of_issuer(network: &Network) -> TempDir {
    // So that only the notary remembers the charter.
    (network
        .nodes()
        .into_iter()
        .filter(|it| it.role != Role::Replica))
    .for_each(|it| network.kill(it));
    let old = lose_with_the_notary_down(network, &["credential replace issuer"], false).await;
    for replica in network.nodes_of(Role::Replica) {
        network.kill(replica);
        _ = fs::remove_file(network.folder_path(replica).join("charter.json"));
    }
    (network.nodes_of(Role::Replica).into_iter()).for_each(|it| network.start(it).unwrap());
    let new = issuer_in(network.dir());
    tally(old.path(), "backup resume --force").await.success();
    assert_ne!(issuer_in(old.path()), new);
    bring_back_the_notary(network);
    wait_until_an_order_is_missed(network, true).await;
    old
}

fn issuer_in(folder: &Path) -> PublicKey {
    Operator::open(folder).unwrap().keyring().keys().issuer
}

#[tokio::test(flavor = "multi_thread")]
async fn the_copy_that_made_a_lost_charter_hands_it_to_nobody_and_can_publish() {
    let network = Network::start().await;
    let old = lose_a_change_of_issuer(&network).await;
    let new = issuer_in(network.dir());
    for command in ["renew dispatcher-1", &issue("prover")] {
        (credential(network.dir(), command).await).fails_with("lost with its block");
    }
    tally(network.dir(), "backup adopt-store").await.success();
    (tally(network.dir(), "backup resume").await).fails_with("nothing was done");
    tally(old.path(), "control show").await.success();
    assert_ne!(issuer_in(old.path()), new);
    tally(network.dir(), "credential publish").await.success();
    wait_until_an_order_is_missed(&network, false).await;
    tally(old.path(), "control show").await.success();
    assert_eq!(issuer_in(old.path()), new);
    credential(network.dir(), "renew dispatcher-1")
        .await
        .success();
}

/// A known issue, ember-4: only the ledger can say that the charter's block was lost.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it hands out the lost charter")]
async fn the_copy_that_made_a_lost_charter_renews_while_every_replica_is_down() {
    let network = Network::start().await;
    let _resumed = lose_a_change_of_issuer(&network).await;
    (network.nodes_of(Role::Replica).into_iter()).for_each(|it| network.kill(it));
    let renewed = credential(network.dir(), "renew dispatcher-1").await;
    let handed_out = network.folder(Peer::dispatcher(1)).unwrap();
    let is_lost = handed_out.keyring().keys().issuer == issuer_in(network.dir());
    assert!(
        !(renewed.0.status.success() && is_lost),
        "it hands out the lost charter"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_change_of_issuer_is_made_again_by_the_publish_that_the_alarm_asks_for() {
    let network = Network::start().await;
    let old = lose_a_change_of_issuer(&network).await;
    let new = issuer_in(network.dir());
    tally(old.path(), "control permits off").await.success();
    wait_until_an_order_is_missed(&network, true).await;
    tally(old.path(), "credential publish").await.success();
    wait_until_an_order_is_missed(&network, false).await;
    assert_eq!(issuer_in(old.path()), new);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_order_that_waits_for_the_notary_holds_up_no_freeze_revocation_or_resume() {
    let network = Network::start().await;
    let [thawed, frozen] = [(); 2].map(|()| network.account().id());
    tally(network.dir(), &format!("control freeze {thawed}"))
        .await
        .success();
    let old =
        lose_with_the_notary_down(&network, &[&format!("control unfreeze {thawed}")], true).await;
    tally(old.path(), "backup resume --force").await.success();
    for command in [
        &format!("control freeze {frozen}"),
        "credential revoke prover-1",
        "backup resume --force",
    ] {
        tally(network.dir(), command).await.success();
    }
    let shown = tally(network.dir(), "control show --json").await.json();
    assert_eq!(shown["frozen"], serde_json::json!([frozen]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_whose_freeze_the_leader_has_put_back_cannot_pay() {
    let network = Network::start().await;
    let thief = network.account();
    let old =
        lose_with_the_notary_down(&network, &[&format!("control freeze {}", thief.id())], true)
            .await;
    tally(old.path(), "backup resume --force").await.success();
    bring_back_the_notary(&network);
    let is_listed = async || {
        network
            .operator()
            .rules(&[])
            .await
            .ok()
            .filter(|it| !it.frozen.is_empty())
    };
    eventually("the freeze is back", is_listed).await;
    let payment = thief.payment(&network.tip().await, &network.issuer(), 1);
    let is_stopped = async || match network
        .reader
        .client()
        .ask(network.submit(&payment.intent).at_least(0))
        .await
    {
        Ok(Outcome::Committed(_)) => panic!("the frozen account has paid"),
        answer => answer.err().filter(|it| it.cause() == Cause::Frozen),
    };
    eventually("the payment is stopped", is_stopped).await;
    tally(old.path(), "audit").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dispatcher_that_runs_through_a_loss_of_orders_takes_a_new_prover() {
    let network = Network::start().await;
    // No observer keeps these, so the ledger's count of orders falls.
    let out = tempfile::tempdir().unwrap();
    let orders = [0, 1, 2, 3, 4, 5].map(|it| {
        format!(
            "credential {} --out {}/{it}",
            issue("prover"),
            text(out.path())
        )
    });
    let old =
        lose_with_the_notary_down(&network, &orders.each_ref().map(String::as_str), false).await;
    let new = old.path().join("new");
    let issue = format!("credential {} --out {}", issue("prover"), text(&new));
    for command in ["backup resume --force", "backup adopt-store", &issue] {
        tally(old.path(), command).await.success();
    }
    (network.nodes_of(Role::Prover).into_iter()).for_each(|it| network.kill(it));
    let mut prover = tokio::process::Command::new(TALLY);
    let _prover = prover
        .args(["prover", "--dir", text(&new)])
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
}
