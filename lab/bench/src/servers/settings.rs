//! How the benchmark's own cluster differs from the shipped one, for a comparison.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_node::{Peer, Role};
use tally_protocol::Parameters;

use crate::{cores::Cores, workload::Count};

type ByRole = BTreeMap<Role, toml::Table>;

#[derive(Clone, clap::Args)]
#[group(conflicts_with = "cluster")]
pub struct Settings {
    /// The shortest time between blocks.
    #[arg(long, default_value_t = Parameters::DEFAULT_BLOCK_INTERVAL_MS)]
    block_interval_ms: u32,
    /// Change a role's setting, in TOML: --setting replica.resident_eras=4
    #[arg(long, value_name = "ROLE.KEY=VALUE", value_parser = by_role)]
    setting: Vec<ByRole>,
    /// Keep all of a role's processes on these cores, to narrow that stage: --pin gateway=0-1
    #[arg(long, value_name = "ROLE=CORES", value_parser = pin)]
    pin: Vec<(Role, Cores)>,
    /// How many gateways to run in each zone [default: as the workload says, or 2]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=64))]
    gateways: Option<u32>,
}

fn pin(text: &str) -> Result<(Role, Cores)> {
    let parts = text.split_once('=');
    let (role, cores) = parts.context("expected ROLE=CORES, such as gateway=0-1")?;
    Ok((role.parse()?, cores.parse()?))
}

fn by_role(text: &str) -> Result<ByRole> {
    toml::from_str(text).context("expected ROLE.KEY=VALUE, such as replica.resident_eras=4")
}

impl Settings {
    /// In all. The option outranks the number that a workload has `listed`.
    pub fn gateways(&self, zones: u32, listed: Option<Count>) -> u32 {
        let asked = self.gateways.map(|each| each * zones);
        (asked.or(listed.map(|it| it.0))).unwrap_or(Shape::default().gateways * zones)
    }

    /// Returns once they are ready.
    pub async fn start(&self, cluster: &LocalCluster, nodes: &[Peer]) -> Result<()> {
        for &node in nodes {
            self.pinned(node.role, || cluster.start(node))?;
        }
        cluster.wait_ready(nodes).await
    }

    /// Runs `start`, which spawns a process of that role.
    pub(super) fn pinned<T>(&self, role: Role, start: impl FnOnce() -> Result<T>) -> Result<T> {
        match self.pin.iter().rfind(|it| it.0 == role) {
            Some((_, cores)) => cores.confine(start),
            None => start(),
        }
    }

    pub fn spec(&self) -> NetworkSpec {
        NetworkSpec {
            block_interval_ms: self.block_interval_ms,
            settings: self.setting.clone().into_iter().flatten().collect(),
            ..NetworkSpec::default()
        }
    }
}
