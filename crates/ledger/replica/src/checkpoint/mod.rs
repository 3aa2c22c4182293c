//! Writes checkpoints in the background, and takes a peer's.

mod mend;

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_archive::Archive;
use tally_consensus::Consensus;
use tally_ledger::{Checkpoint, Checkpoints, Ledger, StorageError, View};
use tally_node::metrics;
use tally_protocol::{decode, encode};
use tally_timing::HICCUP;
use tokio::{runtime::Handle, sync::watch};

use self::mend::Mender;
use crate::{
    Settings,
    cadence::Cadence,
    machine::Tip,
    serving::Serving,
    storage::{Bookmark, Restored},
};

/// A log with this much waiting for the disk needs all of it. At the peak this is a second's worth.
const PRESSING_LOG_BYTES: u64 = 8 << 20;
/// A checkpoint gives way for at most this many pauses at a time, so that it ends in any flood.
const MOST_PAUSES: usize = 20;
const PAUSE: Duration = Duration::from_millis(10);
/// Outlasts an election, and spaces the tries to mend what cannot be mended.
const STILL_FOR: Duration = Duration::from_secs(5);

type Tips = watch::Receiver<Arc<Tip>>;

/// Says when the tip is due to be saved.
pub struct Schedule {
    cadence: Cadence,
    /// Holds nothing, so an order goes through only while the writer is idle.
    orders: mpsc::SyncSender<()>,
    last_write: watch::Receiver<Duration>,
    start: Instant,
}

/// The writer's end of a [`Schedule`].
pub struct Orders {
    orders: mpsc::Receiver<()>,
    last_write: watch::Sender<Duration>,
}

impl Schedule {
    pub fn new(settings: Settings, replica: u32, replicas: u32) -> (Self, Orders) {
        let (sender, orders) = mpsc::sync_channel(0);
        let last_write = watch::Sender::new(Duration::ZERO);
        let schedule = Self {
            cadence: Cadence::new(settings, replica, replicas),
            orders: sender,
            last_write: last_write.subscribe(),
            start: Instant::now(),
        };
        (schedule, Orders { orders, last_write })
    }

    pub fn handle_block(&mut self, view: &View, transactions: u64) {
        self.cadence.handle_late_claims(view.late_claim_bytes());
        let (now, last_write) = (self.start.elapsed(), *self.last_write.borrow());
        if self.cadence.is_due_after(now, transactions, last_write)
            && self.orders.try_send(()).is_ok()
        {
            self.cadence.handle_saved(now);
        }
    }
}

/// The folder of checkpoints, which the writer and the ledger's thread share.
pub struct CheckpointStore {
    checkpoints: Mutex<Checkpoints>,
    /// Written, and not yet adopted by the ledger.
    fresh: Mutex<Option<Checkpoint>>,
    runtime: Handle,
}

impl CheckpointStore {
    pub fn new(checkpoints: Checkpoints) -> Self {
        Self {
            checkpoints: Mutex::new(checkpoints),
            fresh: Mutex::new(None),
            runtime: Handle::current(),
        }
    }

    /// Hands the newest checkpoint to `adopt` once. Its files stay until `adopt` returns.
    pub fn offer_fresh(
        &self,
        adopt: impl FnOnce(&Checkpoint) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.fresh.lock().take().as_ref().map_or(Ok(()), adopt)
    }

    /// Empties `ledger` and the tip before it loads their successor, so that there is room for it.
    pub fn install(
        &self,
        serving: &Serving,
        ledger: &mut Ledger,
        staging: &Path,
    ) -> Result<Restored> {
        let mut checkpoints = self.checkpoints.lock();
        let checkpoint = checkpoints.install(staging)?;
        serving.empty_tip();
        let outdated = ledger.view().clone();
        *ledger = Ledger::from_view(outdated.without_trees());
        outdated.free(HICCUP);
        Restored::from_checkpoint(&serving.keyring, &checkpoint)
    }

    pub fn write_all(
        self: Arc<Self>,
        Orders { orders, last_write }: Orders,
        tip: Tips,
        archive: &Archive,
        consensus: &Consensus,
    ) -> Result<()> {
        let seconds = metrics::histogram("checkpoint_seconds", "The time to write a checkpoint");
        let log = consensus.clone();
        self.checkpoints.lock().set_pause(move || {
            let pauses = (0..MOST_PAUSES).take_while(|_| log.unsynced_bytes() > PRESSING_LOG_BYTES);
            pauses.for_each(|_| thread::sleep(PAUSE));
        });
        let mender = Mender::start(self.clone(), consensus.clone())?;
        while next_order(&orders, &tip, &mender).is_some() {
            let start = Instant::now();
            let is_mending = mender.has_damage();
            if is_mending {
                let height = tip.borrow().header.height;
                archive.sync()?;
                if mender.take_a_peers(archive, height) {
                    continue;
                }
                self.checkpoints.lock().forget_runs();
            }
            if let Err(error) = self.write(&tip, archive, Some(consensus)) {
                match error.downcast_ref::<StorageError>() {
                    Some(error) if error.is_damage() => mender.handle_damage(error),
                    _ => return Err(error.context("cannot write a checkpoint")),
                }
                self.checkpoints.lock().prune()?;
            } else if is_mending {
                consensus.doubt_checkpoint();
            }
            last_write.send_replace(start.elapsed());
            seconds.observe(start.elapsed().as_secs_f64());
        }
        Ok(())
    }

    /// For a mirror, which mends damage by starting again with nothing.
    pub fn write_without_log(
        &self,
        Orders { orders, last_write }: Orders,
        tip: Tips,
        archive: &Archive,
    ) -> Result<()> {
        for () in orders {
            let start = Instant::now();
            self.write(&tip, archive, None)?;
            last_write.send_replace(start.elapsed());
        }
        Ok(())
    }

    /// Saves a tip from near the end of the writing, since one that is held pins much memory.
    fn write(&self, tip: &Tips, archive: &Archive, consensus: Option<&Consensus>) -> Result<()> {
        let newest = || {
            let tip = tip.borrow().clone();
            (tip.view.clone(), (tip.position, tip.header.clone()))
        };
        let mut checkpoints = self.checkpoints.lock();
        // A tip is emptied only under this lock.
        if tip.borrow().is_emptied {
            return Ok(());
        }
        let (draft, (position, header)) = match checkpoints.draft(newest) {
            Err(StorageError::Superseded { .. }) => return Ok(()),
            drafted => drafted?,
        };
        let Some(position) = position else {
            return Ok(());
        };
        let bookmark = Bookmark {
            position,
            block_proof: header.signed().attestations.clone(),
        };
        // The log before a checkpoint may go, and is then no way to get its blocks back.
        archive.sync()?;
        let checkpoint = checkpoints.commit(draft, encode(&bookmark))?;
        tracing::debug!(height = header.height, "wrote a checkpoint");
        self.put_to_use(&mut checkpoints, checkpoint, consensus)
    }

    /// Hands the latest checkpoint to the log and the ledger, and deletes the ones before.
    fn put_to_use(
        &self,
        checkpoints: &mut Checkpoints,
        checkpoint: Checkpoint,
        consensus: Option<&Consensus>,
    ) -> Result<()> {
        let Bookmark { position, .. } = decode("checkpoint's bookmark", checkpoint.position())?;
        let files = checkpoint.files();
        consensus.inspect(|it| it.checkpointed(tally_consensus::Checkpoint { position, files }));
        *self.fresh.lock() = Some(checkpoint);
        Ok(checkpoints.prune()?)
    }
}

/// Damage does not wait for the next checkpoint while the tip stands still, since blocks may be
/// waiting for a follower that needs this one. `None` once the replica stops.
fn next_order(orders: &mpsc::Receiver<()>, tip: &Tips, mender: &Mender) -> Option<()> {
    loop {
        let height = tip.borrow().header.height;
        match orders.recv_timeout(STILL_FOR) {
            Err(RecvTimeoutError::Timeout) => {}
            order => return order.ok(),
        }
        let tip = tip.borrow().clone();
        let stands_still = tip.position.is_some() && tip.header.height == height;
        if stands_still && !tip.is_emptied && mender.has_damage() {
            return Some(());
        }
    }
}
