//! One `[[fault]]` of a workload.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_node::Role;

use super::{Amount, Share, Zones};

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Amount,
    #[serde(rename = "role")]
    pub target: Target,
    pub action: Action,
    pub share: Option<Share>,
    pub for_s: Option<Amount>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Leader,
    Follower,
    FrontDoor,
    Coordinator,
    Mirror,
    Provers,
    /// Every server and prover in the leader's zone.
    Zone,
    /// Every process at once. A file cannot name it: only `--blackouts` does.
    #[serde(skip_deserializing)]
    Everything,
    /// The nodes that `--faults` names.
    #[serde(skip_deserializing)]
    Named,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    Partition,
    WipeDisk,
    OldDisk,
    Slow,
    SlowLink,
    CutFromLeader,
}

impl Target {
    pub(crate) fn server_role(self) -> Option<Role> {
        match self {
            Self::Leader | Self::Follower => Some(Role::Replica),
            Self::FrontDoor => Some(Role::Gateway),
            Self::Mirror => Some(Role::Mirror),
            Self::Coordinator => Some(Role::Dispatcher),
            Self::Provers | Self::Zone | Self::Everything | Self::Named => None,
        }
    }
}

impl Fault {
    /// The role whose links to other servers need a proxy for this fault, if any does.
    pub(crate) fn role_to_proxy(&self) -> Option<Role> {
        match (self.target, self.action) {
            (Target::Provers, Action::SlowLink) => Some(Role::Prover),
            (_, Action::Partition | Action::SlowLink) => self.target.server_role(),
            (_, Action::CutFromLeader) => Some(Role::Replica),
            _ => None,
        }
    }

    pub(super) fn check(&self, zones: Zones) -> Result<()> {
        if self.target == Target::Zone {
            use Action::*;
            ensure!(zones.count() > 1, "a fault of a `zone` needs `zone_rtt_ms`");
            ensure!(
                matches!(self.action, Kill | Pause | Partition | Slow | SlowLink),
                "a `zone` can meet `kill`, `pause`, `partition`, `slow` or `slow_link`"
            );
        }
        ensure!(
            self.target == Target::Provers || self.share.is_none_or(|share| share.0 == 1.0),
            "`share` is only for `provers`"
        );
        Ok(())
    }
}
