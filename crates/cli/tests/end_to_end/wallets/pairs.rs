//! Two servers of one shop, with `--partner`.

mod events;
mod faults;
mod returns;
mod waits;

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};
use tally_kernel::Address;

use super::{Person, Town, serving::Server, webhooks::Receiver};
use crate::harness::{eventually, free_ports};

struct Pair {
    devices: [Person; 2],
    port: u16,
    token_file: String,
    receiver: Receiver,
}

impl Pair {
    async fn new(town: &Town, shop: Person) -> Self {
        Self {
            devices: [town.restore("second", &shop).await, shop],
            port: free_ports(),
            token_file: town.write("token", "t".repeat(32)),
            receiver: Receiver::start().await,
        }
    }

    fn index_of(&self, server: &Server) -> u16 {
        u16::from(!server.address.ends_with(&format!(":{}", self.port)))
    }

    fn options(&self, index: u16) -> [String; 6] {
        [
            "serve".to_owned(),
            "--json".to_owned(),
            format!("--listen=127.0.0.1:{}", self.port + index),
            format!("--partner=http://127.0.0.1:{}", self.port + 1 - index),
            format!("--token-file={}", self.token_file),
            format!("--webhook={}", self.receiver.url),
        ]
    }

    fn spawn(&self, index: u16) -> tokio::process::Child {
        self.devices[usize::from(index)].spawn(&self.options(index).each_ref().map(String::as_str))
    }

    /// Until a new server has caught up with the ledger, it hands the lead to a partner that has.
    async fn until_fit(&self, index: u16) {
        let address: Address = self.devices[0].address.parse().unwrap();
        let candidate = json!({"is_fit": false, "leads": false, "term": 0, "run": 0});
        let heartbeat = json!({"account": address.account, "candidate": candidate});
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let url = format!("http://127.0.0.1:{}/pair/heartbeats", self.port + index);
        let call = (client.build().unwrap().post(url))
            .bearer_auth(std::fs::read_to_string(&self.token_file).unwrap())
            .body(heartbeat.to_string());
        let is_fit = async || {
            let answer = call.try_clone()?.send().await.ok()?.bytes().await.ok()?;
            let answer: Value = serde_json::from_slice(&answer).unwrap();
            (answer["candidate"]["is_fit"] == true).then_some(())
        };
        eventually("the server is fit to lead", is_fit).await;
    }

    /// The leader, and the follower.
    async fn start(&self) -> [Server; 2] {
        let mut servers = [
            Server::of(self.spawn(0)).await,
            Server::of(self.spawn(1)).await,
        ];
        self.until_fit(0).await;
        self.until_fit(1).await;
        let leader = async || {
            let roles = [servers[0].role().await, servers[1].role().await];
            (0..2).find(|it| roles[*it] == "leader" && roles[1 - it] == "follower")
        };
        let leader = eventually("one leads", leader).await;
        servers.swap(0, leader);
        servers
    }
}

impl Server {
    async fn role(&self) -> Value {
        self.ask("GET /health", json!({})).await.1["role"].take()
    }

    async fn until_role_is(&self, role: &str) {
        eventually(role, async || (self.role().await == role).then_some(())).await;
    }
}

#[tokio::test]
async fn both_servers_of_a_pair_give_one_answer_about_a_request_even_after_a_kill() {
    let (town, issuer) = Town::start().await;
    let pair = Pair::new(&town, town.person("shop").await).await;
    let [leader, follower] = pair.start().await;
    follower.link(json!({"amount": 250, "id": "tea"})).await;
    leader.link(json!({"amount": 900, "id": "sofa"})).await;
    leader.link(json!({"amount": 5, "id": "bun"})).await;
    let other_amount = leader
        .ask("POST /v1/requests", json!({"amount": 500, "id": "tea"}))
        .await;
    assert_eq!(other_amount.1["code"], "id_reused");
    follower
        .ok("POST /v1/requests/withdrawals", json!({"id": "sofa"}))
        .await;
    // A wallet of 0.4.0 sends no stamp back.
    issuer
        .pay_link(&format!(
            "tally:{}?id=tea&amount=250",
            pair.devices[0].address
        ))
        .await;

    let story = async |server: &Server| {
        [
            server.request_with("tea", 1).await,
            server.request_with("sofa", 0).await,
            server.request_with("bun", 0).await,
        ]
    };
    let told = story(&leader).await;
    assert_eq!(
        told.each_ref().map(|it| it["status"].clone()),
        ["paid", "withdrawn", "open"]
    );
    assert_eq!(story(&follower).await, told);
    drop(leader);
    follower.until_role_is("alone").await;
    assert_eq!(story(&follower).await, told);
}

#[tokio::test]
async fn a_follower_posts_what_its_silent_leader_left_undelivered_and_keeps_its_requests() {
    let (town, issuer) = Town::start().await;
    let mut pair = Pair::new(&town, town.person("shop").await).await;
    let [leader, follower] = pair.start().await;
    pair.receiver.set_failing(true);
    issuer.pay(&pair.devices[0], 1, &[]).await;
    pair.receiver.next().await;
    leader.signal(Signal::STOP);
    follower.until_role_is("alone").await;
    pair.receiver.set_failing(false);
    issuer.pay(&pair.devices[0], 2, &[]).await;
    let mut amounts = BTreeSet::new();
    while !amounts.contains(&2) {
        let (_, event) = pair.receiver.next().await;
        amounts.extend(
            event["payments"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| it["amount"].as_u64().unwrap()),
        );
    }
    assert_eq!(amounts, [1, 2].into());

    let link = follower.link(json!({"amount": 7, "id": "meanwhile"})).await;
    leader.signal(Signal::CONT);
    assert_eq!(
        leader.ok("GET /v1/requests?id=meanwhile", json!({})).await["uri"],
        link
    );
}

#[tokio::test]
async fn a_server_of_another_account_is_refused_as_a_partner() {
    let (town, _) = Town::start().await;
    let mut pair = Pair::new(&town, town.person("shop").await).await;
    pair.devices[1] = town.person("stranger").await;
    let first = Server::of(pair.spawn(0)).await;
    first.until_role_is("alone").await;
    crate::harness::Ran(pair.spawn(1).wait_with_output().await.unwrap())
        .fails_with("another account");
    assert_eq!(first.role().await, "alone");
}
