//! Disks and mounts that fail reads, by way of a preloaded library.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Stdio,
};

use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process},
};
use tally_node::{NodeFolder, Peer};
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    time::timeout,
};

use super::{ALL, Paid, Replicas, files_under, flip_a_bit, objects, settings};
use crate::harness::{PATIENCE, Ran, TALLY, eventually, text};

pub struct Disk(TempDir);

impl Disk {
    pub async fn failing() -> Self {
        let disk = Self(tempfile::tempdir().unwrap());
        fs::write(disk.path("disk.c"), include_str!("disk.c")).unwrap();
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-w", "-o", "disk.so", "disk.c", "-ldl"]);
        assert!(cc.current_dir(&disk.0).status().await.unwrap().success());
        disk.fail();
        disk
    }

    pub fn fail(&self) {
        File::create(self.path("failing")).unwrap();
    }

    /// A file that takes its place has other sectors.
    fn spoil_a_sector_of(&self, file: &Path) {
        self.recover();
        fs::hard_link(file, self.path("failing")).unwrap();
    }

    pub fn recover(&self) {
        fs::remove_file(self.path("failing")).unwrap();
    }

    /// The program, with this `fault` in the paths that contain `place`. `disk.c` names the faults.
    pub fn tally(&self, fault: &str, place: &str) -> Command {
        let mut command = Command::new(TALLY);
        command
            .env("LD_PRELOAD", self.path("disk.so"))
            .env("FAULT_WHILE", self.path("failing"))
            .envs([("FAULT", fault), ("FAULT_IN", place)])
            .kill_on_drop(true);
        command
    }

    pub fn start(&self, replicas: &Replicas, replica: Peer, fault: &str, place: &str) -> Child {
        let log = File::options()
            .append(true)
            .open(replicas.log_path(replica));
        let mut command = self.tally(fault, place);
        command.args(["replica", "--dir", text(&replicas.folder_path(replica))]);
        command.stderr(log.unwrap()).spawn().unwrap()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }
}

#[tokio::test]
async fn a_store_whose_mount_hangs_raises_its_alarm_and_holds_up_no_start_or_stop() {
    let (disk, replicas) = (
        Disk::failing().await,
        Replicas::start_with(settings(None)).await,
    );
    replicas.pay_and_back_up().await;
    replicas.kill(ALL[0]);
    let mut hung = disk.start(&replicas, ALL[0], "hang", "/object-store");
    let is_ready = async || replicas.status(ALL[0]).await.ok().filter(|it| it.ready);
    eventually("it serves", is_ready).await;
    // No payment commits without it.
    replicas.kill(ALL[1]);
    replicas.pay(1).await;
    replicas.alarm_with(ALL[0], "no answer in 10s").await;
    let pid = Pid::from_raw(hung.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    let stopped = timeout(PATIENCE, hung.wait()).await;
    assert!(stopped.unwrap().unwrap().success());
}

/// Taking such a file for absent would start a replica on replaced keys, or on half of its data.
#[tokio::test]
async fn a_passing_error_in_looking_for_a_file_that_may_be_absent_stops_the_start() {
    let (disk, replicas) = (Disk::failing().await, Replicas::start().await);
    let (folder, mut ignored) = (replicas.folder_path(ALL[0]), Vec::new());
    replicas.kill(ALL[0]);
    for file in ["/charter.json", "/data/restoring", "/data/ledger.damaged"] {
        let mut tally = disk.tally(&Errno::STALE.raw_os_error().to_string(), file);
        tally.args(["replica", "--dir", text(&folder)]);
        let tally = tally.env("FAULT_ONLY_AT", "1").stderr(Stdio::piped());
        let mut running = tally.spawn().unwrap();
        let is_ready = async || replicas.status(ALL[0]).await.ok().filter(|it| it.ready);
        tokio::select! {
            ended = running.wait() => assert_eq!(ended.unwrap().code(), Some(1)),
            _ = eventually("it serves or ends", is_ready) => ignored.push(file),
        }
        _ = running.start_kill();
        let ran = Ran(running.wait_with_output().await.unwrap());
        if !ignored.contains(&file) {
            ran.fails_with(file);
        }
    }
    assert!(ignored.is_empty(), "it serves without {ignored:?}");
}

#[tokio::test]
async fn an_error_in_looking_for_a_file_hides_no_pool_key() {
    let replicas = Replicas::start().await;
    replicas.kill_all();
    let operator = replicas.operator().folder();
    let circle = operator.secret_path(&NodeFolder::pool_key_name(1));
    symlink(&circle, &circle).unwrap();
    assert!(operator.pool_secrets().is_err());
}

#[tokio::test]
async fn a_passing_error_in_listing_the_logs_index_sets_no_log_aside() {
    let (disk, replicas) = (Disk::failing().await, Replicas::start().await);
    let paid = [replicas.pay(1).await];
    replicas.kill(ALL[0]);
    let _replica = disk.start(&replicas, ALL[0], "listing", "log/index");
    let is_ready = async || replicas.status(ALL[0]).await.ok().filter(|it| it.ready);
    eventually("it serves", is_ready).await;
    assert!(!disk.path("failing").exists(), "no listing failed");
    assert!(!replicas.data(ALL[0]).join("log.damaged").exists());
    replicas.assert_keeps(ALL[0], &paid).await;
}

/// Stopped replicas, of which the first drops a segment and a `later` one at its next start.
struct Due {
    replicas: Replicas,
    paid: [Paid; 1],
    segment: PathBuf,
    copy: PathBuf,
    later: PathBuf,
}

impl Due {
    async fn new() -> Self {
        let mut settings = settings(None);
        settings["store"]["local_bytes"] = (1 << 30).into();
        let replicas = Replicas::start_with(settings).await;
        let paid = [replicas.pay(30).await];
        // The log is then purged of that segment, and the store has all of it.
        replicas.restart_all().await;
        replicas.pay_often().await;
        for _ in 0..3 {
            replicas.pay_and_back_up().await;
        }
        replicas.kill_all();
        replicas.edit_store_settings(|store| store["local_bytes"] = 0.into());
        let mut segments = files_under(&replicas.data(ALL[0]).join("bodies"));
        segments.sort_by_key(|it| it.metadata().unwrap().modified().unwrap());
        let [segment, .., later] = &segments[..] else {
            panic!("{segments:?}");
        };
        let store = replicas.folder_path(ALL[0]).join("object-store");
        Self {
            copy: objects(&store, &format!("segments/{}", id_of(segment))).remove(0),
            segment: segment.clone(),
            later: later.clone(),
            replicas,
            paid,
        }
    }

    async fn wait_until_dropped(&self, segment: &Path) {
        let has_left = async || {
            self.replicas.pay(30).await;
            (!segment.exists()).then_some(())
        };
        eventually(&format!("{} leaves", segment.display()), has_left).await;
    }

    async fn assert_it_leaves_and_is_kept(&self) {
        self.wait_until_dropped(&self.segment).await;
        self.replicas.assert_keeps(ALL[0], &self.paid).await;
        self.replicas.backup("check", ALL[0], &[]).await.success();
    }
}

fn id_of(segment: &Path) -> &str {
    text(segment.file_stem().unwrap().as_ref())
}

/// The sector is in a segment that is due to leave the disk, or `in_store` in the copy of it.
async fn assert_a_bad_sector_stops_nothing(in_store: bool) {
    let (disk, due) = (Disk::failing().await, Due::new().await);
    let (replicas, bad) = (&due.replicas, &due.segment);
    disk.spoil_a_sector_of(if in_store { &due.copy } else { bad });
    let _replica = disk.start(replicas, ALL[0], "sector", id_of(bad));
    ALL[1..].iter().for_each(|node| replicas.start_node(*node));

    due.wait_until_dropped(&due.later).await;
    replicas.pay_and_back_up().await;
    assert!(in_store || bad.exists());
    disk.recover();
    due.assert_it_leaves_and_is_kept().await;
}

#[tokio::test]
async fn a_segment_that_is_misread_as_it_was_when_it_was_copied_stays_until_it_reads_well() {
    let due = Due::new().await;
    let (replicas, sound) = (&due.replicas, fs::read(&due.segment).unwrap());
    let at = sound.len() as u64 / 2;
    flip_a_bit(&due.segment, at);
    flip_a_bit(&due.copy, at);
    ALL.iter().for_each(|node| replicas.start_node(*node));
    due.wait_until_dropped(&due.later).await;
    assert!(due.segment.exists(), "it has left for a wrong copy");

    flip_a_bit(&due.segment, at);
    due.assert_it_leaves_and_is_kept().await;
    assert!(fs::read(&due.copy).unwrap() == sound);
}

#[tokio::test]
async fn an_unreadable_sector_in_an_old_segment_stops_neither_backups_nor_dropping() {
    assert_a_bad_sector_stops_nothing(false).await;
}

#[tokio::test]
async fn an_unreadable_sector_in_the_store_stops_neither_backups_nor_dropping() {
    assert_a_bad_sector_stops_nothing(true).await;
}
