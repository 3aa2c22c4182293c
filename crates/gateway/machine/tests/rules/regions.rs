//! Distance is neither a fault nor a queue.

use tally_api::Call;
use tally_gateway_machine::Config;
use tally_protocol::Tag;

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

/// Replicas 0 and 1 are in the gateway's zone, and 2 is 30 ms away.
fn two_near(leader: usize, index: u32) -> World {
    let mut world = World::new();
    world.replicas[2].delay = 30 * MS;
    world.change_leader(leader);
    world.restart_with(Config {
        index,
        near_replicas: vec![0, 1],
        ..config(&world.ledger.network, 2)
    });
    world.run(5000);
    world
}

#[test]
fn the_leader_gets_no_feed_while_its_neighbour_is_well_and_no_read_while_that_serves() {
    let mut world = two_near(0, 0);
    let places = |world: &mut World| {
        world.run(3000);
        world.replicas.iter_mut().for_each(|it| it.reads = 0);
        for block in 0..20 {
            let _phone = world.call(Call::BlockPath { block });
            world.run(103);
        }
        let reads = [0, 1, 2].map(|it| world.replicas[it].reads);
        (reads, world.figures().feed_from)
    };
    assert_eq!(places(&mut world), ([0, 20, 0], Some(1)));
    world.replicas[1].delay = 80 * MS;
    assert_eq!(places(&mut world), ([0, 0, 20], Some(0)));
    world.replicas[1].is_cut = true;
    world.run(3000);
    assert_eq!(places(&mut world), ([20, 0, 0], Some(0)));
}

#[test]
fn a_feed_whose_slices_stop_goes_to_the_other_near_replica() {
    for index in [0, 1] {
        let mut world = two_near(2, index);
        let source = world.figures().feed_from.unwrap();
        world.stalled_cutter = Some(source);
        world.run(1500);
        assert_eq!(world.figures().feed_from, Some(1 - source));
    }
}

#[test]
fn a_feed_soon_returns_from_afar_and_tries_a_replica_that_keeps_failing_ever_less() {
    let mut world = three_regions();
    world.stalled_cutter = Some(1);
    world.run(1500);
    assert_eq!(world.figures().feed_from, Some(0));
    world.stalled_cutter = None;
    world.run(2500);
    assert_eq!(world.figures().feed_from, Some(1));
    world.stalled_cutter = Some(1);
    let before = world.follows;
    world.run(60_000);
    assert!(world.follows - before <= 2 * 6);
}

#[test]
fn many_watches_stay_with_their_zones_one_replica_though_its_probes_are_slow_now_and_then() {
    let mut world = three_regions();
    let listen = |tag: u64| Call::Notes {
        tag: Tag(tag.to_le_bytes()),
        from_position: 0,
        limit: 1,
        wait_ms: 3_600_000,
    };
    let _listeners = Vec::from_iter((0..20_000).map(|tag| world.call(listen(tag))));
    world.run(1000);
    let before = world.follows;
    for step in 0..150 {
        world.replicas[1].delay = 100 * MS * u32::from(step % 15 < 3);
        world.submit(&world.first(step + 1));
        world.run(100);
    }
    assert_eq!(world.follows, before);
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
