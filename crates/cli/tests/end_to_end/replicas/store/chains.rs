//! Copies of a network, and disks that go back in time.

use std::path::Path;

use tally_node::NodeFolder;

use super::{ALL, Replicas, objects, settings};
use crate::{
    harness::{Ran, copy_of_operator, eventually, run, text},
    replicas::rollbacks::Snapshot,
};

#[tokio::test]
async fn a_copy_beside_the_real_store_harms_no_backup_and_is_never_restored_unasked() {
    let store = tempfile::tempdir().unwrap();
    let mut replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let mut paid = replicas.pay_and_age().await;
    paid.push(replicas.pay_and_back_up().await);
    let production = Snapshot::of(&replicas);
    let before = [
        objects(store.path(), "backups"),
        objects(store.path(), "pieces"),
    ]
    .concat();

    replicas.edit_store_settings(|it| _ = it.insert("notary".into(), "../drill".into()));
    let own =
        tally_history::NotaryStore::former(&replicas.folder(ALL[0]).unwrap(), "../drill".into());
    own.unwrap().adopt(0).unwrap();
    replicas.restore_all(&[]).await;
    for _ in 0..8 {
        replicas.pay_and_back_up().await;
    }
    replicas.kill_all();
    assert!(before.iter().all(|object| object.exists()));

    production.roll_back("");
    replicas.forget_heights();
    replicas.restart_all().await;
    paid.push(replicas.pay_and_back_up().await);
    // Its peers say which chain is the real one.
    replicas.kill(ALL[2]);
    replicas.wipe(ALL[2]).unwrap();
    let restored = replicas.backup("restore", ALL[2], &[]).await.success();
    assert!(restored.contains("of chain 0 "), "{restored}");

    replicas.kill_all();
    let checked = replicas.backup("check", ALL[0], &[]).await.success();
    assert_eq!(checked.matches("is whole").count(), 6, "{checked}");
    replicas.wipe(ALL[0]).unwrap();
    let refused = replicas.backup("restore", ALL[0], &[]).await;
    refused.fails_with("--chain 0: never resumed");
    replicas.restore_all(&["--chain", "0"]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_silent_disk_from_before_a_loss_does_not_choose_the_chain_of_a_restore() {
    let store = tempfile::tempdir().unwrap();
    let mut replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    replicas.pay_and_back_up().await;
    let snapshot = Snapshot::of(&replicas);
    replicas.restore_all(&[]).await;
    replicas.pay_and_back_up().await;
    replicas.kill_all();
    snapshot.roll_back("");
    replicas.start_node(ALL[2]);
    let waits =
        async || (replicas.status(ALL[2]).await.ok()).filter(|it| !it.waiting_for.is_empty());
    eventually("it waits at its gate", waits).await;
    replicas.wipe(ALL[0]).unwrap();
    let refused = replicas.backup("restore", ALL[0], &[]).await;
    refused.fails_with("several chains");
}

/// Rolls every whole folder and the notary back past `later`, and leaves the replicas stopped.
async fn roll_all_back(replicas: &Replicas, later: impl AsyncFnOnce()) {
    replicas.pay_and_back_up().await;
    let snapshot = Snapshot::of(replicas);
    replicas.restart_all().await;
    replicas.pass_blocks(20).await;
    later().await;
    replicas.kill_all();
    snapshot.roll_back_unnoticed();
}

async fn control(folder: &Path, args: [&str; 2]) -> Ran {
    run([&["control", "--dir", text(folder)], &args[..]].concat()).await
}

#[tokio::test]
async fn a_resume_keeps_what_each_folder_ordered_on_either_side_of_a_rollback() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let (first, second) = (replicas.dir().to_owned(), copy_of_operator(replicas.dir()));
    let cap = async || _ = control(&first, ["ceiling", "5"]).await.success();
    roll_all_back(&replicas, cap).await;
    replicas.restart_all().await;
    replicas.forget_heights();
    control(second.path(), ["permits", "on"]).await.success();

    replicas.force_resume().await;
    let rules = control(&first, ["show", "--json"]).await.json();
    assert_eq!(rules["ceiling"], 5);
    assert_eq!(rules["requires_permits"], true);
}

#[tokio::test]
async fn a_lost_restriction_yields_to_another_folders_later_lifting() {
    // With no checkpoint it stays in the log. With many it is soon only in the archive.
    for checkpoint_blocks in [10_000, 10] {
        let mut settings = settings(None);
        settings.insert("checkpoint_blocks".into(), checkpoint_blocks.into());
        let mut replicas = Replicas::start_with(settings).await;
        let (first, second) = (replicas.dir().to_owned(), copy_of_operator(replicas.dir()));
        let restrict = async || {
            control(&first, ["ceiling", "5"]).await.success();
            control(&first, ["permits", "on"]).await.success();
        };
        let snapshot = Snapshot::of(&replicas);
        replicas.restart_all().await;
        restrict().await;
        replicas.kill_all();
        snapshot.roll_back_unnoticed();
        replicas.restart_all().await;
        replicas.forget_heights();
        control(second.path(), ["permits", "off"]).await.success();
        replicas.pass_blocks(25).await;

        let resume = [
            "backup",
            "resume",
            "--give-up-backups",
            "--force",
            "--dir",
            text(&first),
        ];
        run(resume).await.success();
        let rules = control(&first, ["show", "--json"]).await.json();
        assert_eq!(rules["ceiling"], 5);
        assert_eq!(rules["requires_permits"], false);
    }
}

#[tokio::test]
async fn a_lost_control_that_only_one_folder_saw_returns_with_its_next_order() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let (first, second) = (replicas.dir().to_owned(), copy_of_operator(replicas.dir()));
    let cap = async || _ = control(&first, ["ceiling", "5"]).await.success();
    roll_all_back(&replicas, cap).await;
    replicas.restart_all().await;
    replicas.forget_heights();
    control(second.path(), ["permits", "on"]).await.success();

    control(&first, ["permits", "off"]).await.success();
    let rules = control(&first, ["show", "--json"]).await.json();
    assert_eq!(rules["ceiling"], 5);
}

#[tokio::test]
async fn a_resume_does_not_raise_a_ceiling_that_another_folder_set_after_the_rollback() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let (first, second) = (replicas.dir().to_owned(), copy_of_operator(replicas.dir()));
    let cap = async || _ = control(&first, ["ceiling", "9"]).await.success();
    roll_all_back(&replicas, cap).await;
    replicas.restart_all().await;
    replicas.forget_heights();
    control(second.path(), ["ceiling", "5"]).await.success();

    replicas.force_resume().await;
    assert_eq!(
        control(&first, ["show", "--json"]).await.json()["ceiling"],
        5
    );
}

#[tokio::test]
async fn a_resume_undoes_nothing_that_another_folder_ordered_later_in_blocks_that_are_kept() {
    let replicas = Replicas::start_with(settings(None)).await;
    let (first, second) = (replicas.dir(), copy_of_operator(replicas.dir()));
    control(first, ["permits", "on"]).await.success();
    control(second.path(), ["permits", "off"]).await.success();
    let resume = ["backup", "resume", "--force", "--dir", text(first)];
    run(resume).await.success();
    let rules = control(first, ["show", "--json"]).await.json();
    assert_eq!(rules["requires_permits"], false);
}

#[tokio::test]
async fn emptying_every_disk_starts_no_new_chain_and_the_default_store_brings_the_old_one_back() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let paid = [replicas.pay_and_back_up().await];
    replicas.kill_all();
    for replica in ALL {
        replicas.wipe(replica).unwrap();
        replicas.start_node(replica);
    }
    replicas.forget_heights();
    for replica in ALL {
        replicas.alarm_with(replica, "restore a backup").await;
    }
    assert!(replicas.reader.tip().await.is_err());
    replicas.restore_all(&[]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_second_copy_of_a_folder_cannot_open_the_same_volume() {
    let (replicas, pod) = (Replicas::start().await, tempfile::tempdir().unwrap());
    let (own, second) = (replicas.folder_path(ALL[0]), pod.path().join("folder"));
    let folder = NodeFolder::inspect(&own).unwrap();
    let (config, keyring) = (folder.config.clone(), folder.keyring().clone());
    NodeFolder::create(&second, config, folder.tls.clone(), keyring).unwrap();
    std::os::unix::fs::symlink(own.join("data"), second.join("data")).unwrap();
    let refused = run(["replica", "--no-metrics", "--dir", text(&second)]).await;
    refused.fails_with("data is in use by another process");
    replicas.finish().await;
}
