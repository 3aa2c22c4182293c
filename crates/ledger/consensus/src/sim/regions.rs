//! Five replicas in three regions that are 30, 50 and 70 ms apart.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::network::Topic;
use super::runtime::run;
use super::world::World;
use crate::ReplicaIndex;

/// Runs `fault` for several seeds and with the leader in each region. Returns the longest time from
/// its end to a commit, and the most terms that it took.
fn worst_of(fault: impl AsyncFn(&Arc<World>, ReplicaIndex)) -> (Duration, u64) {
    let mut worst = (Duration::ZERO, 0);
    let mut total = Duration::ZERO;
    for seed in 0..12 {
        run(seed, async {
            let world = World::start(5);
            world.heal_and_verify().await;
            let mut one_way_ms = [15, 25, 35];
            one_way_ms.rotate_left(seed as usize % 3);
            one_way_ms.swap(0, seed as usize % 2);
            world.conditions.lock().regions_ms = one_way_ms;
            // New processes know only the new distances.
            restart_all(&world);
            for _ in 0..24 {
                world.commit().await;
                world.wait(500).await;
            }
            let term_of = |leader| world.status(leader).term;
            let leader = world.leader().await;
            let term = term_of(leader);
            fault(&world, leader).await;
            let began = Instant::now();
            world.commit().await;
            let terms = term_of(world.leader().await) - term;
            worst = (worst.0.max(began.elapsed()), worst.1.max(terms));
            total += began.elapsed();
            world.heal_and_verify().await;
            world.blackout();
        });
    }
    println!("mean {:?}, worst {worst:?}", total / 12);
    worst
}

fn restart_all(world: &Arc<World>) {
    world.blackout();
    world.boot_all();
}

async fn lose_region(world: &Arc<World>, leader: ReplicaIndex) {
    let neighbours = (0..5).filter(|it| it % 3 == leader % 3);
    neighbours.for_each(|replica| world.crash(replica));
}

#[test]
fn the_loss_of_the_leaders_region_takes_one_election() {
    let (longest, terms) = worst_of(lose_region);
    assert!(longest < Duration::from_millis(700) && terms == 1);
}

#[test]
fn so_does_its_loss_while_a_needed_follower_lacks_the_last_entry() {
    let (longest, terms) = worst_of(async |world, leader| {
        let behind = (leader + 1) % 3;
        world.drop_messages(move |it| it.between(leader, behind) && it.topic == Topic::Entries);
        world.commit().await;
        lose_region(world, leader).await;
    });
    assert!(longest < Duration::from_millis(700) && terms == 1);
}

#[test]
fn so_does_the_loss_of_a_leader_whose_stutters_have_made_its_followers_patient() {
    let (longest, terms) = worst_of(async |world, leader| {
        for follower in (0..5).filter(|it| *it != leader) {
            world.hold_messages(move |message| message.between(leader, follower));
            world.wait(350).await;
            world.hold_messages(|_| false);
            world.wait(200).await;
        }
        lose_region(world, leader).await;
    });
    assert!(longest < Duration::from_millis(1200) && terms == 1);
}

#[test]
fn so_does_a_restart_of_every_replica() {
    let (longest, terms) = worst_of(async |world, _| restart_all(world));
    assert!(longest < Duration::from_secs(2) && terms == 1);
}

/// It takes the way to the successor, and round trips for the votes, their recheck, the first entry and the commit.
#[test]
fn a_hand_over_takes_one_term_and_no_time_out() {
    let (longest, terms) = worst_of(async |world, leader| {
        let neighbour = if leader == 2 { 0 } else { (leader + 3) % 6 };
        world.consensus(leader).unwrap().pass_lead(neighbour).await;
    });
    assert!(longest < Duration::from_millis(35 + 4 * 70) && terms == 1);
}

#[test]
fn a_leaders_hiccups_cause_no_election() {
    let (_, terms) = worst_of(async |world, leader| {
        for _ in 0..2 {
            world.hold_messages(move |message| message.involves(leader));
            world.wait(140).await;
            world.hold_messages(|_| false);
            world.wait(11_000).await;
        }
    });
    assert_eq!(terms, 0);
}
