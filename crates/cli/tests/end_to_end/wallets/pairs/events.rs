//! The events of a pair, through a take-over.

use serde_json::{Value, json};

use super::{Pair, Receiver, Server, Town};
use crate::harness::eventually;

#[tokio::test]
async fn the_survivor_goes_on_with_the_events_where_the_leader_ended() {
    let (town, issuer) = Town::start().await;
    let (pair, mut receiver) = (
        Pair::new(&town, town.person("shop").await).await,
        Receiver::start().await,
    );
    let start = async |index: u16| {
        let (options, events) = (
            pair.options(index),
            format!("--events-webhook={}", receiver.url),
        );
        let options = Vec::from_iter(options.iter().chain([&events]).map(String::as_str));
        Server::of(pair.devices[usize::from(index)].spawn(&options)).await
    };
    let mut servers = [start(0).await, start(1).await];
    pair.until_fit(0).await;
    pair.until_fit(1).await;
    let follower = async || {
        let roles = [servers[0].role().await, servers[1].role().await];
        (0..2).find(|it| roles[*it] == "follower" && roles[1 - it] == "leader")
    };
    let index = eventually("one follows", follower).await;
    servers.swap(1, index);
    let [leader, follower] = servers;
    let tea = leader.link(json!({"amount": 250, "id": "tea"})).await;
    leader
        .link(json!({"amount": 5, "id": "bun", "expires_in": 1}))
        .await;
    leader.link(json!({"amount": 9, "id": "sofa"})).await;
    issuer.json(&["pay", &tea]).await;
    let (mut posted, mut cursor) = (0, Value::Null);
    while posted < 2 {
        let (_, post) = receiver.next().await;
        (posted, cursor) = (
            posted + post["events"].as_array().unwrap().len(),
            post["cursor"].clone(),
        );
    }
    let file = format!("{}-events-cursor", pair.devices[index].file.display());
    let is_saved = async || {
        (std::fs::read_to_string(&file)
            .ok()?
            .contains(cursor.as_str()?))
        .then_some(())
    };
    eventually("the follower has the cursor", is_saved).await;
    leader.kill().await;

    follower.until_role_is("alone").await;
    follower
        .ok("POST /v1/requests/withdrawals", json!({"id": "sofa"}))
        .await;
    let next = follower.events_after(&cursor, 1).await;
    assert!(next[0]["type"] == "request.withdrawn" && next[0]["data"]["request"] == "sofa");
    assert_eq!(receiver.next().await.1["events"], json!(next));
}
