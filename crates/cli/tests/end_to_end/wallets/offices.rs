//! A big merchant's and an issuer's daily work, over HTTP and by command.

use serde_json::{Value, json};

use super::{Town, serving::Server};
use crate::harness::eventually;

#[tokio::test]
async fn a_shop_learns_of_a_freeze_or_a_missing_permit_with_nothing_to_claim() {
    let (town, issuer) = Town::start().await;
    let (frozen, new) = (
        town.funded(&issuer, "frozen", 10).await,
        town.person("new").await,
    );
    for (shop, order, stop) in [
        (&frozen, ["freeze", &frozen.address], "frozen"),
        (&new, ["permits", "on"], "no_permit"),
    ] {
        let till = Server::start(shop).await;
        till.ok("GET /health", json!({})).await;
        town.network
            .tally(&["control", order[0], order[1]])
            .await
            .success();
        let is_stopped = async || {
            (till.ask("GET /health", json!({})).await.1["code"] == "stopped").then_some(())
        };
        eventually("it is unhealthy", is_stopped).await;
        assert_eq!(
            till.ask("POST /v1/requests", json!({"amount": 5})).await.0,
            503
        );
        assert_eq!(shop.refusal(&["request", "5"]).await.1["code"], "stopped");
        let balance = shop.json(&["balance"]).await;
        assert_eq!(
            [&balance["stopped_by"], &balance["spendable"]],
            [&json!(stop), &json!(0)]
        );
    }
}

#[tokio::test]
async fn an_issuer_mints_and_redeems_over_http_and_finds_the_supply_at_a_date() {
    let (town, issuer) = Town::start().await;
    let bank = Server::start(&issuer).await;
    for is_repeat in [false, true] {
        let minted = bank
            .ok("POST /v1/mints", json!({"amount": 70, "key": "top-up"}))
            .await;
        assert_eq!(minted["repeat"], is_repeat);
    }
    bank.ok(
        "POST /v1/redemptions",
        json!({"amount": 20, "key": "cash-out"}),
    )
    .await;
    let minted = bank.ok("GET /v1/payments?key=top-up", json!({})).await;
    let at_ms = minted["time_ms"].as_u64().unwrap();
    let supply = async |at_ms: u64| {
        bank.ask(&format!("GET /v1/supply?at_ms={at_ms}"), json!({}))
            .await
            .1
    };
    assert_eq!(supply(at_ms - 1).await["supply"], 1_200_000);
    let then = supply(at_ms).await;
    assert_eq!(
        [&then["supply"], &then["height"]],
        [&json!(1_200_070), &minted["height"]]
    );
    assert_eq!(supply(u64::MAX).await["code"], "invalid");
    assert_eq!(
        bank.ok("GET /v1/supply", json!({})).await["supply"],
        1_200_050
    );
    issuer
        .run(&["supply", "--at", "2999-01-01"])
        .await
        .fails_with("no block is dated after");

    let shop = Server::start(&town.person("shop").await).await;
    assert_eq!(
        shop.ask("POST /v1/mints", json!({"amount": 1, "key": "k"}))
            .await
            .0,
        400
    );
}

#[tokio::test]
async fn a_marketplaces_split_pays_the_seller_and_the_fee_or_neither() {
    let (town, issuer) = Town::start().await;
    let (market, seller) = (
        town.funded(&issuer, "market", 200).await,
        town.person("seller").await,
    );
    let sheet = town.write(
        "split.csv",
        format!(
            "address,amount\n{},90\n{},10\n",
            seller.address, issuer.address
        ),
    );
    let paid = market.json(&["pay-list", &sheet, "--key", "first"]).await;
    assert!(paid[1]["key"] == "first/2" && paid[0]["transaction"] == paid[1]["transaction"]);

    let server = Server::start(&market).await;
    let split = |fee: u64| json!([{"to": seller.address, "amount": 95, "key": "seller"}, {"to": issuer.address, "amount": fee, "key": "fee"}]);
    for (fee, code) in [(10, "overdraft"), (0, "invalid")] {
        assert_eq!(
            server.ask("POST /v1/lists", split(fee)).await.1["code"],
            code
        );
    }
    assert_eq!(seller.money().await, [0, 90, 0]);
    let paid = server.ok("POST /v1/lists", split(5)).await;
    assert!(paid[0]["repeat"] == false && paid[0]["transaction"] == paid[1]["transaction"]);
    assert_eq!(
        server.ok("POST /v1/lists", split(5)).await[1]["repeat"],
        true
    );
}

#[tokio::test]
async fn a_payment_names_the_account_that_made_it_with_or_without_a_return_address() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 9).await,
        town.person("shop").await,
    );
    let note = issuer.pay(&shop, 1, &[]).await["note"].take();
    ann.pay(&shop, 2, &["--return-address"]).await;
    let accounts = [
        issuer.json(&["address"]).await["account"].take(),
        ann.json(&["address"]).await["account"].take(),
    ];
    let lines = shop.run(&["watch", "--once", "--payers"]).await.success();
    let payer = |line| serde_json::from_str::<Value>(line).unwrap()["payer"].take();
    assert_eq!(Vec::from_iter(lines.lines().map(payer)), accounts);

    let till = Server::start(&shop).await;
    let page = till.ok("GET /v1/incoming?payers=true", json!({})).await;
    assert_eq!(
        [0, 1].map(|it| page["payments"][it]["payer"].clone()),
        accounts
    );
    let call = format!(
        "GET /v1/payments?payer=true&note={}",
        note.as_str().unwrap()
    );
    assert_eq!(till.ok(&call, json!({})).await["payer"], accounts[0]);
}

#[tokio::test]
async fn a_withdrawn_request_is_never_paid_and_a_paid_one_is_never_withdrawn() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let link = async |id| {
        shop.json(&["request", "250", "--id", id]).await["uri"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let (sofa, tea) = (link("sofa").await, link("tea").await);
    issuer.pay_link(&tea).await;
    eventually("it has arrived", async || {
        (shop.money().await[1] == 250).then_some(())
    })
    .await;
    let (code, refusal) = shop.refusal(&["withdraw-request", "tea"]).await;
    assert_eq!((code, &refusal["code"]), (6, &json!("too_late")));
    assert_eq!(
        shop.refusal(&["withdraw-request", "bun"]).await.1["code"],
        "not_found"
    );
    shop.json(&["withdraw-request", "sofa"]).await;
    assert_eq!(
        shop.refusal(&["request", "250", "--id", "sofa"]).await.1["code"],
        "id_reused"
    );

    issuer.pay_link(&sofa).await;
    let till = Server::start(&shop).await;
    let found = till.request_with("sofa", 1).await;
    assert!(
        found["status"] == "withdrawn" && found["payments"][0]["late"] == true,
        "{found}"
    );
    shop.json(&["withdraw-request", "sofa"]).await;
    assert_eq!(shop.json(&["request-status", "sofa"]).await, found);
}

#[tokio::test]
async fn a_final_payment_arrives_and_is_spendable_before_any_claim() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    issuer.pay(&shop, 1, &[]).await;
    issuer.pay(&shop, 20, &["--reclaim-after", "1h"]).await;
    issuer.pay(&shop, 300, &[]).await;
    eventually("all have arrived", async || {
        (shop.money().await[1] == 321).then_some(())
    })
    .await;
    let first = shop.json(&["arrivals", "--limit", "1"]).await;
    let cursor = first["cursor"].as_str().unwrap();
    let second = shop.json(&["arrivals", "--cursor", cursor]).await;
    assert_eq!([&first["amount"], &second["amount"]], [1, 300]);
    let balance = shop.json(&["balance"]).await;
    assert_eq!([&balance["balance"], &balance["spendable"]], [0, 301]);

    let till = Server::start(&town.restore("till", &shop).await).await;
    let page = till
        .ok(&format!("GET /v1/arrivals?cursor={cursor}"), json!({}))
        .await;
    assert_eq!(page["payments"], json!([second]));
    let (_, refusal) = till
        .ask("GET /v1/arrivals?cursor=0.00000000", json!({}))
        .await;
    assert_eq!(refusal["code"], "unknown_cursor");
}

#[tokio::test]
async fn a_closed_period_leaves_the_file_and_changes_no_later_answer() {
    let (town, issuer) = Town::start().await;
    let (ann, shop) = (
        town.funded(&issuer, "ann", 500).await,
        town.funded(&issuer, "shop", 40).await,
    );
    let till = Server::start(&shop).await;
    let tea = till.link(json!({"amount": 250, "id": "tea"})).await;
    let sofa = till.link(json!({"amount": 900, "id": "sofa"})).await;
    let paid = issuer.json(&["pay", &tea]).await;
    ann.pay_link(&format!("tally:{}?id=sofa&amount=9", shop.address))
        .await;
    tokio::join!(till.request_with("tea", 1), till.request_with("sofa", 1));
    let rent = json!({"to": ann.address, "amount": 30, "key": "rent"});
    till.ok("POST /v1/payments", rent.clone()).await;
    let to_ms = till.ok("GET /v1/payments?key=rent", json!({})).await["time_ms"]
        .as_u64()
        .unwrap();
    let may = shop.run(&["history", "--csv"]).await.success();
    issuer.pay_link(&sofa).await;
    let sofa = till.request_with("sofa", 2).await;

    let to = humantime::format_rfc3339_millis(
        std::time::UNIX_EPOCH + std::time::Duration::from_millis(to_ms),
    );
    let close = [
        "close-period",
        &format!("--to={to}"),
        &format!("--out={}", town.path("may.csv").display()),
    ];
    let closing = shop.json(&close).await;
    assert_eq!(closing["payments"], 2);
    shop.run(&close).await.fails_with("exists already");
    assert_eq!(std::fs::read_to_string(town.path("may.csv")).unwrap(), may);
    assert_eq!(
        till.ok("POST /v1/closings", json!({"to_ms": to_ms})).await["payments"],
        0
    );

    assert_eq!(till.ok("POST /v1/payments", rent).await["repeat"], true);
    till.ok("GET /v1/receipt?key=rent", json!({})).await;
    assert_eq!(till.request_with("sofa", 2).await, sofa);
    let reused = till
        .ask("POST /v1/requests", json!({"amount": 1, "id": "tea"}))
        .await;
    assert_eq!(reused.1["code"], "id_reused");
    ann.pay_link(&tea).await;
    let found = till.request_with("tea", 1).await;
    assert_eq!(
        [
            &found["status"],
            &found["settled_by"],
            &found["payments"][0]["duplicate_of"]
        ],
        [&json!("closed"), &paid["note"], &paid["note"]]
    );
    for call in ["GET /v1/incoming", "GET /v1/statement?from_ms=1"] {
        assert_eq!(till.ask(call, json!({})).await.1["code"], "period_closed");
    }
    let whole = Server::start(&town.restore("whole", &shop).await).await;
    for call in [
        format!("GET /v1/incoming?cursor={}", closing["cursor"]),
        format!("GET /v1/statement?from_ms={}", to_ms + 1),
    ] {
        assert_eq!(
            till.ok(&call, json!({})).await,
            whole.ok(&call, json!({})).await
        );
    }

    // After a rotation, the gateways list the mailbox again.
    drop((till, whole));
    eventually("the server has ended", async || {
        shop.run(&["claim"]).await.0.status.success().then_some(())
    })
    .await;
    shop.typing(&shop.phrase, &["rotate"]).await.success();
    for _ in 0..2 {
        assert_eq!(shop.money().await, [1419, 0, 0]);
    }
    let receipt = issuer
        .run(&["receipt", paid["key"].as_str().unwrap()])
        .await
        .success();
    shop.run(&["claim", "--receipt", &town.write("receipt", receipt)])
        .await
        .fails_with("claimed that payment before");
}
