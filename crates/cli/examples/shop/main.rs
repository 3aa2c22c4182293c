//! The shop of `docs/merchants.md` under load. It makes a request for each sale on either server of a
//! pair, and a phone pays it. The leader is killed after a third of the time, and started again after
//! two thirds. It fails unless every sale is booked, and both servers tell the same story.

mod books;
mod phones;
mod servers;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use serde_json::json;
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_node::{ProveMode, ProverConfig};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use self::{books::Books, phones::Phones, servers::Servers};

#[derive(Parser)]
struct Args {
    /// The `tally` program.
    tally: PathBuf,
    /// Sales a second.
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    #[arg(long, default_value_t = 45)]
    seconds: u32,
    /// What happens to the leader. One that is paused answers nothing, as if its machine had lost power.
    #[arg(long, value_enum, default_value = "kill")]
    fault: Fault,
    /// The share of the sales, in percent, that the shop refunds through either server.
    #[arg(long, default_value_t = 1)]
    refunds: usize,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Fault {
    Kill,
    Pause,
    None,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    // Each phone pays every five seconds.
    let phone_count = 5 * args.rate;
    let spec = NetworkSpec {
        funded: Some(phones::funding(phone_count)),
        allow_timer_proofs: true,
        prover: ProverConfig {
            slots: args.rate.clamp(32, tally_dispatch::MAX_SLOTS),
            mode: ProveMode::Hold,
        },
        ..NetworkSpec::default()
    };
    let cluster =
        LocalCluster::create(&args.tally, &dir.path().join("net"), Shape::default(), spec)?;
    cluster.start_all().await?;
    let sales = (args.rate * args.seconds) as usize;
    let (books, webhook) = Books::open(sales).await?;
    let servers = Arc::new(Servers::start(&args.tally, cluster.dir(), dir.path(), &webhook).await?);
    let phones = Arc::new(Phones::new(cluster.dir(), phone_count)?);
    let mut background = JoinSet::new();
    background.spawn(books.clone().follow_arrivals(servers.clone()));

    let (start, third) = (Instant::now(), Duration::from_secs(args.seconds.into()) / 3);
    let fault = async {
        if args.fault != Fault::None {
            sleep_until(start + third).await;
            servers
                .fail_leader_until(start + 2 * third, args.fault == Fault::Kill)
                .await?;
        }
        anyhow::Ok(())
    };
    let trade = async {
        let mut under_way = JoinSet::new();
        for sale in 0..sales {
            let due = start + Duration::from_secs(sale as u64) / args.rate;
            sleep_until(due).await;
            let is_refunded = sale % 100 < args.refunds;
            under_way.spawn(sell(
                sale,
                due,
                is_refunded,
                servers.clone(),
                phones.clone(),
                books.clone(),
            ));
        }
        under_way.join_all().await.into_iter().sum::<Result<u64>>()
    };
    let ((), takings) = tokio::try_join!(fault, trade)?;
    books.report(start, third);
    servers.check(sales, takings).await?;
    background.shutdown().await;
    Ok(())
}

/// Gives what the shop keeps of the sale.
async fn sell(
    sale: usize,
    due: Instant,
    is_refunded: bool,
    servers: Arc<Servers>,
    phones: Arc<Phones>,
    books: Arc<Books>,
) -> Result<u64> {
    let amount = 1 + sale as u64 % 97;
    let terms = json!({"amount": amount, "id": sale.to_string(), "expires_in": 900});
    let request = servers.call(sale, "v1/requests", Some(&terms)).await?;
    let tapped = Instant::now();
    let note = phones
        .pay(sale, request["uri"].as_str().unwrap_or_default())
        .await?;
    let booked = books
        .wait_until_booked(sale, [due, tapped, Instant::now()])
        .await?;
    ensure!(
        booked["note"] == json!(note)
            && booked["amount"] == amount
            && booked["underpaid"] == false
            && booked["late"] == false
            && booked["duplicate_of"].is_null(),
        "sale {sale} is booked as {booked}"
    );
    if is_refunded {
        servers
            .call(sale / 100, "v1/refunds", Some(&json!({"note": note})))
            .await?;
    }
    Ok(if is_refunded { 0 } else { amount })
}
