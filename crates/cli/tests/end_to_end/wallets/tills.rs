//! What a shop's servers say of its requests, of their own health, and of a cursor.

use serde_json::{Value, json};

use super::{Person, Town, serving::Server};
use crate::harness::eventually;

impl Server {
    pub async fn link(&self, terms: Value) -> String {
        let made = self.ok("POST /v1/requests", terms).await;
        made["uri"].as_str().unwrap().to_owned()
    }

    /// The request, once it has so many claimed payments.
    pub async fn request_with(&self, id: &str, payments: usize) -> Value {
        let look = async || {
            let (_, found) = self
                .ask(&format!("GET /v1/requests?id={id}"), json!({}))
                .await;
            (found["payments"].as_array()?.len() == payments).then_some(found)
        };
        eventually("its payments are claimed", look).await
    }
}

impl Person {
    pub async fn pay_link(&self, link: &str) {
        self.json(&["pay", link]).await;
    }
}

#[tokio::test]
async fn a_payment_past_the_expiry_is_late_and_never_settles_the_request() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let till = Server::start(&shop).await;
    till.link(json!({"amount": 250, "id": "tea", "expires_in": 0}))
        .await;
    let has_expired =
        async || (till.request_with("tea", 0).await["status"] == "expired").then_some(());
    eventually("it expires", has_expired).await;

    issuer
        .pay_link(&format!("tally:{}?id=tea&amount=250", shop.address))
        .await;
    let found = till.request_with("tea", 1).await;
    assert_eq!(
        [&found["status"], &found["settled_by"]],
        [&json!("expired"), &Value::Null]
    );
    assert_eq!(found["payments"][0]["late"], true);
    let renewed = json!({"amount": 250, "id": "tea", "expires_in": 900});
    assert_eq!(
        till.ask("POST /v1/requests", renewed).await.1["code"],
        "id_reused"
    );
    town.network.finish().await;
}

#[tokio::test]
async fn every_server_of_a_shop_judges_a_payment_by_the_link_that_it_paid() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 1).await;
    let other = Server::start(&town.restore("other", &shop).await).await;
    let unaware = Server::start(&town.restore("unaware", &shop).await).await;
    let till = Server::start(&shop).await;
    let link = till
        .link(json!({"amount": 250, "id": "tea", "expires_in": 900}))
        .await;
    let renewed = till
        .link(json!({"amount": 250, "id": "tea", "expires_in": 1800}))
        .await;
    other.link(json!({"amount": 500, "id": "tea"})).await;
    issuer.json(&["pay", &link, "--key", "tea"]).await;
    assert_eq!(
        issuer.json(&["pay", &renewed, "--key", "tea"]).await["repeat"],
        true
    );

    let payments = till.request_with("tea", 1).await["payments"].take();
    let verdict = ["requested_amount", "underpaid", "late", "memo"].map(|it| &payments[0][it]);
    assert_eq!(json!(verdict), json!([250, false, false, ""]));
    for (server, status) in [(&till, "paid"), (&unaware, "paid"), (&other, "conflict")] {
        let found = server.request_with("tea", 1).await;
        assert_eq!(
            [&found["status"], &found["payments"]],
            [&json!(status), &payments]
        );
    }
    let reused = unaware
        .ask("POST /v1/requests", json!({"amount": 9, "id": "tea"}))
        .await;
    assert_eq!(reused.1["code"], "id_reused");

    // A stamp fits only the terms that it was made for.
    let link = till.link(json!({"amount": 900, "id": "sofa"})).await;
    let fields = &link[link.find("stamp=").unwrap()..].replace("amount=900", "amount=9");
    issuer
        .pay_link(&format!("tally:{}?{fields}", shop.address))
        .await;
    assert_eq!(
        till.request_with("sofa", 1).await["payments"][0]["underpaid"],
        true
    );
    assert_eq!(
        unaware.request_with("sofa", 1).await["status"],
        "made_elsewhere"
    );
    town.network.finish().await;
}

#[tokio::test]
async fn a_frozen_shop_is_unhealthy_and_makes_no_request_until_it_is_unfrozen() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = Server::start(&shop).await;
    let control = async |order| {
        town.network
            .tally(&["control", order, &shop.address])
            .await
            .success()
    };
    let health_becomes = async |status| {
        let look =
            async || Some(till.ask("GET /health", json!({})).await).filter(|it| it.0 == status);
        eventually("its health changes", look).await.1
    };
    control("freeze").await;
    issuer.pay(&shop, 250, &[]).await;
    let health = health_becomes(503).await;
    assert!(
        health["error"].as_str().unwrap().contains("frozen"),
        "{health}"
    );
    let (status, refusal) = till.ask("POST /v1/requests", json!({"amount": 5})).await;
    assert_eq!((status, &refusal["code"]), (503, &json!("stopped")));

    control("unfreeze").await;
    health_becomes(200).await;
    assert_eq!(till.ok("GET /v1/balance", json!({})).await["balance"], 260);
    till.link(json!({"amount": 5})).await;
    town.network.finish().await;
}

#[tokio::test]
async fn a_cursor_holds_on_every_device_of_its_account_and_on_no_other() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 5).await;
    let other = town.funded(&issuer, "other", 5).await;
    let cursor = shop.json(&["watch", "--once"]).await["cursor"].to_string();
    // Release 0.4.0 gives 1024 for any account's first payment.
    for cursor in [&cursor, "1024"] {
        let (_, refusal) = other
            .refusal(&["watch", "--once", "--cursor", cursor])
            .await;
        assert_eq!(refusal["code"], "unknown_cursor");
    }

    issuer.pay(&shop, 7, &[]).await;
    let restored = town.restore("restored", &shop).await;
    for device in [&shop, &restored] {
        let next = device.json(&["watch", "--once", "--cursor", &cursor]).await;
        assert_eq!(next["amount"], 7);
    }
    town.network.finish().await;
}

#[tokio::test]
async fn every_server_flags_a_stamped_payment_that_follows_one_with_no_stamp() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.person("shop").await,
        town.funded(&issuer, "ann", 250).await,
    );
    let other = town.restore("other", &shop).await;
    let servers = [Server::start(&shop).await, Server::start(&other).await];
    let link = servers[0].link(json!({"id": "sofa", "amount": 250})).await;
    ann.pay_link(&format!("tally:{}?amount=250&id=sofa", shop.address))
        .await;
    issuer.pay_link(&link).await;
    for server in &servers {
        let request = server.request_with("sofa", 2).await;
        let first = &request["payments"][0]["note"];
        assert!(
            first.is_string() && request["settled_by"] == *first,
            "{request}"
        );
        assert_eq!(request["payments"][1]["duplicate_of"], *first);
    }
}

#[tokio::test]
async fn a_late_payment_keeps_its_request_from_being_renewed_before_it_is_claimed() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    shop.json(&["request", "250", "--id=tea", "--expires-in=0"])
        .await;
    issuer
        .pay_link(&format!("tally:{}?id=tea&amount=250", shop.address))
        .await;
    assert_eq!(shop.json(&["arrivals"]).await["late"], true);
    let (_, refusal) = shop
        .refusal(&["request", "250", "--id=tea", "--expires-in=900"])
        .await;
    assert_eq!(refusal["code"], "id_reused");
}

#[tokio::test]
async fn a_withdrawal_is_too_late_only_for_a_payment_that_cannot_be_taken_back() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let made = shop.json(&["request", "100", "--id=tea"]).await;
    issuer
        .json(&["pay", made["uri"].as_str().unwrap(), "--reclaim-after=1s"])
        .await;
    assert_eq!(shop.refusal(&["withdraw-request", "tea"]).await.0, 6);
    assert_eq!(shop.money().await, [100, 0, 0]);
}
