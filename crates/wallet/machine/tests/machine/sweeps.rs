//! A phone that claims late.

use std::time::Duration;

use crate::world::{BLOCK, Device, Fate, World, is_attempt};

/// It is paid 1 in each of so many blocks.
fn phone_after(payments: usize) -> (World, Device, Device) {
    let mut world = World::new();
    let (mut phone, mut friend) = (world.device(0), world.device(1));
    phone.set_claiming_late(true);
    for number in 0..payments {
        world.tap(&mut friend, &number.to_string(), phone.address(), 1);
        world.run(2, &mut [&mut friend, &mut phone]);
    }
    world.run(4, &mut [&mut phone]);
    (world, phone, friend)
}

#[test]
fn a_payment_sweeps_the_waiting_notes_in_with_one_call_even_after_a_restart() {
    for restarts in [false, true] {
        let (mut world, mut phone, friend) = phone_after(31);
        assert_eq!((phone.submissions(), phone.notes().count()), (0, 31));
        if restarts {
            phone = phone.restarted();
            phone.set_claiming_late(true);
            world.run(2, &mut [&mut phone]);
        }
        let before = phone.balance();
        phone.sent.clear();
        world.pay(&mut phone, "tea", friend.address(), 5);
        assert!(matches!(phone.calls()[..], [call] if is_attempt(call)));
        assert_eq!((phone.balance(), phone.notes().count()), (before + 26, 0));
    }
}

#[test]
fn notes_get_a_claim_of_their_own_when_they_are_many_or_old_or_one_could_be_taken_back() {
    let (_, phone, _) = phone_after(32);
    assert_eq!((phone.submissions(), phone.notes().count()), (1, 0));
    for is_revocable in [true, false] {
        let (mut world, mut phone, mut friend) = phone_after(3);
        match is_revocable {
            true => world.tap_reclaimable(&mut friend, "deposit", phone.address(), 4000),
            false => world.pass(Duration::from_hours(7 * 24)),
        }
        world.run(16, &mut [&mut friend, &mut phone]);
        assert_eq!((phone.submissions(), phone.notes().count()), (1, 0));
    }
}

#[test]
fn listening_and_claiming_late_are_turned_off_apart() {
    for keeps_claiming in [true, false] {
        let (mut world, mut phone, mut friend) = phone_after(0);
        phone.set_listening(true);
        match keeps_claiming {
            true => phone.set_listening(false),
            false => phone.set_claiming_late(false),
        }
        world.tap_reclaimable(&mut friend, "deposit", phone.address(), 4000);
        world.run(16, &mut [&mut friend, &mut phone]);
        assert_eq!(
            (phone.store.history.len(), phone.submissions()),
            (1, keeps_claiming.into())
        );
    }
}

#[test]
fn a_waiting_note_holds_up_no_reclaim_on_a_slow_link() {
    let (mut world, mut phone, mut friend) = phone_after(0);
    let before = phone.balance();
    phone.network = Box::new(|_| Fate::Late(2 * BLOCK));
    world.tap_reclaimable(&mut phone, "loan", friend.address(), 0);
    world.run(24, &mut [&mut phone]);
    world.tap(&mut friend, "tip", phone.address(), 5);
    world.run(24, &mut [&mut friend, &mut phone]);
    phone.reclaim_all();
    world.run(24, &mut [&mut phone]);
    assert_eq!(phone.balance(), before);
}

#[test]
fn a_sync_ends_on_a_slow_device_that_stands_by_while_sales_go_on() {
    let mut world = World::new();
    let [mut till, mut phone, mut customer] = [0, 0, 1].map(|it| world.device(it));
    till.set_watching(true);
    phone.set_watching(true);
    phone.set_following(true);
    phone.network = Box::new(|_| Fate::Late(2 * BLOCK));
    for sale in 0..80 {
        world.tap(&mut customer, &sale.to_string(), till.address(), 1);
        world.run(1, &mut [&mut customer, &mut phone]);
        match sale {
            20 => phone.sync(),
            30 => world.exchange(&mut till),
            _ => {}
        }
    }
    assert_eq!(
        phone.count(|it| matches!(it, tally_wallet_machine::Event::Synced)),
        1
    );
}
