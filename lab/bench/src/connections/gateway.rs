//! The gateway's process, seen from outside.

use std::time::Duration;

use anyhow::{Context, Result};
use sysinfo::System;
use tally_cluster::{LocalCluster, Reading};
use tally_node::{Peer, Role};

use crate::{cores::Cores, meter::totals};

pub(crate) struct Gateway<'a> {
    cluster: &'a LocalCluster,
    node: Peer,
    cores: Option<u16>,
}

#[derive(Clone, Copy)]
pub(crate) struct ProcessUsage {
    pub cpu: Duration,
    /// Resident now.
    pub bytes: u64,
}

impl ProcessUsage {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            cpu: self.cpu - earlier.cpu,
            ..self
        }
    }
}

impl<'a> Gateway<'a> {
    pub fn of(cluster: &'a LocalCluster, cores: Option<u16>) -> Self {
        let node = Peer::new(Role::Gateway, 0);
        Self {
            cluster,
            node,
            cores,
        }
    }

    /// Kills it first if it runs.
    pub fn start_afresh(&self) -> Result<()> {
        self.cluster.kill(self.node);
        let start = || self.cluster.start(self.node);
        match self.cores {
            Some(cores) => Cores::first(cores.into())?.confine(start),
            None => start(),
        }
    }

    pub fn usage(&self) -> Result<ProcessUsage> {
        const GONE: &str = "the gateway is not running";
        let pid = self.cluster.pid(self.node).context(GONE)?;
        let (cpu_ms, bytes) = totals(&mut System::new()?, pid).context(GONE)?;
        let cpu = Duration::from_millis(cpu_ms);
        Ok(ProcessUsage { cpu, bytes })
    }

    /// By its own count.
    pub async fn open_connections(&self) -> Result<u32> {
        let metrics = self.cluster.operator().metrics(self.node).await?;
        let count = Reading::parse(&metrics).get("connections");
        Ok(count.context("the gateway counts no connections")? as u32)
    }
}
