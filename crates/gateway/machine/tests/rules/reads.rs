use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::Client;

use crate::world::{Phone, World};

fn history(world: &mut World) -> Phone {
    let account = world.first(1).account();
    world.call(Call::Transactions {
        account,
        block: 1,
        from_nonce: 0,
    })
}

#[test]
fn the_tip_is_answered_here_only_while_it_is_known_to_be_fresh() {
    let mut world = World::new();
    let reads = world.reads();
    let fresh = world.call(Call::TIP);
    world.run(0);
    assert!(!fresh.waits() && world.reads() == reads);

    world.freeze(5000);
    (0..40).for_each(|_| world.ledger.close(world.clock_ms()));
    let (height, after_a_pause) = (world.ledger.height(), world.call(Call::TIP));
    world.run(200);
    assert!(after_a_pause.reply().unwrap().height >= height);
}

#[test]
fn accepted_never_carries_the_tip_from_before_a_pause() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(60);
    let intent = world.changed(&world.first(1), |it| it.deadline = 600_000);
    world.prove(&intent);
    world.run(crate::world::GRANT_MS);
    world.freeze(5000);
    (0..40).for_each(|_| world.ledger.close(world.clock_ms()));
    let height = world.ledger.height();
    let phones = [world.prove(&intent), world.await_outcome(&intent, 0)];
    world.run(1500);
    for phone in phones {
        assert!(phone.is_accepted() && phone.reply().unwrap().height >= height);
    }
}

#[test]
fn no_answer_is_below_what_its_caller_has_seen() {
    let mut world = World::new();
    world.feed_is_frozen = true;
    world.run(400);
    let seen = world.ledger.height();
    let [read, beyond] = [seen, seen + 100].map(|it| world.request(Call::TIP.at_least(it)));
    world.run(10);
    assert!(read.reply().unwrap().height >= seen);
    assert_eq!(beyond.cause(), Cause::Behind);
}

#[test]
fn one_connections_heavy_reads_do_not_delay_anothers() {
    let mut world = World::new();
    (world.replicas.iter_mut()).for_each(|it| it.delay = Duration::from_millis(20));
    let flood: Vec<_> = (0..5000).map(|_| history(&mut world)).collect();
    world.run(100);
    world.client = Client::Connection(2);
    let other = history(&mut world);
    world.run(22);
    assert!(other.reply().is_ok() && flood[4999].waits());
    assert!(world.most_reads_in_flight <= 40);
}

#[test]
fn one_who_reads_a_page_at_a_time_is_never_held_for_a_burst() {
    let mut world = World::new();
    for _ in 0..100 {
        let phone = history(&mut world);
        world.run(1);
        assert!(phone.reply().is_ok());
    }
}

#[test]
fn abandoned_reads_reach_no_replica_and_hold_nothing() {
    let mut world = World::new();
    let reads = world.reads();
    let flood: Vec<_> = (0..5000).map(|_| history(&mut world)).collect();
    world.run(0);
    flood.iter().for_each(Phone::hang_up);
    world.run(10);
    assert!(world.reads() - reads <= 8);
    assert_eq!(world.figures().reads, 0);
}

#[test]
fn a_read_moves_on_from_a_silent_replica_and_waits_out_an_outage() {
    let mut world = World::new();
    world.replicas[1].is_cut = true;
    let phones = [(); 3].map(|()| (history(&mut world), world.run(6)).0);
    world.run(410);
    assert!(phones.iter().all(|it| it.reply().is_ok()));

    world.makes_blocks = false;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
    let early = history(&mut world);
    world.run(5000);
    let (late, reads) = (history(&mut world), world.reads());
    world.run(4000);
    assert!(early.cause() == Cause::Unavailable && late.waits() && world.reads() == reads);
    world.replicas[0].is_cut = false;
    world.run(600);
    assert!(late.reply().is_ok());
}

/// A wallet that has given up learns its outcome by reading its account.
#[test]
fn however_many_reads_come_in_an_outage_none_waits_long_after_it() {
    let mut world = World::new();
    let intent = world.first(1);
    let read = |world: &mut World, connection| {
        world.client = Client::Connection(connection);
        world.call(Call::Account(intent.account()))
    };
    world.makes_blocks = false;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
    world.run(3000);
    let mut flood = Vec::new();
    for _ in 0..10 {
        flood.extend((0..10_000).map(|number| read(&mut world, number % 10)));
        world.run(200);
    }
    let (question, newcomer) = (world.await_outcome(&intent, 0), read(&mut world, 10));
    world.run(1000);
    assert!(question.waits() && newcomer.waits());

    world.makes_blocks = true;
    for replica in &mut world.replicas {
        (replica.is_cut, replica.delay) = (false, Duration::from_millis(20));
    }
    world.run(500);
    let payer = read(&mut world, 0);
    world.run(2000);
    assert!(!payer.waits() && payer.reply().is_ok());
    assert!(question.reply().is_ok() && newcomer.reply().is_ok());
    assert!(flood.iter().all(|it| it.reply().is_ok()));
}

#[test]
fn a_call_that_old_replicas_do_not_know_goes_to_a_new_one_or_is_unavailable_at_once() {
    for upgraded in 0..3 {
        let mut world = World::new();
        (world.replicas.iter_mut()).for_each(|it| it.is_old = true);
        let (reads, early) = (world.reads(), history(&mut world));
        world.run(10);
        assert_eq!(early.cause(), Cause::Unavailable);
        assert_eq!(world.reads() - reads, 3);

        world.replicas[upgraded].is_old = false;
        let late = history(&mut world);
        world.run(10);
        assert!(late.reply().is_ok());
    }
}
