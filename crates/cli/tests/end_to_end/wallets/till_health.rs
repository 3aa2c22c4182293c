//! A till's server fails its health check before a customer pays what it could not claim, and not
//! for a link that is only slow.

use serde_json::json;
use tally_node::testing::{Conditions, Proxy};
use tally_timing::SLOWEST_ROUND_TRIP;

use super::{Town, serving::Server};
use crate::harness::{eventually, text};

#[tokio::test]
async fn a_till_is_unhealthy_once_its_count_is_used_up_or_its_key_is_removed() {
    let (town, customer) = Town::start().await;
    let shop = town.funded(&customer, "shop", 10).await;
    let (till, key) = town.member("till", &shop).await;
    let owner = json!({"name": "owner", "power": "govern", "keys": ["self"]});
    let policy = |count: u32| {
        let role =
            json!({"name": "till", "power": "till", "keys": [key], "daily_transactions": count});
        json!({"roles": [owner, role]})
    };
    let kit = town.rule(&shop, policy(1)).await;
    town.with_phrase(&till, &["join", &kit]).await;
    let server = Server::start(&till).await;
    let until_health_is = async |status| {
        let has_it =
            async || (server.ask("GET /health", json!({})).await.0 == status).then_some(());
        eventually("its health changes", has_it).await;
    };
    until_health_is(200).await;
    customer.pay(&shop, 5, &[]).await;
    until_health_is(503).await;

    for (policy, status) in [(policy(9), 200), (json!({"roles": [owner]}), 503)] {
        let file = town.write("policy.json", policy.to_string());
        let key = format!("--key={status}");
        shop.json(&["policy", "set", &file, &key]).await;
        until_health_is(status).await;
    }
}

#[tokio::test]
async fn a_till_is_healthy_on_the_slowest_link() {
    let (town, _) = Town::start().await;
    let (shop, mut network) = (town.person("shop").await, town.network.client_file());
    let slowest = Conditions {
        round_trip: SLOWEST_ROUND_TRIP,
        ..Conditions::default()
    };
    let link = Proxy::to(&network.gateways[0], slowest);
    network.gateways = vec![link.address.clone()];
    let file = town.path("slow.json");
    network.write(&file).unwrap();
    shop.json(&["network", text(&file)]).await;
    let server = Server::start(&shop).await;
    let is_healthy = async || (server.ask("GET /health", json!({})).await.0 == 200).then_some(());
    eventually("it is healthy", is_healthy).await;
}
