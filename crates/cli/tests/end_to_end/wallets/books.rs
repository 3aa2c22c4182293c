//! A merchant's books: requests that keep their ids, and a statement that only grows.

use serde_json::{Value, json};
use tally_wallet::{OpenWallet, Options, Payment};

use super::{Person, Town, serving::Server};
use crate::harness::{eventually, text};

impl Person {
    async fn statement(&self) -> Vec<Vec<String>> {
        let csv = self.run(&["history", "--csv"]).await.success();
        let cells = |line: &str| line.split(',').map(str::to_owned).collect();
        csv.lines().map(cells).collect()
    }

    async fn taken(&self) -> Vec<Value> {
        let lines = self.run(&["watch", "--once"]).await.success();
        lines
            .lines()
            .map(|it| serde_json::from_str(it).unwrap())
            .collect()
    }
}

#[tokio::test]
async fn a_request_keeps_its_id_or_is_refused() {
    let (town, issuer) = Town::start().await;
    let (shop, memo) = (town.person("shop").await, "m".repeat(130));
    shop.run(&["request", "9", "--memo", &memo])
        .await
        .fails_with("leaves 123 for the memo");
    for id in ["", " ", "a\u{1f}b"] {
        shop.run(&["request", "9", "--id", id])
            .await
            .fails_with("a request's id is");
    }
    let link = format!(
        "tally:{}?amount=9&id=order-1234567890&memo={memo}",
        shop.address
    );
    issuer
        .run(&["pay", &link, "--memo", &memo])
        .await
        .fails_with("for the memo");
    issuer.json(&["pay", &link]).await;
    assert_eq!(issuer.refusal(&["pay", &link, "--key", "other"]).await.0, 5);
    assert_eq!(shop.taken().await[0]["request"], "order-1234567890");
    town.network.finish().await;
}

#[tokio::test]
async fn a_small_payment_under_a_requests_id_does_not_make_the_real_one_a_duplicate() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    shop.json(&["request", "1000", "--id", "order-17"]).await;
    for amount in [1, 1000, 1000, 2000] {
        let link = format!("tally:{}?id=order-17&amount={amount}", shop.address);
        issuer
            .json(&[
                "pay",
                &link,
                "--key",
                &rand::random::<u64>().to_string(),
                "--again",
            ])
            .await;
    }
    let taken = shop.taken().await;
    let (real, none) = (&taken[1]["note"], &Value::Null);
    let flags = |taken: &[Value], name| Vec::from_iter(taken.iter().map(|it| it[name].clone()));
    assert_eq!(
        flags(&taken, "duplicate_of"),
        [none, none, real, real].map(Value::clone)
    );
    assert_eq!(flags(&taken, "underpaid"), [true, false, false, false]);
    shop.run(&["request", "1", "--id", "order-17"])
        .await
        .fails_with("give a new id");

    let elsewhere = town.restore("office", &shop).await.taken().await;
    assert!(flags(&elsewhere, "underpaid").iter().all(Value::is_null));
    assert_eq!(
        flags(&elsewhere, "duplicate_of")[..3],
        [none, none, real].map(Value::clone)
    );
    town.network.finish().await;
}

#[tokio::test]
async fn a_statement_only_grows_and_is_the_same_on_every_device() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.funded(&issuer, "shop", 1000).await,
        town.person("ann").await,
    );
    let lent = shop
        .pay(&ann, 30, &["--key", "loan", "--reclaim-after", "1s"])
        .await;
    shop.pay(&ann, 20, &["--reclaim-after", "400000"]).await;
    issuer
        .pay(&shop, 5, &["--key", "undone", "--reclaim-after", "0"])
        .await;
    let closed = shop.statement().await;

    issuer.json(&["reclaim", "undone"]).await;
    ann.run(&["balance"]).await.success();
    // The commands go through the server that has the file.
    let server = Server::start(&shop).await;
    assert_eq!(shop.json(&["reclaim", "loan"]).await["amount"], 30);
    assert_eq!(
        shop.refusal(&["reclaim", "loan"]).await.1["code"],
        "not_reclaimable"
    );
    assert_eq!(shop.refusal(&["claim"]).await.1["code"], "in_use");
    let statement = shop.statement().await;
    assert_eq!(statement[..closed.len()], closed);
    let column = |name: &str| {
        let index = statement[0].iter().position(|it| it == name).unwrap();
        Vec::from_iter(statement[1..].iter().map(|row| &*row[index]))
    };
    assert_eq!(column("kind"), ["received", "sent", "sent", "reclaimed"]);
    assert_eq!(column("change"), ["1000", "-30", "-20", "30"]);
    assert_eq!(column("revocable")[..3], ["false", "true", "true"]);
    assert_eq!(column("balance"), ["1000", "970", "950", "980"]);
    assert_eq!(
        [column("note")[1], column("note")[3]],
        [lent["note"].as_str().unwrap(); 2]
    );
    assert!(column("transaction").iter().all(|it| it.len() == 64));
    assert_eq!(
        town.restore("office", &shop).await.statement().await,
        statement
    );
    assert_eq!(
        server
            .ask("GET /v1/statement?cursor=1.1.00000000", json!({}))
            .await
            .0,
        400
    );

    let (mut paged, mut cursor) = (Vec::new(), Vec::new());
    loop {
        let more = cursor.iter().map(String::as_str);
        let page = shop
            .json(&Vec::from_iter(
                ["history", "--limit", "3"].into_iter().chain(more),
            ))
            .await;
        paged.extend(page["entries"].as_array().unwrap().clone());
        match page["next"].as_str() {
            Some(next) => cursor = vec!["--cursor".to_owned(), next.to_owned()],
            None => break,
        }
    }
    paged.reverse();
    assert_eq!(
        (paged.len(), Value::from(paged)),
        (4, shop.json(&["history"]).await)
    );

    let receipt = town.write(
        "receipt.json",
        shop.run(&["receipt", column("key")[2].trim_matches('\'')])
            .await
            .success(),
    );
    let verify = [
        "receipt",
        "verify",
        &receipt,
        "--network",
        text(town.network.dir()),
    ];
    let shown = crate::harness::run(verify).await.success();
    assert!(shown.contains(&format!("Transaction: {}", column("transaction")[2])));
    town.network.finish().await;
}

#[tokio::test]
async fn a_refund_pays_no_request_that_the_customer_hid_in_a_memo() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 1000).await;
    let invoice = issuer.json(&["request", "900", "--id", "invoice-9"]).await;
    let payment = Payment {
        memo: "tea\u{1f}invoice-9\u{1f}order-1".to_owned(),
        return_address: true,
        ..Payment::new(shop.address.parse().unwrap(), 1)
    };
    let app = OpenWallet::open(&issuer.file, Options::default()).await;
    let app = app.unwrap();
    app.pay("k".parse().unwrap(), payment).await.unwrap();
    app.close().await;
    let note = shop.taken().await[1]["note"].take();
    shop.json(&["refund", note.as_str().unwrap()]).await;

    let paid = shop.json(&["pay", invoice["uri"].as_str().unwrap()]).await;
    assert_eq!(paid["repeat"], false);
    let taken = issuer.taken().await;
    assert!(taken[0]["request"].is_null() && taken[0]["memo"] == "tea");
    let receipt = shop.run(&["receipt", paid["key"].as_str().unwrap()]).await;
    let receipt = town.write("receipt", receipt.success());
    let shown = town.network.tally(&["receipt", "verify", &receipt]).await;
    assert!(shown.success().contains("Request: \"invoice-9\""));
    town.network.finish().await;
}

#[tokio::test]
async fn a_request_keeps_its_amount_though_its_payment_is_unseen() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let request = shop.json(&["request", "250", "--id", "17"]).await;
    issuer
        .json(&["pay", request["uri"].as_str().unwrap()])
        .await;
    let (_, refusal) = shop.refusal(&["request", "900", "--id", "17"]).await;
    assert_eq!(refusal["code"], "id_reused");
    assert_eq!(shop.taken().await[0]["underpaid"], false);
    town.network.finish().await;
}

#[tokio::test]
async fn a_request_that_was_paid_in_time_does_not_expire_while_its_claim_waits() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let mut expires = 0;
    for id in ["unpaid", "paid"] {
        let terms = ["request", "250", "--id", id, "--expires-in", "3"];
        expires = shop.json(&terms).await["expires"].as_u64().unwrap();
    }
    // With no expiry, so that a slow machine pays it too.
    let link = format!("tally:{}?id=paid&amount=250", shop.address);
    issuer.json(&["pay", &link]).await;
    town.stop_proving();
    let is_past = async || (town.network.tip().await.time_ms / 1000 > expires).then_some(());
    eventually("the expiry", is_past).await;
    let till = Server::start(&shop).await;
    let status = async |id| {
        let call = format!("GET /v1/requests?id={id}");
        till.ok(&call, json!({})).await["status"].clone()
    };
    let has_expired = async || (status("unpaid").await == "expired").then_some(());
    eventually("the other one expires", has_expired).await;
    assert_eq!(status("paid").await, "open");
}

#[tokio::test]
async fn no_receipt_is_given_for_a_payment_that_another_device_took_back() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 100).await;
    let gift = ["--key", "gift", "--reclaim-after", "0"];
    ann.pay(&issuer, 5, &gift).await;
    let (phone, till) = (
        town.restore("phone", &ann).await,
        town.restore("till", &ann).await,
    );
    let till = Server::start(&till).await;
    till.ok("GET /v1/receipt?key=gift", json!({})).await;
    ann.json(&["reclaim", "gift"]).await;
    assert_eq!(till.ask("GET /v1/receipt?key=gift", json!({})).await.0, 409);
    assert_eq!(phone.refusal(&["receipt", "gift"]).await.0, 4);
    town.network.finish().await;
}

#[tokio::test]
async fn a_receipt_verifies_against_any_of_a_rotated_accounts_addresses() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 1).await;
    shop.typing(&shop.phrase, &["rotate"]).await.success();
    let newest = shop.run(&["address"]).await.success();
    issuer.pay(&shop, 250, &["--key", "k"]).await;
    let receipt = town.write("receipt", issuer.run(&["receipt", "k"]).await.success());
    let verify = ["receipt", "verify", &receipt, "--to", newest.trim()];
    let refused = town.network.tally(&verify).await;
    refused.fails_with("earlier addresses");
    let both = [&verify[..], &["--to", &shop.address]].concat();
    town.network.tally(&both).await.success();
    town.network.finish().await;
}

#[tokio::test]
async fn history_pages_list_once_what_commits_between_them() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 1).await;
    let pay = |key| ["pay", &issuer.address, "5", "--key", key, "--again"];
    for key in ["a", "b", "c"] {
        assert_eq!(ann.refusal(&pay(key)).await.0, 4);
    }
    let mut page = ann.json(&["history", "--limit", "1"]).await;
    let first = page["next"].as_str().unwrap().to_owned();
    issuer.pay(&ann, 100, &[]).await;
    for key in ["a", "c"] {
        ann.json(&pay(key)).await;
    }
    let mut keys = vec![page["entries"][0]["key"].clone()];
    while let Some(next) = page["next"].as_str() {
        page = ann
            .json(&["history", "--limit", "1", "--cursor", next])
            .await;
        keys.push(page["entries"][0]["key"].clone());
    }
    keys.retain(Value::is_string);
    assert_eq!(keys, ["c", "b", "a"]);
    let elsewhere = ["history", "--limit", "1", "--cursor", &first];
    assert_eq!(issuer.refusal(&elsewhere).await.1["code"], "unknown_cursor");
    town.network.finish().await;
}

#[tokio::test]
async fn a_history_cursor_from_before_a_loss_is_refused() {
    let (town, issuer) = Town::start().await;
    let too_much = ["pay", &issuer.address, "2000000", "--key", "k"];
    assert_eq!(issuer.refusal(&too_much).await.0, 4);
    town.back_up().await;
    issuer.json(&["mint", "1"]).await;
    let page = issuer.json(&["history", "--limit", "1"]).await;
    town.lose_every_disk().await;
    let next = [
        "history",
        "--limit",
        "9",
        "--cursor",
        page["next"].as_str().unwrap(),
    ];
    assert_eq!(issuer.refusal(&next).await.1["code"], "unknown_cursor");
}

#[tokio::test]
async fn no_receipt_is_given_for_a_lost_payment_as_the_first_command_after_the_loss() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    issuer.pay(&shop, 1, &["--key", "kept"]).await;
    town.back_up().await;
    issuer.pay(&shop, 2, &["--key", "lost"]).await;
    town.lose_every_disk().await;
    issuer
        .run(&["receipt", "lost"])
        .await
        .fails_with("has lost blocks");
    issuer.run(&["receipt", "kept"]).await.success();
}

#[tokio::test]
async fn a_page_whose_write_the_disk_lost_hides_no_line_of_the_history() {
    const PAGE: usize = 4096;
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 100).await;
    let before = std::fs::read(&shop.file).unwrap();
    issuer.pay(&shop, 7, &[]).await;
    shop.json(&["claim"]).await;
    shop.pay(&issuer, 3, &[]).await;
    let after = std::fs::read(&shop.file).unwrap();
    for form in ["--json", "--csv"] {
        let read = async |bytes: &[u8]| {
            std::fs::write(&shop.file, bytes).unwrap();
            shop.run(&["history", "--offline", form]).await
        };
        let whole = read(&after).await.success();
        for (index, old) in before.chunks(PAGE).enumerate() {
            let mut bytes = after.clone();
            bytes[index * PAGE..][..PAGE].copy_from_slice(old);
            let ran = read(&bytes).await;
            assert!(
                !ran.0.status.success() || ran.stdout() == whole,
                "page {index}"
            );
        }
    }
}
