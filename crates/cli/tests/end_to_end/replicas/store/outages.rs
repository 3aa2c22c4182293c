//! A store that loses nothing, and says otherwise for a while.

use std::fs;

use super::{
    ALL, Replicas,
    bucket::{Bucket, Lie},
    s3::replicas_with_store_at,
};
use crate::harness::{eventually, run, text};

async fn start() -> (Bucket, Replicas) {
    let bucket = Bucket::start().await;
    let replicas = replicas_with_store_at(bucket.address).await;
    (bucket, replicas)
}

#[tokio::test]
async fn blocks_that_every_replica_has_given_up_come_back_when_the_store_shows_them_again() {
    let (bucket, replicas) = start().await;
    let mut paid = replicas.pay_and_age().await;
    bucket.lie(|call| (call.is_read && call.name.contains("/segments/")).then_some(Lie::Nothing));
    replicas.restart_all().await;
    for replica in ALL {
        assert!(
            replicas
                .only(replica)
                .block(paid[0].1.height())
                .await
                .is_err()
        );
        replicas.alarm_with(replica, "fetched again").await;
    }
    // By then each has saved the list of its blocks without that one.
    replicas.pass_blocks(40).await;
    replicas.kill_all();
    bucket.tell_the_truth();

    replicas.restart_all().await;
    replicas.assert_all_keep(&paid).await;
    paid.push(replicas.pay_and_back_up().await);
    replicas.backup("check", ALL[0], &[]).await.success();
    replicas.audit_and_finish().await;
}

#[tokio::test]
async fn a_page_of_apology_passes_for_no_store() {
    let (bucket, replicas) = start().await;
    let paid = replicas.pay_and_age().await;
    bucket.lie(|_| Some(Lie::Page));
    for replica in ALL {
        replicas.alarm_with(replica, "answers in its place").await;
    }
    bucket.tell_the_truth();
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_check_or_restore_that_outlasts_a_backup_goes_on_with_the_newest() {
    let (bucket, replicas) = start().await;
    replicas.pay_and_back_up().await;
    let spare = replicas.spare_folder("slow");
    for action in ["check", "restore"] {
        // The first backup whose manifest it reads is deleted before it gets any piece.
        let mut first = None;
        bucket.lie(move |call| {
            if !call.authorization.contains("slow") {
                return None;
            } else if call.name.contains("/backups/0-") {
                first.get_or_insert(call.name.to_owned());
            }
            first
                .clone()
                .filter(|_| call.name.contains("/pieces/"))
                .map(Lie::After)
        });
        // On a busy machine seven backups may take longer than a call may.
        let ended = async || {
            let ran = run(["backup", action, "--dir", text(&spare)]).await;
            let is_late = String::from_utf8_lossy(&ran.0.stderr).contains("no answer in");
            (!is_late).then_some(ran)
        };
        eventually("it ends", ended).await.success();
    }
    replicas.finish().await;
}

#[tokio::test]
async fn a_check_outlasts_a_few_refusals_and_calls_no_outage_damage() {
    let (bucket, replicas) = start().await;
    replicas.pay_and_back_up().await;
    replicas.kill_all();
    for refusals in [3, u32::MAX] {
        let mut left = 0..refusals;
        bucket.lie(move |call| {
            (call.name.contains("/segments/") && left.next().is_some()).then_some(Lie::Forbidden)
        });
        let checked = replicas.backup("check", ALL[0], &[]).await;
        match refusals {
            u32::MAX => checked.fails_with("for now"),
            _ => _ = checked.success(),
        }
    }
}

#[tokio::test]
async fn a_refused_set_store_changes_nothing() {
    let (bucket, replicas) = start().await;
    let own_keys = || fs::read(replicas.folder_path(ALL[0]).join("secrets/store.toml")).unwrap();
    let (before, keys) = (own_keys(), replicas.dir().join("other-keys"));
    for (contents, location, cause) in [
        (
            "[default]\naws_access_key_id = a",
            "s3://ledger",
            "must set access_key_id",
        ),
        (
            "access_key_id = 'a'\nsecret_access_key = 'b'",
            "s3://",
            "names no bucket",
        ),
    ] {
        fs::write(&keys, contents).unwrap();
        let set = ["backup", "set-store", location, "--keys", text(&keys)];
        let endpoint = format!("http://{}", bucket.address);
        let more = ["--endpoint", &endpoint, "--dir", text(replicas.dir())];
        run([&set[..], &more].concat()).await.fails_with(cause);
        assert_eq!(own_keys(), before);
    }
}

#[tokio::test]
async fn a_drill_restores_old_blocks_from_a_bucket_that_refuses_every_write() {
    let (bucket, replicas) = start().await;
    replicas.pay_and_age().await;
    replicas.kill_all();
    bucket.lie(|call| (!call.is_read).then_some(Lie::Forbidden));

    let (network, endpoint) = (
        replicas.dir(),
        format!("http://localhost:{}", bucket.address.port()),
    );
    let (dir, keys) = (network.join("drill"), network.join("keys"));
    let drill = ["drill", "--dir", text(&dir), "--network", text(network)];
    let store = ["--store", "s3://ledger/some/prefix"];
    let how = ["--endpoint", &endpoint, "--keys", text(&keys)];
    run([&drill[..], &store, &how].concat()).await.success();
    drop(bucket);

    let up = crate::getting_started::Up::start(&dir).await;
    run(["audit", "--dir", text(&dir)]).await.success();
    up.ctrl_c().await;
}
