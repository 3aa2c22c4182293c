//! A gateway whose own links to the replicas are cut or narrow.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::FIRST_MIRROR;

use crate::world::{Phone, World};

fn read(world: &mut World) -> Phone {
    world.call(Call::Transactions {
        account: world.first(1).account(),
        block: 1,
        from_nonce: 0,
    })
}

fn cut_replicas(world: &mut World, is_cut: bool) {
    (world.replicas[..3].iter_mut()).for_each(|it| it.is_cut = is_cut);
}

#[test]
fn a_gateway_that_reaches_only_a_mirror_sends_readers_away_until_a_replica_answers() {
    let mut world = World::new();
    world.pool.is_all_in_reach = true;
    world.gateway.set_mirrors(world.now, &[FIRST_MIRROR]);
    world.run(3000);
    cut_replicas(&mut world, true);
    world.run(1000);
    let phone = read(&mut world);
    world.run(1000);
    assert_eq!(phone.cause(), Cause::Unavailable);

    cut_replicas(&mut world, false);
    world.run(1000);
    let phone = read(&mut world);
    world.run(500);
    assert!(phone.reply().is_ok());
}

#[test]
fn a_gateway_that_starts_cut_off_sends_readers_away_until_a_replica_answers() {
    let mut world = World::new();
    world.pool.is_all_in_reach = true;
    cut_replicas(&mut world, true);
    world.restart();
    let phone = read(&mut world);
    world.run(2000);
    assert_eq!(phone.cause(), Cause::Unavailable);

    cut_replicas(&mut world, false);
    world.run(1000);
    let phone = read(&mut world);
    world.run(500);
    assert!(phone.reply().is_ok());
}

#[test]
fn a_gateway_that_starts_in_an_outage_that_all_share_keeps_its_readers() {
    let mut world = World::new();
    world.pool.is_all_in_reach = true;
    world.makes_blocks = false;
    cut_replicas(&mut world, true);
    world.restart();
    let phone = read(&mut world);
    world.run(5000);
    assert!(phone.waits());
}

#[test]
fn a_block_that_takes_long_to_arrive_is_fetched_once() {
    let mut world = World::new();
    let (large, follows) = (world.ledger.height() + 1, world.follows);
    world.large_block = Some((large, Duration::from_secs(5)));
    world.run(5500);
    assert_eq!(world.follows, follows);
    assert!(world.figures().height > Some(large));
}
