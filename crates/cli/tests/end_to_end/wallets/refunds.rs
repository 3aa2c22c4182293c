//! Refunds on a network that has lost blocks.

use super::{Person, Town};

/// Gives the id of a payment of 250 that the shop has claimed.
async fn sell(shop: &Person, to: &Person) -> String {
    let paid = to.pay(shop, 250, &["--return-address"]).await;
    shop.json(&["claim"]).await;
    paid["note"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn no_refund_is_made_of_a_lost_payment_or_after_a_lost_part() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 750).await;
    let mut shops = Vec::new();
    for name in ["plain", "cut off", "in parts"] {
        shops.push(town.funded(&issuer, name, 1000).await);
    }
    let kept = sell(&shops[2], &ann).await;
    town.back_up().await;
    let lost = [sell(&shops[0], &ann).await, sell(&shops[1], &ann).await];
    shops[2].json(&["refund", &kept, "100"]).await;
    town.stop_proving();
    let refunding = shops[1].spawn(&["refund", &lost[1]]);
    shops[1].pay_and_close(refunding).await;
    town.lose_every_disk().await;

    let second_part = ["refund", &kept, "150", "--part", "2"];
    let refunds: [&[&str]; 3] = [&["refund", &lost[0]], &["refund", &lost[1]], &second_part];
    for (shop, refund) in shops.iter().zip(refunds) {
        assert_eq!(shop.refusal(refund).await.1["code"], "not_refundable");
    }
    assert_eq!(ann.money().await, [500, 0, 0]);

    // An earlier release made such a part.
    let key = format!("refund-{kept:.32}-2");
    shops[2].pay(&ann, 150, &["--key", &key]).await;
    assert_eq!(shops[2].json(&["refund", &kept]).await["amount"], 100);
}

#[tokio::test]
async fn a_payment_to_another_under_a_parts_key_does_not_shrink_the_refund() {
    let (town, issuer) = Town::start().await;
    let ann = town.funded(&issuer, "ann", 250).await;
    let shop = town.funded(&issuer, "shop", 1000).await;
    let sale = sell(&shop, &ann).await;
    let key = format!("refund-{sale:.32}-7");
    shop.pay(&issuer, 249, &["--key", &key]).await;
    let (_, refusal) = shop.refusal(&["refund", &sale]).await;
    assert_eq!(refusal["code"], "not_refundable");
    assert!(refusal.to_string().contains(&key), "{refusal}");
}
