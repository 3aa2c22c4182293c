//! Many callers top up customers through the issuer's server, each with a call of its own. It fails
//! unless the supply has grown by just the deposits, though some calls are made twice.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use serde_json::json;
use tally_wallet::Keys;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{Setting, region, seed, server::Server, spread};

#[derive(clap::Args)]
pub struct Args {
    /// Top-ups a second.
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// The round trip to the gateways.
    #[arg(long, default_value_t = 70)]
    away_ms: u64,
    /// Make each as a mint and then a payment, as a release with no top-ups must.
    #[arg(long)]
    in_two_steps: bool,
}

pub async fn run(setting: &Setting<'_>, args: Args) -> Result<()> {
    let address = |it| Keys::new(&seed(it), &setting.network.keyring.network()).address();
    let customers = Vec::from_iter((1000..2000).map(|it| address(it).to_string()));
    let far = region::away(&setting.network, Duration::from_millis(args.away_ms)).await?;
    let server = Arc::new(Server::start(setting, &far, 0, &[]).await?);
    let supply = async || anyhow::Ok(server.call("supply", None).await?["supply"].as_u64());
    let (before, count) = (supply().await?, args.rate * args.seconds);
    let (start, mut calls, mut deposits) = (Instant::now(), JoinSet::new(), 0);
    for number in 0..count {
        let due = start + Duration::from_secs(number.into()) / args.rate;
        sleep_until(due).await;
        let (server, amount) = (server.clone(), 1 + u64::from(number) % 9973);
        let to = &customers[number as usize % customers.len()];
        let top_up = json!({"to": to, "amount": amount, "key": format!("deposit-{number}")});
        deposits += amount;
        calls.spawn(async move {
            let path = if args.in_two_steps {
                "payments"
            } else {
                "top-ups"
            };
            if args.in_two_steps {
                server
                    .call(
                        "mints",
                        Some(json!({"amount": amount, "key": format!("mint-{number}")})),
                    )
                    .await?;
            }
            let made = server.call(path, Some(top_up.clone())).await?;
            let waited = due.elapsed();
            if number % 100 == 0 {
                let again = server.call(path, Some(top_up)).await?;
                ensure!(
                    again["repeat"] == true && again["note"] == made["note"],
                    "{again}"
                );
            }
            Ok((waited, made["transaction"].to_string()))
        });
    }
    let made = calls
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let (took, cpu) = (start.elapsed(), server.cpu()?);
    let (waits, transactions): (Vec<_>, std::collections::HashSet<_>) = made.into_iter().unzip();
    ensure!(
        supply().await? == before.map(|it| it + deposits),
        "the supply is not the deposits"
    );
    ensure!(
        server.call("balance", None).await?["balance"] == 0,
        "the issuer has kept some"
    );
    println!(
        "{count} top-ups in {took:.1?} and {} transactions, and the supply is the deposits",
        transactions.len()
    );
    println!(
        "Call to receipt in ms, as p50 / p99 / longest: {}",
        spread(waits)
    );
    println!("The server's CPU: {:.0?} each", cpu / count);
    Ok(())
}
