//! How much of each line may be with the replicas, so that reads get only what the log leaves.
//!
//! Slow payments alone may be the pool's or a disk's doing, and late probes alone may be a long way. Both
//! together show that the replicas' links or cores are full. See `journal/read-window.md`.

use smart_default::SmartDefault;

use crate::limits::{LEAST_READ_WINDOW, READ_WINDOW};

/// What a tick has shown.
#[derive(Clone, Copy)]
pub(crate) struct Pressure {
    /// Batches are slow to be stored, or blocks to come, here or at a replica or mirror.
    pub log_is_late: bool,
    /// Some replica that answers does so late.
    pub probes_are_late: bool,
}

#[derive(SmartDefault)]
pub(super) struct Window {
    #[default(READ_WINDOW)]
    bytes: usize,
    /// The most that one line has had with the replicas in this tick.
    most_used: usize,
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_used(&mut self, bytes: usize) {
        self.most_used = self.most_used.max(bytes);
    }

    /// It halves in a tick. It doubles in 0.6 s while the replicas are idle, and in 2 s while they cope.
    pub fn tick(&mut self, pressure: Pressure) {
        let used = std::mem::take(&mut self.most_used);
        let bytes = match (pressure.probes_are_late, pressure.log_is_late) {
            // Reads that hardly take part have no room to give.
            (true, true) if used <= LEAST_READ_WINDOW => self.bytes,
            (true, true) => self.bytes.min(used) / 2,
            (true, false) => self.bytes + self.bytes / 32,
            (false, _) => self.bytes + self.bytes / 8,
        };
        self.bytes = bytes.clamp(LEAST_READ_WINDOW, READ_WINDOW);
    }
}
