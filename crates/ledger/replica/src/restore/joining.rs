//! The wait of a replica that may not take part in consensus yet, and its end.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use anyhow::{Result, ensure};
use tally_api::{
    adopt_charter,
    pb::{Disk, Loss},
};
use tally_consensus::ReplicaSet;
use tally_node::{
    FirstStart, InternalServer, NodeFolder, NodeStatus,
    disks::{Disks, Joining, Leave},
    status,
};
use tally_timing::RESTART;
use tokio::{net::TcpListener, time::sleep};
use tokio_util::sync::CancellationToken;

use super::{
    CALLERS, Restore, StartOver, WHAT_TO_DO, high_water, show_joined, show_loss,
    witness::StoresWord,
};
use crate::{
    links::Links,
    machine::{Tip, stalled},
    rules::{LOOK_EVERY, STALLED_AFTER},
    storage::{LogFault, Storage},
};

const NO_BLOCKS: &str = "no replica that answers has any block. If the network has never run, \
    `tally status --wait 60` on the operator's machine begins it, with `--never-ran` if an \
    older release made its folders. If it has run, restore a backup, start every replica, and run \
    `tally backup resume` there";
const DAMAGED: &str = "the ledger's checkpoint or the log was damaged: this replica rebuilds from \
    its peers as soon as a majority of the replicas answer with sound disks";

impl Restore {
    /// Returns once this replica may join the others. Call it before its log is opened, and serve on
    /// the listener that it returns.
    pub async fn wait_to_join(
        folder: &NodeFolder,
        storage: &Storage,
        tip: &Arc<Tip>,
        log: LogFault,
    ) -> Result<(Arc<Self>, TcpListener)> {
        let listener = folder.bind()?.into_std()?;
        let is_damaged = log != LogFault::None;
        let restore = Arc::new(Self::open(folder, storage, tip, is_damaged)?);
        adopt_charter(folder.keyring(), &restore.disk.borrow().1.charter)?;
        let mut word = StoresWord::ask(storage.store.clone(), restore.chain().0);
        let needs_store = restore.hear_witnesses(&mut word).await?;
        let is_barred = is_damaged || restore.disk().is_doubted;
        let must_ask =
            || anyhow::Ok(restore.data.must_ask()? || restore.disk().is_leaving || is_barred);
        if needs_store || must_ask()? {
            let stop = CancellationToken::new();
            let server = InternalServer::new(&folder.tls).service(restore.service(), CALLERS);
            let _stops_server = stop.drop_guard_ref();
            let meanwhile = TcpListener::from_std(listener.try_clone()?)?;
            tokio::spawn(server.serve(meanwhile, stop.clone()));
            if needs_store {
                restore.wait_for_store(&word).await;
            }
            if must_ask()? {
                let may_heal = storage.is_unreadable || log == LogFault::Unreadable;
                restore.ask_until_joined(may_heal).await?;
            }
        }
        restore.spend_leave();
        restore.forget_foreign_mark().await;
        FirstStart::of(folder).spend(folder.peer())?;
        Ok((restore, TcpListener::from_std(listener)?))
    }

    /// If its files `may_heal`, it has the replica start over now and then to try them again.
    async fn ask_until_joined(&self, may_heal: bool) -> Result<()> {
        let (began, links) = (Instant::now(), Links::to_any_chain(&self.folder));
        let me = self.folder.config.index;
        loop {
            let leave = self.leave();
            let disks = self.ask_peers(&links).await;
            (disks.answers()).for_each(|(_, disk)| self.raise_high_water(high_water(disk)));
            if let Some(way) = disks.way_to_join(me, leave)
                && self.join(way, &disks)?
            {
                return Ok(());
            }
            ensure!(!may_heal || began.elapsed() < RESTART, StartOver);
            let waiting = self.waiting(&disks, leave, began);
            status::publish(move || waiting.clone());
            sleep(LOOK_EVERY).await;
        }
    }

    fn leave(&self) -> Leave {
        // A charter comes only from a chain that has run.
        if self.folder.keyring().charter().is_some() {
            Leave::None
        } else if self.may_begin.load(Relaxed) {
            Leave::Given
        } else if FirstStart::of(&self.folder).is_granted(self.folder.peer()) {
            Leave::Found
        } else {
            Leave::None
        }
    }

    /// Does nothing if a loss has been announced since `disks` were asked.
    fn join(&self, way: Joining, disks: &Disks) -> Result<bool> {
        let asked = disks.0[&self.folder.config.index].map(|it| it.loss_ms);
        let mut joined = Ok(false);
        self.disk.send_modify(|(disk, loss)| {
            if asked == Some(disk.loss_ms) {
                joined = self.prepare(way, disk, loss).map(|chain| {
                    show_joined(disk, way, chain);
                    show_loss(disk, loss, disk.is_held);
                    true
                });
            }
        });
        joined
    }

    /// Makes the data folder fit to join, and returns its chain.
    fn prepare(&self, way: Joining, disk: &Disk, loss: &Loss) -> Result<u64> {
        match way {
            Joining::Beginning => self.data.begin().map(|()| 0),
            Joining::AsMinority { chain } if !disk.is_lost => Ok(chain),
            Joining::AsMinority { chain } => {
                if disk.is_damaged {
                    self.data.set_log_aside()?;
                }
                self.data.join_as_minority(chain).map(|()| chain)
            }
            Joining::AfterLoss => {
                let replaced = ReplicaSet::from_bits(loss.replaced);
                if disk.has_history
                    && (disk.is_damaged || replaced.contains(self.folder.config.index))
                {
                    self.data.begin_replacing()?;
                    return Err(StartOver.into());
                }
                self.data.join_after(loss).map(|()| loss.time_ms)
            }
        }
    }

    fn waiting(&self, disks: &Disks, leave: Leave, began: Instant) -> NodeStatus {
        let is_damaged = self.disk().is_damaged;
        let need = match disks.have_run() {
            _ if !disks.need_resume() => None,
            true => Some(WHAT_TO_DO),
            false => (leave == Leave::None).then_some(NO_BLOCKS),
        };
        let strangers = self.name_strangers(disks);
        let alarms = [is_damaged.then_some(DAMAGED), strangers.as_deref(), need];
        let alarms: Vec<_> = alarms.into_iter().flatten().collect();
        let state = match need {
            _ if is_damaged => "damaged",
            Some(NO_BLOCKS) => "empty",
            _ if alarms.is_empty() => "silent",
            _ => "restored",
        };
        NodeStatus {
            state: state.to_owned(),
            waiting_for: disks.voters().silent().collect(),
            alarm: match alarms.is_empty() {
                true => (began.elapsed() > STALLED_AFTER).then(|| stalled("is silent")),
                false => Some(alarms.join("; ")),
            },
            ..NodeStatus::default()
        }
    }
}
