//! An archive that an earlier release left with blocks of a lost chain.

use std::{fs, os::unix::fs::FileExt};

use super::{ALL, Paid, Replicas, segments};
use crate::harness::{copy_folder, text};

/// The first replica has found them, and the payment is in the blocks that were kept.
async fn with_lost_blocks() -> (Replicas, [Paid; 1]) {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 10 }).await;
    let (data, old) = (replicas.data(ALL[0]), replicas.dir().join("old-disk"));
    let kept = [replicas.pay(1).await];
    replicas.assert_keeps(ALL[0], &kept).await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    replicas.start_node(ALL[0]);
    replicas
        .assert_keeps(ALL[0], &[replicas.pay(1).await])
        .await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.pass_blocks(2).await;
    let lost_tip = replicas.tip().await.height;
    copy_folder(&data, &old);
    let saved = replicas.saved();
    replicas.restore_all(&["--store", text(&saved)]).await;
    // No replay then reaches back to those heights.
    replicas.wait_for_backup(ALL[0], lost_tip + 10).await;
    replicas.stop(ALL[0]).await.unwrap();

    for segment in segments([old.clone()]) {
        fs::copy(&segment, data.join(segment.strip_prefix(&old).unwrap())).unwrap();
    }
    let slots = fs::read(old.join("archive/catalog")).unwrap();
    let catalog = fs::File::options()
        .write(true)
        .open(data.join("archive/catalog"));
    catalog.unwrap().write_all_at(&slots, 0).unwrap();
    replicas.start_node(ALL[0]);
    replicas.alarm_with(ALL[0], "is of a lost chain").await;
    (replicas, kept)
}

#[tokio::test]
async fn a_replica_whose_archive_has_lost_blocks_stops_serving_until_it_is_emptied() {
    let (replicas, kept) = with_lost_blocks().await;
    assert!(replicas.only(ALL[0]).tip().await.is_err());

    replicas.kill(ALL[0]);
    replicas.wipe(ALL[0]).unwrap();
    replicas.start_node(ALL[0]);
    replicas.assert_all_keep(&kept).await;
    replicas.finish().await;
}

#[tokio::test]
#[should_panic(expected = "it is not mended")]
async fn an_archive_that_has_lost_blocks_is_mended_from_the_peers() {
    let (replicas, _) = with_lost_blocks().await;
    replicas.pass_blocks(30).await;
    assert!(
        replicas.only(ALL[0]).tip().await.is_ok(),
        "it is not mended"
    );
}
