//! Objects and files that are damaged while another copy still has their contents.

use std::{fs, os::unix::fs::FileExt};

use super::{ALL, Replicas, flip_bits, objects, settings};
use crate::harness::eventually;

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
    let indexes = super::files_under(&replicas.data(ALL[0]).join("archive/indexes"));
    // That closes the segment, and the next backup has all of it.
    replicas.restart_all().await;
    replicas.pay_and_back_up().await;
    let mut bytes = fs::read(&indexes[0]).unwrap();
    bytes[100] ^= 1;
    let file = fs::File::options().write(true).open(&indexes[0]).unwrap();
    file.write_all_at(&bytes[100..101], 100).unwrap();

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
async fn a_checkpoint_that_was_damaged_before_it_was_saved_is_not_whole() {
    let replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_and_back_up().await;
    replicas.stop(ALL[0]).await.unwrap();
    let files = super::files_under(&replicas.data(ALL[0]).join("ledger"));
    let runs = files.iter().filter(|it| it.extension().unwrap() == "run");
    runs.for_each(|run| flip_bits(run));
    let saved = replicas.dir().join("saved");
    let store = ["--store", crate::harness::text(&saved)];
    replicas.backup("save", ALL[0], &store).await.success();
    let checked = crate::harness::run([&["backup", "check"], &store[..]].concat()).await;
    checked.fails_with("damaged before it was saved");
}
