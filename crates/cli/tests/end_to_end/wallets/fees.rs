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

#[tokio::test]
async fn under_a_balance_cap_a_payroll_is_checked_transaction_by_transaction() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (town.person("shop").await, town.person("ann").await);
    let base = ["tier", "base", "--balance-cap", "1000"];
    town.network.tally(&base).await.success();
    for amount in [3000, 5000, 3000] {
        issuer.pay(&shop, amount, &["--again"]).await;
    }
    // No one transaction can pay both rows, but one for each can.
    let two = ["payout", &town.payroll(&ann, &[2500, 3000]), "--key", "may"];
    shop.json(&two).await;
    assert_eq!(shop.money().await, [500, 5000, 0]);
    // The note would fit under the whole sum, but not under the rows that one transaction holds.
    let long = [
        "payout",
        &town.payroll(&issuer, &[2; 2500]),
        "--key",
        "june",
    ];
    assert_eq!(shop.refusal(&long).await.1["code"], "overdraft");
    assert_eq!(shop.money().await, [500, 5000, 0]);
}
