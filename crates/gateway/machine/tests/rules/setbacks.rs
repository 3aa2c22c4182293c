//! What an accepted job outlasts at its own gateway, and what that may cost the pool.

use std::time::Duration;

use tally_protocol::Intent;

use crate::world::{GOOD_WITNESS, GRANT_MS, World};

/// With a pool that queues each job for so long, and drops those whose time runs out.
fn queueing(seconds: u64) -> World {
    let mut world = World::new();
    (world.pool.wait, world.pool.keeps_time) = (Duration::from_secs(seconds), true);
    world
}

fn accept(world: &mut World, intents: &[Intent], patience_ms: u32) {
    let prove = |it| world.prove_with(it, GOOD_WITNESS, patience_ms);
    let phones: Vec<_> = intents.iter().map(prove).collect();
    world.run(GRANT_MS);
    assert!(phones.iter().all(|phone| phone.is_accepted()));
}

/// The pool's true wait, and one so far below it that a job which cannot afford the first is promised.
const QUOTES: [Option<Duration>; 2] = [None, Some(Duration::from_secs(2))];

/// With too little patience to be accepted on a true quote. The job is queued on either.
fn send_in_haste(world: &mut World, quote: Option<Duration>, payment: &Intent, patience_ms: u32) {
    world.pool.quote = quote;
    let phone = world.prove_with(payment, GOOD_WITNESS, patience_ms);
    world.run(GRANT_MS);
    match quote {
        Some(_) => assert!(phone.is_accepted()),
        None => assert!(phone.reply().is_err_and(|it| it.is_queued)),
    }
}

fn committed(world: &World, intents: &[Intent]) -> usize {
    let heights = intents.iter().filter_map(|it| world.ledger.height_of(it));
    heights.count()
}

#[test]
fn jobs_that_are_late_in_every_block_neither_abort_the_gateway_nor_cost_others_their_time() {
    for (patience_ms, quote) in [100, 700]
        .into_iter()
        .flat_map(|ms| QUOTES.map(|it| (ms, it)))
    {
        let mut world = World::new();
        world.stores_nothing = true;
        for account in 0..300 {
            world.prove_with(&world.first(account), GOOD_WITNESS, patience_ms);
            world.run(125);
        }
        world.change_leader(1);
        (world.pool.wait, world.pool.keeps_time) = (Duration::from_secs(25), true);
        let payment = [world.first(1000)];
        send_in_haste(&mut world, quote, &payment[0], 30_000);
        world.run(26_000);
        assert_eq!(committed(&world, &payment), 1);
    }
}

#[test]
fn an_outage_takes_no_time_from_the_jobs_after_it() {
    for quote in QUOTES {
        let mut world = World::new();
        world.makes_blocks = false;
        world.prove(&world.first(1));
        world.run(19_000);
        world.makes_blocks = true;
        world.run(1000);
        (world.pool.wait, world.pool.keeps_time) = (Duration::from_secs(28), true);
        let payment = [world.first(2)];
        send_in_haste(&mut world, quote, &payment[0], 30_000);
        world.run(29_000);
        assert_eq!(committed(&world, &payment), 1);
    }
}

#[test]
fn a_job_that_is_sent_again_with_more_patience_outlasts_the_first() {
    for quote in QUOTES {
        let mut world = queueing(10);
        let payment = [world.first(1)];
        send_in_haste(&mut world, quote, &payment[0], 5000);
        accept(&mut world, &payment, 100_000);
        world.run(16_000);
        assert_eq!((committed(&world, &payment), world.pool.proofs), (1, 1));
    }
}

#[test]
fn a_job_that_has_no_time_for_a_proof_ends_with_its_patience_and_leaves_the_pool_alone() {
    for quote in QUOTES {
        let mut world = queueing(10);
        let payment = [world.first(1)];
        send_in_haste(&mut world, quote, &payment[0], 5000);
        world.run(5600);
        assert_eq!((world.figures().jobs, world.pool.jobs_sent), (0, 1));
    }
}

#[test]
fn children_get_a_second_proof_only_once_their_ancestors_have_a_first() {
    let mut world = queueing(2);
    world.pool.starved_nonce = Some(1);
    let chain = world.chain(1, 20);
    accept(&mut world, &chain, 0);
    world.run(60_000);
    assert_eq!(world.pool.proofs, 19);
    world.pool.starved_nonce = None;
    world.run(3500);
    assert_eq!((committed(&world, &chain), world.pool.proofs), (20, 39));
}

#[test]
fn children_outlast_a_control_that_holds_their_parent_and_stay_out_of_the_log() {
    let mut world = queueing(2);
    let chain = world.chain(1, 10);
    accept(&mut world, &chain, 0);
    world.ledger.frozen = Some(chain[0].account());
    world.run(60_000);
    world.ledger.frozen = None;
    world.run(10_000);
    assert_eq!(committed(&world, &chain), 10);
    let parents_tries = world.pool.proofs - 2 * 9;
    assert!(parents_tries <= 30 && world.ledger.logged <= parents_tries + 2 * 9);
}
