//! What a replica knows about its own part in the cluster.

use crate::ReplicaSet;

/// A replica's number, from 0.
pub type ReplicaIndex = u32;

/// How far a replica is through the rejoin gate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Display)]
#[display(rename_all = "lowercase")]
pub enum Phase {
    /// Asking the others what it may have forgotten, and handling no Raft traffic.
    #[default]
    Silent,
    /// Following a leader without a vote, until its log has caught up.
    Held,
    /// Catching up from a peer, because there is no leader.
    Copying,
    /// A full member.
    Open,
}

/// Changes only when one of its fields does, so it is cheap to watch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub phase: Phase,
    /// The replicas whose answer or log the gate is waiting for.
    pub waiting_for: Vec<ReplicaIndex>,
    /// As of the newest change that is known to be committed.
    pub voters: ReplicaSet,
    /// Those, and the voters of any later change in the log.
    pub possible_voters: ReplicaSet,
    /// All that the log may still need to hear from, or sends to.
    pub members: ReplicaSet,
    pub term: u64,
    pub leader: Option<ReplicaIndex>,
    /// This replica leads `term`, and its machine has settled every entry of earlier terms.
    pub leading: bool,
    /// The gate is open, and the machine holds everything that was committed before the start.
    pub caught_up: bool,
    /// How much of peers' checkpoints has arrived since the start, without what came twice.
    pub fetched_bytes: u64,
    /// Damage that was repaired at the start, which an operator should hear of.
    pub alarms: Vec<String>,
}

/// Figures that change with every entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Entries appended since the log began, purged ones included.
    pub appended: u64,
    /// How many of those are known to be committed.
    pub committed: u64,
    /// How many of those have left the log, because a checkpoint covers them.
    pub purged: u64,
}
