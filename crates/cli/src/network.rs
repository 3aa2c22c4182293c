//! The argument that names a network to a command that has no folder of its own.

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
