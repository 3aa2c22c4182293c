//! `tally bench-connections`: one gateway, and a crowd of wallets that each have their own TLS
//! connection to it, made by the wallet's own client.

mod bystander;
mod crowd;
mod gateway;
mod summary;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_node::files;
use tokio_util::sync::CancellationToken;

use self::{
    bystander::Bystander,
    crowd::Crowd,
    gateway::Gateway,
    summary::{Hold, Rush, Summary},
};

/// How often every wallet hangs up and dials again, which shows memory that is not given back.
const REDIALS: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The limit on open files, and the range of local ports, must be above this.
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..50_000))]
    connections: u32,
    /// How long the connections are held idle, and again while they watch their mailboxes.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Keep the gateway on this many cores. Otherwise the crowd, whose side of a handshake costs
    /// more, sets the pace.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    gateway_cores: Option<u16>,
    /// The wallets are phones that listen in the background from the start. Otherwise they are back
    /// ends, which ping every second.
    #[arg(long)]
    background: bool,
    /// Where to write summary.json.
    #[arg(long)]
    out: PathBuf,
}

pub async fn run(args: Args, interrupted: CancellationToken) -> Result<()> {
    let scratch = crate::setup::scratch_folder(&args.out)?;
    let shape = Shape {
        gateways: 1,
        provers: 1,
        ..Shape::default()
    };
    let (program, dir) = (std::env::current_exe()?, scratch.path().join("network"));
    let cluster = LocalCluster::create(&program, &dir, shape, NetworkSpec::default())?;
    let summary = interrupted
        .run_until_cancelled(measure(&args, &cluster))
        .await;
    if let Some(exit) = cluster.unordered_exits().first() {
        bail!("{exit}");
    }
    let summary = summary.context("interrupted")??;
    files::write_json(&args.out.join("summary.json"), &summary)?;
    println!("{summary}");
    ensure!(summary.all_were_held(), "the gateway dropped connections");
    Ok(())
}

async fn measure(args: &Args, cluster: &LocalCluster) -> Result<Summary> {
    let gateway = Gateway::of(cluster, args.gateway_cores);
    gateway.start_afresh()?;
    cluster.start_all().await?;
    let network = cluster.client_file();
    let mut run = Run {
        gateway,
        bystander: Bystander::start(&network)?,
        hold_for: Duration::from_secs(args.seconds),
    };
    let empty_bytes = run.gateway.usage()?.bytes;
    let dial = || Crowd::dial(&network, args.connections, args.background);

    let (mut crowd, connect) = run.rush(dial).await?;
    let idle = run.hold(&crowd).await?;
    crowd.watch_mailboxes();
    let watching = run.hold(&crowd).await?;
    let (mut crowd, restart) = run.restart(crowd).await?;
    let mut redials = Vec::new();
    for _ in 0..REDIALS {
        drop(crowd);
        let redial;
        (crowd, redial) = run.rush(dial).await?;
        crowd.watch_mailboxes();
        redials.push(redial);
    }
    Ok(Summary {
        connections: args.connections,
        empty_bytes,
        connect,
        idle,
        watching,
        restart,
        redials,
        last: run.hold(&crowd).await?,
    })
}

struct Run<'a> {
    gateway: Gateway<'a>,
    bystander: Bystander,
    hold_for: Duration,
}

impl Run<'_> {
    async fn rush(&mut self, dial: impl FnOnce() -> Result<Crowd>) -> Result<(Crowd, Rush)> {
        self.bystander.take_longest_wait().await?;
        self.time_rush(dial).await
    }

    async fn time_rush(&mut self, dial: impl FnOnce() -> Result<Crowd>) -> Result<(Crowd, Rush)> {
        let (before, began) = (self.gateway.usage()?, Instant::now());
        let crowd = dial()?;
        let waits = crowd.all_served(began).await?;
        let usage = self.gateway.usage()?.since(before);
        let bystander = self.bystander.take_longest_wait().await?;
        Ok((crowd, Rush::new(waits, bystander, usage)))
    }

    async fn restart(&mut self, crowd: Crowd) -> Result<(Crowd, Rush)> {
        self.bystander.take_longest_wait().await?;
        self.gateway.start_afresh()?;
        self.time_rush(|| Ok(crowd)).await
    }

    async fn hold(&self, crowd: &Crowd) -> Result<Hold> {
        let before = self.gateway.usage()?;
        tokio::time::sleep(self.hold_for).await;
        let usage = self.gateway.usage()?.since(before);
        // The bystander has one connection, and for moments a second.
        let open = self.gateway.open_connections().await?.saturating_sub(1);
        Ok(Hold {
            open: open.min(crowd.connected()),
            failed_polls: crowd.take_failed_polls(),
            gateway_cores: usage.cpu.div_duration_f64(self.hold_for),
            gateway_bytes: usage.bytes,
        })
    }
}
