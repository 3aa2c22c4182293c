//! The `tally` program: one subcommand for each role and tool.

mod init;
mod process;
mod serve;
mod status;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tally_node::Role;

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
    /// Make a network: genesis, keys and a folder for each node.
    Init(init::Args),
    /// Run a dispatcher, which shares proving jobs among the provers.
    Dispatcher(serve::Args),
    /// Run a prover.
    Prover {
        #[command(flatten)]
        node: serve::Args,
        #[command(flatten)]
        prover: tally_prover::ProverArgs,
    },
    /// Show what every node of a network is doing.
    Status(status::Args),
    /// Check that a node's folder can be opened.
    Check(serve::Args),
}

async fn run(command: Command) -> Result<()> {
    match command {
        Command::Init(args) => init::run(args),
        Command::Dispatcher(args) => serve::run(Role::Dispatcher, args, tally_dispatch::run).await,
        Command::Prover { node, prover } => {
            let run =
                async |folder, shutdown| tally_prover::run_with(prover, folder, shutdown).await;
            serve::run(Role::Prover, node, run).await
        }
        Command::Status(args) => status::run(args).await,
        Command::Check(args) => serve::run(Role::Replica, args, async |_, _| Ok(())).await,
    }
}

fn main() -> ExitCode {
    let command = Cli::parse().command;
    process::raise_open_file_limit();
    match process::block_on(run(command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
