//! The `[settings]` table of a scaler's `node.toml`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::machine::{Policy, Spike};

const MAX_NODES: u32 = 100_000;
const MAX_JOIN_TIME_S: f64 = 24.0 * 3600.0;
const MAX_ZONES: usize = 64;
const MAX_SURGE: f64 = 100.0;
const MAX_HEADROOM: f64 = 10.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    pub min_nodes: u32,
    pub max_nodes: u32,
    pub join_time_s: f64,
    pub headroom: f64,
    pub surge: f64,
    pub forecast: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub spikes: Vec<SpikeEntry>,
    /// Where a [`LocalPool`](crate::LocalPool) listens. It writes this itself.
    pub local_socket: Option<PathBuf>,
    pub commands: Option<Commands>,
}

/// Its times are in UTC, as in `2030-11-11T00:00:00Z`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpikeEntry {
    pub from: String,
    pub until: String,
    pub payments_per_s: u32,
}

/// Each is a program and its first arguments. It runs in the scaler's folder, with no shell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Commands {
    /// Is given node names, and starts those that do not exist.
    pub start: Vec<String>,
    /// Prints the name of every node that exists or is being made.
    pub list: Vec<String>,
    /// Is given node names, and stops those that exist.
    pub stop: Vec<String>,
}

impl Default for Settings {
    fn default() -> Self {
        let policy = Policy::default();
        Self {
            min_nodes: policy.min_nodes,
            max_nodes: policy.max_nodes,
            join_time_s: policy.join_time.as_secs_f64(),
            headroom: policy.headroom,
            surge: policy.surge,
            forecast: policy.forecast,
            zones: Vec::new(),
            spikes: Vec::new(),
            local_socket: None,
            commands: None,
        }
    }
}

impl Settings {
    pub fn spikes(&self) -> Result<Vec<Spike>> {
        let time = |text: &str| {
            let time = humantime::parse_rfc3339(text)
                .with_context(|| format!("{text:?} is not a time such as 2030-11-11T00:00:00Z"))?;
            anyhow::Ok(time.duration_since(UNIX_EPOCH)?)
        };
        let spike = |it: &SpikeEntry| {
            let (from, until) = (time(&it.from)?, time(&it.until)?);
            ensure!(from < until, "the spike from {} must end later", it.from);
            Ok(Spike {
                from,
                until,
                payments_per_s: it.payments_per_s.into(),
            })
        };
        self.spikes.iter().map(spike).collect()
    }

    pub fn policy(&self) -> Result<Policy> {
        let (min_nodes, max_nodes) = (self.min_nodes, self.max_nodes);
        ensure!(
            min_nodes <= max_nodes,
            "min_nodes ({min_nodes}) is above max_nodes ({max_nodes})"
        );
        ensure!(
            max_nodes <= MAX_NODES,
            "max_nodes may be at most {MAX_NODES}"
        );
        ensure!(
            (0.0..=MAX_JOIN_TIME_S).contains(&self.join_time_s),
            "join_time_s must be from 0 to {MAX_JOIN_TIME_S}"
        );
        ensure!(
            (0.0..=MAX_HEADROOM).contains(&self.headroom),
            "headroom must be from 0 to {MAX_HEADROOM}: it is a share, so 25% is 0.25"
        );
        ensure!(
            (1.0..=MAX_SURGE).contains(&self.surge),
            "surge must be from 1 to {MAX_SURGE}: it is a multiple of the load"
        );
        let names = BTreeSet::from_iter(self.zones.iter().filter(|it| !it.is_empty()));
        ensure!(
            names.len() == self.zones.len() && names.len() <= MAX_ZONES,
            "zones must be up to {MAX_ZONES} different names"
        );

        Ok(Policy {
            min_nodes,
            max_nodes,
            join_time: Duration::from_secs_f64(self.join_time_s),
            headroom: self.headroom,
            zones: self.zones.len().max(1) as u32,
            surge: self.surge,
            forecast: self.forecast,
        })
    }
}
