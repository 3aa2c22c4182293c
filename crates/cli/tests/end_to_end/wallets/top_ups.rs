//! `POST /v1/top-ups`.

use futures::future::join_all;
use serde_json::{Value, json};

use super::{Town, serving::Server};

#[tokio::test]
async fn deposits_from_many_callers_are_minted_and_paid_once_also_from_a_backup() {
    let (town, issuer) = Town::start().await;
    let backup = std::fs::read(&issuer.file).unwrap();
    let (ann, server) = (town.person("ann").await, Server::start(&issuer).await);
    let books = async |server: &Server| {
        let (supply, balance) = (
            server.ok("GET /v1/supply", json!({})),
            server.ok("GET /v1/balance", json!({})),
        );
        [&supply.await["supply"], &balance.await["balance"]].map(|it| it.as_u64().unwrap())
    };
    let [supply, balance] = books(&server).await;
    let deposit = |key: &str, amount: u64| json!({"to": ann.address, "amount": amount, "key": key});
    let call = |it: u64| {
        server.ok(
            "POST /v1/top-ups",
            deposit(&format!("deposit:{}", it / 2), 10),
        )
    };
    let answers = join_all((0..80).map(call)).await;
    assert_eq!(
        answers.iter().filter(|it| it["repeat"] == false).count(),
        40
    );
    server.ok("POST /v1/payments", deposit("plain", 3)).await;
    server.kill().await;

    std::fs::write(&issuer.file, backup).unwrap();
    let server = Server::start(&issuer).await;
    let again = server
        .ok("POST /v1/top-ups", deposit("deposit:0", 10))
        .await;
    assert!(
        again["repeat"] == true && again["note"] == answers[0]["note"] && again["amount"] == 10
    );
    // A payment that minted nothing is no top-up.
    for other in [deposit("deposit:0", 11), deposit("plain", 3)] {
        assert_eq!(
            server.ask("POST /v1/top-ups", other).await.1["code"],
            "key_reused"
        );
    }
    let mistyped = json!({"to": ann.address[..40], "amount": 1, "key": "typo"});
    assert_eq!(
        server.ask("POST /v1/top-ups", mistyped).await.1["code"],
        "invalid"
    );
    assert_eq!(books(&server).await, [supply + 400, balance - 3]);
    let statement = server.ok("GET /v1/statement", json!({})).await;
    let rows = statement["movements"].as_array().unwrap().iter();
    let is_mint = |it: &&Value| it["kind"] == "minted" && it["key"].is_null();
    assert_eq!(
        rows.filter(is_mint)
            .map(|it| it["amount"].as_u64().unwrap())
            .sum::<u64>(),
        400
    );

    let customer = Server::start(&ann).await;
    assert_eq!(
        customer.ask("POST /v1/top-ups", deposit("own", 1)).await.1["code"],
        "invalid"
    );
    town.network.finish().await;
}

#[tokio::test]
async fn mints_and_redemptions_from_many_callers_keep_their_keys_and_amounts_also_from_a_backup() {
    let (town, issuer) = Town::start().await;
    let backup = std::fs::read(&issuer.file).unwrap();
    let server = Server::start(&issuer).await;
    let supply = server.ok("GET /v1/supply", json!({})).await["supply"]
        .as_u64()
        .unwrap();
    let change = |it: u64| match it < 40 {
        true => (
            "POST /v1/mints",
            json!({"amount": 100 + it, "key": format!("file:{it}")}),
        ),
        false => (
            "POST /v1/redemptions",
            json!({"amount": it, "key": format!("file:{it}")}),
        ),
    };
    for numbers in [0..40, 40..80] {
        join_all(
            numbers
                .map(change)
                .map(|(call, body)| server.ok(call, body)),
        )
        .await;
    }
    server.kill().await;

    std::fs::write(&issuer.file, backup).unwrap();
    let server = Server::start(&issuer).await;
    for (call, body) in (0..80).map(change) {
        let again = server.ok(call, body.clone()).await;
        assert!(
            again["repeat"] == true && again["amount"] == body["amount"],
            "{again}"
        );
    }
    let other = json!({"amount": 1, "key": "file:7"});
    assert_eq!(
        server.ask("POST /v1/mints", other).await.1["code"],
        "key_reused"
    );
    let grown = (100..140).sum::<u64>() - (40..80).sum::<u64>();
    assert_eq!(
        server.ok("GET /v1/supply", json!({})).await["supply"],
        supply + grown
    );
    let statement = server.ok("GET /v1/statement?limit=1000", json!({})).await;
    let rows = statement["movements"].as_array().unwrap();
    for (number, (_, body)) in (0..80).map(change).enumerate() {
        let row = rows.iter().find(|it| it["key"] == body["key"]).unwrap();
        let kind = if number < 40 { "minted" } else { "redeemed" };
        assert!(
            row["kind"] == kind && row["amount"] == body["amount"],
            "{row}"
        );
    }
    assert!(!rows.iter().any(|it| it["kind"] == "received"));
    for list in ["GET /v1/incoming", "GET /v1/arrivals"] {
        assert_eq!(server.ok(list, json!({})).await["payments"], json!([]));
    }
    town.network.finish().await;
}
