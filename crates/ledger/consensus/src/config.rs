//! Settings, limits and timing.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tally_timing::{ELECTION, HICCUP, SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND};

use crate::campaign::TURN;
use crate::{Checkpoint, Position, ReplicaIndex, ReplicaSet, Stash};

/// The longest payload that may be proposed.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 20;
/// Entries are read, sent and synced in groups of this size, or singly if they are longer.
pub(crate) const BATCH_BYTES: u64 = 1 << 20;
/// This much takes 10 ms on a link of 100 Mbit/s.
pub(crate) const CATCH_UP_BYTES: u64 = 128 << 10;
/// So much log is applied in about a second, and is worth keeping however small the state.
const QUICKLY_APPLIED_BYTES: u64 = 64 << 20;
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

/// A longer log before `checkpoint` than the checkpoint itself would take a follower longer to fetch,
/// and several times longer to apply.
pub(crate) fn log_worth_keeping(checkpoint: &Checkpoint) -> u64 {
    (checkpoint.bytes().unwrap_or(u64::MAX)).max(QUICKLY_APPLIED_BYTES)
}

#[derive(Clone)]
pub struct Config {
    /// Which replica this is.
    pub index: ReplicaIndex,
    /// The members of a log that no replica has begun. A log that has begun knows its own, which
    /// [`Consensus::want`](crate::Consensus::want) changes.
    pub members: ReplicaSet,
    /// Whom the application now takes for the members, which it may learn from outside the log. The
    /// gate turns to them if an old log names replicas that are gone.
    pub present_members: Arc<dyn Fn() -> ReplicaSet + Send + Sync>,
    /// Holds the log's index and checkpoints on their way in. It must be on the same file system
    /// as the machine's checkpoints.
    pub folder: PathBuf,
    /// The most log to keep before the checkpoint, so that a follower that was briefly away needs
    /// no checkpoint. No more is kept than the checkpoint's own size. The default is that of 200
    /// million accounts, and lasts four minutes at 170,000 transactions a second, which outlasts a
    /// restart. It does not apply while a follower takes a checkpoint.
    pub retained_bytes: u64,
    pub stash: Stash,
    /// An entry that was committed, by the word of something that outlives every disk. The gate stays
    /// shut until some voter's log ends there or later.
    pub floor: Option<Position>,
    /// Says when so many bytes may leave for a follower that is catching up. `None` holds nothing back.
    pub pace: Option<Pace>,
}

pub type Pace = Arc<dyn Fn(usize) -> BoxFuture<'static, ()> + Send + Sync>;

impl Config {
    pub fn new(index: ReplicaIndex, members: ReplicaSet, folder: impl Into<PathBuf>) -> Self {
        Self {
            index,
            members,
            present_members: Arc::new(move || members),
            folder: folder.into(),
            stash: Stash::default(),
            retained_bytes: 16 << 30,
            floor: None,
            pace: None,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_log_is_kept_than_the_checkpoint_that_would_replace_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let checkpoint = Checkpoint {
            position: Position { term: 1, index: 1 },
            files: vec![file.path().to_owned(); 2],
        };
        let retained_mib = [1, 100, 1000].map(|mib| {
            file.as_file().set_len(mib << 20).unwrap();
            log_worth_keeping(&checkpoint) >> 20
        });
        assert_eq!(retained_mib, [64, 200, 2000]);
        drop(file);
        assert_eq!(log_worth_keeping(&checkpoint), u64::MAX);
    }
}
