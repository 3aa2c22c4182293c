//! `tally wallet serve`, refunds, and requests that expire or are paid twice.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    process::{Child, Command},
    time::timeout,
};

use super::{Person, Town};
use crate::harness::{PATIENCE, Ran, TALLY, text};

const SERVE: [&str; 4] = ["serve", "--listen", "127.0.0.1:0", "--json"];

pub(super) struct Server {
    process: Child,
    pub address: String,
    token: String,
}

impl Server {
    pub async fn start(merchant: &Person) -> Self {
        Self::start_with(merchant, &[]).await
    }

    pub async fn start_with(merchant: &Person, options: &[&str]) -> Self {
        Self::of(merchant.spawn(&[&SERVE, options].concat())).await
    }

    /// With a shell's `setup` before it, such as a limit.
    pub async fn start_after(setup: &str, merchant: &Person, options: &[&str]) -> Self {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!(r#"{setup}; exec "$0" "$@""#), TALLY]);
        shell.args(["wallet", "--wallet", text(&merchant.file)]);
        shell.args(SERVE).args(options).stdout(Stdio::piped());
        Self::of(shell.kill_on_drop(true).spawn().unwrap()).await
    }

    pub async fn kill(mut self) {
        self.process.kill().await.unwrap();
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_raw(self.process.id().unwrap() as i32);
        rustix::process::kill_process(pid.unwrap(), signal).unwrap();
    }

    pub async fn of(mut process: Child) -> Self {
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let said: Value = serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap();
        Self {
            process,
            address: said["url"].as_str().unwrap().replace("http://", ""),
            token: std::fs::read_to_string(said["token_file"].as_str().unwrap()).unwrap(),
        }
    }

    pub async fn ask(&self, call: &str, body: Value) -> (u16, Value) {
        let (Self { address, token, .. }, body) = (self, body.to_string());
        let length = body.len();
        let request = format!(
            "{call} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\
             Connection: close\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        (
            head[9..12].parse().unwrap(),
            serde_json::from_str(body).unwrap(),
        )
    }

    pub async fn ok(&self, call: &str, body: Value) -> Value {
        let (status, answer) = self.ask(call, body).await;
        assert_eq!(status, 200, "{answer}");
        answer
    }
}

#[tokio::test]
async fn a_long_batch_is_paid_in_its_order_while_the_money_lasts() {
    let (town, issuer) = Town::start().await;
    let server = Server::start(&town.funded(&issuer, "shop", 400).await).await;
    let payment = |key: usize| json!({"to": issuer.address, "amount": 1, "key": key.to_string()});
    let batch = (0..800).map(payment).collect();
    let answers = server.ok("POST /v1/batches", batch).await;
    let is_paid = |at: &usize| answers[at]["status"] == "committed";
    assert_eq!(
        Vec::from_iter((0..800).filter(is_paid)),
        Vec::from_iter(0..400)
    );
}

#[tokio::test]
async fn workers_pay_through_one_server_and_only_with_its_token() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let mut server = Server::start(&issuer).await;
    let payment = |key: usize, amount: u64| json!({"to": ann.address, "amount": amount, "key": key.to_string()});
    let workers = (0..40).map(|it| server.ok("POST /v1/payments", payment(it / 2, 1)));
    let answers = futures::future::join_all(workers).await;
    assert_eq!(
        answers.iter().filter(|it| it["repeat"] == false).count(),
        20
    );

    let batch = json!([payment(20, 5), payment(0, 2), payment(21, 2_000_000)]);
    let answers = server.ok("POST /v1/batches", batch).await;
    let statuses = [0, 1, 2].map(|it| answers[it]["status"].clone());
    assert_eq!(statuses, ["committed", "error", "failed"]);
    assert_eq!(
        server
            .ask("POST /v1/payments", payment(21, 2_000_000))
            .await
            .0,
        409
    );
    let keyless = json!({"to": ann.address, "amount": 1});
    assert_eq!(server.ask("POST /v1/payments", keyless).await.0, 400);
    assert_eq!(
        server
            .ask("POST /v1/cancellations", json!({"key": "20"}))
            .await
            .0,
        409
    );
    assert_eq!(
        server.ok("GET /v1/receipt?key=20", json!({})).await["version"],
        1
    );
    assert_eq!(
        server.ok("GET /v1/balance", json!({})).await["balance"],
        999_975
    );

    server.token.pop();
    assert_eq!(server.ask("POST /v1/payments", payment(22, 1)).await.0, 401);
    assert_eq!(ann.money().await, [0, 25, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_second_payment_of_a_request_is_flagged_and_refunded_once() {
    let (town, issuer) = Town::start().await;
    let (shop, ann) = (town.person("shop").await, town.person("ann").await);
    issuer.pay(&ann, 250, &[]).await;
    let server = Server::start(&shop).await;
    let expired = server
        .ok("POST /v1/requests", json!({"amount": 1, "expires_in": 0}))
        .await;
    let late = ann.run(&["pay", expired["uri"].as_str().unwrap()]).await;
    late.fails_with("the request has expired");

    let terms = json!({"amount": 250, "memo": "table 4", "id": "order-17", "expires_in": 600});
    let request = server.ok("POST /v1/requests", terms).await;
    let (mut cursor, mut paid) = (json!(0), Vec::new());
    for payer in [&issuer, &ann] {
        payer.json(&["pay", request["uri"].as_str().unwrap()]).await;
        let call = format!("GET /v1/incoming?cursor={cursor}&wait_ms=60000");
        let page = server.ok(&call, json!({})).await;
        cursor = page["cursor"].clone();
        paid.push(page["payments"][0].clone());
    }
    assert!(
        paid.iter()
            .all(|it| it["request"] == "order-17" && it["memo"] == "table 4")
    );
    assert!(paid[0]["duplicate_of"].is_null() && paid[1]["duplicate_of"] == paid[0]["note"]);

    let note = paid[1]["note"].as_str().unwrap();
    let refund = |amount: u64, part: u32| json!({"note": note, "amount": amount, "part": part});
    assert_eq!(
        server.ok("POST /v1/refunds", refund(100, 1)).await["repeat"],
        false
    );
    for too_much in [refund(151, 2), refund(1, 3), refund(101, 1)] {
        assert_eq!(server.ask("POST /v1/refunds", too_much).await.0, 400);
    }
    let office = town.restore("office", &shop).await;
    assert_eq!(office.json(&["refund", note, "100"]).await["repeat"], true);
    assert_eq!(
        office.json(&["refund", note, "--part", "2"]).await["amount"],
        150
    );
    assert_eq!(ann.money().await, [0, 250, 0]);

    let csv = office
        .run(&["history", "--csv", "--from", "2020-01-01"])
        .await
        .success();
    assert_eq!(csv.matches(",order-17,").count(), 2);
    assert_eq!(
        office.json(&["history", "--to", "2020-01-01"]).await,
        json!([])
    );
    town.network.finish().await;
}

#[tokio::test]
async fn a_server_is_healthy_only_while_the_ledger_answers_and_posts_nothing_in_the_clear() {
    let (town, issuer) = Town::start().await;
    let in_the_clear = [
        "serve",
        "--listen",
        "127.0.0.1:0",
        "--webhook",
        "ftp://localhost/paid",
    ];
    issuer
        .run(&in_the_clear)
        .await
        .fails_with("its URL is https");
    let mut server = Server::start(&issuer).await;
    server.token.clear();
    assert_eq!(server.ok("GET /health", json!({})).await["status"], "ok");
    assert_eq!(server.ask("GET /metrics", json!({})).await.0, 401);
    town.network.kill_all();
    let (status, answer) = server.ask("GET /health", json!({})).await;
    assert_eq!((status, &answer["code"]), (503, &json!("unavailable")));
}

#[tokio::test]
async fn a_server_outlives_any_cursor_and_exits_with_the_cause_once_its_wallet_stops() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let payment = json!({"to": ann.address, "amount": 1, "key": "k"});
    let server = Server::start(&issuer).await;
    let page = format!("GET /v1/history?cursor=1000.1000.{}", u64::MAX);
    let (status, answer) = server.ask(&page, json!({})).await;
    assert_eq!((status, &answer["code"]), (400, &json!("unknown_cursor")));
    server.ok("POST /v1/payments", payment).await;

    // No write can make its journal from here on.
    let journal = town.path("issuer-journal");
    while std::fs::create_dir(&journal).is_err() {
        std::fs::remove_file(&journal).unwrap();
    }
    ann.pay(&issuer, 1, &[]).await;
    let ended = timeout(PATIENCE, server.process.wait_with_output()).await;
    Ran(ended.expect("it runs on").unwrap()).fails_with("stopped: cannot use the wallet file");
    town.network.finish().await;
}

#[tokio::test]
async fn more_callers_than_the_server_has_files_for_wait_their_turn() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let server = Server::start_after("ulimit -n 128", &issuer, &[]).await;
    let payment = |key: u32| json!({"to": ann.address, "amount": 1, "key": key.to_string()});
    let callers = (0..200).map(|it| server.ok("POST /v1/payments", payment(it)));
    futures::future::join_all(callers).await;
    assert_eq!(ann.money().await, [0, 200, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_server_whose_log_cannot_be_written_posts_again_after_a_failure() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let receiver = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", receiver.local_addr().unwrap());
    let server = Server::start_after("exec 2>/dev/full", &shop, &["--webhook", &url]).await;
    issuer.pay(&shop, 5, &[]).await;
    for _hung_up_on in 0..2 {
        timeout(PATIENCE, receiver.accept()).await.unwrap().unwrap();
    }
    assert_eq!(server.ok("GET /v1/balance", json!({})).await["balance"], 5);
    town.network.finish().await;
}

#[tokio::test]
async fn beside_an_earlier_releases_server_a_command_says_at_once_to_restart_it() {
    let dir = tempfile::tempdir().unwrap();
    let till = Person {
        file: dir.path().join("till"),
        address: String::new(),
        phrase: String::new(),
    };
    let released = include_bytes!("../../../../wallet/store/tests/voids/wallet-5");
    std::fs::write(&till.file, released).unwrap();
    // What that server holds.
    let announcement = json!({"url": "", "token_file": ""}).to_string();
    let held = [("till-lock", ""), ("till-server", &announcement)].map(|(name, contents)| {
        std::fs::write(dir.path().join(name), contents).unwrap();
        let file = std::fs::File::open(dir.path().join(name)).unwrap();
        file.lock().unwrap();
        file
    });
    for command in [&["address"][..], &["history", "--offline"]] {
        till.run(command).await.fails_with("restart it");
    }
    held.iter().for_each(|it| it.unlock().unwrap());
    till.run(&["address"]).await.success();
}
