//! What a server brings with it when it returns to its pair.

use std::fs;

use serde_json::json;
use tally_wallet::{Action, Change, Key, Limit, OpenOrder, Order, Payment, Store};

use super::{Pair, Person, Server, Town};
use crate::harness::eventually;

impl Pair {
    /// Gives the survivor, and the index and the device of the other.
    async fn kill_leader(&self, [leader, follower]: [Server; 2]) -> (Server, u16, &Person) {
        let index = self.index_of(&leader);
        leader.kill().await;
        follower.until_role_is("alone").await;
        (follower, index, &self.devices[usize::from(index)])
    }

    async fn rejoin(&self, index: u16) -> Server {
        let server = Server::of(self.spawn(index)).await;
        server.until_role_is("follower").await;
        server
    }

    async fn until_posted(&mut self, amount: u64) {
        while self.receiver.next().await.1["payments"][0]["amount"] != amount {}
    }
}

#[tokio::test]
async fn a_withdrawal_that_a_killed_leader_never_shared_leaves_a_paid_request_paid() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let servers = pair.start().await;
    let link = servers[0].link(json!({"amount": 250, "id": "tea"})).await;
    let (survivor, index, killed) = pair.kill_leader(servers).await;
    killed.json(&["withdraw-request", "tea"]).await;
    issuer.pay_link(&link).await;
    let told = survivor.request_with("tea", 1).await;
    assert_eq!(told["status"], "paid");

    killed.money().await;
    let returned = pair.rejoin(index).await;
    survivor.link(json!({"amount": 5, "id": "bun"})).await;
    assert_eq!(survivor.request_with("tea", 1).await, told);
    survivor.kill().await;
    assert_eq!(returned.request_with("tea", 1).await, told);
}

#[tokio::test]
async fn the_survivor_never_denies_an_order_of_its_killed_leader_and_can_cancel_it() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 1000).await).await;
    let (survivor, index, killed) = pair.kill_leader(pair.start().await).await;
    let order = Order {
        key: Key::new("rent").unwrap(),
        action: Action::Pay(Payment::new(issuer.address.parse().unwrap(), 250)),
        give_up_at: std::time::Duration::from_secs(1 << 40),
    };
    let saved = OpenOrder {
        order,
        limit: Limit::Deadline(1 << 50),
        list: None,
    };
    Store::open(&killed.file, None)
        .unwrap()
        .apply(&[Change::Ordered(saved)])
        .unwrap();
    let (_, found) = survivor.ask("GET /v1/payments?key=rent", json!({})).await;
    assert_eq!(found["status"], "unknown");
    survivor
        .ok("POST /v1/cancellations", json!({"key": "rent"}))
        .await;

    let returned = pair.rejoin(index).await;
    let is_denied = async || {
        let (status, _) = survivor.ask("GET /v1/payments?key=other", json!({})).await;
        (status == 404).then_some(())
    };
    eventually("both deny a key that neither has", is_denied).await;
    let has_ended = async || (killed.json(&["balance"]).await["set_aside"] == 0).then_some(());
    eventually("its order ends", has_ended).await;
    assert_eq!(
        returned.ok("GET /v1/balance", json!({})).await["balance"],
        1000
    );
}

#[tokio::test]
async fn the_command_makes_its_request_on_both_servers() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let _servers = pair.start().await;
    for number in 0..10 {
        let id = format!("--id={number}");
        pair.devices[number % 2]
            .json(&["request", "100", &id])
            .await;
        let (_, refusal) = pair.devices[1 - number % 2]
            .refusal(&["request", "250", &id])
            .await;
        assert_eq!(refusal["code"], "id_reused");
    }
}

#[tokio::test]
async fn a_cursor_that_is_set_back_on_the_follower_is_replayed() {
    let (town, issuer) = Town::start().await;
    let mut pair = Pair::new(&town, town.funded(&issuer, "shop", 7).await).await;
    let servers = pair.start().await;
    let files = pair
        .devices
        .each_ref()
        .map(|it| format!("{}-webhook-cursor", it.file.display()));
    pair.until_posted(7).await;
    let cursor = servers[0].ok("GET /v1/incoming", json!({})).await["cursor"].to_string();
    for file in &files {
        let has_it = async || (fs::read_to_string(file).ok()?.trim() == cursor).then_some(());
        eventually("the cursor is saved", has_it).await;
    }
    issuer.pay(&pair.devices[0], 8, &[]).await;
    pair.until_posted(8).await;
    let (_survivor, index, _) = pair.kill_leader(servers).await;
    fs::write(&files[usize::from(index)], "0").unwrap();
    let _returned = pair.rejoin(index).await;
    pair.until_posted(7).await;
}

#[tokio::test]
async fn a_lost_payment_that_only_the_follower_had_posted_is_taken_back() {
    let (town, issuer) = Town::start().await;
    let mut pair = Pair::new(&town, town.person("shop").await).await;
    town.back_up().await;
    let first = Server::of(pair.spawn(0)).await;
    issuer.pay(&pair.devices[0], 250, &[]).await;
    pair.until_posted(250).await;
    first.kill().await;
    town.lose_every_disk().await;
    let second = Server::of(pair.spawn(1)).await;
    second.until_role_is("alone").await;
    let _first = pair.rejoin(0).await;
    while pair.receiver.next().await.1["type"] != "payments.lost" {}
    let is_counted = async || {
        let funds = second.ok("GET /v1/balance", json!({})).await;
        (funds["lost_payments"] == 1).then_some(())
    };
    eventually("the leader counts it", is_counted).await;
    let history = second.ok("GET /v1/history", json!({})).await;
    assert!(history.to_string().contains(r#""lost""#), "{history}");
}

#[tokio::test]
async fn both_servers_give_one_verdict_on_the_payment_of_a_lost_withdrawal() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let [leader, follower] = pair.start().await;
    let mut links = Vec::new();
    for id in ["tea", "bun", "jam"] {
        links.push(leader.link(json!({"amount": 250, "id": id})).await);
    }
    town.back_up().await;
    let (withdrawer, absent) = (pair.index_of(&leader), pair.index_of(&follower));
    follower.kill().await;
    for id in ["tea", "bun"] {
        leader
            .ok("POST /v1/requests/withdrawals", json!({"id": id}))
            .await;
    }
    leader.kill().await;
    // Its file only reads this one.
    let third = town.restore("third", &pair.devices[0]).await;
    third.json(&["request", "250", "--id=jam"]).await;
    third.json(&["withdraw-request", "jam"]).await;
    pair.devices[usize::from(withdrawer)]
        .json(&["request-status", "jam"])
        .await;
    town.lose_every_disk().await;

    // The server that knows of no withdrawal judges one payment before the other returns.
    issuer.pay_link(&links[0]).await;
    let first = Server::of(pair.spawn(absent)).await;
    assert_eq!(first.request_with("tea", 1).await["status"], "paid");
    first.kill().await;
    issuer.pay_link(&links[1]).await;
    issuer.pay_link(&links[2]).await;
    let second = Server::of(pair.spawn(withdrawer)).await;
    second.until_role_is("alone").await;
    for id in ["bun", "jam"] {
        assert_eq!(second.request_with(id, 1).await["status"], "withdrawn");
    }
    let first = pair.rejoin(absent).await;
    let story = async |server: &Server| {
        [
            server.request_with("tea", 1).await,
            server.request_with("bun", 1).await,
            server.request_with("jam", 1).await,
        ]
    };
    let told = story(&second).await;
    second.kill().await;
    assert_eq!(story(&first).await, told);
    assert_eq!([&told[1]["status"], &told[2]["status"]], ["withdrawn"; 2]);
}

#[tokio::test]
async fn both_servers_know_of_a_lost_sale_that_only_one_had_read_and_closed() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let servers = pair.start().await;
    let link = servers[0].link(json!({"amount": 250, "id": "tea"})).await;
    for server in servers {
        server.kill().await;
    }
    town.back_up().await;
    let closer = &pair.devices[0];
    _ = fs::remove_file(format!("{}-webhook-cursor", closer.file.display()));
    issuer.pay_link(&link).await;
    closer.json(&["claim"]).await;
    let end = closer.end_of_period().await;
    closer.close(end, "may.csv").await.success();
    town.lose_every_disk().await;
    let void_after = closer.json(&["balance"]).await["statements_void_after"].take();
    assert!(void_after.is_u64());

    let other = Server::of(pair.spawn(1)).await;
    other.until_role_is("alone").await;
    let returned = pair.rejoin(0).await;
    let is_counted = async || {
        let funds = other.ok("GET /v1/balance", json!({})).await;
        (funds["lost_payments"] == 1).then_some(funds)
    };
    let funds = eventually("the other counts it", is_counted).await;
    assert_eq!(funds["statements_void_after"], void_after);
    other.kill().await;
    assert_eq!(returned.request_with("tea", 0).await["status"], "open");
    let funds = returned.ok("GET /v1/balance", json!({})).await;
    assert_eq!(funds["lost_payments"], 1);
}
