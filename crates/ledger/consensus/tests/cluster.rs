//! The log through its public interface, on real files and sockets.

mod common;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use common::{Cluster, bodies, eventually};
use parking_lot::Mutex;
use tally_consensus::{
    Checkpoint, Committed, MAX_PAYLOAD_BYTES, Machine, Phase, Position, ProposeError, ReplicaIndex,
};

/// A machine whose state is the list of distinct payloads, so that a proposal can be retried.
#[derive(Clone)]
struct List {
    folder: PathBuf,
    state: Arc<Mutex<ListState>>,
}

#[derive(Default)]
struct ListState {
    payloads: Vec<Bytes>,
    last: Option<Committed>,
    installs: usize,
}

impl List {
    fn checkpoint(&self) -> Checkpoint {
        let state = self.state.lock();
        let file = self.folder.join("state");
        fs::write(&file, borsh::to_vec(&state.payloads).unwrap()).unwrap();
        Checkpoint {
            position: state.last.as_ref().unwrap().position,
            files: vec![file],
        }
    }
}

impl Machine for List {
    async fn apply(&mut self, entry: Committed) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        if !state.payloads.contains(&entry.payload) {
            state.payloads.push(entry.payload.clone());
        }
        state.last = Some(entry);
        Ok(())
    }

    async fn settle(&mut self) -> anyhow::Result<()> {
        Ok(())
    }

    async fn install(&mut self, position: Position, staging: &Path) -> anyhow::Result<Checkpoint> {
        let file = self.folder.join("state");
        fs::rename(staging.join("state"), &file)?;
        let mut state = self.state.lock();
        state.payloads = borsh::from_slice(&fs::read(&file)?)?;
        state.installs += 1;
        Ok(Checkpoint {
            position,
            files: vec![file],
        })
    }
}

struct Test {
    cluster: Cluster,
    lists: Vec<List>,
    committed: Vec<Bytes>,
}

impl Test {
    async fn start(replicas: u32) -> Self {
        let mut cluster = Cluster::new(replicas, tempfile::tempdir().unwrap());
        cluster.retained_bytes = 0;
        let list = |index| List {
            folder: cluster.folder(index),
            state: Arc::default(),
        };
        let lists = cluster.indexes().map(list).collect();
        let mut test = Self {
            cluster,
            lists,
            committed: Vec::new(),
        };
        test.start_all().await;
        test
    }

    async fn start_one(&mut self, index: ReplicaIndex) -> anyhow::Result<()> {
        let list = self.lists[index as usize].clone();
        *list.state.lock() = ListState::default();
        self.cluster.start(index, None, list).await
    }

    async fn start_all(&mut self) {
        for index in self.cluster.indexes() {
            self.start_one(index).await.unwrap();
        }
    }

    async fn stop_all(&mut self) {
        for index in self.cluster.indexes() {
            self.cluster.stop(index).await;
        }
    }

    async fn commit(&mut self, count: usize, length: usize) {
        for _ in 0..count {
            let mut payload = self.committed.len().to_le_bytes().to_vec();
            payload.resize(length, 0xab);
            let payload = Bytes::from(payload);
            loop {
                let (leader, term) = self.cluster.leader().await;
                match self
                    .cluster
                    .replica(leader)
                    .propose(term, vec![payload.clone()])
                {
                    Ok(proposal) => {
                        if proposal.await.is_ok() {
                            break;
                        }
                    }
                    Err(_) => tokio::task::yield_now().await,
                }
            }
            self.committed.push(payload);
        }
    }

    async fn all_agree(&self) {
        for (index, list) in (0..).zip(&self.lists) {
            let status = self.cluster.replica(index).status();
            let ready =
                || status.borrow().caught_up && list.state.lock().payloads == self.committed;
            eventually("every replica to hold every payload", || {
                ready().then_some(())
            })
            .await;
        }
    }

    async fn follower(&self) -> ReplicaIndex {
        (self.cluster.leader().await.0 + 1) % self.cluster.indexes().end
    }

    fn alarms(&self, index: ReplicaIndex) -> Vec<String> {
        self.cluster.replica(index).status().borrow().alarms.clone()
    }

    /// Checkpoints every replica, and gives the log time to be purged.
    async fn checkpoint_all(&self) {
        for (index, list) in (0..).zip(&self.lists) {
            self.cluster.replica(index).checkpointed(list.checkpoint());
            let purged = || (self.cluster.replica(index).progress().purged > 0).then_some(());
            eventually("a purge", purged).await;
        }
    }
}

/// Overwrites a few bytes near the end of the one file in `folder` with this extension.
fn damage(folder: &Path, extension: &str) {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let path = paths
        .filter(|path| path.extension() == Some(extension.as_ref()))
        .max()
        .unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0x5a; 6], file.metadata().unwrap().len() - 14)
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn committed_entries_survive_a_restart_of_the_whole_cluster() {
    for replicas in [1, 3, 5] {
        let mut test = Test::start(replicas).await;
        test.commit(10, 1000).await;
        test.commit(2, 5 << 20).await;
        test.all_agree().await;
        test.stop_all().await;
        test.start_all().await;
        test.commit(1, 1000).await;
        test.all_agree().await;
        assert_eq!(test.alarms(0), Vec::<String>::new());
        test.stop_all().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_location_outlives_the_purge_of_its_entry() {
    let mut test = Test::start(1).await;
    test.commit(3, 10_000).await;
    test.all_agree().await;
    test.checkpoint_all().await;
    test.stop_all().await;

    let entry = test.lists[0].state.lock().last.clone().unwrap();
    assert_eq!(
        bodies(&test.cluster.folder(0))
            .read(entry.location)
            .unwrap(),
        test.committed[2]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_replica_rebuilds_from_a_checkpoint_and_the_log_after_it() {
    let mut test = Test::start(3).await;
    test.commit(5, 1 << 20).await;
    test.all_agree().await;
    test.checkpoint_all().await;
    let wiped = test.follower().await;
    test.cluster.stop(wiped).await;
    fs::remove_dir_all(test.cluster.folder(wiped)).unwrap();
    test.commit(5, 1000).await;

    test.start_one(wiped).await.unwrap();
    test.all_agree().await;
    assert_eq!(test.lists[wiped as usize].state.lock().installs, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purged_log_without_its_checkpoint_stops_and_says_why() {
    let mut test = Test::start(1).await;
    test.commit(3, 1000).await;
    test.all_agree().await;
    test.checkpoint_all().await;
    test.stop_all().await;

    let error = test.start_one(0).await.unwrap_err();
    assert!(
        error.to_string().contains("no checkpoint reaches that far"),
        "{error:#}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hole_in_the_last_record_of_every_replica_is_cut_kept_and_reported() {
    let mut test = Test::start(3).await;
    test.commit(6, 1000).await;
    test.all_agree().await;
    test.stop_all().await;
    // As if the last entry had been on its way to all three disks when the power failed. It is
    // proposed again below, so the lists agree whether or not the last record was that entry.
    test.committed.pop();
    for index in test.cluster.indexes() {
        damage(&test.cluster.folder(index).join("log/index"), "wal");
    }

    test.start_all().await;
    test.commit(1, 1000).await;
    test.all_agree().await;
    for index in test.cluster.indexes() {
        assert!(
            test.alarms(index)[0].contains("damaged record"),
            "{:?}",
            test.alarms(index)
        );
        assert_eq!(
            fs::read_dir(test.cluster.folder(index).join("log/damaged"))
                .unwrap()
                .count(),
            1
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_payload_is_never_applied_and_comes_again_from_a_peer() {
    let mut test = Test::start(3).await;
    test.commit(5, 1000).await;
    test.all_agree().await;
    test.stop_all().await;
    damage(&test.cluster.folder(1).join("bodies"), "bodies");

    test.start_all().await;
    test.all_agree().await;
    assert!(
        test.alarms(1)[0].contains("fails its checksum"),
        "{:?}",
        test.alarms(1)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_write_is_never_acknowledged_and_the_replica_says_why() {
    let test = Test::start(1).await;
    let (_, term) = test.cluster.leader().await;
    // The first payload needs a new segment in this folder.
    fs::remove_dir_all(test.cluster.folder(0).join("bodies")).unwrap();

    let replica = test.cluster.replica(0);
    let proposal = replica.propose(term, vec!["lost".into()]).unwrap();
    assert_eq!(proposal.await, Err(ProposeError::Unknown));
    let cause = replica.failed().await.to_string();
    assert!(
        cause.contains("cannot write the log") && cause.contains("bodies"),
        "{cause}"
    );
    assert!(test.lists[0].state.lock().payloads.is_empty());
    eventually("it to stop", || {
        (!replica.status().borrow().caught_up).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_replica_names_the_peer_that_it_waits_for() {
    let mut test = Test::start(3).await;
    test.commit(1, 1000).await;
    test.cluster.stop(2).await;
    test.cluster.stop(0).await;
    test.start_one(0).await.unwrap();

    let status = test.cluster.replica(0).status();
    eventually("the name", || {
        (status.borrow().waiting_for == [2]).then_some(())
    })
    .await;
    assert_eq!(status.borrow().phase, Phase::Silent);
    assert!(!status.borrow().caught_up);
    test.start_one(2).await.unwrap();
    test.all_agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_proposals_and_a_second_process_are_refused_by_name() {
    let mut test = Test::start(1).await;
    let (_, term) = test.cluster.leader().await;
    let propose = |term, length| {
        test.cluster
            .replica(0)
            .propose(term, vec![vec![0; length].into()])
            .err()
    };
    assert_eq!(propose(term + 1, 1), Some(ProposeError::NotLeader));
    assert_eq!(
        propose(term, MAX_PAYLOAD_BYTES + 1),
        Some(ProposeError::TooLarge)
    );

    let error = test.start_one(0).await.unwrap_err();
    assert!(
        format!("{error:#}").contains("another process has it open"),
        "{error:#}"
    );
}
