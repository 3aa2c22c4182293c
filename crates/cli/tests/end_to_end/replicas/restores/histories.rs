//! A network begins once, and disks of different histories never mix.

use std::{fs, path::Path, process::Stdio, time::Duration};

use prost::Message;
use tally_api::pb::Loss;
use tally_cluster::{LocalCluster, NetworkSpec, Operator, Shape};
use tally_node::{NodeFolder, Peer, files};
use tokio::{process::Command, time::sleep};

use super::{ALL, Replicas, assert_waiting, backup, resume};
use crate::{
    harness::{PATIENCE, TALLY, copy_folder, eventually, run, text, turn},
    replicas::rollbacks::Snapshot,
};

fn start_all(cluster: &LocalCluster) {
    ALL.iter().for_each(|node| cluster.start(*node).unwrap());
}

/// With the stores that lie beside each data folder.
fn lose_machines(cluster: &LocalCluster) {
    ALL.iter().for_each(|node| cluster.kill(*node));
    for replica in ALL {
        cluster.wipe(replica).unwrap();
        let folder = cluster.folder_path(replica);
        fs::remove_dir_all(folder.join(NodeFolder::DEFAULT_STORE)).unwrap();
        fs::create_dir(folder.join(NodeFolder::DEFAULT_STORE)).unwrap();
    }
}

async fn alarm_with(cluster: &LocalCluster, replica: Peer, words: &str) {
    let raised =
        async || (cluster.status(replica).await.ok()?.alarm).filter(|it| it.contains(words));
    eventually(&format!("{replica}'s alarm says {words:?}"), raised).await;
}

/// Saves every block so far.
async fn save(replicas: &Replicas, replica: Peer) {
    replicas.assert_keeps(replica, &[]).await;
    replicas.stop(replica).await.unwrap();
    backup(replicas, "save", replica).await;
    replicas.start(replica).unwrap();
    replicas.wait_ready(&ALL).await.unwrap();
}

async fn restore(replicas: &Replicas, lost: &[Peer]) {
    lost.iter().for_each(|node| replicas.kill(*node));
    for &replica in lost {
        replicas.wipe(replica).unwrap();
        backup(replicas, "restore", replica).await;
        replicas.start(replica).unwrap();
    }
}

async fn resume_and_serve(replicas: &mut Replicas) {
    replicas.forget_heights();
    resume(replicas).await.success();
    replicas.wait_ready(&ALL).await.unwrap();
}

/// Raises the log's term.
async fn restart_the_leader(replicas: &Replicas, times: usize) {
    for _ in 0..times {
        let leader = replicas.wait_for_leader().await.unwrap();
        replicas.restart(leader).await.unwrap();
    }
}

#[tokio::test]
async fn replicas_on_other_machines_begin_at_the_operators_first_wait_and_never_again() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let spec = NetworkSpec {
        work_rounds: Some(1),
        ..NetworkSpec::default()
    };
    let net = dir.path().join("net");
    let cluster = LocalCluster::create(TALLY.as_ref(), &net, Shape::default(), spec).unwrap();
    let elsewhere = dir.path().join(Operator::FOLDER);
    fs::rename(net.join(Operator::FOLDER), &elsewhere).unwrap();
    let status = async |wait| run(["status", "--dir", text(&elsewhere), "--wait", wait]).await;
    (cluster.nodes().into_iter()).for_each(|node| cluster.start(node).unwrap());
    alarm_with(&cluster, ALL[0], "tally status --wait").await;
    status("0").await.fails_with("not ready");
    status("120").await.success();

    lose_machines(&cluster);
    start_all(&cluster);
    alarm_with(&cluster, ALL[0], "tally backup resume").await;
    status("4").await.fails_with("not ready");
    assert_eq!(cluster.status(ALL[0]).await.unwrap().height, None);
}

#[tokio::test]
async fn empty_disks_with_no_leave_go_on_at_a_resume() {
    let (_turn, dir) = (turn().await, tempfile::tempdir().unwrap());
    let spec = NetworkSpec {
        work_rounds: Some(1),
        ..NetworkSpec::default()
    };
    let net = dir.path().join("net");
    let cluster = LocalCluster::create(TALLY.as_ref(), &net, Shape::default(), spec).unwrap();
    fs::remove_dir_all(net.join(Operator::FOLDER).join("first-start")).unwrap();
    (cluster.nodes().into_iter()).for_each(|node| cluster.start(node).unwrap());
    for replica in ALL {
        alarm_with(&cluster, replica, "tally backup resume").await;
    }
    let dir = text(&net);
    run(["backup", "resume", "--dir", dir]).await.success();
    let status = run(["status", "--dir", dir, "--wait", "120"]).await;
    status.success();
}

#[tokio::test]
async fn replicas_that_lose_every_disk_and_store_wait_for_a_resume() {
    let mut replicas = Replicas::start().await;
    let paid = [replicas.pay(1).await];
    save(&replicas, ALL[0]).await;
    // The second time, the network has been resumed before.
    for _ in 0..2 {
        lose_machines(&replicas);
        start_all(&replicas);
        replicas.forget_heights();
        assert_waiting(&replicas, &ALL).await;
        restore(&replicas, &ALL).await;
        resume_and_serve(&mut replicas).await;
        replicas.assert_keeps(ALL[1], &paid).await;
    }
    replicas.finish().await;
}

#[tokio::test]
async fn a_disk_from_before_a_loss_stays_out_whatever_its_term_and_both_sides_say_so() {
    let mut replicas = Replicas::start().await;
    let [old, second, third] = ALL;
    save(&replicas, third).await;
    restart_the_leader(&replicas, 4).await;
    replicas.pay(1).await;
    replicas.kill_all();
    let old_disk = replicas.dir().join("old-disk");
    copy_folder(&replicas.data(old), &old_disk);
    restore(&replicas, &ALL).await;
    resume_and_serve(&mut replicas).await;
    let mut paid = vec![replicas.pay(1).await];

    replicas.kill(old);
    copy_folder(&old_disk, &replicas.data(old));
    replicas.start(old).unwrap();
    alarm_with(&replicas, old, "this replica is on chain 0").await;
    alarm_with(&replicas, second, "replica-0 on chain 0").await;
    paid.push(replicas.pay(1).await);
    assert_eq!(replicas.status(old).await.unwrap().state, "excluded");
    resume(&replicas).await.fails_with("no replica is waiting");

    replicas.kill(old);
    replicas.wipe(old).unwrap();
    replicas.start(old).unwrap();
    replicas.assert_keeps(old, &paid).await;
    let is_quiet = async || {
        replicas
            .status(second)
            .await
            .ok()?
            .alarm
            .is_none()
            .then_some(())
    };
    eventually("the alarm has ended", is_quiet).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_second_resume_refuses_a_backup_that_holds_payments_lost_in_the_first() {
    let mut replicas = Replicas::start().await;
    let [first, second, survivor] = ALL;
    let (store, later) = (replicas.dir().join("backups"), replicas.dir().join("later"));
    save(&replicas, survivor).await;
    fs::rename(&store, replicas.dir().join("earlier")).unwrap();
    restart_the_leader(&replicas, 3).await;
    replicas.pay(1).await;
    save(&replicas, survivor).await;
    fs::rename(&store, &later).unwrap();
    fs::rename(replicas.dir().join("earlier"), &store).unwrap();
    restore(&replicas, &ALL).await;
    resume_and_serve(&mut replicas).await;
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(survivor, &paid).await;

    // The survivor is down, so the restore cannot ask it for the network's chain.
    replicas.stop(survivor).await.unwrap();
    copy_folder(&later, &store);
    restore(&replicas, &[first, second]).await;
    replicas.start(survivor).unwrap();
    let refused = tokio::time::timeout(PATIENCE, resume(&replicas)).await;
    refused
        .unwrap()
        .fails_with("replica-0 has chain 0 up to block");

    for replica in [first, second] {
        replicas.kill(replica);
        replicas.wipe(replica).unwrap();
        replicas.start(replica).unwrap();
    }
    resume_and_serve(&mut replicas).await;
    replicas.assert_keeps(first, &paid).await;
    replicas.finish().await;
}

/// All are rolled back, and `put_back` then gives the first one most of the blocks that they lack.
async fn assert_later_blocks_win(put_back: impl AsyncFnOnce(&Replicas, &Path)) {
    let mut replicas = Replicas::start().await;
    let (snapshot, later) = (Snapshot::of(&replicas), replicas.dir().join("later"));
    start_all(&replicas);
    replicas.pass_blocks(20).await;
    let paid = [replicas.pay(1).await];
    save(&replicas, ALL[0]).await;
    // It may have caught up by a checkpoint, and its copy will be the only one of those blocks.
    let reader = replicas.only(ALL[0]);
    for height in 0..=replicas.tip().await.height {
        let read = async || reader.block(height).await.ok();
        eventually("it has fetched the blocks that it missed", read).await;
    }
    replicas.kill(ALL[0]);
    copy_folder(&replicas.data(ALL[0]), &later);
    replicas.pass_blocks(10).await;
    replicas.notarize_the_tip().await;

    replicas.kill_all();
    snapshot.roll_back("data");
    start_all(&replicas);
    replicas.forget_heights();
    assert_waiting(&replicas, &ALL).await;
    put_back(&replicas, &later).await;
    assert_waiting(&replicas, &ALL).await;
    resume_and_serve(&mut replicas).await;
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
    replicas.finish().await;
}

#[tokio::test]
async fn a_newer_backup_on_one_replica_wins_over_rolled_back_disks() {
    assert_later_blocks_win(async |replicas, _| restore(replicas, &ALL[..1]).await).await;
}

#[tokio::test]
async fn a_later_snapshot_on_one_replica_wins_over_rolled_back_disks() {
    let put_back = async |replicas: &Replicas, later: &Path| {
        replicas.kill(ALL[0]);
        copy_folder(later, &replicas.data(ALL[0]));
        replicas.start(ALL[0]).unwrap();
        alarm_with(replicas, ALL[0], "tally backup resume").await;
        // Several times as long as the others would take to overwrite its log.
        sleep(Duration::from_secs(2)).await;
    };
    assert_later_blocks_win(put_back).await;
}

#[tokio::test]
async fn a_later_snapshot_wins_although_it_reaches_no_rolled_back_replica_as_it_starts() {
    let put_back = async |replicas: &Replicas, later: &Path| {
        replicas.kill(ALL[0]);
        copy_folder(later, &replicas.data(ALL[0]));
        ALL[1..].iter().for_each(|it| replicas.pause(*it).unwrap());
        replicas.start(ALL[0]).unwrap();
        let is_in_its_gate = async || replicas.status(ALL[0]).await.ok()?.height;
        eventually("it has opened its log", is_in_its_gate).await;
        ALL[1..].iter().for_each(|it| replicas.resume(*it).unwrap());
        alarm_with(replicas, ALL[0], "tally backup resume").await;
        // Several times as long as the others would take to overwrite its log.
        sleep(Duration::from_secs(2)).await;
        assert_eq!(replicas.status(ALL[0]).await.unwrap().state, "silent");
    };
    assert_later_blocks_win(put_back).await;
}

#[tokio::test]
async fn an_old_block_that_only_the_replaced_disks_have_is_kept() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 10 }).await;
    let copy_of = |name: &str, replica: Peer| replicas.dir().join(format!("{name}-{replica}"));
    let mut paid = vec![replicas.pay(1).await];
    replicas.pass_blocks(40).await;
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
    replicas.stop_all().await.unwrap();
    let snapshot = Snapshot::of(&replicas);
    start_all(&replicas);
    replicas.wait_ready(&ALL).await.unwrap();
    paid.push(replicas.pay(1).await);
    replicas.pass_blocks(40).await;
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.stop_all().await.unwrap();

    let later = copy_of("later", ALL[0]);
    copy_folder(&replicas.data(ALL[0]), &later);
    let note = paid[0].0.outputs().next().unwrap().commitment.0;
    let rot = |segment: std::io::Result<fs::DirEntry>| {
        let path = segment.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.windows(note.len()).position(|it| it == note)?;
        bytes[at] ^= 1;
        fs::write(path, bytes).ok()
    };
    assert!(
        later
            .join("bodies")
            .read_dir()
            .unwrap()
            .filter_map(rot)
            .count()
            > 0
    );
    snapshot.roll_back_unnoticed();
    start_all(&replicas);
    replicas.forget_heights();
    replicas.pass_blocks(5).await;
    replicas.notarize_the_tip().await;
    replicas.kill(ALL[0]);
    copy_folder(&later, &replicas.data(ALL[0]));
    replicas.start(ALL[0]).unwrap();
    alarm_with(&replicas, ALL[0], "has other blocks than").await;
    replicas.force_resume().await;

    assert!(replicas.data(ALL[1]).join("replaced/archive").is_dir());
    for replica in ALL.into_iter().rev() {
        let reader = replicas.only(replica);
        let has_it = async || reader.block(paid[0].1.height()).await.ok();
        eventually("it has the old block", has_it).await;
    }
    replicas.assert_keeps(ALL[0], &paid).await;
}

/// As when a package has been upgraded, and the replica has yet to be restarted.
#[tokio::test]
async fn a_replica_whose_program_has_left_the_disk_goes_through_a_resume() {
    let replicas = Replicas::start().await;
    let paid = [replicas.pay(1).await];
    replicas.kill(ALL[0]);
    let installed = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = installed.path().join("tally");
    fs::hard_link(TALLY, &program).unwrap();
    let mut command = Command::new(program);
    command.args(["replica", "--dir", text(&replicas.folder_path(ALL[0]))]);
    let command = command.stderr(Stdio::null()).kill_on_drop(true);
    let mut running = command.spawn().unwrap();
    replicas.assert_keeps(ALL[0], &paid).await;
    installed.close().unwrap();

    let dir = text(replicas.dir());
    tokio::select! {
        ended = running.wait() => panic!("it has ended: {ended:?}"),
        resumed = run(["backup", "resume", "--force", "--dir", dir]) => drop(resumed.success()),
    }
    replicas.assert_keeps(ALL[0], &paid).await;
}

#[tokio::test]
async fn a_loss_that_no_replica_has_noticed_is_recorded_if_the_operator_says_so() {
    let mut replicas = Replicas::start().await;
    let paid = [replicas.pay(1).await];
    resume(&replicas).await.fails_with("give --force");
    run(["backup", "resume", "--force", "--dir", text(replicas.dir())])
        .await
        .success();
    replicas.forget_heights();
    replicas.wait_ready(&ALL).await.unwrap();
    assert!(replicas.tip().await.restored_ms > 0);
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_backup_saved_before_any_checkpoint_shows_the_resume_joins() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await;
    save(&replicas, ALL[2]).await;
    restore(&replicas, &ALL).await;
    resume_and_serve(&mut replicas).await;
    let paid = [replicas.pay(1).await];
    save(&replicas, ALL[2]).await;
    restore(&replicas, &[ALL[1]]).await;
    replicas.assert_keeps(ALL[1], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_loss_is_recorded_although_the_date_is_before_the_last_one() {
    let mut replicas = Replicas::start().await;
    let record = replicas.operator().folder().path().join("directives.json");
    let far_ahead = 2 * tally_timing::unix_ms();
    fs::write(
        &record,
        format!(r#"{{"revoked": [], "restored_ms": {far_ahead}}}"#),
    )
    .unwrap();
    let mut recorded = far_ahead;
    for _ in 0..2 {
        // A checkpoint shows the last loss by then.
        replicas.pass_blocks(20).await;
        _ = fs::remove_dir_all(replicas.dir().join("backups"));
        save(&replicas, ALL[2]).await;
        lose_machines(&replicas);
        restore(&replicas, &ALL).await;
        resume_and_serve(&mut replicas).await;
        let earlier = std::mem::replace(&mut recorded, replicas.tip().await.restored_ms);
        assert!(recorded > earlier);
        // As in a copy of the operator's folder from before that resume.
        fs::remove_file(&record).unwrap();
    }
    replicas.finish().await;
}

async fn assert_others_go_on_after_all_restart(spoil: impl Fn(&Path)) {
    let replicas = Replicas::start().await;
    let mut paid = Vec::new();
    // Far enough that the log no longer reaches back to genesis.
    while replicas.tip().await.height < 80 {
        paid.push(replicas.pay(5).await);
    }
    sleep(Duration::from_secs(1)).await;
    replicas.kill_all();
    for file in fs::read_dir(replicas.data(ALL[1]).join("ledger")).unwrap() {
        spoil(&file.unwrap().path());
    }
    start_all(&replicas);
    replicas.assert_keeps(ALL[1], &paid).await;
    assert!(replicas.data(ALL[1]).join("log.damaged").exists());
    replicas.finish().await;
}

#[tokio::test]
async fn one_damaged_checkpoint_does_not_keep_the_others_down_after_all_restart() {
    let flip = |path: &Path| {
        let flipped: Vec<_> = fs::read(path).unwrap().iter().map(|it| it ^ 1).collect();
        fs::write(path, flipped).unwrap();
    };
    assert_others_go_on_after_all_restart(flip).await;
}

#[tokio::test]
async fn one_deleted_checkpoint_does_not_keep_the_others_down_after_all_restart() {
    assert_others_go_on_after_all_restart(|path| fs::remove_file(path).unwrap()).await;
}

#[tokio::test]
async fn a_resume_names_a_killed_disk_that_has_lost_its_ledger_and_alone_holds_a_payment() {
    let replicas = Replicas::start().await;
    let [first, second, damaged] = ALL;
    // Far enough that the log no longer reaches back to genesis.
    replicas.pass_blocks(80).await;
    save(&replicas, first).await;
    replicas
        .assert_keeps(damaged, &[replicas.pay(1).await])
        .await;
    let served = || fs::read(replicas.data(damaged).join("log/served")).unwrap();
    let before = served();
    eventually("it has noted that", async || {
        (served() != before).then_some(())
    })
    .await;
    replicas.kill_all();
    fs::remove_dir_all(replicas.data(damaged).join("ledger")).unwrap();
    // A kill leaves it without the last blocks, which are synced only now and then.
    fs::remove_dir_all(replicas.data(damaged).join("archive")).unwrap();
    restore(&replicas, &[first, second]).await;
    replicas.start(damaged).unwrap();
    alarm_with(&replicas, damaged, "tally backup resume").await;
    resume(&replicas).await.fails_with("its ledger is damaged");
}

#[tokio::test]
async fn a_survivor_that_missed_a_cut_off_resume_leads_its_repeat() {
    let mut replicas = Replicas::start().await;
    let [survivor, restored @ ..] = ALL;
    save(&replicas, restored[0]).await;
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(survivor, &paid).await;
    replicas.kill_all();
    // The files that the cut left under release 0.4.0, but that the survivor's announcement is gone.
    let loss = Loss {
        time_ms: tally_timing::unix_ms(),
        members: 0b111,
        ..Loss::default()
    };
    for replica in restored {
        replicas.wipe(replica).unwrap();
        backup(&replicas, "restore", replica).await;
        let (data, label) = (replicas.data(replica), loss.time_ms.to_le_bytes());
        fs::remove_file(data.join("recovery")).unwrap();
        fs::write(data.join("chain"), files::with_checksum(label.into())).unwrap();
        fs::write(data.join("loss"), loss.encode_to_vec()).unwrap();
    }
    fs::write(replicas.data(survivor).join("loss"), "").unwrap();
    start_all(&replicas);
    for replica in ALL {
        let alarm = async || replicas.status(replica).await.ok()?.alarm;
        let alarm = eventually("it raises an alarm", alarm).await;
        assert!(!alarm.contains("can never join"), "{alarm}");
    }
    resume_and_serve(&mut replicas).await;
    for replica in ALL {
        replicas.assert_keeps(replica, &paid).await;
    }
}

#[tokio::test]
async fn a_resume_keeps_the_end_of_keys_that_were_replaced_since_the_checkpoint() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await;
    let dir = replicas.dir().to_owned();
    let last_height = || {
        let charter = Operator::open(&dir).unwrap().keyring().keys();
        charter.key_sets[0].last_height.unwrap()
    };
    let replaced = run(["credential", "replace", "replica-2", "--dir", text(&dir)]);
    replaced.await.success();
    let ended = last_height();
    let has_passed = async || (replicas.tip().await.height > ended + 5).then_some(());
    eventually("the new keys prove blocks", has_passed).await;
    save(&replicas, ALL[0]).await;
    restore(&replicas, &ALL).await;
    resume_and_serve(&mut replicas).await;
    assert_eq!(last_height(), ended);
}
