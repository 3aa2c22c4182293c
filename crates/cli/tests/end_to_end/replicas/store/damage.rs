//! Objects and files that are damaged while another copy still has their contents.

use std::fs;

use tally_api::{BlockPathAnswer, Call};
use tally_protocol::Outcome;

use super::{ALL, Replicas, files_under, flip_a_bit, flip_bits, objects, settings};
use crate::{
    harness::{eventually, text},
    replicas::final_outcome,
};

impl Replicas {
    /// No client reads a block meanwhile.
    async fn wait_until_whole(&self) {
        let whole = async || {
            self.pay(1).await;
            let checked = self.backup("check", ALL[0], &[]).await;
            checked.0.status.success().then_some(())
        };
        eventually("the backup is whole again", whole).await;
    }
}

#[tokio::test]
async fn lost_or_damaged_copies_of_segments_on_the_disk_fail_the_check_and_are_written_again() {
    let mut settings = settings(None);
    settings["retained_log_bytes"] = (1 << 30).into();
    settings["store"]["local_bytes"] = (1 << 20).into();
    let mut replicas = Replicas::start_with(settings).await;
    let store = replicas.folder_path(ALL[0]).join("object-store");
    let mut paid = replicas.pay_often().await;
    for harm in [|it: &_| fs::remove_file(it).unwrap(), flip_bits] {
        paid.push(replicas.pay_and_back_up().await);
        replicas.pause(ALL[0]).unwrap();
        objects(&store, "segments").iter().for_each(|it| harm(it));
        let refused = replicas.backup("check", ALL[0], &[]).await;
        refused.fails_with("is damaged or gone");
        replicas.resume(ALL[0]).unwrap();
        replicas.wait_until_whole().await;
        replicas.alarm_with(ALL[0], "written again").await;
    }
    replicas.restore_all(&[]).await;
    replicas.assert_all_keep(&paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_flipped_byte_on_a_replicas_own_disk_is_not_blamed_on_the_store() {
    let mut settings = settings(None);
    settings["store"]["local_bytes"] = (1 << 30).into();
    let replicas = Replicas::start_with(settings).await;
    let paid = [replicas.pay_and_back_up().await];
    let indexes = files_under(&replicas.data(ALL[0]).join("archive/indexes"));
    // That closes the segment, and the next backup has all of it.
    replicas.restart_all().await;
    replicas.pay_and_back_up().await;
    flip_a_bit(&indexes[0], 100);

    replicas.alarm_with(ALL[0], "check its disk").await;
    let alarm = replicas.status(ALL[0]).await.unwrap().alarm.unwrap();
    assert!(!alarm.contains("the store"), "{alarm}");
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn lost_segments_that_have_left_the_disk_stop_a_restore_and_come_back_from_a_peer() {
    let replicas = Replicas::start_with(settings(None)).await;
    let store = replicas.folder_path(ALL[0]).join("object-store");
    let paid = replicas.pay_and_age().await;
    replicas.pay_and_back_up().await;
    replicas.kill(ALL[0]);
    let data = replicas.data(ALL[0]);
    fs::rename(&data, data.with_extension("away")).unwrap();
    (objects(&store, "segments").iter()).for_each(|it| fs::remove_file(it).unwrap());
    let refused = replicas.backup("restore", ALL[0], &[]).await;
    refused.fails_with("is damaged or gone");
    fs::rename(data.with_extension("away"), &data).unwrap();

    replicas.start_node(ALL[0]);
    replicas.wait_until_whole().await;
    replicas.assert_keeps(ALL[0], &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn rot_in_a_growing_segment_never_replaces_the_stores_good_copy() {
    let mut settings = settings(None);
    settings["store"]["local_bytes"] = (1 << 30).into();
    let replicas = Replicas::start_with(settings).await;
    let paid = [replicas.pay_and_back_up().await];
    let segment = files_under(&replicas.data(ALL[0]).join("bodies")).remove(0);
    let (whole, note) = (
        fs::read(&segment).unwrap(),
        paid[0].0.outputs().next().unwrap(),
    );
    let at = whole
        .windows(32)
        .position(|it| it == note.commitment.0)
        .unwrap();
    flip_a_bit(&segment, at as u64);

    // The backups go on, with the blocks that follow in that segment.
    for _ in 0..2 {
        replicas.pay_and_back_up().await;
    }
    replicas.stop(ALL[0]).await.unwrap();
    let store = replicas.folder_path(ALL[0]).join("object-store");
    let copies = objects(
        &store,
        &format!("segments/{}", text(segment.file_stem().unwrap().as_ref())),
    );
    let longest = copies
        .iter()
        .map(|it| fs::read(it).unwrap())
        .max_by_key(Vec::len);
    assert!(longest.unwrap().starts_with(&whole));
    replicas.backup("check", ALL[0], &[]).await.success();
}

#[tokio::test]
async fn the_first_backup_after_a_start_trusts_no_copy_of_the_newest_segments() {
    let mut settings = settings(None);
    settings["retained_log_bytes"] = (1 << 30).into();
    let replicas = Replicas::start_with(settings).await;
    replicas.pay_often().await;
    let height = replicas.pay_and_back_up().await.1.height();
    replicas.kill(ALL[0]);
    // As if the disk had been misread while they were copied.
    let store = replicas.folder_path(ALL[0]).join("object-store");
    for segment in files_under(&replicas.data(ALL[0]).join("bodies")) {
        let id = text(segment.file_stem().unwrap().as_ref());
        let copies = objects(&store, &format!("segments/{id}"));
        copies.iter().for_each(|it| flip_bits(it));
    }
    replicas.start_node(ALL[0]);
    replicas.wait_for_backup(ALL[0], height).await;
    replicas.stop(ALL[0]).await.unwrap();
    replicas.backup("check", ALL[0], &[]).await.success();
}

#[tokio::test]
async fn block_0_is_mended_though_the_replica_answers_for_it_from_memory() {
    let mut settings = settings(None);
    settings["recent_block_bytes"] = (1 << 30).into();
    let replicas = Replicas::start_with(settings).await;
    replicas.pay_and_age().await;
    replicas.pay_and_back_up().await;
    replicas.kill(ALL[0]);
    // A slot of the catalog starts with its index's segment.
    let catalog = fs::read(replicas.data(ALL[0]).join("archive/catalog")).unwrap();
    let segment = u64::from_le_bytes(catalog[8..16].try_into().unwrap());
    let store = replicas.folder_path(ALL[0]).join("object-store");
    let copies = objects(&store, &format!("segments/{segment:016x}"));
    copies.iter().for_each(|it| fs::remove_file(it).unwrap());
    let refused = replicas.backup("check", ALL[0], &[]).await;
    refused.fails_with("is damaged or gone");

    replicas.start_node(ALL[0]);
    replicas.wait_until_whole().await;
    replicas.finish().await;
}

#[tokio::test]
async fn a_replica_that_has_lost_a_file_of_its_checkpoint_says_that_it_makes_no_backups() {
    let replicas = Replicas::start_with(settings(None)).await;
    // So many that later checkpoints keep this run as it is.
    replicas
        .commit((0..50).map(|_| replicas.draft(0)).collect())
        .await;
    replicas.pay_and_back_up().await;
    replicas.pass_blocks(25).await;
    let files = files_under(&replicas.data(ALL[0]).join("ledger")).into_iter();
    let runs = files.filter(|it| text(it).contains("/accounts-"));
    let largest = runs.max_by_key(|it| it.metadata().map_or(0, |it| it.len()));
    fs::remove_file(largest.unwrap()).unwrap();
    replicas.alarm_with(ALL[0], "accounts-").await;
}

#[tokio::test]
async fn replicas_serve_and_raise_an_alarm_once_every_archive_is_deleted() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_often().await;
    replicas.pass_blocks(25).await;
    replicas.delete_archives();
    replicas.restart_all().await;
    let (intent, _) = replicas.pay(1).await;
    for replica in ALL {
        let outcome = final_outcome(&replicas.only(replica), &intent).await;
        assert!(matches!(outcome, Outcome::Committed(_)));
        replicas.alarm_with(replica, "old blocks").await;
    }
}

#[tokio::test]
async fn a_new_block_has_a_path_once_every_archive_is_deleted() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_often().await;
    replicas.pass_blocks(25).await;
    replicas.delete_archives();
    replicas.restart_all().await;
    let block = replicas.pay(1).await.1.height();
    let (later, _) = replicas.pay(1).await;
    for replica in ALL {
        let reader = replicas.only(replica);
        final_outcome(&reader, &later).await;
        let path = async || {
            let call = Call::BlockPath { block };
            reader.ask::<BlockPathAnswer>(call).await.ok()
        };
        let BlockPathAnswer { tip, path } = eventually("the block has a path", path).await;
        assert!(path.header.height == block && block < tip.header.height);
        path.check(&tip.header).unwrap();
    }
}
