//! Replicas that are slow or half cut off, but not dead.

use std::{cell::Cell, fs, time::Duration};

use tally_api::Call;
use tally_node::Peer;
use tokio::time::sleep;

use super::{
    ALL, Replicas,
    links::{Links, Trouble},
};
use crate::harness::eventually;

fn thin(replica: Peer, bytes_per_second: u32) -> Trouble {
    Trouble::Slow {
        replica,
        bytes_per_second,
        delay: Duration::ZERO,
    }
}

/// Waits until `slow` has handed over, and every replica says why.
async fn assert_is_left(replicas: &Replicas, slow: Peer, why: &str) {
    let replaced = async || (replicas.roles().await[0] != slow).then_some(());
    eventually("another replica leads", replaced).await;
    for replica in ALL {
        let says_why = async || {
            let said = replicas.status(replica).await.ok()?.details["slow"].take();
            let mut said = said.as_array()?.iter();
            let said = said.find(|it| it["replica"] == slow.index)?;
            said["why"].as_str()?.starts_with(why).then_some(())
        };
        eventually("the status says why", says_why).await;
    }
    let paid = replicas.pay(1).await;
    replicas.assert_keeps(slow, &[paid]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_frozen_nine_tenths_of_the_time_hands_over() {
    let replicas = Replicas::start().await;
    let limping = Cell::new(replicas.roles().await[0]);
    let limp = async {
        loop {
            let leader = limping.get();
            replicas.pause(leader).unwrap();
            sleep(Duration::from_millis(90)).await;
            replicas.resume(leader).unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    // On a busy machine an election can come first. It does not count, and its winner limps next.
    // Nor does it count if that winner yields the lead "to catch up first".
    let handed_over = async || {
        let leader = replicas.leader().await;
        let log = fs::read_to_string(replicas.log_path(limping.get())).unwrap();
        let has_handed_over = log.contains("handing over the lead, since");
        if !has_handed_over && let Some(leader) = leader {
            limping.set(leader);
        }
        has_handed_over.then_some(())
    };
    let left = async {
        eventually("it hands over", handed_over).await;
        assert_is_left(&replicas, limping.get(), "its process is kept waiting").await;
    };
    tokio::select! {
        () = limp => {}
        () = left => {}
    }
    replicas.resume(limping.get()).unwrap();
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_behind_a_slow_link_hands_over_and_counts_as_well_once_it_is() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [leader, follower, _] = replicas.roles().await;
    links.set(Trouble::Slow {
        replica: leader,
        bytes_per_second: 2_000_000,
        delay: Duration::from_millis(100),
    });
    assert_is_left(&replicas, leader, "its links").await;

    links.set(Trouble::None);
    let all_well = async || {
        let status = replicas.status(follower).await.ok()?;
        status.details["slow"].as_array()?.is_empty().then_some(())
    };
    eventually("nobody is slow", all_well).await;
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_cut_from_the_leader_disturbs_nobody_and_stops_answering() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [leader, cut, _] = replicas.roles().await;
    let term = async || replicas.status(leader).await.unwrap().details["term"].clone();
    let (before, alone) = (term().await, replicas.only(cut));
    links.set(Trouble::Cut([leader, cut]));

    let refuses = async || alone.client().call(Call::TIP.at_least(0)).await.err();
    eventually("it stops answering", refuses).await;
    let mut paid = Vec::new();
    for _ in 0..40 {
        paid.push(replicas.pay(1).await);
        assert!(refuses().await.is_some());
    }
    links.set(Trouble::None);
    replicas.assert_keeps(cut, &paid).await;
    assert_eq!(term().await, before);
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_go_on_while_the_leaders_only_follower_cannot_dial_it() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [leader, follower, unreached] = replicas.roles().await;
    let height = async || replicas.status(follower).await.unwrap().height.unwrap();
    links.set(Trouble::CannotDial([
        [leader, unreached],
        [follower, leader],
    ]));
    let goal = height().await + 60;
    eventually("blocks go on", async || {
        (height().await > goal).then_some(())
    })
    .await;
    links.set(Trouble::None);
    replicas.finish().await;
}

async fn wiped_behind_a_thin_link(replicas: Replicas) {
    let links = Links::install(&replicas).await;
    // About 3 MB of blocks, which take 12 s to cross the link.
    let mut paid = Vec::new();
    for _ in 0..4 {
        let drafts = (0..6).map(|_| replicas.draft(900)).collect();
        paid.extend(replicas.commit(drafts).await);
    }
    replicas.pass_blocks(40).await;
    let [_, far, _] = replicas.roles().await;
    replicas.kill(far);
    replicas.wipe(far).unwrap();
    links.set(thin(far, 250_000));
    replicas.start(far).unwrap();

    let whole = async || {
        let status = replicas.status(far).await.ok()?;
        (status.ready && status.details["blocks_missing"] == 0).then_some(status)
    };
    assert_eq!(eventually("it has caught up", whole).await.alarm, None);
    replicas.assert_keeps(far, &paid[..1]).await;
    replicas.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_replica_behind_a_thin_link_catches_up_from_the_log() {
    wiped_behind_a_thin_link(Replicas::start_with(toml::Table::new()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_replica_behind_a_thin_link_catches_up_from_a_checkpoint() {
    let settings = toml::toml! {
        checkpoint_blocks = 20
        retained_log_bytes = 200_000
    };
    wiped_behind_a_thin_link(Replicas::start_with(settings).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_gets_nowhere_raises_an_alarm_until_it_has_caught_up() {
    let replicas = Replicas::start().await;
    let links = Links::install(&replicas).await;
    let [_, far, _] = replicas.roles().await;
    replicas.kill(far);
    replicas.wipe(far).unwrap();
    links.set(thin(far, 1000));
    replicas.start(far).unwrap();

    let raised = async || replicas.status(far).await.ok()?.alarm;
    let alarm = eventually("it raises an alarm", raised).await;
    assert!(alarm.contains("no progress"), "{alarm}");

    links.set(Trouble::None);
    replicas.wait_ready(&[far]).await.unwrap();
    assert_eq!(replicas.status(far).await.unwrap().alarm, None);
}
