//! What a server brings with it when it returns to its pair.

use std::fs;

use serde_json::{Value, json};
use tally_wallet::{Action, Book, Change, Key, Limit, OpenOrder, Order, Payment, Store};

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
        self.until_fit(1 - index).await;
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
async fn a_later_expiry_outlasts_a_kill_of_both_servers_and_either_leading_on_a_backup() {
    let (town, _) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let mut servers = pair.start().await;
    for (id, loses_its_file) in [("tea", 0), ("jam", 1)] {
        let order = |seconds| json!({"amount": 250, "id": id, "expires_in": seconds});
        servers[0].link(order(1)).await;
        let status = async |server: &Server| server.request_with(id, 0).await["status"].take();
        let has_expired = async || (status(&servers[0]).await == "expired").then_some(());
        eventually("it expires", has_expired).await;
        let index = pair.index_of(&servers[loses_its_file]);
        let file = &pair.devices[usize::from(index)].file;
        let reader = rusqlite::Connection::open(file).unwrap();
        let lock = "BEGIN; SELECT count(*) FROM settings";
        reader.execute_batch(lock).unwrap();
        let backup = fs::read(file).unwrap();
        drop(reader);

        // It is refused while a heartbeat is late.
        let extend = async || servers[0].ask("POST /v1/requests", order(900)).await.0;
        eventually("it is extended", async || {
            (extend().await == 200).then_some(())
        })
        .await;
        futures::future::join_all(servers.map(Server::kill)).await;
        fs::write(file, backup).unwrap();
        let old = Server::of(pair.spawn(index)).await;
        old.until_role_is("alone").await;
        let whole = pair.rejoin(1 - index).await;
        old.until_role_is("leader").await;
        assert_eq!(status(&old).await, "open", "{id}");
        servers = [old, whole];
    }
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

/// Two withdrawals are lost, and their links are paid. One server had confirmed the first, and read
/// the second from another till. Gives their statuses, which must outlast a take-over.
async fn statuses_after_lost_withdrawals(that_server_leads: bool) -> [Value; 2] {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.funded(&issuer, "shop", 10).await).await;
    let [leader, follower] = pair.start().await;
    let mut links = Vec::new();
    for id in ["tea", "jam"] {
        links.push(leader.link(json!({"amount": 250, "id": id})).await);
    }
    town.back_up().await;
    let (knowing, absent) = (pair.index_of(&leader), pair.index_of(&follower));
    follower.kill().await;
    leader
        .ok("POST /v1/requests/withdrawals", json!({"id": "tea"}))
        .await;
    let till = town.restore("till", &pair.devices[0]).await;
    till.json(&["request", "250", "--id=jam"]).await;
    till.json(&["withdraw-request", "jam"]).await;
    let is_read =
        async || (leader.request_with("jam", 0).await["status"] == "withdrawn").then_some(());
    eventually("it reads the other", is_read).await;
    leader.kill().await;
    town.lose_every_disk().await;
    for link in &links {
        issuer.pay_link(link).await;
    }

    let story = async |server: &Server| {
        [
            server.request_with("tea", 1).await,
            server.request_with("jam", 1).await,
        ]
    };
    let (first, second) = match that_server_leads {
        true => (knowing, absent),
        false => (absent, knowing),
    };
    let first = Server::of(pair.spawn(first)).await;
    let told = story(&first).await;
    let second = pair.rejoin(second).await;
    // What a loss brings to light may come after the two have met.
    let files = pair
        .devices
        .each_ref()
        .map(|it| Book::open(&it.file).unwrap());
    let agree = async || {
        let status = |book: &Book, id| Some(book.requested(id).ok()??.status_at(0));
        let [one, other] = files
            .each_ref()
            .map(|it| status(it, "tea").zip(status(it, "jam")));
        (one == other).then_some(one?)
    };
    eventually("the files agree", agree).await;
    assert_eq!(story(&first).await, told);
    first.kill().await;
    assert_eq!(story(&second).await, told);
    told.map(|it| it["status"].clone())
}

#[tokio::test]
async fn a_lost_withdrawal_stands_on_both_servers_if_the_one_that_knew_it_leads() {
    assert_eq!(
        statuses_after_lost_withdrawals(true).await,
        ["withdrawn"; 2]
    );
}

#[tokio::test]
async fn a_lost_withdrawal_is_taken_back_if_the_other_server_has_called_the_request_paid() {
    assert_eq!(statuses_after_lost_withdrawals(false).await, ["paid"; 2]);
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
