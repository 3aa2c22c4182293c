//! A sale that the owner has refunded has its stamp in the ledger, so a till's key cannot refund it again.

use serde_json::{Value, json};
use tally_node::Role;
use tally_protocol::Intent;
use tally_wallet::Book;

use super::{Person, Town};

/// In the transaction of a refund that consumes no note.
fn count_stamps(shop: &Person, refund: &Value) -> usize {
    let book = Book::open(&shop.file).unwrap();
    let proof = book.payment_proof(&refund["key"].as_str().unwrap().parse().unwrap());
    let proof: Value = serde_json::from_str(&proof.unwrap().to_json()).unwrap();
    let bytes = hex::decode(proof["statement"].as_str().unwrap()).unwrap();
    let network = book.network().unwrap().keyring.network();
    let intent = Intent::decode(&network, bytes.into()).unwrap();
    intent.nullifiers().count()
}

#[tokio::test]
async fn an_owners_first_refund_of_a_sale_stamps_it_even_if_a_later_run_makes_it() {
    let (town, customer) = Town::start_with(|shape, _| shape.provers = 1).await;
    let shop = town.funded(&customer, "shop", 500).await;
    let owner = json!({"name": "owner", "power": "govern", "keys": ["self"]});
    town.rule(&shop, json!({"roles": [owner]})).await;
    assert_eq!(shop.json(&["policy", "show"]).await["version"], 2);
    let first = customer.pay(&shop, 30, &["--return-address"]).await;
    let second = customer.pay(&shop, 40, &["--return-address"]).await;
    let [first, second] = [&first, &second].map(|it| it["note"].as_str().unwrap());
    shop.json(&["claim"]).await;

    let part = shop.json(&["refund", first, "10"]).await;
    let rest = shop.json(&["refund", first, "--part", "2"]).await;
    assert_eq!([&part, &rest].map(|it| count_stamps(&shop, it)), [1, 0]);

    let prover = town.network.nodes_of(Role::Prover)[0];
    town.network.kill(prover);
    let cut_off = shop.run(&["--timeout=5", "refund", second]).await;
    assert_eq!(cut_off.0.status.code(), Some(3));
    town.network.start(prover).unwrap();
    let made = shop.json(&["refund", second]).await;
    assert_eq!(count_stamps(&shop, &made), 1);
}
