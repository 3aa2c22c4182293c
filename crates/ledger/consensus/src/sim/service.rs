//! What callers rely on. Times here are virtual, so they hold on any machine.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;

use super::cases::script;
use super::disk::Image;
use super::network::Topic;
use super::world::{Conditions, World};
use crate::{Phase, ReplicaIndex, ReplicaSet};

/// The one-way delay between zones that are 10 ms apart.
const ZONE_DELAY_MS: u64 = 5;

/// How long after `fault` another replica commits, with the cluster across zones.
async fn failover(world: &Arc<World>, leader: ReplicaIndex, fault: impl FnOnce()) -> Duration {
    world.conditions.lock().delay_ms = ZONE_DELAY_MS;
    world.wait(200).await;
    world.commit().await;
    let began = Instant::now();
    fault();
    world
        .until("a new leader", || {
            world.leading().any(|other| other != leader)
        })
        .await;
    world.commit().await;
    println!("failover: {} ms", began.elapsed().as_millis());
    began.elapsed()
}

#[test]
fn a_leader_that_vanishes_is_replaced_within_300_ms_whoever_has_the_longest_log() {
    async fn vanish(world: &Arc<World>, leader: ReplicaIndex, starved: ReplicaIndex) {
        // Its silence before the first election is forgotten by then.
        world.wait(11_000).await;
        let vanish = || {
            world.drop_messages(move |it| {
                it.topic == Topic::Entries && it.to == starved && it.from == leader
            });
            drop(world.propose(leader));
            let world = world.clone();
            tokio::spawn(async move {
                world.wait(ZONE_DELAY_MS + 2).await;
                world.drop_messages(move |message| message.involves(leader));
            });
        };
        assert!(failover(world, leader, vanish).await < Duration::from_millis(300));
    }
    for starved in 0..3 {
        script(async |world, all: [_; 3]| vanish(world, all[0], all[starved]).await);
        script(async |world, all: [_; 5]| vanish(world, all[0], all[starved]).await);
    }
}

#[test]
fn a_killed_leader_is_replaced_within_a_second() {
    script(async |world, [leader, _, _]| {
        assert!(failover(world, leader, || world.crash(leader)).await < Duration::from_secs(1));
    });
    script(async |world, [leader, _, _, _, _]| {
        assert!(failover(world, leader, || world.crash(leader)).await < Duration::from_secs(1));
    });
    script(async |world, [leader, next, _, _, _]| {
        world.crash(next);
        assert!(failover(world, leader, || world.crash(leader)).await < Duration::from_secs(1));
    });
}

#[test]
fn replicas_whose_disks_are_all_slow_replace_their_leader_in_a_few_syncs() {
    async fn replace(world: &Arc<World>, leader: ReplicaIndex, sync_ms: u64) {
        world.conditions.lock().slow_disks_ms = sync_ms;
        for _ in 0..3 {
            world.commit().await;
        }
        let terms = world.terms_led();
        let began = Instant::now();
        world.crash(leader);
        world.boot(leader);
        world
            .until("a new leader", || world.terms_led() > terms)
            .await;
        world.commit().await;
        let syncs = began.elapsed().as_millis() as u64 / sync_ms;
        println!("{sync_ms} ms: {syncs} syncs");
        assert!(syncs < 20, "{syncs} syncs of {sync_ms} ms");
        world.wait(20_000).await;
        world.commit().await;
        assert_eq!(world.terms_led(), terms + 1);
    }
    for sync_ms in [500, 1200, 2000] {
        script(async |world, all: [_; 3]| replace(world, all[0], sync_ms).await);
        script(async |world, all: [_; 5]| replace(world, all[0], sync_ms).await);
    }
}

#[test]
fn a_leaders_hiccups_and_one_followers_deafness_cause_no_election() {
    script(async |world, [leader, deaf, _]| {
        let terms = world.terms_led();
        for _ in 0..20 {
            world.hold_messages(move |message| message.involves(leader));
            world.wait(140).await;
            world.hold_messages(move |message| message.between(leader, deaf));
            world.wait(700).await;
        }
        assert_eq!(world.terms_led(), terms);
    });
}

#[test]
fn links_too_slow_for_the_shortest_patience_cause_no_series_of_elections() {
    script(async |world, [_, _, _]| {
        world.conditions.lock().delay_ms = 120;
        world.wait(3000).await;
        let terms = world.terms_led();
        world.wait(60_000).await;
        assert_eq!(world.terms_led(), terms);
    });
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced_within_two_seconds() {
    script(async |world, [leader, _, _]| {
        let deafen = || world.drop_messages(move |message| message.to == leader);
        assert!(failover(world, leader, deafen).await < Duration::from_secs(2));
    });
}

#[test]
fn a_planned_stop_hands_over_without_waiting_for_a_time_out() {
    script(async |world, [leader, _, _, _, _]| {
        let replica = world.consensus(leader).unwrap();
        let hand_over = || drop(tokio::spawn(async move { replica.hand_over().await }));
        assert!(failover(world, leader, hand_over).await < Duration::from_millis(200));
    });
}

#[test]
fn slow_disks_and_distant_zones_cause_no_election() {
    script(async |world, [leader, _, _]| {
        let slow = Conditions {
            delay_ms: ZONE_DELAY_MS,
            jitter_ms: 20,
            disk_stalls: 0.3,
            ..Conditions::calm()
        };
        *world.conditions.lock() = slow;
        let terms = world.terms_led();
        let mut proposals = Vec::new();
        for _ in 0..500 {
            proposals.push(world.propose(leader));
            world.wait(20).await;
        }
        let positions: Vec<_> = join_all(proposals)
            .await
            .into_iter()
            .flatten()
            .flatten()
            .collect();
        assert_eq!((positions.len(), world.terms_led()), (500, terms));
        assert!(positions.is_sorted(), "proposals left their call order");
    });
}

#[test]
fn nothing_is_acknowledged_or_applied_before_a_majority_holds_it() {
    script(async |world, [leader, follower, _, _, _]| {
        let applied = world.history.lock().len();
        world.hold_messages(move |message| {
            message.topic == Topic::Entries && !message.involves(follower)
        });
        let proposal = world.propose(leader);
        world.wait(5000).await;
        assert!(!proposal.is_finished());
        assert_eq!(world.history.lock().len(), applied);
    });
}

#[test]
fn followers_apply_an_entry_before_the_leaders_word_of_its_commit_could_arrive() {
    const DELAY_MS: u64 = 30;
    async fn time_to_apply(
        world: &Arc<World>,
        leader: ReplicaIndex,
        follower: ReplicaIndex,
    ) -> u64 {
        world.conditions.lock().delay_ms = DELAY_MS;
        world.commit().await;
        world.wait(500).await;
        let (node, began) = (world.consensus(follower).unwrap().0, Instant::now());
        let before = node.log.state.get().delivered;
        drop(world.propose(leader));
        node.log
            .state
            .wait_until(|log| log.delivered > before)
            .await;
        began.elapsed().as_millis() as u64
    }
    script(async |world, [leader, follower, _]| {
        assert!(time_to_apply(world, leader, follower).await < 2 * DELAY_MS);
    });
    script(async |world, [leader, follower, _, _, _]| {
        assert!(time_to_apply(world, leader, follower).await < 3 * DELAY_MS);
    });
}

#[test]
fn a_minority_that_is_cut_off_stops_leading() {
    script(async |world, [leader, follower, other, _, _]| {
        let inside = move |index| index == leader || index == follower;
        world.drop_messages(move |message| inside(message.from) != inside(message.to));
        world.wait(2500).await;
        for _ in 0..50 {
            let followed = world.status(other).leader;
            assert!(!world.status(leader).leading && followed.is_some_and(|it| !inside(it)));
            world.wait(100).await;
        }
    });
}

#[test]
fn a_replica_that_is_still_replaying_does_not_keep_the_lead_from_those_that_are_ready() {
    for has_longest_log in [false, true] {
        script(async |world, [leader, behind, _, _, _]| {
            world.commit().await;
            (world.machines_paused).update(|paused| *paused = ReplicaSet::only(behind));
            world.roll_back(behind, Image::default());
            let is_open = || world.status(behind).phase == Phase::Open;
            world.until("it to open", is_open).await;
            if has_longest_log {
                world.drop_messages(move |it| {
                    it.topic == Topic::Entries && it.involves(leader) && !it.involves(behind)
                });
                drop(world.propose(leader));
                world.wait(20).await;
            }
            world.crash(leader);
            let began = Instant::now();
            world.commit().await;
            let limit_ms = if has_longest_log { 1000 } else { 400 };
            assert!(began.elapsed() < Duration::from_millis(limit_ms));
            (world.machines_paused).update(|paused| *paused = ReplicaSet::default());
        });
    }
}

#[test]
fn a_stalled_machine_holds_up_no_commit_and_causes_no_election() {
    script(async |world, [leader, _, _]| {
        let (replica, term) = (world.consensus(leader).unwrap(), world.status(leader).term);
        let propose = |length| replica.propose(term, vec![vec![0; length].into()]);
        world
            .machines_paused
            .update(|paused| *paused = ReplicaSet::first(3));
        propose(1 << 20).unwrap().await.unwrap();
        world.wait(5000).await;
        propose(16).unwrap().await.unwrap();
        world
            .machines_paused
            .update(|paused| *paused = ReplicaSet::default());
    });
}

#[test]
fn the_lead_passes_while_entries_are_stuck_on_the_leaders_links() {
    script(async |world, [leader, successor, _]| {
        let replica = world.consensus(leader).unwrap();
        let pass = || {
            world.hold_messages(move |it| it.topic == Topic::Entries && it.from == leader);
            drop(world.propose(leader));
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(20)).await;
                replica.pass_lead(successor).await;
            });
        };
        assert!(failover(world, leader, pass).await < Duration::from_millis(400));
        assert!(world.status(successor).leading);
    });
}

#[test]
fn a_leader_whose_successor_has_died_is_elected_again_if_nobody_else_can_be() {
    script(async |world, [leader, successor, other]| {
        world.drop_messages(move |it| it.topic == Topic::Entries && it.to == other);
        world.commit().await;
        world.crash(successor);
        let term = world.status(leader).term;
        world.consensus(leader).unwrap().pass_lead(successor).await;
        world
            .until("its new term", || world.status(leader).term > term)
            .await;
    });
}
