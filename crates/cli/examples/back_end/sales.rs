//! One account takes sales and pays out, from a region away. It fails unless every sale is posted, and
//! the balance is right.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use axum::{Router, body::Bytes, extract::DefaultBodyLimit, routing::post};
use serde::Deserialize;
use serde_json::json;
use tally_kernel::Address;
use tally_wallet::{Keys, PaymentRequest};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::{Setting, id_of, payers::Payers, region, seed, server::Server, spread};

const TICKS_A_SECOND: usize = 50;
const LONGEST_DRAIN: Duration = Duration::from_secs(180);
/// Of a backlog. More would overload the pool.
const PAID_TOGETHER: usize = 100_000;
const MOST_CONNECTIONS: usize = 4000;

#[derive(clap::Args)]
pub struct Args {
    /// Sales a second.
    #[arg(long, default_value_t = 20_000)]
    rate: usize,
    /// Payments out each second, in batches.
    #[arg(long, default_value_t = 5000)]
    out: usize,
    #[arg(long, default_value_t = 20)]
    seconds: usize,
    /// Sales that are paid before the server starts.
    #[arg(long, default_value_t = 0)]
    backlog: usize,
    /// Begin only once the backlog is posted, so that the wallet's file holds that many sales.
    #[arg(long)]
    after_backlog: bool,
    /// The round trip to the gateways.
    #[arg(long, default_value_t = 70)]
    away_ms: u64,
    /// How long the receiver takes for a post.
    #[arg(long, default_value_t = 0)]
    receiver_ms: u64,
    /// Take `--events-webhook`, and not `--webhook`.
    #[arg(long)]
    events: bool,
    /// Passed on to the server.
    #[arg(long, requires = "events")]
    events_per_post: Option<String>,
    /// Ask the server for each sale's link. Otherwise a sale has an id and a return address, and no stamp.
    #[arg(long)]
    links: bool,
    /// Callers who wait on /v1/incoming throughout. Give it with no sales.
    #[arg(long, default_value_t = 0)]
    idle_waits: usize,
}

#[derive(Default)]
struct Sale {
    paid: OnceLock<Instant>,
    posted: OnceLock<Instant>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Post {
    payments: Vec<Payment>,
    events: Vec<Event>,
}

#[derive(Deserialize)]
struct Event {
    data: Payment,
}

#[derive(Deserialize)]
struct Payment {
    request: Option<String>,
}

async fn receive(sales: Arc<[Sale]>, takes: Duration) -> Result<String> {
    let book = async move |body: Bytes| {
        let post: Post = serde_json::from_slice(&body).expect("a post is JSON");
        let payments = post
            .payments
            .iter()
            .chain(post.events.iter().map(|it| &it.data));
        for number in payments.filter_map(|it| number_of(it.request.as_ref()?)) {
            _ = sales[number].posted.set(Instant::now());
        }
        if !takes.is_zero() {
            sleep(takes).await;
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/", listener.local_addr()?);
    let routes = Router::new()
        .route("/", post(book))
        .layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(url)
}

fn number_of(id: &str) -> Option<usize> {
    id.split_once('-')?.1.parse().ok()
}

fn amount_of(sale: usize) -> u64 {
    1 + sale as u64 % 97
}

fn unstamped(to: Address, sale: usize) -> PaymentRequest {
    PaymentRequest {
        amount: Some(amount_of(sale)),
        id: Some(id_of(sale)),
        refundable: true,
        ..PaymentRequest::new(to)
    }
}

async fn until_all(sales: &[Sale], step: impl Fn(&Sale) -> &OnceLock<Instant>) -> Result<()> {
    let until = Instant::now() + LONGEST_DRAIN;
    for (number, sale) in sales.iter().enumerate() {
        while step(sale).get().is_none() {
            ensure!(Instant::now() < until, "sale {number} did not come through");
            sleep(Duration::from_millis(20)).await;
        }
    }
    Ok(())
}

pub async fn run(setting: &Setting<'_>, args: Args) -> Result<()> {
    let address = |it| Keys::new(&seed(it), &setting.network.keyring.network()).address();
    let (shop, payees) = (
        address(1),
        Vec::from_iter((1000..2000).map(|it| address(it).to_string())),
    );
    let (live, paid_out) = (args.rate * args.seconds, args.out * args.seconds);
    let sales: Arc<[Sale]> = (0..args.backlog + live).map(|_| Sale::default()).collect();
    let receipts = sales.clone();
    let paid = move |it: usize| _ = receipts[it].paid.set(Instant::now());
    let payers = Arc::new(Payers::start(&setting.network, 16, paid)?);
    for first in (0..args.backlog).step_by(PAID_TOGETHER) {
        let part = first..args.backlog.min(first + PAID_TOGETHER);
        for sale in part.clone() {
            payers.pay(sale, unstamped(shop, sale).payment(None)?);
        }
        until_all(&sales[part], |it| &it.paid).await?;
    }

    let url = receive(sales.clone(), Duration::from_millis(args.receiver_ms)).await?;
    let far = region::away(&setting.network, Duration::from_millis(args.away_ms)).await?;
    let mut options = vec![
        if args.events {
            "--events-webhook"
        } else {
            "--webhook"
        },
        &url,
    ];
    options.extend((args.events_per_post.iter()).flat_map(|it| ["--events-per-post", it]));
    let (began, server) = (
        Instant::now(),
        Server::start(setting, &far, 1, &options).await?,
    );
    let (server, connections) = (Arc::new(server), Arc::new(Semaphore::new(MOST_CONNECTIONS)));
    server.call("balance", None).await?;
    let answered = began.elapsed();
    if args.after_backlog {
        until_all(&sales[..args.backlog], |it| &it.posted).await?;
        println!("The backlog was posted after {:.1?}", began.elapsed());
    }
    let (counted, cpu_before) = match args.after_backlog {
        true => (live, server.cpu()?),
        false => (sales.len(), Duration::ZERO),
    };
    let (start, mut calls, mut idle) = (Instant::now(), JoinSet::new(), JoinSet::new());
    for server in vec![server.clone(); args.idle_waits] {
        idle.spawn(
            async move { while server.call("incoming?wait_ms=60000", None).await.is_ok() {} },
        );
    }
    let ticks = args.seconds * TICKS_A_SECOND;
    for tick in 0..ticks {
        let due = start + Duration::from_secs(tick as u64) / TICKS_A_SECOND as u32;
        sleep_until(due).await;
        let part = |all: usize| all * tick / ticks..all * (tick + 1) / ticks;
        for sale in part(live).map(|it| args.backlog + it) {
            if !args.links {
                payers.pay(sale, unstamped(shop, sale).payment(None)?);
                continue;
            }
            let (server, payers, connections) =
                (server.clone(), payers.clone(), connections.clone());
            calls.spawn(async move {
                let _connection = connections.acquire().await?;
                let terms =
                    json!({"amount": amount_of(sale), "id": id_of(sale), "expires_in": 900});
                let link = server.call("requests", Some(terms)).await?;
                let link: PaymentRequest = link["uri"].as_str().unwrap_or_default().parse()?;
                payers.pay(sale, link.payment(None)?);
                Ok((false, due.elapsed()))
            });
        }
        let payout = |it| json!({"to": payees[it % payees.len()], "amount": 1, "key": id_of(it)});
        let (batch, server) = (Vec::from_iter(part(paid_out).map(payout)), server.clone());
        if !batch.is_empty() {
            calls.spawn(async move {
                let answers = server.call("batches", Some(json!(batch))).await?;
                let mut answers = answers.as_array().into_iter().flatten();
                ensure!(
                    answers.all(|it| it["status"] == "committed"),
                    "a payout was not made"
                );
                let waited = due.elapsed();
                // The wallet's file may not have its outcome yet.
                if tick % 10 == 0 {
                    let again = server.call("payments", Some(batch[0].clone())).await?;
                    ensure!(again["repeat"] == true, "a payout was made twice");
                }
                Ok((true, waited))
            });
        }
    }
    let calls = calls
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    until_all(&sales, |it| &it.posted).await?;
    until_all(&sales, |it| &it.paid).await?;
    let cpu = server.cpu()? - cpu_before;
    let balance = (1 << 40) + (0..sales.len()).map(amount_of).sum::<u64>() - paid_out as u64;
    let found = server.call("balance", None).await?;
    ensure!(
        found["balance"] == balance,
        "the shop should have {balance}, and has {found}"
    );

    let times = |it: &Sale| (*it.paid.wait(), *it.posted.wait());
    let posted = || sales.iter().map(|it| times(it).1 - began);
    let (first, last) = (
        posted().min().unwrap_or_default(),
        posted().max().unwrap_or_default(),
    );
    println!(
        "From its start: the balance after {answered:.2?}, the first post after {first:.2?}, the last after {last:.2?}"
    );
    let paid_in = sales[args.backlog..]
        .iter()
        .map(|it| times(it).0 - start)
        .max();
    println!(
        "The payers had their last receipt after {:.2?}",
        paid_in.unwrap_or_default()
    );
    let waits = |kind| Vec::from_iter(calls.iter().filter(|it| it.0 == kind).map(|it| it.1));
    let lags = sales[args.backlog..]
        .iter()
        .map(times)
        .map(|(paid, posted)| posted - paid);
    println!(
        "In ms, as p50 / p99 / longest: links {}; payouts {}",
        spread(waits(false)),
        spread(waits(true))
    );
    let lags = Vec::from_iter(lags);
    let each = cpu.as_secs_f64() * 1e6 / (counted + paid_out).max(1) as f64;
    println!("The server's CPU: {cpu:.1?} for {counted} in and {paid_out} out, {each:.0} us each");
    println!(
        "Receipt to webhook {}, and in the last tenth of the run {}",
        spread(lags.clone()),
        spread(lags[live - live / 10..].to_vec())
    );
    Ok(())
}
