//! `/v1/events`, its webhook, and the list of requests.

use serde_json::{Value, json};

use super::{Town, serving::Server, webhooks::Receiver};

impl Server {
    /// The next `count` events, after `cursor` if that is not null.
    pub async fn events_after(&self, cursor: &Value, count: usize) -> Vec<Value> {
        let mut events: Vec<Value> = Vec::new();
        while events.len() < count {
            let after = events.last().map_or(cursor, |it| &it["cursor"]).as_str();
            let after = after.map(|it| format!("&cursor={it}")).unwrap_or_default();
            let call = format!(
                "GET /v1/events?wait_ms=60000&limit={}{after}",
                count - events.len()
            );
            let page = self.ok(&call, json!({})).await;
            assert_ne!(page["events"], json!([]), "after {events:?}");
            events.extend(page["events"].as_array().unwrap().clone());
        }
        events
    }
}

#[tokio::test]
async fn every_change_is_an_event_and_the_webhook_posts_the_same_stream() {
    let (town, issuer) = Town::start().await;
    let (shop, mut receiver) = (town.person("shop").await, Receiver::start().await);
    let server = Server::start_with(&shop, &["--events-webhook", &receiver.url]).await;
    let ask = async |terms| server.ok("POST /v1/requests", terms).await["uri"].take();
    let tea = ask(json!({"amount": 250, "id": "tea"})).await;
    issuer.json(&["pay", tea.as_str().unwrap()]).await;
    let sale = server.events_after(&Value::Null, 1).await.remove(0);
    let note = &sale["data"]["note"];
    server
        .ok("POST /v1/refunds", json!({"note": note, "amount": 100}))
        .await;
    let pay = |key, amount| json!({"to": issuer.address, "amount": amount, "key": key});
    server.ok("POST /v1/payments", pay("rent", 5)).await;
    assert_eq!(
        server.ask("POST /v1/payments", pay("yacht", 9000)).await.0,
        409
    );
    ask(json!({"amount": 7, "id": "bun", "expires_in": 1})).await;
    server.events_after(&sale["cursor"], 4).await;
    ask(json!({"amount": 9, "id": "sofa"})).await;
    ask(json!({"amount": 3, "id": "jam"})).await;
    server
        .ok("POST /v1/requests/withdrawals", json!({"id": "sofa"}))
        .await;

    let events = server.events_after(&Value::Null, 6).await;
    let due = [
        ("payment.received", "request", json!("tea")),
        ("payment.refunded", "refund_of", note.clone()),
        ("payment.sent", "key", json!("rent")),
        ("payment.failed", "code", json!("overdraft")),
        ("request.expired", "request", json!("bun")),
        ("request.withdrawn", "request", json!("sofa")),
    ];
    for (event, (kind, field, value)) in events.iter().zip(due) {
        assert!(
            event["type"] == kind && event["data"][field] == value,
            "{event}"
        );
    }
    let mut posted = Vec::new();
    while posted.len() < events.len() {
        posted.extend(
            receiver.next().await.1["events"]
                .as_array()
                .unwrap()
                .clone(),
        );
    }
    assert_eq!(posted, events);

    let get = async |path: &str| server.ask(&format!("GET /v1/{path}"), json!({})).await.1;
    assert_eq!(get("requests?id=tea").await["refunded"], 100);
    assert_eq!(
        get(&format!("payments?note={}", note.as_str().unwrap())).await["refunded"],
        100
    );
    let states = |page: &Value| {
        let requests = page["requests"].as_array().unwrap().iter();
        Value::from_iter(requests.map(|it| json!([it["id"], it["status"]])))
    };
    let first = get("requests/list?limit=3").await;
    assert_eq!(
        states(&first),
        json!([["bun", "expired"], ["jam", "open"], ["sofa", "withdrawn"]])
    );
    let next = first["next"].as_str().unwrap();
    let last = get(&format!("requests/list?cursor={next}")).await;
    assert!(states(&last) == json!([["tea", "paid"]]) && last["next"].is_null());
    assert_eq!(
        states(&get("requests/list?status=open").await),
        json!([["jam", "open"]])
    );

    let (cursor, other) = (
        sale["cursor"].as_str().unwrap(),
        Server::start(&issuer).await,
    );
    assert_eq!(
        get(&format!("events?cursor={next}")).await["code"],
        "unknown_cursor"
    );
    assert_eq!(
        get(&format!("requests/list?cursor={cursor}")).await["code"],
        "unknown_cursor"
    );
    let foreign = other
        .ask(&format!("GET /v1/events?cursor={cursor}"), json!({}))
        .await;
    assert_eq!(foreign.1["code"], "unknown_cursor");
    town.network.finish().await;
}

#[tokio::test]
async fn a_closing_waits_for_the_webhook_of_events_and_a_loss_is_posted() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    town.back_up().await;
    issuer.pay(&shop, 250, &[]).await;
    let mut receiver = Receiver::start().await;
    receiver.set_failing(true);
    let server = Server::start_with(&shop, &["--events-webhook", &receiver.url]).await;
    let (_, unanswered) = receiver.next().await;
    let period = json!({"to_ms": unanswered["events"][0]["time_ms"]});
    issuer.json(&["mint", "1"]).await;
    let (_, refusal) = server.ask("POST /v1/closings", period).await;
    assert!(
        refusal["error"]
            .as_str()
            .unwrap()
            .contains("-events-cursor"),
        "{refusal}"
    );
    server.kill().await;

    town.lose_every_disk().await;
    issuer.pay(&shop, 7, &[]).await;
    let mut receiver = Receiver::start().await;
    let _server = Server::start_with(&shop, &["--events-webhook", &receiver.url]).await;
    let mut posted = Vec::new();
    while posted.len() < 2 {
        posted.extend(
            receiver.next().await.1["events"]
                .as_array()
                .unwrap()
                .clone(),
        );
    }
    assert!(posted[0]["type"] == "blocks.lost" && posted[0]["data"]["after_height"] == 0);
    assert_eq!(posted[1]["data"]["amount"], 7);
}

#[tokio::test]
async fn a_payment_out_wakes_no_wait_for_one_in() {
    let (town, issuer) = Town::start().await;
    let server = Server::start(&issuer).await;
    let ann = town.person("ann").await;
    let cursor = server.ok("GET /v1/incoming", json!({})).await["cursor"].take();
    let call = format!("GET /v1/incoming?wait_ms=60000&cursor={cursor}");
    let pay = async |key: usize, to: &str| {
        let payment = json!({"to": to, "amount": 1, "key": key.to_string()});
        server.ok("POST /v1/payments", payment).await;
    };
    let reads = async || {
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()
            .unwrap();
        let token = std::fs::read_to_string(format!("{}-token", issuer.file.display())).unwrap();
        let call = client
            .get(format!("http://{}/metrics", server.address))
            .bearer_auth(token);
        let metrics = call.send().await.unwrap().text().await.unwrap();
        let count = metrics
            .lines()
            .find_map(|it| it.strip_prefix("tally_wallet_page_reads_total "));
        count.unwrap().parse::<u64>().unwrap()
    };
    let payments = async {
        for key in 0..3 {
            pay(key, &ann.address).await;
        }
        assert_eq!(reads().await, 2);
        pay(3, &issuer.address).await;
    };
    let (page, ()) = tokio::join!(server.ok(&call, json!({})), payments);
    assert_eq!(page["payments"][0]["amount"], 1);
}
