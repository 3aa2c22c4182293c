//! What has been found damaged since the start, for the replica's alarm.

use std::io;

use parking_lot::Mutex;
use rangemap::RangeSet;

#[derive(Default)]
pub struct DamageLog(Mutex<Found>);

#[derive(Default)]
struct Found {
    count: u64,
    /// Those that have not read whole since, from where they were found damaged.
    blocks: RangeSet<u64>,
    latest_of_blocks: Option<String>,
    latest_other: Option<String>,
}

impl DamageLog {
    pub fn report(&self, what: String) {
        tracing::error!("{what}");
        let mut found = self.0.lock();
        found.count += 1;
        found.latest_other = Some(what);
    }

    pub fn report_block(&self, height: u64, error: &io::Error) {
        let what = format!("block {height} was damaged, and is fetched again from a peer: {error}");
        tracing::error!("{what}");
        let mut found = self.0.lock();
        found.count += 1;
        found.blocks.insert(height..height + 1);
        found.latest_of_blocks = Some(what);
    }

    /// The block is whole where it was, so the fault has passed.
    pub fn withdraw_block(&self, height: u64) {
        let mut found = self.0.lock();
        found.blocks.remove(height..height + 1);
        if found.blocks.is_empty() {
            found.latest_of_blocks = None;
        }
    }

    pub fn count(&self) -> u64 {
        self.0.lock().count
    }

    /// A block comes first, since all else is worked out from the blocks.
    pub fn latest(&self) -> Option<String> {
        let found = self.0.lock();
        (found.latest_of_blocks.clone()).or_else(|| found.latest_other.clone())
    }
}
