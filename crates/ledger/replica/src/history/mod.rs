//! What the keeper of the object store asks of the replica, and what is noted beside its data.

mod clock_note;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use tally_consensus::{Consensus, note_served};
use tally_history::HighWater;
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

/// Notes each block that the replica serves. It never ends by itself.
pub async fn note_high_water(folder: NodeFolder, driver: Arc<Driver>) -> Result<()> {
    let (folder, mut tips) = (Arc::new(folder), driver.tip.subscribe());
    loop {
        tips.changed().await?;
        let served = driver.serving_tip();
        let Ok((reached, close)) = served.map(|tip| (HighWater::of(&tip.header), tip.position))
        else {
            continue;
        };
        let folder = folder.clone();
        let note = move || {
            let log = log_dir(&folder.data_dir());
            (reached.note(&folder)).and(close.map_or(Ok(()), |it| note_served(&log, it.index)))
        };
        if let Err(error) = spawn_blocking(note).await? {
            tracing::debug!(%error, "cannot note the high-water mark");
        }
    }
}
