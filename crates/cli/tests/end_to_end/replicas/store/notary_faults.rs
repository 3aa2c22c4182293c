//! A notary that is slow, full, lost, damaged or not shared.

use std::{fs, path::Path, time::Duration};

use tally_history::{NotaryStore, Settings};

use super::{
    ALL, Replicas,
    bucket::{Bucket, Lie},
    files_under, flip_a_bit, objects,
    s3::replicas_with_store_at,
    settings,
};
use crate::{
    harness::{copy_folder, copy_of_operator, eventually, text},
    key_changes::register::tally,
    replicas::rollbacks::Snapshot,
};

/// A link stands for the mount, and changes at once.
pub fn mount(volume: &Path, point: &Path) {
    fs::create_dir_all(volume).unwrap();
    std::os::unix::fs::symlink(volume, point.with_extension("next")).unwrap();
    fs::rename(point.with_extension("next"), point).unwrap();
}

#[tokio::test]
async fn a_notary_that_is_slow_raises_an_alarm_and_still_takes_orders() {
    let bucket = Bucket::start().await;
    let replicas = replicas_with_store_at(bucket.address).await;
    bucket.lie(|_| Some(Lie::Late(Duration::from_millis(1500))));
    let is_raised = async || {
        let reports = replicas.operator().reports().await.into_iter();
        reports
            .filter_map(|it| it.status.alarm)
            .find(|it| it.contains("over 5s behind"))
    };
    eventually("the leader says that its tips are late", is_raised).await;
    tally(replicas.dir(), "control permits off").await.success();
}

#[tokio::test]
async fn a_forced_resume_passes_a_notary_that_takes_no_claim() {
    let bucket = Bucket::start().await;
    let replicas = replicas_with_store_at(bucket.address).await;
    replicas.notarize_the_tip().await;
    bucket.lie(|call| (!call.is_read).then_some(Lie::Forbidden));
    replicas.force_resume().await;
    replicas.pay(1).await;
}

#[tokio::test]
async fn a_lost_store_is_marked_and_filled_only_on_the_operators_word() {
    let volume = tempfile::tempdir().unwrap();
    let [store, lost, new] = ["store", "lost", "new"].map(|it| volume.path().join(it));
    mount(&lost, &store);
    let replicas = Replicas::start_with(settings(Some(text(&store)))).await;
    let paid = [replicas.pay_and_back_up().await];
    replicas.kill_all();
    mount(&new, &store);
    // As after a restore from a saved backup.
    tally_history::forget_mark(&replicas.data(ALL[0])).unwrap();
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.force_resume().await;
    for replica in ALL {
        replicas.alarm_with(replica, "cannot use the store").await;
    }
    assert_eq!(files_under(&new).len(), 0);
    replicas.adopt_store().await.success();
    replicas.wait_until_no_alarm().await;
    replicas.notarize_the_tip().await;
    replicas.pay_and_back_up().await;
    replicas.backup("check", ALL[1], &[]).await.success();
    replicas.restart_all().await;
    replicas.assert_all_keep(&paid).await;
}

#[tokio::test]
async fn replicas_that_do_not_share_their_notary_say_so() {
    let replicas = Replicas::start_with(settings(Some("none"))).await;
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    for replica in ALL {
        let own = replicas.folder_path(replica).join("its-own");
        copy_folder(&replicas.dir().join("notary"), &own);
    }
    replicas.edit_store_settings(|it| _ = it.insert("notary".into(), "its-own".into()));
    replicas.restart_all().await;
    let is_raised = async || {
        let reports = replicas.operator().reports().await.into_iter();
        reports
            .filter_map(|it| it.status.alarm)
            .find(|it| it.contains("do not share it"))
    };
    eventually("a follower misses the leader's tips", is_raised).await;
}

#[tokio::test]
async fn disks_that_never_knew_the_notary_do_not_serve_beside_an_empty_one() {
    let replicas = Replicas::start().await;
    replicas.pay(1).await;
    replicas.kill_all();
    fs::remove_dir_all(replicas.dir().join("notary")).unwrap();
    for replica in ALL {
        fs::remove_file(replicas.data(replica).join("recovery")).unwrap();
        replicas.start_node(replica);
    }
    for replica in ALL {
        replicas
            .alarm_with(replica, "only the notary can show")
            .await;
        assert!(replicas.only(replica).tip().await.is_err());
    }
}

#[tokio::test]
async fn an_order_that_returns_to_a_notary_in_use_is_read_though_another_is_damaged() {
    let replicas = Replicas::start().await;
    tally(replicas.dir(), "control permits off").await.success();
    replicas.notarize_the_tip().await;
    let (earlier, old) = (Snapshot::of(&replicas), copy_of_operator(replicas.dir()));
    replicas.restart_all().await;
    tally(replicas.dir(), "control permits on").await.success();
    let folder = replicas.folder(ALL[0]).unwrap();
    let notary = NotaryStore::open(&folder, &Settings::default(), None).unwrap();
    let has_all = async || notary.orders("settled").ok().filter(|it| it.len() == 3);
    let names = eventually("the notary has every order", has_all).await;
    let [first, lost] = [0, 2].map(|it| notary.order(&names[it]).unwrap().unwrap());
    replicas.kill_all();
    earlier.roll_back_unnoticed();
    let files = objects(&replicas.dir().join("notary"), "notary/register");
    flip_a_bit(files.iter().find(|it| it.ends_with(&names[0])).unwrap(), 9);
    replicas.restart_all().await;
    tally(old.path(), "backup resume --force").await.success();
    let is_mended = async || notary.order(&names[0]).ok()?.filter(|it| *it == first);
    eventually("the damaged order is written again", is_mended).await;
    notary.notarize(&names[2], &lost).unwrap();
    let holds = async || {
        replicas
            .operator()
            .rules(&[])
            .await
            .ok()
            .filter(|it| it.requires_permits)
    };
    eventually("the lost order is back in force", holds).await;
}
