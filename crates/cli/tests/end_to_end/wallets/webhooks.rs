//! What a merchant's receiver hears from `serve --webhook`.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use axum::http::{HeaderMap, StatusCode};
use serde_json::Value;
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

use super::{Person, Town, serving::Server};
use crate::harness::{PATIENCE, eventually};

pub(super) struct Receiver {
    pub url: String,
    posts: mpsc::UnboundedReceiver<(String, String)>,
    /// It handles each post, and answers with an error.
    fails: Arc<AtomicBool>,
}

/// A server that is killed may take a moment to let go of the wallet.
async fn until_unserved(shop: &Person) {
    let is_free = async || shop.run(&["claim"]).await.0.status.success().then_some(());
    eventually("the last server has ended", is_free).await;
}

impl Receiver {
    pub async fn start() -> Self {
        let ((posted, posts), fails) = (mpsc::unbounded_channel(), Arc::<AtomicBool>::default());
        let is_failing = fails.clone();
        let take = async move |headers: HeaderMap, body: String| {
            let status = match is_failing.load(SeqCst) || !headers.contains_key("user-agent") {
                true => StatusCode::BAD_GATEWAY,
                false => StatusCode::OK,
            };
            _ = posted.send((headers["webhook-id"].to_str().unwrap().to_owned(), body));
            status
        };
        let routes = axum::Router::new().route("/", axum::routing::post(take));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes).into_future());
        Self { url, posts, fails }
    }

    async fn serve(&self, shop: &Person) -> Server {
        until_unserved(shop).await;
        Server::start_with(shop, &["--webhook", &self.url]).await
    }

    /// It forgets the posts so far.
    pub fn set_failing(&mut self, fails: bool) {
        while self.posts.try_recv().is_ok() {}
        self.fails.store(fails, SeqCst);
    }

    /// The id and the event.
    pub async fn next(&mut self) -> (String, Value) {
        let (id, body) = timeout(PATIENCE, self.posts.recv()).await.unwrap().unwrap();
        assert!(body.len() < 25_000);
        (id, serde_json::from_str(&body).unwrap())
    }
}

#[tokio::test]
async fn a_new_account_under_an_old_name_posts_all_of_its_payments_under_new_ids() {
    let (town, issuer) = Town::start().await;
    let (mut receiver, mut ids) = (Receiver::start().await, Vec::new());
    for amount in [1, 250] {
        let shop = town.funded(&issuer, "shop", amount).await;
        let server = receiver.serve(&shop).await;
        let (id, event) = receiver.next().await;
        assert_eq!(event["payments"][0]["amount"], amount);
        assert!(!ids.contains(&id));
        ids.push(id);
        let saved = async || {
            let cursor = fs::read_to_string(town.path("shop-webhook-cursor")).ok()?;
            (cursor.trim().parse().ok() == event["cursor"].as_u64()).then_some(())
        };
        eventually("the cursor is saved", saved).await;
        drop(server);
        until_unserved(&shop).await;
        fs::remove_file(&shop.file).unwrap();
    }
    town.network.finish().await;
}

#[tokio::test]
async fn an_unanswered_post_keeps_its_id_and_its_loss_is_posted() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    town.back_up().await;
    issuer.pay(&shop, 250, &[]).await;
    let mut posts = Vec::new();
    for _restart in 0..2 {
        let mut receiver = Receiver::start().await;
        receiver.fails.store(true, SeqCst);
        let _server = receiver.serve(&shop).await;
        posts.push(receiver.next().await);
    }
    assert_eq!(posts[0], posts[1]);
    town.lose_every_disk().await;
    let mut receiver = Receiver::start().await;
    issuer.pay(&shop, 7, &[]).await;
    let _server = receiver.serve(&shop).await;
    let (_, lost) = receiver.next().await;
    assert!(lost["type"] == "payments.lost" && lost["cursor"] == 0);
    assert_eq!(receiver.next().await.1["payments"][0]["amount"], 7);
}

#[tokio::test]
async fn no_memos_make_a_post_large() {
    let (town, issuer) = Town::start().await;
    let (shop, mut receiver) = (town.person("shop").await, Receiver::start().await);
    let to = shop.address.parse().unwrap();
    let payment = |key: u64| {
        let mut payment = tally_wallet::Payment::new(to, 1);
        payment.memo = "\u{1}".repeat(139);
        (key.into(), tally_wallet::Action::Pay(payment))
    };
    let payer = issuer.open().await;
    payer
        .order_all((0..100).map(payment).collect())
        .await
        .unwrap();
    let (_server, mut posted) = (receiver.serve(&shop).await, 0);
    while posted < 100 {
        posted += receiver.next().await.1["payments"]
            .as_array()
            .unwrap()
            .len();
    }
    assert_eq!(posted, 100);
    town.network.finish().await;
}

#[tokio::test]
async fn a_backlog_is_posted_in_order_and_a_restart_keeps_its_first_id_though_more_has_come() {
    let (town, issuer) = Town::start().await;
    let (shop, mut receiver) = (town.person("shop").await, Receiver::start().await);
    let (to, payer) = (shop.address.parse().unwrap(), issuer.open().await);
    let pay = async |amounts: std::ops::RangeInclusive<u64>| {
        let action = |amount| tally_wallet::Action::Pay(tally_wallet::Payment::new(to, amount));
        let orders = amounts.map(|it| (it.into(), action(it))).collect();
        payer.order_all(orders).await.unwrap();
    };
    pay(1..=300).await;
    receiver.set_failing(true);
    let server = receiver.serve(&shop).await;
    let unanswered = receiver.next().await;
    drop(server);
    pay(301..=350).await;

    let mut receiver = Receiver::start().await;
    let _server = receiver.serve(&shop).await;
    let (mut posts, mut amounts) = (Vec::<(String, Value)>::new(), Vec::new());
    while amounts.len() < 350 {
        let (id, event) = receiver.next().await;
        let payments = event["payments"].as_array().unwrap();
        assert_eq!(event["cursor"], payments.last().unwrap()["cursor"]);
        assert!(posts.iter().all(|(other, earlier)| {
            *other != id && earlier["cursor"].as_u64() < payments[0]["cursor"].as_u64()
        }));
        amounts.extend(payments.iter().map(|it| it["amount"].as_u64().unwrap()));
        posts.push((id, event));
    }
    assert_eq!(posts[0], unanswered);
    amounts.sort_unstable();
    assert_eq!(amounts, Vec::from_iter(1..=350));
    town.network.finish().await;
}

#[tokio::test]
async fn an_id_never_comes_again_with_other_payments() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let payment = |key: u64| {
        let mut payment = tally_wallet::Payment::new(shop.address.parse().unwrap(), 1);
        payment.memo = "x".repeat(80);
        (key.into(), tally_wallet::Action::Pay(payment))
    };
    issuer
        .open()
        .await
        .order_all((0..90).map(payment).collect())
        .await
        .unwrap();
    shop.json(&["claim"]).await;
    let mut posts = Vec::new();
    for options in [&["--payers"][..], &[]] {
        let mut receiver = Receiver::start().await;
        receiver.set_failing(true);
        let server =
            Server::start_with(&shop, &[&["--webhook", &receiver.url], options].concat()).await;
        posts.push(receiver.next().await);
        server.kill().await;
    }
    assert_ne!(posts[0].1["cursor"], posts[1].1["cursor"]);
    assert_ne!(posts[0].0, posts[1].0);
}

#[tokio::test]
async fn a_backlog_drains_in_posts_that_its_receiver_can_take_and_when_it_asks_for_them() {
    let (town, issuer) = Town::start().await;
    let (shop, payer) = (town.person("shop").await, issuer.open().await);
    let to = shop.address.parse().unwrap();
    let action = |amount| tally_wallet::Action::Pay(tally_wallet::Payment::new(to, amount));
    let orders = (1..=40).map(|it: u64| (it.into(), action(it))).collect();
    payer.order_all(orders).await.unwrap();
    shop.json(&["claim"]).await;

    // It never answers a post of over 30, and refuses one of over 10.
    let (posted, mut posts) = mpsc::unbounded_channel();
    let take = async move |body: String| {
        let mut event: Value = serde_json::from_str(&body).unwrap();
        let payments = event["payments"].take().as_array().unwrap().clone();
        let count = payments.len();
        _ = posted.send((std::time::Instant::now(), payments));
        match count {
            31.. => std::future::pending().await,
            11.. => (StatusCode::PAYLOAD_TOO_LARGE, [("retry-after", "3")]),
            _ => (StatusCode::OK, [("retry-after", "0")]),
        }
    };
    let routes = axum::Router::new().route("/", axum::routing::post(take));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    let _server = Server::start_with(&shop, &["--webhook", &url]).await;
    let (mut amounts, mut not_before) = (Vec::new(), None);
    let drain = async {
        while amounts.len() < 40 {
            let (at, payments) = posts.recv().await.unwrap();
            assert!(not_before <= Some(at));
            match payments.len() {
                31.. => {}
                11.. => not_before = Some(at + std::time::Duration::from_secs(3)),
                _ => amounts.extend(payments.iter().map(|it| it["amount"].as_u64().unwrap())),
            }
        }
    };
    timeout(PATIENCE, drain).await.unwrap();
    amounts.sort_unstable();
    assert_eq!(amounts, Vec::from_iter(1..=40));
}
