//! Servers whose disks hang, or whose disks or links are slow, while their probes are prompt.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::{Client, FIRST_MIRROR, ReadKind};

use crate::world::{Phone, World};

const FOR_EVER: Duration = Duration::from_secs(3600);

fn histories(world: &mut World, count: u64) -> Vec<Phone> {
    let ask = |connection| {
        world.client = Client::Connection(connection);
        let phone = world.call(Call::Transactions {
            account: world.first(1).account(),
            block: 1,
            from_nonce: 0,
        });
        world.run(3);
        phone
    };
    (0..count).map(ask).collect()
}

fn are_answered(phones: &[Phone]) -> bool {
    phones.iter().all(|it| !it.waits() && it.reply().is_ok())
}

fn set_disks(world: &mut World, time: Duration) {
    (world.replicas.iter_mut()).for_each(|it| it.disk_time = time);
}

#[test]
fn reads_leave_a_server_whose_disk_hangs_and_go_back_once_it_is_well() {
    for hung in [0, FIRST_MIRROR] {
        let mut world = World::new();
        let mirrors = Vec::from_iter((hung == FIRST_MIRROR).then_some(hung));
        world.gateway.set_mirrors(world.now, &mirrors);
        world.run(3000);
        world.replicas[hung].disk_time = FOR_EVER;
        let first = histories(&mut world, 400);
        world.run(2500);
        assert!(are_answered(&first), "{hung}");
        let later = histories(&mut world, 100);
        assert!(are_answered(&later), "{hung}");

        world.replicas[hung].disk_time = Duration::ZERO;
        world.run(11_000);
        world.replicas[hung].reads = 0;
        assert!(are_answered(&histories(&mut world, 100)));
        assert!(world.replicas[hung].reads > 10);
    }
}

#[test]
fn a_read_that_every_server_sits_on_is_refused_and_frees_its_room() {
    let mut world = World::new();
    set_disks(&mut world, FOR_EVER);
    let stuck = histories(&mut world, 200);
    world.run(10_000);
    assert!(stuck.iter().all(|it| it.cause() == Cause::Overloaded));
    assert_eq!(world.figures().reads, 0);
    set_disks(&mut world, Duration::ZERO);
    assert!(are_answered(&histories(&mut world, 10)));
}

#[test]
fn a_read_that_is_slow_everywhere_is_begun_only_twice() {
    let mut world = World::new();
    set_disks(&mut world, Duration::from_secs(5));
    let (before, slow) = (world.reads(), histories(&mut world, 1));
    world.run(7200);
    assert!(are_answered(&slow));
    assert_eq!(world.reads() - before, 2);
}

#[test]
fn no_read_is_taken_from_a_long_queue_that_moves_or_for_a_pause_of_the_gateway() {
    let mut world = World::new();
    world.read_time = Duration::from_millis(100);
    let (before, queued) = (world.reads(), histories(&mut world, 60));
    world.run(6100);
    assert!(are_answered(&queued));

    world.read_time = Duration::ZERO;
    set_disks(&mut world, Duration::from_millis(3500));
    let paused = histories(&mut world, 1);
    world.freeze(3000);
    world.run(600);
    assert!(are_answered(&paused));
    assert_eq!(world.reads() - before, 61);
}

#[test]
fn a_read_whose_answer_is_arriving_is_begun_only_twice_however_long_that_takes() {
    for (disk_ms, page_ms) in [(0, 5000), (1800, 5000), (0, 30_000)] {
        let mut world = World::new();
        set_disks(&mut world, Duration::from_millis(disk_ms));
        (world.replicas.iter_mut()).for_each(|it| it.page_time = Duration::from_millis(page_ms));
        let (before, slow) = (world.reads(), histories(&mut world, 1));
        world.run(2500 + disk_ms + page_ms);
        assert!(are_answered(&slow), "{disk_ms} and {page_ms} ms");
        assert_eq!(world.reads() - before, 2);
    }
}

#[test]
fn only_a_second_try_waits_for_answers_that_arrive_and_only_on_its_own_connection() {
    let mut world = World::new();
    set_disks(&mut world, FOR_EVER);
    let run_beside = |world: &mut World, kind, ticks| {
        for _ in 0..ticks {
            (0..3).for_each(|replica| world.gateway.handle_read_bytes(replica, kind));
            world.run(100);
        }
    };
    let (before, stuck) = (world.reads(), histories(&mut world, 1));
    run_beside(&mut world, ReadKind::Paged, 25);
    assert_eq!(world.reads() - before, 2);
    run_beside(&mut world, ReadKind::Paged, 100);
    assert!(stuck[0].waits());
    run_beside(&mut world, ReadKind::Small, 25);
    assert!(stuck[0].cause() == Cause::Overloaded);
}

#[test]
fn a_read_that_trickles_leaves_a_server_that_is_far_slower_than_the_rest() {
    for slow in [0, FIRST_MIRROR] {
        let mut world = World::new();
        let mirrors = Vec::from_iter((slow == FIRST_MIRROR).then_some(slow));
        world.gateway.set_mirrors(world.now, &mirrors);
        world.run(3000);
        world.replicas[slow].page_time = Duration::from_secs(30);
        let reads = histories(&mut world, 100);
        assert!(!are_answered(&reads), "{slow}");
        world.run(2500);
        assert!(are_answered(&reads), "{slow}");
    }
}
