//! `tally bench-gateway`: one gateway under cold payments, at rising rates.
//!
//! A phone spends several times what its gateway does on a payment. So real wallets build and seal
//! every payment before the run, and the receipts are checked after it. All servers are the real ones.

mod payments;
mod sender;
mod summary;

use std::{
    collections::BTreeMap,
    net::ToSocketAddrs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tally_node::{Peer, Role, files};
use tally_timing::PROOF;
use tokio::{
    task::{block_in_place, spawn_blocking},
    time::sleep_until,
};
use tokio_util::sync::CancellationToken;

use self::{payments::Payment, summary::Summary};
use crate::{
    Accounts,
    cores::Cores,
    history::Growth,
    meter::{GENERATOR, Meter},
    servers::{Servers, Settings},
    setup,
    workload::Workload,
};

/// The others only stand by for it.
const LOADED: Peer = Peer::new(Role::Gateway, 0);
/// The start of each step, in which the pipeline fills, is not measured.
const SETTLING: Duration = Duration::from_secs(1);
const RATE_PER_SENDER: u32 = 20_000;
/// The pool can prove this many times the highest rate.
const POOL_ROOM: f64 = 1.5;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write summary.json.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The payments a second of each step.
    #[arg(long, value_delimiter = ',', default_value = "10000,20000,40000,60000", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rates: Vec<u32>,
    /// The length of each step.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..=60))]
    seconds: u32,
    /// Keep the loaded gateway on these cores, such as 0-7.
    #[arg(long)]
    cores: Option<Cores>,
    /// Each has its own key and connections.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1000))]
    provers: u32,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    growth: Growth,
}

pub async fn run(args: Args, interrupted: CancellationToken) -> Result<()> {
    let run = interrupted.run_until_cancelled(args.measure());
    let summary = run.await.context("interrupted")??;
    files::write_json(&args.out.join("summary.json"), &summary)?;
    println!("{summary}");
    ensure!(summary.wrong_answers == 0, "some answers were wrong");
    Ok(())
}

impl Args {
    fn step(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    /// When each payment is due.
    fn schedule(&self) -> Vec<Duration> {
        let of_step = |(step, &rate): (u32, &u32)| {
            let due = move |it| self.step() * step + Duration::from_secs(it) / rate;
            (0..u64::from(rate * self.seconds)).map(due)
        };
        (0..).zip(&self.rates).flat_map(of_step).collect()
    }

    fn highest_rate(&self) -> u32 {
        self.rates.iter().copied().max().unwrap_or(1)
    }

    /// Only the size of its pool matters.
    fn workload(&self) -> Result<Workload> {
        let slots = f64::from(self.highest_rate()) * PROOF.as_secs_f64() * POOL_ROOM;
        let (count, slots) = (self.provers, (slots / f64::from(self.provers)).ceil());
        let pool = format!("provers = [{count}, {count}, {count}]\nslots_per_prover = {slots}");
        let text = format!("seed = 1\nwallets = 2000\nrate = [[0, 1], [1, 1]]\n{pool}");
        Workload::parse(&text, &[])
    }

    async fn measure(&self) -> Result<Summary> {
        let (schedule, accounts) = (self.schedule(), Accounts::generate());
        let (scratch, workload) = (setup::scratch_folder(&self.out)?, self.workload()?);
        let (dir, funded) = (scratch.path(), accounts.funded(schedule.len() as u64));
        let servers = Servers::start(&workload, dir, funded, &self.settings, &self.growth).await?;
        if let Some(cores) = &self.cores {
            servers.cluster.kill(LOADED);
            cores.confine(|| servers.cluster.start(LOADED))?;
            servers.cluster.wait_ready(&[LOADED]).await?;
        }
        let network = servers.cluster.client_file();
        let address = network.gateways[0].to_socket_addrs()?.next();
        let address = address.context("the gateway has no address")?;

        let tip = servers.cluster.operator().reader()?.tip().await?;
        let (start, payments) =
            block_in_place(|| payments::prepare(&network, &accounts, tip.clock_ms, &schedule))?;
        let mut shares: Vec<Vec<Payment>> = Vec::new();
        let senders = self.highest_rate().div_ceil(RATE_PER_SENDER) as usize;
        shares.resize_with(senders, Vec::new);
        (payments.into_iter().enumerate()).for_each(|(index, it)| shares[index % senders].push(it));
        let send = |share| spawn_blocking(move || sender::run(address, start, share));
        let running = Vec::from_iter(shares.into_iter().map(send));

        let nodes = servers.cluster.pids().into_iter();
        let nodes = nodes.filter(|&(node, _)| node == LOADED || node.role != Role::Gateway);
        let mut processes = Vec::from_iter(nodes.map(|(node, pid)| (node.role.name(), pid)));
        processes.push((GENERATOR, std::process::id()));
        let cpu_ms = self.cpu_by_step(start, &processes).await?;
        let mut payments = Vec::new();
        for sender in running {
            payments.extend(sender.await??);
        }
        let crashes = servers.crashes();
        ensure!(crashes.is_empty(), "{}", crashes.join("; "));
        drop(servers);
        let summarize = || Summary::new(self, &network.keyring, &payments, cpu_ms);
        Ok(block_in_place(summarize))
    }

    /// In ms, by role.
    async fn cpu_by_step(
        &self,
        start: Instant,
        processes: &[(&str, u32)],
    ) -> Result<Vec<BTreeMap<String, u64>>> {
        let (mut meter, mut steps) = (Meter::new()?, Vec::new());
        for (step, rate) in (0..).zip(&self.rates) {
            sleep_until((start + self.step() * step + SETTLING).into()).await;
            eprintln!("measuring {rate} a second");
            meter.look(processes.iter().copied());
            sleep_until((start + self.step() * (step + 1)).into()).await;
            steps.push(meter.look(processes.iter().copied()).0);
        }
        Ok(steps)
    }
}
