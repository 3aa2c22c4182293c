//! A resume beside a store that holds more than the disks.

use std::fs;

use super::{ALL, Replicas, flip_a_bit, settings};
use crate::{harness::text, key_changes::register::tally, replicas::rollbacks::Snapshot};

const CATALOG_SLOT_BYTES: u64 = 40;

#[tokio::test]
async fn a_resume_gives_up_no_payment_that_a_backup_in_the_store_holds() {
    let store = tempfile::tempdir().unwrap();
    let mut replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    let paid = [replicas.pay_and_back_up().await];
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    for are_empty in [true, false] {
        match are_empty {
            true => ALL.iter().for_each(|it| replicas.wipe(*it).unwrap()),
            false => earlier.roll_back(""),
        }
        ALL.iter().for_each(|it| replicas.start_node(*it));
        for resume in ["backup resume", "backup resume --force"] {
            let refused = tally(replicas.dir(), resume).await;
            refused.fails_with("holds payments that the disks lack");
        }
        replicas.kill_all();
    }
    replicas.wipe(ALL[2]).unwrap();
    let restored = replicas.backup("restore", ALL[2], &["--chain", "0"]);
    restored.await.success();
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.forget_heights();
    tally(replicas.dir(), "backup resume --force")
        .await
        .success();
    replicas.assert_all_keep(&paid).await;
}

#[tokio::test]
async fn a_resume_goes_on_without_old_blocks_only_when_it_is_told_to() {
    let replicas = Replicas::start_with(settings(Some("none"))).await;
    replicas.pay(1).await;
    replicas.pass_blocks(40).await;
    replicas.delete_archives();
    replicas.restart_all().await;
    for replica in ALL {
        replicas.alarm_with(replica, "old blocks").await;
    }
    let refused = tally(replicas.dir(), "backup resume --force").await;
    refused.fails_with("no disk has blocks 1 to");
    let resume = "backup resume --force --give-up-old-blocks";
    tally(replicas.dir(), resume).await.success();
    replicas.restart_all().await;
    let paid = [replicas.pay(1).await];
    replicas.assert_all_keep(&paid).await;
    replicas.wait_until_no_alarm().await;
}

#[tokio::test]
async fn blocks_that_were_given_up_stay_so_through_a_rebuild_and_a_restore() {
    let store = tempfile::tempdir().unwrap();
    let mut replicas = Replicas::start_with(settings(Some(text(store.path())))).await;
    let mut paid = vec![replicas.pay(1).await];
    // Its path needs no block from the next power of two on.
    let first = (paid[0].1.height() + 1).next_power_of_two().max(16);
    let hole = first + 3..first + 9;
    replicas
        .pass_blocks(hole.end + 30 - replicas.tip().await.height.min(hole.end))
        .await;
    replicas.kill_all();
    for replica in ALL {
        let archive = replicas.data(replica).join("archive");
        fs::remove_file(archive.join("held")).unwrap();
        for height in hole.clone() {
            flip_a_bit(&archive.join("catalog"), 8 + height * CATALOG_SLOT_BYTES);
        }
    }
    replicas.restart_all().await;
    let resume = "backup resume --force --give-up-old-blocks --give-up-backups";
    tally(replicas.dir(), resume).await.success();

    replicas.kill(ALL[0]);
    replicas.wipe(ALL[0]).unwrap();
    replicas.start_node(ALL[0]);
    paid.push(replicas.pay_and_back_up().await);
    replicas.assert_all_keep(&paid).await;
    replicas.wait_until_no_alarm().await;
    replicas.backup("check", ALL[0], &[]).await.success();

    let chain = replicas.tip().await.restored_ms.to_string();
    replicas.restore_all(&["--chain", &chain]).await;
    paid.push(replicas.pay_and_back_up().await);
    replicas.assert_all_keep(&paid).await;
    replicas.wait_until_no_alarm().await;
    let refused = replicas.only(ALL[1]).block(hole.start).await.unwrap_err();
    assert!(refused.to_string().contains("given it up"), "{refused}");

    replicas.stop_all().await.unwrap();
    let saved = replicas.dir().join("saved");
    let store = ["--store", text(&saved)];
    replicas.backup("save", ALL[1], &store).await.success();
}

#[tokio::test]
async fn a_resume_takes_neither_a_bare_mount_point_nor_a_former_store_for_one_without_backups() {
    let volume = tempfile::tempdir().unwrap();
    let [store, notary, away] = ["store", "notary", "away"].map(|it| volume.path().join(it));
    fs::create_dir(&store).unwrap();
    let mut settings = settings(Some(text(&store)));
    let table = settings["store"].as_table_mut().unwrap();
    table.insert("notary".into(), text(&notary).into());
    let replicas = Replicas::start_with(settings).await;
    replicas.pay_and_back_up().await;
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    fs::rename(&store, &away).unwrap();
    fs::create_dir(&store).unwrap();
    replicas.wipe(ALL[0]).unwrap();
    replicas.wipe(ALL[1]).unwrap();
    ALL.iter().for_each(|it| replicas.start_node(*it));
    for resume in ["backup resume", "backup resume --force"] {
        let refused = tally(replicas.dir(), resume).await;
        refused.fails_with("may not be mounted");
    }

    // The running replicas keep the settings that they have read.
    fs::rename(&away, &store).unwrap();
    replicas.edit_store_settings(|it| it["location"] = text(&away).into());
    let refused = tally(replicas.dir(), "backup resume").await;
    refused.fails_with("names another store");
}

#[tokio::test]
async fn a_resume_names_the_backup_in_the_replicas_own_store_though_the_folder_names_another() {
    let volume = tempfile::tempdir().unwrap();
    let [store, other] = ["store", "other"].map(|it| volume.path().join(it));
    fs::create_dir(&store).unwrap();
    let replicas = Replicas::start_with(settings(Some(text(&store)))).await;
    let snapshot = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pay_and_back_up().await;
    replicas.kill_all();
    snapshot.roll_back("");
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas
        .alarm_with(ALL[1], "committed blocks may be lost")
        .await;
    replicas.edit_store_settings(|it| it["location"] = text(&other).into());
    let refused = tally(replicas.dir(), "backup resume --force").await;
    refused.fails_with("holds payments that the disks lack");
}
