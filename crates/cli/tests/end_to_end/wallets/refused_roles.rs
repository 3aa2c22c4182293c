//! What a member is told when the policy, and not the money, decides.

use std::time::{Duration, Instant};

use serde_json::json;
use tally_node::Role;

use super::Town;

#[tokio::test]
async fn an_order_that_the_policy_forbids_keeps_its_key_though_the_money_is_short() {
    let (town, dealer) = Town::start().await;
    let firm = town.funded(&dealer, "firm", 100).await;
    let (ann, anns) = town.member("ann", &firm).await;
    let (till, tills) = town.member("till", &firm).await;
    let policy = json!({"roles": [
        {"name": "till", "power": "till", "keys": [tills]},
        {"name": "board", "power": "govern", "keys": ["self", anns], "threshold": 2},
    ]});
    let kit = town.rule(&firm, policy).await;
    for member in [&ann, &till] {
        town.with_phrase(member, &["join", &kit]).await;
    }
    let pay = ["pay", &dealer.address, "500", "--key", "van"];
    assert_eq!(till.refusal_code(&pay).await, "forbidden");
    let propose = ["propose", "--key", "van", "pay", &dealer.address, "500"];
    let proposed = firm.run(&propose).await;
    assert_eq!(proposed.0.status.code(), Some(7));

    dealer.pay(&firm, 400, &[]).await;
    let proposal = town.write("van", proposed.stdout());
    assert_eq!(ann.json(&["approve", &proposal]).await["amount"], 500);
}

#[tokio::test]
async fn a_proposal_needs_approval_only_while_another_key_could_carry_it() {
    let (town, dealer) = Town::start().await;
    let firm = town.funded(&dealer, "firm", 1000).await;
    let (ann, anns) = town.member("ann", &firm).await;
    let board = json!({"name": "board", "power": "govern", "keys": ["self", anns], "threshold": 2, "daily_amount": 100});
    let kit = town.rule(&firm, json!({"roles": [board]})).await;
    town.with_phrase(&ann, &["join", &kit]).await;
    let propose = |key, amount| ["propose", "--key", key, "pay", &dealer.address, amount];
    assert_eq!(
        firm.refusal_code(&propose("van", "101")).await,
        "over_limit"
    );

    let first = town.write("desk", firm.run(&propose("desk", "60")).await.stdout());
    ann.json(&["approve", &first]).await;
    // It would fit on another day.
    let second = firm.run(&propose("chair", "60")).await;
    assert_eq!(second.0.status.code(), Some(7));
    let second = town.write("chair", second.stdout());
    assert_eq!(ann.refusal_code(&["approve", &second]).await, "over_limit");
}

#[tokio::test]
async fn a_cancel_that_its_role_cannot_make_today_says_so_at_once() {
    let (town, shop) = Town::start_with(|shape, _| shape.provers = 1).await;
    let firm = town.funded(&shop, "firm", 1000).await;
    let (clerk, key) = town.member("clerk", &firm).await;
    let policy = json!({"roles": [
        {"name": "owner", "power": "govern", "keys": ["self"]},
        {"name": "clerk", "power": "pay", "keys": [key], "daily_transactions": 1},
    ]});
    let kit = town.rule(&firm, policy).await;
    town.with_phrase(&clerk, &["join", &kit]).await;
    clerk.pay(&shop, 1, &[]).await;
    let gateways = town.network.nodes_of(Role::Gateway);
    gateways.iter().for_each(|it| town.network.kill(*it));
    let give_up = Duration::from_secs(100);
    let patience = format!("--give-up={}", give_up.as_secs());
    let began = Instant::now();
    let pay = [
        "--timeout=1",
        &patience,
        "pay",
        &shop.address,
        "5",
        "--key=bill",
    ];
    assert_eq!(clerk.refusal(&pay).await.0, 3);
    gateways
        .iter()
        .for_each(|it| town.network.start(*it).unwrap());
    town.network.wait_ready(&gateways).await.unwrap();

    let (exit_code, refusal) = clerk.refusal(&["cancel", "bill"]).await;
    assert_eq!(exit_code, 3);
    let error = refusal["error"].as_str().unwrap();
    assert!(error.contains("another role"), "{error}");
    assert!(began.elapsed() < give_up);
}
