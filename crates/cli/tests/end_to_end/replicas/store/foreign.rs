//! An archive that an earlier release left with blocks of a lost chain.

use std::{fs, os::unix::fs::FileExt};

use tally_node::Peer;

use super::{ALL, Paid, Replicas, files_under, segments};
use crate::harness::{copy_folder, eventually, text};

/// Of the catalog.
pub const SLOT_BYTES: u64 = 40;

/// The `spoilt` replicas are stopped. The payments are from before and after the lost blocks.
async fn with_lost_blocks(spoilt: &[Peer]) -> (Replicas, [Paid; 2]) {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 10 }).await;
    let dir = replicas.dir().to_owned();
    let old = |replica: Peer| dir.join(format!("old-{replica}"));
    let before = [replicas.pay(1).await];
    replicas.assert_keeps(ALL[0], &before).await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.on_saved("save", ALL[0], &[]).await.success();
    replicas.start_node(ALL[0]);
    replicas.assert_all_keep(&[replicas.pay(3).await]).await;
    let lost_tip = replicas.tip().await.height;
    for replica in ALL {
        replicas.stop(replica).await.unwrap();
        copy_folder(&replicas.data(replica), &old(replica));
    }
    let saved = replicas.saved();
    replicas.restore_all(&["--store", text(&saved)]).await;
    let after = replicas.pay(1).await;
    for &replica in spoilt {
        // No replay then reaches back to those heights.
        let lost_slots = fs::metadata(old(replica).join("archive/catalog"));
        let end = lost_tip.max(lost_slots.unwrap().len() / SLOT_BYTES);
        replicas.wait_for_backup(replica, end + 10).await;
    }

    for &replica in spoilt {
        replicas.stop(replica).await.unwrap();
        let (data, old) = (replicas.data(replica), old(replica));
        let runs = |data: &std::path::Path| files_under(&data.join("archive/mailbox"));
        runs(&data)
            .iter()
            .for_each(|it| fs::remove_file(it).unwrap());
        for file in [segments([old.clone()]), runs(&old)].concat() {
            fs::copy(&file, data.join(file.strip_prefix(&old).unwrap())).unwrap();
        }
        fs::copy(old.join("archive/chain"), data.join("archive/chain")).unwrap();
        let slots = fs::read(old.join("archive/catalog")).unwrap();
        let catalog = fs::File::options()
            .write(true)
            .open(data.join("archive/catalog"));
        catalog.unwrap().write_all_at(&slots, 0).unwrap();
        // An earlier release has none.
        _ = fs::remove_file(data.join("archive/linked"));
    }
    let [before] = before;
    (replicas, [before, after])
}

#[tokio::test]
async fn a_replica_whose_archive_has_lost_blocks_stops_serving_while_no_peer_has_the_real_ones() {
    let (replicas, _) = with_lost_blocks(&ALL).await;
    ALL.iter().for_each(|it| replicas.start_node(*it));
    replicas.alarm_with(ALL[0], "is of a lost chain").await;
    assert!(replicas.only(ALL[0]).tip().await.is_err());
}

#[tokio::test]
async fn an_archive_that_has_lost_blocks_is_mended_from_the_peers() {
    let (replicas, kept) = with_lost_blocks(&ALL[..2]).await;
    for &replica in &ALL[..2] {
        replicas.start_node(replica);
    }
    for &replica in &ALL[..2] {
        let linked = replicas.data(replica).join("archive/linked");
        let is_done = async || fs::read(&linked).ok().filter(|it| it[..8] == [0; 8]);
        eventually("it has followed the links to block 0", is_done).await;
    }
    replicas.assert_all_keep(&kept).await;
    replicas.audit_and_finish().await;
}
