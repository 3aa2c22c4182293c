//! Batches and reads on one link of a fixed rate. No slowness may add work, and reads get what is left.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::{Client, FIRST_MIRROR};

use crate::world::{MS, Phone, World};

/// What so many payments and reads a second met with, from 20 connections.
#[derive(Default)]
struct Load {
    payers: Vec<(Phone, u64)>,
    longest_wait_ms: u64,
    payments: usize,
    readers: Vec<Phone>,
}

impl Load {
    fn offer(&mut self, world: &mut World, [payments, reads]: [u32; 2], ms: u64) {
        for _ in 0..ms / 10 {
            let now = world.clock_ms();
            world.client = Client::Connection(now / 10 % 20);
            for number in 0..payments / 100 {
                let intent = world.first(now as u32 * 1000 + number);
                self.payers.push((world.submit(&intent), now));
                self.payments += 1;
            }
            let read = |_| world.call(Call::Header { block: Some(1) });
            self.readers.extend((0..reads / 100).map(read));
            world.run(10);
            self.payers.retain(|it| it.0.waits());
            let oldest = self.payers.first().map_or(now, |it| it.1);
            self.longest_wait_ms = self.longest_wait_ms.max(now - oldest);
        }
    }
}

fn on_a_link(bytes_per_second: u32) -> World {
    let mut world = World::new();
    (world.link.bytes_per_second, world.others_delay_ms) = (Some(bytes_per_second), None);
    world
}

#[test]
fn a_backlog_crosses_a_narrow_link_once() {
    let (mut world, mut load) = (on_a_link(50_000), Load::default());
    load.offer(&mut world, [100_000, 0], 10);
    load.offer(&mut world, [0, 0], 30_000);
    assert!(load.longest_wait_ms > 4000, "{}", load.longest_wait_ms);
    assert_eq!(world.ledger.logged as u64, world.figures().folded);
    assert!(load.payers.is_empty());
}

#[test]
fn a_batch_that_the_leader_has_taken_is_not_sent_again_while_its_probes_are_late() {
    let mut world = World::new();
    world.quorum_time = Duration::from_secs(6);
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.run(100);
    world.replicas[0].delay = 300 * MS;
    world.run(7000);
    world.receipt(&phone, &intent);
    world.run(7000);
    assert_eq!(world.ledger.logged, 1);
}

#[test]
fn a_leader_that_has_taken_a_batch_is_left_once_it_is_out_of_reach() {
    let mut world = World::new();
    world.quorum_time = Duration::from_secs(6);
    world.submit(&world.first(1));
    world.run(100);
    world.replicas[0].is_cut = true;
    world.run(700);
    assert_ne!(world.figures().offers_to, Some(0));
}

#[test]
fn reads_that_flee_from_the_mirrors_leave_the_log_its_room() {
    let (mut world, mut load) = (on_a_link(2_000_000), Load::default());
    world.gateway.set_mirrors(world.now, &[FIRST_MIRROR]);
    world.run(3000);
    load.offer(&mut world, [200, 6000], 2000);
    assert!(load.longest_wait_ms < 200);

    world.replicas[FIRST_MIRROR].is_cut = true;
    load.offer(&mut world, [200, 6000], 4000);
    assert!(load.longest_wait_ms < 2500, "{}", load.longest_wait_ms);
    load.longest_wait_ms = 0;
    let (reads, refused) = (world.reads(), world.reads_refused);
    load.offer(&mut world, [200, 6000], 10_000);
    assert!(load.longest_wait_ms < 700, "{}", load.longest_wait_ms);
    let refused = world.reads_refused - refused;
    let answered = world.reads() - reads - refused;
    assert!(
        answered > 16_000 && refused < answered / 5,
        "{answered}, {refused}"
    );

    world.replicas[FIRST_MIRROR].is_cut = false;
    load.offer(&mut world, [200, 6000], 4000);
    load.readers.clear();
    load.offer(&mut world, [200, 6000], 1000);
    assert!(load.readers.iter().all(|it| it.reply().is_ok()));
    assert_eq!(world.ledger.logged, load.payments);
}

#[test]
fn payers_reads_keep_their_pace_beside_a_flood_that_the_replicas_refuse() {
    let (mut world, mut load) = (on_a_link(1_000_000), Load::default());
    // A full pool makes them payers whose reads matter.
    world.pool.wait = Duration::from_secs(30);
    load.offer(&mut world, [0, 6000], 3000);
    let payments = Vec::from_iter((0..2000).map(|it| world.first(it)));
    payments.iter().for_each(|it| _ = world.prove(it));
    let mut payers = Vec::new();
    for some in payments.chunks(5) {
        payers.extend(
            some.iter()
                .map(|it| world.call(Call::Account(it.account()))),
        );
        load.offer(&mut world, [0, 6000], 10);
    }
    load.offer(&mut world, [0, 6000], 1500);
    assert!(world.reads_refused > 0 && load.readers.iter().any(Phone::waits));
    assert!(payers.iter().all(|it| !it.waits() && it.reply().is_ok()));
}

#[test]
fn a_long_way_that_holds_up_no_payment_narrows_no_window() {
    let (mut world, mut load) = (World::new(), Load::default());
    world.others_delay_ms = None;
    (world.replicas.iter_mut()).for_each(|it| it.delay = 150 * MS);
    load.offer(&mut world, [200, 10_000], 3000);
    load.offer(&mut world, [200, 0], 200);
    assert!(load.readers.iter().all(|it| !it.waits()));
}

#[test]
fn a_silent_store_holds_up_only_the_reads_that_need_it() {
    let mut world = World::new();
    (world.replicas.iter_mut()).for_each(|it| it.silent_before = 10);
    let history = |world: &mut World, connection, block| {
        world.client = Client::Connection(connection);
        world.call(Call::Transactions {
            account: world.first(1).account(),
            block,
            from_nonce: 0,
        })
    };
    let old = Vec::from_iter((0..600).map(|it| history(&mut world, it, 1)));
    world.run(100);
    for _ in 0..11 {
        let new = history(&mut world, 0, 10);
        world.run(5);
        assert!(new.reply().is_ok());
        world.run(995);
    }
    assert!(old.iter().all(|it| it.cause() == Cause::Unavailable));
}

#[test]
fn a_large_block_that_slows_whoever_sends_it_is_begun_only_twice() {
    let mut world = World::new();
    let (large, follows) = (world.ledger.height() + 1, world.follows);
    world.large_block = Some((large, Duration::from_secs(5)));
    while world.figures().height < Some(large) {
        let source = world.figures().feed_from;
        for (index, replica) in world.replicas.iter_mut().enumerate() {
            replica.delay = 100 * MS * u32::from(Some(index) == source);
        }
        assert!(world.follows <= follows + 1);
        world.run(10);
    }
}

#[test]
fn reads_leave_a_mirror_the_room_to_catch_up_and_then_go_back_to_it() {
    let (mut world, mut load) = (on_a_link(2_000_000), Load::default());
    world.gateway.set_mirrors(world.now, &[FIRST_MIRROR]);
    world.replicas[FIRST_MIRROR].stuck_at = Some(world.ledger.height());
    load.offer(&mut world, [200, 6000], 3000);
    // Its blocks come over the same link, and not while that is full.
    for _ in 0..800 {
        let (is_full, height) = (
            world.link.delay(world.now) >= 50 * MS,
            world.ledger.height(),
        );
        let stuck_at = &mut world.replicas[FIRST_MIRROR].stuck_at;
        *stuck_at = is_full.then(|| stuck_at.unwrap_or(height));
        load.offer(&mut world, [200, 6000], 10);
    }
    assert!(world.figures().reads < 100, "{}", world.figures().reads);
}

#[test]
fn reads_keep_the_link_from_filling_while_a_mirror_or_a_follower_is_behind() {
    for behind in [FIRST_MIRROR, 2] {
        let (mut world, mut load) = (on_a_link(2_000_000), Load::default());
        if behind == FIRST_MIRROR {
            world.gateway.set_mirrors(world.now, &[FIRST_MIRROR]);
        }
        world.replicas[behind].stuck_at = Some(world.ledger.height());
        load.offer(&mut world, [200, 6000], 4000);
        let is_full = |_: &u32| {
            load.offer(&mut world, [200, 6000], 10);
            world.link.delay(world.now) >= 50 * MS
        };
        let full_percent = (0..2000).filter(is_full).count() / 20;
        assert!(full_percent < 20, "{behind}: {full_percent}%");
    }
}
