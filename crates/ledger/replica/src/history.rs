//! What the keeper of the object store asks of the replica.

use std::{sync::Arc, time::Duration};

use tally_consensus::Consensus;

use crate::driver::Driver;

pub struct Host {
    pub consensus: Consensus,
    pub driver: Arc<Driver>,
}

impl tally_history::Host for Host {
    fn height(&self) -> u64 {
        self.driver.height()
    }

    fn log_segments(&self) -> Vec<u64> {
        self.consensus.segments()
    }

    fn log_delay(&self) -> Duration {
        self.consensus.disk_delay()
    }

    fn last_loss_ms(&self) -> Option<u64> {
        Some(self.driver.serving_tip().ok()?.header.restored_ms)
    }
}
