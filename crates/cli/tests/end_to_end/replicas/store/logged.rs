//! A killed replica's last blocks, which only its log holds.

use std::{fs, ops::Range, path::Path};

use tally_archive::forget_blocks;
use tally_files::{BODIES, Bodies, Segment, sound_parts};
use tally_ledger::Ledger;
use tally_node::Peer;
use tally_proof::Verifier;
use tally_replica::LoggedBlocks;

use super::{
    ALL, Replicas, files_under, flip_a_bit,
    foreign::SLOT_BYTES,
    objects,
    saved::number,
    verified::{check, newest_index},
};
use crate::{
    harness::{copy_folder, eventually, run, text},
    replicas::rollbacks::Snapshot,
};

impl Replicas {
    async fn start_with_no_checkpoints() -> Self {
        Self::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await
    }

    async fn note_of_served(&self, replica: Peer) -> Vec<u8> {
        let path = self.data(replica).join("log/served");
        let noted = async || fs::read(&path).ok().filter(|it| !it.is_empty());
        eventually("it notes a block", noted).await
    }

    /// As release 0.4.0 did once a replica that was rolled back had made blocks.
    fn mark_as_diverged(&self, replica: Peer) {
        fs::write(self.data(replica).join("loss"), [8, 1]).unwrap();
    }

    /// Leaves the replica as if it had been killed before its archive's first sync.
    fn unsync_archive(&self, replica: Peer) {
        let files = files_under(&self.data(replica).join("archive"));
        files.iter().for_each(|it| fs::remove_file(it).unwrap());
    }
}

fn logged(data: &Path) -> LoggedBlocks {
    LoggedBlocks::read(data, &Bodies::open(&data.join(BODIES)).unwrap(), None).unwrap()
}

#[tokio::test]
async fn damage_to_blocks_that_only_the_log_holds_is_reported_and_a_torn_write_is_not() {
    let mut replicas = Replicas::start_with_no_checkpoints().await;
    let kept = [replicas.pay(1).await];
    replicas.pass_blocks(3).await;
    let served_earlier = replicas.note_of_served(ALL[0]).await;
    let lost = replicas.pay(1).await;
    replicas.assert_keeps(ALL[0], &kept).await;
    replicas
        .assert_keeps(ALL[0], std::slice::from_ref(&lost))
        .await;
    replicas.pass_blocks(3).await;
    replicas.kill_all();
    replicas.unsync_archive(ALL[0]);
    let (data, folder) = (replicas.data(ALL[0]), replicas.folder(ALL[0]).unwrap());

    let (whole, genesis) = (logged(&data), folder.genesis());
    let ledger = Ledger::from_genesis(genesis.clone(), folder.funded_accounts().unwrap());
    let bodies = Bodies::open(&data.join(BODIES)).unwrap();
    let (verifier, mut headers) = (Verifier::new(genesis.clone()), Vec::new());
    (whole.replay(&bodies, &mut ledger.unwrap(), &verifier, |it| {
        headers.push(it.header)
    }))
    .unwrap();
    assert_eq!(headers[lost.1.height() as usize - 1], lost.1.block.header);

    let segment = files_under(&data.join(BODIES)).remove(0);
    let entries = fs::read(&segment).unwrap();
    // A torn write was never served, so the note is of an earlier block.
    fs::write(data.join("log/served"), served_earlier).unwrap();
    fs::write(&segment, &entries[..entries.len() - 1]).unwrap();
    assert_eq!(logged(&data).damage, None);
    fs::write(&segment, &entries[..entries.len() / 2]).unwrap();
    assert!(logged(&data).damage.is_some());
    fs::write(&segment, &entries).unwrap();

    let index = newest_index(&data);
    let near_the_end = index.metadata().unwrap().len() - 100;
    flip_a_bit(&index, near_the_end);
    let refused = replicas.on_saved("save", ALL[0], &[]).await;
    refused.fails_with("its log is damaged");
    flip_a_bit(&index, near_the_end);

    let account = lost.0.account().0;
    for at in (0..entries.len()).filter(|at| entries[*at..].starts_with(&account)) {
        flip_a_bit(&segment, at as u64);
    }
    replicas
        .assert_is_not_whole(ALL[0], "its log is damaged")
        .await;
    let saved = replicas.saved();
    (replicas.restore_all(&["--store", text(&saved), "--allow-damage"])).await;
    replicas.assert_all_keep(&kept).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_backup_whose_log_has_later_blocks_is_kept_and_restored_whatever_its_number() {
    let mut replicas = Replicas::start_with_no_checkpoints().await;
    let old = replicas.dir().join("old-disk");
    replicas
        .assert_keeps(ALL[0], &[replicas.pay(1).await])
        .await;
    replicas.stop(ALL[0]).await.unwrap();
    copy_folder(&replicas.data(ALL[0]), &old);
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(ALL[1], &paid).await;
    replicas.kill_all();
    replicas.unsync_archive(ALL[1]);

    let save = async |replica| replicas.on_saved("save", replica, &["--keep", "1"]).await;
    save(ALL[1]).await.success();
    save(ALL[0]).await.success();
    assert_eq!(objects(&replicas.saved(), "backups").len(), 2);
    let blocks = logged(&replicas.data(ALL[1])).height + 1;
    let checked = check(&replicas.saved()).await.success();
    assert!(
        checked.contains(&format!("replica-1 is whole: {blocks} blocks")),
        "{checked}"
    );

    // This one would have the same name.
    copy_folder(&old, &replicas.data(ALL[1]));
    replicas.unsync_archive(ALL[1]);
    save(ALL[1]).await.fails_with("may have later blocks");

    let saved = replicas.saved();
    replicas.restore_all(&["--store", text(&saved)]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn the_empty_blocks_of_a_held_replica_outrank_no_backup() {
    let mut replicas = Replicas::start_with_no_checkpoints().await;
    replicas.pass_blocks(2).await;
    let snapshot = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pass_blocks(10).await;
    let paid = [replicas.pay(1).await];
    replicas.assert_all_keep(&paid).await;
    replicas.stop(ALL[0]).await.unwrap();
    let save = async || replicas.on_saved("save", ALL[0], &["--keep", "1"]).await;
    let good = number(&save().await.success());
    replicas.kill_all();

    snapshot.roll_back_unnoticed();
    replicas.restart_all().await;
    let has_passed_it = async || {
        let height = replicas.status(ALL[0]).await.ok()?.height?;
        (height > good.parse::<u64>().unwrap() + 30).then_some(())
    };
    eventually("its empty blocks pass the backup", has_passed_it).await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.mark_as_diverged(ALL[0]);
    save().await.success();
    replicas.kill_all();

    replicas.wipe(ALL[0]).unwrap();
    let unchosen = replicas.on_saved("restore", ALL[0], &[]).await;
    let saved = replicas.saved();
    unchosen.fails_with("Choose with --backup");
    (replicas.restore_all(&["--store", text(&saved), "--backup", &good])).await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_replica_whose_last_block_is_damaged_is_saved_if_damage_is_allowed() {
    let replicas = Replicas::start_with_no_checkpoints().await;
    replicas
        .assert_keeps(ALL[0], &[replicas.pay(1).await])
        .await;
    replicas.stop(ALL[0]).await.unwrap();
    let catalog = replicas.data(ALL[0]).join("archive/catalog");
    let last = fs::read(&catalog).unwrap().iter().rposition(|it| *it != 0);
    flip_a_bit(&catalog, last.unwrap() as u64);
    replicas.assert_is_not_whole(ALL[0], "is damaged").await;
    let restored = replicas.on_saved("restore", ALL[0], &["--allow-damage"]);
    restored.await.success();
}

#[tokio::test]
async fn a_resume_takes_a_backup_that_is_newer_than_snapshots_with_an_open_block() {
    let mut replicas = Replicas::start_with_no_checkpoints().await;
    let paid = [replicas.pay(1).await, replicas.pay(1).await];
    replicas.assert_all_keep(&paid).await;
    replicas.pass_blocks(3).await;
    replicas.kill_all();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    // Each log then ends with the first payment's batch.
    for replica in ALL {
        let data = replicas.data(replica);
        let segment = files_under(&data.join(BODIES)).remove(0);
        let (id, entries) = (
            Segment::id_of(&segment).unwrap(),
            fs::read(&segment).unwrap(),
        );
        let account = paid[0].0.account().0;
        let inside = entries.windows(32).position(|it| it == account).unwrap();
        let is_end = |at: &usize| sound_parts(id, &entries[..*at])[0].end == *at;
        fs::write(&segment, &entries[..(inside..).find(is_end).unwrap()]).unwrap();
        fs::remove_file(data.join("recovery")).unwrap();
        replicas.unsync_archive(replica);
    }
    fs::remove_dir_all(replicas.dir().join("notary")).unwrap();
    let folder = replicas.folder(ALL[0]).unwrap();
    let new = tally_history::NotaryStore::open(&folder, &Default::default(), None);
    new.unwrap().adopt(0).unwrap();
    ALL.iter().for_each(|node| replicas.start_node(*node));
    for replica in ALL {
        let height = async || replicas.status(replica).await.ok()?.height;
        let closed = async || height().await.filter(|it| *it >= paid[0].1.height());
        eventually("it closes that block itself", closed).await;
    }
    // A kill before the new notary's first tip would leave one that a resume rightly distrusts.
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    replicas.wipe(ALL[0]).unwrap();
    replicas.on_saved("restore", ALL[0], &[]).await.success();
    ALL[1..]
        .iter()
        .for_each(|it| replicas.mark_as_diverged(*it));
    replicas.resume_restored().await;
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_log_that_ends_cleanly_before_a_block_that_was_served_is_not_whole() {
    let replicas = Replicas::start_with_no_checkpoints().await;
    let index = newest_index(&replicas.data(ALL[0]));
    let earlier = fs::read(&index).unwrap();
    replicas
        .assert_keeps(ALL[0], &[replicas.pay(1).await])
        .await;
    // The first new note may have been on its way already.
    for _ in 0..2 {
        let before = replicas.note_of_served(ALL[0]).await;
        let moved = async || (replicas.note_of_served(ALL[0]).await != before).then_some(());
        eventually("it notes another block", moved).await;
    }
    replicas.kill_all();
    replicas.unsync_archive(ALL[0]);
    fs::write(&index, earlier).unwrap();
    (replicas.assert_is_not_whole(ALL[0], "has served later blocks")).await;
}

#[tokio::test]
async fn a_hole_that_a_power_cut_leaves_in_the_log_raises_no_alarm() {
    let replicas = Replicas::start().await;
    replicas.note_of_served(ALL[0]).await;
    replicas.kill(ALL[0]);
    let index = newest_index(&replicas.data(ALL[0]));
    fs::write(&index, [fs::read(&index).unwrap(), vec![0; 100]].concat()).unwrap();
    replicas.start_node(ALL[0]);
    replicas.wait_ready(&ALL).await.unwrap();
    let alarm = replicas.status(ALL[0]).await.unwrap().alarm;
    assert!(!alarm.is_some_and(|it| it.contains("damaged")));
}

#[tokio::test]
async fn an_unlabelled_disk_is_on_the_chain_that_only_its_log_shows() {
    let replicas = Replicas::start_with_no_checkpoints().await;
    replicas.force_resume().await;
    let paid = [replicas.pay(1).await];
    replicas.assert_all_keep(&paid).await;
    replicas.kill_all();
    for replica in &ALL[1..] {
        fs::remove_file(replicas.data(*replica).join("recovery")).unwrap();
        replicas.unsync_archive(*replica);
    }
    replicas.restart_all().await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_backup_that_71001ba_named_after_the_chain_before_a_resume_joins() {
    let replicas = Replicas::start_with_no_checkpoints().await;
    replicas.stop(ALL[1]).await.unwrap();
    replicas.on_saved("save", ALL[1], &[]).await.success();
    replicas.start_node(ALL[1]);
    replicas.wait_ready(&ALL).await.unwrap();
    replicas.force_resume().await;
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(ALL[2], &paid).await;
    replicas.kill(ALL[2]);
    fs::remove_file(replicas.data(ALL[2]).join("recovery")).unwrap();
    replicas.unsync_archive(ALL[2]);
    replicas.on_saved("save", ALL[2], &[]).await.success();
    let chain = replicas.tip().await.restored_ms;
    let mut names = objects(&replicas.saved(), "backups").into_iter();
    let name = names.find(|it| it.ends_with(format!("{chain}-0-2")));
    let name = name.unwrap();
    fs::rename(&name, name.with_file_name("0-0-2")).unwrap();

    let described = format!("of chain {chain} by replica-2");
    let checked = check(&replicas.saved()).await.success();
    assert!(checked.contains(&described), "{checked}");
    replicas.wipe(ALL[2]).unwrap();
    let restored = replicas.on_saved("restore", ALL[2], &[]).await.success();
    assert!(restored.contains(&described), "{restored}");
    replicas.start_node(ALL[2]);
    replicas.assert_keeps(ALL[2], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_held_replicas_backup_does_not_join_replicas_that_have_the_lost_blocks() {
    let replicas = Replicas::start_with_no_checkpoints().await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pass_blocks(10).await;
    let paid = [replicas.pay(1).await];
    replicas.assert_all_keep(&paid).await;
    let later = Snapshot::of(&replicas);
    earlier.roll_back_unnoticed();
    replicas.restart_all().await;
    replicas.stop_all().await.unwrap();
    replicas.mark_as_diverged(ALL[0]);
    replicas.on_saved("save", ALL[0], &[]).await.success();
    later.roll_back_unnoticed();
    replicas.restart_all().await;
    replicas.assert_all_keep(&paid).await;

    replicas.kill(ALL[0]);
    replicas.wipe(ALL[0]).unwrap();
    let refused = replicas.on_saved("restore", ALL[0], &[]).await;
    refused.fails_with("saved after a loss of blocks");
    // With nobody to ask, it is restored, and is still a held replica's.
    replicas.kill_all();
    replicas.on_saved("restore", ALL[0], &[]).await.success();
    let record = tally_replica::read_record(&replicas.data(ALL[0])).unwrap();
    assert_eq!(format!("{:?}", record.unwrap().stage), "Diverged");
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.alarm_with(ALL[0], "has other blocks than").await;
    replicas.force_resume().await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_resume_does_not_take_blocks_that_it_cannot_read_for_another_disks() {
    let rot = |archive: &Path, heights: Range<u64>| {
        heights.for_each(|it| flip_a_bit(&archive.join("catalog"), 8 + SLOT_BYTES * it));
    };
    assert_another_history_is_noticed(rot).await;
}

#[tokio::test]
async fn a_resume_does_not_take_blocks_that_it_has_yet_to_fetch_for_another_disks() {
    assert_another_history_is_noticed(|archive, heights| forget_blocks(archive, heights).unwrap())
        .await;
}

#[tokio::test]
async fn a_resume_joins_a_backup_to_a_disk_of_its_history_that_has_yet_to_fetch_its_blocks() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 10 }).await;
    let paid = [replicas.pay_and_back_up().await];
    replicas.kill(ALL[0]);
    let end = replicas.tip().await.height + 1;
    replicas.wait_for_backup(ALL[1], end + 40).await;
    replicas.kill_all();
    for replica in [ALL[0], ALL[2]] {
        replicas.wipe(replica).unwrap();
    }
    let restored = number(&replicas.backup("restore", ALL[0], &[]).await.success());
    let archive = replicas.data(ALL[1]).join("archive");
    forget_blocks(&archive, 1..restored.parse::<u64>().unwrap() + 1).unwrap();
    replicas.resume_restored().await;
    replicas.assert_all_keep(&paid).await;
}

/// `hide` is given the archive of the one disk that is left, and the heights of a backup's last blocks.
async fn assert_another_history_is_noticed(hide: impl Fn(&Path, Range<u64>)) {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 10 }).await;
    let snapshot = Snapshot::of(&replicas);
    replicas.restart_all().await;
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.stop(ALL[0]).await.unwrap();
    let saved = number(&replicas.on_saved("save", ALL[0], &[]).await.success());
    let saved: u64 = saved.parse().unwrap();

    // A rollback that takes the notary along gives the chain a second history, which grows longer.
    replicas.kill_all();
    snapshot.roll_back_unnoticed();
    replicas.restart_all().await;
    replicas.forget_heights();
    let other = replicas.pay(1).await.1.height();
    for _ in 0..2 {
        let leader = replicas.wait_for_leader().await.unwrap();
        replicas.restart(leader).await.unwrap();
    }
    replicas
        .wait_for_backup(ALL[1], other.max(saved + 80))
        .await;
    replicas.kill_all();
    hide(
        &replicas.data(ALL[1]).join("archive"),
        paid[0].1.height()..saved + 40,
    );
    for replica in [ALL[0], ALL[2]] {
        replicas.wipe(replica).unwrap();
    }
    replicas.on_saved("restore", ALL[0], &[]).await.success();
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.alarm_with(ALL[0], "tally backup resume").await;
    let refused = run(["backup", "resume", "--dir", text(replicas.dir())]).await;
    refused.fails_with("no sound disk of the newest chain holds every payment");

    replicas.kill_all();
    replicas.wipe(ALL[1]).unwrap();
    replicas.resume_restored().await;
    replicas.assert_all_keep(&paid).await;
}
