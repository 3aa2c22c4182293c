//! The `[settings]` table of a scaler's `node.toml`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::machine::Policy;

const MAX_NODES: u32 = 100_000;
const MAX_JOIN_TIME_S: f64 = 24.0 * 3600.0;
const MAX_HEADROOM: f64 = 10.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    pub min_nodes: u32,
    pub max_nodes: u32,
    pub join_time_s: f64,
    pub headroom: f64,
    pub forecast: bool,
    /// Where a [`LocalPool`](crate::LocalPool) listens. It writes this itself.
    pub local_socket: Option<PathBuf>,
    pub commands: Option<Commands>,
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
            forecast: policy.forecast,
            local_socket: None,
            commands: None,
        }
    }
}

impl Settings {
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

        Ok(Policy {
            min_nodes,
            max_nodes,
            join_time: Duration::from_secs_f64(self.join_time_s),
            headroom: self.headroom,
            forecast: self.forecast,
        })
    }
}
