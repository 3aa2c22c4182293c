//! What is called saved or whole can be restored, and nothing else takes its place.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tally_node::Peer;
use tokio::process::Command;

use super::{ALL, Replicas, files_under, flip_a_bit, flip_bits, objects, saved::number, settings};
use crate::harness::{Ran, TALLY, copy_folder, run, text};

impl Replicas {
    pub(super) fn saved(&self) -> PathBuf {
        self.dir().join("saved")
    }

    pub(super) async fn on_saved(&self, action: &str, replica: Peer, more: &[&str]) -> Ran {
        let saved = self.saved();
        let args = [&["--store", text(&saved)], more].concat();
        self.backup(action, replica, &args).await
    }

    async fn run_for_a_while(&self, replica: Peer) {
        self.start_node(replica);
        self.wait_ready(&ALL).await.unwrap();
        self.pay(1).await;
        self.pass_blocks(15).await;
        self.stop(replica).await.unwrap();
    }

    /// The replica's data is damaged, and so no command passes a copy of it.
    pub(super) async fn assert_is_not_whole(&self, replica: Peer, cause: &str) {
        self.on_saved("save", replica, &[]).await.fails_with(cause);
        check(&self.saved()).await.fails_with("holds no backups");
        let anyway = self.on_saved("save", replica, &["--allow-damage"]).await;
        anyway.success();
        check(&self.saved()).await.fails_with(cause);
        self.wipe(replica).unwrap();
        self.on_saved("restore", replica, &[])
            .await
            .fails_with(cause);
    }
}

pub(super) async fn check(folder: &Path) -> Ran {
    run(["backup", "check", "--store", text(folder)]).await
}

#[tokio::test]
async fn a_save_that_lacks_the_old_blocks_fails_and_deletes_no_backup() {
    let replicas = Replicas::start_with(settings(None)).await;
    let save = async || replicas.on_saved("save", ALL[0], &["--keep", "1"]).await;
    replicas.stop(ALL[0]).await.unwrap();
    let good = number(&save().await.success());
    replicas.start_node(ALL[0]);
    replicas.pay_and_age().await;
    replicas.stop(ALL[0]).await.unwrap();

    let store = replicas.folder_path(ALL[0]).join("object-store");
    (objects(&store, "segments").iter()).for_each(|it| fs::remove_file(it).unwrap());
    save().await.fails_with("damaged or gone");
    fs::remove_dir_all(&store).unwrap();
    fs::create_dir(&store).unwrap();
    save().await.fails_with("not the one that holds");
    let checked = check(&replicas.saved()).await.success();
    assert!(checked.starts_with(&format!("Backup {good} ")), "{checked}");
}

#[tokio::test]
async fn a_save_of_an_old_or_emptied_disk_deletes_no_later_backup() {
    let replicas = Replicas::start_with(settings(None)).await;
    let save = async || replicas.on_saved("save", ALL[0], &["--keep", "1"]).await;
    let (data, old) = (replicas.data(ALL[0]), replicas.dir().join("old-disk"));
    replicas.stop(ALL[0]).await.unwrap();
    copy_folder(&data, &old);
    replicas.run_for_a_while(ALL[0]).await;
    let good = format!("Backup {} ", number(&save().await.success()));
    replicas.kill_all();

    copy_folder(&old, &data);
    save().await.success();
    let checked = check(&replicas.saved()).await.success();
    assert!(checked.contains(&good), "{checked}");

    for replica in ALL {
        replicas.wipe(replica).unwrap();
        replicas.start_node(replica);
    }
    replicas.alarm_with(ALL[0], "restore a backup").await;
    replicas.kill_all();
    save().await.fails_with("holds no data to save");
}

#[tokio::test]
async fn a_restore_needs_no_temporary_folder() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    replicas.wipe(ALL[0]).unwrap();
    let (folder, saved) = (replicas.folder_path(ALL[0]), replicas.saved());
    let mut restore = Command::new(TALLY);
    restore.args(["backup", "restore", "--dir", text(&folder)]);
    restore.args(["--store", text(&saved)]);
    restore.env("TMPDIR", replicas.dir().join("no-such-folder"));
    Ran(restore.output().await.unwrap()).success();
}

#[tokio::test]
async fn running_replicas_leave_the_backups_alone_that_were_saved_into_their_store() {
    let store = tempfile::tempdir().unwrap();
    let replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let (into, mut numbers) = (["--store", text(store.path())], Vec::new());
    for replica in [ALL[1], ALL[2]] {
        replicas.pay_and_back_up().await;
        replicas.stop(replica).await.unwrap();
        numbers.push(number(
            &replicas.backup("save", replica, &into).await.success(),
        ));
        replicas.start_node(replica);
    }
    for _ in 0..9 {
        replicas.pay_and_back_up().await;
    }
    replicas.kill_all();
    for number in &numbers {
        replicas.wipe(ALL[0]).unwrap();
        let chosen = [&into[..], &["--backup", number]].concat();
        replicas.backup("restore", ALL[0], &chosen).await.success();
    }
    check(store.path()).await.success();
}

#[tokio::test]
async fn a_backup_that_is_out_of_sight_during_a_pruning_keeps_its_pieces() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    let manifest = objects(&replicas.saved(), "backups").remove(0);
    let whole = fs::read(&manifest).unwrap();
    for hide in [|it: &_| fs::remove_file(it).unwrap(), flip_bits] {
        replicas.run_for_a_while(ALL[0]).await;
        hide(&manifest);
        replicas.on_saved("save", ALL[0], &[]).await.success();
        fs::write(&manifest, &whole).unwrap();
        check(&replicas.saved()).await.success();
    }
}

#[tokio::test]
async fn a_save_writes_again_what_has_rotted_in_its_folder() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_and_age().await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    for kind in ["pieces", "segments"] {
        (objects(&replicas.saved(), kind).iter()).for_each(|it| flip_bits(it));
        check(&replicas.saved()).await.fails_with("is damaged");
        replicas.on_saved("save", ALL[0], &[]).await.success();
        check(&replicas.saved()).await.success();
    }
}

#[tokio::test]
async fn a_backup_that_lacks_a_file_of_its_checkpoint_is_not_whole() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_often().await;
    replicas.pay_and_back_up().await;
    replicas.stop(ALL[0]).await.unwrap();
    let files = files_under(&replicas.data(ALL[0]).join("ledger"));
    let runs = files.iter().filter(|it| it.extension().unwrap() == "run");
    runs.for_each(|run| fs::remove_file(run).unwrap());
    replicas
        .assert_is_not_whole(ALL[0], "checkpoint was damaged")
        .await;
}

#[tokio::test]
async fn a_checkpoint_that_was_damaged_before_it_was_saved_is_not_whole() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_and_back_up().await;
    replicas.stop(ALL[0]).await.unwrap();
    let files = files_under(&replicas.data(ALL[0]).join("ledger"));
    let runs = files.iter().filter(|it| it.extension().unwrap() == "run");
    runs.for_each(|run| flip_bits(run));
    replicas
        .assert_is_not_whole(ALL[0], "damaged before it was saved")
        .await;
}

#[tokio::test]
async fn what_a_kill_leaves_unfinished_is_no_damage() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_and_back_up().await;
    replicas.kill(ALL[0]);
    let data = replicas.data(ALL[0]);
    fs::write(data.join("ledger/accounts-12345678.unfinished"), "half").unwrap();
    let index = newest_index(&data);
    fs::write(&index, [fs::read(&index).unwrap(), vec![0x5a; 9]].concat()).unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    check(&replicas.saved()).await.success();
}

#[tokio::test]
async fn a_replica_that_was_killed_before_it_synced_a_block_is_saved_with_its_log() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await;
    let paid = [replicas.pay(1).await];
    replicas.pass_blocks(20).await;
    replicas.kill_all();
    for file in files_under(&replicas.data(ALL[0]).join("archive")) {
        fs::remove_file(file).unwrap();
    }
    replicas.on_saved("save", ALL[0], &[]).await.success();
    let saved = replicas.saved();
    replicas.restore_all(&["--store", text(&saved)]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

pub(super) fn newest_index(data: &Path) -> PathBuf {
    let files = files_under(&data.join("log/index")).into_iter();
    files
        .filter(|it| it.extension() == Some("wal".as_ref()))
        .max()
        .unwrap()
}

#[tokio::test]
async fn a_backup_whose_log_ends_before_its_blocks_is_not_whole_and_can_be_cut_back() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await;
    let kept = [replicas.pay(1).await];
    replicas.pass_blocks(60 + 3 * kept[0].1.height()).await;
    replicas.stop_all().await.unwrap();
    let index = newest_index(&replicas.data(ALL[0]));
    flip_a_bit(&index, index.metadata().unwrap().len() / 2);
    replicas
        .assert_is_not_whole(ALL[0], "its log is damaged")
        .await;

    for replica in ALL {
        replicas.wipe(replica).unwrap();
        let restored = replicas
            .on_saved("restore", replica, &["--allow-damage"])
            .await;
        assert!(restored.success().contains("are left out"));
    }
    replicas.resume_restored().await;
    replicas.assert_all_keep(&kept).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_restore_from_a_saved_backup_mends_the_stores_copy_of_the_old_blocks() {
    let store = tempfile::tempdir().unwrap();
    let mut replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let paid = replicas.pay_and_age().await;
    replicas.stop_all().await.unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    (objects(store.path(), "segments").iter()).for_each(|it| flip_bits(it));

    let saved = replicas.saved();
    replicas.restore_all(&["--store", text(&saved)]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}
