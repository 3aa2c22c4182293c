//! A wallet's next run finishes an order that needs more than the device's own key.

use serde_json::json;
use tally_wallet::Fate;

use super::Town;
use crate::harness::eventually;

#[tokio::test]
async fn an_approved_payment_is_finished_by_the_wallets_next_run() {
    let (town, issuer) = Town::start().await;
    let firm = town.funded(&issuer, "firm", 1000).await;
    let (partner, key) = town.member("partner", &firm).await;
    let board = json!({"name": "board", "power": "govern", "keys": ["self", key], "threshold": 2});
    let kit = town.rule(&firm, json!({"roles": [board]})).await;
    town.with_phrase(&partner, &["join", &kit]).await;
    let proposed = firm
        .answer_to_phrase(&["propose", "--key", "van", "pay", &issuer.address, "700"])
        .await;
    town.stop_proving();
    let proposal = town.keep(&proposed, "proposal", "proposal");
    partner
        .pay_and_close(partner.spawn(&["approve", &proposal]))
        .await;
    town.drop_jobs().await;
    town.start_proving().await;

    let open = partner.open().await;
    let ended = async || {
        let fate = open
            .read(|book| book.fate(&"van".parse().unwrap()))
            .await
            .unwrap();
        (!matches!(fate, Some(Fate::Pending { .. }))).then_some(fate)
    };
    let fate = eventually("the order ends", ended).await;
    assert!(matches!(fate, Some(Fate::Committed(_))), "{fate:?}");
}
