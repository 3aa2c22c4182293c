//! Settings, limits and timing.

use std::path::PathBuf;
use std::time::Duration;

use tally_timing::{ELECTION, HICCUP, SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND};

use crate::campaign::TURN;
use crate::{ReplicaIndex, ReplicaSet, Stash};

/// The longest payload that may be proposed.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 20;
/// Entries are read, sent and synced in groups of this size, or singly if they are longer.
pub(crate) const BATCH_BYTES: u64 = 1 << 20;
/// Every replica's index is below this.
pub const MAX_REPLICAS: u32 = 5;

/// Often enough that the gap between two is small beside a hiccup.
pub(crate) const HEARTBEAT: Duration = HICCUP.checked_div(4).unwrap();
/// A leader goes on for this long without a majority's answer, which rides out a hiccup at each
/// end of a slow link. A follower backs it for as long, unless a majority finds it silent.
pub(crate) const LEASE: Duration = HICCUP.saturating_mul(4);
/// After this long without word, a leader counts as gone: every follower has had its turn.
pub(crate) const LEADER_SILENCE: Duration = LEASE.saturating_add(TURN.saturating_mul(MAX_REPLICAS));
/// The deadline of a small call: a poll, a vote or a heartbeat.
pub(crate) const CALL_TIMEOUT: Duration = ELECTION;
/// The deadline for a batch of entries, to which an append adds [`time_to_send`].
pub(crate) const BATCH_TIMEOUT: Duration = SLOWEST_ANSWER.saturating_mul(10);

pub(crate) fn time_to_send(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64 / SLOWEST_BYTES_PER_SECOND)
}

#[derive(Clone)]
pub struct Config {
    /// Which replica this is.
    pub index: ReplicaIndex,
    /// The members of a log that no replica has begun. A log that has begun knows its own, which
    /// [`Consensus::want`](crate::Consensus::want) changes.
    pub members: ReplicaSet,
    /// Holds the log's index and checkpoints on their way in. It must be on the same file system
    /// as the machine's checkpoints.
    pub folder: PathBuf,
    /// How much log to keep before the checkpoint, so that a follower that was briefly away needs
    /// no checkpoint. The default is over two minutes at 15,000 transactions a second.
    pub retained_bytes: u64,
    pub stash: Stash,
}

impl Config {
    pub fn new(index: ReplicaIndex, members: ReplicaSet, folder: impl Into<PathBuf>) -> Self {
        Self {
            index,
            members,
            folder: folder.into(),
            stash: Stash::default(),
            retained_bytes: 1 << 30,
        }
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            (self.members | ReplicaSet::only(self.index)).is_valid()
                && self.index < MAX_REPLICAS
                && !self.members.is_empty(),
            "a log has at most {MAX_REPLICAS} replicas, numbered from 0"
        );
        Ok(())
    }
}
