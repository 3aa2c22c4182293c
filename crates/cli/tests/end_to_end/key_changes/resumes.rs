//! Resumes that have more to do than to record a loss.

use tally_cluster::Operator;
use tally_node::{ClientFile, Peer};

use super::register::{lose, tally};
use crate::{
    harness::{Network, copy_of_operator, settle},
    replicas::rollbacks::wait_until_notarized,
};

async fn lose_some_blocks(network: &Network) {
    lose(network, async || {
        let later = network
            .wait_for_height(network.tip().await.height + 20)
            .await;
        wait_until_notarized(network, &later).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_resumes_at_once_both_end_with_the_network_serving() {
    let network = Network::start().await;
    let copy = copy_of_operator(network.dir());
    lose_some_blocks(&network).await;
    let resume = async |dir| tally(dir, "backup resume --force --give-up-backups").await;
    let (first, second) = tokio::join!(resume(network.dir()), resume(copy.path()));
    _ = (first.success(), second.success());
    tally(network.dir(), "status --wait 120").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_a_resume_revokes_is_dismissed_and_wallets_are_told() {
    let network = Network::start_with(|shape, _| shape.gateways = 2).await;
    let stolen = network.folder(Peer::gateway(1)).unwrap();
    network.kill(Peer::gateway(1));
    let revoking = |key| format!("backup resume --force --also-revoke {key}");
    let issuer = tally(network.dir(), &revoking(network.keyring().keys().issuer)).await;
    issuer.fails_with("cannot be revoked");
    let key = stolen.credential().unwrap().key;
    tally(network.dir(), &revoking(key)).await.success();
    assert_eq!(ClientFile::read(network.dir()).unwrap().gateways.len(), 1);
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    assert!(charter.retired.iter().any(|it| it.node == "gateway-1"));
    tally(network.dir(), "status --wait 120").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_was_thawed_before_the_register_opened_pays_after_a_resume() {
    let network = Network::start_unopened().await;
    let (thawed, other) = (network.account(), network.account());
    let give = async |order: String| _ = tally(network.dir(), &order).await.success();
    give(format!("control freeze {}", thawed.id())).await;
    lose(&network, async || {
        give(format!("control unfreeze {}", thawed.id())).await;
        network.operator().open_register().await.unwrap();
        give(format!("control freeze {}", other.id())).await;
    })
    .await;
    give("backup resume --force --give-up-backups".into()).await;
    let rules = network.operator().rules(&[]).await.unwrap();
    assert_eq!(rules.frozen, other.id().0[..]);
    network.wait_for_height(rules.height).await;
    let payment = thawed.payment(&network.tip().await, &network.issuer(), 1);
    let outcome = settle(network.reader.client(), network.prove(&payment)).await;
    network.receipt(&payment.intent, outcome.unwrap());
}
