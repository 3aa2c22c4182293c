//! Keys that a person types, or leaves out.

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::{Town, finality::again};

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
