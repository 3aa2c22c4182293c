use std::time::Duration;

use tally_api::Cause;
use tally_gateway_machine::Client;

use crate::world::{Phone, World};

/// From one back end, for `ms`. Returns the calls, and how many transactions reached the log.
fn offer(world: &mut World, per_ms: u32, ms: u64) -> (Vec<Phone>, usize) {
    let (mut phones, logged) = (Vec::new(), world.ledger.logged);
    for _ in 0..ms / 5 {
        let first = world.clock_ms() as u32 * 100;
        phones.extend((first..first + 5 * per_ms).map(|it| world.prove(&world.first(it))));
        world.run(5);
    }
    (phones, world.ledger.logged - logged)
}

fn refused(phones: &[Phone]) -> usize {
    let refusals = phones
        .iter()
        .filter(|it| !it.waits())
        .filter_map(|it| it.reply().err());
    refusals
        .inspect(|it| assert_eq!(it.cause(), Cause::Overloaded))
        .count()
}

#[test]
fn at_twice_the_credit_the_ledger_stays_full_no_proof_is_wasted_and_a_phone_gets_in() {
    let mut world = World::new();
    world.credit_per_block = 24_000;
    world.change_leader(1);
    offer(&mut world, 6, 500);
    let (_, limit) = offer(&mut world, 6, 1000);
    offer(&mut world, 6, 4000);
    let (flood, logged) = offer(&mut world, 6, 4000);
    assert!(
        limit <= 3000 && logged >= 4 * limit * 95 / 100,
        "{logged} against {limit} a second"
    );
    assert!(refused(&flood) > flood.len() / 3);
    assert!(world.figures().jobs < limit, "over a second's work waits");

    world.client = Client::Connection(2);
    let intent = world.first(1);
    let phone = world.prove(&intent);
    world.client = Client::Connection(1);
    offer(&mut world, 6, 1000);
    world.receipt(&phone, &intent);

    offer(&mut world, 1, 2000);
    assert_eq!(refused(&offer(&mut world, 1, 1000).0), 0);
    world.run(500);
    assert_eq!(
        (world.figures().jobs, world.figures().overload.is_some()),
        (0, false)
    );
    assert_eq!(world.pool.proofs, world.ledger.logged);
}

#[test]
fn a_stall_a_burst_and_a_slow_ledger_shed_nothing() {
    let mut world = World::new();
    let mut phones = offer(&mut world, 2, 1000).0;
    for stall_ms in [400, 900, 2500] {
        (world.makes_blocks, world.stores_nothing) = (false, true);
        phones.extend(offer(&mut world, 2, stall_ms).0);
        world.makes_blocks = true;
        world.change_leader((world.leader + 1) % 3);
        phones.extend(offer(&mut world, 2, 600).0);
    }
    phones.extend(offer(&mut world, 40, 100).0);
    world.others_delay_ms = None;
    (world.replicas.iter_mut()).for_each(|it| it.delay = Duration::from_millis(300));
    phones.extend(offer(&mut world, 2, 2000).0);
    world.run(1500);
    assert_eq!(refused(&phones), 0);
}

#[test]
fn a_full_link_to_the_pool_is_kept_full_and_its_queue_short() {
    let mut world = World::new();
    world.pool.link_time = Duration::from_micros(200);
    offer(&mut world, 10, 5000);
    let (flood, logged) = offer(&mut world, 10, 2000);
    assert!(
        logged >= 9500 && refused(&flood) > flood.len() / 3,
        "{logged} of 10,000"
    );
    assert!(world.figures().jobs < 8000);
}

#[test]
fn a_passed_deadline_costs_no_replica_a_read_unless_the_payment_may_have_committed() {
    let mut world = World::new();
    let (opening, deadline) = (world.first(1), world.clock_ms() + 1000);
    let paid = world.changed(&world.child(&opening), |it| it.deadline = deadline);
    let shed = world.child(&paid);
    [&opening, &paid]
        .into_iter()
        .for_each(|it| world.commit_elsewhere(it));
    world.run(500);
    let early = world.await_outcome(&shed, 0);
    world.run(800);
    let reads = world.reads();
    let late = [world.await_outcome(&shed, 0), world.prove(&shed)];
    world.run(10);
    assert!(early.is_pending() && late.iter().all(Phone::is_never));
    assert_eq!(world.reads(), reads);
    let asker = world.await_outcome(&paid, 0);
    world.run(10);
    world.receipt(&asker, &paid);
}
