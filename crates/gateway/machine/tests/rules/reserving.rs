//! When a gateway asks for a reservation, and that it says "accepted" only once a block has granted one.

use std::time::Duration;

use tally_gateway_machine::Obstacle;
use tally_protocol::{Change, MAX_RESERVATIONS_OF_ACCOUNT, Rulebook};

use crate::{
    network::{Network, QUEUE},
    world::{GOOD_WITNESS, GRANT_MS, World},
};

fn queueing() -> World {
    let mut world = World::new();
    world.pool.wait = QUEUE;
    world
}

#[test]
fn a_calm_payment_is_neither_stored_nor_reserved() {
    let mut world = World::new();
    let intent = world.first(1);
    let phone = world.prove(&intent);
    world.run(500);
    world.receipt(&phone, &intent);
    let mut blocks = world.ledger.blocks.iter();
    assert!(world.jobs_stored == 0 && blocks.all(|it| it.reservations.is_empty()));
}

#[test]
fn nothing_is_reserved_until_most_replicas_have_the_job_and_it_still_commits() {
    for (stuck, is_promised) in [(1, true), (2, false), (3, false)] {
        let mut world = queueing();
        (world.replicas[..stuck].iter_mut()).for_each(|it| it.has_stuck_store = true);
        let intent = world.first(1);
        let (phone, asker) = (world.prove(&intent), world.await_outcome(&intent, 500));
        world.run(4000);
        match is_promised {
            true => assert!(phone.is_accepted() && asker.is_accepted()),
            false => assert!(phone.is_only_queued() && asker.is_pending()),
        }
        assert_eq!(world.ledger.reservations.len(), usize::from(is_promised));
        world.run(7000);
        assert!(world.ledger.height_of(&intent).is_some());
    }
}

#[test]
fn a_sender_hears_in_a_second_that_it_is_queued_and_its_next_wait_is_accepted_once() {
    type Fault = fn(&mut World, bool);
    let faults: [Fault; 3] = [
        |it, is_on| it.loses_orders = is_on,
        |it, is_on| it.promise_credit = u32::from(!is_on),
        |it, is_on| (it.replicas.iter_mut()).for_each(|it| it.has_stuck_store = is_on),
    ];
    for (case, fault) in faults.into_iter().enumerate() {
        let mut world = World::new();
        world.pool.wait = 3 * QUEUE;
        fault(&mut world, true);
        world.run(200);
        let intent = world.first(1);
        let phone = world.prove(&intent);
        world.run(1050);
        assert!(phone.is_only_queued(), "{case}");
        let first = world.await_outcome(&intent, 60_000);
        world.run(2000);
        assert!(first.waits(), "{case}");
        fault(&mut world, false);
        world.run(8000);
        assert!(first.is_accepted(), "{case}");
        let second = world.await_outcome(&intent, 60_000);
        world.run(20_000);
        world.receipt(&second, &intent);
    }
}

#[test]
fn a_grant_counts_only_once_this_gateway_has_its_block() {
    let mut world = queueing();
    world.feed_is_frozen = true;
    let phone = world.prove(&world.first(1));
    world.run(600);
    assert!(phone.waits() && world.ledger.reservations.len() == 1);
    world.feed_is_frozen = false;
    world.run(300);
    assert!(phone.is_accepted());
}

#[test]
fn no_more_are_ordered_than_the_leader_allows_and_the_rest_follow() {
    let mut world = queueing();
    world.promise_credit = 3;
    world.run(200);
    let phones = Vec::from_iter((0..20).map(|it| world.prove(&world.first(it))));
    world.run(800);
    assert!(phones.iter().all(|it| it.is_accepted()));
    world.promise_credit = 0;
    world.run(200);
    let (phone, stored) = (world.prove(&world.first(20)), world.jobs_stored);
    world.run(20);
    assert!(phone.is_only_queued() && world.jobs_stored == stored);
    assert!(matches!(
        world.figures().obstacle,
        Some((Obstacle::NoCredit, _))
    ));
}

#[test]
fn a_child_is_reserved_with_ancestors_that_nobody_was_promised() {
    let mut network = Network::new(2);
    let chain = network.at(0).chain(1, 20);
    network.at(0).pool.wait = Duration::from_millis(700);
    chain[..19]
        .iter()
        .for_each(|it| _ = network.at(0).prove(it));
    network.run(100);
    network.at(0).pool.wait = QUEUE;
    network.accept(0, &chain[19..]);
    assert_eq!(network.reservations(), 20);
    network.stopped = vec![0];
    network.run(14_000);
    assert_eq!(network.committed(&chain), 20);
}

#[test]
fn a_chain_is_accepted_only_as_far_as_the_ledger_reserves_and_the_rest_hear_so_at_once() {
    let mut world = queueing();
    let chain = world.chain(1, MAX_RESERVATIONS_OF_ACCOUNT + 3);
    let phones = Vec::from_iter(chain.iter().map(|it| world.prove(it)));
    world.run(GRANT_MS);
    let (within, beyond) = phones.split_at(MAX_RESERVATIONS_OF_ACCOUNT);
    assert!(within.iter().all(|it| it.is_accepted()));
    assert!(beyond.iter().all(|it| it.is_only_queued()));
    world.run(11_000);
    assert!(chain.iter().all(|it| world.ledger.height_of(it).is_some()));
}

#[test]
fn a_child_builds_on_a_parent_that_another_gateway_keeps_unless_that_may_come_too_late() {
    for (parents_ms, is_promised) in [(30_000, true), (600_000, false)] {
        let mut network = Network::new(2);
        let chain = network.at(0).chain(1, 2);
        let first = network
            .at(0)
            .prove_with(&chain[0], GOOD_WITNESS, parents_ms);
        network.run(500);
        let second = network.at(1).prove_with(&chain[1], GOOD_WITNESS, 40_000);
        network.run(500);
        assert!(first.is_accepted() && second.was_promised() == is_promised);
        network.run(11_000);
        assert_eq!((network.committed(&chain), network.proofs()), (2, 2));
    }
}

#[test]
fn a_reservation_lasts_as_long_as_patience_that_grew_in_small_steps_at_any_gateway() {
    for gateway in 0..2 {
        let mut network = Network::new(2);
        let payment = network.payments(1);
        for world in 0..2 {
            let pool = &mut network.at(world).pool;
            (pool.wait, pool.quote) = (Duration::from_secs(22), Some(Duration::from_secs(5)));
        }
        network.at(0).prove_with(&payment[0], GOOD_WITNESS, 16_000);
        for _ in 0..24 {
            network.run(500);
            let world = network.at(gateway);
            world.prove_with(&payment[0], GOOD_WITNESS, 16_000);
        }
        // Only its keeper has it from here on, by the reservation's time.
        network.stopped = vec![1];
        network.run(11_000);
        assert_eq!(network.committed(&payment), 1, "{gateway}");
    }
}

#[test]
fn a_job_that_names_an_era_to_come_is_not_promised() {
    let mut world = queueing();
    let mut nullifiers = world.claiming(&world.first(1), 1).to_fields().nullifiers;
    nullifiers[0].era = u32::MAX;
    let payment = world.paying(&world.first(1));
    let phone = world.prove(&world.changed(&payment, |it| it.nullifiers = nullifiers));
    world.run(2000);
    assert!(!phone.was_promised() && world.jobs_stored == 0);
}

#[test]
fn the_first_blocks_after_a_stall_bring_no_promise() {
    let mut world = queueing();
    world.makes_blocks = false;
    world.run(5000);
    world.makes_blocks = true;
    world.run(250);
    let phone = world.prove(&world.first(1));
    world.run(200);
    assert!(phone.waits() && world.jobs_stored == 0);
    world.run(1000);
    let again = world.prove(&world.first(1));
    world.run(GRANT_MS);
    assert!(again.is_accepted());
}

#[test]
fn no_job_that_an_earlier_rulebook_may_have_checked_is_promised_nor_one_that_is_built_on_it() {
    let mut world = World::new();
    world.pool.wait = 3 * QUEUE;
    world.ledger.amend(Change::Rulebook(Rulebook::FIRST));
    world.promise_credit = 0;
    world.run(200);
    let chain = world.chain(1, 2);
    world.prove(&chain[0]);
    world.run(200);
    let next = Rulebook {
        serial: Rulebook::FIRST.serial + 1,
        ..Rulebook::FIRST
    };
    world.ledger.amend(Change::Rulebook(next));
    world.run(5000);
    world.promise_credit = 100;
    world.run(200);
    let phones = [&chain[0], &chain[1], &world.first(2)].map(|it| world.prove(it));
    world.run(1100);
    assert_eq!(phones.map(|it| it.was_promised()), [false, false, true]);
}

#[test]
fn no_gateways_start_loss_or_absence_stops_a_promise_or_a_claim_at_another() {
    type Fault = fn(&mut Network);
    let faults: [Fault; 4] = [
        |it| it.stopped = vec![0, 2],
        |it| it.at(0).restart(),
        |it| it.cut_from_replicas(0, true),
        |it| {
            it.cut_from_replicas(0, true);
            it.at(0).restart();
        },
    ];
    for (case, fault) in faults.into_iter().enumerate() {
        let mut network = Network::new(3);
        let payments = network.payments(20);
        network.accept(0, &payments[..1]);
        fault(&mut network);
        for note in 1..20 {
            let world = network.at(1);
            let claim = [world.claiming(&world.first(100 + u32::from(note)), note)];
            world.submit(&claim[0]);
            network.accept(1, &payments[usize::from(note)..][..1]);
            assert_eq!(network.committed(&claim), 1, "{case}");
        }
    }
}

#[test]
fn a_gateway_that_has_just_started_promises_within_a_second() {
    let mut network = Network::new(2);
    network.stopped = vec![1];
    network.at(0).restart();
    network.run(1000);
    network.accept(0, &network.payments(1));
}

#[test]
fn a_hurried_attempt_is_not_reserved_since_its_wallet_replaces_it() {
    let mut world = World::new();
    world.pool.wait = Duration::from_millis(1500);
    let first = world.paying(&world.first(1));
    let hurried = world.changed(&first, |it| it.deadline = world.clock_ms() + 5000);
    let phone = world.prove(&hurried);
    world.run(GRANT_MS);
    assert!(phone.is_only_queued() && world.jobs_stored == 0);
}
