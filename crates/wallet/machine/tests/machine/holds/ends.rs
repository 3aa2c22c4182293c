//! How a hold or a charge ends when it meets a fault or a rival.

use tally_wallet_machine::{Capture, Failure, Schedule, hold_id};

use super::{MINUTE, capture, holds_of};
use crate::world::{Fate, GIVE_UP, World};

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
