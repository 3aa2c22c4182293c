//! What the keeper of the object store asks of the replica, and what is noted beside its data.

mod clock_note;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tally_consensus::{Consensus, note_served};
use tally_node::NodeFolder;
use tokio::task::spawn_blocking;

pub use self::clock_note::{note_clock, recall_clock};
use crate::{driver::Driver, storage::log_dir};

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

/// Notes each block that the replica serves in its log's folder. It never ends by itself.
pub async fn note_served_blocks(folder: NodeFolder, driver: Arc<Driver>) -> Result<()> {
    let mut tips = driver.tip.subscribe();
    loop {
        tips.changed().await?;
        let log = log_dir(&folder.data_dir());
        if let Some(close) = driver.serving_tip().ok().and_then(|tip| tip.position)
            && let Err(error) = spawn_blocking(move || note_served(&log, close.index)).await?
        {
            tracing::debug!(%error, "cannot note the last block that was served");
        }
    }
}
