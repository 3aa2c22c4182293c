//! A replica's logs: the head, and one for each other lane.
//!
//! They share the segments of `bodies/`, and the ledger's checkpoint. A member that is too far
//! behind in any log fetches that checkpoint, so no log lets go of an entry that its own replica's
//! ledger could still need.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{join_all, select_all};
use parking_lot::{Mutex, RwLock};
use tally_consensus::{Bodies, Checkpoint, Config, Consensus, MoreLogs};
use tally_node::NodeFolder;
use tally_proof::Verifier;
use tokio::sync::watch;

use crate::{
    driver::Driver,
    intake::{Delivered, Intake},
    lanes::{HEAD, LAST_LANE, Lane, Resume},
    links,
};

/// The ledger's newest checkpoint.
#[derive(Clone)]
pub struct Saved {
    pub resume: Resume,
    pub files: Vec<PathBuf>,
}

/// All that it takes to open a log.
pub struct Opener {
    pub folder: NodeFolder,
    pub dir: PathBuf,
    pub retained_bytes: u64,
    pub bodies: Bodies,
    pub verifier: Arc<Verifier>,
    pub driver: Arc<Driver>,
    pub service: MoreLogs,
    pub logs: Arc<Logs>,
}

/// The logs that are open, by lane.
#[derive(Default)]
pub struct Logs {
    saved: Mutex<Option<Saved>>,
    open: RwLock<Vec<(Consensus, Delivered)>>,
    grown: watch::Sender<()>,
    /// One checkpoint is taken up at a time.
    pub installing: tokio::sync::Mutex<()>,
}

fn dir_of(head: &Path, lane: Lane) -> PathBuf {
    match lane {
        HEAD => head.to_owned(),
        _ => head.join("lanes").join(lane.to_string()),
    }
}

pub fn last_lane_on_disk(head: &Path) -> Lane {
    let last = (1..=LAST_LANE).rfind(|lane| dir_of(head, *lane).exists());
    last.unwrap_or(HEAD)
}

impl Opener {
    /// Lanes are opened in order. One that is open already is just returned.
    pub async fn open(&self, lane: Lane) -> Result<Consensus> {
        if let Some(open) = self.logs.all().get(usize::from(lane)) {
            return Ok(open.clone());
        }
        let (folder, members) = (self.folder.clone(), links::members(&self.folder));
        let dial = move |peer| links::dial(&folder, peer);
        let config = Config {
            log: lane,
            stash: self.driver.stash.clone(),
            // Another lane carries only its part of a flood, and keeps its last bytes for ever after.
            retained_bytes: self.retained_bytes / if lane == HEAD { 1 } else { 4 },
            ..Config::new(self.folder.config.index, members, dir_of(&self.dir, lane))
        };
        let checkpoint = self.logs.saved().and_then(|Saved { resume, files }| {
            let position = resume.position_in(lane)?;
            Some(Checkpoint { position, files })
        });
        let delivered = Arc::new(Mutex::new(checkpoint.as_ref().map(|it| it.position)));
        let intake = Intake {
            lane,
            delivered: delivered.clone(),
            verifier: self.verifier.clone(),
            driver: self.driver.clone(),
            logs: self.logs.clone(),
        };
        let started = Consensus::start(config, self.bodies.clone(), dial, checkpoint, intake);
        let consensus = (started.await).with_context(|| match lane {
            HEAD => "cannot open the log".to_owned(),
            _ => format!("cannot open the log of lane {lane}"),
        })?;
        if lane != HEAD {
            self.service.add(&consensus);
        }
        self.logs.open.write().push((consensus.clone(), delivered));
        self.logs.grown.send_replace(());
        Ok(consensus)
    }
}

impl Logs {
    pub fn all(&self) -> Vec<Consensus> {
        self.open
            .read()
            .iter()
            .map(|(log, _)| log.clone())
            .collect()
    }

    pub fn saved(&self) -> Option<Saved> {
        self.saved.lock().clone()
    }

    /// The files of earlier checkpoints may be deleted as soon as this returns.
    ///
    /// A log that the ledger has got ahead of offers the new files for as much as it has delivered.
    pub fn checkpointed(&self, saved: Saved) {
        let mut newest = self.saved.lock();
        if (newest.as_ref()).is_some_and(|it| it.resume.close > saved.resume.close) {
            return;
        }
        for (lane, (log, delivered)) in (0..).zip(self.open.read().iter()) {
            if let Some(position) = saved.resume.position_in(lane).min(*delivered.lock()) {
                let files = saved.files.clone();
                log.checkpointed(Checkpoint { position, files });
            }
        }
        *newest = Some(saved);
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.all().iter().map(Consensus::unsynced_bytes).sum()
    }

    pub fn disk_delay(&self) -> Duration {
        let logs = self.open.read();
        let delays = logs.iter().map(|(log, _)| log.disk_delay());
        delays.max().unwrap_or_default()
    }

    pub fn segments(&self) -> Vec<u64> {
        self.all().iter().flat_map(Consensus::segments).collect()
    }

    pub async fn hand_over(&self) {
        join_all(self.all().iter().map(Consensus::hand_over)).await;
    }

    /// Resolves when any log fails. The head must be open.
    pub async fn failed(&self) -> anyhow::Error {
        let mut grown = self.grown.subscribe();
        loop {
            let logs = self.all();
            tokio::select! {
                (error, ..) = select_all(logs.iter().map(|log| Box::pin(log.failed()))) => return error,
                _ = grown.changed() => {}
            }
        }
    }

    pub async fn stop(&self) {
        join_all(self.all().iter().map(Consensus::stop)).await;
    }
}
