//! Many callers mint and redeem through the issuer's server, each with a call of its own. It fails unless
//! the supply and the balance have changed by just their sum, though some calls are made twice.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::{Setting, id_of, region, server::Server, spread};

/// What the issuer holds at the start, so that no redemption waits for a mint.
const FLOAT: u64 = 1 << 40;

#[derive(clap::Args)]
pub struct Args {
    /// Calls a second, of which every other is a redemption.
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// The round trip to the gateways.
    #[arg(long, default_value_t = 70)]
    away_ms: u64,
}

pub async fn run(setting: &Setting<'_>, args: Args) -> Result<()> {
    let far = region::away(&setting.network, Duration::from_millis(args.away_ms)).await?;
    let server = Arc::new(Server::start(setting, &far, 0, &[]).await?);
    let read = async |it: &str| anyhow::Ok(server.call(it, None).await?[it].as_u64());
    let (before, count) = (read("supply").await?, args.rate * args.seconds);
    (server.call("mints", Some(json!({"amount": FLOAT, "key": "float"})))).await?;
    let (start, mut calls, mut held) = (Instant::now(), JoinSet::new(), FLOAT);
    for number in 0..count {
        let due = start + Duration::from_secs(number.into()) / args.rate;
        sleep_until(due).await;
        let (server, amount) = (server.clone(), 1 + u64::from(number) % 9973);
        let path;
        (path, held) = match number % 2 {
            0 => ("mints", held + amount),
            _ => ("redemptions", held - amount),
        };
        let change = json!({"amount": amount, "key": id_of(number as usize)});
        calls.spawn(async move {
            let made = server.call(path, Some(change.clone())).await?;
            let waited = due.elapsed();
            if number % 101 == 0 {
                let again = server.call(path, Some(change)).await?;
                let is_same = again["transaction"] == made["transaction"];
                ensure!(again["repeat"] == true && is_same, "{again}");
            }
            Ok((waited, made["transaction"].to_string()))
        });
    }
    let made = Result::<Vec<_>>::from_iter(calls.join_all().await)?;
    let (took, cpu) = (start.elapsed(), server.cpu()?);
    let (waits, transactions): (Vec<_>, HashSet<_>) = made.into_iter().unzip();
    let supply = before.map(|it| it + held);
    ensure!(
        read("supply").await? == supply,
        "the supply is not the deposits"
    );
    while read("balance").await? != Some(held) {
        ensure!(
            start.elapsed() < took + Duration::from_secs(10),
            "the balance is not the deposits"
        );
        sleep(Duration::from_millis(50)).await;
    }
    println!(
        "{count} mints and redemptions in {took:.1?} and {} transactions, and the supply is the deposits",
        transactions.len()
    );
    println!(
        "Call to receipt in ms, as p50 / p99 / longest: {}",
        spread(waits)
    );
    println!("The server's CPU: {:.0?} each", cpu / count);
    Ok(())
}
