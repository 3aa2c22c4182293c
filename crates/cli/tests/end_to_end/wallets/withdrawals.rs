//! Every device of a shop gives one verdict on the payment of a withdrawn request.

use serde_json::json;
use tally_wallet::{OpenWallet, Options};

use super::Town;
use crate::harness::eventually;

#[tokio::test]
async fn a_withdrawal_holds_on_every_device() {
    let (town, issuer) = Town::start().await;
    let front = town.funded(&issuer, "front", 10).await;
    let back = town.restore("back", &front).await;
    let made = front.json(&["request", "250", "--id=tea"]).await;
    front.json(&["withdraw-request", "tea"]).await;
    let status = back.json(&["request-status", "tea"]).await;
    assert_eq!(status["status"], "withdrawn");
    let (_, refusal) = back.refusal(&["request", "250", "--id=tea"]).await;
    assert_eq!(refusal["code"], "id_reused");

    issuer.pay_link(made["uri"].as_str().unwrap()).await;
    back.json(&["claim"]).await;
    for till in [&back, &front, &town.restore("later", &front).await] {
        let found = till.json(&["request-status", "tea"]).await;
        assert_eq!(found["status"], "withdrawn");
        assert_eq!(found["payments"][0]["late"], true);
    }
}

#[tokio::test]
async fn a_device_that_only_listens_reads_the_withdrawals_before_it_lists_an_arrival() {
    let (town, issuer) = Town::start().await;
    let front = town.funded(&issuer, "front", 10).await;
    let file = town.restore("back", &front).await.file;
    let back = OpenWallet::open(file.as_ref(), Options::default());
    let back = back.await.unwrap();
    back.set_listening(true).await.unwrap();
    let earlier = back.arrivals(None, 9).await.unwrap().pop().unwrap();

    let made = front.json(&["request", "250", "--id=tea"]).await;
    front.json(&["withdraw-request", "tea"]).await;
    issuer.pay_link(made["uri"].as_str().unwrap()).await;
    let next = async || back.arrivals(Some(&earlier.cursor), 9).await.unwrap().pop();
    assert_eq!(eventually("it arrives", next).await.late, Some(true));
}

#[tokio::test]
async fn a_payment_that_commits_before_the_withdrawal_settles_the_request() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let made = shop.json(&["request", "250", "--id=tea"]).await;
    let key = tally_wallet::PaymentRequest::withdrawal_key("tea");
    issuer.pay_link(made["uri"].as_str().unwrap()).await;
    let wallet = OpenWallet::open(shop.file.as_ref(), Options::default());
    let wallet = wallet.await.unwrap();
    wallet.cancel_on_every_device(key).await.unwrap();
    wallet.close().await;

    assert_eq!(shop.refusal(&["withdraw-request", "tea"]).await.0, 6);
    shop.money().await;
    let found = shop.json(&["request-status", "tea"]).await;
    assert_ne!(found["status"], "withdrawn");
    shop.json(&["claim"]).await;
    let found = shop.json(&["request-status", "tea"]).await;
    assert_eq!(
        json!([found["status"], found["payments"][0]["late"]]),
        json!(["paid", false])
    );
}

#[tokio::test]
async fn a_withdrawal_whose_block_is_lost_stands_on_the_device_that_knew_it() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let made = shop.json(&["request", "250", "--id=tea"]).await;
    town.back_up().await;
    shop.json(&["withdraw-request", "tea"]).await;
    town.lose_every_disk().await;
    issuer.pay_link(made["uri"].as_str().unwrap()).await;
    shop.json(&["claim"]).await;
    let found = shop.json(&["request-status", "tea"]).await;
    assert_eq!(found["status"], "withdrawn");
    assert_eq!(found["payments"][0]["late"], true);
}

#[tokio::test]
async fn a_new_account_whose_only_note_is_over_its_cap_withdraws_in_its_file() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    for id in ["--id=tea", "--id=jam"] {
        shop.json(&["request", "5", id]).await;
    }
    let base = ["tier", "base", "--balance-cap", "100"];
    town.network.tally(&base).await.success();
    for (amount, id, balance) in [(101, "tea", 0), (100, "jam", 100)] {
        issuer.pay(&shop, amount, &[]).await;
        shop.json(&["withdraw-request", id]).await;
        let found = shop.json(&["request-status", id]).await;
        assert_eq!(found["status"], "withdrawn");
        // A note that fits opens the account, with the void.
        assert_eq!(shop.money().await, [balance, 101, 0]);
    }
}
