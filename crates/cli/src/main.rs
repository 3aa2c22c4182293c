//! The `tally` program: one subcommand for each role and tool.

#[macro_use(eprint, println)]
extern crate anstream;

/// Unlike the standard one, it neither waits nor panics if standard error is full or closed.
macro_rules! eprintln {
    () => { eprintln!("") };
    ($($line:tt)+) => { tally_node::logs::say(format_args!($($line)+)) };
}

mod balancers;
mod control;
mod credential;
mod demo;
mod export;
mod following;
mod init;
mod look_up;
mod network;
mod notices;
mod page;
mod process;
mod replace;
mod replicas;
mod serve;
mod status;
mod tier;
mod up;
mod upgrade;
mod wallet;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tally_node::{Role, logs};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A payments ledger on the edge-execution design.
#[derive(Parser)]
#[command(name = "tally", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a network in a scratch folder, pay, cheat, kill the leader, audit and clean up.
    Demo,
    /// Run a whole network on this machine until Ctrl-C, keeping its data.
    Up(up::Args),
    /// Make a network: genesis, keys and a folder for each node.
    Init(init::Args),
    /// Run a replica, which orders, stores and serves the ledger.
    Replica(serve::Args),
    /// Hold an account: pay, claim, restore and more.
    Wallet(wallet::Args),
    /// Check a payment's receipt.
    #[command(subcommand)]
    Receipt(wallet::receipt::Command),
    /// Print which of many addresses get a payment in each block, to wake their phones by push.
    Notices(notices::Args),
    /// Run a gateway, the server that wallets speak to.
    Gateway(serve::Args),
    /// Run a mirror, which copies the ledger and answers the reads of its zone's gateways.
    Mirror(serve::Args),
    /// Run a dispatcher, which shares proving jobs among the provers.
    Dispatcher(serve::Args),
    /// Run a prover.
    Prover {
        #[command(flatten)]
        node: serve::Args,
        #[command(flatten)]
        prover: tally_prover::ProverArgs,
    },
    /// Run the scaler, which sizes the proving pool to the load.
    Scaler(serve::Args),
    /// Run the dispatcher's and the scaler's logic in virtual time, and compare policies.
    #[cfg(feature = "lab")]
    PoolSim(tally_pool_sim::Args),
    /// Run a workload of real wallets against a real cluster, and audit the result.
    #[cfg(feature = "lab")]
    Bench(Box<tally_bench::Args>),
    /// Measure the ledger alone, with proved transactions sent through the gateways.
    #[cfg(feature = "lab")]
    BenchLedger(tally_bench::ledger::Args),
    /// Measure one gateway under many TLS connections that all arrive at once.
    #[cfg(feature = "lab")]
    BenchConnections(tally_bench::connections::Args),
    /// Measure how many cold phones' payments one gateway can carry.
    #[cfg(feature = "lab")]
    BenchGateway(tally_bench::gateway::Args),
    /// Holds phones' connections for `tally bench`.
    #[cfg(feature = "lab")]
    #[command(hide = true)]
    BenchPhones { pace_ms: u32 },
    /// Show what every node of a network is doing.
    Status(status::Args),
    /// Move a running network to this program's version of the protocol.
    Upgrade(upgrade::Args),
    /// Replay the chain from genesis, and recheck every proof, account, nullifier and root.
    Audit(tally_audit::Args),
    /// Print the ledger's transactions and blocks as lines of JSON.
    Export(export::Args),
    /// Serve a network's read-only live page.
    Page(page::Args),
    /// Show a block, checked against its block proof.
    Block(look_up::BlockArgs),
    /// Show what the ledger holds of an account, or a checked proof that it holds nothing.
    Account(look_up::AccountArgs),
    /// Show whether a note is spent, with a checked proof either way.
    Nullifier(look_up::NullifierArgs),
    /// Find a payment, a transaction or a block of the last 31 days by its id.
    Find(look_up::FindArgs),
    /// Issue, list, revoke and replace keys, and renew certificates.
    Credential(credential::Args),
    /// Add, remove or move replicas of a running network.
    Replicas(replicas::Args),
    /// Give each zone's gateways a new shared key, for phones that reach them through one load balancer.
    Balancers(balancers::Args),
    /// Freeze an account, cap the supply, or ask for a permit to open an account.
    Control(control::Args),
    /// Set caps on balances and on daily spending, and fees.
    Tier(tier::Args),
    /// Save, check and restore backups of a replica's data.
    Backup(tally_backup::Args),
    /// Rehearse a restore on this machine, under new keys that the real network does not trust.
    Drill(tally_backup::drill::Args),
}

impl Command {
    /// A server's tasks only move bytes, and its heavy work has threads of its own. Spare threads
    /// here would be woken for every message: see `journal/lean-sessions.md`.
    fn threads(&self, cores: usize) -> usize {
        match self {
            Self::Dispatcher(_) | Self::Scaler(_) => 1,
            Self::Prover { prover, .. } if !prover.host => 1,
            Self::Wallet(_) | Self::Notices(_) => cores.min(2),
            Self::Gateway(_) | Self::Mirror(_) => cores.min(4),
            // On fewer, a heartbeat waits for every batch that came before it, and the leader is deposed.
            Self::Replica(_) => 4,
            _ => cores,
        }
    }
}

async fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo => demo::run().await,
        Command::Drill(args) => tally_backup::drill::run(args).await,
        Command::Up(args) => up::run(args).await,
        Command::Init(args) => init::run(args),
        Command::Replica(args) => serve::run(Role::Replica, args, tally_replica::run).await,
        Command::Wallet(args) => wallet::run(args).await,
        Command::Receipt(command) => wallet::receipt::run(command).await,
        Command::Notices(args) => notices::run(args).await,
        Command::Mirror(args) => serve::run(Role::Mirror, args, tally_replica::mirror::run).await,
        Command::Gateway(args) => serve::run(Role::Gateway, args, tally_gateway::run).await,
        Command::Dispatcher(args) => serve::run(Role::Dispatcher, args, tally_dispatch::run).await,
        Command::Prover { node, prover } => {
            let run = async |folder, shutdown| tally_prover::run(prover, folder, shutdown).await;
            serve::run(Role::Prover, node, run).await
        }
        Command::Scaler(args) => serve::run(Role::Scaler, args, tally_scaler::run).await,
        #[cfg(feature = "lab")]
        Command::PoolSim(args) => tally_pool_sim::run(args),
        #[cfg(feature = "lab")]
        Command::Bench(args) => tally_bench::run(*args, process::shutdown_token()?).await,
        #[cfg(feature = "lab")]
        Command::BenchLedger(args) => {
            tally_bench::ledger::run(args, process::shutdown_token()?).await
        }
        #[cfg(feature = "lab")]
        Command::BenchConnections(args) => {
            tally_bench::connections::run(args, process::shutdown_token()?).await
        }
        #[cfg(feature = "lab")]
        Command::BenchGateway(args) => {
            tally_bench::gateway::run(args, process::shutdown_token()?).await
        }
        #[cfg(feature = "lab")]
        Command::BenchPhones { pace_ms } => tally_bench::phones::run(pace_ms).await,
        Command::Status(args) => status::run(args).await,
        Command::Replicas(args) => replicas::run(args).await,
        Command::Balancers(args) => balancers::run(&args).await,
        Command::Control(args) => control::run(args).await,
        Command::Tier(args) => tier::run(args).await,
        Command::Upgrade(args) => upgrade::run(args).await,
        Command::Audit(args) => tally_audit::run(args).await,
        Command::Export(args) => export::run(args).await,
        Command::Page(args) => page::run(args).await,
        Command::Block(args) => look_up::block(args).await,
        Command::Account(args) => look_up::account(args).await,
        Command::Nullifier(args) => look_up::nullifier(args).await,
        Command::Find(args) => look_up::find(args).await,
        Command::Backup(args) => tally_backup::run(args).await,
        Command::Credential(args) => credential::run(args).await,
    }
}

fn main() {
    let command = Cli::parse().command;
    process::raise_open_file_limit();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let code = match process::block_on(command.threads(cores), run(command)) {
        Ok(()) => 0,
        Err(error) => {
            logs::say(format_args!("error: {error:#}"));
            1
        }
    };
    logs::flush();
    process::exit(code)
}

#[test]
fn a_replica_on_one_core_has_the_threads_of_one_on_many() {
    let replica = Cli::parse_from(["tally", "replica", "--dir=folder"]).command;
    assert_eq!(replica.threads(1), replica.threads(32));
}
