//! A check of the funds allows for what the tier charges.

use super::Town;

#[tokio::test]
async fn a_payroll_that_the_fee_makes_too_large_pays_nobody() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.funded(&issuer, "shop", 100).await,
        town.person("ann").await,
    );
    let base = [
        "tier",
        "base",
        "--fee-basis-points",
        "150",
        "--collector",
        &issuer.address,
        "--plain-transactions",
        "0",
    ];
    town.network.tally(&base).await.success();
    issuer.pay(&shop, 10_000, &[]).await;
    let payout = ["payout", &town.payroll(&ann, &[4000, 6000]), "--key", "may"];
    assert_eq!(shop.refusal(&payout).await.1["code"], "overdraft");
    assert_eq!(ann.money().await, [0; 3]);
}

#[tokio::test]
async fn a_payroll_counts_a_note_only_if_the_rest_of_it_fits_under_the_balance_cap() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (
        town.funded(&issuer, "shop", 100).await,
        town.person("ann").await,
    );
    let base = ["tier", "base", "--balance-cap", "1000"];
    town.network.tally(&base).await.success();
    issuer.pay(&shop, 10_000, &[]).await;
    let small = ["payout", &town.payroll(&ann, &[60, 5000]), "--key", "may"];
    assert_eq!(shop.refusal(&small).await.1["code"], "overdraft");
    assert_eq!(ann.money().await, [0; 3]);
    shop.json(&["payout", &town.payroll(&ann, &[60, 9500]), "--key", "june"])
        .await;
}
