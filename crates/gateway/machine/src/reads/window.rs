//! How much of one queue may be with the replicas. They pace their own answers, and refuse a read that has
//! waited half a second for its turn. So the gateway guesses at no load, and only keeps its backlog to
//! itself, where it is served by turns and costs nothing. See `journal/watches.md`.

use smart_default::SmartDefault;

use crate::limits::{LEAST_READ_WINDOW, READ_WINDOW};

#[derive(SmartDefault)]
pub(super) struct Window {
    #[default(READ_WINDOW)]
    bytes: usize,
    /// The tick of the last cut. Reads that left by then say nothing of the present window.
    cut_at: Option<u32>,
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A replica had no room for a read that left in tick `sent_at`. It and its peers have `used` bytes.
    pub fn refused(&mut self, sent_at: u32, tick: u32, used: usize) {
        if self.cut_at < Some(sent_at) {
            self.bytes = (self.bytes.min(used) / 2).max(LEAST_READ_WINDOW);
            self.cut_at = Some(tick);
        }
    }

    /// It doubles in about 2 s.
    pub fn tick(&mut self) {
        self.bytes = (self.bytes + self.bytes / 32).min(READ_WINDOW);
    }
}
