//! Every kind of read and listing meets every kind of error and false answer, once and then for
//! good. Each backup that is listed afterwards must restore.

use std::{collections::HashSet, fs, path::Path, time::Duration};

use futures::future::join_all;
use rustix::io::Errno;
use tokio::{process::Child, time::sleep};

use super::{
    ALL, Replicas,
    bucket::{Bucket, Call, Lie},
    disk::Disk,
    objects,
    s3::replicas_with_store_at,
    settings,
};
use crate::harness::{copy_folder, run, text};

/// Two looks of a replica at its store.
const SPELL: Duration = Duration::from_secs(2);

/// Into an emptied `spare` folder. The chain is so short that a restore reads every block.
async fn assert_restores(spare: &Path, height: &str, more: &[&str], after: &str) {
    _ = fs::remove_dir_all(spare.join("data"));
    let restore = [
        "backup",
        "restore",
        "--chain",
        "0",
        "--dir",
        text(spare),
        "--backup",
        height,
    ];
    let restored = run([&restore, more].concat()).await.0;
    let why = String::from_utf8_lossy(&restored.stderr);
    assert!(restored.status.success(), "after {after}: {why}");
}

async fn assert_running_replicas_outlast(lie: Lie) {
    let bucket = Bucket::start().await;
    let replicas = replicas_with_store_at(bucket.address).await;
    let spare = replicas.spare_folder("spare");
    let keys = "access_key_id = 'lonely'\nsecret_access_key = 'any'";
    fs::write(
        replicas.folder_path(ALL[0]).join("secrets/store.toml"),
        keys,
    )
    .unwrap();
    replicas.restart_all().await;
    let mut paid = replicas.pay_and_age().await;

    // The place, whether only one replica is lied to, and whether each name is lied about once.
    let places = ["/marks/", "/backups/", "/pieces/", "/segments/"].map(|it| (it, false, false));
    let everywhere = [("", false, true), ("", true, false), ("", false, false)];
    let mut restored = HashSet::new();
    for spell @ (place, is_one, is_once) in everywhere.into_iter().chain(places) {
        let (mut told, told_lie) = (HashSet::new(), lie.clone());
        bucket.lie(move |call: &Call| {
            let is_hit = call.is_read && call.name.contains(place);
            let is_hit = is_hit && (!is_one || call.authorization.contains("lonely"));
            (is_hit && (!is_once || told.insert(call.name.to_owned()))).then(|| told_lie.clone())
        });
        paid.push(replicas.pay(30).await);
        let old = paid[0].1.height();
        join_all(ALL.map(async |it| _ = replicas.only(it).block(old).await)).await;
        sleep(SPELL).await;

        // With no writing, what is listed now stays.
        bucket.lie(|call| {
            (!call.is_read && !call.name.contains("/segments/")).then_some(Lie::Forbidden)
        });
        let listed = bucket.backups();
        assert!(!listed.is_empty());
        for (height, ..) in listed
            .into_iter()
            .filter(|it| restored.insert((it.0, place == "/backups/")))
        {
            assert_restores(&spare, &height.to_string(), &[], &format!("{spell:?}")).await;
        }
        bucket.tell_the_truth();
        paid.push(replicas.pay_and_back_up().await);
    }
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_store_that_shows_a_page_destroys_nothing() {
    assert_running_replicas_outlast(Lie::Page).await;
}

#[tokio::test]
async fn a_store_that_shows_nothing_destroys_nothing() {
    assert_running_replicas_outlast(Lie::Nothing).await;
}

#[tokio::test]
async fn a_store_that_refuses_destroys_nothing() {
    assert_running_replicas_outlast(Lie::Forbidden).await;
}

#[tokio::test]
async fn a_store_that_garbles_destroys_nothing() {
    assert_running_replicas_outlast(Lie::Garbled).await;
}

#[tokio::test]
async fn a_store_that_cuts_short_destroys_nothing() {
    assert_running_replicas_outlast(Lie::Short).await;
}

/// Every replica meets the fault while it runs, and again while it starts. It may exit for it.
async fn assert_running_replicas_outlast_on_disk(fault: &str) {
    let (disk, replicas) = (
        Disk::failing().await,
        Replicas::start_with(settings(None)).await,
    );
    let mut paid = replicas.pay_and_age().await;
    disk.recover();
    for place in ["/data/archive/", "/object-store/"] {
        let start = || ALL.map(|it| disk.start(&replicas, it, fault, place));
        replicas.kill_all();
        let mut running = start();
        paid.push(replicas.pay_and_back_up().await);
        disk.fail();
        for is_last in [false, true] {
            let old = paid[0].1.height();
            join_all(ALL.map(async |it| _ = replicas.only(it).block(old).await)).await;
            sleep(SPELL).await;
            join_all(running.iter_mut().map(Child::kill)).await;
            if !is_last {
                running = start();
            }
        }
        disk.recover();

        for replica in ALL {
            let store = replicas.folder_path(replica).join("object-store");
            let checked = run(["backup", "check", "--store", text(&store)]).await;
            assert!(checked.success().contains("is whole"));
        }
        replicas.restart_all().await;
        replicas.assert_all_keep(&paid).await;
        paid.push(replicas.pay_and_back_up().await);
    }
    replicas.finish().await;
}

fn number(error: Errno) -> String {
    error.raw_os_error().to_string()
}

#[tokio::test]
async fn disks_that_are_unreadable_for_a_while_destroy_nothing() {
    assert_running_replicas_outlast_on_disk(&number(Errno::IO)).await;
}

#[tokio::test]
async fn disks_that_show_nothing_for_a_while_destroy_nothing() {
    assert_running_replicas_outlast_on_disk(&number(Errno::NOENT)).await;
}

#[tokio::test]
async fn disks_that_refuse_for_a_while_destroy_nothing() {
    assert_running_replicas_outlast_on_disk(&number(Errno::NOMEM)).await;
}

#[tokio::test]
async fn disks_that_garble_for_a_while_destroy_nothing() {
    assert_running_replicas_outlast_on_disk("garble").await;
}

#[tokio::test]
async fn a_save_that_meets_any_failing_read_leaves_only_backups_that_restore() {
    let (disk, replicas) = (
        Disk::failing().await,
        Replicas::start_with(settings(None)).await,
    );
    let (before, saved) = (replicas.dir().join("before"), replicas.dir().join("saved"));
    for _ in 0..2 {
        replicas.stop(ALL[0]).await.unwrap();
        let into = ["--store", text(&before)];
        replicas.backup("save", ALL[0], &into).await.success();
        replicas.start_node(ALL[0]);
        replicas.pay_and_age().await;
    }
    replicas.stop_all().await.unwrap();
    let heights = |folder: &Path| {
        let height = |it: &Path| text(it).rsplit('-').nth(1).unwrap().parse().unwrap();
        let mut all: Vec<u64> = objects(folder, "backups")
            .iter()
            .map(|it| height(it))
            .collect();
        all.sort_unstable();
        all
    };
    let (earlier, spare) = (heights(&before), replicas.spare_folder("spare"));
    let (own, into) = (replicas.folder_path(ALL[0]), ["--store", text(&saved)]);

    let places = [
        "/backups",
        "/backups/0-",
        "/pieces/saved",
        "/kept",
        "/segments/",
        "/marks/",
        "data/ledger",
        "data/log",
        "data/archive/catalog",
        "data/archive/held",
        ".bodies",
        "data/store-",
    ];
    let errors = [Errno::IO, Errno::NOENT, Errno::NOMEM].map(number);
    let faults = errors.iter().map(String::as_str).chain(["garble"]);
    let mut outcomes = HashSet::new();
    for (place, fault) in faults.flat_map(|fault| places.map(|place| (place, fault))) {
        for only_at in [Some("1"), Some("3"), None] {
            copy_folder(&before, &saved);
            let mut save = disk.tally(fault, place);
            save.args(["backup", "save", "--keep", "2", "--dir", text(&own)])
                .args(into);
            save.envs(only_at.map(|call| ("FAULT_ONLY_AT", call)));
            let is_saved = save.output().await.unwrap().status.success();
            outcomes.insert(is_saved);

            let (listed, case) = (
                heights(&saved),
                format!("{fault} in {place} at {only_at:?}"),
            );
            assert!(listed.contains(&earlier[1]), "{case}: {listed:?}");
            let has_new = listed.last() > earlier.last();
            assert!(
                has_new || !is_saved && listed == earlier,
                "{case}: {listed:?}"
            );
            for height in listed {
                assert_restores(&spare, &height.to_string(), &into, &case).await;
            }
        }
    }
    assert_eq!(outcomes.len(), 2);
}
