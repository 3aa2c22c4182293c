//! When a checkpoint is due. Replicas take turns, so that one slows only a minority of them.
//!
//! The settings give the checkpoints that are always written. Under load there are early ones
//! between those, which bound a restart's replay for as long as they are cheap.

use std::time::Duration;

use crate::Settings;

/// What two cores replay in about a second. An early checkpoint comes at each multiple of it.
const REPLAYED: u64 = 200_000;
/// None is written for less than this, so a network under 2,500 transactions a second has none.
const WORTH_SAVING: u64 = REPLAYED / 4 * 3;
/// An early checkpoint waits until the last one has taken at most one part in this many of the time.
const TIME_PER_WRITE: u32 = 10;
/// A checkpoint is due once late claims have taken this much more memory, however few their
/// transactions. Only a checkpoint frees any.
const UNSAVED_LATE_BYTES: u64 = 256 << 20;

pub struct Cadence {
    settings: Settings,
    /// Since the last checkpoint.
    blocks: u64,
    /// Counts on across checkpoints, so that the turns are still apart when a flood begins.
    transactions: u64,
    /// The same for early checkpoints.
    since_turn: u64,
    /// The transactions that a restart would replay.
    unsaved: u64,
    saved_at: Duration,
    /// What late claims take, and how much they have gained since the last checkpoint.
    late_bytes: u64,
    unsaved_late_bytes: u64,
}

impl Cadence {
    pub fn new(settings: Settings, replica: u32, replicas: u32) -> Self {
        let head_start = |period: u64| period / u64::from(replicas) * u64::from(replica);
        Self {
            blocks: head_start(settings.checkpoint_blocks),
            transactions: head_start(settings.checkpoint_transactions),
            since_turn: head_start(REPLAYED),
            unsaved: 0,
            saved_at: Duration::ZERO,
            late_bytes: 0,
            unsaved_late_bytes: 0,
            settings,
        }
    }

    pub fn handle_late_claims(&mut self, bytes: u64) {
        self.unsaved_late_bytes += bytes.saturating_sub(self.late_bytes);
        self.late_bytes = bytes;
    }

    /// Counts one block of this many transactions. `last_write` is what the last checkpoint took.
    pub fn is_due_after(&mut self, now: Duration, transactions: u64, last_write: Duration) -> bool {
        self.blocks += 1;
        self.transactions += transactions;
        self.unsaved += transactions;
        let has_turn = self.since_turn + transactions >= REPLAYED;
        self.since_turn = (self.since_turn + transactions) % REPLAYED;
        let is_cheap = now >= self.saved_at + last_write * TIME_PER_WRITE;
        self.blocks >= self.settings.checkpoint_blocks
            || self.transactions >= self.settings.checkpoint_transactions
            || self.unsaved_late_bytes >= UNSAVED_LATE_BYTES
            || (has_turn && is_cheap && self.unsaved >= WORTH_SAVING)
    }

    pub fn handle_saved(&mut self, now: Duration) {
        (self.blocks, self.unsaved, self.saved_at) = (0, 0, now);
        self.unsaved_late_bytes = 0;
        self.transactions %= self.settings.checkpoint_transactions.max(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Duration = Duration::from_millis(125);

    /// The heights at which one of three replicas saves, given each block's size and a write's time.
    fn saved_at(replica: u32, checkpoint_blocks: u64, sizes: &[u64], write_ms: u64) -> Vec<usize> {
        let settings = Settings {
            checkpoint_blocks,
            ..Settings::default()
        };
        let mut cadence = Cadence::new(settings, replica, 3);
        let saves = |&height: &usize| {
            let (now, write) = (BLOCK * height as u32, Duration::from_millis(write_ms));
            let is_due = cadence.is_due_after(now, sizes[height - 1], write);
            is_due.then(|| cadence.handle_saved(now)).is_some()
        };
        (1..=sizes.len()).filter(saves).collect()
    }

    #[test]
    fn replicas_take_turns_when_idle_and_in_a_flood_that_follows() {
        let sizes = [[0; 240], [100_000; 240]].concat();
        assert_eq!(saved_at(0, 240, &sizes, 3000), [240, 320, 400, 480]);
        assert_eq!(saved_at(1, 240, &sizes, 3000), [160, 294, 374, 454]);
        assert_eq!(saved_at(2, 240, &sizes, 3000), [80, 267, 347, 427]);
    }

    #[test]
    fn a_calm_network_writes_no_early_checkpoint() {
        let each_minute: Vec<_> = (480..=9600).step_by(480).collect();
        assert_eq!(saved_at(0, 480, &[300; 9600], 0), each_minute);
    }

    #[test]
    fn under_load_replicas_take_turns_to_keep_the_replay_short() {
        let sizes = [2000; 500];
        assert_eq!(saved_at(0, 480, &sizes, 500), [100, 200, 300, 400, 500]);
        assert_eq!(saved_at(1, 480, &sizes, 500), [167, 267, 367, 467]);
        assert_eq!(saved_at(2, 480, &sizes, 500), [134, 234, 334, 434]);
    }

    #[test]
    fn late_claims_bring_a_checkpoint_by_what_they_gain_whatever_was_freed() {
        let mut cadence = Cadence::new(Settings::default(), 0, 3);
        let saves = |megabytes: &u64| {
            cadence.handle_late_claims(megabytes << 20);
            let is_due = cadence.is_due_after(BLOCK, 1, BLOCK);
            is_due.then(|| cadence.handle_saved(BLOCK)).is_some()
        };
        let sizes = [200, 300, 500, 600, 700, 100, 200, 290, 290];
        assert!(sizes.into_iter().filter(saves).eq([300, 600, 290]));
    }

    #[test]
    fn a_slow_writer_passes_over_its_turns() {
        assert_eq!(saved_at(0, 480, &[2000; 1000], 3000), [300, 600, 900]);
        assert_eq!(saved_at(0, 480, &[2000; 1000], 9000), [480, 960]);
    }
}
