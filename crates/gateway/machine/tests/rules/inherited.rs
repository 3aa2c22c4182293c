//! The promises that gateways of release 0.6.0 have made are kept through the upgrade.

use tally_api::pb::{JobCopy, JournalSegment};
use tally_protocol::Intent;

use crate::{
    network::QUEUE,
    world::{GOOD_WITNESS, World},
};

/// A gateway that starts on a journal which was written 2 s ago.
fn upgraded(world: &mut World, intents: &[Intent], time_left_ms: u32) {
    let copy = |it: &Intent| JobCopy {
        intent: it.bytes().clone(),
        sealed_witness: GOOD_WITNESS.into(),
        anchor_height: None,
        waited_ms: 3000,
        time_left_ms,
    };
    let segment = JournalSegment {
        clock_ms: world.clock_ms() - 2000,
        jobs: intents.iter().map(copy).collect(),
    };
    world.restart();
    world.gateway.inherit(vec![segment.clone(), segment]);
    world.pool.wait = QUEUE;
}

#[test]
fn a_journals_jobs_commit_once_from_their_old_places_and_no_claim_passes_them() {
    let mut world = World::new();
    let chain = world.chain(1, 3);
    upgraded(&mut world, &chain, 60_000);
    world.promise_credit = 0;
    world.run(2000);
    world.submit(&world.claiming(&chain[0], 7));
    world.run(2000);
    assert!(world.figures().has_inherited_jobs && world.pool.promised == 3);
    assert!(world.pool.least_waited.unwrap().as_secs() >= 5);
    world.run(9000);
    assert!(world.ledger.height_of(&chain[2]).is_some());
    assert_eq!(
        (world.figures().has_inherited_jobs, world.pool.proofs),
        (false, 3)
    );
}

#[test]
fn they_are_reserved_once_the_upgrade_is_finished_and_then_need_no_journal() {
    let mut world = World::new();
    let chain = world.chain(1, 3);
    upgraded(&mut world, &chain, 60_000);
    world.run(7000);
    assert!(!world.figures().has_inherited_jobs && world.ledger.reservations.len() == 3);
    world.restart();
    world.run(14_000);
    assert!(world.ledger.height_of(&chain[2]).is_some());
}

#[test]
fn a_restart_gives_them_no_new_patience() {
    let mut world = World::new();
    let payment = [world.first(1)];
    upgraded(&mut world, &payment, 6000);
    world.run(3000);
    assert_eq!(world.figures().jobs, 1);
    world.run(5000);
    assert_eq!(world.figures().jobs, 0);
}

#[test]
fn claims_wait_while_another_gateway_has_such_promises_and_payments_go_on() {
    let mut world = World::new();
    world.gateway.handle_older_promises(true);
    let (claim, payment) = (world.claiming(&world.first(1), 1), world.first(2));
    let phones = [&claim, &payment].map(|it| world.submit(it));
    world.run(2000);
    world.receipt(&phones[1], &payment);
    assert!(phones[0].waits());
    world.gateway.handle_older_promises(false);
    world.run(400);
    world.receipt(&phones[0], &claim);
}
