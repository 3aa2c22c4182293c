//! The operator's caps and fees.

use serde_json::{Value, json};
use tokio::process::Command;

use super::{Town, serving::Server};
use crate::harness::{Ran, TALLY, text};

async fn tier(folder: &std::path::Path, args: &[&str]) -> Ran {
    let mut command = Command::new(TALLY);
    Ran(command
        .arg("tier")
        .args(args)
        .args(["--dir", text(folder)])
        .output()
        .await
        .unwrap())
}

#[tokio::test]
async fn caps_bind_everyone_and_a_merchant_with_higher_ones_pays_a_fee() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 900).await;
    let (shop, collector) = (town.person("shop").await, town.person("collector").await);
    let (operator, officer) = (town.network.dir(), &town.path("officer"));
    let base = [
        "base",
        "--balance-cap",
        "1000",
        "--daily-cap",
        "300",
        "--plain-transactions",
        "0",
    ];
    assert!(!tier(operator, &base[..5]).await.0.status.success());
    town.killing_the_leader(tier(operator, &base))
        .await
        .success();

    ann.pay(&shop, 200, &[]).await;
    let rent = ["pay", &shop.address, "101", "--key", "rent"];
    assert_eq!(ann.refusal_code(&rent).await, "over_limit");
    let limits = ann.json(&["limits"]).await;
    assert_eq!([&limits["daily_cap"], &limits["sent_today"]], [300, 200]);
    assert_eq!(ann.json(&["balance"]).await["spendable"], 100);
    issuer.pay(&shop, 5000, &[]).await;
    assert_eq!(shop.refusal_code(&["claim"]).await, "over_limit");
    assert_eq!(shop.money().await, [200, 5000, 0]);
    assert_eq!(shop.json(&["balance"]).await["spendable"], 200);

    town.network
        .operator()
        .issue_officer(officer)
        .await
        .unwrap();
    let issue = [
        "issue",
        &shop.address,
        "merchant",
        "--fee-basis-points",
        "150",
        "--collector",
        &collector.address,
        "--sweep-at",
        "50",
    ];
    assert!(!tier(officer, &issue).await.0.status.success());
    tier(operator, &["officers"]).await.success();
    let certificate = town.write("certificate", tier(officer, &issue).await.stdout());
    assert_eq!(
        ann.refusal_code(&["tier", "add", &certificate]).await,
        "forbidden"
    );
    shop.json(&["tier", "add", &certificate, "--key", "tier"])
        .await;
    assert_eq!(shop.json(&["balance"]).await["spendable"], 5125);
    town.killing_the_leader(shop.json(&["claim"])).await;
    assert_eq!(collector.money().await, [0, 75, 0]);

    let server = Server::start(&town.restore("tablet", &shop).await).await;
    let again =
        json!({"key": "tier", "certificate": std::fs::read_to_string(certificate).unwrap()});
    assert_eq!(server.ok("POST /v1/tier", again).await["repeat"], true);
    assert_eq!(
        server.ok("GET /v1/limits", Value::Null).await["tier"],
        "merchant"
    );
    let statement = server.ok("GET /v1/statement", Value::Null).await;
    let last = statement["movements"].as_array().unwrap().last().unwrap();
    assert_eq!(
        [&last["kind"], &last["amount"], &last["balance"]],
        [&json!("fee"), &json!(75), &json!(5125)]
    );

    let capped = [&issue[..3], &["--daily-cap", "10"]].concat();
    let capped = json!({"key": "capped", "certificate": tier(officer, &capped).await.stdout()});
    town.once_through_a_kill(&server, "POST /v1/tier", capped)
        .await;
    let wages = json!({"key": "wages", "to": ann.address, "amount": 11});
    assert_eq!(
        server.refusal_code("POST /v1/payments", wages).await,
        "over_limit"
    );

    tier(operator, &["base"]).await.success();
    ann.json(&rent).await;
}

#[tokio::test]
async fn revoking_an_officer_ends_its_certificates() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 900).await;
    let (network, officer) = (&town.network, &town.path("officer"));
    for folder in [officer, &town.path("other")] {
        network.operator().issue_officer(folder).await.unwrap();
    }
    let base = ["base", "--daily-cap", "100", "--plain-transactions", "0"];
    tier(network.dir(), &base).await.success();
    tier(network.dir(), &["officers"]).await.success();
    let free = tier(officer, &["issue", &ann.address, "free"]).await;
    let add = ["tier", "add", &town.write("certificate", free.stdout())];
    ann.json(&add).await;
    ann.pay(&issuer, 101, &[]).await;

    (network.tally(&["credential", "revoke", "officer-0"]).await).success();
    assert_eq!(ann.refusal_code(&add).await, "forbidden");
    let more = ["pay", &issuer.address, "102"];
    assert_eq!(ann.refusal_code(&more).await, "over_limit");

    // As a command that is cut off after the revocation leaves it.
    network.operator().revoke_named("officer-1").await.unwrap();
    let is_named = async || {
        let said = network.tally(&["status"]).await.0.stderr;
        String::from_utf8_lossy(&said)
            .contains("revoked officer")
            .then_some(())
    };
    crate::harness::eventually("the status names it", is_named).await;
}

#[tokio::test]
async fn each_certificate_is_later_than_the_one_before() {
    let (town, _) = Town::start().await;
    tier(town.network.dir(), &["base"]).await.success();
    let (operator, mut dates) = (town.network.operator(), Vec::new());
    let account = operator.keyring().issuer_account();
    for _ in 0..8 {
        let issued = operator.issue_tier(account, Default::default(), 1).await;
        dates.push(issued.unwrap().grant.issued_ms);
    }
    assert!(dates.is_sorted_by(|a, b| a < b), "{dates:?}");
}

#[tokio::test]
async fn a_payment_above_the_caps_can_be_sent_back_or_claimed_in_parts() {
    let (town, issuer) = Town::start().await;
    // The first account stays plain, and the second is ruled.
    for (name, plain) in [("ann", "200"), ("bob", "0")] {
        let base = [
            "base",
            "--balance-cap=300",
            "--daily-cap=50",
            "--now",
            "--plain-transactions",
            plain,
        ];
        tier(town.network.dir(), &base).await.success();
        let payee = town.person(name).await;
        issuer.pay(&payee, 20, &[]).await;
        payee.json(&["claim"]).await;
        issuer.pay(&payee, 400, &["--return-address"]).await;
        assert_eq!(payee.refusal_code(&["claim"]).await, "over_limit");
        let history = payee.json(&["history"]).await;
        let sale = history
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["amount"] == 400);
        let note = sale.unwrap()["note"].as_str().unwrap();
        assert_eq!(
            payee.refusal_code(&["refund", note, "399"]).await,
            "not_refundable"
        );
        assert_eq!(payee.json(&["refund", note]).await["repeat"], false);
        assert_eq!(issuer.json(&["claim"]).await["amount"], 400);
        let tablet = town.restore(&format!("{name}-tablet"), &payee).await;
        assert_eq!(tablet.json(&["refund", note]).await["repeat"], true);
        assert_eq!(
            tablet
                .refusal_code(&["refund", note, "1", "--part=2"])
                .await,
            "not_refundable"
        );
        assert_eq!(tablet.money().await, [20, 0, 0]);

        issuer.pay(&payee, 401, &[]).await;
        let too_little = ["pay", &payee.address, "120", "--key=rest"];
        assert_eq!(payee.refusal_code(&too_little).await, "over_limit");
        payee.pay(&payee, 121, &[]).await;
        payee.pay(&issuer, 50, &[]).await;
        assert_eq!(tablet.money().await, [250, 121, 0]);
        assert_eq!(issuer.json(&["claim"]).await["amount"], 50);
    }
}
