//! Resumes that go on although something is gone for good.

use std::fs;

use tally_history::NotaryStore;

use super::{ALL, Replicas, settings};
use crate::{
    harness::{run, text},
    replicas::rollbacks::Snapshot,
};

#[tokio::test]
async fn a_resume_of_rolled_back_disks_gives_up_the_old_blocks_that_nobody_has() {
    let mut replicas = Replicas::start_with(settings(None)).await;
    replicas.pay_often().await;
    replicas.pass_blocks(25).await;
    let earlier = Snapshot::of(&replicas);
    replicas.restart_all().await;
    replicas.pay(1).await;
    replicas.notarize_the_tip().await;
    replicas.kill_all();
    earlier.roll_back("data");
    replicas.forget_heights();
    for replica in ALL {
        fs::remove_dir_all(replicas.data(replica).join("archive")).unwrap();
        replicas.start_node(replica);
    }
    let waive = ["--force", "--give-up-backups", "--give-up-old-blocks"];
    let resume = ["backup", "resume", "--dir", text(replicas.dir())];
    run(resume.into_iter().chain(waive)).await.success();
    replicas.assert_all_keep(&[replicas.pay(1).await]).await;
    replicas.wait_until_no_alarm().await;
}

#[tokio::test]
async fn a_kill_before_a_new_notarys_first_tip_takes_a_forced_resume_and_loses_nothing() {
    let replicas = Replicas::start().await;
    let paid = [replicas.pay(1).await];
    replicas.assert_all_keep(&paid).await;
    replicas.notarize_the_tip().await;
    replicas.restart_all().await;
    replicas.kill_all();
    fs::remove_dir_all(replicas.dir().join("notary")).unwrap();
    let folder = replicas.folder(ALL[0]).unwrap();
    let new = NotaryStore::open(&folder, &Default::default(), None);
    new.unwrap().adopt(0).unwrap();

    ALL.iter().for_each(|it| replicas.start_node(*it));
    for replica in ALL {
        replicas.alarm_with(replica, "it is empty").await;
    }
    let resumed = run(["backup", "resume", "--dir", text(replicas.dir())]);
    resumed.await.fails_with("it is empty");
    replicas.force_resume().await;
    replicas.assert_all_keep(&paid).await;
}
