//! Keys that a person types, leaves out or gives to a request.

use std::time::Duration;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::{Town, finality::again};
use crate::harness::eventually;

#[tokio::test]
async fn a_key_in_other_capitals_is_caught_on_any_device_and_in_any_script() {
    let (town, issuer) = Town::start().await;
    let (phone, shop) = (
        town.funded(&issuer, "phone", 1000).await,
        town.person("shop").await,
    );
    let (tablet, laptop) = (
        town.restore("tablet", &phone).await,
        town.restore("laptop", &phone).await,
    );
    let pay = |key| ["pay", &shop.address, "100", "--key", key];
    town.go_offline();
    assert_eq!(laptop.hurried(&pay("INVOICE-17")).await, 3);
    town.go_online();
    phone.json(&pay("invoice-17")).await;
    assert_eq!(tablet.refusal(&pay("Invoice-17")).await.0, 5);
    assert_eq!(laptop.refusal(&pay("INVOICE-17")).await.0, 5);
    phone.json(&pay("überweisung")).await;
    assert_eq!(phone.refusal(&pay("Überweisung")).await.0, 5);
    assert_eq!(shop.money().await, [0, 200, 0]);
    assert_eq!(
        tablet.json(&again(&pay("Überweisung"))).await["repeat"],
        false
    );
    town.network.finish().await;
}

#[tokio::test]
async fn a_keyless_payment_that_is_ended_on_its_receipt_does_not_swallow_the_next() {
    let (town, issuer) = Town::start().await;
    let cafe = town.person("cafe").await;
    for amount in ["1", "2", "3", "4", "5"] {
        let pay = ["pay", &cafe.address, amount, "--json"];
        let mut first = issuer.spawn(&pay);
        let mut lines = BufReader::new(first.stdout.take().unwrap()).lines();
        assert!(
            lines
                .next_line()
                .await
                .unwrap()
                .unwrap()
                .contains("committed")
        );
        first.kill().await.unwrap();
        let second: Value = serde_json::from_str(&issuer.run(&pay).await.stdout()).unwrap();
        assert!(
            second["repeat"] == false || second["status"] == "repeat",
            "{second}"
        );
    }
    town.network.finish().await;
}

#[tokio::test]
async fn a_new_try_that_pays_a_link_names_its_request() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 10).await,
        town.person("shop").await,
    );
    let link = shop.json(&["request", "250", "--id", "order-17"]).await["uri"].clone();
    let by_hand = ["pay", &shop.address, "250", "--key", "lunch"];
    assert_eq!(ann.refusal(&by_hand).await.0, 4);
    issuer.pay(&ann, 1000, &[]).await;
    let pay = ["pay", link.as_str().unwrap(), "--key", "lunch", "--again"];
    ann.json(&pay).await;
    assert_eq!(ann.refusal(&pay[..2]).await.0, 5);
    town.network.finish().await;
}

#[tokio::test]
async fn a_request_whose_payment_was_taken_back_is_paid_by_a_device_that_had_not_heard() {
    let (town, issuer) = Town::start().await;
    let (phone, shop) = (
        town.funded(&issuer, "phone", 1000).await,
        town.person("shop").await,
    );
    let tablet = town.restore("tablet", &phone).await;
    let link = shop.json(&["request", "250"]).await["uri"].clone();
    let pay = [
        "pay",
        link.as_str().unwrap(),
        "--key",
        "first",
        "--reclaim-after",
        "0",
    ];
    phone.json(&pay).await;
    phone.json(&["reclaim", "first"]).await;
    assert_eq!(tablet.json(&pay[..2]).await["repeat"], false);
    town.network.finish().await;
}

#[tokio::test]
async fn the_give_up_time_runs_while_a_command_waits_for_the_file_or_catches_up() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let pay = |key| ["pay", &shop.address, "5", "--key", key, "--give-up", "2"];
    let outlast = || tokio::time::sleep(Duration::from_secs(2));

    let holder = issuer.open().await;
    let release = async {
        eventually("it waits", async || {
            holder.is_wanted().await.unwrap().then_some(())
        })
        .await;
        outlast().await;
        holder.close().await;
    };
    let waited = pay("waited");
    let ((_, answer), ()) = tokio::join!(issuer.refusal(&waited), release);
    assert_eq!(answer["code"], "gave_up");

    town.go_offline();
    let mut trying = issuer.spawn(&again(&pay("caught up")));
    let mut said = BufReader::new(trying.stderr.take().unwrap()).lines();
    said.next_line().await.unwrap();
    outlast().await;
    town.go_online();
    assert_eq!(trying.wait().await.unwrap().code(), Some(4));
    town.network.finish().await;
}
