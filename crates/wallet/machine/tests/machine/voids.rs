//! What one device of an account does to the others: it voids keys, and leaves them room.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal};
use tally_wallet_machine::{Action, Event, Failure, MAX_KEY_BYTES, Payment};

use crate::{
    chain::OPENING_BALANCE,
    world::{BLOCK, Device, Fate, GIVE_UP, SECOND, World, is_attempt, key},
};

#[test]
fn a_key_that_one_device_has_ended_is_not_paid_by_another_that_was_closed() {
    for (cancels, phone_restarts_twice) in [(true, false), (false, false), (true, true)] {
        let mut world = World::new();
        let (mut phone, mut tablet) = (world.device(0), world.device(0));
        let rent = Action::Pay(Payment::new(world.keys(1).address(), 5));
        phone.sync();
        world.finish(&mut [&mut phone]);
        world.chain.pool_wait = Some(30 * SECOND);
        world.order(&mut phone, "rent", rent.clone());
        world.order_until(&mut tablet, "rent", rent, 2 * SECOND);
        world.run(4, &mut [&mut phone, &mut tablet]);
        assert!(!cancels || tablet.cancel(&key("rent")));
        world.run(40, &mut [&mut tablet]);
        assert_eq!(
            tablet.outcome("rent"),
            None,
            "the phone's attempt is at large"
        );

        world.chain.held.reverse();
        world.chain.pool_wait = None;
        world.finish(&mut [&mut tablet]);
        assert!(matches!(tablet.outcome("rent"), Some(Err(_))));
        let mut phone = phone.restarted();
        if phone_restarts_twice {
            let mut readings = 0;
            phone.network = Box::new(move |call| {
                readings += usize::from(matches!(call, Call::Account(_)));
                if readings > 1 {
                    Fate::Swallow
                } else {
                    Fate::Deliver
                }
            });
            world.run(4, &mut [&mut phone]);
            phone = phone.restarted();
        }
        world.finish(&mut [&mut phone]);
        assert!(matches!(phone.outcome("rent"), Some(Err(_))));
        assert_eq!((world.notes_made(), phone.balance()), (0, OPENING_BALANCE));
    }
}

#[test]
fn an_overdraft_is_void_on_every_device_and_a_new_try_is_found_by_all() {
    let mut world = World::new();
    let [mut phone, mut tablet, mut laptop] = [0; 3].map(|it| world.device(it));
    let (mut friend, amount) = (world.device(1), OPENING_BALANCE + 1);
    world.tap(&mut phone, "k", friend.address(), amount);
    world.finish(&mut [&mut phone]);
    world.pay(&mut friend, "top-up", phone.address(), 9);
    world.tap(&mut tablet, "k", friend.address(), amount);
    world.finish(&mut [&mut tablet]);
    assert_eq!(phone.outcome("k"), Some(Err(Failure::Overdraft)));
    assert_eq!(tablet.outcome("k"), Some(Err(Failure::Voided)));

    tablet.events.clear();
    let note = world.pay(&mut tablet, "k", friend.address(), amount);
    assert_eq!(world.pay(&mut laptop, "k", friend.address(), amount), note);
}

#[test]
fn many_long_keys_are_voided_in_records_that_the_ledger_takes() {
    let mut world = World::new();
    let (mut phone, to) = (world.device(0), world.keys(1).address());
    for n in 0..300 {
        world.tap(
            &mut phone,
            &format!("{n:0MAX_KEY_BYTES$}"),
            to,
            2 * OPENING_BALANCE,
        );
    }
    world.tap(&mut phone, "small", to, 1);
    world.finish(&mut [&mut phone]);
    assert_eq!(phone.count(|it| matches!(it, Event::Failed { .. })), 300);
    assert_eq!(
        (world.restore(0).store.voided.len(), world.notes_made()),
        (300, 1)
    );
}

#[test]
fn a_device_that_is_alone_fails_an_order_with_no_transaction() {
    let mut world = World::new();
    let mut phone = world.device(0);
    phone.set_alone();
    world.tap(
        &mut phone,
        "k",
        world.keys(1).address(),
        OPENING_BALANCE + 1,
    );
    world.finish(&mut [&mut phone]);
    assert_eq!(
        (phone.outcome("k"), phone.submissions()),
        (Some(Err(Failure::Overdraft)), 0)
    );
}

#[test]
fn a_payment_gets_past_a_device_that_claims_a_stream_of_notes() {
    let mut world = World::new();
    let (mut till, mut office, mut crowd) = (world.device(0), world.device(0), world.device(1));
    till.set_watching(true);
    office.network = Box::new(|_| Fate::Late(BLOCK));
    let mut waits = Vec::new();
    for block in 0..900 {
        world.tap(&mut crowd, &block.to_string(), till.address(), 1);
        let name = format!("bill {}", waits.len());
        if block > 8 && office.outcome(&name).is_some() {
            assert!(matches!(office.outcome(&name), Some(Ok(_))));
            waits.push(block);
        } else if block > 8 {
            world.tap(&mut office, &name, world.keys(2).address(), 1);
        }
        world.run(1, &mut [&mut crowd, &mut till, &mut office]);
    }
    let seconds = |blocks: u32| (BLOCK * blocks).as_secs();
    assert!(seconds(waits[0]) <= 5, "{waits:?}");
    assert!(waits.windows(2).all(|it| seconds(it[1] - it[0]) <= 6) && waits.len() > 10);
    world.finish(&mut [&mut crowd, &mut office, &mut till]);
    world.run(20, &mut [&mut till]);
    assert_eq!(till.notes().count(), 0);
}

/// Whether a phone with that round trip pays within `patience` of the block `start`, while its till claims in every block.
fn gets_a_turn(round_trip: Duration, start: u32, patience: Duration) -> bool {
    let mut world = World::new();
    let (mut till, mut phone, mut crowd) = (world.device(0), world.device(0), world.device(1));
    till.set_watching(true);
    phone.network = Box::new(move |_| Fate::Late(round_trip));
    for block in 0..start + patience.div_duration_f64(BLOCK) as u32 {
        world.tap(&mut crowd, &block.to_string(), till.address(), 1);
        if block == start {
            world.tap(&mut phone, "k", world.keys(2).address(), 1);
        }
        world.run(1, &mut [&mut crowd, &mut till, &mut phone]);
        if let Some(outcome) = phone.outcome("k") {
            return outcome.is_ok();
        }
    }
    false
}

#[test]
fn a_phone_on_a_poor_link_gets_past_a_device_that_claims_a_stream_of_notes() {
    assert!(gets_a_turn(SECOND, 8, GIVE_UP));
    for start in [9, 16, 23, 30, 37] {
        assert!(gets_a_turn(SECOND / 2, start, 16 * SECOND), "{start}");
    }
}

#[test]
fn a_phone_on_the_slowest_link_gets_past_a_device_that_claims_a_stream_of_notes() {
    assert!(gets_a_turn(3 * SECOND, 8, GIVE_UP), "it starves");
}

#[test]
fn a_recipient_has_the_whole_reclaim_window_however_long_the_payment_queued() {
    for (queue, longest) in [(0, 25), (22, 90)] {
        let mut world = World::new();
        let mut payer = world.device(0);
        world.chain.pool_wait = (queue > 0).then_some(queue * SECOND);
        world.tap_reclaimable(&mut payer, "k", world.keys(1).address(), 80);
        world.run(1 + queue as usize * 8, &mut [&mut payer]);
        // It may go offline once it is told "accepted".
        world.chain.pool_wait = None;
        world.close(2);
        assert_eq!(world.notes_made(), 1);
        world.finish(&mut [&mut payer]);
        let held = payer.notes().next().unwrap();
        let from_ms = held
            .note
            .reclaim()
            .unwrap()
            .from
            .clock_ms(world.chain.genesis());
        let window_ms = from_ms - held.clock_ms;
        assert!(
            (20_000..=longest * 1000).contains(&window_ms),
            "{window_ms}"
        );
    }
}

#[test]
fn only_an_attempt_that_was_pushed_out_shows_a_pass() {
    let mut world = World::new();
    let (mut phone, to) = (world.device(0), world.keys(1).address());
    world.pay(&mut phone, "calm", to, 1);
    assert_eq!(phone.passes, 0);
    let pushed_out = || Fate::refuse(Refusal::new(Cause::RateLimited, "rivals"));
    phone.spoil_attempts(1, pushed_out);
    world.pay(&mut phone, "pushed out", to, 1);
    assert_eq!(phone.passes, 1);
}

#[test]
fn a_failure_that_is_being_voided_is_never_saved_as_unfinished() {
    for is_voided_elsewhere in [false, true] {
        let mut world = World::new();
        let (mut phone, mut tablet) = (world.device(0), world.device(0));
        let rent = key("rent");
        if is_voided_elsewhere {
            tablet.void(&rent, Failure::Overdraft);
            world.finish(&mut [&mut tablet]);
        }
        world.chain.pool_wait = Some(30 * SECOND);
        // It hears of the tablet's void, and then no more.
        let mut readings = 0;
        phone.network = Box::new(move |call| {
            readings += usize::from(matches!(call, Call::Account(_)));
            match readings {
                ..=1 => Fate::Deliver,
                _ => Fate::Swallow,
            }
        });
        phone.void(&rent, Failure::Overdraft);
        assert!(is_voided_elsewhere || phone.cancel(&key("rent")));
        world.run(4, &mut [&mut phone]);
        assert_eq!(phone.store.saved().orders, []);
    }
}

/// The phone's `rent` has failed as an overdraft, and the account can now pay it.
fn after_a_failure(world: &mut World, phone: &mut Device) -> Action {
    let mut friend = world.device(1);
    let rent = Action::Pay(Payment::new(friend.address(), OPENING_BALANCE + 1));
    world.order(phone, "rent", rent.clone());
    world.finish(&mut [phone]);
    assert_eq!(phone.outcome("rent"), Some(Err(Failure::Overdraft)));
    world.pay(&mut friend, "top-up", phone.address(), 9);
    phone.events.clear();
    rent
}

#[test]
fn a_cancel_that_reads_an_old_void_still_stops_the_new_try_that_followed_it() {
    for restarts in [false, true] {
        let mut world = World::new();
        let (mut phone, mut tablet) = (world.device(0), world.device(0));
        let rent = after_a_failure(&mut world, &mut phone);
        for device in [&mut phone, &mut tablet] {
            device.network = Box::new(|_| Fate::Swallow);
            world.order(device, "rent", rent.clone());
            world.run(1, &mut [device]);
        }
        assert!(tablet.cancel(&key("rent")));
        if restarts {
            world.run(1, &mut [&mut tablet]);
            tablet = tablet.restarted();
            tablet.keep_local(&key("rent"));
        }
        for device in [&mut tablet, &mut phone] {
            device.network = Box::new(|_| Fate::Deliver);
            device.break_connection(world.now);
            world.finish(&mut [device]);
        }
        assert_eq!(tablet.outcome("rent"), Some(Err(Failure::Cancelled)));
        assert_eq!(phone.outcome("rent"), Some(Err(Failure::Voided)));
    }
}

#[test]
fn a_cancel_does_not_count_its_own_devices_earlier_void() {
    let mut world = World::new();
    let (mut phone, mut tablet) = (world.device(0), world.device(0));
    let rent = Action::Pay(Payment::new(world.keys(1).address(), 5));
    world.order_until(&mut tablet, "rent", rent.clone(), Duration::ZERO);
    tablet.network = Box::new(|call| match is_attempt(call) {
        true => Fate::Late(10 * SECOND),
        false => Fate::Deliver,
    });
    world.run(4, &mut [&mut tablet]);
    phone.sync();
    world.finish(&mut [&mut phone]);
    assert!(phone.store.voided.contains(&key("rent")));

    world.order(&mut phone, "rent", rent);
    assert!(tablet.cancel(&key("rent")), "its receipt is on its way");
    world.finish(&mut [&mut tablet]);
    world.finish(&mut [&mut phone]);
    assert_eq!(phone.outcome("rent"), Some(Err(Failure::Voided)));
}

#[test]
fn a_withdrawal_voids_nothing_after_a_restart_and_a_cancel_outranks_it() {
    for (cancels, restarts) in [(false, true), (true, false), (true, true)] {
        let mut world = World::new();
        let mut phone = world.device(0);
        phone.network = Box::new(|_| Fate::Swallow);
        world.tap(&mut phone, "k", world.keys(1).address(), 5);
        assert!(phone.withdraw(&key("k")));
        assert!(!cancels || phone.cancel(&key("k")) && phone.withdraw(&key("k")));
        world.run(1, &mut [&mut phone]);
        if restarts {
            phone = phone.restarted();
        }
        phone.network = Box::new(|_| Fate::Deliver);
        phone.break_connection(world.now);
        world.finish(&mut [&mut phone]);
        let cause = [Failure::Withdrawn, Failure::Cancelled][usize::from(cancels)];
        assert_eq!(phone.outcome("k"), Some(Err(cause)));
        assert_eq!(phone.store.voided.len(), usize::from(cancels));
    }
}

#[test]
fn a_long_reclaim_window_ends_within_five_seconds_of_what_was_asked() {
    let (mut world, blocks) = (World::new(), 4 * 3 * 86_400);
    let mut payer = world.device(0);
    world.tap_reclaimable(&mut payer, "k", world.keys(1).address(), blocks);
    world.finish(&mut [&mut payer]);
    let held = payer.notes().next().unwrap();
    let from = held.note.reclaim().unwrap().from;
    let window_ms = from.clock_ms(world.chain.genesis()) - held.clock_ms;
    assert!(
        (0..=5000).contains(&(window_ms - blocks * 250)),
        "{window_ms}"
    );
}

/// Its user leaves when the cancel returns, and has been told that the payment needs no more of it.
#[test]
fn a_void_does_not_overtake_a_payment_that_was_accepted_before_a_restart() {
    for has_a_small_one_first in [false, true] {
        let mut world = World::new();
        let (mut phone, mut friend) = (world.device(0), world.device(1));
        match has_a_small_one_first {
            true => world.tap(&mut friend, "gift", phone.address(), 10),
            false => world.tap_reclaimable(&mut friend, "gift", phone.address(), 100),
        }
        world.finish(&mut [&mut friend]);
        world.chain.pool_wait = Some(9 * SECOND);
        if has_a_small_one_first {
            world.tap(&mut phone, "tea", friend.address(), 1);
        }
        world.tap(&mut phone, "rent", friend.address(), OPENING_BALANCE + 5);
        world.run(8, &mut [&mut phone]);
        let rent = key("rent");
        let may_leave =
            |it: &Event| matches!(it, Event::Accepted { keys, .. } if keys.contains(&rent));
        assert_eq!(phone.count(may_leave), 1);

        let mut phone = phone.restarted();
        phone.void(&key("other"), Failure::Cancelled);
        phone.cancel(&key("other"));
        // The new attempts win, after a while in the queue.
        world.chain.held.clear();
        world.run(8, &mut [&mut phone]);
        world.chain.pool_wait = None;
        world.finish(&mut [&mut phone]);
        let mut is_paid = false;
        for event in &phone.events {
            if let Event::Settled(it) = event {
                is_paid |= it.orders.iter().any(|it| it.key == rent);
                assert!(is_paid || it.voided.is_empty(), "{has_a_small_one_first}");
            }
        }
        assert!(is_paid && phone.outcome("other").is_some());
    }
}

#[test]
fn a_request_that_two_devices_withdraw_is_voided_once() {
    let mut world = World::new();
    let (mut front, mut back) = (world.device(0), world.restore(0));
    let key = tally_wallet_machine::PaymentRequest::withdrawal_key("tea");
    for device in [&mut front, &mut back] {
        device.void(&key, Failure::Cancelled);
        device.cancel(&key);
        world.finish(&mut [device]);
    }
    assert_eq!(back.progress().state.unwrap().nonce, 1);
}

#[test]
fn an_order_that_another_device_has_voided_is_not_called_cancelled_after_a_restart() {
    let mut world = World::new();
    let (mut phone, mut tablet) = (world.device(0), world.device(0));
    phone.network = Box::new(|call| match is_attempt(call) {
        true => Fate::Swallow,
        false => Fate::Deliver,
    });
    world.tap(&mut phone, "rent", world.keys(1).address(), 5);
    world.run(2, &mut [&mut phone]);
    tablet.void(&key("rent"), Failure::GaveUp);
    world.finish(&mut [&mut tablet]);

    // It reads the void, and crashes before the read that would end the order.
    let mut readings = 0;
    phone.network = Box::new(move |call| {
        readings += usize::from(matches!(call, Call::Account(_)));
        match is_attempt(call) || readings > 1 {
            true => Fate::Swallow,
            false => Fate::Deliver,
        }
    });
    phone.sync();
    world.exchange(&mut phone);
    assert_eq!(phone.stopped_by(&key("rent")), Some(Failure::Voided));
    let mut phone = phone.restarted();
    world.finish(&mut [&mut phone]);
    assert_eq!(phone.outcome("rent"), Some(Err(Failure::Voided)));
}
