//! `UNAVAILABLE` sends a caller round every other gateway, so a fault that all share never brings it.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::Unfit;

use crate::{network::Network, world::World};

fn in_reach_of_the_pool() -> World {
    let mut world = World::new();
    world.pool.is_all_in_reach = true;
    world.run(200);
    world
}

/// Blocks are made while a majority of the replicas is up.
fn keep_replicas_up(world: &mut World, count: usize) {
    world.makes_blocks = count >= 2;
    for (index, replica) in world.replicas.iter_mut().enumerate() {
        replica.is_cut = index >= count;
    }
}

#[test]
fn whoever_waits_for_an_outcome_stays_through_an_outage_of_any_length() {
    for survivors in [0, 1] {
        let mut world = in_reach_of_the_pool();
        keep_replicas_up(&mut world, survivors);
        let intent = world.first(1);
        world.prove(&intent);
        let waiting = world.await_outcome(&intent, 600_000);
        world.run(45_000);
        assert!(waiting.waits());
        assert!(world.figures().shared_delay > Duration::from_secs(44));
        keep_replicas_up(&mut world, 3);
        world.run(1000);
        world.receipt(&waiting, &intent);
    }
}

#[test]
fn the_blocks_on_both_sides_of_an_outage_do_not_show_that_only_others_can_store() {
    let mut world = World::new();
    (world.others_are_busy, world.stores_nothing) = (true, true);
    let intent = world.first(1);
    let payer = world.submit(&intent);
    for (makes_blocks, ms) in [(true, 200), (false, 10_000), (true, 300)] {
        world.makes_blocks = makes_blocks;
        world.run(ms);
    }
    world.change_leader(1);
    world.run(500);
    world.receipt(&payer, &intent);
}

#[test]
fn late_in_an_outage_a_payment_is_told_within_a_second_that_it_is_queued() {
    let mut world = in_reach_of_the_pool();
    keep_replicas_up(&mut world, 0);
    world.run(25_000);
    let sender = world.prove(&world.first(1));
    world.run(1100);
    assert!(sender.reply().unwrap_err().is_queued);
}

#[test]
fn a_read_that_outwaits_an_outage_is_sent_on_only_if_most_dispatchers_are_out_of_reach() {
    for (is_all_in_reach, cause) in [(true, Cause::Overloaded), (false, Cause::Unavailable)] {
        let mut world = World::new();
        world.pool.is_all_in_reach = is_all_in_reach;
        keep_replicas_up(&mut world, 0);
        let reader = world.call(Call::Account(world.first(1).account()));
        world.run(7900);
        assert!(reader.waits());
        world.run(300);
        assert_eq!(reader.cause(), cause);
    }
}

#[test]
fn a_zone_that_is_cut_off_with_its_dispatcher_lets_readers_go_and_an_outage_keeps_them() {
    for is_partition in [true, false] {
        let mut world = in_reach_of_the_pool();
        // Dispatchers that were lost earlier say nothing of where this fault is.
        world.pool.is_all_in_reach = is_partition;
        world.run(5000);
        keep_replicas_up(&mut world, 0);
        world.pool.is_all_in_reach = false;
        let reader = world.call(Call::Account(world.first(1).account()));
        world.run(1600);
        match is_partition {
            true => assert_eq!(reader.cause(), Cause::Unavailable),
            false => assert!(reader.waits()),
        }
        world.pool.is_all_in_reach = true;
        world.run(300);
        assert_eq!(world.figures().unfit, None);
    }
}

#[test]
fn payments_wait_where_they_are_while_the_leader_says_that_no_gateway_reaches_the_pool() {
    let mut network = Network::new(3);
    (0..3).for_each(|it| network.at(it).pool.is_unreachable = true);
    let senders = [1, 2].map(|account| {
        let world = network.at(0);
        let sender = world.prove(&world.first(account));
        network.run(3000);
        sender
    });
    assert!(senders.iter().all(|it| it.reply().unwrap_err().is_queued));
    assert_eq!(network.at(0).figures().jobs, 2);
}

#[test]
fn a_gateway_that_reaches_neither_a_replica_nor_a_dispatcher_sends_its_callers_away() {
    let mut world = in_reach_of_the_pool();
    world.pool.is_unreachable = true;
    keep_replicas_up(&mut world, 0);
    let sender = world.prove(&world.first(1));
    world.run(3000);
    assert_eq!(sender.cause(), Cause::Unavailable);
}

#[test]
fn a_gateway_that_hears_of_blocks_only_from_the_pool_sends_its_callers_away() {
    let mut world = in_reach_of_the_pool();
    keep_replicas_up(&mut world, 0);
    world.makes_blocks = true;
    let sender = world.submit(&world.first(1));
    world.run(3600);
    assert_eq!(
        (sender.cause(), world.figures().unfit),
        (Cause::Unavailable, Some(Unfit::CutOff))
    );
}
