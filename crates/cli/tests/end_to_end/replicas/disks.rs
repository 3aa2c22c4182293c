use std::{
    cell::Cell,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_api::{Call, Cause};
use tally_ledger::{Checkpoints, Ledger};
use tally_node::Peer;
use tally_protocol::{Attestation, Close, Hash, Nullifier, SignedHeader, encode};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use super::{ALL, Paid, Replicas};
use crate::harness::{PATIENCE, TALLY, eventually};

/// Pays without a break until `faults` ends, and returns every receipt that was given.
async fn pay_during(replicas: &Replicas, faults: impl Future<Output = ()>) -> Vec<Paid> {
    let over = Cell::new(false);
    let pay = async {
        let mut paid = vec![replicas.pay(5).await];
        while !over.get() {
            paid.push(replicas.pay(5).await);
        }
        paid
    };
    let faults = async {
        faults.await;
        over.set(true);
    };
    tokio::join!(pay, faults).0
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let entries = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_file()).collect()
}

/// Changes one byte in every 64, so that no read of the file can miss it.
fn scramble(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(40).step_by(64).for_each(|b| *b ^= 1);
    fs::write(path, bytes).unwrap();
}

async fn spend_in_an_old_era(replicas: &Replicas) -> ([Nullifier; 200], Vec<Paid>) {
    let spent = [(); 200].map(|()| Nullifier {
        era: 0,
        digest: Hash(rand::random()),
    });
    let mut draft = replicas.draft(300);
    draft.nullifiers = spent.to_vec();
    (spent, replicas.commit(vec![draft]).await)
}

async fn alarm(replicas: &Replicas, replica: Peer) -> String {
    let raised = async || replicas.status(replica).await.ok()?.alarm;
    eventually("it raises an alarm", raised).await
}

#[tokio::test]
async fn killing_every_replica_at_any_step_of_a_commit_or_checkpoint_loses_no_receipt() {
    let (replicas, mut rng) = (Replicas::start().await, StdRng::seed_from_u64(1));
    let blackouts = async {
        for _ in 0..8 {
            replicas.pass_blocks(1).await;
            sleep(Duration::from_millis(rng.random_range(0..200))).await;
            replicas.kill_all();
            ALL.iter().for_each(|node| replicas.start(*node).unwrap());
            replicas.wait_ready(&ALL).await.unwrap();
        }
    };
    let paid = pay_during(&replicas, blackouts).await;
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
    replicas.finish().await;
}

#[tokio::test]
async fn a_wiped_replica_that_is_killed_at_any_step_of_its_install_ends_with_every_block() {
    let (replicas, mut rng) = (Replicas::start().await, StdRng::seed_from_u64(2));
    let [_, wiped, _] = replicas.roles().await;
    let interrupted_installs = async {
        replicas.pass_blocks(30).await;
        for _ in 0..4 {
            replicas.kill(wiped);
            replicas.wipe(wiped).unwrap();
            for _ in 0..3 {
                replicas.start(wiped).unwrap();
                sleep(Duration::from_millis(rng.random_range(20..400))).await;
                replicas.kill(wiped);
            }
            replicas.start(wiped).unwrap();
            replicas.wait_ready(&[wiped]).await.unwrap();
        }
    };
    let paid = pay_during(&replicas, interrupted_installs).await;
    replicas.assert_keeps(wiped, &paid).await;
    let log = fs::read_to_string(replicas.log_path(wiped)).unwrap();
    assert!(log.contains("installed a peer's checkpoint"), "{log}");
    replicas.finish().await;
}

#[tokio::test]
async fn damaged_blocks_are_never_served_and_are_fetched_again() {
    let replicas = Replicas::start().await;
    let paid = pay_during(&replicas, replicas.pass_blocks(20)).await;
    let [_, victim, _] = replicas.roles().await;
    // Far enough that the log no longer needs those entries.
    replicas.pass_blocks(80).await;
    let data = replicas.data(victim);
    for path in files_in(&data.join("bodies")) {
        let mut bytes = fs::read(&path).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (intent, _) in &paid {
            let (length, wanted) = (intent.bytes().len(), &intent.bytes()[..]);
            if let Some(at) = bytes.windows(length).position(|here| here == wanted) {
                let at = at + length - 1;
                bytes[at] ^= 1;
                std::os::unix::fs::FileExt::write_at(&file, &bytes[at..=at], at as u64).unwrap();
            }
        }
    }
    replicas.assert_keeps(victim, &paid).await;
    assert!(alarm(&replicas, victim).await.contains("was damaged"));
    replicas.finish().await;
}

#[tokio::test]
async fn a_damaged_checkpoint_is_rebuilt_from_the_peers() {
    let replicas = Replicas::start().await;
    let paid = pay_during(&replicas, replicas.pass_blocks(40)).await;
    let [_, victim, _] = replicas.roles().await;
    replicas.kill(victim);
    let checkpoint = files_in(&replicas.data(victim).join("ledger"));
    checkpoint.iter().for_each(|path| scramble(path));
    replicas.start(victim).unwrap();
    assert!(alarm(&replicas, victim).await.contains("was damaged"));
    replicas.assert_keeps(victim, &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn replicas_whose_checkpoints_are_all_damaged_wait_rather_than_start_a_new_chain() {
    let replicas = Replicas::start().await;
    pay_during(&replicas, replicas.pass_blocks(60)).await;
    replicas.kill_all();
    for replica in ALL {
        let checkpoint = files_in(&replicas.data(replica).join("ledger"));
        checkpoint.iter().for_each(|path| scramble(path));
        replicas.start(replica).unwrap();
    }
    for replica in ALL {
        assert!(alarm(&replicas, replica).await.contains("was damaged"));
    }
    sleep(Duration::from_secs(5)).await;
    for replica in ALL {
        assert!(!replicas.status(replica).await.unwrap().ready);
        assert!(!replicas.data(replica).join("log.damaged").exists());
    }
}

#[tokio::test]
async fn a_damaged_era_on_disk_stops_the_replica_and_its_next_start_repairs_it() {
    let replicas = Replicas::start().await;
    let (spent, paid) = spend_in_an_old_era(&replicas).await;
    replicas.pass_blocks(30).await;
    let [_, victim, _] = replicas.roles().await;
    let is_era = |path: &PathBuf| path.to_string_lossy().contains("/era0-");
    let mut files = files_in(&replicas.data(victim).join("ledger"));
    files.retain(is_era);
    assert!(!files.is_empty());
    files.iter().for_each(|path| scramble(path));

    let reader = replicas.only(victim);
    let read = Call::Nullifiers(spent.to_vec()).at_least(0);
    assert!(reader.client().call(read).await.is_err());
    let exit = eventually("it stops", async || replicas.unordered_exits().pop()).await;
    assert!(exit.log_tail.contains("is damaged"), "{exit}");

    replicas.start(victim).unwrap();
    replicas.assert_keeps(victim, &paid).await;
    let (_, spent_at) = reader.nullifier(spent[0]).await.unwrap();
    assert_eq!(spent_at, Some(paid[0].1.height()));
}

/// Changes a file in a way that no CRC-32 shows, neither a page's nor the file's.
fn spoil(path: &Path) {
    const POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let mut bytes = fs::read(path).unwrap();
    (bytes[20..].iter_mut().zip(POLYNOMIAL)).for_each(|(byte, mask)| *byte ^= mask);
    fs::write(path, bytes).unwrap();
}

fn ledger_files(replicas: &Replicas, replica: Peer, extension: &str) -> Vec<PathBuf> {
    let mut files = files_in(&replicas.data(replica).join("ledger"));
    files.retain(|path| path.extension().is_some_and(|it| it == extension));
    files
}

async fn wait_until_mended(replicas: &Replicas, replica: Peer) {
    let is_mended = async || {
        let alarm = replicas.status(replica).await.ok()?.alarm?;
        alarm.contains("replaced by a sound one").then_some(())
    };
    eventually("it has mended its checkpoint", is_mended).await;
}

#[tokio::test]
async fn eras_that_are_spoilt_on_most_replicas_are_mended_before_a_claim_meets_them() {
    let replicas = Replicas::start().await;
    let (spent, paid) = spend_in_an_old_era(&replicas).await;
    let is_on_disk = |it: &Peer| !ledger_files(&replicas, *it, "pages").is_empty();
    let all_are = async || ALL.iter().all(is_on_disk).then_some(());
    eventually("the era is on disk", all_are).await;
    replicas.pass_blocks(30).await;
    for victim in &ALL[..2] {
        replicas.kill(*victim);
        (ledger_files(&replicas, *victim, "pages").iter()).for_each(|path| spoil(path));
    }
    ALL[..2].iter().for_each(|it| replicas.start(*it).unwrap());

    for victim in &ALL[..2] {
        wait_until_mended(&replicas, *victim).await;
        replicas.pass_blocks(3).await;
        replicas.assert_keeps(*victim, &paid).await;
        for nullifier in spent {
            let read = async || replicas.only(*victim).nullifier(nullifier).await.ok();
            let (_, spent_at) = eventually("it answers", read).await;
            assert_eq!(spent_at, Some(paid[0].1.height()));
        }
    }
    replicas.finish().await;
}

#[tokio::test]
async fn replicas_whose_checkpoints_have_rotted_mend_them_and_rebuild_an_empty_one() {
    let replicas = Replicas::start().await;
    let paid = pay_during(&replicas, replicas.pass_blocks(40)).await;
    replicas.pass_blocks(30).await;
    let [_, _, wiped] = replicas.roles().await;
    replicas.kill(wiped);
    replicas.wipe(wiped).unwrap();
    for rotten in ALL.into_iter().filter(|it| *it != wiped) {
        (ledger_files(&replicas, rotten, "run").iter()).for_each(|path| scramble(path));
    }
    replicas.start(wiped).unwrap();

    replicas.assert_keeps(wiped, &paid).await;
    replicas.finish().await;
}

/// With a checkpoint after each block, the one that is written again is as a rule of the same block.
#[tokio::test]
async fn a_rotten_checkpoint_is_mended_although_blocks_wait_for_the_follower_that_needs_it() {
    let mend = async |blocks: i64| {
        let settings = toml::toml! {
            checkpoint_blocks = blocks
            retained_log_bytes = 2000
        };
        let replicas = Replicas::start_with(settings).await;
        let [rotten, dead, behind] = replicas.roles().await;
        replicas.pause(behind).unwrap();
        let paid = pay_during(&replicas, replicas.pass_blocks(80)).await;
        replicas.kill(dead);
        let is_stalled = async || replicas.status(rotten).await.ok().filter(|it| !it.ready);
        eventually("no block comes", is_stalled).await;
        replicas.pause(rotten).unwrap();
        (ledger_files(&replicas, rotten, "run").iter()).for_each(|path| scramble(path));
        replicas.resume(rotten).unwrap();
        replicas.resume(behind).unwrap();

        replicas.pass_blocks(3).await;
        replicas.assert_keeps(behind, &paid).await;
        replicas.kill_all();
        ALL.iter().for_each(|it| replicas.start(*it).unwrap());
        replicas.assert_keeps(rotten, &paid).await;
    };
    mend(20).await;
    mend(1).await;
}

/// A limit on the size of files fails writes the way a full disk does, and needs no privilege.
#[tokio::test]
async fn a_replica_with_a_full_disk_stops_and_says_why_and_resumes_once_there_is_room() {
    let replicas = Replicas::start().await;
    let [_, victim, _] = replicas.roles().await;
    replicas.stop(victim).await.unwrap();
    let limited = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; ulimit -f 64; exec "$@""#, "sh"])
        .args([TALLY, "replica", "--dir"])
        .arg(replicas.folder_path(victim))
        .stderr(Stdio::piped())
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn();
    let fills_up = async {
        let ended = timeout(PATIENCE, limited.unwrap().wait_with_output()).await;
        let output = ended.unwrap().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{log}");
        assert!(log.lines().last().unwrap().contains("too large"), "{log}");
    };
    let paid = pay_during(&replicas, fills_up).await;
    replicas.start(victim).unwrap();
    replicas.assert_keeps(victim, &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_replica_that_disagrees_with_the_majority_stops_serving_and_raises_an_alarm() {
    let replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 3 }).await;
    replicas.pass_blocks(20).await;
    let [_, victim, _] = replicas.roles().await;
    replicas.stop(victim).await.unwrap();

    // Puts another history, properly signed, in the place of the replica's checkpoint.
    let dir = replicas.data(victim).join("ledger");
    let real = Checkpoints::open(&dir).unwrap().latest().unwrap().clone();
    let mut ledger = Ledger::from_genesis(replicas.genesis().clone(), Vec::new()).unwrap();
    let close = Close {
        time_ms: 0,
        pace: None,
    };
    (0..real.height()).for_each(|_| drop(ledger.apply(&[], &close).unwrap()));
    let attest = |replica: Peer| {
        let key = replicas.folder(replica).unwrap().signing_key().unwrap();
        Attestation::new(replica.index as u8, &key, &ledger.view().header_hash())
    };
    let bookmark = [&real.position()[..16], &encode(&ALL.map(attest).to_vec())].concat();
    fs::remove_dir_all(&dir).unwrap();
    let mut checkpoints = Checkpoints::open(&dir).unwrap();
    checkpoints.write(ledger.view(), bookmark).unwrap();

    replicas.start(victim).unwrap();
    let diverged = async || (replicas.status(victim).await.ok()).filter(|s| s.state == "diverged");
    let status = eventually("it notices", diverged).await;
    assert!(!status.ready && status.alarm.unwrap().contains("stopped serving"));
    let read = replicas
        .only(victim)
        .client()
        .ask::<SignedHeader>(Call::TIP.at_least(0))
        .await;
    assert_eq!(read.unwrap_err().cause(), Cause::Unavailable);
    replicas.pay(1).await;
}
