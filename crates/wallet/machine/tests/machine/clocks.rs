//! Deadlines when the device's clock is wrong, and links that are slow or down.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal};
use tally_wallet_machine::{Action, Event, Failure, Payment};

use crate::world::{Device, Fate, SECOND, World};

const HOUR_MS: i64 = 3_600_000;

/// A phone that paid once, was closed for three hours, and whose clock has moved since.
fn reopened(world: &mut World, skew_ms: i64) -> Device {
    let mut phone = world.device(0);
    world.pay(&mut phone, "first", world.keys(1).address(), 1);
    world.pass(3 * 3600 * SECOND);
    phone.skew_ms = skew_ms;
    phone.restarted()
}

fn order(world: &World, phone: &mut Device) {
    let action = Action::Pay(Payment::new(world.keys(1).address(), 5));
    world.order_until(phone, "k", action, 20 * SECOND);
}

fn offline(_: &Call) -> Fate {
    Fate::refuse(Refusal::new(Cause::Unavailable, "offline"))
}

#[test]
fn a_wrong_clock_costs_at_most_one_more_call() {
    let years = 20_000 * HOUR_MS;
    for (skew_ms, calls) in [(-HOUR_MS, 2), (-4 * HOUR_MS, 2), (HOUR_MS, 1), (years, 2)] {
        let mut world = World::new();
        let mut phone = reopened(&mut world, skew_ms);
        order(&world, &mut phone);
        world.run(1, &mut [&mut phone]);
        assert!(matches!(phone.outcome("k"), Some(Ok(_))));
        assert_eq!(phone.sent.len(), calls, "{skew_ms}");
        phone = phone.restarted();
        world.pay(&mut phone, "next", world.keys(1).address(), 1);
        let late_by = phone.attempts()[0].intent.deadline() - world.chain.tip().clock_ms;
        assert_eq!((phone.sent.len(), late_by / 1000), (1, 119));
    }
}

#[test]
fn a_deadline_that_was_guessed_too_late_is_cancelled_at_the_give_up_time() {
    let mut world = World::new();
    let mut phone = reopened(&mut world, HOUR_MS);
    phone.spoil_attempts(1, || Fate::Accepted(60 * SECOND));
    let mut others = std::mem::replace(&mut phone.network, Box::new(offline));
    phone.network = Box::new(move |call| match call {
        Call::Outcome { .. } => Fate::Swallow,
        _ => others(call),
    });
    order(&world, &mut phone);
    world.run(20 * 8 + 1, &mut [&mut phone]);
    assert_eq!(phone.outcome("k"), Some(Err(Failure::GaveUp)));
    world.chain.order(phone.attempts()[0].intent.clone());
    world.close(1);
    assert_eq!(world.notes_made(), 1);
}

#[test]
fn no_payment_is_made_after_a_suspend_or_a_restart_past_its_give_up_time() {
    // The clock when it was ordered, whether the network answered then, and the clock afterwards.
    let cases = [0, HOUR_MS].map(|before| [false, true].map(|heard| (before, heard)));
    for (skew_ms, heard) in cases.concat() {
        for (restart, later_skew_ms) in [(false, skew_ms), (true, 0), (true, skew_ms - HOUR_MS)] {
            let mut world = World::new();
            let mut phone = reopened(&mut world, skew_ms);
            phone.network = Box::new(move |call| match call {
                Call::Prove { .. } if heard => Fate::Accepted(60 * SECOND),
                _ => offline(call),
            });
            order(&world, &mut phone);
            world.run(8, &mut [&mut phone]);
            world.pass(3600 * SECOND);
            phone.skew_ms = later_skew_ms;
            if restart {
                phone = phone.restarted();
            }
            phone.network = Box::new(|_| Fate::Deliver);
            world.finish(&mut [&mut phone]);
            let case = (skew_ms, heard, restart, later_skew_ms);
            assert_eq!(phone.outcome("k"), Some(Err(Failure::GaveUp)), "{case:?}");
            assert_eq!(world.notes_made(), 1, "{case:?}");
        }
    }
}

#[test]
fn a_payment_made_offline_goes_out_after_a_restart_only_if_it_is_given_again() {
    let mut world = World::new();
    let mut phone = reopened(&mut world, 0);
    phone.network = Box::new(offline);
    order(&world, &mut phone);
    world.run(8, &mut [&mut phone]);
    let mut phone = phone.restarted();
    phone.sync();
    world.run(8, &mut [&mut phone]);
    assert_eq!(
        (
            phone.submissions(),
            phone.count(|it| matches!(it, Event::Synced))
        ),
        (0, 1)
    );
    world.pay(&mut phone, "k", world.keys(1).address(), 5);
    // It keeps its first give-up time.
    assert!(phone.attempts()[0].intent.deadline() < world.chain.tip().clock_ms + 20_000);
}

#[test]
fn a_tap_late_in_an_outage_keeps_its_whole_patience() {
    let mut world = World::new();
    let mut phone = reopened(&mut world, 0);
    // The chain stands still, so the only header to be had is old.
    world.now += 60 * SECOND;
    phone.sync();
    world.exchange(&mut phone);
    order(&world, &mut phone);
    world.exchange(&mut phone);
    world.chain.close(61 * SECOND, None);
    world.now += SECOND;
    world.run(1, &mut [&mut phone]);
    assert!(matches!(phone.outcome("k"), Some(Ok(_))));
}

#[test]
fn the_last_block_before_an_outage_does_not_put_off_a_verdict_after_it() {
    for unseen_blocks in [0, 1] {
        let mut world = World::new();
        let mut phone = world.device(0);
        phone.wallet.set_alone();
        world.pay(&mut phone, "first", world.keys(1).address(), 1);
        phone.network = Box::new(offline);
        order(&world, &mut phone);
        world.exchange(&mut phone);
        world.close(unseen_blocks);
        // Replicas that return answer from where they stopped, just before they make a block.
        for second in 1..=30 {
            if second == 25 {
                phone.network = Box::new(|_| Fate::Deliver);
            }
            world.now += SECOND;
            world.exchange(&mut phone);
        }
        assert_eq!(phone.outcome("k"), None);
        world.chain.close(30 * SECOND, None);
        world.run(20, &mut [&mut phone]);
        assert_eq!(
            phone.outcome("k"),
            Some(Err(Failure::GaveUp)),
            "{unseen_blocks}"
        );
    }
}

#[test]
fn over_a_round_trip_of_many_seconds_nothing_is_asked_twice() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(50));
    for device in [&mut payer, &mut payee] {
        device.network = Box::new(|call| match call {
            // A full page at 64 kbit/s.
            Call::Notes { .. } => Fate::Late(100 * SECOND),
            _ => Fate::Late(12 * SECOND),
        });
    }
    world.pay(&mut payer, "k", payee.address(), 5);
    payee.claim();
    world.finish(&mut [&mut payee]);
    assert_eq!(
        (payer.sent.len(), payee.sent.len(), payee.balance()),
        (2, 3, 5)
    );
}

#[test]
fn retries_back_off_and_no_two_wallets_keep_step() {
    let mut world = World::new();
    world.chain.interval = Duration::from_millis(10);
    let mut phones = [0, 1].map(|number| world.device(number));
    for phone in &mut phones {
        phone.network = Box::new(offline);
        phone.sync();
    }
    world.run(3000, &mut phones.each_mut());
    let times = phones.map(|it| it.sent.iter().map(|(at, _)| *at).collect::<Vec<_>>());
    assert!((15..30).contains(&times[0].len()), "{}", times[0].len());
    assert!(times[0].iter().filter(|at| times[1].contains(at)).count() < 4);
}

#[test]
fn a_page_that_is_long_on_its_way_does_not_set_the_clock_back() {
    let mut world = World::new();
    let (mut friend, mut payer) = (world.device(0), world.device(50));
    world.pay(&mut friend, "gift", payer.address(), 5);
    payer.network = Box::new(|call| match call {
        Call::Notes { .. } => Fate::Late(100 * SECOND),
        _ => Fate::Late(SECOND),
    });
    world.pay(&mut payer, "k", friend.address(), 5);
    assert!(payer.attempts()[0].intent.deadline() > 118_000);
}
