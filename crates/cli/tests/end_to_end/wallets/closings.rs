//! Closings beside refunds, webhooks and programs that save the statement themselves.

use std::{
    fs,
    time::{Duration, UNIX_EPOCH},
};

use serde_json::json;

use super::{Person, Town, repeat_of, serving::Server, webhooks::Receiver};
use crate::harness::{Ran, eventually};

fn utc(time_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}

impl Person {
    async fn newest_date(&self) -> u64 {
        self.json(&["supply"]).await["time_ms"].as_u64().unwrap()
    }

    /// A date after all that has committed, which a block has passed.
    pub(super) async fn end_of_period(&self) -> u64 {
        let end = self.newest_date().await + 1000;
        let has_passed = async || (self.newest_date().await > end).then_some(end);
        eventually("the period ends", has_passed).await
    }

    pub(super) async fn close(&self, to_ms: u64, name: &str) -> Ran {
        let out = format!("--out={}", self.file.with_file_name(name).display());
        self.run(&["close-period", "--to", &utc(to_ms), &out]).await
    }
}

#[tokio::test]
async fn a_refund_repeats_after_its_sale_is_closed_and_the_period_is_refused() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let sale = issuer.pay(&shop, 250, &["--return-address"]).await;
    let note = sale["note"].as_str().unwrap();
    shop.json(&["claim"]).await;
    let end = shop.end_of_period().await;
    let first = shop.json(&["refund", note, "100"]).await;
    shop.close(end, "may.csv").await.success();

    assert_eq!(shop.json(&["refund", note, "100"]).await, repeat_of(&first));
    assert_eq!(
        shop.refusal(&["refund", note, "7"]).await.1["code"],
        "key_reused"
    );
    shop.run(&["refund", note, "--part", "2"])
        .await
        .fails_with("have refunded 100");
    for form in ["--csv", "--json"] {
        assert!(
            !shop
                .run(&["history", form, "--to", &utc(end)])
                .await
                .0
                .status
                .success()
        );
    }
    shop.close(end, "again.csv")
        .await
        .fails_with("closed period");
}

#[tokio::test]
async fn a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice() {
    let (town, issuer) = Town::start().await;
    let (shop, mut receiver) = (
        town.funded(&issuer, "shop", 250).await,
        Receiver::start().await,
    );
    shop.pay(&issuer, 40, &["--key=voucher", "--reclaim-after=1s"])
        .await;
    shop.json(&["reclaim", "voucher"]).await;
    let end = shop.end_of_period().await;
    let whole = shop.run(&["history", "--csv"]).await.success();
    receiver.set_failing(true);
    let url = receiver.url.clone();
    let server = Server::start_with(&shop, &["--webhook", &url]).await;
    receiver.next().await;
    shop.close(end, "may.csv")
        .await
        .fails_with("the webhook has yet");
    assert!(!town.path("may.csv").exists());
    receiver.set_failing(false);
    let closes = async || {
        shop.close(end, "may.csv")
            .await
            .0
            .status
            .success()
            .then_some(())
    };
    eventually("the period is closed", closes).await;
    assert_eq!(fs::read_to_string(town.path("may.csv")).unwrap(), whole);

    // A webhook that is turned off counts until its cursor is deleted.
    server.kill().await;
    issuer.pay(&shop, 5, &[]).await;
    shop.json(&["claim"]).await;
    let server = Server::start(&shop).await;
    let (end, cursor) = (shop.end_of_period().await, town.path("shop-webhook-cursor"));
    shop.close(end, "june.csv")
        .await
        .fails_with("-webhook-cursor");
    let behind = fs::read(&cursor).unwrap();
    fs::remove_file(&cursor).unwrap();
    shop.close(end, "june.csv").await.success();

    // A cursor in a closed period stops no server.
    server.kill().await;
    fs::write(cursor, behind).unwrap();
    issuer.pay(&shop, 7, &[]).await;
    let _server = Server::start_with(&shop, &["--webhook", &url]).await;
    while receiver.next().await.1["payments"][0]["amount"] != 7 {}
}

#[tokio::test]
async fn a_program_closes_no_row_that_it_has_not_saved() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 250).await;
    let server = Server::start(&shop).await;
    let to_ms = shop.newest_date().await + 2000;
    server
        .ok(&format!("GET /v1/statement?to_ms={to_ms}"), json!({}))
        .await;
    let (_, refusal) = server
        .ask("POST /v1/closings", json!({"to_ms": to_ms, "rows": 0}))
        .await;
    assert!(
        refusal["error"].as_str().unwrap().contains("has 1 rows"),
        "{refusal}"
    );
    let closing = server
        .ok("POST /v1/closings", json!({"to_ms": to_ms, "rows": 1}))
        .await;
    assert_eq!(closing["payments"], 1);
    let (_, refusal) = server.ask("GET /v1/statement?from_ms=1", json!({})).await;
    let next = format!(
        "GET /v1/statement?cursor={}",
        refusal["cursor"].as_str().unwrap()
    );
    assert_eq!(server.ok(&next, json!({})).await["movements"], json!([]));
}

#[tokio::test]
async fn a_closed_request_is_not_paid_once_its_claim_is_lost_and_its_payer_has_the_money_back() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let made = shop.json(&["request", "250", "--id=tea"]).await;
    let link = made["uri"].as_str().unwrap();
    let sale = issuer.json(&["pay", link, "--reclaim-after=0"]).await;
    town.back_up().await;
    shop.json(&["claim"]).await;
    shop.close(shop.end_of_period().await, "may.csv")
        .await
        .success();
    assert_eq!(
        shop.json(&["request-status", "tea"]).await["status"],
        "closed"
    );
    town.lose_every_disk().await;

    let taken = issuer
        .json(&["reclaim", sale["key"].as_str().unwrap()])
        .await;
    assert_eq!(taken["amount"], 250);
    assert_eq!(shop.json(&["balance"]).await["lost_payments"], 1);
    issuer.json(&["pay", link, "--again"]).await;
    shop.json(&["claim"]).await;
    let found = shop.json(&["request-status", "tea"]).await;
    assert_eq!(found["status"], "paid");
    assert_eq!(found["payments"][0]["duplicate_of"], json!(null));
}

#[tokio::test]
async fn a_closing_that_was_cut_off_gives_no_rows_that_a_later_one_has() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 250).await;
    let may = shop.end_of_period().await;
    // What a closing leaves if it is cut off before its period ends.
    let rows = shop.run(&["history", "--csv"]).await.success();
    town.write(&format!("may.csv.closing-{may}"), &rows);
    let june = shop.end_of_period().await;
    shop.close(june, "june.csv").await.success();
    assert_eq!(fs::read_to_string(town.path("june.csv")).unwrap(), rows);
    shop.close(may, "may.csv")
        .await
        .fails_with("a later closing");
    assert!(!town.path("may.csv").exists());

    // And if it is cut off afterwards.
    let draft = town.path(&format!("june.csv.closing-{june}"));
    fs::rename(town.path("june.csv"), draft).unwrap();
    let july = shop.end_of_period().await;
    shop.close(july, "july.csv").await.success();
    shop.close(june, "june.csv").await.success();
    assert_eq!(fs::read_to_string(town.path("june.csv")).unwrap(), rows);
}
