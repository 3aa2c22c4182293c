//! Keeps a replica on the network's one history, by the rules of [`tally_node::disks`].
//!
//! A replica with a restored, empty or damaged disk joins the others once a majority have their own.
//! Otherwise it waits for the operator to announce the loss to every replica. They then go on to a
//! new chain, and each is held, taking no transaction and answering no read, until that has recorded
//! the loss and revoked every key again.
//!
//! Disks that were all rolled back look like any others. A replica whose log ends below a
//! [`HighWater`] mark, or whose chain lacks a block that another node shows, is held in the same way.

mod blocks;
mod data;
mod holdings;
mod joining;
mod peers;
mod service;
mod shown;
mod witness;

use std::sync::{Arc, OnceLock, Weak, atomic::AtomicBool};

use anyhow::Result;
use parking_lot::Mutex;
use tally_api::pb::{Disk, Loss};
use tally_consensus::{Bodies, ReplicaSet};
use tally_history::{HighWater, NotaryStore};
use tally_ledger::View;
use tally_node::{Chain, LastBlock, NodeFolder, Role, disks::Joining};
use tally_protocol::{CheckedHeader, PublicKey, SignedHeader};
use tally_recovery::Notary;
use tokio::{sync::watch, time::sleep};

pub use self::data::{REPLACED, finish_replacing, keep_only_doubt};
use self::{blocks::Blocks, data::Data};
use crate::{
    driver::Driver,
    machine::{Replica, Tip},
    rules::LOOK_EVERY,
    storage::Storage,
};

pub const CALLERS: &[Role] = &[Role::Replica, Role::Operator];
const WHAT_TO_DO: &str = "too many replicas have restored, old or empty disks, so committed blocks \
    may be lost: restore a backup if a newer one exists, start every replica, and run \
    `tally backup resume` on the operator's machine";

/// The replica has stopped to go on to another chain, or to try its unreadable files again. Run it
/// in a new process, in which nothing of this one is open or on its way.
#[derive(Debug, thiserror::Error)]
#[error("the replica must start again")]
pub struct StartOver;

pub struct Restore {
    folder: NodeFolder,
    notary: Notary<NotaryStore>,
    data: Data,
    blocks: Blocks,
    /// The log's.
    bodies: Bodies,
    /// The ledger at the start. Weak, since the driver's tip takes its place.
    first_tip: Weak<Tip>,
    disk: watch::Sender<(Disk, Loss)>,
    /// The operator has told this process that the network is new.
    may_begin: AtomicBool,
    /// Names the peers that are on other chains.
    alarm: Mutex<Option<String>>,
    /// The last that this disk served, which its archive lacks after a kill.
    last_block: LastBlock,
    /// The archive's newest at the start.
    archived: Option<SignedHeader>,
    /// Of the blocks that other nodes have shown.
    highest_shown: Mutex<Option<CheckedHeader>>,
    /// A later chain's block that a gateway or dispatcher has shown, until it is judged.
    of_later_chain: Mutex<Option<CheckedHeader>>,
    /// The peers that this process has found not to be rolled back.
    cleared: Mutex<ReplicaSet>,
    /// Once the replica has joined.
    driver: OnceLock<Arc<Driver>>,
}

fn high_water(disk: &Disk) -> HighWater {
    HighWater {
        chain: disk.high_water_chain,
        height: disk.high_water_height,
    }
}

fn is_recorded(loss: &Loss, view: &View) -> bool {
    let (keys, _) = loss.revoked.as_chunks();
    view.header().restored_ms >= loss.time_ms
        && keys.iter().all(|key| view.is_revoked(&PublicKey(*key)))
}

impl Restore {
    fn open(
        folder: &NodeFolder,
        storage: &Storage,
        tip: &Arc<Tip>,
        is_log_unusable: bool,
    ) -> Result<Self> {
        let (data, blocks) = (Data::new(folder.data_dir()), Blocks::new(storage));
        data.label_by_log(&blocks, &storage.bodies, tip)?;
        let disk = data.read(&blocks, is_log_unusable)?;
        Ok(Self {
            folder: folder.clone(),
            last_block: LastBlock::open(&folder.data_dir(), folder.keyring())?,
            archived: blocks.newest_proved(),
            notary: storage.notary.clone(),
            data,
            blocks,
            bodies: storage.bodies.clone(),
            first_tip: Arc::downgrade(tip),
            disk: watch::Sender::new(disk),
            may_begin: false.into(),
            alarm: Mutex::default(),
            highest_shown: Mutex::default(),
            of_later_chain: Mutex::default(),
            cleared: Mutex::default(),
            driver: OnceLock::new(),
        })
    }

    /// It does not change once the replica has joined.
    pub fn chain(&self) -> Chain {
        Chain(self.disk().chain())
    }

    pub fn alarm(&self) -> Option<String> {
        self.alarm.lock().clone()
    }

    fn raise_high_water(&self, other: HighWater) {
        self.disk.send_modify(|(disk, _)| {
            let HighWater { chain, height } = high_water(disk).max(other);
            (disk.high_water_chain, disk.high_water_height) = (chain, height);
        });
    }

    /// Holds the replica while its tip does not show the last loss, and notes when its log has
    /// caught up. It ends by itself only with [`StartOver`].
    pub async fn hold(self: Arc<Self>, driver: Arc<Driver>) -> Result<()> {
        _ = self.driver.set(driver.clone());
        let (mut tips, mut announced) = (driver.tip.subscribe(), self.disk.subscribe());
        loop {
            if driver.ask(Replica::is_caught_up) && self.disk().is_lost {
                self.data.set_caught_up()?;
                self.disk.send_modify(|(disk, _)| show_caught_up(disk));
            }
            let tip = tips.borrow().header.clone();
            self.compare_with_shown(&tip)?;
            self.compare_with_later_chain(&driver).await?;
            if let Ok(served) = driver.serving_tip() {
                self.last_block.note(&served.header);
            }
            announced.mark_unchanged();
            self.check(&driver)?;
            let disk = self.disk();
            if disk.restored_ms > disk.chain() {
                // An earlier release labelled no disk, so only the replay could tell.
                self.data.label(disk.restored_ms)?;
                return Err(StartOver.into());
            } else if disk.is_leaving {
                return Err(StartOver.into());
            }
            tokio::select! {
                changed = announced.changed() => changed?,
                changed = tips.changed() => changed?,
                () = sleep(LOOK_EVERY), if disk.is_lost => {}
            }
        }
    }

    /// Call it once, before the log is opened. Returns the highest mark, which the log passes on.
    pub fn start(&self, driver: &Driver) -> Result<(u64, u64)> {
        let HighWater { chain, height } = high_water(&self.disk());
        self.check(driver).map(|()| (chain, height))
    }

    fn check(&self, driver: &Driver) -> Result<()> {
        let (view, mut saved) = (driver.tip.borrow().view.clone(), Ok(()));
        self.disk.send_if_modified(|(disk, loss)| {
            let (is_new, is_held) = driver.tell(|machine, _| {
                // Any loss that is recorded after that block's accounts for it.
                let lost = machine.poll_lost_block().map(|lost| lost.chain + 1);
                let lost = lost.filter(|time_ms| *time_ms > loss.time_ms);
                if let Some(time_ms) = lost {
                    (loss.time_ms, loss.members) = (time_ms, 0);
                }
                let is_held = !is_recorded(loss, &view);
                machine.handle_hold(is_held.then_some(WHAT_TO_DO));
                (lost.is_some(), is_held)
            });
            if is_new {
                saved = self.data.keep_loss(loss);
            }
            // The record is committed. A restart from an earlier checkpoint must not hold the
            // replica again: it would wait for an empty peer, which would wait for the hold to end.
            if disk.is_held
                && !is_held
                && let Err(error) = self.data.forget_loss()
            {
                tracing::warn!(%error, "cannot remove the announcement of a recorded loss");
            }
            let header = view.header();
            show_loss(disk, loss, is_held);
            disk.has_history |= header.height > 0;
            disk.restored_ms = header.restored_ms;
            (disk.height, disk.version) = (header.height, header.version.into());
            false
        });
        saved
    }

    fn disk(&self) -> Disk {
        self.disk.borrow().0
    }
}

/// A lost disk that joins as a minority stays lost until its log has caught up.
fn show_joined(disk: &mut Disk, way: Joining, chain: u64) {
    disk.chain = Some(chain);
    disk.is_lost &= matches!(way, Joining::AsMinority { .. });
    disk.is_damaged &= disk.is_lost;
}

fn show_caught_up(disk: &mut Disk) {
    (disk.is_lost, disk.is_damaged) = (false, false);
}

/// Sets what follows from the last loss that the replica found or was told of.
fn show_loss(disk: &mut Disk, loss: &Loss, is_held: bool) {
    let (is_announced, is_after_chain) = (loss.members != 0, loss.time_ms > disk.chain());
    (disk.loss_ms, disk.is_held) = (loss.time_ms, is_held);
    disk.is_leaving = is_after_chain && is_announced;
    disk.is_undecided = disk.is_leaving && loss.is_undecided;
    disk.is_doubted = is_after_chain && is_held && (!is_announced || loss.was_doubted);
}
