//! A payments company's back end under load, on a local network with timed proofs. Each job calls
//! only what a user calls, so it can be pointed at any release's `tally`.

mod export;
mod notices;
mod payers;
mod region;
mod sales;
mod server;
mod supply;
mod top_ups;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use clap::Parser;
use tally_cluster::{Funded, LocalCluster, NetworkSpec, Shape};
use tally_node::{ClientFile, ProveMode, ProverConfig};
use tally_wallet::Seed;

#[derive(Parser)]
struct Args {
    /// The `tally` program.
    tally: PathBuf,
    #[command(subcommand)]
    job: Job,
}

#[derive(clap::Subcommand)]
enum Job {
    /// One account takes sales and pays out at once.
    Sales(sales::Args),
    /// Push notices for a long list.
    Notices(notices::Args),
    /// The issuer tops up customers.
    TopUps(top_ups::Args),
    /// The issuer mints and redeems.
    Supply(supply::Args),
    /// The operator exports the ledger.
    Export(export::Args),
}

/// The accounts from 1 on have money, and 0 is the issuer.
const FUNDED: u64 = 256;

fn seed(account: u64) -> Seed {
    let mut bytes = [7; 32];
    bytes[..8].copy_from_slice(&account.to_le_bytes());
    Seed::from_bytes(bytes)
}

/// Ids and keys are in no order, as a shop's random ones are. That is the worst case for the wallet's file.
fn id_of(number: usize) -> String {
    let scattered = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!("{scattered:016x}-{number}")
}

struct Setting<'a> {
    tally: &'a Path,
    dir: &'a Path,
    network: ClientFile,
}

impl Setting<'_> {
    /// Other people's transactions, each with one note.
    fn crowd(&self, rate: u32, seconds: u32) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(self.tally);
        command.current_dir(self.dir).kill_on_drop(true);
        command.args([
            "bench-ledger",
            "--cluster",
            "net/operator",
            "--out",
            "crowd",
        ]);
        for (name, value) in [
            ("--rate", rate),
            ("--accounts", 2 * rate),
            ("--seconds", seconds),
        ] {
            command.arg(name).arg(value.to_string());
        }
        command
    }
}

/// As "p50 / p99 / longest", in ms.
fn spread(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let at = |share: usize| waits.get(waits.len().saturating_sub(1) * share / 100);
    let cells = [50, 99, 100].map(|it| at(it).map_or(0, Duration::as_millis).to_string());
    cells.join(" / ")
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let spec = NetworkSpec {
        // A crowd needs the issuer's key in the operator's folder.
        issuer: matches!(args.job, Job::TopUps(_) | Job::Supply(_)).then(|| seed(0).first_owner()),
        funded: Some(Funded::new(FUNDED, 1 << 40, |it| {
            seed(it + 1).first_owner()
        })),
        allow_timer_proofs: true,
        prover: ProverConfig {
            slots: 256,
            mode: ProveMode::Hold,
        },
        ..NetworkSpec::default()
    };
    let cluster =
        LocalCluster::create(&args.tally, &dir.path().join("net"), Shape::default(), spec)?;
    cluster.start_all().await?;
    let setting = Setting {
        tally: &args.tally.canonicalize()?,
        dir: dir.path(),
        network: ClientFile::read(&cluster.dir().join("client.json"))?,
    };
    match args.job {
        Job::Sales(args) => sales::run(&setting, args).await,
        Job::Notices(args) => notices::run(&setting, args).await,
        Job::Supply(args) => supply::run(&setting, args).await,
        Job::Export(args) => export::run(&setting, args).await,
        Job::TopUps(args) => top_ups::run(&setting, args).await,
    }
}
