//! A resume beside a store that holds more than the disks.

use super::{ALL, Replicas, settings};
use crate::{harness::text, key_changes::register::tally, replicas::rollbacks::Snapshot};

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
    let refused = tally(replicas.dir(), "backup resume --force").await;
    refused.fails_with("no disk has blocks 1 to");
    let resume = "backup resume --force --give-up-old-blocks";
    tally(replicas.dir(), resume).await.success();
    replicas.restart_all().await;
    replicas.pay(1).await;
}
