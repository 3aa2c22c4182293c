//! Finds damage in the running replica's checkpoint before a block or a peer needs those bytes,
//! and replaces it while the replica goes on serving and voting.
//!
//! What is in memory can simply be written again. An era on disk cannot, so the replica takes a
//! peer's checkpoint of a block that it has passed, in place of writing its own.

use std::{path::Path, sync::Arc, thread};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tally_archive::Archive;
use tally_consensus::Consensus;
use tally_ledger::{Checkpoint, StorageError, Verified};
use tally_timing::RESTART;
use tokio::runtime::Handle;

use super::CheckpointStore;

const WHAT_FOLLOWS: &str = "this replica replaces it at its next checkpoint, from its memory or a \
    peer. If no replica has a sound copy, restore a backup that `tally backup check` passes";
const MENDED: &str = "the ledger's checkpoint was damaged, and has been replaced by a sound one";

pub struct Mender {
    store: Arc<CheckpointStore>,
    consensus: Consensus,
    /// The alarm for damage that is not mended yet.
    damage: Mutex<Option<String>>,
}

impl Mender {
    /// Checks the checkpoint in the background: now, and whenever a transfer casts doubt on it.
    pub fn start(store: Arc<CheckpointStore>, consensus: Consensus) -> Result<Arc<Self>> {
        let mender = Arc::new(Self {
            store,
            consensus,
            damage: Mutex::default(),
        });
        let own = mender.clone();
        // Nothing waits for this thread, since a long history takes long to read.
        thread::Builder::new().name("scrub".into()).spawn(move || {
            own.scrub();
            while own
                .runtime()
                .block_on(own.consensus.checkpoint_is_doubted())
            {
                own.scrub();
            }
        })?;
        Ok(mender)
    }

    pub fn has_damage(&self) -> bool {
        self.damage.lock().is_some()
    }

    pub fn handle_damage(&self, error: &StorageError) {
        let alarm = format!("the ledger's checkpoint is damaged ({error}): {WHAT_FOLLOWS}");
        let mut damage = self.damage.lock();
        self.consensus.withhold_checkpoint(true);
        self.consensus.raise_alarm(&alarm, damage.as_deref());
        *damage = Some(alarm);
    }

    /// Says whether a peer had a sound checkpoint between this replica's own and block `tip`.
    pub fn take_a_peers(&self, archive: &Archive, tip: u64) -> bool {
        let take = |staging: &Path| {
            let theirs = Checkpoint::staged(staging)?;
            ensure!(theirs.height() <= tip, "it is ahead of this replica");
            let is_ours = archive.read(theirs.height(), |it| Ok(it.header() == theirs.header()));
            ensure!(is_ours?, "it is of another chain");
            let mut checkpoints = self.store.checkpoints.lock();
            checkpoints.latest().context("there is none to mend")?;
            let installed = checkpoints.install_to_adopt(staging)?;
            self.store
                .put_to_use(&mut checkpoints, installed, Some(&self.consensus))
        };
        let taken = self
            .runtime()
            .block_on(self.consensus.borrow_checkpoint(take));
        taken.inspect(|()| self.handle_sound()).is_some()
    }

    fn handle_sound(&self) {
        let mut damage = self.damage.lock();
        if let Some(outdated) = damage.take() {
            self.consensus.withhold_checkpoint(false);
            self.consensus.raise_alarm(MENDED, Some(&outdated));
        }
    }

    fn scrub(&self) {
        let latest = || self.store.checkpoints.lock().latest().cloned();
        let mut verified = Verified::default();
        while let Some(checkpoint) = latest() {
            let Err(error) = checkpoint.verify_new(&mut verified) else {
                return self.handle_sound();
            };
            let files = latest().as_ref().map(Checkpoint::files);
            let is_deleted = |path: &Path| files.is_some_and(|it| !it.iter().any(|it| it == path));
            if error.path().is_some_and(is_deleted) {
                continue;
            }
            if error.is_damage() {
                return self.handle_damage(&error);
            }
            tracing::warn!("cannot check the ledger's checkpoint for now: {error}");
            thread::sleep(RESTART);
        }
    }

    fn runtime(&self) -> &Handle {
        &self.store.runtime
    }
}
