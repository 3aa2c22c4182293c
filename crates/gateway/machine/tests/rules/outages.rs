//! `UNAVAILABLE` sends a caller round every other gateway, so a fault that all share never brings it.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::Unfit;

use crate::{network::Network, world::World};

fn calm_network() -> Network {
    let mut network = Network::new(&[0, 1, 2]);
    (network.worlds.iter_mut()).for_each(|it| it.pool.wait = Duration::ZERO);
    network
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
        let mut network = calm_network();
        (network.worlds.iter_mut()).for_each(|it| keep_replicas_up(it, survivors));
        let intent = network.worlds[0].first(1);
        network.worlds[0].prove(&intent);
        let waiting = network.worlds[0].await_outcome(&intent, 600_000);
        network.run(45_000);
        assert!(waiting.waits());
        assert!(network.worlds[0].figures().shared_delay > Duration::from_secs(44));
        (network.worlds.iter_mut()).for_each(|it| keep_replicas_up(it, 3));
        network.run(1000);
        network.worlds[0].receipt(&waiting, &intent);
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
    let mut network = calm_network();
    (network.worlds.iter_mut()).for_each(|it| keep_replicas_up(it, 0));
    network.run(25_000);
    let world = &mut network.worlds[0];
    let sender = world.prove(&world.first(1));
    network.run(1100);
    assert!(sender.reply().unwrap_err().is_queued);
}

#[test]
fn a_read_that_outwaits_an_outage_is_sent_on_only_if_a_gateway_is_out_of_hearing() {
    for (cuts, cause) in [
        (vec![], Cause::Overloaded),
        (vec![(1, 0)], Cause::Unavailable),
    ] {
        let mut network = calm_network();
        network.cuts = cuts;
        (network.worlds.iter_mut()).for_each(|it| keep_replicas_up(it, 0));
        let world = &mut network.worlds[0];
        let reader = world.call(Call::Account(world.first(1).account()));
        network.run(7900);
        assert!(reader.waits());
        network.run(300);
        assert_eq!(reader.cause(), cause);
    }
}

#[test]
fn payments_wait_where_they_are_while_no_gateway_reaches_the_pool() {
    for replicas in [3, 0] {
        let mut network = calm_network();
        for world in &mut network.worlds {
            world.pool.is_unreachable = true;
            keep_replicas_up(world, replicas);
        }
        let senders = [1, 2].map(|account| {
            let world = &mut network.worlds[0];
            let sender = world.prove(&world.first(account));
            network.run(3000);
            sender
        });
        assert!(senders.iter().all(|it| it.reply().unwrap_err().is_queued));
        assert_eq!(network.worlds[0].figures().jobs, 2);
    }
}

#[test]
fn a_gateway_that_hears_of_blocks_only_from_its_peers_sends_its_callers_to_them() {
    let mut network = calm_network();
    let world = &mut network.worlds[0];
    keep_replicas_up(world, 0);
    let sender = world.submit(&world.first(1));
    network.run(3600);
    let unfit = network.worlds[0].figures().unfit;
    assert_eq!(
        (sender.cause(), unfit),
        (Cause::Unavailable, Some(Unfit::CutOff))
    );
}
