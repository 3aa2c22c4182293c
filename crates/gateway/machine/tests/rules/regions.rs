//! Distance is neither a fault nor a queue.

use tally_gateway_machine::Config;

use crate::{
    overload::{offer, refused},
    world::{MS, World, config},
};

/// The leader is 50 ms away, another replica is near, and the third is 70 ms away.
fn three_regions() -> World {
    let mut world = World::new();
    (world.replicas[0].delay, world.replicas[2].delay) = (50 * MS, 70 * MS);
    world.quorum_time = 30 * MS;
    world.restart_with(Config {
        near_replicas: vec![1],
        ..config(&world.ledger.network, 2)
    });
    world.run(5000);
    world
}

#[test]
fn batches_go_straight_to_a_far_leader_and_the_feed_comes_from_the_closest_replica() {
    let mut world = three_regions();
    let routes = |world: &World| (world.figures().offers_to, world.figures().feed_from);
    assert_eq!(routes(&world), (Some(0), Some(1)));
    world.replicas[1].is_cut = true;
    world.run(3000);
    assert_eq!(routes(&world), (Some(0), Some(0)));
}

#[test]
fn a_gateway_that_loses_its_regions_replica_keeps_its_wallets() {
    let mut world = three_regions();
    (world.replicas[0].is_cut, world.replicas[1].is_cut) = (true, true);
    world.change_leader(2);
    for _ in 0..100 {
        world.run(100);
        assert_eq!(world.figures().unfit, None);
    }
}

#[test]
fn a_burst_as_the_leaders_region_goes_leaves_no_lasting_window_near_or_far_from_the_next() {
    for leader in [1, 2] {
        let mut world = three_regions();
        offer(&mut world, 3, 1000);
        (world.replicas[0].is_cut, world.quorum_time) = (true, 70 * MS);
        world.credit_per_block = 24_000;
        world.change_leader(leader);
        offer(&mut world, 4, 2000);
        world.credit_per_block = 2 << 20;
        offer(&mut world, 4, 3000);
        assert_eq!(refused(&offer(&mut world, 4, 3000).0), 0, "{leader}");
    }
}
