//! Replicas on machines that misbehave: failing reads, wrong dates and a log that nobody takes.

use std::{
    fs,
    io::Write,
    os::unix::net::UnixStream,
    path::PathBuf,
    process::Stdio,
    time::{Duration, Instant},
};

use rustix::io::Errno;
use tally_api::pb::{RosterEntry, roster_client::RosterClient};
use tally_node::{Peer, Role};
use tally_protocol::CheckedHeader;
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    time::{sleep, timeout},
};

use super::{ALL, Replicas};
use crate::harness::{PATIENCE, Ran, TALLY, eventually, text};

/// Starts replicas with `faults.c` preloaded.
pub struct Faults(TempDir);

impl Faults {
    pub async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("faults.c"), include_str!("faults.c")).unwrap();
        let mut gcc = Command::new("gcc");
        gcc.args(["-shared", "-fPIC", "faults.c", "-o", "faults.so"]);
        Ran(gcc.current_dir(&dir).output().await.unwrap()).success();
        Self(dir)
    }

    pub fn library(&self) -> PathBuf {
        self.0.path().join("faults.so")
    }

    pub fn command(&self, replicas: &Replicas, replica: Peer) -> Command {
        let mut tally = Command::new(TALLY);
        (tally
            .args(["replica", "--dir"])
            .arg(replicas.folder_path(replica)))
        .env("LD_PRELOAD", self.library())
        .stderr(Stdio::null())
        .kill_on_drop(true);
        tally
    }

    fn with_date(&self, replicas: &Replicas, replica: Peer, off_by_s: i64) -> Child {
        let mut tally = self.command(replicas, replica);
        tally.env("DATE_OFF_BY", off_by_s.to_string());
        tally.spawn().unwrap()
    }

    /// Reads fail while this file exists.
    fn switch(&self, replica: Peer) -> PathBuf {
        self.0.path().join(replica.to_string())
    }

    fn failing_reads(&self, replicas: &Replicas, replica: Peer, of: &str, with: Errno) -> Command {
        fs::write(self.switch(replica), "").unwrap();
        let mut tally = self.command(replicas, replica);
        (tally.env("FAIL_READS", of))
            .env("FAIL_WITH", with.raw_os_error().to_string())
            .env("FAIL_WHILE", self.switch(replica));
        tally
    }
}

async fn wait_until_serving(replicas: &Replicas, replica: Peer) {
    let serves = async || replicas.status(replica).await.ok().filter(|it| it.ready);
    eventually("it serves", serves).await;
}

#[tokio::test]
async fn a_passing_error_on_every_replicas_log_cuts_nothing() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    let paid = [replicas.pay(1).await];
    replicas.kill_all();
    for replica in ALL {
        let mut tally = faults.failing_reads(&replicas, replica, ".wal", Errno::NOMEM);
        let mut running = tally.env("FAIL_ONCE", "1").spawn().unwrap();
        let evidence = replicas.data(replica).join("log/damaged");
        let has_ended = async || {
            running.try_wait().unwrap().or_else(|| {
                assert!(!evidence.exists(), "{replica} cut its log");
                None
            })
        };
        assert_eq!(eventually("it exits", has_ended).await.code(), Some(1));
    }
    ALL.iter().for_each(|it| replicas.start(*it).unwrap());
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
        assert_eq!(replicas.status(replica).await.unwrap().alarm, None);
    }
}

#[tokio::test]
async fn a_passing_error_on_a_note_of_the_chain_stops_the_start() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    let (victim, paid) = (ALL[0], [replicas.pay(1).await]);
    let notes = ["data/recovery", "chain-clock"];
    for note in notes.map(|it| replicas.folder_path(victim).join(it)) {
        let noted = async || note.metadata().ok().filter(|it| it.len() > 0);
        eventually("it has made the note", noted).await;
    }
    replicas.kill(victim);
    let mut ignored = Vec::new();
    for note in notes {
        let mut tally = faults.failing_reads(&replicas, victim, note, Errno::STALE);
        let mut running = tally.env("FAIL_ONCE", "1").spawn().unwrap();
        tokio::select! {
            ended = running.wait() => assert_eq!(ended.unwrap().code(), Some(1)),
            () = wait_until_serving(&replicas, victim) => ignored.push(note),
        }
        _ = running.kill().await;
        assert!(!faults.switch(victim).exists(), "{note} was not read");
    }
    assert!(ignored.is_empty(), "it serves without {ignored:?}");
    replicas.start(victim).unwrap();
    replicas.assert_keeps(victim, &paid).await;
}

/// The name of the largest file in one of a replica's folders.
fn largest(replicas: &Replicas, replica: Peer, folder: &str) -> String {
    let files = replicas.data(replica).join(folder).read_dir().unwrap();
    let largest = files
        .flatten()
        .max_by_key(|it| it.metadata().unwrap().len());
    largest.unwrap().file_name().into_string().unwrap()
}

#[tokio::test]
async fn a_replica_with_an_unreadable_checkpoint_or_log_rebuilds_it() {
    let settings = toml::toml! { checkpoint_blocks = 30 };
    let (replicas, faults) = (Replicas::start_with(settings).await, Faults::new().await);
    let (victim, mut paid) = (ALL[0], Vec::new());
    for folder in ["ledger", "bodies", "log/index"] {
        replicas.pass_blocks(40).await;
        paid.push(replicas.pay(1).await);
        replicas.kill(victim);
        let file = largest(&replicas, victim, folder);
        let mut tally = faults.failing_reads(&replicas, victim, &file, Errno::IO);
        let mut running = tally.spawn().unwrap();
        wait_until_serving(&replicas, victim).await;
        assert!(replicas.status(victim).await.unwrap().alarm.is_some());
        running.kill().await.unwrap();
        replicas.start(victim).unwrap();
        replicas.assert_keeps(victim, &paid).await;
    }
}

#[tokio::test]
async fn a_replica_whose_chains_label_is_unreadable_serves() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    let (victim, paid) = (ALL[0], [replicas.pay(1).await]);
    replicas.kill(victim);
    let mut tally = faults.failing_reads(&replicas, victim, "data/chain", Errno::IO);
    let _running = tally.spawn().unwrap();
    wait_until_serving(&replicas, victim).await;
    replicas.assert_keeps(victim, &paid).await;
}

#[tokio::test]
async fn a_replica_starts_although_its_archives_chain_or_catalog_is_unreadable() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    let (victim, paid) = (ALL[0], [replicas.pay(1).await]);
    replicas.kill(victim);
    for file in ["archive/chain", "archive/catalog"] {
        assert!(replicas.data(victim).join(file).exists());
        let mut tally = faults.failing_reads(&replicas, victim, file, Errno::IO);
        let mut running = tally.spawn().unwrap();
        wait_until_serving(&replicas, victim).await;
        fs::remove_file(faults.switch(victim)).unwrap();
        replicas.assert_keeps(victim, &paid).await;
        running.kill().await.unwrap();
    }
}

#[tokio::test]
async fn a_replica_whose_record_is_unreadable_is_saved() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    let (victim, store) = (ALL[0], replicas.dir().join("saved"));
    let note = replicas.data(victim).join("recovery");
    let noted = async || note.metadata().ok().filter(|it| it.len() > 0);
    eventually("it notes a block", noted).await;
    replicas.kill(victim);
    let replica = faults.failing_reads(&replicas, victim, "data/recovery", Errno::IO);
    let fault = replica.as_std().get_envs();
    let mut save = Command::new(TALLY);
    (save.args(["backup", "save", "--store", text(&store), "--dir"]))
        .arg(replicas.folder_path(victim))
        .envs(fault.map(|(name, value)| (name, value.unwrap())));
    Ran(save.output().await.unwrap()).success();
}

#[tokio::test]
async fn replicas_that_all_cannot_read_for_a_while_lose_nothing_and_go_on_by_themselves() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    let paid = [replicas.pay(30).await];
    replicas.pass_blocks(60).await;
    replicas.kill_all();
    let _running: Vec<_> = (ALL.into_iter().zip([".manifest", ".wal", ".wal"]))
        .map(|(it, files)| {
            faults
                .failing_reads(&replicas, it, files, Errno::IO)
                .spawn()
                .unwrap()
        })
        .collect();
    for replica in ALL {
        let waits = async || {
            replicas
                .status(replica)
                .await
                .ok()
                .filter(|it| it.state == "damaged")
        };
        eventually("it waits", waits).await;
    }
    ALL.iter()
        .for_each(|it| fs::remove_file(faults.switch(*it)).unwrap());
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
    assert_eq!(replicas.tip().await.restored_ms, 0);
}

#[tokio::test]
async fn a_restart_while_most_dates_are_wrong_moves_the_chain_clock_by_the_outage() {
    const OUTAGE: Duration = Duration::from_secs(3);
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    replicas.pass_blocks(60).await;
    let began = Instant::now();
    let first = replicas.tip().await;
    replicas.kill_all();
    for off_by_s in [-3600, 3 * 86_400] {
        let before = began.elapsed();
        sleep(OUTAGE).await;
        let mut running = ALL.map(|it| faults.with_date(&replicas, it, off_by_s));
        replicas.pass_blocks(40).await;
        let counted = Duration::from_millis(replicas.tip().await.clock_ms - first.clock_ms);
        // The first tip may have been as old as a fresh one can be.
        let longest = began.elapsed() + tally_timing::STALL * 2;
        assert!(
            (before + OUTAGE..longest).contains(&counted),
            "{counted:?} of {longest:?}"
        );
        for replica in &mut running {
            replica.kill().await.unwrap();
        }
    }
}

/// A leap waits for their word, which is that they have measured nothing.
async fn call_as_new_gateways(replicas: &Replicas) {
    for gateway in replicas.nodes_of(Role::Gateway) {
        for channel in replicas
            .folder(gateway)
            .unwrap()
            .replica_channels()
            .unwrap()
        {
            _ = RosterClient::new(channel)
                .exchange(RosterEntry::default())
                .await;
        }
    }
}

#[tokio::test]
async fn on_new_machines_the_chain_clock_leaps_by_itself_and_counts_no_wrong_date() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    replicas.pass_blocks(20).await;
    let (began, first) = (Instant::now(), replicas.tip().await);
    let mut last = first.clone();
    replicas.kill_all();
    for off_by_s in [200, -3 * 86_400, 0] {
        for replica in ALL {
            _ = fs::remove_file(replicas.folder_path(replica).join("chain-clock"));
        }
        let mut running = ALL.map(|it| faults.with_date(&replicas, it, off_by_s));
        let has_leapt = |tip: &CheckedHeader| tip.clock().leaps() > last.clock().leaps();
        let leapt = async || {
            call_as_new_gateways(&replicas).await;
            replicas.reader.tip().await.ok().filter(has_leapt)
        };
        eventually("the clock leaps", leapt).await;
        replicas.pay(1).await;
        last = replicas.tip().await;
        // The first tip may have been as old as a fresh one can be.
        let counted = last.clock().measured_since(first.clock());
        assert!(
            counted < began.elapsed() + tally_timing::STALL * 2,
            "{counted:?}"
        );
        for replica in &mut running {
            replica.kill().await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_replica_whose_date_is_1970_rejoins() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    replicas.kill(ALL[0]);
    let off_by_s = 600 - tally_timing::unix_time().as_secs() as i64;
    let _running = faults.with_date(&replicas, ALL[0], off_by_s);
    wait_until_serving(&replicas, ALL[0]).await;
}

#[tokio::test]
async fn a_replica_whose_log_nobody_reads_serves_and_stops() {
    let (replicas, faults) = (Replicas::start().await, Faults::new().await);
    replicas.kill(ALL[0]);
    let (_unread, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[b'\n'; 64]).is_ok() {}
    full.set_nonblocking(false).unwrap();

    let mut tally = faults.command(&replicas, ALL[0]);
    tally.stderr(std::os::fd::OwnedFd::from(full));
    let mut running = tally.spawn().unwrap();
    wait_until_serving(&replicas, ALL[0]).await;
    let pid = rustix::process::Pid::from_raw(running.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    assert!(
        timeout(PATIENCE, running.wait())
            .await
            .unwrap()
            .unwrap()
            .success()
    );
}
