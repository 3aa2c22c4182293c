//! The arguments that name a network.

use std::path::PathBuf;

use anyhow::Result;
use tally_cluster::{Operator, Turn};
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
    #[command(flatten)]
    pub folder: OperatorFolder,
    #[command(subcommand)]
    pub command: C,
}

#[derive(clap::Args)]
pub struct OperatorFolder {
    /// The network's folder, or the operator's.
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    /// Go on although this node is silent, stolen or unknown here. Its status is not asked, and if
    /// it runs, it may be shut out.
    #[arg(long, global = true, value_name = "NODE")]
    without: Vec<String>,
}

impl OperatorFolder {
    pub fn open(&self) -> Result<Operator> {
        Ok(Operator::open(&self.dir)?.without(self.without.clone()))
    }

    pub fn open_in_turn(&self) -> Result<(Operator, Turn)> {
        let (operator, turn) = Operator::open_in_turn(&self.dir)?;
        Ok((operator.without(self.without.clone()), turn))
    }
}
