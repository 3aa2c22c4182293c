//! The operator orders new rulebooks while people pay.

use std::cell::Cell;

use futures::future::join_all;
use tally_api::Cause;

use super::{Person, Town};
use crate::harness::{eventually, settle, text};

#[tokio::test]
async fn payments_go_on_while_the_rulebook_changes_and_an_outdated_proof_is_refused() {
    let (town, issuer) = Town::start().await;
    let (network, shop) = (&town.network, town.person("shop").await);
    let payers = join_all(["ann", "bo", "cy"].map(|name| town.person(name))).await;
    for payer in &payers {
        issuer.pay(payer, 10_000, &[]).await;
    }
    let key = town.path("device.key");
    let account = (issuer.address.parse::<tally_kernel::Address>().unwrap()).account;
    network
        .operator()
        .issue_device(account, &key)
        .await
        .unwrap();
    let on_device = ["--device-key", text(&key), "--on-device"];

    let (paid, is_over) = (Cell::new(0), Cell::new(false));
    let keep_paying = async |payer: &Person, options: &[&str]| {
        while !is_over.get() {
            let key = format!("{:x}", rand::random::<u64>());
            payer
                .pay(&shop, 1, &[options, &["--key", &key]].concat())
                .await;
            paid.set(paid.get() + 1);
        }
    };
    let change = async {
        for _ in 0..2 {
            network.operator().amend_tiers(|_, _| {}).await.unwrap();
            let wanted = paid.get() + 8;
            eventually("payments go on", async || {
                (paid.get() >= wanted).then_some(())
            })
            .await;
        }
        is_over.set(true);
    };
    let pooled = join_all(payers.iter().map(|it| keep_paying(it, &[])));
    tokio::join!(pooled, keep_paying(&issuer, &on_device), change);
    assert_eq!(shop.money().await, [0, paid.get(), 0]);

    // The test's own prover names the first rulebook.
    let (payer, tip) = (network.account(), network.tip().await);
    let outdated = network.submit(&payer.payment(&tip, &payer, 1).intent);
    let refusal = settle(&network.gateway(0), outdated).await.unwrap_err();
    assert_eq!(refusal.cause(), Cause::BadProof);

    // One refusal has taught the device the rulebook, so it needs the pool no more.
    issuer.pay(&shop, 2, &on_device).await;
    let provers = network.nodes().into_iter();
    for prover in provers.filter(|it| it.role == tally_node::Role::Prover) {
        network.stop(prover).await.unwrap();
    }
    issuer.pay(&shop, 3, &on_device).await;
}
