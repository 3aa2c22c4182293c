use std::time::Duration;

use tally_gateway_machine::Client;

use crate::world::{GOOD_WITNESS, MS, Phone, World};

/// From one back end, for `ms`. Returns the calls, and how many transactions reached the log.
pub fn offer(world: &mut World, per_ms: u32, ms: u64) -> (Vec<Phone>, usize) {
    let (mut phones, logged) = (Vec::new(), world.ledger.logged);
    for _ in 0..ms / 5 {
        let first = world.clock_ms() as u32 * 100;
        phones.extend((first..first + 5 * per_ms).map(|it| world.prove(&world.first(it))));
        world.run(5);
    }
    (phones, world.ledger.logged - logged)
}

pub fn refused(phones: &[Phone]) -> usize {
    let refusals = phones
        .iter()
        .filter(|it| !it.waits() && !it.is_only_queued())
        .filter_map(|it| it.reply().err());
    refusals
        .inspect(|it| assert_eq!(it.message, "the network is full"))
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
        (world.figures().jobs, world.figures().is_shedding),
        (0, false)
    );
    assert_eq!(world.pool.proofs, world.ledger.logged);
}

#[test]
fn proved_transactions_may_queue_through_a_stall_and_only_a_flood_of_them_is_shed() {
    let mut world = World::new();
    world.credit_per_block = 24_000;
    world.change_leader(1);
    let (mut accounts, mut open) = (0.., Vec::<Phone>::new());
    let mut keep_under_way = |world: &mut World, count: usize, ms: u64| {
        let mut refusals = 0;
        for _ in 0..ms / 5 {
            refusals += refused(&open);
            open.retain(Phone::waits);
            let new = accounts.by_ref().take((count - open.len()).min(200));
            open.extend(new.map(|it| world.submit(&world.first(it))));
            world.run(5);
        }
        refusals
    };
    assert_eq!(keep_under_way(&mut world, 1400, 2000), 0);
    assert!(world.ledger.logged < 7000, "it waits for over 400 ms");
    world.makes_blocks = false;
    assert_eq!(keep_under_way(&mut world, 1400, 250), 0);
    world.makes_blocks = true;
    assert_eq!(keep_under_way(&mut world, 1400, 2000), 0);
    assert!(keep_under_way(&mut world, 6000, 2000) > 0);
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
fn a_phone_gets_in_while_the_pools_queue_alone_fills_the_window() {
    let mut world = World::new();
    world.credit_per_block = 24_000;
    world.change_leader(1);
    world.pool.wait = 3000 * MS;
    offer(&mut world, 5, 3000);
    world.pool.wait = Duration::ZERO;
    world.run(2000);
    assert!(refused(&offer(&mut world, 5, 1300).0) > 0);

    world.client = Client::Connection(2);
    let intent = world.first(1);
    let phone = world.prove(&intent);
    world.client = Client::Connection(1);
    offer(&mut world, 5, 105);
    assert!(phone.waits() && world.gateway.keeps(&intent));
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
fn a_full_link_to_the_log_is_kept_full_though_credit_is_plenty_and_no_proof_is_wasted() {
    let mut world = World::new();
    world.log_time = Duration::from_micros(3);
    offer(&mut world, 4, 300);
    let limit = 2 * offer(&mut world, 4, 500).1;
    offer(&mut world, 4, 3000);
    let (flood, logged) = offer(&mut world, 4, 4000);
    assert!(limit < 2400 && refused(&flood) > flood.len() / 3, "{limit}");
    assert!(logged >= 4 * limit * 9 / 10, "{logged} against {limit}");
    assert!(world.figures().jobs < limit, "over a second's work waits");
    offer(&mut world, 1, 2000);
    assert_eq!(refused(&offer(&mut world, 1, 1000).0), 0);
    world.run(1000);
    assert_eq!(
        (world.pool.proofs, world.offer_streams),
        (world.ledger.logged, 1)
    );
}

#[test]
fn after_a_stall_within_an_overload_the_rate_is_soon_back() {
    let mut world = World::new();
    world.pool.link_time = MS / 4;
    offer(&mut world, 8, 3000);
    world.pool.round_trip = 1500 * MS;
    offer(&mut world, 8, 1500);
    world.pool.round_trip = Duration::ZERO;
    offer(&mut world, 8, 2500);
    let logged = offer(&mut world, 8, 1000).1;
    assert!(logged >= 3600, "{logged} of 4,000");
}

#[test]
fn an_outage_ends_the_shedding_that_went_before_it() {
    let mut world = World::new();
    world.credit_per_block = 24_000;
    world.change_leader(1);
    assert!(refused(&offer(&mut world, 6, 3000).0) > 0);
    (world.makes_blocks, world.stores_nothing) = (false, true);
    offer(&mut world, 1, 2500);
    assert_eq!(refused(&offer(&mut world, 1, 3000).0), 0);
}

#[test]
fn provers_that_move_far_away_shed_nothing() {
    let mut world = World::new();
    let mut phones = offer(&mut world, 2, 1000).0;
    world.pool.round_trip = 400 * MS;
    phones.extend(offer(&mut world, 2, 3000).0);
    world.run(1500);
    assert_eq!(refused(&phones), 0);
}

#[test]
fn a_link_to_the_pool_that_turns_long_and_narrow_at_once_is_kept_full_and_the_door_opens_again() {
    let mut world = World::new();
    offer(&mut world, 4, 1000);
    (world.pool.round_trip, world.pool.link_time) = (400 * MS, MS / 2);
    offer(&mut world, 4, 8000);
    let logged = offer(&mut world, 4, 4000).1;
    assert!(logged >= 8000 * 9 / 10, "{logged} of 8,000");
    assert!(world.figures().jobs < 2000, "over a second's work waits");
    offer(&mut world, 1, 1000);
    assert_eq!(refused(&offer(&mut world, 1, 4000).0), 0);
}

#[test]
fn a_queue_for_the_pool_that_grew_slowly_is_drained_too() {
    let mut world = World::new();
    world.pool.link_time = MS * 105 / 200;
    offer(&mut world, 2, 14_000);
    let logged = offer(&mut world, 2, 2000).1;
    assert!(logged >= 3700, "{logged} of 3,810");
    assert!(world.figures().jobs < 1000, "half a second's work waits");
}

#[test]
fn a_job_that_was_accepted_commits_through_an_overload() {
    let mut world = World::new();
    world.pool.wait = 4000 * MS;
    let intent = world.changed(&world.first(1), |it| it.deadline = 600_000);
    let phone = world.prove(&intent);
    world.run(crate::world::GRANT_MS);
    assert!(phone.is_accepted());
    (world.pool.wait, world.pool.link_time) = (Duration::ZERO, MS / 2);
    assert!(refused(&offer(&mut world, 4, 2500).0) > 0);
    let again = world.prove(&intent);
    world.run(1);
    assert!(again.is_accepted());
    let asker = world.await_outcome(&intent, 5000);
    offer(&mut world, 4, 2500);
    world.receipt(&asker, &intent);
}

#[test]
fn the_questions_of_those_who_were_shed_start_no_watch_and_a_committed_one_is_answered() {
    let mut world = World::new();
    world.pool.link_time = MS / 2;
    let paid = world.first(1);
    world.commit_elsewhere(&paid);
    assert!(refused(&offer(&mut world, 4, 2500).0) > 0);
    let (watched, reads) = (world.figures().accounts, world.reads());
    let crowd: Vec<_> = (2..2000)
        .map(|it| world.await_outcome(&world.first(it), 0))
        .collect();
    let asker = world.await_outcome(&paid, 0);
    let waiter = world.await_outcome(&world.first(2), 5000);
    world.run(700);
    world.receipt(&asker, &paid);
    assert!(waiter.is_pending() && crowd.iter().all(Phone::is_pending));
    // With no watch, each question costs a replica one read.
    assert!(world.figures().accounts <= watched && world.reads() - reads < 2100);
}

/// At full size, a batch's way to its receipts took 210 ms at 70,000 taps a second, and 420 at 100,000.
#[test]
fn a_sudden_rise_that_fits_is_not_refused_though_a_far_ledger_gets_slower_under_it() {
    let mut world = World::new();
    world.others_delay_ms = None;
    (world.replicas.iter_mut()).for_each(|it| it.delay = 50 * MS);
    world.quorum_time = 30 * MS;
    let mut phones = offer(&mut world, 1, 3000).0;
    for quorum_ms in [100, 200, 300, 300, 300, 300] {
        world.quorum_time = quorum_ms * MS;
        phones.extend(offer(&mut world, 4, 1000).0);
    }
    world.run(1500);
    assert_eq!(refused(&phones), 0);
}

#[test]
fn a_job_that_is_held_up_until_near_its_end_is_not_promised() {
    let mut world = World::new();
    world.pool.round_trip = 5000 * MS;
    let intent = world.first(2);
    let [hasty, patient] = [(1, 1800), (2, 20_000)]
        .map(|(account, ms)| world.prove_with(&world.first(account), GOOD_WITNESS, ms));
    world.run(1500);
    let asker = world.await_outcome(&intent, 20_000);
    world.run(1);
    assert!(hasty.waits() && patient.is_only_queued() && asker.is_accepted());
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
