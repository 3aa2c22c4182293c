//! The arguments that name a network.

use std::path::PathBuf;

use anyhow::Result;
use tally_node::ClientFile;

#[derive(clap::Args)]
pub struct NetworkArg {
    /// The network's client.json, or the folder that holds it. Every answer is checked against it,
    /// so take it from the operator.
    #[arg(
        long,
        visible_alias = "dir",
        env = "TALLY_NETWORK",
        value_name = "PATH"
    )]
    network: PathBuf,
}

impl NetworkArg {
    pub fn read(&self) -> Result<ClientFile> {
        ClientFile::read(&self.network)
    }
}

/// For a group of the operator's commands.
#[derive(clap::Args)]
pub struct OperatorArgs<C: clap::Subcommand> {
    /// The network's folder, or the operator's.
    #[arg(long, global = true, default_value = ".")]
    pub dir: PathBuf,
    #[command(subcommand)]
    pub command: C,
}
