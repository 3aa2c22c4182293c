//! A payment's give-up time runs while it waits for its pair's leader.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::{Pair, Server, Town};
use crate::harness::eventually;

/// Plays a leader that turns each payment away ten times, and then answers with how long it has waited.
async fn start_reluctant_leader() -> String {
    let heartbeat = async |heard: String| {
        let mut heard: Value = serde_json::from_str(&heard).unwrap();
        let term = heard["candidate"]["term"].as_u64().unwrap() + 1;
        heard["candidate"] = json!({"is_fit": true, "leads": true, "term": term, "run": 0});
        Json(heard)
    };
    let tries = Arc::new(Mutex::new(HashMap::<String, u32>::new()));
    let payment = async move |headers: HeaderMap, order: String| match *tries
        .lock()
        .unwrap()
        .entry(order)
        .and_modify(|it| *it += 1)
        .or_default()
    {
        ..10 => Err(StatusCode::MISDIRECTED_REQUEST),
        _ => Ok(headers["tally-forwarded"].to_str().unwrap().to_owned()),
    };
    let routes = Router::new()
        .route("/pair/heartbeats", post(heartbeat))
        .route("/v1/payments", post(payment));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

#[tokio::test]
async fn a_follower_tells_its_leader_how_long_a_payment_has_waited() {
    let (town, _) = Town::start().await;
    let (shop, leader) = (town.person("shop").await, start_reluctant_leader().await);
    let (server, mut key) = (Server::start_with(&shop, &["--partner", &leader]).await, 0);
    let passes_one_on = async || {
        key += 1;
        server
            .ask("POST /v1/payments", json!({"key": key}))
            .await
            .1
            .as_u64()
    };
    // It pauses for 50 ms each time.
    let waited_ms = eventually("it follows", passes_one_on).await;
    assert!(waited_ms >= 500, "{waited_ms}");
}

#[tokio::test]
async fn a_leader_counts_the_time_that_a_payment_has_waited_at_its_follower() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 100).await;
    let pair = Pair::new(&town, shop).await;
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

#[tokio::test]
async fn a_follower_keeps_its_connections_to_the_leader_when_many_calls_end_at_once() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let [leader, follower] = pair.start().await;
    let call = |_| follower.ok("GET /v1/arrivals?wait_ms=3000", serde_json::json!({}));
    futures::future::join_all((0..90).map(call)).await;
    // The remote port, and the state of a connection that is open.
    let port = pair.port + pair.index_of(&leader);
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let open = sockets.matches(&format!(":{port:04X} 01 ")).count();
    assert!(open >= 90, "{open}");
}
