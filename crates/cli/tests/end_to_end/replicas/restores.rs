//! Restores that lose blocks.

mod histories;

use std::fs;

use tally_node::Peer;
use tally_protocol::{CheckedHeader, Entry, Outcome};

use super::{ALL, Replicas};
use crate::harness::{Ran, eventually, outcome_of, run, text};

async fn backup(replicas: &Replicas, action: &str, replica: Peer) {
    let (folder, store) = (
        replicas.folder_path(replica),
        replicas.dir().join("backups"),
    );
    let args = [
        "backup",
        action,
        "--dir",
        text(&folder),
        "--store",
        text(&store),
    ];
    run(args).await.success();
}

async fn resume(replicas: &Replicas) -> Ran {
    run([
        "backup",
        "resume",
        "--give-up-backups",
        "--dir",
        text(replicas.dir()),
    ])
    .await
}

/// Each of `lost` says what to do, and nobody serves.
async fn assert_waiting(replicas: &Replicas, lost: &[Peer]) {
    for &replica in lost {
        let alarm = async || replicas.status(replica).await.ok()?.alarm;
        let alarm = eventually("it raises an alarm", alarm).await;
        assert!(alarm.contains("tally backup resume"), "{alarm}");
    }
    for replica in ALL {
        assert!(replicas.only(replica).tip().await.is_err());
    }
}

async fn first_tip(replicas: &Replicas) -> CheckedHeader {
    loop {
        if let Ok(tip) = replicas.reader.tip().await {
            return tip;
        }
    }
}

#[tokio::test]
async fn a_key_revoked_after_the_backup_never_works_again_and_the_loss_is_recorded() {
    let mut replicas = Replicas::start().await;
    let kept = replicas.pay(1).await;
    let before = replicas.tip().await;
    let stolen = replicas.encode(&replicas.draft(1));
    let thiefs_batch = replicas.batch(&before, std::slice::from_ref(&stolen));
    replicas.stop_all().await.unwrap();
    backup(&replicas, "save", ALL[0]).await;
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    replicas.wait_ready(&ALL).await.unwrap();
    resume(&replicas).await.fails_with("no replica is waiting");
    let Ok(Entry::Batch(batch)) = Entry::decode(&before.network, thiefs_batch.clone()) else {
        panic!("it is a batch");
    };
    replicas
        .operator()
        .revoke(*batch.prover_of(0))
        .await
        .unwrap();

    replicas.kill_all();
    for replica in ALL {
        replicas.wipe(replica).unwrap();
        backup(&replicas, "restore", replica).await;
        replicas.start(replica).unwrap();
    }
    replicas.forget_heights();
    assert_waiting(&replicas, &ALL).await;
    let thief = crate::offering::store(&replicas.channels, thiefs_batch);
    let ((), tip, resumed) = tokio::join!(thief, first_tip(&replicas), resume(&replicas));
    resumed.success();
    assert!(tip.restored_ms > before.time_ms);

    replicas.pass_blocks(3).await;
    let outcome = replicas.reader.ask(outcome_of(&stolen)).await.unwrap();
    assert!(matches!(outcome, Outcome::Pending { .. }), "{outcome:?}");
    let (_, revoked) = replicas.operator().revoked().await.unwrap();
    assert!(revoked.contains(batch.prover_of(0)));

    replicas.kill_all();
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    replicas.assert_keeps(ALL[1], &[kept]).await;
    assert_eq!(replicas.tip().await.restored_ms, tip.restored_ms);
    replicas.finish().await;
}

#[tokio::test]
async fn one_survivor_does_not_go_on_with_a_restored_and_an_empty_disk_until_the_loss_is_recorded()
{
    let mut replicas = Replicas::start().await;
    let [survivor, restored, empty] = ALL;
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(survivor, &paid).await;
    replicas.stop_all().await.unwrap();
    backup(&replicas, "save", survivor).await;
    fs::remove_dir_all(replicas.data(restored)).unwrap();
    backup(&replicas, "restore", restored).await;
    replicas.wipe(empty).unwrap();
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());

    replicas.forget_heights();
    assert_waiting(&replicas, &[restored, empty]).await;
    let (tip, resumed) = tokio::join!(first_tip(&replicas), resume(&replicas));
    resumed.success();
    assert!(tip.restored_ms > 0);
    replicas.assert_keeps(empty, &paid).await;
    replicas.finish().await;
}

#[tokio::test]
async fn after_a_recorded_loss_one_replica_can_be_wiped_while_the_others_restart() {
    let mut replicas = Replicas::start_with(toml::toml! { checkpoint_blocks = 1_000_000 }).await;
    let [survivor, first, second] = ALL;
    let paid = [replicas.pay(1).await];
    replicas.assert_keeps(survivor, &paid).await;
    replicas.stop_all().await.unwrap();
    for replica in [first, second] {
        replicas.wipe(replica).unwrap();
    }
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    replicas.forget_heights();
    resume(&replicas).await.success();
    replicas.wait_ready(&ALL).await.unwrap();

    // No checkpoint shows the loss, and the others replay their logs only once this one has joined.
    replicas.kill_all();
    replicas.wipe(first).unwrap();
    ALL.iter().for_each(|node| replicas.start(*node).unwrap());
    replicas.assert_keeps(first, &paid).await;
    replicas.finish().await;
}
