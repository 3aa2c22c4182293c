//! Holds and mandates.

mod ends;
mod queues;
mod random;
mod ruled;

use std::{sync::Arc, time::Duration};

use tally_api::{Call, Cause, Refusal};
use tally_kernel::{Address, Forbidden};
use tally_wallet_machine::{
    Action, Authorisation, Capture, Event, Failure, HeldNote, Schedule, Wallet, hold_id,
};

use crate::{
    chain::OPENING_BALANCE,
    leaps::leap,
    world::{Device, Fate, SECOND, World},
};

const MINUTE: Duration = Duration::from_secs(60);

pub fn hold(to: Address, amount: u64, schedule: Schedule) -> Action {
    Action::Hold(Authorisation {
        to,
        amount,
        memo: "Room 12".into(),
        schedule,
    })
}

fn capture(held: &HeldNote, amount: u64) -> Action {
    Action::Capture(Capture {
        hold: hold_id(&held.note).unwrap(),
        position: held.position,
        amount,
    })
}

pub fn holds_of(device: &Device) -> Vec<Arc<HeldNote>> {
    device
        .notes()
        .filter(|it| it.note.hold().is_some())
        .cloned()
        .collect()
}

impl World {
    fn balance_after_claim(&mut self, device: &mut Device) -> u64 {
        device.sync();
        device.claim();
        self.finish(&mut [&mut *device]);
        device.balance()
    }

    /// The payee's account is not open yet, and it has tried to claim what it was sent.
    fn with_hold(schedule: Schedule) -> (Self, Device, Device) {
        let mut world = Self::new();
        let (mut payer, mut payee) = (world.device(0), world.device(50));
        world
            .try_order(&mut payer, "hold", hold(payee.address(), 50, schedule))
            .unwrap();
        assert_eq!(world.balance_after_claim(&mut payee), 0);
        (world, payer, payee)
    }
}

#[test]
fn of_50_the_payee_captures_37_and_the_rest_returns_on_every_device() {
    let (mut world, mut guest, mut hotel) = World::with_hold(Schedule::Firm(MINUTE.into()));
    guest.reclaim_all();
    assert_eq!(world.balance_after_claim(&mut guest), OPENING_BALANCE - 50);
    let held = &holds_of(&hotel)[0];
    assert_eq!(
        world.try_order(&mut guest, "mine", capture(held, 0)),
        Err(Failure::HoldEnded)
    );
    world
        .try_order(&mut hotel, "bill", capture(held, 37))
        .unwrap();
    assert_eq!(
        world.try_order(&mut hotel, "more", capture(held, 1)),
        Err(Failure::HoldEnded)
    );
    assert_eq!(world.balance_after_claim(&mut guest), OPENING_BALANCE - 37);
    for (number, balance) in [(0, OPENING_BALANCE - 37), (50, 37)] {
        let restored = world.restore(number);
        assert_eq!((restored.balance(), restored.notes().count()), (balance, 0));
    }
}

#[test]
fn a_device_that_watches_reads_another_devices_capture() {
    for listen in [Wallet::set_watching, Wallet::set_listening] {
        let (mut world, _, mut desk) = World::with_hold(Schedule::Firm(MINUTE.into()));
        let (mut server, action) = (world.restore(50), capture(&holds_of(&desk)[0], 37));
        listen(&mut server, true);
        world.run(20, &mut [&mut server]);
        world.try_order(&mut desk, "bill", action).unwrap();
        world.run(20, &mut [&mut server]);
        assert_eq!(server.balance(), 37);
    }
}

#[test]
fn an_expired_hold_pays_for_its_senders_next_payment() {
    let (mut world, guest, mut hotel) = World::with_hold(Schedule::Firm(MINUTE.into()));
    let (mut guest, held) = (guest.restarted(), &holds_of(&hotel)[0]);
    world.pass(MINUTE);
    world.pay(&mut guest, "all", hotel.address(), OPENING_BALANCE);
    assert_eq!(guest.attempts().len(), 1);
    assert_eq!(
        world.try_order(&mut hotel, "late", capture(held, 37)),
        Err(Failure::HoldEnded)
    );
    assert_eq!(hotel.count(|it| matches!(it, Event::HoldExpired(_))), 1);
}

#[test]
fn a_capture_that_is_kept_back_past_the_expiry_never_commits() {
    let (mut world, mut guest, mut hotel) = World::with_hold(Schedule::Firm((2 * SECOND).into()));
    let action = capture(&holds_of(&hotel)[0], 50);
    hotel.spoil_attempts(1, || Fate::Swallow);
    world.order(&mut hotel, "bill", action);
    world.exchange(&mut hotel);
    world.pass(2 * SECOND);
    world.chain.order(hotel.attempts()[0].intent.clone());
    world.close(1);
    assert_eq!(world.balance_after_claim(&mut guest), OPENING_BALANCE);
}

#[test]
fn a_payment_that_was_built_on_a_new_accounts_capture_ends_when_the_capture_expires() {
    let (mut world, guest, mut hotel) = World::with_hold(Schedule::Firm((2 * SECOND).into()));
    let action = capture(&holds_of(&hotel)[0], 50);
    world.chain.pool_wait = Some(SECOND);
    world.order(&mut hotel, "bill", action);
    world.tap(&mut hotel, "tip", guest.address(), 5);
    world.run(8, &mut [&mut hotel]);
    assert_eq!((hotel.attempts().len(), hotel.outcome("tip")), (2, None));
    world.run(32, &mut [&mut hotel]);
    assert_eq!(
        ["bill", "tip"].map(|it| hotel.outcome(it)),
        [Failure::Withdrawn, Failure::Unfunded].map(|it| Some(Err(it)))
    );
    for attempt in hotel.attempts() {
        world.chain.order(attempt.intent.clone());
    }
    world.close(1);
    assert_eq!(world.notes_made(), 1);
}

#[test]
fn a_hold_that_the_pool_cannot_read_is_refused_and_holds_up_no_payment() {
    let mut world = World::new();
    let (mut guest, hotel) = (world.device(0), world.keys(1).address());
    let room = hold(hotel, 50, Schedule::Firm(MINUTE.into()));
    let unreadable = || Fate::refuse(Refusal::new(Cause::BadWitness, "it does not open"));
    guest.spoil_attempts(2, unreadable);
    world.order(&mut guest, "room", room.clone());
    world.tap(&mut guest, "coffee", hotel, 3);
    world.run(24, &mut [&mut guest]);
    assert_eq!(
        guest.outcome("room"),
        Some(Err(Failure::Forbidden(Forbidden::Unprovable)))
    );
    assert_eq!(guest.balance(), OPENING_BALANCE - 3);

    // Its key is unused, and one refusal alone may be a lie.
    guest.events.clear();
    guest.spoil_attempts(1, unreadable);
    world.try_order(&mut guest, "room", room).unwrap();
}

#[test]
fn a_chain_of_holds_that_is_refused_as_a_whole_is_tried_again() {
    let mut world = World::new();
    let (mut guest, hotel) = (world.device(0), world.keys(1).address());
    guest.spoil_attempts(2, || Fate::Swallow);
    for name in ["first", "second"] {
        let room = hold(hotel, 50, Schedule::Firm(MINUTE.into()));
        world.order(&mut guest, name, room);
        world.exchange(&mut guest);
    }
    let after = guest.next_call();
    for call in [after - 1, after - 2] {
        let refusal = Refusal::new(Cause::BadWitness, "the rulebook has changed");
        guest.handle_reply(world.now, &world.headers, call, Err(refusal));
    }
    world.run(32, &mut [&mut guest]);
    assert_eq!(guest.balance(), OPENING_BALANCE - 100);
}

#[test]
fn a_hold_outlasts_a_leap() {
    let (mut world, mut guest, mut hotel) = World::with_hold(Schedule::Firm(MINUTE.into()));
    leap(&mut world, SECOND);
    assert_eq!(world.balance_after_claim(&mut guest), OPENING_BALANCE - 50);
    let action = capture(&holds_of(&hotel)[0], 50);
    world.try_order(&mut hotel, "bill", action).unwrap();
}

#[test]
fn a_mandate_allows_one_charge_a_period_and_a_cancel_gives_back_the_others() {
    let (mut world, mut member, mut gym) = World::with_hold(Schedule::Mandate(MINUTE.into(), 4));
    let periods = holds_of(&gym);
    world
        .try_order(&mut gym, "first", capture(&periods[0], 50))
        .unwrap();
    assert!(
        world
            .try_order(&mut gym, "early", capture(&periods[1], 50))
            .is_err()
    );
    world.pass(MINUTE);
    world.balance_after_claim(&mut gym);
    world
        .try_order(&mut gym, "second", capture(&periods[1], 20))
        .unwrap();

    // The member's device knows of neither charge.
    for (number, period) in periods.iter().enumerate() {
        world.order(&mut member, &number.to_string(), capture(period, 0));
    }
    world.finish(&mut [&mut member]);
    assert_eq!(
        ["0", "1", "2", "3"].map(|it| member.outcome(it).unwrap().is_ok()),
        [false, false, true, true]
    );
    assert_eq!(world.balance_after_claim(&mut member), OPENING_BALANCE - 70);
}

#[test]
fn a_biller_charges_1024_mandates_a_transaction_and_a_cancel_spoils_only_its_own() {
    let mut world = World::new();
    let (mut members, mut gym) = (world.device(0), world.device(1));
    for number in 0..1100 {
        let schedule = Schedule::Mandate((600 * MINUTE).into(), 1);
        world.order(
            &mut members,
            &number.to_string(),
            hold(gym.address(), 9, schedule),
        );
    }
    world.finish(&mut [&mut members]);
    assert_eq!(members.attempts().len(), 2);
    world.balance_after_claim(&mut gym);
    assert!(
        !gym.calls()
            .iter()
            .any(|it| matches!(it, Call::Nullifiers(_)))
    );
    let mandates = holds_of(&gym);
    world
        .try_order(&mut members, "cancel", capture(&mandates[7], 0))
        .unwrap();
    for (number, mandate) in mandates.iter().enumerate() {
        world.order(&mut gym, &number.to_string(), capture(mandate, 2));
    }
    world.finish(&mut [&mut gym]);
    assert_eq!(gym.outcome("7"), Some(Err(Failure::HoldEnded)));
    assert_eq!(gym.balance(), OPENING_BALANCE + 2 * 1099);
    let charging = world
        .chain
        .committed()
        .filter(|it| it.account() == gym.account() && !it.moves_nothing());
    assert_eq!(charging.count(), 2);
}
