//! How a hold or a charge ends when it meets a fault or a rival.

use tally_wallet_machine::{Capture, Failure, Schedule, hold_id};

use super::{MINUTE, capture, hold, holds_of};
use crate::world::{BLOCK, Fate, GIVE_UP, SECOND, World, key};

#[test]
fn a_row_of_a_run_that_gives_up_leaves_its_key_unused() {
    let (mut world, mut member, mut gym) =
        World::with_hold(Schedule::Mandate((60 * MINUTE).into(), 1));
    world.pay(&mut member, "gift", gym.address(), 1);
    world.balance_after_claim(&mut gym);
    let period = &holds_of(&gym)[0];
    let row = Capture::key_in_run("may", &hold_id(&period.note).unwrap());
    gym.spoil_attempts(1, || Fate::Swallow);
    world.order(&mut gym, &row, capture(period, 25));
    world.exchange(&mut gym);

    let mut gym = gym.restarted();
    world.pass(GIVE_UP);
    world.finish(&mut [&mut gym]);
    assert_eq!(gym.outcome(&row), Some(Err(Failure::Withdrawn)));
    assert!(gym.store.voided.is_empty());
    world
        .try_order(&mut gym, &row, capture(period, 25))
        .unwrap();
}

#[test]
fn a_first_charge_that_a_cancel_spoils_ends_at_once() {
    let (mut world, mut member, mut gym) =
        World::with_hold(Schedule::Mandate((60 * MINUTE).into(), 1));
    let period = &holds_of(&gym)[0];
    world
        .try_order(&mut member, "cancel", capture(period, 0))
        .unwrap();
    world.order(&mut gym, "may", capture(period, 25));
    world.run(16, &mut [&mut gym]);
    assert_eq!(
        (gym.submissions(), gym.outcome("may")),
        (1, Some(Err(Failure::Withdrawn)))
    );
}

#[test]
fn a_charge_that_another_device_made_in_the_next_period_is_a_repeat() {
    for (amount, expected) in [(25, Ok(())), (24, Err(Failure::KeyReused))] {
        let (mut world, _, mut first) = World::with_hold(Schedule::Mandate(MINUTE.into(), 2));
        let (periods, mut second) = (holds_of(&first), world.restore(50));
        first.spoil_attempts(1, || Fate::Swallow);
        world.order(&mut first, "may", capture(&periods[0], 25));
        world.exchange(&mut first);
        world.pass(MINUTE);
        world.balance_after_claim(&mut second);
        world
            .try_order(&mut second, "may", capture(&periods[1], amount))
            .unwrap();
        first.break_connection(world.now);
        world.finish(&mut [&mut first]);
        assert_eq!(first.outcome("may").unwrap().map(drop), expected);
    }
}

#[test]
fn a_hold_that_is_built_on_the_last_block_before_an_outage_keeps_its_life() {
    for life_s in [30, 3600] {
        let mut world = World::new();
        let (mut guest, hotel) = (world.device(0), world.keys(1).address());
        world.close(8);
        world.now += 35 * SECOND;
        world.order(
            &mut guest,
            "room",
            hold(hotel, 50, Schedule::Firm((life_s * SECOND).into())),
        );
        world.exchange(&mut guest);
        world.chain.close(35 * SECOND, None);
        world.finish(&mut [&mut guest]);
        let left_ms = holds_of(&guest)[0].note.hold().unwrap().expires_ms as i64
            - world.chain.tip().clock_ms as i64;
        assert!(left_ms > (i64::from(life_s) - 3) * 1000, "{left_ms} ms");
    }
}

#[test]
fn a_hold_that_is_shorter_than_the_way_to_a_block_lets_payments_pass() {
    let mut world = World::new();
    let (mut guest, hotel) = (world.device(0), world.keys(1).address());
    world.pay(&mut guest, "first", hotel, 1);
    let payments = ["with it", "after it", "much later"];
    for name in ["room", "car"] {
        let short = hold(hotel, 50, Schedule::Firm(SECOND.into()));
        world.order(&mut guest, name, short);
    }
    // Each step outlasts the holds, so no attempt with one can commit.
    for step in 0..20 {
        if let Some(place) = [0, 1, 8].iter().position(|it| *it == step) {
            world.tap(&mut guest, payments[place], hotel, 5);
        }
        world.exchange(&mut guest);
        world.pass(2 * SECOND);
    }
    for name in payments {
        assert!(matches!(guest.outcome(name), Some(Ok(_))), "{name}");
    }
    assert_eq!(guest.outcome("room"), None);
    world.finish(&mut [&mut guest]);
    assert_eq!(holds_of(&guest).len(), 2);
}

#[test]
fn a_first_charge_that_is_cancelled_as_its_period_ends_is_not_given_again() {
    let (mut world, mut member, mut gym) =
        World::with_hold(Schedule::Mandate((60 * MINUTE).into(), 2));
    let period = &holds_of(&gym)[0];
    world
        .try_order(&mut member, "cancel", capture(period, 0))
        .unwrap();
    gym.network = Box::new(|_| Fate::Late(2 * BLOCK));
    world.order(&mut gym, "may", capture(period, 25));
    while gym.stopped_by(&key("may")).is_none() {
        world.run(1, &mut [&mut gym]);
    }
    assert!(gym.cancel(&key("may")));
    world.finish(&mut [&mut gym]);
    assert_eq!(gym.outcome("may"), Some(Err(Failure::Unfunded)));
}
