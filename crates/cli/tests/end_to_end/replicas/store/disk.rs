//! Disks and mounts that fail reads, by way of a preloaded library.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use rustix::process::{Pid, Signal, kill_process};
use tally_node::Peer;
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    time::timeout,
};

use super::{ALL, Replicas, files_under, objects, settings};
use crate::harness::{PATIENCE, TALLY, eventually, text};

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

/// The sector is in a segment that is due to leave the disk, or `in_store` in the copy of it.
async fn assert_a_bad_sector_stops_nothing(in_store: bool) {
    let mut settings = settings(None);
    settings["store"]["local_bytes"] = (1 << 30).into();
    let (disk, replicas) = (Disk::failing().await, Replicas::start_with(settings).await);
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
    let [bad, .., later] = &segments[..] else {
        panic!("{segments:?}");
    };
    let id = text(bad.file_stem().unwrap().as_ref());
    let store = replicas.folder_path(ALL[0]).join("object-store");
    let copy = objects(&store, &format!("segments/{id}")).remove(0);
    disk.spoil_a_sector_of(if in_store { &copy } else { bad });
    let _replica = disk.start(&replicas, ALL[0], "sector", id);
    ALL[1..].iter().for_each(|node| replicas.start_node(*node));

    let has_left = async |path: &PathBuf| {
        replicas.pay(30).await;
        (!path.exists()).then_some(())
    };
    eventually("a later segment leaves", async || has_left(later).await).await;
    replicas.pay_and_back_up().await;
    assert!(in_store || bad.exists());
    disk.recover();
    eventually("it leaves once it reads again", async || {
        has_left(bad).await
    })
    .await;
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.backup("check", ALL[0], &[]).await.success();
}

#[tokio::test]
async fn an_unreadable_sector_in_an_old_segment_stops_neither_backups_nor_dropping() {
    assert_a_bad_sector_stops_nothing(false).await;
}

#[tokio::test]
async fn an_unreadable_sector_in_the_store_stops_neither_backups_nor_dropping() {
    assert_a_bad_sector_stops_nothing(true).await;
}
