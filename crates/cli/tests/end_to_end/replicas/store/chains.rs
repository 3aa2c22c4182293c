//! Drills, and disks that go back in time.

use std::{fs, path::Path};

use tally_node::NodeFolder;

use super::{ALL, Replicas, objects, settings};
use crate::harness::{Ran, copy_folder, copy_of_operator, run, text};

impl Replicas {
    /// Copies each replica's whole folder, and returns what puts `part` of each back.
    fn snapshot(&self) -> impl Fn(&str) + use<> {
        self.kill_all();
        let (aside, folders) = (
            tempfile::tempdir().unwrap(),
            ALL.map(|it| self.folder_path(it)),
        );
        for (replica, folder) in ALL.iter().zip(&folders) {
            copy_folder(folder, &aside.path().join(replica.to_string()));
        }
        move |part| {
            for (replica, folder) in ALL.iter().zip(&folders) {
                let kept = aside.path().join(replica.to_string());
                copy_folder(&kept.join(part), folder.join(part).components().as_path());
            }
        }
    }
}

#[tokio::test]
async fn a_drill_from_the_real_store_harms_no_backup_and_is_never_restored_unasked() {
    let store = tempfile::tempdir().unwrap();
    let mut replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let mut paid = replicas.pay_and_age().await;
    paid.push(replicas.pay_and_back_up().await);
    let return_to_production = replicas.snapshot();
    let before = [
        objects(store.path(), "backups"),
        objects(store.path(), "pieces"),
    ]
    .concat();

    replicas.restore_all(&[]).await;
    for _ in 0..8 {
        replicas.pay_and_back_up().await;
    }
    replicas.kill_all();
    assert!(before.iter().all(|object| object.exists()));

    return_to_production("");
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
    let roll_back = replicas.snapshot();
    replicas.restore_all(&[]).await;
    replicas.pay_and_back_up().await;
    replicas.kill_all();
    roll_back("");
    replicas.start_node(ALL[2]);
    let waits =
        async || (replicas.status(ALL[2]).await.ok()).filter(|it| !it.waiting_for.is_empty());
    crate::harness::eventually("it waits at its gate", waits).await;
    replicas.wipe(ALL[0]).unwrap();
    let refused = replicas.backup("restore", ALL[0], &[]).await;
    refused.fails_with("several chains");
}

#[tokio::test]
async fn a_folder_from_a_drill_does_not_stop_production() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_and_back_up().await;
    let return_to_production = replicas.snapshot();
    replicas.restore_all(&[]).await;
    replicas.kill_all();
    return_to_production("");
    replicas.forget_heights();
    replicas.restart_all().await;
    replicas.pay(1).await;

    let dir = replicas.dir().to_owned();
    let list = ["credential", "--dir", text(&dir), "list"];
    let refused = run(list).await;
    for replica in ALL {
        let alarm = replicas.status(replica).await.unwrap().alarm;
        assert!(!alarm.is_some_and(|it| it.contains("tally backup resume")));
    }
    refused.fails_with("drill");
    let paid = [replicas.pay(1).await];

    // A rollback to before a resume looks the same, so the message's other step must work too.
    let resume = ["backup", "resume", "--unnoticed", "--dir", text(&dir)];
    run(resume).await.success();
    run(list).await.success();
    replicas.assert_all_keep(&paid).await;
}

/// Rolls `part` of every replica's folder back, past a payment.
async fn assert_a_rollback_waits_for_resume(location: &str, part: &str) {
    let mut replicas = Replicas::start_with(settings(Some(location))).await;
    let kept = [replicas.pay(1).await];
    let roll_back = replicas.snapshot();
    replicas.restart_all().await;
    replicas.pass_blocks(20).await;
    match location {
        "none" => _ = replicas.pay(1).await,
        _ => _ = replicas.pay_and_back_up().await,
    }
    replicas.kill_all();
    roll_back(part);
    ALL.iter().for_each(|node| replicas.start_node(*node));
    for replica in ALL {
        replicas.alarm_with(replica, "tally backup resume").await;
    }
    // By then its empty blocks have passed the lost height.
    let passed = async || {
        replicas
            .status(ALL[0])
            .await
            .ok()?
            .height
            .filter(|it| *it > 100)
    };
    crate::harness::eventually("blocks go on", passed).await;
    replicas.kill_all();
    replicas.resume_restored().await;
    assert!(replicas.tip().await.restored_ms > 0);
    replicas.assert_all_keep(&kept).await;
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn snapshots_of_every_data_volume_wait_for_resume() {
    assert_a_rollback_waits_for_resume("none", "data").await;
}

#[tokio::test]
async fn snapshots_of_every_whole_folder_wait_for_resume_if_the_store_has_later_backups() {
    let store = tempfile::tempdir().unwrap();
    assert_a_rollback_waits_for_resume(text(store.path()), "").await;
}

/// Rolls every whole folder back past `later`, and leaves the replicas stopped. Returns the marks that
/// were beside the data folders.
async fn roll_all_back(replicas: &Replicas, later: impl AsyncFnOnce()) -> [Vec<u8>; 3] {
    replicas.pay_and_back_up().await;
    let roll_back = replicas.snapshot();
    replicas.restart_all().await;
    replicas.pass_blocks(20).await;
    later().await;
    replicas.kill_all();
    let marks = ALL.map(|it| fs::read(replicas.folder_path(it).join("high-water")).unwrap());
    roll_back("");
    marks
}

#[tokio::test]
async fn one_replicas_witness_of_a_rollback_stops_them_all() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let [mark, ..] = roll_all_back(&replicas, async || _ = replicas.pay(1).await).await;
    fs::write(replicas.folder_path(ALL[0]).join("high-water"), mark).unwrap();
    replicas.resume_restored().await;
    assert!(replicas.tip().await.restored_ms > 0);
}

#[tokio::test]
async fn a_store_that_is_mounted_late_is_waited_for_and_shows_a_rollback() {
    let volume = tempfile::tempdir().unwrap();
    let [store, unmounted] = ["store", "unmounted"].map(|it| volume.path().join(it));
    fs::create_dir(&store).unwrap();
    let replicas = Replicas::start_with(settings(Some(text(&store)))).await;
    roll_all_back(&replicas, async || _ = replicas.pay_and_back_up().await).await;
    fs::rename(&store, &unmounted).unwrap();
    fs::create_dir(&store).unwrap();
    ALL.iter().for_each(|node| replicas.start_node(*node));
    for replica in ALL {
        replicas.alarm_with(replica, "start-without-store").await;
    }

    // The operator's leave for one of them is no leave for the others.
    let leave = replicas.folder_path(ALL[0]).join("start-without-store");
    fs::write(&leave, "").unwrap();
    crate::harness::eventually("it goes on", async || (!leave.exists()).then_some(())).await;
    assert!(replicas.reader.tip().await.is_err());
    fs::rename(&unmounted, &store).unwrap();
    for replica in ALL {
        replicas.alarm_with(replica, "tally backup resume").await;
    }
}

#[tokio::test]
async fn the_operators_folder_shows_a_rollback_that_no_replica_can_see() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let stolen = tally_protocol::testing::key(77).public();
    let revoke = async || _ = replicas.operator().revoke(stolen).await.unwrap();
    roll_all_back(&replicas, revoke).await;
    replicas.restart_all().await;
    replicas.forget_heights();
    replicas.pass_blocks(60).await;

    let dir = replicas.dir().to_owned();
    let list = ["credential", "--dir", text(&dir), "list"];
    run(list).await.fails_with("tally backup resume");
    replicas.kill_all();
    replicas.resume_restored().await;
    let (_, revoked) = replicas.operator().revoked().await.unwrap();
    assert!(revoked.contains(&stolen));
    run(list).await.success();
}

#[tokio::test]
async fn a_control_that_meets_a_rollback_does_not_erase_the_earlier_ones() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let dir = replicas.dir().to_owned();
    let control = async |args: [&str; 2]| control(&dir, args).await;
    roll_all_back(&replicas, async || {
        _ = control(["ceiling", "5"]).await.success()
    })
    .await;
    replicas.restart_all().await;
    replicas.forget_heights();
    replicas.pass_blocks(60).await;

    (control(["permits", "on"]).await).fails_with("tally backup resume");
    replicas.kill_all();
    replicas.resume_restored().await;
    assert_eq!(control(["show", "--json"]).await.json()["ceiling"], 5);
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

    (control(&first, ["show", "--json"]).await).fails_with("tally backup resume");
    replicas.kill_all();
    replicas.resume_restored().await;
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
        let roll_back = replicas.snapshot();
        replicas.restart_all().await;
        restrict().await;
        replicas.kill_all();
        roll_back("");
        replicas.restart_all().await;
        replicas.forget_heights();
        control(second.path(), ["permits", "off"]).await.success();
        replicas.pass_blocks(25).await;

        let resume = ["backup", "resume", "--unnoticed", "--dir", text(&first)];
        run(resume).await.success();
        let rules = control(&first, ["show", "--json"]).await.json();
        assert_eq!(rules["ceiling"], 5);
        assert_eq!(rules["requires_permits"], false);
    }
}

#[tokio::test]
async fn a_resume_keeps_a_lost_control_whose_block_an_earlier_release_did_not_record() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let (first, second) = (replicas.dir().to_owned(), copy_of_operator(replicas.dir()));
    let cap = async || _ = control(&first, ["ceiling", "5"]).await.success();
    roll_all_back(&replicas, cap).await;
    let path = first.join("operator/keys.json");
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record.as_object_mut().unwrap().remove("seen_in").unwrap();
    fs::write(path, record.to_string()).unwrap();
    replicas.restart_all().await;
    replicas.forget_heights();
    control(second.path(), ["permits", "on"]).await.success();

    let resume = ["backup", "resume", "--unnoticed", "--dir", text(&first)];
    run(resume).await.success();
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

    (control(&first, ["show", "--json"]).await).fails_with("tally backup resume");
    replicas.kill_all();
    replicas.resume_restored().await;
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
    let resume = ["backup", "resume", "--unnoticed", "--dir", text(first)];
    run(resume).await.success();
    let rules = control(first, ["show", "--json"]).await.json();
    assert_eq!(rules["requires_permits"], false);
}

#[tokio::test]
async fn a_change_of_keys_finds_a_rollback_to_before_the_last_one() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    let dir = replicas.dir().to_owned();
    let replace = ["credential", "--dir", text(&dir), "replace", "monitor"];
    roll_all_back(&replicas, async || _ = run(replace).await.success()).await;
    replicas.restart_all().await;
    replicas.forget_heights();
    replicas.pass_blocks(60).await;

    run(replace).await.fails_with("tally backup resume");
    replicas.alarm_with(ALL[0], "tally backup resume").await;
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
