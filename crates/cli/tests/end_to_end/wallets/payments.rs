//! One wallet's payments, and their three answers.

use serde_json::Value;
use tally_node::{Peer, Role};
use tally_protocol::Grant;
use tally_wallet::{Book, Status};

use super::{Town, repeat_of};
use crate::harness::{eventually, text};

#[tokio::test]
async fn money_is_minted_paid_claimed_reclaimed_and_redeemed() {
    let (town, issuer) = Town::start().await;
    let (ann, bo) = (town.person("ann").await, town.person("bo").await);
    let first = issuer.pay(&ann, 100, &["--key", "k"]).await;
    assert_eq!(first["repeat"], false);
    assert_eq!(
        issuer.pay(&ann, 100, &["--key", "k"]).await,
        repeat_of(&first)
    );
    assert_eq!(ann.money().await, [0, 100, 0]);
    assert_eq!(ann.json(&["claim"]).await["balance"], 100);
    ann.pay(&bo, 30, &["--key", "loan", "--reclaim-after", "4"])
        .await;
    assert_eq!(ann.money().await, [70, 0, 30]);
    assert_eq!(ann.json(&["reclaim", "loan"]).await["amount"], 30);
    assert_eq!(bo.money().await, [0, 0, 0]);
    let supply = town.network.tip().await.supply;
    let redeemed = issuer.json(&["redeem", "900"]).await["height"]
        .as_u64()
        .unwrap();
    assert_eq!(
        town.network.wait_for_height(redeemed).await.supply,
        supply - 900
    );

    let mistyped = format!("{}q", bo.address);
    for (args, cause) in [
        (
            &["pay", &bo.address, "101", "--key", "big"][..],
            "will never commit: overdraft",
        ),
        (
            &["pay", &bo.address, "31", "--key", "loan"],
            "already used with other details",
        ),
        (&["pay", &mistyped, "1"], "mistyped"),
        (&["pay", &bo.address, "0"], "at least 1"),
        (&["pay", &bo.address, "1.50"], "ambiguous"),
        (&["mint", "1"], "only the issuer"),
        (&["reclaim", "loan"], "cannot be reclaimed"),
        (
            &["new", "--network", text(town.network.dir())],
            "never overwritten",
        ),
    ] {
        ann.run(args).await.fails_with(cause);
    }
    // The answer is not taken back, even once the payment could be made.
    issuer.pay(&ann, 1, &[]).await;
    let failed = ann.run(&["pay", &bo.address, "101", "--key", "big"]).await;
    assert_eq!(failed.0.status.code(), Some(4));
    assert_eq!(ann.money().await, [100, 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_payment_with_no_answer_is_unknown_and_its_key_finishes_it_once() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let gateways = town.network.nodes_of(Role::Gateway);
    gateways.iter().for_each(|node| town.network.kill(*node));
    let unsure = issuer
        .run(&[
            "pay",
            &ann.address,
            "5",
            "--key",
            "a",
            "--timeout",
            "1",
            "--json",
        ])
        .await;
    assert_eq!(unsure.0.status.code(), Some(3));
    assert_eq!(
        serde_json::from_str::<Value>(&unsure.stdout()).unwrap()["status"],
        "unknown"
    );
    town.network.start(Peer::gateway(1)).unwrap();
    issuer.pay(&ann, 5, &["--key", "a"]).await;

    // Killed at some point between saving the payment and storing its receipt.
    let mut killed = issuer.spawn(&["pay", &ann.address, "7", "--key", "b"]);
    let saved = async || {
        (issuer.count_sent(Status::Pending) + issuer.count_sent(Status::Committed) == 2)
            .then_some(())
    };
    eventually("the payment is saved", saved).await;
    killed.kill().await.unwrap();
    let pay = || issuer.pay(&ann, 7, &["--key", "b"]);
    let (one, two, three) = tokio::join!(pay(), pay(), pay());
    assert!(repeat_of(&one) == repeat_of(&two) && repeat_of(&two) == repeat_of(&three));
    assert_eq!(ann.money().await, [0, 12, 0]);
    town.network.start(Peer::gateway(0)).unwrap();
    town.network.finish().await;
}

#[tokio::test]
async fn a_device_with_a_key_pays_with_no_pool() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let account = Book::open(&issuer.file).unwrap().address().unwrap().account;
    let key = town.path("device.key");
    town.network
        .operator()
        .issue_keys(&[Grant::Device(account)])
        .await
        .unwrap()
        .remove(0)
        .write(&key)
        .unwrap();
    town.network
        .nodes_of(Role::Prover)
        .into_iter()
        .for_each(|node| town.network.kill(node));
    issuer
        .pay(&ann, 1, &["--device-key", text(&key), "--on-device"])
        .await;
    issuer.pay(&ann, 2, &["--device-key", text(&key)]).await;
    ann.run(&["claim", "--device-key", text(&key)])
        .await
        .fails_with("not issued for this account");
    assert_eq!(ann.money().await, [0, 3, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_payment_with_no_key_that_was_cut_off_is_finished_by_the_same_command() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let pay = ["pay", &ann.address, "5"];
    let provers = town.network.nodes_of(Role::Prover);
    let cut_off = async || {
        provers.iter().for_each(|node| town.network.kill(*node));
        let mut killed = issuer.spawn(&pay);
        let saved = async || (issuer.count_sent(Status::Pending) == 1).then_some(());
        eventually("the payment is saved", saved).await;
        killed.kill().await.unwrap();
        town.network.start(provers[0]).unwrap();
    };
    cut_off().await;
    issuer.json(&pay).await;
    assert_eq!(ann.money().await, [0, 5, 0]);
    // Once it has been answered, the same command is another payment.
    assert_eq!(issuer.json(&pay).await["repeat"], false);
    assert_eq!(ann.money().await, [0, 10, 0]);

    // After another payment, nothing says which is meant.
    cut_off().await;
    issuer.pay(&ann, 100, &[]).await;
    let (code, answer) = issuer.refusal(&pay).await;
    assert_eq!((code, answer["status"].as_str()), (5, Some("repeat")));
    assert_eq!(ann.money().await, [0, 115, 0]);
    assert_eq!(issuer.pay(&ann, 5, &["--again"]).await["repeat"], false);
    let key = answer["key"].as_str().unwrap();
    assert_eq!(issuer.pay(&ann, 5, &["--key", key]).await["repeat"], true);
    assert_eq!(ann.money().await, [0, 120, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn processes_that_share_a_file_each_pay_once() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let keys: [&[&str]; 6] = [
        &[],
        &[],
        &["--key", "a"],
        &["--key", "a"],
        &["--key", "b"],
        &[],
    ];
    futures::future::join_all(keys.map(|key| issuer.pay(&ann, 1, key))).await;
    assert_eq!(issuer.money().await, [999_995, 0, 0]);
    assert_eq!(ann.money().await, [0, 5, 0]);
    town.network.finish().await;
}
