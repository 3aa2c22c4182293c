//! A payment's give-up time runs while it waits for its pair's leader.

use serde_json::json;

use super::{Server, Town};

#[tokio::test]
async fn a_leader_counts_the_time_that_a_payment_has_waited_at_its_follower() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 100).await;
    let pair = super::Pair::new(&town, shop).await;
    let server = Server::of(pair.spawn(0)).await;
    server.until_role_is("alone").await;
    let order = json!({"to": issuer.address, "amount": 7, "key": "late"});
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap();
    let call = (client.post(format!("http://{}/v1/payments", server.address)))
        .bearer_auth(std::fs::read_to_string(&pair.token_file).unwrap())
        .header("tally-forwarded", 3_600_000)
        .body(order.to_string());
    let answer = call.send().await.unwrap().text().await.unwrap();
    assert!(answer.contains("gave_up"), "{answer}");
}
