//! What the keeper of the object store asks of the replica, and what is noted beside its data.

mod clock_note;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tally_consensus::Consensus;
use tally_history::HighWater;
use tally_node::NodeFolder;
use tokio::task::spawn_blocking;

pub use self::clock_note::{note_clock, recall_clock};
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
        let tip = self.driver.serving_tip().ok()?;
        // Backups of a damaged checkpoint would push out the sound ones.
        (!self.consensus.withholds_checkpoint()).then_some(tip.header.restored_ms)
    }
}

/// Notes each block that the replica serves. It never ends by itself.
pub async fn note_high_water(folder: NodeFolder, driver: Arc<Driver>) -> Result<()> {
    let (folder, mut tips) = (Arc::new(folder), driver.tip.subscribe());
    loop {
        tips.changed().await?;
        let Ok(reached) = driver.serving_tip().map(|tip| HighWater::of(&tip.header)) else {
            continue;
        };
        let folder = folder.clone();
        if let Err(error) = spawn_blocking(move || reached.note(&folder)).await? {
            tracing::debug!(%error, "cannot note the high-water mark");
        }
    }
}
