//! The voids of an outage's expired payments all come at once.

use tally_timing::PROOF;

use crate::world::World;
use crate::{p99, secs};

const PROVERS: u64 = 20;
/// Proofs a second.
const POOL: u32 = PROVERS as u32 * 20;
/// No payment of these tests has an account from here on.
const IDLE_ACCOUNTS: u64 = 1 << 30;

fn busy(percent: u32) -> World {
    let mut world = World::new(2, PROVERS);
    world.run(secs(2));
    world.rate = POOL * percent / 100;
    world.run(secs(3));
    world
}

fn send_voids(world: &mut World, count: u32) {
    (0..count).for_each(|it| world.void(IDLE_ACCOUNTS + u64::from(it), 1));
}

#[test]
fn twenty_seconds_of_voids_delay_no_payment_and_are_proved_within_a_minute() {
    let mut world = busy(50);
    send_voids(&mut world, 20 * POOL);
    world.run(secs(55));
    let worst = (5..58).map(|at| p99(&world, at..at + 1)).max().unwrap();
    println!(
        "p99 {worst:?}, last void at {:?}",
        world.voids_proved.values().max()
    );
    assert!(worst < 2 * PROOF + PROOF / 4, "{worst:?}");
    assert_eq!(world.voids_proved.len() as u32, 20 * POOL);
}

#[test]
fn voids_get_no_proof_while_payments_fill_the_pool_and_all_are_proved_after() {
    let mut world = busy(150);
    send_voids(&mut world, POOL);
    world.run(secs(70));
    assert_eq!(world.voids_proved.len(), 0);
    // The payments of 37 s are still queued, and the voids come back after a pause of up to 30 s.
    world.rate = 0;
    world.run(secs(37 + 30));
    assert_eq!(world.voids_proved.len() as u32, POOL);
}

#[test]
fn a_void_on_which_a_payment_is_built_waits_as_that_payment() {
    let mut world = busy(120);
    let payer = world.waits.len() as u64 + 2 * u64::from(world.rate);
    world.void(payer, 0);
    world.void(IDLE_ACCOUNTS, 1);
    world.run(secs(2));
    assert!(world.voids_proved.is_empty());
    world.run(secs(2));
    let (sent, wait) = world.waits[payer as usize];
    assert!(world.voids_proved[&payer] <= sent + wait.unwrap() + PROOF);
    assert_eq!(world.voids_proved.len(), 1);
}

#[test]
fn a_cancel_passes_its_queued_payment() {
    let mut world = busy(300);
    send_voids(&mut world, 10 * POOL);
    let payer = world.waits.len() - 1;
    world.run(secs(1));
    world.void(payer as u64, 1);
    world.run(secs(10));
    let (sent, wait) = world.waits[payer];
    assert!(world.voids_proved[&(payer as u64)] < sent + wait.unwrap());
}

#[test]
fn the_cancel_of_a_payment_that_was_just_withdrawn_waits_as_a_payment() {
    let mut world = busy(150);
    send_voids(&mut world, 10 * POOL);
    let payer = world.waits.len() as u64 - 1;
    world.withdraw(payer);
    world.run(PROOF);
    world.void(payer, 1);
    world.run(secs(3));
    assert!(world.voids_proved.contains_key(&payer));
}
