//! How the benchmark's own cluster differs from the shipped one, for a comparison.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tally_cluster::NetworkSpec;
use tally_node::Role;
use tally_protocol::Parameters;

type ByRole = BTreeMap<Role, toml::Table>;

#[derive(clap::Args)]
#[group(conflicts_with = "cluster")]
pub struct Settings {
    /// The shortest time between blocks.
    #[arg(long, default_value_t = Parameters::DEFAULT_BLOCK_INTERVAL_MS)]
    block_interval_ms: u32,
    /// Change a role's setting, in TOML: --setting replica.resident_eras=4
    #[arg(long, value_name = "ROLE.KEY=VALUE", value_parser = by_role)]
    setting: Vec<ByRole>,
}

fn by_role(text: &str) -> Result<ByRole> {
    toml::from_str(text).context("expected ROLE.KEY=VALUE, such as replica.resident_eras=4")
}

impl Settings {
    pub fn spec(&self) -> NetworkSpec {
        NetworkSpec {
            block_interval_ms: self.block_interval_ms,
            settings: self.setting.clone().into_iter().flatten().collect(),
            ..NetworkSpec::default()
        }
    }
}
