//! Keeps a majority of restored or empty disks from going on as if nothing were lost.
//!
//! A replica with such a disk joins the others once a majority have their own. Otherwise it waits
//! for the operator to announce the loss to every replica. Each is then held, taking no transaction
//! and answering no read, until its chain has recorded the loss and revoked every key again.
//!
//! Disks that were all emptied, or all rolled back, look like any others. A replica whose log ends
//! below a [`HighWater`] mark is held in the same way.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Instant,
};

use anyhow::{Context, Result};
use futures::future::join_all;
use prost::Message;
use tally_api::pb::{
    Disk, GetDiskRequest, Loss,
    restore_client::RestoreClient,
    restore_server::{self, RestoreServer},
};
use tally_consensus::ReplicaSet;
use tally_files::{ANNOUNCED_LOSS, RESTORED_MARK};
use tally_history::HighWater;
use tally_ledger::View;
use tally_node::{InternalServer, NodeFolder, NodeStatus, Peer, Role, files, status};
use tally_protocol::PublicKey;
use tally_timing::SLOWEST_ANSWER;
use tokio::{
    net::TcpListener,
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, transport::Channel};

use crate::{
    driver::Driver,
    links::Links,
    machine::{Replica, stalled},
    rules::{LOOK_EVERY, STALLED_AFTER},
    storage::{self, Storage},
};

pub const CALLERS: &[Role] = &[Role::Replica, Role::Operator];
/// In a data folder that was lost, from when its replica joins until its log has caught up.
const CATCHING_UP: &str = "catching-up";
const WHAT_TO_DO: &str = "most replicas have restored, old or empty disks, so committed blocks \
    may be lost: restore a backup if a newer one exists, start every replica, and run \
    `tally backup resume` on the operator's machine";

const TOO_OLD: &str = "this disk comes from a backup made before the network last lost blocks, and \
    may hold some of those: restore a newer backup, or start this replica with an empty data folder";

pub struct Restore {
    data_dir: PathBuf,
    disk: watch::Sender<(Disk, Loss)>,
    /// Once the replica has joined.
    driver: OnceLock<Arc<Driver>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Joining {
    /// The network is new, or every replica knows of the loss.
    Together,
    /// It counts as lost until it has caught up, or disks could be replaced one after another.
    AsMinority,
}

fn must_ask(data_dir: &Path) -> io::Result<bool> {
    Ok(data_dir.join(RESTORED_MARK).try_exists()? || !storage::has_log(data_dir)?)
}

/// How a replica with a lost disk may join. `peers` has `None` for each that did not answer.
fn way_to_join(own: &Disk, peers: &[Option<Disk>]) -> Option<Joining> {
    let all = |holds: &dyn Fn(&Disk) -> bool| {
        holds(own) && peers.iter().all(|peer| peer.as_ref().is_some_and(holds))
    };
    let kept = peers.iter().flatten().filter(|peer| !peer.is_lost).count();
    let is_new_network = all(&|disk| !disk.has_history);
    let all_know = all(&|disk| disk.loss_ms > 0 && disk.loss_ms == own.loss_ms);
    let none_held = peers.iter().flatten().all(|peer| !peer.is_held);
    let is_minority = 2 * kept > peers.len() + 1 && none_held;
    if is_new_network || all_know {
        return Some(Joining::Together);
    }
    (is_minority && !is_too_old(own, peers)).then_some(Joining::AsMinority)
}

/// The peers' answers, by index, less those of replicas that were added and do not vote yet: their
/// empty disks have lost nothing. A change of voters is stored by a majority of the old ones first,
/// so if those kept their disks, one of them names the new ones.
fn those_that_count(me: u32, peers: Vec<(u32, Option<Disk>)>) -> Vec<(u32, Option<Disk>)> {
    let answers = || peers.iter().filter_map(|(_, disk)| disk.as_ref());
    let kept = || answers().filter(|disk| !disk.is_lost);
    let voters = ReplicaSet::from_bits(kept().fold(0, |all, disk| all | disk.voters));
    let is_sure = !voters.is_empty() && kept().all(|disk| disk.voters != 0);
    if !is_sure || answers().any(|disk| disk.is_held) {
        return peers;
    }
    let answer_of = |voter| peers.iter().find(|(index, _)| *index == voter)?.1;
    (voters.without(me).iter())
        .map(|voter| (voter, answer_of(voter)))
        .collect()
}

fn is_too_old(own: &Disk, peers: &[Option<Disk>]) -> bool {
    let is_later = |peer: &Disk| !peer.is_lost && peer.restored_ms > own.restored_ms;
    own.has_history && peers.iter().flatten().any(is_later)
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
    /// Returns once this replica may join the others. Call it before its log is opened, and
    /// serve on the listener that it returns.
    pub async fn wait_to_join(
        folder: &NodeFolder,
        storage: &Storage,
    ) -> Result<(Arc<Self>, TcpListener)> {
        let listener = folder.bind()?.into_std()?;
        let chain = storage.restored.header.restored_ms;
        let restore = Arc::new(Self::open(folder.data_dir(), chain)?);
        let witnesses = (folder.clone(), storage.store.clone());
        let find = move || HighWater::find(&witnesses.0, witnesses.1, chain);
        restore.raise_high_water(spawn_blocking(find).await?);
        if must_ask(&restore.data_dir)? {
            let stop = CancellationToken::new();
            let server = InternalServer::new(&folder.tls).service(restore.service(), CALLERS);
            let _stops_server = stop.drop_guard_ref();
            let meanwhile = TcpListener::from_std(listener.try_clone()?)?;
            tokio::spawn(server.serve(meanwhile, stop.clone()));
            restore.join(restore.ask_until_allowed(folder).await?)?;
        }
        Ok((restore, TcpListener::from_std(listener)?))
    }

    fn raise_high_water(&self, other: HighWater) {
        self.disk.send_modify(|(disk, _)| {
            let HighWater { chain, height } = high_water(disk).max(other);
            (disk.high_water_chain, disk.high_water_height) = (chain, height);
        });
    }

    fn join(&self, way: Joining) -> Result<()> {
        match way {
            Joining::Together => self.set_caught_up()?,
            Joining::AsMinority => files::write_public(&self.data_dir.join(CATCHING_UP), [])?,
        }
        Ok(remove(&self.data_dir, RESTORED_MARK)?)
    }

    fn set_caught_up(&self) -> io::Result<()> {
        remove(&self.data_dir, CATCHING_UP)?;
        self.disk.send_modify(|(disk, _)| disk.is_lost = false);
        Ok(())
    }

    fn open(data_dir: PathBuf, restored_ms: u64) -> Result<Self> {
        let path = data_dir.join(ANNOUNCED_LOSS);
        let loss = read_loss(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let is_restored = data_dir.join(RESTORED_MARK).try_exists()?;
        let disk = Disk {
            is_lost: must_ask(&data_dir)? || data_dir.join(CATCHING_UP).try_exists()?,
            has_history: is_restored || storage::has_entries(&data_dir)?,
            loss_ms: loss.time_ms,
            is_held: loss.time_ms > 0,
            restored_ms,
            ..Disk::default()
        };
        let disk = watch::Sender::new((disk, loss));
        Ok(Self {
            data_dir,
            disk,
            driver: OnceLock::new(),
        })
    }

    pub fn service(self: &Arc<Self>) -> RestoreServer<Self> {
        RestoreServer::from_arc(self.clone())
    }

    /// Holds the replica while its tip does not show the last loss, and notes when its log has
    /// caught up. It never ends by itself.
    pub async fn hold(self: Arc<Self>, driver: Arc<Driver>) -> Result<()> {
        _ = self.driver.set(driver.clone());
        let (mut tips, mut announced) = (driver.tip.subscribe(), self.disk.subscribe());
        loop {
            if driver.ask(Replica::is_caught_up) && self.disk().is_lost {
                self.set_caught_up()?;
            }
            announced.mark_unchanged();
            self.check(&driver)?;
            tokio::select! {
                changed = announced.changed() => changed?,
                changed = tips.changed() => changed?,
                () = sleep(LOOK_EVERY), if self.disk().is_lost => {}
            }
        }
    }

    /// Call it once, before the log is opened.
    pub fn start(&self, driver: &Driver) -> Result<()> {
        let high_water = high_water(&self.disk());
        driver.tell(|machine, _| machine.handle_high_water(high_water));
        self.check(driver)
    }

    fn check(&self, driver: &Driver) -> Result<()> {
        let (view, mut saved) = (driver.tip.borrow().view.clone(), Ok(()));
        self.disk.send_if_modified(|(disk, loss)| {
            let (is_new, is_held) = driver.tell(|machine, _| {
                // Any loss that is recorded after that block's accounts for it.
                let lost = machine.poll_lost_block().map(|lost| lost.chain + 1);
                let lost = lost.filter(|time_ms| *time_ms > loss.time_ms);
                loss.time_ms = lost.unwrap_or(loss.time_ms);
                let is_held = !is_recorded(loss, &view);
                machine.handle_hold(is_held.then_some(WHAT_TO_DO));
                (lost.is_some(), is_held)
            });
            if is_new {
                let path = self.data_dir.join(ANNOUNCED_LOSS);
                saved = files::write_public(&path, loss.encode_to_vec());
            }
            // The record is committed. A restart from an earlier checkpoint must not hold the
            // replica again: it would wait for an empty peer, which would wait for the hold to end.
            if disk.is_held
                && !is_held
                && let Err(error) = remove(&self.data_dir, ANNOUNCED_LOSS)
            {
                tracing::warn!(%error, "cannot remove the announcement of a recorded loss");
            }
            let header = view.header();
            (disk.is_held, disk.restored_ms) = (is_held, header.restored_ms);
            (disk.height, disk.version) = (header.height, header.version.into());
            false
        });
        saved
    }

    fn disk(&self) -> Disk {
        self.disk.borrow().0
    }

    async fn ask_until_allowed(&self, folder: &NodeFolder) -> Result<Joining> {
        let (began, links) = (Instant::now(), Links::new(folder));
        let (me, peers) = (folder.config.index, links.peers());
        let channels = Result::<Vec<_>>::from_iter(peers.iter().map(|peer| links.to(peer)))?;
        loop {
            let answers = join_all(channels.iter().map(ask)).await;
            (answers.iter().flatten()).for_each(|peer| self.raise_high_water(high_water(peer)));
            let own = self.disk();
            let counted = those_that_count(me, peers.iter().zip(answers).collect());
            let answers: Vec<_> = counted.iter().map(|(_, disk)| *disk).collect();
            if let Some(way) = way_to_join(&own, &answers) {
                return Ok(way);
            }
            let silent = counted.iter().filter(|(_, disk)| disk.is_none());
            let known = || answers.iter().flatten().chain([&own]);
            let is_loss = 2 * known().filter(|disk| disk.is_lost).count() > answers.len()
                && known().any(|disk| disk.has_history);
            let too_old = is_too_old(&own, &answers).then_some(TOO_OLD);
            let alarm = is_loss.then_some(WHAT_TO_DO).or(too_old);
            let waiting = NodeStatus {
                state: alarm.map_or("silent", |_| "restored").to_owned(),
                waiting_for: silent.map(|(index, _)| *index).collect(),
                alarm: (alarm.map(str::to_owned))
                    .or_else(|| (began.elapsed() > STALLED_AFTER).then(|| stalled("is silent"))),
                ..NodeStatus::default()
            };
            status::publish(move || waiting.clone());
            sleep(LOOK_EVERY).await;
        }
    }
}

async fn ask(peer: &Channel) -> Option<Disk> {
    let mut client = RestoreClient::new(peer.clone());
    let answer = timeout(SLOWEST_ANSWER, client.get_disk(GetDiskRequest {})).await;
    Some(answer.ok()?.ok()?.into_inner())
}

fn remove(data_dir: &Path, name: &str) -> io::Result<()> {
    match fs::remove_file(data_dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| tally_files::sync_folder(data_dir)),
    }
}

fn read_loss(path: &Path) -> Result<Loss> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Loss::default()),
        bytes => Ok(Loss::decode(&*bytes?)?),
    }
}

#[tonic::async_trait]
impl restore_server::Restore for Restore {
    async fn get_disk(&self, _: Request<GetDiskRequest>) -> Result<Response<Disk>, Status> {
        let mut disk = self.disk();
        disk.has_history |= storage::has_entries(&self.data_dir)?;
        let voters = self.driver.get().map(|it| it.ask(Replica::possible_voters));
        disk.voters = voters.map_or(0, ReplicaSet::bits);
        Ok(disk.into())
    }

    async fn announce(&self, request: Request<Loss>) -> Result<Response<Disk>, Status> {
        Peer::require(&request, &[Role::Operator])?;
        let (loss, path) = (request.into_inner(), self.data_dir.join(ANNOUNCED_LOSS));
        let state = self.disk.clone();
        let write = move || {
            let mut written = Ok(());
            // Under the lock, so that the end of an earlier hold cannot remove this file.
            state.send_modify(|(disk, last)| {
                written = files::write_public(&path, loss.encode_to_vec());
                if written.is_ok() {
                    (disk.loss_ms, disk.is_held, *last) = (loss.time_ms, true, loss);
                }
            });
            written
        };
        (spawn_blocking(write).await.map_err(Into::into).flatten())
            .map_err(|error| Status::internal(format!("{error:#}")))?;
        Ok(self.disk().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_join(own: &Disk, peers: &[Option<Disk>]) -> bool {
        way_to_join(own, peers).is_some()
    }

    #[test]
    fn a_replaced_disk_does_not_count_as_kept_until_its_log_has_caught_up() {
        let dir = std::env::temp_dir().join(format!("tally-{:x}", rand::random::<u64>()));
        fs::create_dir(&dir).unwrap();
        let start = || Restore::open(dir.clone(), 0).unwrap();
        let (empty, replaced) = (start().disk(), start());
        let kept = Some(Disk {
            has_history: true,
            ..Disk::default()
        });
        let way = way_to_join(&empty, &[kept, kept]).unwrap();
        replaced.join(way).unwrap();
        fs::create_dir(dir.join("log")).unwrap();
        assert!(!must_ask(&dir).unwrap());

        let next_may_join = |first: &Restore| may_join(&empty, &[Some(first.disk()), kept]);
        assert!(!next_may_join(&replaced) && !next_may_join(&start()));
        replaced.set_caught_up().unwrap();
        assert!(next_may_join(&replaced) && next_may_join(&start()));
        fs::remove_dir_all(&dir).unwrap();
    }

    const EMPTY: Disk = Disk {
        is_lost: true,
        has_history: false,
        loss_ms: 0,
        is_held: false,
        restored_ms: 0,
        height: 0,
        version: 0,
        high_water_chain: 0,
        high_water_height: 0,
        voters: 0,
    };
    const RESTORED: Disk = Disk {
        has_history: true,
        ..EMPTY
    };
    const KEPT: Disk = Disk {
        is_lost: false,
        ..RESTORED
    };

    fn told(disk: Disk) -> Disk {
        Disk {
            loss_ms: 7,
            is_held: true,
            ..disk
        }
    }

    #[test]
    fn a_lost_disk_joins_a_new_network_or_a_majority_that_kept_theirs() {
        assert!(may_join(&EMPTY, &[EMPTY, EMPTY].map(Some)));
        assert!(!may_join(&EMPTY, &[Some(EMPTY), None]));
        for own in [EMPTY, RESTORED] {
            assert!(may_join(&own, &[KEPT, KEPT].map(Some)));
            assert!(may_join(&own, &[Some(KEPT), Some(KEPT), Some(KEPT), None]));
            assert!(!may_join(&own, &[Some(KEPT), None]));
            assert!(!may_join(&own, &[KEPT, EMPTY].map(Some)));
            assert!(!may_join(&own, &[RESTORED, EMPTY].map(Some)));
            assert!(!may_join(&own, &[KEPT, KEPT, RESTORED, EMPTY].map(Some)));
        }
    }

    #[test]
    fn added_replicas_count_as_lost_only_once_a_kept_log_says_that_they_vote() {
        let joins = |me, said: [u32; 2]| {
            let [first, third] = said.map(|voters| Disk { voters, ..KEPT });
            let all = (0..).zip([first, EMPTY, third, EMPTY, EMPTY].map(Some));
            let peers = those_that_count(me, all.filter(|(index, _)| *index != me).collect());
            may_join(&EMPTY, &Vec::from_iter(peers.into_iter().map(|it| it.1)))
        };
        assert!(joins(1, [0b111, 0b111]));
        assert!(!joins(1, [0b111, 0b11111]) && !joins(1, [0b111, 0]));
        assert!(!joins(3, [0b111, 0b111]), "it waits for replica 1");
    }

    #[test]
    fn a_backup_from_before_a_loss_does_not_join_but_an_empty_disk_does() {
        let since = |disk| Disk {
            restored_ms: 7,
            ..disk
        };
        let peers = [Some(since(KEPT)); 2];
        assert!(!may_join(&RESTORED, &peers));
        assert!(may_join(&since(RESTORED), &peers) && may_join(&EMPTY, &peers));
    }

    #[test]
    fn after_a_loss_none_joins_until_every_replica_is_held() {
        assert!(may_join(
            &told(RESTORED),
            &[told(KEPT), told(EMPTY)].map(Some)
        ));
        assert!(!may_join(
            &told(RESTORED),
            &[KEPT, told(RESTORED)].map(Some)
        ));
        assert!(!may_join(&told(RESTORED), &[None, Some(told(RESTORED))]));
        assert!(!may_join(&RESTORED, &[told(KEPT), told(KEPT)].map(Some)));
    }
}
