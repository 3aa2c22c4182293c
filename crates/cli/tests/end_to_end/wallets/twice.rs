//! The same payment under another key, or from another device.

use serde_json::Value;
use tally_wallet::PaymentRequest;

use super::{Person, Town};

async fn request(shop: &Person) -> String {
    let made = shop.json(&["request", "10", "--memo", "tea"]).await;
    made["uri"].as_str().unwrap().to_owned()
}

fn status_and_key((code, answer): &(i32, Value)) -> (i32, &str, &str) {
    let text = |name| answer[name].as_str().unwrap();
    (*code, text("status"), text("key"))
}

#[tokio::test]
async fn a_one_time_request_is_paid_once_under_any_key_and_on_any_device() {
    let (town, issuer) = Town::start().await;
    let (phone, shop) = (town.person("phone").await, town.person("shop").await);
    issuer.pay(&phone, 1000, &[]).await;
    phone.json(&["claim"]).await;
    let tablet = town.restore("tablet", &phone).await;

    let uri = request(&shop).await;
    phone.json(&["pay", &uri, "--key", "mine"]).await;
    // The tablet has not read that payment, so it learns of it by losing the race.
    for device in [&phone, &tablet] {
        for options in [&[][..], &["--key", "other"], &["--key", "c", "--no-wait"]] {
            let refused = device.refusal(&[&["pay", &uri], options].concat()).await;
            assert_eq!(status_and_key(&refused), (5, "repeat", "mine"));
        }
    }
    let scanned = request(&shop).await;
    let key = phone.json(&["pay", &scanned]).await["key"].clone();
    let refused = phone.refusal(&["pay", &scanned, "--key", "late"]).await;
    assert_eq!(
        status_and_key(&refused),
        (5, "repeat", key.as_str().unwrap())
    );
    assert_eq!(shop.money().await, [0, 20, 0]);

    phone.json(&["pay", &uri, "--again"]).await;
    phone.json(&["pay", &uri, "--key", "d", "--again"]).await;
    assert_eq!(shop.money().await, [0, 40, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_failed_key_names_the_key_that_has_paid_its_request_since() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 1).await;
    let uri = request(&issuer).await;
    let pay = |key| ["pay", &uri, "--key", key];
    assert_eq!(phone.refusal(&pay("first")).await.0, 4);
    issuer.pay(&phone, 100, &[]).await;
    phone.json(&pay("second")).await;
    // `failed` would invite `--again`, which pays the request a second time.
    let refused = phone.refusal(&pay("first")).await;
    assert_eq!(status_and_key(&refused), (5, "repeat", "second"));
    assert_eq!(phone.money().await, [91, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_request_that_was_paid_from_its_fields_alone_is_known_when_scanned_again() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let uri = request(&shop).await;
    let key = uri.parse::<tally_wallet::PaymentRequest>().unwrap().key();
    let key = key.unwrap().to_string();
    issuer
        .pay(&shop, 10, &["--key", &key, "--memo", "tea"])
        .await;
    let refused = issuer.refusal(&["pay", &uri]).await;
    assert_eq!(status_and_key(&refused), (5, "repeat", key.as_str()));
    town.network.finish().await;
}

#[tokio::test]
async fn a_key_that_is_typed_with_other_capitals_does_not_pay_again() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    issuer.pay(&shop, 9, &["--key", "invoice-17"]).await;
    for key in ["Invoice-17", "invoice-17 "] {
        let pay = ["pay", &shop.address, "9", "--key", key];
        let refused = issuer.refusal(&pay).await;
        assert_eq!(status_and_key(&refused), (5, "repeat", "invoice-17"));
    }
    issuer.pay(&shop, 100, &["--key", "INVOICE-17"]).await;
    issuer
        .pay(&shop, 9, &["--key", "Invoice-17", "--again"])
        .await;
    assert_eq!(shop.money().await, [0, 118, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_key_that_another_device_has_paid_is_never_called_failed_or_cancelled() {
    let (town, issuer) = Town::start().await;
    let (phone, shop) = (town.person("phone").await, town.person("shop").await);
    issuer.pay(&phone, 10, &[]).await;
    phone.json(&["claim"]).await;
    let tablet = town.restore("tablet", &phone).await;
    let laptop = town.restore("laptop", &phone).await;
    let watch = town.restore("watch", &phone).await;
    let pay = ["pay", &shop.address, "500", "--key", "rent"];
    for device in [&phone, &laptop] {
        assert_eq!(device.refusal(&pay).await.0, 4);
    }
    issuer.pay(&phone, 1000, &[]).await;
    assert_eq!(tablet.refusal(&pay).await.0, 4);
    tablet.json(&[&pay[..], &["--again"]].concat()).await;

    assert_eq!(phone.json(&pay).await["repeat"], true);
    for device in [&laptop, &watch] {
        let refused = device.refusal(&["cancel", "rent"]).await;
        assert_eq!(status_and_key(&refused), (6, "committed", "rent"));
    }
    town.network.finish().await;
}

#[tokio::test]
async fn an_expired_request_that_another_device_paid_in_time_is_not_called_unpaid() {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 1000).await;
    let tablet = town.restore("tablet", &phone).await;
    let laptop = town.restore("laptop", &phone).await;
    let uri = format!("tally:{}?amount=10&id=tea", issuer.address);
    phone.json(&["pay", &uri, "--key", "mine"]).await;

    let expired = format!("{uri}&req-expires=1");
    let refused = tablet.refusal(&["pay", &expired]).await;
    assert_eq!(status_and_key(&refused), (5, "repeat", "mine"));
    let paid = laptop.json(&["pay", &expired, "--key", "mine"]).await;
    assert_eq!(paid["repeat"], true);
    town.network.finish().await;
}

#[tokio::test]
async fn a_request_whose_id_an_earlier_release_left_out_is_not_paid_under_another_key() {
    let (town, issuer) = Town::start().await;
    let (shop, phone) = (
        town.person("shop").await,
        town.funded(&issuer, "phone", 1000).await,
    );
    let (tablet, memo) = (town.restore("tablet", &phone).await, "m".repeat(135));
    let link = |amount, id| format!("tally:{}?amount={amount}&memo={memo}&id={id}", shop.address);
    // Release 447d41e paid such a link with its memo alone.
    phone
        .pay(&shop, 70, &["--key", "sofa", "--memo", &memo])
        .await;
    let pay = ["pay", &link(70, "order-17")];
    for device in [&phone, &tablet] {
        device.run(&pay).await.fails_with("under key \"sofa\"");
    }
    assert_eq!(shop.money().await, [0, 70, 0]);
    phone.json(&["pay", &link(5, "order-18")]).await;
    phone.json(&["pay", &link(70, "order-19"), "--again"]).await;

    let scanned: PaymentRequest = link(9, "order-20").parse().unwrap();
    let own_key = scanned.key().unwrap().to_string();
    phone
        .pay(&shop, 9, &["--key", &own_key, "--memo", &memo])
        .await;
    let other_key = ["pay", &link(9, "order-20"), "--key", "lamp"];
    assert_eq!(tablet.refusal(&other_key).await.0, 5);
    assert_eq!(shop.money().await, [0, 154, 0]);
    town.network.finish().await;
}
