//! Whatever starts, lists and stops nodes.

mod commands;
pub(crate) mod socket;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::machine::NodeId;
use crate::{Commands, Settings};

/// A provider only places an order. It does not wait for the node to boot.
const TIMEOUT: Duration = Duration::from_secs(120);
/// The most bytes read from a provider.
const MAX_ANSWER_BYTES: u64 = 16 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Start(Vec<NodeId>),
    List,
    Stop(Vec<NodeId>),
}

#[derive(Clone)]
pub(crate) enum Provider {
    Local {
        socket: PathBuf,
    },
    Commands {
        commands: Commands,
        dir: PathBuf,
        zones: Vec<String>,
    },
}

impl Provider {
    pub fn new(settings: &Settings, dir: &Path) -> Result<Self> {
        match (settings.local_socket.clone(), settings.commands.clone()) {
            (Some(socket), None) => Ok(Self::Local { socket }),
            (None, Some(commands)) => {
                let Commands { start, list, stop } = &commands;
                for (name, command) in [("start", start), ("list", list), ("stop", stop)] {
                    ensure!(!command.is_empty(), "the {name} command names no program");
                }
                Ok(Self::Commands {
                    commands,
                    dir: dir.to_owned(),
                    zones: settings.zones.clone(),
                })
            }
            (None, None) => bail!(
                "the scaler has no way to start nodes: give its node.toml a [settings.commands] \
                 table with start, list and stop (see docs/scaling.md)"
            ),
            (Some(_), Some(_)) => bail!("set either local_socket or [settings.commands], not both"),
        }
    }

    /// Cloud APIs limit how often they may be asked.
    pub fn listing_interval(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Local { .. } => 1,
            Self::Commands { .. } => 5,
        })
    }

    /// Returns the nodes for [`Request::List`], and none otherwise.
    pub async fn call(&self, request: Request) -> Result<Vec<NodeId>> {
        let call = async {
            match self {
                Self::Local { socket } => socket::call(socket, &request).await,
                Self::Commands {
                    commands,
                    dir,
                    zones,
                } => commands::call(commands, dir, zones, &request).await,
            }
        };
        let answer = tokio::time::timeout(TIMEOUT, call).await;
        answer.with_context(|| format!("the provider did not answer in {TIMEOUT:?}"))?
    }
}
